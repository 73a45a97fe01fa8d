"""A job's profile: what it counts, what it names, how users get it, and the operator's limits that rest on it."""

import re
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import firstlight as package
from support import data, endless, s3, sessions, small_jobs, streams
from support.api import RefusedError
from support.cluster import Cluster, running_cluster
from support.events import final
from support.flaky_proxy import running_flaky_proxy
from support.mock_s3 import running_mock_s3
from support.pause_points import held_in_scan
from support.processes import cpu_s, freeze, kill, wait_until
from support.throttling import slowed

ROWS = 1_200_000
COSTLY = "levenshtein(repeat(id::VARCHAR, 2), repeat(note, 2)) >= 0"
BY_LANE = f"SELECT lane, count(*) AS n FROM t WHERE {COSTLY} GROUP BY lane"
RANKED = "SELECT max(place) AS n FROM (SELECT rank() OVER (PARTITION BY {} ORDER BY note, id) AS place FROM t)"


@pytest.fixture(scope="module")
def table(tmp_path_factory) -> Path:
    rows = data.select(f"""
        SELECT i AS id, i % 5 AS lane, i % 50000 AS even_key, CASE WHEN i % 5 > 0 THEN 0 ELSE i END AS hot_key,
            (i * 7919 % 1000003)::VARCHAR AS note
        FROM range({ROWS}) AS r(i)
    """)
    folder = tmp_path_factory.mktemp("profiled")
    data.write_parquet_folder(folder, rows, block_rows=10_000)
    return folder


@pytest.fixture(scope="module")
def own_cluster(firstlight, table, tmp_path_factory) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("profile"), nodes=3, threads=1) as cluster:
        cluster.add_table("t", table)
        yield cluster


def profile_of(cluster: Cluster, job: str) -> dict:
    return cluster.nodes[-1].api.json("GET", f"/v1/jobs/{job}")["profile"]


def profile_of_query(cluster: Cluster, sql: str, **options) -> dict:
    return profile_of(cluster, final(cluster.api.run(sql, **options))["job"])


def findings(profile: dict) -> dict[str, str | None]:
    return {finding["cause"]: finding["node"] for finding in profile["findings"]}


def rows_of_no_node(profile: dict) -> int:
    """A running job's total may be newer than its nodes' lines."""
    return profile["total"]["rows"] - sum(node["used"]["usage"]["rows"] for node in profile["nodes"])


def kernel_cpu_s(cluster: Cluster) -> float:
    """With that of the commands that the nodes have run."""
    fields = [Path(f"/proc/{node.pid}/stat").read_text().rsplit(")", 1)[1].split() for node in cluster.nodes]
    return sum(cpu_s(node.pid) for node in cluster.nodes) + sum(int(it[13]) + int(it[14]) for it in fields) / 100


@pytest.mark.measured
@pytest.mark.parametrize(
    "sql",
    [
        BY_LANE,
        "SELECT note, id, count(*) AS n FROM t GROUP BY ALL ORDER BY n DESC, id LIMIT 3",
        "SELECT count(*) AS n, max(a.note || b.note) AS m FROM t AS a JOIN t AS b ON a.id = b.id + 1",
        RANKED.format("even_key"),
        None,
    ],
    ids=["a scan", "many groups", "a join", "a window", "commands"],
)
def test_the_cpu_is_within_30_percent_of_the_kernels_count(own_cluster, tmp_path, sql):
    if sql is None:
        lines = small_jobs.write_lines(tmp_path / "lines", files=6, lines=1000)
        body = small_jobs.commands(lines, "awk '{ for (i = 0; i < 3000; i++) s += i } END { print s }' | cat", "cat")
    else:
        body = {"sql": sql, "small_rows": 100_000}
    idle_from_s = kernel_cpu_s(own_cluster)
    time.sleep(1)
    before_s, began, counted_s = kernel_cpu_s(own_cluster), time.monotonic(), 0.0
    # The kernel counts in hundredths of a second.
    while (used_s := kernel_cpu_s(own_cluster) - before_s) < 2 or not counted_s:
        counted_s += small_jobs.last_event(own_cluster, small_jobs.submit(own_cluster, body))["stats"]["cpu_ms"] / 1000
    # What the nodes use with no job is no job's.
    used_s -= (before_s - idle_from_s) * (time.monotonic() - began)
    print(f"{counted_s:.2f} s of {used_s:.2f}")
    assert counted_s == pytest.approx(used_s, rel=0.3)


def test_a_profile_adds_up_over_its_nodes_and_phases(own_cluster):
    answer = final(own_cluster.api.run("SELECT lane, max(note) AS m FROM t GROUP BY lane"))
    profile = profile_of(own_cluster, answer["job"])
    total, nodes = profile["total"], [node["used"]["usage"] for node in profile["nodes"]]
    assert total["rows"] == sum(node["rows"] for node in nodes) >= ROWS
    assert answer["stats"]["cpu_ms"] == -(-sum(total["cpu_us"].values()) // 1000)
    assert total["memory_bytes"] + total["disk_bytes"] > ROWS
    assert total["store_bytes"] == 0
    assert total["sent_bytes"] >= answer["stats"]["shuffle_bytes"]
    assert total["messages"] > 0
    assert [phase["phase"] for phase in profile["phases"]] == ["load", "map", "shuffle", "reduce", "coordinate"]
    assert all(it["half_us"] <= it["most_us"] <= it["all_us"] <= profile["elapsed_us"] for it in profile["phases"])
    assert re.search(r"CPU: .* on \d nodes?\.", own_cluster.run("progress", answer["job"]))


def test_a_hot_key_is_named(own_cluster):
    options = {"small_rows": 1000, "reducers": 6}
    assert "hot_key" not in findings(profile_of_query(own_cluster, RANKED.format("even_key"), **options))
    profile = profile_of_query(own_cluster, RANKED.format("hot_key"), **options)
    busiest = max(profile["nodes"], key=lambda node: node["used"]["usage"]["cpu_us"]["reduce"])
    assert findings(profile)["hot_key"] == busiest["node"]


@pytest.mark.measured
def test_a_slow_node_is_named(firstlight, table, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, node_options=("--timeout-scale", "10")) as cluster:
        cluster.add_table("t", table)
        with slowed([cluster.nodes[1]], 12):
            profile = profile_of_query(cluster, BY_LANE.replace(", 2)", ", 4)"), blocking=True)
        assert findings(profile)["slow_node"] == cluster.nodes[1].id


def test_a_slow_store_is_named(firstlight, tmp_path):
    with running_mock_s3() as store, running_flaky_proxy(store.server_port) as proxy:
        store.objects = {f"t/{file}.csv": b"n\n" + b"1\n" * 1000 for file in range(4)}
        client = firstlight.with_variables(**s3.variables(f"http://127.0.0.1:{proxy.port}"), AWS_REGION=store.region)
        with running_cluster(client, tmp_path, nodes=2, threads=1) as cluster:
            cluster.add_table("t", "s3://data/t")
            proxy.delay_s = 3
            profile = profile_of_query(cluster, "SELECT sum(n) AS n FROM t")
    assert "slow_store" in findings(profile)
    assert profile["total"]["store_bytes"] >= 2000


def test_a_profile_survives_the_death_of_its_coordinator(firstlight, table, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1) as cluster:
        cluster.add_table("t", table)
        with held_in_scan(50) as comment:
            job, dead = cluster.api.submit(f"SELECT max(note) AS m FROM t {comment}"), cluster.nodes[0]

            def rows_of_the_dead(profile: dict) -> int:
                return sum(it["used"]["usage"]["rows"] for it in profile["nodes"] if it["node"] == dead.id)

            wait_until(lambda: rows_of_the_dead(profile_of(cluster, job)), "the coordinator's own rows are stored")
            freeze(dead.pid)
            before = profile_of(cluster, job)
            kill(dead.pid)
        final(list(cluster.nodes[1].api.watch(job)))
        after = profile_of(cluster, job)
    assert rows_of_the_dead(after) >= rows_of_the_dead(before) > 0
    assert 0 <= rows_of_no_node(after) <= rows_of_no_node(before), "some rows are counted twice"
    assert after["planned_us"] == before["planned_us"]
    assert after["elapsed_us"] > before["elapsed_us"]


@pytest.mark.parametrize("client", ["command", "http", "python", "postgres"])
def test_explain_analyze_runs_the_query_and_gives_its_plan_and_profile(own_cluster, client):
    query = "SELECT lane, avg(id) AS mean FROM t WHERE lane < 3 GROUP BY lane"
    if client == "command":
        text = own_cluster.run("sql", f"EXPLAIN ANALYZE {query}")
    elif client == "http":
        text = "\n".join(row["plan"] for row in final(own_cluster.api.run(f"explain analyse {query}"))["rows"])
    elif client == "python":
        text = package.connect(own_cluster.urls, token=own_cluster.api.token).explain(query, analyze=True)
    else:
        with sessions.session(own_cluster) as session:
            lines = sessions.rows(session, f"EXPLAIN ANALYZE {query.replace('3', '%s')}", [3])
        text = "\n".join(line for (line,) in lines)
    assert own_cluster.run("explain", query).splitlines()[0] in text
    assert "Answer: exact, with 3 rows." in text
    assert re.search(r"Read: \d{7} rows", text)
    assert re.search(r"half done +90% done +all done +last", text)


def test_explain_analyze_of_a_large_answer_keeps_none_of_it(own_cluster):
    lines = [row["plan"] for row in final(own_cluster.api.run("EXPLAIN ANALYZE FROM t"))["rows"]]
    assert f"Answer: exact, with {ROWS} rows." in lines


def test_explain_analyze_that_is_cancelled_gives_the_profile_so_far(own_cluster):
    with held_in_scan(50) as comment:
        job = own_cluster.api.submit(f"EXPLAIN ANALYZE SELECT avg(id) AS mean {comment} FROM t")
        endless.next_estimate(own_cluster.api.watch(job))
        own_cluster.api.cancel(job)
    *_, last = own_cluster.api.watch(job)
    text = "\n".join(row["plan"] for row in last["rows"])
    assert last["type"] == "stopped"
    assert "Answer: an estimate from" in text
    assert "CPU: " in text


def test_a_continuous_query_shows_its_lag_and_cannot_be_analyzed(own_cluster):
    streams.create(own_cluster, "private_scans", partitions=1)
    sql = "SELECT count(*) AS n FROM TUMBLE(private_scans, scan_time, INTERVAL '1 second')"
    with pytest.raises(RefusedError, match="never ends"):
        own_cluster.api.submit(f"EXPLAIN ANALYZE {sql}")
    with held_in_scan(0) as comment:
        job = own_cluster.api.submit(f"{sql} {comment}", since="start", name="private_counts")
        for number in range(3):
            streams.post(own_cluster.api, "private_scans", [streams.scan(number, 1_700_000_000 + 60 * number)])
        wait_until(lambda: profile_of(own_cluster, job)["lag_us"], "the query is behind")
        assert own_cluster.api.metrics()["firstlight_query_lag_seconds"] > 0
        assert "private_counts" not in own_cluster.api.text("GET", "/metrics")
        assert "Behind its stream by" in own_cluster.run("progress", job)
    wait_until(lambda: profile_of(own_cluster, job)["lag_us"] == 0, "the query has caught up")
    own_cluster.api.cancel(job)


@pytest.mark.parametrize("limit", ["time", "cpu"])
def test_a_job_that_passes_a_limit_fails_and_names_it(firstlight, endless_tables, tmp_path, limit):
    with running_cluster(
        firstlight, tmp_path, nodes=2, threads=1, node_options=(f"--max-job-{limit}", "2s")
    ) as cluster:
        cluster.add_tables(endless_tables)
        started, *_, last = cluster.api.run(endless.SQL)
        assert f"limit of 2s (--max-job-{limit})" in last["message"]
        profile = profile_of(cluster, started["job"])
        assert (profile["elapsed_us"] if limit == "time" else sum(profile["total"]["cpu_us"].values())) > 2_000_000
