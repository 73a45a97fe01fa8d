"""While the shared store is away, jobs that need it wait, and hold up no job that does not.

A case whose id starts with `control` takes the same steps without the trigger.
"""

import re
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.flaky_proxy import FlakyProxy, running_flaky_proxy
from support.processes import wait_until
from support.s3 import S3, running_s3, variables
from support.slow_jobs import BY_DEPOT, slow, write_query, write_table
from support.timed_clients import FIRST_ESTIMATE_S, REFRESH_S, CommandClient, TimedClient
from support.valve import cluster_behind_valve


@pytest.fixture
def folder(tmp_path) -> Iterator[Path]:
    """Some of these tests leave hundreds of megabytes."""
    yield tmp_path
    for heavy in ("etcd", "s3", "data", "long"):
        shutil.rmtree(tmp_path / heavy, ignore_errors=True)


BIG = "SELECT i AS id, (i % 1000)::INT AS k, md5(i::VARCHAR) AS h FROM range(400000) AS r(i)"


WARM = "SELECT count(*) AS n FROM big WHERE id % 2 = 0"


@contextmanager
def cluster_on_s3(folder: Path) -> Iterator[tuple[Cluster, FlakyProxy, S3]]:
    """Two nodes whose shared store is behind a proxy. The table `big` is in a local folder."""
    with running_s3(folder / "s3") as s3, running_flaky_proxy(s3.port) as proxy:
        firstlight = Firstlight().with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        options = {"nodes": 2, "threads": 1, "memory": "512MiB", "allow_output": f"{s3.url}/out"}
        with running_cluster(firstlight, folder, shared_store=f"{s3.url}/store", **options) as cluster:
            cluster.add_table("big", write_query(folder / "big", BIG, block_rows=2000))
            for node in cluster.nodes:
                assert node.api.run(WARM)[-1]["type"] == "final"
            try:
                yield cluster, proxy, s3
            finally:
                proxy.chances = {}


def start_a_writer(cluster: Cluster, s3: S3, kind: str) -> TimedClient | None:
    """Starts a job that will write to the store in a second or two, and needs nothing of it until then."""
    slow = "SELECT id, h FROM big WHERE levenshtein(h, h || 'x') >= 0"
    if kind == "sample":
        rows = "SELECT i AS id, md5(i::VARCHAR) AS h FROM range(6000000) AS r(i)"
        cluster.add_table("new", write_query(cluster.folder.parent / "new", rows, block_rows=50_000), sample="1/2")
        wait_until(lambda: all(node.api.metrics()["firstlight_jobs_working"] for node in cluster.nodes), "it has begun")
        time.sleep(0.2)
        return None
    sql = {"small result": slow + " AND id < 10", "result of 1 MB": slow + " AND id % 20 = 0"}.get(kind, slow)
    client = TimedClient(cluster.api, sql, **({"output": f"{s3.url}/out/a"} if kind == "output" else {}))
    wait_until(lambda: client.job, "the job has begun")
    return client


@pytest.mark.measured
@pytest.mark.parametrize("kind", ["large result", "output", "sample", pytest.param("small result", id="control")])
def test_a_warm_query_is_answered_while_another_job_waits_for_the_store(folder, kind):
    """A job that waits to write to the store must not keep the compute threads from a query that needs no store."""
    with cluster_on_s3(folder) as (cluster, proxy, s3):
        start_a_writer(cluster, s3, kind)
        proxy.chances = {"fail": 1}
        time.sleep(12)
        client = TimedClient(cluster.api, WARM)
        assert client.await_answers(1, FIRST_ESTIMATE_S), "a query of 0.1 s on a local table had no answer in 20 s"


@pytest.mark.parametrize(
    ("kind", "requests", "outage_s"),
    [
        ("result of 1 MB", b"PUT|POST", 60),
        ("large result", b"", 450),
        ("output", b"", 450),
        ("result of 1 MB", b"", 60),
    ],
    ids=["no writes for 60 s", "large result, away for 450 s", "output, away for 450 s", "control"],
)
def test_a_temporary_fault_of_the_store_fails_no_job(folder, kind, requests, outage_s):
    """The store answers 503 for a while, and then works again. The job must wait, and then finish."""
    with cluster_on_s3(folder) as (cluster, proxy, s3):
        client = start_a_writer(cluster, s3, kind)
        proxy.strikes, proxy.chances = re.compile(requests), {"fail": 1}
        client.join(outage_s)
        proxy.chances = {}
        client.join(60)
        assert client.ending, (client.age(), client.ending)
        assert client.ending["type"] == "final", (client.age(), client.ending)


@pytest.mark.parametrize("outage_s", [30, 5], ids=["30 s", "control"])
def test_a_job_outlives_a_shared_folder_that_takes_no_result_for_a_while(folder, outage_s):
    """The folder for results cannot be made for half a minute, as when a mount is away. The job must wait."""
    with running_cluster(Firstlight(), folder, nodes=1, threads=1, memory="512MiB") as cluster:
        cluster.add_table("big", write_query(folder / "big", BIG, block_rows=2000))
        obstacle = cluster.store_folder / "results"
        obstacle.touch()
        client = TimedClient(cluster.api, "SELECT id, h FROM big WHERE id % 20 = 0")
        client.join(outage_s)
        obstacle.unlink()
        client.join(30)
        assert client.ending, (client.age(), client.ending)
        assert client.ending["type"] == "final", (client.age(), client.ending)


@pytest.mark.measured
@pytest.mark.parametrize("writes", ["output", "large_result", "control"])
def test_a_job_that_waits_for_the_store_holds_up_no_other(tmp_path, writes):
    """While the store is away, one job is writing rows to it. Another, which needs no store, must get its answer."""
    output = "s3://data/outputs/rows" if writes == "output" else None
    columns = "max(cents)" if writes == "control" else "id, cents"
    table = write_table(tmp_path / "t", 8)
    with cluster_behind_valve(tmp_path) as (cluster, _, valve):
        cluster.add_table("t", table)
        exact = cluster.sql(BY_DEPOT.format("t"))[-1]["rows"]
        rows = f"SELECT {columns} FROM t WHERE {slow(16)}"
        with CommandClient(cluster.firstlight, "sql", rows, output=output, reducers=8, cluster=cluster.urls) as writer:
            assert writer.next(60, ["started"])
            with valve.shut():
                deadline = time.monotonic() + 20
                while time.monotonic() < deadline:
                    with CommandClient(
                        cluster.firstlight, "sql", BY_DEPOT.format("t"), cluster=cluster.urls
                    ) as analyst:
                        final = analyst.next(FIRST_ESTIMATE_S, ["final"])
                    assert final, f"a query that takes under a second has no answer after {FIRST_ESTIMATE_S} s"
                    assert final["rows"] == exact
                    time.sleep(1)


@pytest.mark.measured
@pytest.mark.parametrize("sample", [pytest.param(None, id="default"), pytest.param("off", id="control")])
def test_a_query_does_without_a_sample_that_is_out_of_reach(tmp_path, sample):
    """The table is on a disk, and only its sample is in the store, which is away. The query must read the table."""
    table = write_table(tmp_path / "t", 8)
    with cluster_behind_valve(tmp_path) as (cluster, _, valve):
        cluster.add_table("t", table, sample=sample)
        cluster.run("table", "wait", "t")
        rows = cluster.sql("SELECT max(id) + 1 AS n FROM t")[-1]["rows"][0]["n"]
        time.sleep(3)  # for the nodes to finish loading the table and its sample
        with valve.shut():
            for node in cluster.nodes:
                shutil.rmtree(node.dir / "cache", ignore_errors=True)
            with CommandClient(cluster.firstlight, "sql", BY_DEPOT.format("t"), cluster=cluster.urls) as client:
                answer = client.next(FIRST_ESTIMATE_S)
                while answer and answer["type"] == "estimate":
                    answer = client.next(REFRESH_S)
    assert answer, "the query waits for the store"
    assert answer["type"] == "final", answer
    assert sum(row["n"] for row in answer["rows"]) == rows


@pytest.mark.parametrize("outage_s", [400, pytest.param(10, id="control")])
def test_a_join_outlives_a_long_outage_of_the_store(tmp_path, outage_s):
    """A job must wait for as long as the store is away, and then finish. This takes seven minutes, nearly all idle."""
    table, small = write_table(tmp_path / "t", 2), write_table(tmp_path / "small", 1, 10)
    with cluster_behind_valve(tmp_path) as (cluster, server, valve):
        server.write("small/0.parquet", (small / "0.parquet").read_bytes())
        cluster.add_table("t", table)
        cluster.add_table("small", "s3://data/small")
        sql = f"SELECT count(*) AS n FROM t JOIN small ON t.id % 10 = small.id WHERE {slow(16).replace('id', 't.id')}"
        with valve.shut(), CommandClient(cluster.firstlight, "sql", sql, cluster=cluster.urls) as client:
            ending = client.next(outage_s, ["final", "error"])
            valve.is_open.set()
            ending = ending or client.next(90, ["final", "error"])
    assert ending, "the job did not end after the outage"
    assert ending["type"] == "final", ending
    assert ending["rows"] == [{"n": 300_000}]
