"""With no sample, a census of the keys makes small groups usable early, and its intervals hold on any layout."""

from collections import defaultdict
from pathlib import Path

import numpy as np
import pytest

from support.accuracy import GATE_RUNS, Gate, Truth
from support.binary import Firstlight
from support.cluster import Cluster
from support.events import Event, estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import assert_promises_kept
from support.seeded_jobs import add, write
from support.tables import Table
from support.workload import Query

ROWS, BLOCK_ROWS, DEPOTS = 1 << 23, 1 << 13, 40
SQL = """SELECT k, count(*) AS n, avg((delay > 94)::INT) AS late_rate, sum(charge) AS revenue
    FROM t WHERE is_delivered GROUP BY k"""
#: The other blocks have only even depots.
USUAL_DEPOT, HIDDEN_DEPOT = 14, 15
#: By then a job of one map has taken its census. With more, any one of them may be behind.
AFTER_CENSUS = 0.2


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


def write_scans(folder: Path, odd_depot: int = 0, sorted_rows: int = 0) -> Path:
    """One block may be nearly all of `odd_depot`. It has the same bounds as any other, so the index cannot show it."""
    random, row = np.random.default_rng(3), np.arange(ROWS)
    depot, delay, charge = (random.integers(0, end, ROWS, dtype="int8") for end in (DEPOTS, 100, 50))
    depot *= 2
    depot[:sorted_rows].sort()
    delay[:sorted_rows] |= 8
    is_odd = (row // BLOCK_ROWS == 700) & (row % BLOCK_ROWS > 999) & (odd_depot > 0)
    depot[is_odd], delay[is_odd], charge[is_odd] = odd_depot, 99, 49
    columns = {"k": depot, "delay": delay, "charge": charge, "is_delivered": (row % 4 == 0) | is_odd}
    return write(folder / "0.parquet", BLOCK_ROWS, **columns)


def truth_of(folder: Path) -> Truth:
    return Truth(Query("census", "estimate", ("k",), SQL), Oracle({"t": Table(folder)}, threads=2))


def after_census(events: list[Event]) -> list[Event]:
    return [it for it in estimates(events) if it["coverage"] > AFTER_CENSUS]


@pytest.mark.parametrize(("odd_depot", "sorted_rows"), [(USUAL_DEPOT, 0), (HIDDEN_DEPOT, ROWS // 4)])
def test_the_honesty_gate(cluster, tmp_path, odd_depot, sorted_rows):
    add(cluster, "t", write_scans(tmp_path, odd_depot, sorted_rows), sample="off")
    truth, gates = truth_of(tmp_path), defaultdict(Gate)
    for seed in range(GATE_RUNS):
        events = cluster.api.run(f"{SQL} {between_cuts(5)}", seed=seed, every="10ms", maps=1, reducers=1 + seed % 2)
        assert {row["k"]: row["n"] for row in final(events)["rows"]} == {
            it["k"]: it["n"] for it in truth.exact.values()
        }
        later = after_census(events)
        first, last = later[0], later[-1]
        for name, estimate in [("first", first), ("last", last)]:
            # The counts are exact, and would flatter the gate.
            cells = [{name: it[name] for name in it.keys() - {"n"}} for it in estimate["intervals"]]
            gates[name].add(truth, estimate | {"intervals": cells})
        sizes = {row["k"]: [row["n"]] * 2 for row in final(events)["rows"]}
        assert all(it["n"] == sizes[row["k"]] for row, it in zip(first["rows"], first["intervals"], strict=True))
        assert all(truth.has_every_scored_group(it) for it in later if it["usable"])
        if not sorted_rows:
            assert all(it["usable"] and truth.usable(it) for it in later if it["coverage"] > 0.4)
    report = "\n".join(f"{name}: {gate}" for name, gate in gates.items())
    print(report)
    assert all(gate.honest and gate.conclusive for gate in gates.values()), report


def test_a_first_query_of_some_files_stops_early_with_every_group(tmp_path):
    truth, sql = truth_of(write_scans(tmp_path)), f"{SQL} {between_cuts(16)}"
    stopped = Firstlight().events("sql", sql, table=f"t={tmp_path}", seed=1, every="10ms", maps=1, until_error="5%")[-1]
    assert stopped["type"] == "stopped"
    assert truth.usable(stopped)


@pytest.mark.parametrize(
    "sql",
    [
        SQL,
        "SELECT k, count(*) AS n, sum(charge) AS a, max(delay) AS b FROM t GROUP BY ROLLUP (k)",
        "SELECT count(*) AS n, sum(charge) / sum(delay) AS a FROM t WHERE k = 14",
        """SELECT region, count(*) AS n, sum(charge) AS a, stddev(delay) AS b
           FROM t JOIN (VALUES (2::TINYINT, 'north'), (4::TINYINT, NULL), (15::TINYINT, 'south')) d(k, region)
           USING (k) GROUP BY 1""",
    ],
)
def test_a_census_changes_no_receipt_or_exact_answer(cluster, made_once, sql):
    maps = 16 if sql == SQL else 1
    tables = made_once("census", lambda folder: {"t": Table(write_scans(folder / "t", HIDDEN_DEPOT))})
    add(cluster, "t", tables["t"].path, sample="off")
    events = cluster.api.run(f"{sql} {between_cuts(3)}", seed=1, every="10ms", maps=maps, receipt=True)
    assert_promises_kept(events, sql, Oracle(tables, threads=2))
    sizes = {row["n"] for row in final(events)["rows"]}
    counts = [it["n"] for estimate in estimates(events) for it in estimate["intervals"] if "n" in it]
    assert {low for low, high in counts if low == high} <= sizes
    assert maps > 1 or all(it["n"][0] == it["n"][1] for it in after_census(events)[0]["intervals"])
