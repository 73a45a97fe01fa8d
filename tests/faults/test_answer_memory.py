"""The memory of answers: a shortage costs an early one and never its job, and an ended job keeps none."""

import hashlib
import json

import psycopg
import pytest

from support import data
from support.api import lines_of
from support.binary import Firstlight
from support.cluster import running_cluster
from support.live_stream import SECONDS, eventually, record, send, stream, windows
from support.pause_points import between_cuts, held_in_scan
from support.processes import peak_memory_bytes, wait_until

MIB = 1 << 20


def small_cluster(folder, nodes: int = 1):
    return running_cluster(Firstlight(), folder, nodes=nodes, threads=1, memory="256MiB")


def add_numbers(cluster, folder, count: int) -> None:
    rows = data.select(f"SELECT i AS id, md5(i::VARCHAR) AS note FROM range({count}) AS r(i)")
    cluster.add_table("t", data.write_parquet_folder(folder / "t", rows, 1000).path)


def last_event(cluster, job: str) -> dict:
    with cluster.api.open("GET", f"/v1/jobs/{job}/events?omit_large=true") as reply:
        *_, line = lines_of(reply)
    return json.loads(line)


@pytest.mark.measured
@pytest.mark.parametrize(
    "sql",
    ["SELECT id, repeat(note, 32) AS note FROM t", "SELECT id, max(repeat(note, 32)) AS note FROM t GROUP BY id"],
    ids=["rows", "groups"],
)
def test_many_reducers_of_wide_rows_give_an_estimate_within_the_memory(tmp_path, sql):
    """The job is held until it has answered from most of its rows. The partitions' first rows then take over 300 MB."""
    with small_cluster(tmp_path, nodes=3) as cluster:
        add_numbers(cluster, tmp_path, 400_000)
        with held_in_scan(95) as comment:
            job = cluster.api.submit(f"{sql} {comment}", reducers=64)
            events = (it for it in cluster.api.watch(job) if it["type"] == "error" or it.get("coverage", 0) > 0.8)
            estimate = next(events)
        assert estimate["type"] == "estimate", estimate.get("message")
        # The first rows of what has been read are those of ten whole blocks.
        ids = [row["id"] for row in estimate["rows"]]
        assert ids == [block * 1000 + n for block in sorted({it // 1000 for it in ids}) for n in range(1000)]
        assert len(ids) == 10_000
        assert last_event(cluster, job).get("row_count") == 400_000
        assert max(peak_memory_bytes(node.pid) for node in cluster.nodes) <= 1.25 * 256 * MIB


@pytest.mark.parametrize("reducers", [1, 7])
def test_an_estimate_of_very_wide_rows_shows_the_first_that_fit(tmp_path, reducers):
    """Every block has every key, so each estimate must begin with the greatest keys, and skip none."""
    sql = f"""SELECT id % 1000 AS k, repeat(md5((id % 1000)::VARCHAR), 1000) AS wide, count(*) AS n
        FROM t GROUP BY id % 1000 ORDER BY k DESC {between_cuts(3)}"""
    with small_cluster(tmp_path) as cluster:
        add_numbers(cluster, tmp_path, 200_000)
        *early, last = cluster.api.run(sql, reducers=reducers, every="100ms")
    estimates = [it for it in early if it["type"] == "estimate"]
    assert estimates
    for estimate in estimates:
        keys = [row["k"] for row in estimate["rows"]]
        assert 300 < len(keys) < estimate["row_count"] == 1000
        assert keys == list(range(999, 999 - len(keys), -1))
    assert last["row_count"] == 1000


GREEDY = "length(repeat(min(note), (200000 - count(DISTINCT id))::INT * 300))"


@pytest.mark.parametrize(
    ("sql", "options"),
    [
        pytest.param(f"SELECT {GREEDY} AS n FROM t", {}, id="reducer"),
        pytest.param(
            """SELECT length(repeat(note, (200000 - max(ids) OVER ())::INT * 300)) AS n
               FROM (SELECT min(note) AS note, count(DISTINCT id) AS ids FROM t)""",
            {},
            id="coordinator",
        ),
        pytest.param(
            """SELECT max(length(repeat(note, (200000 - ids)::INT * 300))) AS n
               FROM (SELECT note, count(*) OVER (PARTITION BY length(note)) AS ids,
                            min(id) OVER (PARTITION BY length(note)) = id AS is_first FROM t) WHERE is_first""",
            {"small_rows": 10},
            id="stage",
        ),
    ],
)
def test_a_query_that_is_greedy_only_in_its_early_answers_finishes(tmp_path, sql, options):
    """The text has 10 kB for each row that is still unread."""
    with small_cluster(tmp_path) as cluster:
        add_numbers(cluster, tmp_path, 200_000)
        last = cluster.api.run(f"{sql} {between_cuts(4)}", every="100ms", **options)[-1]
    assert last.get("rows") == [{"n": 0}], last


def test_an_exact_answer_that_no_node_could_gather_fails_with_advice(tmp_path):
    """No node has too much of it by itself, so it is the coordinator that must refuse."""
    (tmp_path / "in.txt").write_text("a\n")
    step = {"mapper": "cat", "reducer": "cat > /dev/null; seq -f '%0200.0f' 100000"}
    program = {"input": {"lines": str(tmp_path / "in.txt")}, "code": {"commands": {"steps": [step]}}}
    with small_cluster(tmp_path / "cluster", nodes=3) as cluster:
        job = cluster.api.json("POST", "/v1/jobs", {"program": program, "reducers": 9, "blocking": True})["job"]
        assert "too large to gather" in last_event(cluster, job)["message"]


def test_an_open_cursor_keeps_none_of_an_ended_jobs_memory(tmp_path):
    sql = "SELECT a.id % 7, max(b.note < a.note) FROM t AS a JOIN notes AS b ON a.id = b.id GROUP BY 1"
    notes = data.select("SELECT i AS id, repeat(md5(i::VARCHAR), 6) AS note FROM range(250000) AS r(i)")
    with small_cluster(tmp_path) as cluster:
        add_numbers(cluster, tmp_path, 1_000_000)
        cluster.add_table("notes", data.write_parquet(tmp_path / "notes" / "0.parquet", notes, 20_000).path)
        session = psycopg.connect(cluster.nodes[0].postgres, user="admin", password=cluster.api.token)
        with session, session.cursor("named") as cursor:
            assert cursor.execute(sql).fetchone()
            wait_until(lambda: cluster.api.metrics()["firstlight_heap_bytes"] < 30 * MIB, "the joined table is freed")


def test_a_window_of_nearly_all_the_memory_is_computed_beside_a_small_continuous_query(tmp_path):
    """The window reserves four times its text. The other query holds 20 MB for ever, so waiting would never end."""
    notes = data.select("SELECT i::VARCHAR AS id, repeat(md5(i::VARCHAR), 6) AS note FROM range(100000) AS r(i)")
    with stream(
        tmp_path, lateness="1s", idle="1s", partitions=1, cluster_options={"nodes": 1, "memory": "256MiB"}
    ) as cluster:
        cluster.add_table("notes", data.write_parquet(tmp_path / "notes" / "0.parquet", notes, 20_000).path)
        other = cluster.api.submit(
            f"SELECT max(note) FROM {SECONDS} AS w JOIN notes ON w.code = notes.id", since="start"
        )
        send(cluster, record(1_700_000_000, code="1"))
        send(cluster, record(1_700_000_100, code=""))
        eventually(lambda: windows(cluster, other))
        sql = f"SELECT md5(repeat(max(code), count(*)::INT * {63 * MIB})) AS h FROM {SECONDS}"
        events = cluster.api.watch(cluster.api.submit(sql, since="start"))
        window = next(it for it in events if it["type"] in ("window", "error"))
        assert window.get("rows") == [{"h": hashlib.md5(b"1" * 63 * MIB).hexdigest()}], window
