"""Queries in several stages: their early answers, their output, and their memory."""

from collections.abc import Iterator

import pyarrow.parquet as pq
import pytest

from support import data, tpch
from support.cluster import Cluster, running_cluster
from support.events import estimates, final
from support.oracle import Oracle
from support.promises import assert_promises_kept
from support.throttling import total
from support.workload import TRANSIT_BY_SERVICE

SMALL_ROWS = 1000

QUERIES = {
    "a join of two large tables": """
        SELECT o_orderpriority, count(*) AS n, sum(l_quantity) AS quantity
        FROM lineitem JOIN orders ON l_orderkey = o_orderkey GROUP BY 1""",
    "a full join with a hot key and NULL keys": """
        SELECT count(*) AS n, count(k) AS lines, count(o_orderkey) AS orders
        FROM (SELECT CASE WHEN l_linenumber = 1 THEN 1 WHEN l_linenumber > 3 THEN l_orderkey END AS k FROM lineitem)
        FULL JOIN orders ON k = o_orderkey""",
    "a window": """
        SELECT place, count(*) AS n, sum(l_quantity) AS quantity
        FROM (SELECT l_quantity, rank() OVER (PARTITION BY l_orderkey ORDER BY l_shipdate) AS place FROM lineitem)
        GROUP BY 1""",
    "a union": """
        SELECT day, count(*) AS n
        FROM (SELECT l_shipdate AS day FROM lineitem UNION ALL SELECT o_orderdate FROM orders) GROUP BY 1""",
    "a large subquery as a value": """
        SELECT l_shipmode, count(*) AS n FROM lineitem
        WHERE l_extendedprice > (SELECT avg(o_totalprice) / 4 FROM orders) GROUP BY 1""",
}


@pytest.fixture(scope="module")
def tables(made_once):
    return made_once("tpch", lambda folder: tpch.write_tables(folder, 0.1, block_bytes="256KB"))


@pytest.fixture(scope="module")
def workdir(tmp_path_factory):
    return tmp_path_factory.mktemp("stages").resolve()


@pytest.fixture(scope="module")
def staged(firstlight, workdir, tables) -> Iterator[Cluster]:
    with running_cluster(
        firstlight, workdir, nodes=4, threads=2, memory="1GiB", allow_output=workdir / "out"
    ) as cluster:
        cluster.add_sampled_tables(tables)
        yield cluster


@pytest.mark.parametrize("sql", QUERIES.values(), ids=QUERIES)
def test_every_answer_is_the_result_over_the_blocks_in_its_receipt(staged, tables, sql):
    assert "Stage 0" in staged.run("explain", sql, small_rows=SMALL_ROWS)
    events = staged.sql(sql, small_rows=SMALL_ROWS, receipt=True, every="100ms")
    assert_promises_kept(events, sql, Oracle(tables, threads=2))
    for estimate in estimates(events):
        assert "n" in estimate.get("no_interval", {}) or any(estimate["intervals"])


@pytest.mark.parametrize("order", ["ORDER BY l_shipmode DESC, l_quantity", ""])
def test_partitions_write_a_large_result_in_the_same_order_however_many_they_are(staged, tables, workdir, order):
    sql = f"SELECT l_shipmode, l_quantity, l_orderkey % 100 AS k FROM lineitem {order}"
    expected = Oracle(tables, threads=2).run(f"{sql}, k" if order else f"{sql} ORDER BY ALL").rows
    for reducers in (1, 5):
        target = workdir / "out" / f"{len(order)}-{reducers}"
        answer = final(staged.sql(sql, small_rows=SMALL_ROWS, reducers=reducers, output=target))
        parts = [pq.read_table(part).to_pylist() for part in sorted(target.glob("part-*"))]
        assert len(parts) == reducers
        assert max(map(len, parts)) < 1.5 * len(expected) / reducers
        assert answer["row_count"] == len(expected)
        assert [row for part in parts for row in part] == expected


def test_an_aggregate_of_aggregates_finishes_with_a_quarter_of_the_memory_for_its_state(firstlight, tmp_path):
    reference = data.write_reference(firstlight, tmp_path / "data", 12_000_000, block_rows=16_384)
    reference_oracle = Oracle(reference, threads=2)
    budget_bytes = 16 << 20
    # A hash, a shipment, a service's offset, a count and two times.
    shipments = reference_oracle.run("SELECT count(DISTINCT shipment_id) AS n FROM scans").rows[0]["n"]
    assert shipments * (4 + 8 + 4 + 8 + 16) >= 4 * budget_bytes
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory=budget_bytes) as cluster:
        cluster.add_tables(reference)
        assert_promises_kept(cluster.sql(TRANSIT_BY_SERVICE.sql), TRANSIT_BY_SERVICE.sql, reference_oracle)
        assert total(cluster.nodes, "spilled_bytes") > 0
