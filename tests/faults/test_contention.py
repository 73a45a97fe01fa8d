"""Jobs that contend for threads, memory or disk all end, and none fails for what another holds."""

import hashlib
import json
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import data, s3
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.bugs import known_bug, repeated
from support.cluster import Cluster, running_cluster
from support.flaky_proxy import running_flaky_proxy
from support.processes import cpu_s, kill, memory_bytes, wait_until

MIB = 1 << 20


def cluster_in(folder: Path, **options):
    return running_cluster(Firstlight(), folder, **options)


def last_event(api: Api, job: str, wait_s: float) -> dict:
    """The event that ends the job, or one of the type `hung` if there is none in time."""
    deadline, text = time.monotonic() + wait_s, b""
    with api.open("GET", f"/v1/jobs/{job}/events") as reply:
        # A space comes twice a second, so each read returns.
        while (piece := reply.read1(MIB)) and time.monotonic() < deadline:
            text += piece
    events = [json.loads(line) for line in text.split(b"\n")[:-1] if line.strip()]
    if events and events[-1]["type"] in ("final", "stopped", "error"):
        return events[-1]
    return {"type": "hung", "message": f"no end in {wait_s:.0f} s, after {[event['type'] for event in events[-3:]]}"}


def rows_of(event: dict) -> list[tuple]:
    assert event["type"] == "final", event.get("message")
    return sorted(tuple(row.values()) for row in event["rows"])


class Tables:
    def __init__(self, folder: Path):
        self.db, self.paths = duckdb.connect(config={"threads": 2}), {}
        for name, (block_rows, sql) in TABLES.items():
            self.paths[name] = data.write_parquet(folder / name / "0.parquet", data.select(sql), block_rows).path
            self.db.execute(f"CREATE VIEW {name} AS FROM '{self.paths[name]}'")

    def add_to(self, cluster: Cluster) -> None:
        for name, path in self.paths.items():
            cluster.add_table(name, path)

    def expected(self, sql: str) -> list[tuple]:
        return sorted(self.db.sql(sql).fetchall())


TABLES = {
    "scans": (
        20_000,
        """SELECT i AS id, 'D' || i % 50 AS depot, (i * 7919 % 300000)::INT AS customer FROM range(2000000) AS r(i)""",
    ),
    "depots": (100, "SELECT 'D' || i AS depot, 'R' || i % 5 AS region FROM range(50) AS r(i)"),
    "customers": (
        122_880,
        """SELECT i::INT AS id, md5(i::VARCHAR) || '@' || md5((i % 1000)::VARCHAR) || '.com' AS email
           FROM range(600000) AS r(i)""",
    ),
    "notes": (20_000, "SELECT i::INT AS id, repeat(md5(i::VARCHAR), 6) AS note FROM range(300000) AS r(i)"),
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory) -> Tables:
    return Tables(tmp_path_factory.mktemp("tables"))


def token_of(cluster: Cluster, user: str) -> str:
    token = cluster.api.json("POST", "/v1/tokens", {"user": user, "role": "analyst"})["token"]
    time.sleep(1)
    return token


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    """An S3 server. `indexed` and `plain` have the same rows, in four files each. Those of `indexed` have a page index,
    as limits.md advises, and so more than 64 KiB of metadata."""
    rows = data.select(
        """SELECT i AS id, 'D' || i % 50 AS depot, (i * 7919 % 1000)::INT AS scanner, i % 7 AS a, i % 11 AS
        b, i % 13 AS c,
           i % 17 AS d, i % 19 AS e, i % 23 AS f, i % 29 AS g FROM range(800000) AS r(i)"""
    )
    with s3.running_s3(tmp_path_factory.mktemp("s3")) as server:
        for name, columns, options in [
            ("indexed", None, {"write_page_index": True}),
            ("plain", ["depot", "scanner"], {}),
        ]:
            for file in range(4):
                part, sink = rows.slice(file * 200_000, 200_000), pa.BufferOutputStream()
                pq.write_table(part.select(columns or part.column_names), sink, row_group_size=2048, **options)
                server.write(f"{name}/{file}.parquet", sink.getvalue().to_pybytes())
        yield server


@contextmanager
def cluster_with(bucket: s3.S3, folder: Path, **options):
    """A cluster that reaches the bucket through a proxy, and the proxy."""
    with running_flaky_proxy(bucket.port) as proxy:
        command = Firstlight().with_variables(**s3.variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(command, folder, **options) as cluster:
            yield cluster, proxy


def submit_all(api: Api, queries: list[str], **options) -> list[str]:
    with ThreadPoolExecutor(len(queries)) as pool:
        return list(pool.map(lambda sql: api.submit(sql, **options), queries))


NOTES = """SELECT depot, count(*) FILTER (WHERE note > lower(depot)) AS n
    FROM scans AS s JOIN notes AS b ON s.customer = b.id GROUP BY depot"""
SLOW = "levenshtein(repeat(s.id::VARCHAR, 60), repeat(depot, 60)) >= 0"
YOUNGER = NOTES.replace("GROUP BY", f"WHERE {SLOW} GROUP BY")
NEIGHBOURS = {
    "beside a batch job": YOUNGER,
    "beside a continuous query": "SELECT max(note) FROM TUMBLE(live, t, INTERVAL '1 hour') AS w JOIN notes ON w.n = id",
    "control, alone": None,
}


@pytest.mark.parametrize("neighbour", NEIGHBOURS.values(), ids=NEIGHBOURS)
def test_another_jobs_memory_only_delays_a_window(tmp_path, tables, neighbour):
    """The window needs about 220 MiB for a moment. The other job holds 60."""
    size = 55 * MIB
    with cluster_in(tmp_path, nodes=1, threads=2, memory="256MiB") as cluster:
        tables.add_to(cluster)
        cluster.run(
            "stream", "create", "live", schema="t TIMESTAMP, k VARCHAR, n INT", time="t", lateness="1s", idle="1s"
        )
        other = neighbour and cluster.api.submit(neighbour)
        sql = "SELECT k, md5(repeat(k, sum(n)::INT)) AS h FROM TUMBLE(live, t, INTERVAL '1 second') GROUP BY k"
        job = cluster.api.submit(sql, every="1h")
        time.sleep(3)
        record = {"t": datetime.now(UTC).strftime("%Y-%m-%d %H:%M:%S.%f"), "k": "a", "n": size}
        cluster.api.json("POST", "/v1/streams/live/records", json.dumps(record).encode())
        # It is right for the window to wait until the other job has gone.
        time.sleep(10)
        if other:
            cluster.api.cancel(other)
        window = next(event for event in cluster.api.watch(job) if event["type"] in ("window", "error"))
        assert "error" not in window, window["error"]
        assert window["rows"] == [{"k": "a", "h": hashlib.md5(b"a" * size).hexdigest()}]


@pytest.mark.parametrize(
    ("table", "count"),
    [
        pytest.param("indexed", 40, id="forty queries"),
        pytest.param("indexed", 6, id="control, six queries"),
        pytest.param("plain", 40, id="control, small footers"),
    ],
)
def test_a_rush_on_a_cold_table_in_s3_ends(tmp_path, bucket, tables, table, count):
    """There is no fault. Each request to the store takes 50 ms, as is usual for S3."""
    with cluster_with(bucket, tmp_path, nodes=1, threads=4, memory="4GiB") as (cluster, proxy):
        cluster.add_table("remote", f"{bucket.url}/{table}")
        tables.add_to(cluster)
        proxy.delay_s = 0.05
        queries = [f"SELECT count(*) AS n FROM remote WHERE scanner >= {k} AND depot <> ''" for k in range(count)]
        jobs, deadline = submit_all(cluster.api, queries), time.monotonic() + 45
        ends = [last_event(cluster.api, job, max(deadline - time.monotonic(), 1)) for job in jobs[:10]]
        if any(end["type"] == "hung" for end in ends):
            threads = memory_bytes(cluster.nodes[0].pid, "Threads") // 1024
            cluster.end_jobs()
            try:
                later = replace(cluster.api, silence_s=20).run("SELECT max(region) FROM depots")[-1]["type"]
            except TimeoutError:
                later = "no reply in 20 s"
            ends, ready = Counter(end["type"] for end in ends), cluster.api.text("GET", "/readyz")
            pytest.fail(
                f"{ends}, {threads} threads; once all are cancelled, a local table gives: {later}; /readyz: {ready}"
            )
        for k, job in enumerate(jobs):
            assert rows_of(last_event(cluster.api, job, 45)) == [(800 * (1000 - k),)]


@pytest.mark.parametrize("count", [pytest.param(60, id="sixty queries"), pytest.param(4, id="control, four queries")])
def test_a_rush_on_a_sampled_table_ends_on_a_node_that_has_lost_its_folder(tmp_path, bucket, count):
    """The usual layout: the table has its sample, and `--store` is in S3 too."""
    reference = data.write_reference(Firstlight(), tmp_path / "tables", 400_000, block_rows=2048)
    (file,) = reference["scans"].files()
    for copy in range(4):
        bucket.write(f"scans{count}/{copy}.parquet", file.read_bytes())
    options = {"nodes": 1, "threads": 4, "memory": "2GiB", "shared_store": f"{bucket.url}/store{count}"}
    with cluster_with(bucket, tmp_path, **options) as (cluster, proxy):
        cluster.add_table("remote", f"{bucket.url}/scans{count}", sample=None)
        cluster.run("table", "wait", "remote")
        kill(cluster.nodes[0].pid)
        shutil.rmtree(cluster.nodes[0].dir)
        proxy.delay_s = 0.05
        cluster.up()
        queries = [f"SELECT depot, count(*) AS n FROM remote WHERE scanner_id > {k} GROUP BY 1" for k in range(count)]
        jobs, deadline = submit_all(cluster.api, queries), time.monotonic() + 60
        for sql, job in zip(queries, jobs, strict=True):
            end = last_event(cluster.api, job, max(deadline - time.monotonic(), 5))
            assert end["type"] != "hung", (
                f"{end['message']}; {memory_bytes(cluster.nodes[0].pid, 'Threads') // 1024} threads"
            )
            expected = duckdb.sql(sql.replace("remote", f"'{file}'").replace("count(*)", "4 * count(*)")).fetchall()
            assert rows_of(end) == sorted(expected)


DOMAINS = (
    r"JOIN (SELECT id, regexp_replace(email, '.*@(.).*', '\1') AS domain FROM customers) AS c ON s.customer = c.id"
)
TWO_JOINS = f"""SELECT region, domain, count(*) AS n
    FROM scans AS s JOIN depots AS d ON s.depot = d.depot {DOMAINS} GROUP BY region, domain"""
ONE_JOIN = f"SELECT domain, count(*) AS n FROM scans AS s {DOMAINS} GROUP BY domain"
NESTED = "SELECT id % 1000 AS id, max(levenshtein(email, reverse(email))) AS v FROM customers GROUP BY 1"
for segment in range(3):
    NESTED = f"""SELECT id, max(v) AS v FROM (
        SELECT id % 1000 AS id, count(*) AS v FROM customers WHERE id % 77 = {segment} GROUP BY 1 UNION ALL {NESTED}
    ) GROUP BY id"""
NESTED = f"""SELECT region, max(v) AS v, count(*) AS n
    FROM scans AS s JOIN depots AS d ON s.depot = d.depot JOIN ({NESTED}) AS c ON s.customer = c.id GROUP BY region"""


@pytest.mark.parametrize(
    ("nodes", "threads", "sql"),
    [
        pytest.param(1, 2, TWO_JOINS, id="one node"),
        pytest.param(3, 2, TWO_JOINS, id="three nodes"),
        pytest.param(1, 4, NESTED, id="four threads, nested unions"),
        pytest.param(1, 1, TWO_JOINS, id="control, one thread"),
        pytest.param(1, 2, ONE_JOIN, id="control, one join"),
    ],
)
def test_a_join_with_two_small_tables_ends(tmp_path, tables, nodes, threads, sql):
    """It takes a second or two, or never ends. About one run in three hangs, so there are twenty."""
    expected = tables.expected(sql)
    with cluster_in(tmp_path, nodes=nodes, threads=threads, memory="2GiB") as cluster:
        tables.add_to(cluster)
        for run in range(20):
            event = last_event(cluster.api, cluster.api.submit(sql), 40)
            if event["type"] == "hung":
                before = sum(cpu_s(node.pid) for node in cluster.nodes)
                time.sleep(3)
                used = sum(cpu_s(node.pid) for node in cluster.nodes) - before
                pytest.fail(f"run {run}: {event['message']}; the nodes then used {used:.2f} s of processor time in 3 s")
            assert rows_of(event) == expected


@pytest.mark.parametrize("autocommit", [pytest.param(False, id="psycopg's default"), pytest.param(True, id="control")])
def test_a_finished_query_of_an_idle_session_keeps_no_other_waiting(tmp_path, tables, autocommit):
    expected = tables.expected(NOTES)
    with cluster_in(tmp_path, nodes=1, threads=2, memory="256MiB") as cluster:
        tables.add_to(cluster)
        address = {"conninfo": cluster.nodes[0].postgres, "user": "ann", "password": token_of(cluster, "ann")}
        with psycopg.connect(**address, autocommit=autocommit) as session:
            with session.cursor() as cursor:
                assert sorted(cursor.execute(NOTES + " HAVING count(*) > %s", [0]).fetchall()) == expected
            assert not cluster.running_jobs()
            # Ann has all her rows, and has closed her cursor. Another user runs a query that takes two seconds.
            assert rows_of(last_event(cluster.api, cluster.api.submit(NOTES), 40)) == expected


KEYS = {"node1": "bcdefgh", "node0": "abcdefgh"}
LONG = NOTES.replace("GROUP BY", f"WHERE s.id % 16 = 0 AND {SLOW} GROUP BY")


@pytest.mark.parametrize(
    "successor", [pytest.param("node1", id="to the new node"), pytest.param("node0", id="control")]
)
def test_two_jobs_do_not_wait_for_each_others_memory(tmp_path, tables, successor):
    """A node has room for one of the two. The older is first on node0, and the younger on node1, which joins later. The
    older then loses its coordinator. Its id decides which node succeeds that, so keys are tried until one fits."""
    expected = tables.expected(NOTES.replace("GROUP BY", "WHERE s.id % 16 = 0 GROUP BY"))
    for key in KEYS[successor]:
        with cluster_in(tmp_path / key, nodes=3, threads=1, memory="256MiB") as cluster, ThreadPoolExecutor(2) as pool:
            tables.add_to(cluster)
            api = cluster.api

            def listed(job: str, api: Api = api) -> dict:
                return next(it for it in api.json("GET", "/v1/jobs") if it["job"] == job)

            kill(cluster.nodes[1].pid)
            wait_until(lambda api=api: len(api.json("GET", "/v1/nodes")) == 2, "node1 has left")
            older = cluster.nodes[2].api.submit(LONG, maps=2, idempotency_key=key)
            wait_until(lambda older=older: listed(older)["coverage"], "the older job runs")
            younger = api.submit(LONG)
            ends = [pool.submit(last_event, api, job, 150) for job in (older, younger)]
            cluster.up()
            wait_until(lambda: cluster.nodes[1].api.metrics()["firstlight_chunks_mapped_total"], "node1 maps")
            kill(cluster.nodes[2].pid)
            wait_until(
                lambda older=older: listed(older)["coordinator"] in ("node0", "node1"), "the older job is taken over"
            )
            if listed(older)["coordinator"] != successor:
                print(f"{key} goes to the other node")
                cluster.end_jobs()
                continue
            if [end.result()["type"] for end in ends] == ["hung", "hung"]:
                pytest.fail(
                    f"neither has ended in 150 s; coverages: {[listed(it)['coverage'] for it in (older, younger)]}"
                )
            assert [rows_of(end.result()) for end in ends] == [expected, expected]
            return
    pytest.fail("no key leads to that successor")


OLDER = """SELECT depot, count(*) FILTER (WHERE note > lower(depot)) AS n FROM scans AS s JOIN (
        SELECT id, rpad(note, 250, 'x') AS note FROM notes
        WHERE levenshtein(substr(note, 1, 90), substr(note, 5, 90)) >= 0 LIMIT 300000
    ) AS b ON s.customer = b.id GROUP BY depot"""


@pytest.mark.parametrize("is_beside", [pytest.param(True, id="beside"), pytest.param(False, id="control, alone")])
@repeated(2)
def test_a_query_that_fits_alone_does_not_fail_beside_a_younger_one(tmp_path, tables, is_beside):
    expected = tables.expected(NOTES)
    with cluster_in(tmp_path, nodes=1, threads=2, memory="256MiB") as cluster:
        tables.add_to(cluster)
        for _ in range(3):
            older = cluster.api.submit(OLDER)
            time.sleep(0.1)
            younger = cluster.api.submit(YOUNGER) if is_beside else None
            event = last_event(cluster.api, older, 30)
            if younger:
                cluster.api.cancel(younger)
            # It is right for the older one to wait until the younger has ended.
            assert rows_of(last_event(cluster.api, older, 60) if event["type"] == "hung" else event) == expected


@pytest.mark.parametrize("waiting", [pytest.param(36, id="36 jobs wait"), pytest.param(20, id="control, 20 jobs wait")])
@known_bug("jobs-idle-node-stays-swamped", raises=pytest.fail.Exception, match=r"busy answers \(429")
@pytest.mark.measured
@repeated(2)
def test_an_idle_node_takes_a_query_that_needs_no_store(tmp_path, bucket, tables, waiting):
    with cluster_with(bucket, tmp_path, nodes=1, threads=2, memory="2GiB") as (cluster, proxy):
        tables.add_to(cluster)
        cluster.add_table("remote", f"{bucket.url}/plain")
        ann = replace(cluster.api, token=token_of(cluster, "ann"))
        proxy.chances = {"stall": 1.0}
        submit_all(ann, [f"SELECT count(*) AS n FROM remote WHERE scanner >= {k + 1}" for k in range(waiting)])
        # Somebody else runs one quick query after another, and then stops.
        end = time.monotonic() + 20
        while time.monotonic() < end:
            cluster.api.run("SELECT depot, max(md5(id::VARCHAR)) FROM scans WHERE id < 500000 GROUP BY depot")
        time.sleep(10)
        before = cpu_s(cluster.nodes[0].pid)
        time.sleep(5)
        share = (cpu_s(cluster.nodes[0].pid) - before) / 5 / 2
        try:
            assert rows_of(ann.run("SELECT count(*) AS n FROM depots")[-1]) == [(50,)]
        except RefusedError as refusal:
            pytest.fail(f"a node that is {share:.0%} busy answers {refusal}")
        finally:
            proxy.chances = {}


LARGE_STATE = """SELECT n, count(*) AS c, max(h) AS m
    FROM (SELECT md5(id::VARCHAR) AS h, md5(depot || id) AS g, count(*) AS n FROM scans GROUP BY 1, 2) GROUP BY n"""


@pytest.mark.parametrize("at_once", [pytest.param(8, id="eight at once"), pytest.param(2, id="control, two at once")])
@known_bug("jobs-spills-of-others-fail-a-job", match="the state does not fit")
@pytest.mark.measured(heavy=True)
@repeated(3)
def test_jobs_that_fit_alone_wait_for_each_others_spills(tmp_path, tables, at_once):
    expected = tables.expected(LARGE_STATE)
    with cluster_in(tmp_path, nodes=2, threads=2, memory="256MiB", disk="120MiB") as cluster:
        tables.add_to(cluster)
        assert rows_of(cluster.api.run(LARGE_STATE)[-1]) == expected
        with ThreadPoolExecutor(at_once) as pool:
            ends = list(pool.map(lambda _: cluster.api.run(LARGE_STATE)[-1], range(at_once)))
        failures = [end["message"] for end in ends if end["type"] == "error"]
        assert not failures, f"{len(failures)} of {at_once} failed: {failures[0]}"
        assert all(rows_of(end) == expected for end in ends)


ORDINARY = [
    "SELECT depot, count(*) AS n, sum(scanner_id) AS s FROM scans GROUP BY depot",
    "SELECT d.region, count(*) AS n FROM scans AS s JOIN depots AS d ON s.depot = d.depot GROUP BY 1",
    "SELECT customer_id, count(*) AS n FROM scans GROUP BY 1 ORDER BY n DESC, customer_id LIMIT 20",
    "SELECT service, count(DISTINCT shipment_id) AS n FROM scans GROUP BY 1",
    "SELECT n, count(*) AS c FROM (SELECT shipment_id, count(*) AS n FROM scans GROUP BY 1) GROUP BY n",
    """SELECT a.service, count(*) AS n FROM scans AS a JOIN scans AS b ON a.shipment_id = b.shipment_id
       WHERE a.event = 'pickup' AND b.event = 'delivered' GROUP BY 1""",
    """SELECT r, count(*) AS n
       FROM (SELECT row_number() OVER (PARTITION BY shipment_id ORDER BY scan_time) AS r FROM scans) GROUP BY r""",
    "SELECT service, median(weight_kg) AS m FROM scans GROUP BY 1",
]


@pytest.mark.parametrize("clients", [pytest.param(40, id="forty clients"), pytest.param(4, id="control, four clients")])
@known_bug("memory-many-queries-pass-the-limit", match=r"<= 1\.25")
@pytest.mark.measured(heavy=True)
@repeated(4)
def test_many_ordinary_queries_keep_within_the_memory(tmp_path, clients):
    reference = data.write_reference(Firstlight(), tmp_path / "tables", 400_000, block_rows=2048)
    with cluster_in(tmp_path, nodes=1, threads=2, memory="256MiB") as cluster:
        cluster.add_sampled_tables(reference)
        with ThreadPoolExecutor(clients) as pool:
            tokens = list(pool.map(lambda number: token_of(cluster, f"user{number}"), range(clients)))
        end = time.monotonic() + 25

        def ask(turn: int) -> None:
            api = replace(cluster.api, token=tokens[turn])
            while time.monotonic() < end:
                turn += 1
                try:
                    rows_of(api.run(ORDINARY[turn % len(ORDINARY)])[-1])
                except RefusedError as refusal:
                    if refusal.status != 429:
                        raise
                    time.sleep(1)

        with ThreadPoolExecutor(clients) as pool:
            list(pool.map(ask, range(clients)))
        assert memory_bytes(cluster.nodes[0].pid, "VmHWM") / (256 * MIB) <= 1.25
