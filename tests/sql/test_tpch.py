"""All of TPC-H on four nodes, in one stage and in many."""

import pytest

from support import tpch
from support.oracle import Oracle

SCALE = 0.1
SINGLE_TABLE_QUERIES = (1, 6)


@pytest.fixture(scope="module")
def loaded(cluster_on, made_once):
    tables = made_once("tpch", lambda folder: tpch.write_tables(folder, SCALE, block_bytes="256KB"))
    cluster = cluster_on("embedded")
    cluster.add_sampled_tables(tables)
    return cluster, Oracle(tables, threads=2)


@pytest.mark.parametrize("number", tpch.NUMBERS)
def test_a_query_equals_duckdb_s_however_it_is_divided(loaded, number):
    cluster, oracle = loaded
    sql = tpch.query(number, SCALE)
    expected = oracle.run(sql)
    assert expected.rows, "the scale is too small for this query to show anything"
    if number not in SINGLE_TABLE_QUERIES:
        assert "Stage 0" in cluster.run("explain", sql, small_rows=100)

    # With 100 only `nation` and `region` are small; with 20,000, all but the three largest tables are.
    ways = [{}, {"small_rows": 100}, {"small_rows": 100, "reducers": 3, "maps": 5}, {"small_rows": 20_000}]
    for options in ways:
        final = cluster.sql(sql, **options)[-1]
        assert expected.difference(final["rows"], ordered=True) is None, options
