"""What a node fetches from an object store, and how often."""

from collections.abc import Iterator
from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest

from support import column_cache
from support.cluster import Cluster, running_cluster
from support.events import final
from support.flaky_proxy import running_flaky_proxy
from support.oracle import Oracle
from support.s3 import S3, running_s3, variables
from support.tables import Table

BLOCKS = 400
TOTALS = "SELECT min(a) AS a, max(b) AS b FROM t"


@pytest.fixture(scope="module")
def s3(tmp_path_factory) -> Iterator[S3]:
    with running_s3(tmp_path_factory.mktemp("s3")) as s3:
        yield s3


@pytest.fixture(scope="module")
def file(s3, tmp_path_factory) -> Path:
    file = tmp_path_factory.mktemp("table") / "t.parquet"
    rows = f"""SELECT (i * 7919 % {BLOCKS * 2000})::INT AS id, (hash(i) >> 9)::BIGINT AS a, (hash(-i) >> 9)::BIGINT AS b
        FROM range({BLOCKS * 2000}) t(i)"""
    pq.write_table(duckdb.sql(rows).to_arrow_table(), file, row_group_size=2000, use_dictionary=False)
    s3.write("t/t.parquet", file.read_bytes())
    return file


def counted(cluster: Cluster, file: Path, sql: str) -> dict[str, float]:
    """What a query, whose answer must be right, adds to the node's counters."""
    before = cluster.api.metrics()
    assert Oracle({"t": Table(file)}).compute(sql).difference(final(cluster.api.run(sql))["rows"]) is None
    return {name.removeprefix("firstlight_"): it - before.get(name, 0) for name, it in cluster.api.metrics().items()}


def one_node(firstlight, s3: S3, folder: Path, *node_options: str):
    sizes = {"nodes": 1, "threads": 1, "memory": column_cache.ROOMY, "node_options": node_options}
    return running_cluster(firstlight.with_variables(**s3.variables), folder, **sizes)


def test_a_second_scan_finds_the_columns_that_the_first_has_packed(firstlight, s3, file, tmp_path):
    with one_node(firstlight, s3, tmp_path) as cluster:
        cluster.add_table("t", f"{s3.url}/t")
        counted(cluster, file, TOTALS)
        second = counted(cluster, file, TOTALS)
        assert second["cache_fetched_bytes_total"] == 0
        # A column is left for the second scan if the disk is behind, but the first sixteen always find room to wait.
        assert second["decoded_hits_total"] >= 16


def test_with_no_cache_on_the_disk_each_byte_is_fetched_once(firstlight, s3, file, tmp_path):
    with one_node(firstlight, s3, tmp_path, "--cache", "0") as cluster:
        cluster.add_table("t", f"{s3.url}/t")
        assert counted(cluster, file, TOTALS)["cache_fetched_bytes_total"] < 1.1 * file.stat().st_size
        assert not list(cluster.nodes[0].dir.glob("cache/*/*"))


def test_a_lookup_fetches_little_but_its_filters_column(firstlight, s3, file, tmp_path):
    with one_node(firstlight, s3, tmp_path) as cluster:
        cluster.add_table("t", f"{s3.url}/t")
        fetched = counted(cluster, file, "SELECT a, b FROM t WHERE id = 400003")["cache_fetched_bytes_total"]
        assert fetched < 0.6 * file.stat().st_size


def test_many_small_folders_are_listed_by_pages(firstlight, s3, tmp_path):
    pq.write_table(duckdb.sql("SELECT 1 AS n").to_arrow_table(), tmp_path / "one.parquet")
    for day in range(300):
        s3.write(f"days/day={day}/part.parquet", (tmp_path / "one.parquet").read_bytes())
    with running_flaky_proxy(s3.port) as proxy:
        through = firstlight.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(through, tmp_path, nodes=1, threads=1, memory="1GiB") as cluster:
            cluster.add_table("t", f"{s3.url}/days")
            assert 0 < sum(count for line, count in proxy.requests.items() if "list-type" in line) < 100
            assert final(cluster.api.run("SELECT sum(n * day) AS days FROM t"))["rows"] == [{"days": 299 * 150}]
