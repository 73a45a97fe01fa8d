"""Aggregates of one table that are joined share one scan, so all of them are estimates, with honest intervals."""

from collections import defaultdict
from pathlib import Path

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster
from support.events import Event, estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import assert_promises_kept
from support.tables import Tables
from support.workload import Query

ROWS = 300_000
COLUMNS = f"""floor(12 * pow(i / {ROWS}, 1.2))::INT AS week, nullif(floor(pow(30, unit(i, 0)))::INT, 5) AS depot,
    floor(50000 * unit(i, 3))::INT AS customer, pow(unit(i, 1), -1 / 3) AS charge, i % 4 AS zero_or_more,
    (unit(i, 2) < CASE WHEN i // 8000 = 21 THEN 0.6 ELSE 0.05 END)::INT AS late"""
DEPOTS = "SELECT depot, count(*) AS n, avg(late) AS rate, sum(charge) AS revenue FROM t WHERE {} GROUP BY 1"
PERIODS = f"WITH a AS ({DEPOTS.format('week >= 6')}), b AS ({DEPOTS.format('week < 8')})"
CASES = {
    "two periods": f"""{PERIODS} SELECT depot AS k, a.n, a.n - b.n AS x, a.rate - b.rate AS y,
        a.revenue / b.revenue AS z FROM a JOIN b USING (depot)""",
    "against the whole": """SELECT depot AS k, n, d.rate - w.rate AS x, n / total AS y
        FROM (SELECT depot, count(*) AS n, avg(late) AS rate FROM t GROUP BY 1) d,
             (SELECT avg(late) AS rate, count(*) AS total FROM t WHERE week > 1) w""",
    "week over week": """WITH w AS (SELECT week, count(*) AS n, avg(charge) AS charge FROM t GROUP BY 1)
        SELECT a.week AS k, a.n, a.n - b.n AS x, a.charge / b.charge AS y FROM w a JOIN w b ON b.week = a.week - 1""",
}
CHURN = """SELECT customer % 8 AS k, count(*) AS n
    FROM (SELECT customer FROM t WHERE week < 9 EXCEPT SELECT customer FROM t WHERE week >= 9) GROUP BY 1"""
#: The table counts as large.
OPTIONS = {"small_rows": 100_000, "every": "10ms"}


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        return {"t": data.write_parquet_folder(folder, data.select(f"SELECT {COLUMNS} FROM range({ROWS}) r(i)"), 4000)}

    return made_once("joined aggregates", write)


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


def run(cluster: Cluster, sql: str, **options) -> list[Event]:
    return cluster.api.run(f"{sql} {between_cuts(3)}", **OPTIONS, **options)


@pytest.mark.parametrize(("cases", "sample_by"), [(CASES, None), ({"churn": CHURN}, "customer")], ids=["rows", "keys"])
def test_the_honesty_gate(cluster, tables, cases, sample_by):
    oracle, gates = Oracle(tables, threads=2), defaultdict(Gate)
    truths = {name: Truth(Query(name, "estimate", ("k",), sql), oracle) for name, sql in cases.items()}
    for seed in range(GATE_RUNS):
        cluster.add_table("t", tables["t"].path, sample="1/12", sample_seed=seed, sample_by=sample_by)
        cluster.run("table", "wait", "t")
        for name, truth in truths.items():
            events = run(cluster, truth.query.sql, seed=seed, reducers=1 + seed % 3)
            first = first_with_intervals(events)
            assert set(first["intervals"][0]) == set(truth.values), name
            assert not first.get("so_far"), name
            gates[name, "first"].add(truth, first)
            gates[name, "last"].add(truth, estimates(events)[-1])
    report = "\n".join(f"{name}, {answer}: {gate}" for (name, answer), gate in gates.items())
    print(report)
    assert all(gate.honest and gate.conclusive for gate in gates.values()), report


def test_receipts_and_exact_answers_hold(cluster, tables):
    cluster.add_sampled_table("t", tables["t"], "1/8")
    oracle = Oracle(tables, threads=2)
    few = """(SELECT depot, count(*) AS n, sum(12 // zero_or_more) AS s
        FROM t WHERE zero_or_more > 0 AND customer < 9 GROUP BY 1) c"""
    merged = (
        [
            f"{PERIODS} SELECT a.depot, a.n, c.n AS few, c.s FROM a {kind} JOIN {few} ON {on}"
            for kind in ("INNER", "LEFT", "RIGHT", "FULL")
            for on in ("a.depot = c.depot", "a.depot IS NOT DISTINCT FROM c.depot", "a.depot = c.depot + 1")
        ]
        + [
            f"{PERIODS} SELECT depot, n FROM a WHERE {test} (SELECT 1 FROM t WHERE t.depot = a.depot AND customer < 5)"
            for test in ("EXISTS", "NOT EXISTS")
        ]
        + [
            f"{PERIODS} SELECT depot, b.n FROM a LEFT JOIN (SELECT * FROM b WHERE n > 9000) b USING (depot)",
            f"{PERIODS} SELECT * FROM a, (SELECT count(*) AS zero, sum(late) AS absent FROM t WHERE late > 1)",
        ]
    )
    for sql in [*CASES.values(), *merged]:
        events = run(cluster, sql, receipt=True)
        assert events[0]["plan"]["sample"], sql
        assert not events[0]["plan"].get("also_whole"), sql
        assert_promises_kept(events, sql, oracle)
        exact = final(cluster.api.run(sql, blocking=True))["rows"]
        assert sorted(final(events)["rows"], key=str) == sorted(exact, key=str), sql


def test_a_join_that_could_fail_or_round_differently_keeps_its_own_scans(cluster, tables):
    cluster.add_sampled_table("t", tables["t"], "1/8")
    oracle, depots = Oracle(tables, threads=2), "(SELECT depot, avg(charge) AS charge FROM t GROUP BY 1) d"
    for other in ("SELECT avg(charge) AS x FROM t", "SELECT count(*) AS x FROM t WHERE week * 1000 > customer"):
        sql = f"SELECT depot, charge / x AS y FROM {depots}, ({other}) w"
        events = run(cluster, sql, receipt=True)
        assert events[0]["plan"]["also_whole"]
        assert_promises_kept(events, sql, oracle)
