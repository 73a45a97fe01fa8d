"""Estimates pass the honesty gate on data that is awkward in each way, and do not pass it by giving no intervals.

Each case runs with many seeds. Three answers must pass the gate: the first estimate, the first usable one, and the
one that `--until-error` stops at. A few unread blocks could hold much of a small group, so from blocks the last two
come late or never. They are required from a sample of the same table.
"""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random

import pyarrow.compute as pc
import pytest

from support import data, endless
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster, running_cluster
from support.events import estimates
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import assert_promises_kept
from support.tables import Table, Tables
from support.workload import LATE_BY_DEPOT, LATE_BY_REGION_DAY, STORM_WEEK, TOP_CUSTOMERS, Query

SEEDS = range(2 * GATE_RUNS)
ROWS = 2_000_000
BLOCK_ROWS = 1000
AGGREGATES = (
    "count(*) AS n, sum(v) AS total, avg(v) AS mean, avg(CASE WHEN v > 12 THEN 1 ELSE 0 END) AS high_rate,"
    " sum(v) / count(*) FILTER (WHERE v > 8) AS ratio, stddev_samp(v) AS spread"
)


@dataclass(frozen=True)
class Shape:
    """A table of `k` and `v`, as expressions of the row's number `i` and its place `x`, from 0 to 1, in the table."""

    k: str = "floor(20 * unit(i, 0))"
    v: str = "20 * unit(i, 1)"
    aggregates: str = AGGREGATES
    until_error: str = "5%"
    becomes_usable: bool = True
    """Whether a sample of the table is enough for a usable answer, so that one is required."""
    sample: str = "1/2"

    def rows(self):
        return data.select(f"""
            SELECT k::INTEGER AS k, ({self.v})::DOUBLE AS v
            FROM (SELECT *, {self.k} AS k FROM (SELECT i, i / {ROWS} AS x FROM range({ROWS}) AS r(i)))""")

    def write(self, folder: Path) -> Tables:
        return {"t": data.write_parquet_folder(folder, self.rows(), BLOCK_ROWS)}

    def query(self, where: str = "") -> Query:
        return Query("awkward", "estimate", ("k",), f"SELECT k, {self.aggregates} FROM t {where} GROUP BY k")


SORTED_BY_TIME = Shape(
    k="floor(20 * pow(unit(i, 0), 0.7 + 0.6 * x))",
    v="unit(i, 1) * (15 + 10 * x + 4 * sin(60 * pi() * x + k) + CASE WHEN floor(20 * x) = k THEN 15 ELSE 0 END)",
)
SHAPES = {
    "sorted by time": SORTED_BY_TIME,
    "sorted by the key": Shape(k="floor(12 * pow(x, 1.3))", v="unit(i, 1) * (18 + k + 4 * unit(i // 3000, 2))"),
    "incidents": Shape(v="20 * unit(i, 1) * CASE WHEN unit(i // 5000, 2) < 0.05 THEN 4 ELSE 1 END", until_error="10%"),
    "three blocks inflated": Shape(
        v="(1 + floor(9 * unit(i, 1))) * CASE WHEN i // 1000 BETWEEN 900 AND 902 THEN 100 ELSE 1 END",
        aggregates="count(*) AS n, sum(v) AS total, avg(v) AS mean",
        until_error="2%",
    ),
    "twenty blocks inflated": Shape(
        v="(1 + floor(9 * unit(i, 1))) * CASE WHEN i // 1000 * 1103 % 2000 < 20 THEN 100 ELSE 1 END",
        # These rows are too many to be kept as extreme, whereas their blocks are few enough to be read first.
        sample="off",
        aggregates="count(*) AS n, sum(v) AS total, avg(v) AS mean",
        until_error="2%",
    ),
    "keys in bursts": Shape(
        k="floor(12 * unit(i // 150, 0))", v="unit(i, 1) * (15 + 10 * unit(i // 150, 2))", until_error="10%"
    ),
    "rare groups": Shape(k="floor(pow(3000, pow(unit(i, 0), 3)))", aggregates="count(*) AS n, avg(v) AS mean"),
    "rare events": Shape(
        v="CASE WHEN unit(i, 1) < 0.0002 * (1 + k) THEN 1 ELSE 0 END",
        aggregates="count(*) AS n, avg(v) AS fault_rate, sum(v) AS faults",
        becomes_usable=False,
    ),
    "a tail with no variance": Shape(v="pow(unit(i, 1), -1 / 1.2)", aggregates=AGGREGATES, becomes_usable=False),
    "a lognormal tail": Shape(
        v="exp(2.5 * sqrt(-2 * ln(unit(i, 1))) * cos(2 * pi() * unit(i, 2)))",
        aggregates="count(*) AS n, sum(v) AS total, avg(v) AS mean",
        becomes_usable=False,
    ),
}


def assert_honest(cluster: Cluster, query: Query, truth: Truth, until_error: str) -> None:
    first, usable, stopped = Gate(), Gate(), Gate()
    for seed in SEEDS:
        api = cluster.nodes[seed % len(cluster.nodes)].api
        events = api.run(query.sql, seed=seed, every="10ms")
        assert estimates(events), events[-1]
        first.add(truth, first_with_intervals(events))
        usable.add(truth, truth.first_usable(events))
        stopped.add(truth, api.run(query.sql, seed=len(SEEDS) + seed, every="10ms", until_error=until_error)[-1])

    report = f"first: {first}\nfirst usable: {usable}\nuntil {until_error}: {stopped}"
    print(report)
    assert all(gate.honest for gate in (first, usable, stopped)), report
    assert first.conclusive, report


def assert_usable_from_a_sample(
    cluster: Cluster, tables: Tables, sql: str, truth: Truth, until_error: str, sample: str = "1/2"
) -> None:
    """Both answers must come early in twenty runs. Those share one sample, so the gate on their intervals is in
    `test_sample_estimates.py`, which draws a new one for each."""
    cluster.add_sampled_tables(tables, sample)
    usable, stopped = Gate(), Gate()
    # Blocks rule out a missing group only at 78% of such a table, so the job must give an estimate after that.
    sql += between_cuts(20 if sample == "off" else 4)
    for seed in SEEDS:
        if not usable.conclusive:
            usable.add(truth, truth.first_usable(cluster.api.run(sql, seed=seed, every="10ms")))
        if not stopped.conclusive:
            ending = cluster.api.run(sql, seed=seed, every="10ms", until_error=until_error)[-1]
            stopped.add(truth, ending if truth.has_every_scored_group(ending) else None)
    assert (len(usable.runs), len(stopped.runs)) == (GATE_RUNS, GATE_RUNS)


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    """One store is enough here: it has no part in estimates, and these are the suite's longest tests."""
    return cluster_on("embedded")


@pytest.mark.parametrize(
    "query", [LATE_BY_DEPOT, LATE_BY_REGION_DAY, STORM_WEEK, TOP_CUSTOMERS], ids=lambda it: it.name
)
def test_on_the_reference_data(cluster, load, firstlight, made_once, query):
    # Accuracy follows the rows read, and these queries need several million.
    tables = made_once("long", lambda folder: data.write_reference(firstlight, folder, 24_000_000, block_rows=24_000))
    truth = Truth(query, load(tables))
    assert_honest(cluster, query, truth, until_error="10%")
    assert_usable_from_a_sample(cluster, tables, query.sql, truth, until_error="10%")


@pytest.mark.parametrize("name", SHAPES)
def test_on_awkward_data(cluster, load, tmp_path, name):
    shape = SHAPES[name]
    tables = shape.write(tmp_path)
    truth = Truth(shape.query(), load(tables))
    assert_honest(cluster, truth.query, truth, shape.until_error)
    if shape.becomes_usable:
        assert_usable_from_a_sample(cluster, tables, truth.query.sql, truth, shape.until_error, shape.sample)


def test_on_very_uneven_files(cluster, load, tmp_path):
    """Files and blocks differ a thousandfold in size, and the larger a block, the larger its values."""
    rows, random, first = Shape().rows(), Random(1), 0
    while first < len(rows):
        scale = random.random()
        part = rows.slice(first, round(30 * 1000**scale))
        part = part.set_column(1, "v", pc.multiply(part["v"], 0.7 + 0.6 * scale))
        data.write_parquet(tmp_path / f"part-{first}.parquet", part, block_rows=round(5 * 1000**scale))
        first += len(part)
    truth = Truth(Shape().query(), load({"t": Table(tmp_path)}))
    assert_honest(cluster, truth.query, truth, until_error="5%")
    assert_usable_from_a_sample(cluster, {"t": Table(tmp_path)}, truth.query.sql, truth, until_error="5%")


def test_when_blocks_with_large_values_are_slow(cluster, load, tmp_path):
    """Selection bias: a cut that took whichever chunks finished first would hold too few of the slow blocks."""
    shape = Shape(v="20 * unit(i, 1) + CASE WHEN unit(i // 1000, 2) < 0.15 THEN 20 ELSE 0 END")
    truth = Truth(shape.query(), load(shape.write(tmp_path)))
    slow = shape.query("WHERE md5(repeat('x', CASE WHEN v >= 20 THEN 500 ELSE 0 END)) <> ''")
    assert_honest(cluster, slow, truth, shape.until_error)
    assert_usable_from_a_sample(cluster, {"t": Table(tmp_path)}, slow.sql, truth, shape.until_error)


@contextmanager
def slowed(pid: int, share_running: float, period_s: float = 0.02) -> Iterator[None]:
    done = threading.Event()

    def throttle() -> None:
        while not done.wait(period_s * share_running):
            os.kill(pid, signal.SIGSTOP)
            done.wait(period_s * (1 - share_running))
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def test_on_nodes_of_different_speeds(firstlight, tmp_path):
    tables = SORTED_BY_TIME.write(tmp_path / "t")
    truth = Truth(SORTED_BY_TIME.query(), Oracle(tables, threads=2))
    with running_cluster(firstlight, tmp_path, nodes=4, threads=1) as cluster:
        cluster.add_tables(tables)
        with slowed(cluster.nodes[1].pid, share_running=0.5), slowed(cluster.nodes[2].pid, share_running=0.15):
            assert_honest(cluster, truth.query, truth, SORTED_BY_TIME.until_error)
            assert_usable_from_a_sample(cluster, tables, truth.query.sql, truth, SORTED_BY_TIME.until_error)


def test_until_error_stops_with_intervals_that_tight(cluster, endless_tables):
    cluster.add_sampled_tables(endless_tables, "1/64")
    oracle = Oracle(endless_tables, threads=2)
    events = cluster.sql(endless.SQL, until_error="4%", receipt=True, every="20ms")
    assert_promises_kept(events, endless.QUICK_SQL, oracle, recomputed_at_least=1)
    stopped = events[-1]
    assert stopped["type"] == "stopped"
    assert stopped["coverage"] < 0.25
    for row, intervals in zip(stopped["rows"], stopped["intervals"], strict=True):
        assert intervals.keys() == {"n", "mean_kg"}
        assert all((high - low) / 2 <= 0.04 * row[name] for name, (low, high) in intervals.items())


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT depot, count(*) AS n, min(weight_kg) AS x FROM scans GROUP BY depot",
        "SELECT depot, count(*) AS n, sum(weight_kg) / max(weight_kg) AS x FROM scans GROUP BY depot",
        "SELECT depot, count(DISTINCT customer_id) AS x FROM scans GROUP BY depot",
        "SELECT depot, approx_distinct(customer_id) AS x FROM scans GROUP BY depot",
        "SELECT avg(n) AS x FROM (SELECT customer_id, count(*) AS n FROM scans GROUP BY customer_id)",
    ],
)
def test_where_no_honest_interval_exists_there_is_none_and_a_reason(cluster, reference, sql):
    cluster.add_tables(reference)
    events = cluster.api.run(sql, every="10ms", until_error="50%")
    assert estimates(events)
    for estimate in estimates(events):
        assert not any("x" in intervals for intervals in estimate.get("intervals") or [])
        assert estimate["no_interval"]["x"]
