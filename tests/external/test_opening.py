"""A job over a table in S3 opens on what its nodes hold already, and is as wide as its work."""

import re
from collections.abc import Iterator
from contextlib import closing

import pytest

from support import data
from support.cluster import Cluster, running_cluster
from support.flaky_proxy import FlakyProxy, running_flaky_proxy
from support.processes import wait_until
from support.s3 import running_s3, variables

ROWS = 3_000_000
COLUMNS = f"""
    'depot ' || floor(300 * unit(i, 0))::INT AS depot, 'day ' || 30 * i // {ROWS} AS day, 'parcel ' || i AS parcel,
    floor(1e6 * unit(i, 1))::INT AS customer, unit(i, 2) AS kg"""


@pytest.fixture(scope="module")
def remote(firstlight, tmp_path_factory) -> Iterator[tuple[Cluster, FlakyProxy]]:
    """A cluster whose shared store and tables are behind a proxy. `t` has a sample, and `unsampled` has none."""
    folder = tmp_path_factory.mktemp("opening")
    with running_s3(folder) as s3, running_flaky_proxy(s3.port) as proxy:
        file = folder / "t.parquet"
        data.write_parquet(file, data.select(f"SELECT {COLUMNS} FROM range({ROWS}) AS r(i)"), block_rows=30_000)
        binary = firstlight.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(binary, folder, shared_store=f"{s3.url}/store", nodes=5, threads=1) as cluster:
            for name, sample in (("t", "1/4"), ("unsampled", "off")):
                s3.write(f"{name}/t.parquet", file.read_bytes())
                cluster.add_table(name, f"{s3.url}/{name}", sample=sample)
            cluster.run("table", "wait", "t")
            yield cluster, proxy


def reducers(cluster: Cluster, sql: str) -> int:
    return int(re.search(r"Reducers \((\d+)\)", cluster.run("explain", sql))[1])


def test_a_first_estimate_needs_no_read_of_the_store_through_any_node(remote):
    cluster, proxy = remote
    logs = [cluster.folder / "logs" / f"{node.id}.log" for node in cluster.nodes]
    wait_until(lambda: all("preloaded the low levels" in log.read_text() for log in logs), "the sample is preloaded")
    proxy.strikes, proxy.chances = re.compile(b"GET /[^?]* "), {"stall": 1}
    try:
        for node in cluster.nodes:
            job = node.api.submit("SELECT depot, count(*) AS n, sum(kg) AS kg FROM t GROUP BY depot", every="60s")
            with closing(node.api.watch(job)) as events:
                first = next(event for event in events if "rows" in event)
            node.api.cancel(job)
            assert (first["type"], first["basis"], len(first["rows"])) == ("estimate", "rows", 300)
    finally:
        proxy.chances = {}


@pytest.mark.parametrize(
    ("keys", "is_small"), [("depot", True), ("depot, day", True), ("customer", False), ("parcel", False)]
)
def test_the_lowest_level_tells_a_small_state_from_a_large_one(remote, keys, is_small):
    assert (reducers(remote[0], f"SELECT {keys}, sum(kg) AS kg FROM t GROUP BY {keys}") == 1) == is_small


def test_a_slow_store_does_not_give_a_small_query_many_reducers(remote):
    cluster, proxy = remote
    proxy.strikes, proxy.chances = re.compile(b"GET /[^?]*/unsampled/"), {"stall": 1}
    try:
        assert reducers(cluster, "SELECT depot, sum(kg) AS kg FROM unsampled GROUP BY depot") == 1
        assert reducers(cluster, "SELECT customer, sum(kg) AS kg FROM unsampled GROUP BY customer") > 1
    finally:
        proxy.chances = {}
