"""A sample's extreme rows: they are bounded, each counts once, and heavy tails get early and honest estimates."""

import os
from collections import Counter, defaultdict
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster
from support.events import final
from support.oracle import Oracle
from support.pause_points import paced
from support.promises import assert_promises_kept
from support.tables import Table
from support.workload import Query

DRAG = paced("id")
SQL = f"SELECT k, count(*) AS n, sum(id) AS ids, sum(v) AS total FROM t WHERE {DRAG} GROUP BY k"
SCHEMA = "id BIGINT, k INTEGER, v BIGINT"
# One row in 500 is far out, above or below, and some of those are also drawn by their ranks.
OUTLIERS = "CASE i % 1000 WHEN 17 THEN 1000000 + i WHEN 517 THEN -1000000 - i ELSE i % 10 END"


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


def rows_with(value: str, first: int, end: int) -> pa.Table:
    return data.select(f"SELECT i AS id, (i % 5)::INT AS k, {value} AS v FROM range({first}, {end}) r(i)")


def write_part(folder: Path, part: int, suffix: str) -> Table:
    rows, file = rows_with(OUTLIERS, part * 10_000, (part + 1) * 10_000), folder / f"{part}.{suffix}"
    if suffix == "parquet":
        data.write_parquet(file, rows, block_rows=3000)
    else:
        data.write_text(file, data.as_csv(rows))
    return Table(folder, None if suffix == "parquet" else SCHEMA)


def check(cluster: Cluster, table: Table, sql: str = SQL) -> list[str]:
    """Checks a job's receipts and its exact answer, and gives its sample's files."""
    events = cluster.api.run(sql, receipt=True, every="10ms")
    assert_promises_kept(events, sql, Oracle({"t": table}, threads=2))
    final(events)
    return events[0]["plan"]["sample"]


def outliers_in(files: list[str]) -> list[int]:
    """How many outliers each of the files that has any holds."""
    counts = (pc.sum(pc.greater(pc.abs(pq.read_table(file)["v"]), 1000)).as_py() for file in files)
    return [count for count in counts if count]


@pytest.mark.parametrize("suffix", ["parquet", "csv", "csv.gz"])
def test_extreme_rows_count_once_when_the_sample_is_extended_merged_or_lost(cluster, tmp_path, suffix):
    """The eighth part makes a build merge the seven segments before it."""
    for part in range(8):
        table = write_part(tmp_path, part, suffix)
        cluster.add_sampled_table("t", table, "1/4")
        if part in (1, 7):
            files = check(cluster, table)
            assert outliers_in(files) == {1: [20, 20], 7: [160]}[part]
    check(cluster, table, SQL.replace("WHERE", "WHERE id > 25000 AND v <> 3 AND"))

    for file in files:
        os.remove(file)
    # The same totals with no GROUP BY, for which the planner would read the sample, find it lost, and do without it.
    calls = [f"{call} FILTER (WHERE k = {k})" for k in range(5) for call in ("count(*)", "sum(id)", "sum(v)")]
    sql = f"SELECT {', '.join(f'{call} AS c{place}' for place, call in enumerate(calls))} FROM t WHERE {DRAG}"
    events = cluster.api.run(sql, receipt=True)
    assert events[0]["plan"]["sample"] == files
    assert not Oracle({"t": table}).run(sql).difference(final(events)["rows"])
    assert not Oracle({"t": table}).run(SQL).difference(final(cluster.api.run(SQL))["rows"])


def sampled_rows(cluster: Cluster, folder: Path, value: str) -> int:
    table = data.write_parquet_folder(folder, rows_with(value, 0, 256_000), block_rows=4000)
    cluster.add_sampled_table("t", table)
    return cluster.api.json("GET", "/v1/tables/t")["sample"]["rows"]


def test_light_tails_give_no_extreme_rows_and_heavy_ones_a_bounded_number(cluster, tmp_path):
    """Ranks follow from the seed and the rows' addresses, so every table here has the same rows drawn by rank."""
    by_rank = sampled_rows(cluster, tmp_path / "constant", "1")
    light = ["unit(i, 1)", "-ln(unit(i, 1))", "1800000000 + i", "floor(pow(2000000, unit(i, 1)))", "NULL::DOUBLE"]
    for number, value in enumerate(light):
        assert sampled_rows(cluster, tmp_path / f"light{number}", value) == by_rank, value
    # The last has an incident that the pilot hardly sees, with far too many rows to take them all.
    heavy = ["pow(unit(i, 1), -2)", "pow(unit(i, 1), -1) * CASE WHEN i BETWEEN 80000 AND 95000 THEN 1e4 ELSE 1 END"]
    for number, value in enumerate(heavy):
        assert 200 < sampled_rows(cluster, tmp_path / f"heavy{number}", value) - by_rank <= 256_000 / 128, value


ROWS = 1_000_000
TAILS = {
    "Pareto 1.2": "pow(unit(i, 1), -1 / 1.2)",
    "Pareto 0.5": "pow(unit(i, 1), -2)",
    "negative outliers": "10 * unit(i, 1) - CASE WHEN unit(i, 2) < 0.001 THEN 1e5 * unit(i, 3) ELSE 0 END",
    "one giant row": "CASE WHEN i = 654321 THEN 1e12 ELSE 10 * unit(i, 1) END",
    "an incident": "(4 * pow(unit(i, 1), -0.4) * CASE WHEN i BETWEEN 500000 AND 501500 THEN 100 ELSE 1 END)"
    "::DECIMAL(12, 2)",
    "nearly always zero": "CASE WHEN unit(i, 2) < 0.002 THEN 100 * unit(i, 1) ELSE 0 END",
}


def test_heavy_tails_are_usable_from_the_first_intervals_and_pass_the_honesty_gate(cluster, tmp_path):
    """The tails are columns of one table, so they also share its budget of extreme rows."""
    columns = ", ".join(f"{value} AS v{number}" for number, value in enumerate(TAILS.values()))
    rows = data.select(f"SELECT i AS id, 40 * i // {ROWS} % 8 AS k, {columns} FROM range({ROWS}) r(i)")
    table = data.write_parquet_folder(tmp_path, rows, block_rows=8000)
    oracle, truths = Oracle({"t": table}, threads=2), {}
    for number, tail in enumerate(TAILS):
        sql = f"SELECT k, count(*) AS n, sum(v{number}) AS total, avg(v{number}) AS mean FROM t WHERE {DRAG} GROUP BY k"
        truths[tail] = Truth(Query(tail, "estimate", ("k",), sql), oracle)

    gates, usable = defaultdict(Gate), Counter()
    # A job may end before it gives an estimate, and that run then counts for nothing.
    for seed in range(3 * GATE_RUNS):
        if not (wanted := [tail for tail in TAILS if not gates[tail].conclusive]):
            break
        cluster.add_sampled_table("t", table, "1/4", seed)
        for tail in wanted:
            first = first_with_intervals(cluster.api.run(truths[tail].query.sql, every="10ms", until_error="50%"))
            gates[tail].add(truths[tail], first)
            usable[tail] += bool(first) and truths[tail].usable(first)
    report = "\n".join(f"{tail}: {gate}; {usable[tail]} usable" for tail, gate in gates.items())
    assert all(gate.honest and gate.conclusive for gate in gates.values()), report
    assert all(usable[tail] >= 0.9 * GATE_RUNS for tail in TAILS), report
