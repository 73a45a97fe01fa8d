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
from support.pause_points import paced
from support.tables import Tables
from support.workload import Query

ROWS = 2_400_000
BLOCK_ROWS = 8000
TOTALS = "count(*) AS n, sum({v}) AS total, avg({v}) AS mean"
DRAG = paced("mixed")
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
    "percentiles of a sorted table": Case(
        "sorted",
        "drifting",
        "count(*) AS n, median({v}) AS middle, quantile_disc(ceil({v}), 0.9) AS tied,"
        " quantile_cont(pareto, 0.75) FILTER (WHERE mixed < 8) AS heavy",
        until_error="10%",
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
    events = cluster.api.run(Case(key, "drifting").query().sql, every="10ms", receipt=True)
    in_sample = [sum("sample" in chunk[0] for chunk in chunks) for chunks in events[0]["plan"]["maps"]]
    has_whole_sample = lambda it: all(map(int.__ge__, it["receipt"]["cut"], in_sample))  # noqa: E731
    first, *later = map(widths, filter(has_whole_sample, estimates(events)))
    assert later
    for after in later:
        assert after.keys() == first.keys()
        assert median(after[cell] / first[cell] for cell in first) <= 1


def test_blocks_that_have_missed_an_incident_do_not_take_over_with_narrow_intervals(cluster, tables):
    """The incident moves the rates by about three of this sample's standard errors, which may go unnoticed."""
    truth, gate = Truth(CASES["a short incident"].query(), Oracle(tables, threads=2)), Gate()
    for seed in range(GATE_RUNS):
        cluster.add_sampled_table("t", tables["t"], "1/128", seed)
        for estimate in estimates(cluster.api.run(truth.query.sql, seed=seed, every="10ms")):
            gate.add(truth, estimate if estimate["coverage"] > 0.1 else None)
    assert gate.honest, gate
    assert gate.conclusive, gate


PERCENTILES = [
    "median(drifting)",
    "approx_median(drifting)",
    "percentile_cont(0.3) WITHIN GROUP (ORDER BY drifting DESC)",
    "percentile_disc(0.9) WITHIN GROUP (ORDER BY drifting::DECIMAL(9, 2))",
    "quantile_cont(drifting::FLOAT, 0.25) FILTER (WHERE mixed < 6)",
    "quantile_disc((100 * drifting)::INT, 0.75)",
    "quantile(drifting, 0.5)",
    "approx_quantile(drifting, 0.5)",
    "approx_percentile_cont(drifting, 0.5)",
    "epoch(median(to_timestamp(instant))) - 1800000000",
]


def test_every_spelling_of_a_percentile_stops_early_with_an_interval(cluster, tables):
    cluster.add_sampled_table("t", tables["t"], "1/8")
    columns = ", ".join(f"{call} AS p{place}" for place, call in enumerate(PERCENTILES))
    exact = cluster.api.run(f"SELECT {columns} FROM t")[-1]["rows"][0]
    stopped = cluster.api.run(f"SELECT {columns} FROM t WHERE {DRAG}", every="10ms", until_error="3%")[-1]
    assert (stopped["type"], stopped["basis"]) == ("stopped", "rows")
    assert stopped["intervals"][0].keys() == exact.keys()
    for name, (low, high) in stopped["intervals"][0].items():
        assert float(low) - (width := float(high) - float(low)) <= float(exact[name]) <= float(high) + width, name


def test_a_stopped_answer_has_just_the_groups_that_pass_having(cluster, tables):
    """The groups shrink steadily in size, and one of them is 0.3% above the threshold."""
    cluster.add_table("t", tables["t"].path)
    counts = sorted(row["n"] for row in cluster.api.run("SELECT count(*) AS n FROM t GROUP BY sorted")[-1]["rows"])
    sql = f"SELECT sorted, count(*) AS n FROM t WHERE {DRAG} GROUP BY sorted HAVING count(*) > {counts[-3] * 0.997}"
    for seed in range(6):
        cluster.add_sampled_table("t", tables["t"], "1/8", seed)
        events = cluster.api.run(sql, every="10ms", until_error="10%", reducers=1 + seed % 3)
        assert events[-1]["row_count"] == 3
        assert all(estimate["row_count"] + estimate.get("undecided", 0) >= 3 for estimate in estimates(events)[-1:])


@pytest.mark.parametrize(
    ("rows", "options"),
    [
        ("SELECT drifting AS v FROM t WHERE {} UNION ALL SELECT 100 FROM t WHERE mixed < 6", {"small_rows": 1000}),
        ("SELECT drifting AS v FROM t JOIN (VALUES (0), (0), (1)) r(parity) ON parity = mixed % 2 WHERE {}", {}),
    ],
    ids=["a branch that is read whole", "a join that repeats rows"],
)
def test_a_percentile_weighs_each_row_by_what_it_stands_for(cluster, tables, rows, options):
    cluster.add_sampled_table("t", tables["t"], "1/8")
    sql = f"SELECT median(v) AS middle FROM ({rows.format(DRAG)})"
    events = cluster.api.run(sql, every="10ms", **options)
    low, high = first_with_intervals(events)["intervals"][0]["middle"]
    assert low - (high - low) <= events[-1]["rows"][0]["middle"] <= high + (high - low) < 1.1 * low


@pytest.mark.parametrize("keys", ["", "mixed % 3,"], ids=["ungrouped", "grouped"])
def test_percentiles_that_are_sorted_in_stages_are_estimated_too(cluster, tables, keys):
    cluster.add_sampled_table("t", tables["t"], "1/8")
    calls = "count(*) AS n, median(drifting) AS middle, quantile_disc(lognormal, 0.8) FILTER (WHERE mixed < 9) AS high"
    sql = f"SELECT {keys} {calls} FROM t WHERE {DRAG} {'GROUP BY 1 ORDER BY 1' if keys else ''}"
    in_stages = {"small_rows": 100_000, "reducers": 3}
    assert "pick its percentiles" in cluster.run("explain", sql, **in_stages)
    exact = cluster.api.run(sql, blocking=True)[-1]["rows"]
    assert cluster.api.run(sql, every="10ms", **in_stages)[-1]["rows"] == exact

    stopped = cluster.api.run(sql, every="10ms", until_error="10%", **in_stages)[-1]
    assert (stopped["type"], stopped["basis"]) == ("stopped", "rows")
    for row, intervals in zip(exact, stopped["intervals"], strict=True):
        assert intervals.keys() == {"n", "middle", "high"}
        assert all(low - (high - low) <= row[name] <= high + (high - low) for name, (low, high) in intervals.items())


def test_a_long_list_of_sampled_values_stops_growing_and_stays_honest(cluster, tables):
    cluster.add_sampled_table("t", tables["t"], "1/2")
    events = cluster.api.run(f"SELECT median(drifting) AS middle FROM t WHERE {DRAG}", every="10ms")
    exact, (low, high) = events[-1]["rows"][0]["middle"], estimates(events)[-1]["intervals"][0]["middle"]
    assert low - (high - low) <= exact <= high + (high - low)
    # All 1,200,000 sampled values would give a width of 0.27% of the median, and the 300,000 that are kept give 0.7%.
    assert 0.004 < (high - low) / exact < 0.012
