"""Kept samples where the table, the shared store or both are on a real S3 server or a real HDFS."""

import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support import data, streams
from support.cluster import Cluster, running_cluster
from support.events import final
from support.folders import found_below
from support.hdfs import Hdfs, running_hdfs
from support.oracle import Oracle
from support.processes import wait_until
from support.promises import assert_promises_kept
from support.s3 import S3, running_s3, variables
from support.tables import Table

SQL = "SELECT lane, count(*) AS n, sum(id) AS ids FROM t WHERE id > 30000 GROUP BY lane"


@pytest.fixture(scope="module", params=["s3", "hdfs"])
def remote(request, tmp_path_factory) -> Iterator[S3 | Hdfs]:
    with (running_s3 if request.param == "s3" else running_hdfs)(tmp_path_factory.mktemp(request.param)) as remote:
        yield remote


@pytest.fixture
def binary(firstlight, remote):
    is_s3 = isinstance(remote, S3)
    return firstlight.with_variables(**variables(f"http://127.0.0.1:{remote.port}") if is_s3 else remote.variables)


def lanes(first: int, end: int):
    return data.select(f"SELECT i AS id, i // 50000 AS lane FROM range({first}, {end}) AS r(i)")


def checked_sample(cluster: Cluster, remote: S3 | Hdfs, table: Table, scratch: Path) -> list[str]:
    """The files of the sample that a query starts with, once its answers and receipts have been checked."""
    cluster.run("table", "wait", "t")
    events = cluster.api.run(SQL, receipt=True, every="10ms")
    files = events[0]["plan"]["sample"]
    if files[0].startswith(remote.url):
        # The oracle reads only local files.
        copies = [scratch / f"{place}.parquet" for place in range(len(files))]
        for copy, url in zip(copies, files, strict=True):
            copy.write_bytes(remote.read(url.removeprefix(f"{remote.url}/")))
        events[0]["plan"]["sample"] = list(map(str, copies))
    assert_promises_kept(events, SQL, Oracle({"t": table}, threads=2))
    return files


@pytest.mark.parametrize(
    ("what", "suffix"),
    [("table", "parquet"), ("store", "parquet"), ("table and store", "parquet"), ("table", "csv.gz")],
)
def test_a_sample_is_built_read_and_extended(binary, remote, tmp_path, what, suffix):
    table = Table(tmp_path / "t", "id BIGINT, lane BIGINT" if suffix != "parquet" else None)
    home = f"{what} {suffix}".replace(" ", "-")
    store = f"{remote.url}/{home}/store" if "store" in what else None
    with running_cluster(binary, tmp_path, shared_store=store, nodes=3, threads=1) as cluster:
        files = []
        for name, rows in (("b", lanes(0, 150_000)), ("a", lanes(150_000, 200_000))):
            file = table.path / f"{name}.{suffix}"
            if suffix == "parquet":
                data.write_parquet(file, rows, block_rows=5000)
            else:
                data.write_text(file, data.as_csv(rows))
            remote.write(f"{home}/t/{file.name}", file.read_bytes())
            path = f"{remote.url}/{home}/t" if "table" in what else table.path
            cluster.add_table("t", path, sample="1/4", schema=table.schema)
            earlier, files = files, checked_sample(cluster, remote, table, tmp_path)
            assert set(earlier) < set(files)


def test_a_lost_sample_is_rebuilt_and_a_stream_has_one(binary, remote, tmp_path):
    table = data.write_parquet_folder(tmp_path / "t", lanes(0, 200_000), block_rows=5000)
    store = f"{remote.url}/lost/store"
    with running_cluster(binary, tmp_path, shared_store=store, nodes=2, threads=1) as cluster:
        cluster.add_sampled_table("t", table, "1/4")
        lost = [f"lost/store/{path}" for path in remote.list("lost/store") if "/samples/" in path]
        assert lost
        for path in lost:
            remote.delete(path)
        built = cluster.api.json("GET", "/v1/tables/t")["sample"]["job"]
        # With no groups to forecast, the planner does not read the sample, so it is the job that meets the loss.
        ungrouped = "SELECT count(*) AS n, sum(id) AS ids FROM t"
        assert_promises_kept(cluster.api.run(ungrouped, every="10ms"), ungrouped, Oracle({"t": table}, threads=2))
        # The nodes hold the low levels, and so may not miss them until their caches have been emptied.
        for cached in found_below(tmp_path, "cache/*/*"):
            cached.unlink(missing_ok=True)
        for sql in (ungrouped, SQL):
            assert_promises_kept(cluster.api.run(sql, every="10ms"), sql, Oracle({"t": table}, threads=2))
        wait_until(lambda: cluster.api.json("GET", "/v1/tables/t")["sample"]["job"] != built, "it is being rebuilt")
        checked_sample(cluster, remote, table, tmp_path)

        streams.create(cluster, "live", lateness="10m", partitions=1)
        streams.post(cluster.api, "live", [streams.scan(id, time.time()) for id in range(5000)])
        streams.wait_for_records(cluster, "live", 5000)
        cluster.run("table", "wait", "live")
        events = cluster.api.run("SELECT sum(id)::BIGINT AS ids FROM live", receipt=True)
        assert events[0]["plan"]["sample"]
        assert final(events)["rows"] == [{"ids": sum(range(5000))}]


def test_saved_tables_and_views_are_kept_in_the_store(binary, remote, tmp_path):
    (tmp_path / "lanes.csv").write_text("lane\n1\n3\n")
    data.write_parquet(tmp_path / "t.parquet", lanes(0, 200_000), block_rows=5000)
    with running_cluster(binary, tmp_path, shared_store=f"{remote.url}/saving", nodes=2, threads=1) as cluster:
        cluster.add_table("t", tmp_path / "t.parquet")
        cluster.run("table", "upload", "wanted", tmp_path / "lanes.csv")
        cluster.run("sql", "CREATE TABLE kept AS FROM t WHERE lane < 0")
        cluster.run("sql", "CREATE VIEW total AS SELECT count(*) AS n FROM kept")
        assert streams.rows(cluster, "FROM total") == [{"n": 0}]
        cluster.run("sql", "CREATE OR REPLACE TABLE kept AS FROM t JOIN wanted USING (lane)")
        assert streams.rows(cluster, "FROM total") == [{"n": 100_000}]
