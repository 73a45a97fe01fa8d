"""Intervals pass through windows over groups, joins to small tables and sums of sums, and stay honest."""

from collections import defaultdict
from pathlib import Path

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster
from support.events import Event, estimates
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.tables import Tables
from support.workload import Query

ROWS = 400_000
COLUMNS = f"""floor(20 * pow(i / {ROWS}, 1.2))::INT AS day, floor(pow(60, unit(i, 0)))::INT AS depot,
    floor(pow(3000, pow(unit(i, 3), 4)))::INT AS customer, pow(unit(i, 1), -1 / 2.5) AS charge,
    (unit(i, 2) < CASE WHEN i // 8000 = 31 THEN 0.6 ELSE 0.05 END)::INT AS late"""
DAYS = "(SELECT day AS k, count(*) AS n, sum(charge) AS revenue, avg(late) AS rate FROM t GROUP BY 1)"
DEPOTS = "(SELECT depot, count(*) AS n, sum(charge) AS revenue FROM t GROUP BY 1) d JOIN depots USING (depot)"
#: In each, the columns after `k` and `n` are the derived ones.
CASES = {
    "a share": "SELECT depot AS k, count(*) AS n, 100.0 * count(*) / sum(count(*)) OVER () AS x FROM t GROUP BY 1",
    "a change": f"SELECT k, n, n / lag(n) OVER w - 1 AS x, rate - lag(rate) OVER w AS y FROM {DAYS}"
    " WINDOW w AS (ORDER BY k)",
    "a moving average": f"SELECT k, n, avg(revenue) OVER w AS x, sum(revenue) OVER w / sum(n) OVER w AS y FROM {DAYS}"
    " WINDOW w AS (ORDER BY k ROWS 6 PRECEDING)",
    "a z-score": f"SELECT k, n, (rate - avg(rate) OVER ()) / stddev(rate) OVER () AS x FROM {DAYS}",
    "a joined value": f"SELECT depot AS k, n, revenue / docks AS x FROM {DEPOTS}",
    "sums of sums": f"SELECT region AS k, sum(n)::BIGINT AS n, sum(revenue) AS x, sum(revenue) / sum(n) AS y"
    f" FROM {DEPOTS} GROUP BY 1",
}


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        depots = "SELECT i::INT AS depot, i % 7 AS region, 1 + i % 3 AS docks FROM range(60) r(i)"
        queries = {"t": f"SELECT {COLUMNS} FROM range({ROWS}) r(i)", "depots": depots}
        return {name: data.write_parquet_folder(folder / name, data.select(it), 4000) for name, it in queries.items()}

    return made_once("derived intervals", write)


@pytest.fixture
def cluster(cluster_on, tables) -> Cluster:
    cluster = cluster_on("embedded")
    cluster.add_tables(tables)
    cluster.add_sampled_table("t", tables["t"], "1/16")
    return cluster


def run(cluster: Cluster, sql: str, **options) -> list[Event]:
    return cluster.api.run(f"{sql} {between_cuts(4)}", every="10ms", **options)


def derived_only(answer: Event) -> Event:
    return answer | {"intervals": [{name: it[name] for name in it.keys() - {"n"}} for it in answer["intervals"]]}


def test_the_honesty_gate(cluster, tables):
    oracle, gates = Oracle(tables, threads=2), defaultdict(Gate)
    truths = {name: Truth(Query(name, "estimate", ("k",), sql), oracle) for name, sql in CASES.items()}
    for seed in range(GATE_RUNS):
        cluster.add_sampled_table("t", tables["t"], "1/16", seed)
        for name, truth in truths.items():
            events = run(cluster, truth.query.sql, seed=seed, reducers=1 + seed % 3)
            first = first_with_intervals(events)
            assert "no_interval" not in first, name
            gates[name, "first"].add(truth, derived_only(first))
            gates[name, "last"].add(truth, derived_only(estimates(events)[-1]))
    report = "\n".join(f"{name}, {answer}: {gate}" for (name, answer), gate in gates.items())
    print(report)
    assert all(gate.honest and gate.conclusive for gate in gates.values()), report


def test_a_sum_of_counts_stops_early_and_is_nearly_as_narrow_as_one_count(cluster):
    nested = f"SELECT region, sum(n) AS n FROM {DEPOTS} GROUP BY 1 ORDER BY 1"
    flat = "SELECT region, count(*) AS n FROM t JOIN depots USING (depot) GROUP BY 1 ORDER BY 1"
    stopped, plain = (run(cluster, sql, until_error="20%", receipt=True)[-1] for sql in (nested, flat))
    assert (stopped["type"], stopped["usable"]) == ("stopped", True)
    assert sum(row["n"] for row in stopped["receipt"]["rows"]) == round(stopped["coverage"] * ROWS)
    for own, other in zip(stopped["intervals"], plain["intervals"], strict=True):
        assert 0.8 < (own["n"][1] - own["n"][0]) / (other["n"][1] - other["n"][0]) < 1.6
    first, *_ = estimates(run(cluster, nested.replace("AS n FROM (", "AS n, count(*) AS depots FROM (")))
    assert first["so_far"] == ["depots"]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT customer, avg(count(*)) OVER () AS x FROM t GROUP BY 1",
        "SELECT depot, count(*) / count(*) OVER () AS x FROM t GROUP BY 1",
        f"SELECT k, max(rate) OVER () AS x FROM {DAYS}",
        f"SELECT k, sum(n) OVER (ORDER BY rate) AS x FROM {DAYS}",
        "SELECT depot, count(*) / sum(count(*)) OVER () AS x FROM t GROUP BY ROLLUP (depot)",
        "SELECT c, count(*) / sum(count(*)) OVER () AS x FROM t, (VALUES (1), (2)) r(c) GROUP BY 1",
        f"SELECT sum(n) AS x FROM {DAYS} WHERE n > 20000",
        f"SELECT k, n / sum(n) OVER () AS x FROM {DAYS} WHERE n > 20000",
        f"SELECT k, n / sum(n) OVER () AS x FROM (SELECT k, n FROM {DAYS} ORDER BY n DESC LIMIT 10)",
        f"SELECT sum(n * n) AS x FROM {DAYS}",
        f"SELECT sum(rate) AS x FROM {DAYS}",
    ],
)
def test_what_depends_on_unseen_or_correlated_groups_has_no_interval(cluster, sql):
    events = run(cluster, sql, until_error="50%")
    assert events[-1]["type"] == "final"
    first, *_ = estimates(events)
    assert "x" in first["no_interval"]
    assert not any("x" in intervals for intervals in first["intervals"])


def test_a_minimum_and_a_maximum_have_certain_intervals_and_are_so_far_while_those_are_wide(cluster):
    calls = "count(*) AS n, max(charge) AS most, min(charge) AS least, max(day) AS last_day"
    events = run(cluster, f"SELECT day // 10 AS k, {calls} FROM t GROUP BY 1 ORDER BY 1")
    assert estimates(events)
    for estimate in estimates(events):
        assert estimate["so_far"] == ["last_day"]
        for row, intervals in zip(events[-1]["rows"], estimate["intervals"], strict=True):
            assert intervals["most"] == [row["most"]] * 2, "it is among the extreme rows"
            assert all(intervals[name][0] <= row[name] <= intervals[name][1] for name in ("least", "last_day"))


def test_a_maximum_has_no_interval_if_a_row_is_not_a_number(cluster, tmp_path):
    rows = data.select(f"SELECT if(i = 123456, 'NaN'::DOUBLE, unit(i, 0)) AS v FROM range({ROWS}) r(i)")
    cluster.add_sampled_table("t", data.write_parquet_folder(tmp_path, rows, 4000), "1/16")
    early = estimates(run(cluster, "SELECT count(v) AS n, max(v) AS most FROM t"))
    assert early
    assert not any("most" in estimate["intervals"][0] for estimate in early)
