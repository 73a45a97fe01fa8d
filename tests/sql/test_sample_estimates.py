"""Estimates from a kept sample pass the honesty gate on data that a sample of blocks gets wrong, or is slow on.

Every run has a new sample. The cases are columns of one table, so that they share the cost of building it.
"""

from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster
from support.events import Event, estimates
from support.oracle import Oracle
from support.tables import Tables
from support.workload import Query

ROWS = 2_400_000
BLOCK_ROWS = 8000
TOTALS = "count(*) AS n, sum({v}) AS total, avg({v}) AS mean"
# Always true, and costly enough that a job gives estimates all through the table.
DRAG = "levenshtein(repeat(mixed::VARCHAR, 8), repeat('x', 8)) >= 0"
COLUMNS = {
    "mixed": "floor(12 * unit(i, 0))::INT",
    "sorted": f"floor(12 * pow(i / {ROWS}, 1.3))::INT",
    "skewed": "floor(pow(600, pow(unit(i, 0), 3)))::INT",
    "drifting": f"unit(i, 1) * (18 + 12 * i / {ROWS} + 4 * unit(i // 30000, 2))",
    # For one block in 300, with nothing in its statistics to show it.
    "incident": "(unit(i, 1) < CASE WHEN i // 8000 = 201 THEN 0.95 ELSE 0.02 END)::INT",
    "lognormal": "exp(2.5 * sqrt(-2 * ln(unit(i, 1))) * cos(2 * pi() * unit(i, 2)))",
    "pareto": "pow(unit(i, 1), -1 / 1.2)",
    "instant": "1800000000 + 100 * unit(i, 1)",
    "fee": "19.99::DOUBLE",
}


@dataclass(frozen=True)
class Case:
    key: str
    value: str
    aggregates: str = TOTALS
    until_error: str = "5%"
    settles: bool = True
    """Whether the sample is enough for a usable answer, so that one is required."""

    def query(self) -> Query:
        sql = f"SELECT {self.key} AS k, {self.aggregates.format(v=self.value)} FROM t WHERE {DRAG} GROUP BY k"
        return Query("awkward", "estimate", ("k",), sql)


CASES = {
    "sorted by the key": Case(
        "sorted",
        "drifting",
        TOTALS + ", stddev_samp({v}) AS spread, sum({v}) / count(*) FILTER (WHERE {v} > 8) AS ratio",
    ),
    "a short incident": Case("mixed", "incident", "count(*) AS n, avg({v}) AS fault_rate", until_error="10%"),
    "rare groups": Case("skewed", "drifting", "count(*) AS n, avg({v}) AS mean", until_error="15%", settles=False),
    "a lognormal tail": Case("sorted", "lognormal", settles=False),
    "a tail with no variance": Case("sorted", "pareto", settles=False),
    "a mean that dwarfs its spread": Case(
        "mixed",
        "instant",
        "count(*) AS n, avg({v}) AS mean, avg(fee) AS fee, stddev_samp({v}) AS spread",
        settles=False,
    ),
}


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        columns = ", ".join(f"{value} AS {name}" for name, value in COLUMNS.items())
        return {
            "t": data.write_parquet_folder(folder, data.select(f"SELECT {columns} FROM range({ROWS}) r(i)"), BLOCK_ROWS)
        }

    return made_once("awkward columns", write)


def test_the_honesty_gate(cluster, tables):
    oracle, gates = Oracle(tables, threads=2), defaultdict(Gate)
    truths = {name: Truth(case.query(), oracle) for name, case in CASES.items()}

    def lacks_runs(name: str) -> bool:
        required = ["first", "first usable", "stopped"] if CASES[name].settles else ["first"]
        return not all(gates[name, answer].conclusive for answer in required)

    # A job may end before it gives an estimate, and that run then counts for nothing.
    for seed in range(3 * GATE_RUNS):
        if not (wanted := {name: truth for name, truth in truths.items() if lacks_runs(name)}):
            break
        cluster.add_sampled_table("t", tables["t"], "1/8", seed)
        for name, truth in wanted.items():
            events = cluster.api.run(truth.query.sql, seed=seed, every="10ms")
            assert all(estimate["basis"] == "rows" for estimate in estimates(events))
            stopped = cluster.api.run(truth.query.sql, seed=seed, every="10ms", until_error=CASES[name].until_error)[-1]
            gates[name, "first"].add(truth, first_with_intervals(events))
            gates[name, "first usable"].add(truth, truth.first_usable(events))
            gates[name, "stopped"].add(truth, stopped)
            # By now the table's own blocks may have taken over.
            gates[name, "halfway"].add(truth, next((it for it in estimates(events) if it["coverage"] > 0.4), None))

    report = "\n".join(f"{name}, {answer}: {gate}" for (name, answer), gate in gates.items())
    print(report)
    assert all(gate.honest for gate in gates.values()), report
    assert not any(map(lacks_runs, CASES)), report


def widths(estimate: Event) -> dict[tuple, float]:
    cells = zip(estimate["rows"], estimate["intervals"], strict=True)
    return {(row["k"], name): float(high) - float(low) for row, of_row in cells for name, (low, high) in of_row.items()}


@pytest.mark.parametrize("key", ["sorted", "mixed"])
def test_intervals_do_not_widen_when_the_tables_own_blocks_begin(cluster, tables, key):
    cluster.add_sampled_table("t", tables["t"], "1/8")
    slower = Case(key, "drifting").query().sql.replace(", 8)", ", 40)")
    events = cluster.api.run(slower, every="10ms", receipt=True)
    in_sample = [sum("sample" in chunk[0] for chunk in chunks) for chunks in events[0]["plan"]["maps"]]
    has_whole_sample = lambda it: all(map(int.__ge__, it["receipt"]["cut"], in_sample))  # noqa: E731
    first, *later = map(widths, filter(has_whole_sample, estimates(events)))
    assert later
    for after in later:
        assert after.keys() == first.keys()
        assert median(after[cell] / first[cell] for cell in first) <= 1
