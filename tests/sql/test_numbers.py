"""A result has the same bits however the work was divided, and a number that does not fit is an error."""

import json
import math
from collections import defaultdict
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import data
from support.cluster import running_cluster
from support.events import final
from support.promises import assert_promises_kept
from support.tables import Tables, table_flags

# `wild` spans sixty powers of ten with both signs, so that a plain sum of it changes with any change of order.
MEASURES = """
    SELECT i % 7 AS few, floor(150000 * unit(i, 0))::INTEGER AS many,
           (unit(i, 1) - 0.5) * pow(10, 60 * unit(i, 2) - 30) AS wild,
           1e9 + unit(i, 3) AS narrow, (unit(i, 4) * 1e6)::FLOAT AS single, (unit(i, 5) * 1e12)::BIGINT AS whole
    FROM range(400000) AS r(i)
"""
QUERIES = [
    """SELECT few, sum(wild) AS a, avg(wild) AS b, var_samp(wild) AS c, stddev_pop(narrow) AS d, sum(single) AS e,
              avg(whole) AS f, median(wild) AS g, approx_distinct(whole) AS h, count(DISTINCT many) AS i,
              approx_percentile_cont(narrow, 0.9) AS j
       FROM measures GROUP BY few""",
    "SELECT many, sum(wild) AS a, stddev_samp(narrow) AS b FROM measures GROUP BY many",
    "SELECT sum(a) AS a, avg(a) AS b FROM (SELECT many, sum(wild) AS a FROM measures GROUP BY many)",
    # Which of the tied groups are shown is open, but it must not depend on the division of the work.
    "SELECT many, count(*) AS n FROM measures GROUP BY many ORDER BY n LIMIT 50",
    "SELECT many, count(*) AS n FROM measures GROUP BY many LIMIT 50",
]
DIVISIONS = [
    {"maps": 1, "reducers": 1},
    {"maps": 37, "reducers": 5, "every": "10ms"},
    {"maps": 8, "reducers": 16, "blocking": True},
]


def write_measures(folder: Path) -> Tables:
    return {"measures": data.write_parquet_folder(folder, data.select(MEASURES), block_rows=2000)}


@pytest.fixture(scope="module")
def measures(made_once) -> Tables:
    return made_once("measures", write_measures)


def bits(events: list) -> list[str]:
    """The rows as text, which identifies their bits: floats are printed with enough digits to round-trip."""
    return sorted(json.dumps(row) for row in final(events)["rows"])


@pytest.fixture(scope="module")
def bits_with_no_cluster(firstlight, measures) -> dict[str, list[str]]:
    return {sql: bits(firstlight.events("sql", *table_flags(measures), sql)) for sql in QUERIES}


@pytest.mark.parametrize(("nodes", "threads", "memory"), [(1, 1, "64MiB"), (2, 5, "2GiB"), (5, 2, "128MiB")])
def test_the_same_bits_on_any_cluster(firstlight, measures, bits_with_no_cluster, tmp_path, nodes, threads, memory):
    with running_cluster(firstlight, tmp_path, nodes=nodes, threads=threads, memory=memory) as cluster:
        # With a sample, one thread would spend too long on estimates of 150,000 groups.
        cluster.add_sampled_tables(measures, None if nodes == 5 else "off")
        for sql, expected in bits_with_no_cluster.items():
            for division in DIVISIONS:
                same = bits(cluster.api.run(sql, **division)) == expected
                assert same, f"other bits with {division}: {sql}"


def test_the_same_bits_in_any_order_of_rows(cluster, measures, bits_with_no_cluster, tmp_path):
    shuffled = pq.read_table(measures["measures"].path).sort_by("narrow")
    cluster.add_sampled_tables({"measures": data.write_parquet_folder(tmp_path, shuffled, block_rows=30_000)})
    assert bits(cluster.api.run(QUERIES[0])) == bits_with_no_cluster[QUERIES[0]]


def test_order_independent_results_are_correct(measures, bits_with_no_cluster):
    values = defaultdict(list)
    for row in pq.read_table(measures["measures"].path, columns=["few", "wild", "narrow"]).to_pylist():
        values[row["few"]].append(row)
    for row in map(json.loads, bits_with_no_cluster[QUERIES[0]]):
        wild, offsets = [it["wild"] for it in values[row["few"]]], [it["narrow"] - 1e9 for it in values[row["few"]]]
        mean = math.fsum(offsets) / len(offsets)
        spread = math.sqrt(math.fsum((offset - mean) ** 2 for offset in offsets) / len(offsets))
        assert sum(wild) != sum(reversed(wild)), "this data would not show a sum that depends on order"
        assert row["a"] == pytest.approx(math.fsum(wild), rel=1e-14)
        assert row["d"] == pytest.approx(spread, rel=1e-9)


def one_column(folder: Path, values: list, arrow_type: pa.DataType) -> Tables:
    """A table with a block for each value, so that the values meet only in merges."""
    return {"t": data.write_parquet(folder / "t.parquet", pa.table({"v": pa.array(values, arrow_type)}), block_rows=1)}


@pytest.mark.parametrize(
    ("values", "arrow_type", "aggregate"),
    [
        ([2**62] * 4, pa.int64(), "sum(v)"),
        ([-(2**63), -1], pa.int64(), "sum(v)"),
        ([2**63] * 2, pa.uint64(), "sum(v)"),
        ([Decimal(9 * 10**37)] * 4, pa.decimal128(38, 0), "sum(v)"),
        ([Decimal(6 * 10**37)] * 2, pa.decimal128(38, 0), "sum(v)"),
        ([2**62, 1], pa.int64(), "sum(v * 4)"),
        ([2**62, 1], pa.int64(), "sum(v) * 4"),
    ],
)
def test_an_overflow_is_an_error(cluster, tmp_path, values, arrow_type, aggregate):
    cluster.add_sampled_tables(one_column(tmp_path, values, arrow_type))
    assert "overflow" in cluster.fail("sql", f"SELECT {aggregate} FROM t").lower()


@pytest.mark.parametrize(
    ("values", "arrow_type"),
    [
        ([2**63 - 1] * 100 + [-(2**63) + 1] * 100 + [5], pa.int64()),
        ([2**31 - 1] * 100, pa.int32()),
        ([127] * 100, pa.int8()),
        ([1.0, math.inf, 2.0], pa.float64()),
        ([math.inf, -math.inf], pa.float64()),
        ([1.0, math.nan, None], pa.float64()),
        ([5e-324] * 10, pa.float64()),
    ],
)
def test_a_sum_that_fits_is_right_whatever_happens_on_the_way(cluster, load_sampled, tmp_path, values, arrow_type):
    oracle = load_sampled(one_column(tmp_path, values, arrow_type))
    sql = "SELECT sum(v) AS total, max(v) AS most, count(v) AS n FROM t"
    assert_promises_kept(cluster.api.run(sql, every="10ms"), sql, oracle)
