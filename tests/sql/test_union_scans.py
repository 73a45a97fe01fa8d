"""A job that samples several branches of a `UNION ALL`: every row counts once, and receipts and intervals hold."""

import copy
import shutil
from pathlib import Path

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.bugs import known_bug
from support.cluster import Cluster
from support.events import Event, estimates, final
from support.oracle import Oracle
from support.pause_points import paced
from support.promises import check_job, scans_in
from support.tables import Table, Tables
from support.workload import Query

DRAG = paced("id")
TOTALS = "count(*) AS parcels, sum(id) AS ids, sum(kg) AS kg"


def parcels(first: int, rows: int, heaviest: int) -> str:
    return f"""SELECT i AS id, floor(8 * unit(i, 0))::INT AS depot, floor({heaviest} * unit(i, 1))::INT AS kg,
                      DATE '2026-01-01' + (i // 100000)::INT AS day FROM range({first}, {first + rows}) r(i)"""


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        rows = {
            "a": (parcels(0, 700_000, 100), 4000),
            "b": (parcels(700_000, 560_000, 900), 2500),
            "tiny": (parcels(2_000_000, 3000, 50), 1000),
            "depots": ("SELECT (i % 7)::INT AS code, (i % 3)::INT AS region FROM range(9) r(i)", 9),
        }
        tables = {name: data.write_parquet_folder(folder / name, data.select(it), n) for name, (it, n) in rows.items()}
        for n in range(40):
            lines = data.select(parcels(3_000_000 + 8000 * n, 8000, 10))
            data.write_text(folder / "lines" / f"{n:02}.csv", data.as_csv(lines))
        return tables | {"lines": Table(folder / "lines", "id BIGINT, depot INTEGER, kg INTEGER, day DATE")}

    return made_once("branches", write)


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


@pytest.fixture
def oracle(cluster, tables) -> Oracle:
    cluster.add_tables(tables)
    return Oracle(tables, threads=2)


def of(*branches: str) -> str:
    return "(" + " UNION ALL ".join(f"SELECT id, depot, kg, day FROM {branch}" for branch in branches) + ") u"


A, B = f"a WHERE {DRAG}", f"b WHERE {DRAG}"
IN_STAGES = {"small_rows": 1000}
CASES = {
    "two tables": (f"SELECT depot, {TOTALS} FROM {of(A, B)} GROUP BY depot", "a b", {}),
    "one table twice": (
        f"SELECT day, {TOTALS} FROM {of(A + ' AND kg < 70', A + ' AND id > 90000')} GROUP BY day",
        "a a",
        {},
    ),
    "pruned": (f"SELECT day, {TOTALS} FROM {of(B, A)} WHERE id BETWEEN 333333 AND 999999 GROUP BY day", "b a", {}),
    "all but one pruned": (f"SELECT {TOTALS} FROM {of(A, B)} WHERE id >= 700000", "b", {}),
    "beside small branches": (
        f"SELECT {TOTALS} FROM (SELECT 5 AS id, 7 AS kg UNION ALL SELECT id, kg FROM {of('tiny', A, B)})",
        "a b",
        {},
    ),
    "one beside a small branch": (f"SELECT depot, {TOTALS} FROM {of('tiny', A)} GROUP BY depot", "a", {}),
    "text second": (f"SELECT depot, {TOTALS} FROM {of(A, 'lines')} GROUP BY depot", "a lines", {}),
    "text first": (f"SELECT depot, {TOTALS} FROM {of('lines', A)} GROUP BY depot", "lines a", {}),
    "swapped columns of other types": (
        f"SELECT {TOTALS} FROM (SELECT id, kg FROM {A} UNION ALL SELECT kg AS id, id AS kg FROM {B}) WHERE id > 400",
        "a b",
        {},
    ),
    "a join in a branch": (
        f"""SELECT k, {TOTALS} FROM (SELECT region AS k, id, kg FROM depots JOIN a ON code = depot WHERE {DRAG}
            UNION ALL SELECT depot, id, kg FROM b WHERE kg > (SELECT avg(kg) FROM tiny)) GROUP BY k""",
        "a b",
        {},
    ),
    "a join above": (f"SELECT region, {TOTALS} FROM {of(A, B)} JOIN depots ON code = depot GROUP BY 1", "a b", {}),
    "a shuffled join above": (
        f"SELECT k, {TOTALS} FROM {of(A, B)} JOIN (SELECT id % 900 AS k FROM tiny) ON k = kg AND id % 9 = 0 GROUP BY k",
        "a b",
        IN_STAGES,
    ),
    "a large subquery above": (
        f"SELECT kg > (SELECT avg(kg) FROM tiny) AS k, {TOTALS} FROM {of(A, B)} GROUP BY k",
        "a b",
        IN_STAGES,
    ),
    "two aggregates": (
        f"SELECT parcels % 5 AS k, sum(ids) AS ids FROM (SELECT {TOTALS} FROM {of(A, B)} GROUP BY u.kg) GROUP BY k",
        "a b",
        {},
    ),
    "no duplicates": (f"SELECT depot, day FROM {A} UNION SELECT depot, day FROM {B}", "a b", {}),
    "no aggregate": (f"SELECT id, kg FROM {of(A, B)} WHERE id % 997 = 0 ORDER BY kg DESC, id", "a b", IN_STAGES),
    "of aggregates": (
        f"""SELECT 'a' AS part, depot, {TOTALS}, max(day) AS last FROM {A} GROUP BY depot
            UNION ALL SELECT 'tiny', depot, {TOTALS}, max(day) FROM tiny GROUP BY depot
            UNION ALL SELECT 'b', (kg % 3)::INT, {TOTALS}, max(day) FROM {B} GROUP BY 2""",
        "a b",
        {},
    ),
    "of aggregates, filtered and sorted": (
        " UNION ALL ".join(
            f"""SELECT depot, sum(kg) FILTER (WHERE id % 2 = {odd}) / count(*) AS mean FROM {rows}
                GROUP BY depot HAVING sum(id) % 5 > 0"""
            for odd, rows in enumerate((A, B))
        )
        + " ORDER BY mean DESC, depot LIMIT 9",
        "a b",
        {},
    ),
    "of totals, one of no rows": (
        f"SELECT {TOTALS} FROM {B} UNION ALL SELECT {TOTALS} FROM {A} AND id % 2 = 2",
        "b a",
        {},
    ),
    "of unlike totals": (
        f"SELECT 'a' AS part, count(*) AS v FROM {A} AND kg > 9 UNION ALL SELECT 'b', sum(kg) FROM {B}",
        "a b",
        {},
    ),
    "of unlike totals that would fail on each other's rows": (
        f"""SELECT ln(count(*) + 1) AS v, 0 AS w FROM {A} UNION ALL SELECT ln(count(kg)), max(kg) FROM tiny
            UNION ALL SELECT sum(kg), count(*) FROM {B} AND id % 2 = 2""",
        "a b",
        {},
    ),
    "of unlike groups, and a total": (
        f"""SELECT depot::VARCHAR AS k, count(*) AS v FROM {A} GROUP BY depot HAVING sum(id) % 3 > 0
            UNION ALL SELECT day::VARCHAR, sum(kg) FROM {B} GROUP BY day, kg % 2
            UNION ALL SELECT 'all', count(*) FROM {A} AND kg > 5""",
        "a b a",
        {},
    ),
    "scalar subqueries": (
        f"""SELECT (SELECT sum(kg) FROM {B}) AS kg, (SELECT count(*) FROM tiny) AS few,
            (SELECT count(*) FROM {A} AND kg > 9) - (SELECT coalesce(sum(kg), -1) FROM {A} AND id % 2 = 2) AS v""",
        "b a a",
        {},
    ),
    "a total and a subquery": (f"SELECT count(*) / (SELECT sum(kg) + 1 FROM {A}) AS v FROM {A} AND kg > 9", "a a", {}),
    "joined totals": (
        f"""SELECT x.v - y.v AS v, y.kg
            FROM (SELECT count(*) AS v FROM {A}) x, (SELECT sum(id) AS v, max(kg) AS kg FROM {B}) y""",
        "a b",
        {},
    ),
    "the largest of several subqueries": (
        f"SELECT (SELECT count(*) FROM tiny) AS few, (SELECT count(*) FROM {A}) / (SELECT max(code) FROM depots) AS v",
        "a",
        {},
    ),
}


def run(cluster: Cluster, sql: str, **options) -> list[Event]:
    return cluster.api.run(sql, receipt=True, every="10ms", **options)


@pytest.mark.parametrize(("sql", "sampled", "options"), CASES.values(), ids=CASES)
def test_every_answer_is_the_result_over_the_blocks_of_each_branch(cluster, oracle, sql, sampled, options):
    events = run(cluster, sql, reducers=3, **options)
    assert [scan["table"] for scan in scans_in(events[0]["plan"])] == sampled.split()
    assert check_job(events, sql.replace(DRAG, "true"), oracle, recompute_at_most=3).problems == []
    assert final(cluster.api.run(sql, blocking=True, **options))["rows"] == final(events)["rows"]


def test_a_union_of_aggregates_keeps_the_order_of_its_branches(cluster, oracle):
    sql = " UNION ALL ".join(f"SELECT count(*) AS n FROM {rows}" for rows in (B, "tiny", A, "depots"))
    events = run(cluster, sql)
    assert "branches" in events[0]["plan"]
    assert [row["n"] for row in final(events)["rows"]] == [560_000, 3000, 700_000, 9]


@pytest.mark.parametrize(
    ("sql", "cells"),
    [
        (f"SELECT count(*) AS v, 0 AS w FROM {A} UNION ALL SELECT sum(kg), avg(kg) FROM {B}", [{"v"}, {"v", "w"}]),
        (f"SELECT max(kg) AS v FROM {A} UNION ALL SELECT sum(kg) FROM {B}", [set(), {"v"}]),
        (f"SELECT (SELECT count(*) FROM {A}) / (SELECT sum(kg) FROM {B}) AS v, (SELECT 1 FROM tiny LIMIT 1)", [{"v"}]),
    ],
    ids=["unlike totals", "beside a maximum", "scalar subqueries"],
)
def test_a_cell_has_an_interval_whatever_the_other_branches_compute(cluster, oracle, sql, cells):
    job = cluster.api.submit(sql, seed=1, every="10ms")
    assert cells in ([set(row) for row in event.get("intervals") or []] for event in cluster.api.watch(job))
    cluster.api.cancel(job)


def test_a_union_of_aggregates_may_be_sorted_by_a_column_beside_a_subquery(cluster, oracle):
    branch = "SELECT '{}' AS part, count(*) - (SELECT count(*) FROM tiny) AS v FROM {}"
    events = run(cluster, f"{branch.format('a', A)} UNION ALL {branch.format('b', B)} ORDER BY part DESC")
    assert final(events)["rows"] == [{"part": "b", "v": 557_000}, {"part": "a", "v": 697_000}]


@known_bug("jobs-union-branch-with-a-shuffle-is-read-whole", raises=AssertionError, match="'branches' in")
def test_every_large_branch_is_sampled(cluster, oracle):
    sql = f"SELECT count(DISTINCT kg) AS v FROM {A} UNION ALL SELECT sum(kg) FROM {B}"
    assert "branches" in (run(cluster, sql)[0].get("plan") or {})


def test_the_tables_kept_samples_are_left_alone(cluster, oracle, tables):
    cluster.add_sampled_tables({name: tables[name] for name in "ab"}, "1/4")
    sql = CASES["two tables"][0]
    assert check_job(run(cluster, sql), sql.replace(DRAG, "true"), oracle, recompute_at_most=3).problems == []


QUICK = "b WHERE id % 7 > 0 AND kg + 1 < 800"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT depot, {TOTALS} FROM {of(QUICK, A)} GROUP BY depot",
        f"SELECT {TOTALS} FROM {A} UNION ALL SELECT {TOTALS} FROM {QUICK}",
    ],
    ids=["aggregated", "of aggregates"],
)
def test_a_branch_that_is_quick_to_read_does_not_cost_the_other_its_kept_sample(cluster, oracle, tables, sql):
    cluster.add_sampled_table("a", tables["a"], "1/4")
    events = run(cluster, sql)
    plan = events[0]["plan"]
    assert (plan["table"], plan.get("whole_rows"), "branches" in plan) == ("a", 560_000, False)
    assert plan["sample"]
    assert check_job(events, sql.replace(DRAG, "true"), oracle, recompute_at_most=3).problems == []


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) / (SELECT count(*) FROM lesser WHERE {}) AS v FROM greater WHERE {}",
        "SELECT (SELECT count(*) FROM lesser WHERE {}) / (SELECT count(*) FROM greater WHERE {}) AS v",
        "SELECT sum(id) AS v FROM lesser WHERE {} UNION ALL SELECT count(*) FROM greater WHERE {}",
    ],
    ids=["a total and a subquery", "subqueries", "unlike aggregates"],
)
def test_a_total_beside_a_far_larger_one_is_not_sampled_with_it(cluster, tmp_path, sql):
    """5 million rows beside 200 million: an early cut would hold few of their blocks, or none."""
    rows = data.select("SELECT (i % 2)::TINYINT AS id FROM range(5000000) r(i)")
    file = data.write_parquet(tmp_path / "lesser" / "0.parquet", rows, 500_000).path
    (tmp_path / "greater").mkdir()
    for n in range(40):
        shutil.copy(file, tmp_path / "greater" / f"{n}.parquet")
    for name in ("lesser", "greater"):
        cluster.add_table(name, tmp_path / name)
    job = cluster.api.submit(sql.replace("{}", DRAG), receipt=True)
    plan = next(iter(cluster.api.watch(job)))["plan"]
    cluster.api.cancel(job)
    assert [scan["table"] for scan in scans_in(plan)] == ["greater"]


def test_a_bad_record_counts_once_however_many_branches_read_it(cluster, tmp_path):
    for n in range(4):
        data.write_text(tmp_path / "torn" / f"{n}.csv", b"id,note\n" + (b"1," + b"x" * 99 + b"\n") * 20_000 + b"no,x\n")
    cluster.add_table("torn", tmp_path / "torn", schema="id BIGINT, note VARCHAR", skip_bad_records=True)
    events = run(cluster, "SELECT sum(id) AS n FROM (SELECT id FROM torn UNION ALL SELECT 2 * id FROM torn)")
    assert "branches" in events[0]["plan"]
    assert (final(events)["rows"], final(events)["skipped_records"]) == ([{"n": 240_000}], 4)


def test_the_check_of_receipts_sees_a_fault_in_any_branch(cluster, oracle):
    sql = CASES["two tables"][0]
    events = run(cluster, sql)
    assert estimates(events)

    def problems_after(change) -> str:
        changed = copy.deepcopy(events)
        change(changed[0]["plan"], changed[0]["plan"]["branches"][0])
        return " ".join(check_job(changed, CASES["two tables"][0].replace(DRAG, "true"), oracle).problems)

    def chunks(scan: dict) -> list:
        return [chunk for chunks in scan["maps"] for chunk in chunks]

    def reverse_blocks(_: dict, branch: dict) -> None:
        own = [chunk for chunk in chunks(branch) if chunk]
        for chunk, block in zip(own, [chunk[0] for chunk in own][::-1], strict=True):
            chunk[0] = block

    def move_a_block(_: dict, branch: dict) -> None:
        chunks(branch)[chunks(branch).index([])].append(next(filter(None, chunks(branch))).pop())

    assert not problems_after(lambda *_: None)
    assert "gap" in problems_after(lambda _, branch: next(filter(None, chunks(branch)))[0].update(rows=1))
    assert "exactly one" in problems_after(move_a_block)
    assert "coverage" in problems_after(lambda plan, _: plan.pop("branches"))
    assert "not the result over its cut" in problems_after(reverse_blocks)


MEASURES = "count(*) AS n, sum(kg) AS kg, avg(kg) AS mean"
ESTIMATED = {
    "groups of both branches": f"SELECT depot AS k, {MEASURES} FROM {of(A, B, 'tiny')} GROUP BY k",
    "days": f"SELECT day AS k, {MEASURES} FROM {of(A, B)} GROUP BY k",
    "a total": f"SELECT 1 AS k, {MEASURES} FROM {of(A + ' AND kg > 50', B + ' AND id < 800000')}",
    "aggregates": f"SELECT 'a' AS k, {MEASURES} FROM {A} AND kg > 9 UNION ALL SELECT 'b', {MEASURES} FROM {B}",
}


@pytest.mark.parametrize("sql", ESTIMATED.values(), ids=ESTIMATED)
def test_the_honesty_gate(cluster, oracle, sql):
    """The rows of `b` are nine times as heavy as those of `a`, and its blocks are smaller."""
    gate, truth = Gate(), Truth(Query("union", "estimate", ("k",), sql.replace(DRAG, "true")), oracle)
    for seed in range(3 * GATE_RUNS):
        job = cluster.api.submit(sql, seed=seed, every="10ms")
        gate.add(truth, next((it for it in cluster.api.watch(job) if first_with_intervals([it])), None))
        cluster.api.cancel(job)
        if gate.conclusive:
            break
    print(gate)
    assert gate.honest, str(gate)
    assert gate.conclusive, str(gate)
