"""How a continuous job and its windows are found: by name, by id, as a table, and with none left out."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import RefusedError
from support.live_stream import SECONDS, eventually, record, send, send_live, state, stream, windows
from support.processes import wait_until
from support.streams import rows


def test_a_programs_windows_are_a_table_under_its_id(tmp_path):
    """The windows of a continuous job are the table `windows_JOB`. For a program with no name, that is the only one."""
    with stream(tmp_path, lateness="1s") as cluster:
        steps = [{"mapper": "sed s/.*/a/", "reducer": "uniq -c"}]
        program = {"input": {"windows": {"stream": "s", "size": "1s"}}, "code": {"commands": {"steps": steps}}}
        job = cluster.api.json("POST", "/v1/jobs", {"program": program})["job"]
        send_live(cluster, 1)
        assert eventually(lambda: windows(cluster, job))
        assert rows(cluster, f'SELECT count(*) AS n FROM "windows_{job}"')[0]["n"] > 0


@pytest.mark.parametrize("having", ["count(*) > 1000", "code = 'x'"], ids=["control", "on_the_key"])
def test_a_window_with_records_is_not_left_out_for_its_having(tmp_path, having):
    """Only a window in which no record passed the WHERE is left out. This query has no WHERE, so it must say 0."""
    with stream(tmp_path, lateness="1s") as cluster:
        job = cluster.api.submit(
            f"SELECT count(*) AS n FROM (SELECT code FROM {SECONDS} GROUP BY code HAVING {having})"
        )
        send_live(cluster, 2)
        assert [it["rows"] for it in eventually(lambda: windows(cluster, job))][:1] == [[{"n": 0}]]


def test_a_window_with_records_is_not_left_out_for_its_qualify(tmp_path):
    with stream(tmp_path, lateness="1s", cluster_options={"nodes": 1}, idle="1s") as cluster:
        firsts = (
            f"SELECT id FROM {SECONDS} QUALIFY row_number() OVER (PARTITION BY code ORDER BY id) = 1 AND code = 'x'"
        )
        job = cluster.api.submit(f"SELECT count(*) AS n FROM ({firsts})", since="start")
        send(cluster, record(1_700_000_000, code="y"), record(1_700_000_001, code="x"))
        first = next(event for event in cluster.api.watch(job) if event["type"] == "window")
        assert first["rows"] == [{"n": 0}]


def test_a_having_that_is_never_true_leaves_a_query_its_windows(tmp_path):
    with stream(tmp_path, lateness="1s", cluster_options={"nodes": 1}, idle="1s") as cluster:
        job = cluster.api.submit(f"SELECT code FROM {SECONDS} GROUP BY code HAVING 1 = 0", since="start")
        send(cluster, record(1_700_000_000, code="y"))
        first = next(event for event in cluster.api.watch(job) if event["type"] == "window")
        assert first["rows"] == []


def test_a_name_is_never_unknown_while_it_is_used_again(tmp_path):
    """A query is cancelled and submitted again under its name, thirty times, while readers keep attaching by that name.
    None may get 404, which is final, and tells a reader that the query is gone."""
    with stream(tmp_path, cluster_options={"nodes": 1}) as cluster:
        sql, done, statuses = f"SELECT count(*) AS n FROM {SECONDS}", threading.Event(), Counter()
        job = cluster.api.submit(sql, name="q")

        def attach() -> None:
            while not done.is_set():
                try:
                    with cluster.api.open("GET", "/v1/jobs/q/events?after=0"):
                        statuses[200] += 1
                except RefusedError as refusal:
                    statuses[refusal.status] += 1

        readers = [threading.Thread(target=attach) for _ in range(3)]
        [it.start() for it in readers]
        try:
            for _ in range(30):
                cluster.api.cancel(job)
                job = cluster.api.submit(sql, name="q")
        finally:
            done.set()
            [it.join() for it in readers]
        assert statuses[404] == 0, statuses


def test_no_table_or_stream_hides_the_windows_of_a_running_query(tmp_path):
    with stream(tmp_path, cluster_options={"nodes": 1}) as cluster:
        job = cluster.api.submit(f"SELECT count(*) AS n FROM {SECONDS}", name="q")
        assert state(cluster, job)[0] == "running"
        (path := tmp_path / "q.csv").write_text("n\n1\n")
        assert "running query" in cluster.fail("table", "add", "Q", path)
        assert "running query" in cluster.fail("stream", "create", "q", schema="ts TIMESTAMP", time="ts", lateness="1s")
        cluster.api.cancel(job)
        cluster.add_table("q", path)


def test_a_querys_name_always_gives_its_own_windows(tmp_path):
    with stream(tmp_path, cluster_options={"nodes": 1}) as cluster:
        sql = f"SELECT count(*) AS n FROM {SECONDS}"
        job = cluster.api.submit(sql, name="windows_2027")
        assert rows(cluster, "SELECT count(n) AS n FROM windows_2027") == [{"n": 0}]

        for name in (f"windows_{job}", "a" * 16):
            with pytest.raises(RefusedError, match="taken for a job"):
                cluster.api.submit(sql, name=name)
        (path := tmp_path / "q.csv").write_text("n\n1\n")
        assert "running query" in cluster.fail("table", "add", f"windows_{job}", path)
        cluster.api.submit(sql, name="q_rejected")
        assert "running query" in cluster.fail("stream", "create", "q", schema="ts TIMESTAMP", time="ts", lateness="1s")


def test_of_a_table_a_stream_and_a_query_that_race_for_a_name_at_most_one_gets_it(tmp_path):
    """A stream's creation takes over 0.6 s, so the later starts fall inside it."""
    (path := tmp_path / "t.csv").write_text("n\n1\n")
    with stream(tmp_path, cluster_options={"nodes": 1}) as cluster, ThreadPoolExecutor(3) as pool:

        def succeeds(delay_s: float, method: str, route: str, body: dict) -> bool:
            time.sleep(delay_s)
            try:
                cluster.api.json(method, route, body)
            except RefusedError:
                return False
            return True

        for turn, delay_s in enumerate([0, 0.3, 0.6, 0.63, 0.66]):
            for rivals in ("ts", "qs", "tq"):
                name = f"{rivals}{turn}"
                definition = {"schema": "ts TIMESTAMP", "time": "ts", "lateness": "1s", "partitions": 1}
                requests = {
                    "s": (0, "PUT", f"/v1/streams/{name}", definition),
                    "t": (delay_s, "PUT", f"/v1/tables/{name}", {"path": str(path), "sample": "off"}),
                    "q": (delay_s, "POST", "/v1/jobs", {"sql": f"SELECT count(*) AS n FROM {SECONDS}", "name": name}),
                }
                races = [pool.submit(succeeds, *requests[rival]) for rival in rivals]
                assert sum(race.result() for race in races) <= 1, name
        assert succeeds(0, "PUT", "/v1/tables/alone", requests["t"][3])
        assert succeeds(0, "PUT", "/v1/streams/alone_too", definition)


def test_a_named_query_runs_again_on_a_stream_that_was_made_again(tmp_path):
    """The old job notices the drop only at its next refresh. Until then it must not be given out as the new one."""
    with stream(tmp_path, lateness="1s", cluster_options={"nodes": 1}, idle="1s") as cluster:
        sql, options = f"SELECT count(*) AS n FROM {SECONDS}", {"name": "q", "since": "start", "every": "10s"}
        send(cluster, record(time.time()))
        first = cluster.api.submit(sql, **options)
        assert eventually(lambda: windows(cluster, first))
        cluster.run("stream", "drop", "s")
        cluster.run("stream", "create", "s", schema="ts TIMESTAMP", time="ts", lateness="1s")

        def submit() -> str | None:
            try:
                return cluster.api.submit(sql, **options)
            except RefusedError as refusal:
                if refusal.status != 503:
                    raise
                return None

        assert wait_until(submit, "the query is accepted") != first


def test_an_id_in_capitals_is_not_taken_for_a_name(tmp_path):
    with stream(tmp_path, cluster_options={"nodes": 1}) as cluster:
        job = cluster.api.submit("SELECT 1 AS n")
        # One id in 1,800 has no letter.
        while job.isdigit():
            job = cluster.api.submit("SELECT 1 AS n")
        for after in (0, 1):
            assert list(cluster.api.watch(job.upper(), after))[-1]["type"] == "final"
