"""Multi-stage queries, joins that repeat rows, and unions: every record counts once, and estimates are honest."""

from collections import defaultdict
from pathlib import Path

import pytest

from sql.test_samples import run_and_check, uses_sample
from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster
from support.events import estimates, final
from support.oracle import Oracle
from support.pause_points import paced
from support.tables import Tables
from support.workload import Query

ROWS = 300_000
IN_STAGES = {"small_rows": 1000}
DRAG = paced("id")


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        # Sorted by `depot`, which a sample of blocks cannot estimate.
        t = f"""SELECT i AS id, (8 * i // {ROWS})::INT AS depot, floor(5000 * unit(i, 0))::INT AS payer,
                       floor(100 * unit(i, 1))::INT AS kg FROM range({ROWS}) r(i)"""
        payers = "SELECT i::INT AS payer, (i % 5)::INT AS tier FROM range(5000) r(i)"
        # One payer in 25 has 25 cards, so that each parcel of theirs is joined 25 times.
        cards = """SELECT (i * 25)::INT AS payer, ((i + j) % 2000)::INT AS bank FROM range(200) r(i), range(25) s(j)"""
        old = "SELECT -1 - i AS id, (i % 10)::INT AS depot, (i % 5000)::INT AS payer, 500 AS kg FROM range(90000) r(i)"
        rows = {"t": t, "payers": payers, "cards": cards, "old": old}
        rows["banks"] = "SELECT i::INT AS bank, (i % 3)::INT AS country FROM range(2000) r(i)"
        return {name: data.write_parquet_folder(folder / name, data.select(it), 1500) for name, it in rows.items()}

    return made_once("parcels and payers", write)


@pytest.fixture
def oracle(cluster, tables) -> Oracle:
    cluster.add_sampled_tables(tables, "1/4")
    return Oracle(tables, threads=2)


TOTALS = "count(*) AS parcels, sum(id) AS ids"
STAGED = [
    f"SELECT tier, {TOTALS} FROM t JOIN payers USING (payer) GROUP BY tier",
    f"SELECT country, {TOTALS} FROM t JOIN cards USING (payer) JOIN banks USING (bank) GROUP BY country",
    f"SELECT bank % 3 AS k, {TOTALS} FROM t LEFT JOIN cards USING (payer) GROUP BY ROLLUP (bank % 3)",
    f"SELECT {TOTALS} FROM t WHERE payer NOT IN (SELECT payer FROM cards)",
    f"SELECT {TOTALS} FROM t WHERE kg > (SELECT avg(tier) FROM payers)",
    # Blocks of both the table and the sample are pruned.
    f"SELECT tier, {TOTALS} FROM t JOIN payers USING (payer) WHERE id BETWEEN 40001 AND 222222 GROUP BY tier",
    f"SELECT depot, {TOTALS}, count(*) / (SELECT count(*) FROM old WHERE kg > 0) AS share FROM t GROUP BY depot",
    # The table is also read whole, where its sampled rows must not be left out.
    "SELECT count(*) AS pairs, sum(b.id) AS ids FROM t a JOIN t b ON a.id = 2 * b.id",
    "SELECT count(*) AS pairs, sum(a.id + b.id) AS ids FROM t a JOIN t b ON a.id // 3 = b.id // 3 WHERE a.id > 9999",
    f"SELECT {TOTALS} FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE b.id = a.id + 1 AND b.kg > 50)",
    f"SELECT depot, {TOTALS} FROM t WHERE kg > (SELECT avg(kg) FROM t) GROUP BY depot",
    f"SELECT {TOTALS} FROM t WHERE depot < 6 UNION ALL SELECT {TOTALS} FROM t WHERE depot > 3",
    f"SELECT kg, {TOTALS} FROM (SELECT * FROM t WHERE depot < 6 UNION ALL SELECT * FROM t WHERE depot > 3) GROUP BY kg",
    # The branches have each other's names, so a filter above the union must not be applied by name.
    """SELECT count(*) AS pairs, sum(id) AS ids FROM (SELECT kg AS id, id AS kg FROM old UNION ALL SELECT id, kg FROM t)
       JOIN payers ON payer = kg WHERE id > 400""",
    f"""SELECT tier, {TOTALS}
        FROM (SELECT * FROM old UNION ALL SELECT * FROM t) u JOIN payers USING (payer) GROUP BY tier""",
    # Stages rank the groups for the exact answer, and the coordinator ranks them for estimates.
    f"SELECT payer, {TOTALS} FROM t GROUP BY payer QUALIFY rank() OVER (PARTITION BY payer % 7 ORDER BY payer) < 3",
]


@pytest.mark.parametrize("sql", STAGED, ids=map(str, range(len(STAGED))))
def test_stages_start_with_the_sample_and_count_each_record_once(cluster, oracle, sql):
    assert "Stage 0" in cluster.run("explain", sql, **IN_STAGES)
    for reducers in (1, 5):
        assert uses_sample(run_and_check(cluster, oracle, sql, reducers=reducers, **IN_STAGES))
    assert not uses_sample(run_and_check(cluster, oracle, sql, blocking=True, **IN_STAGES))


def test_grouping_sets_of_many_recurring_groups_are_rolled_up_in_a_stage(cluster, oracle):
    sql = f"SELECT payer, payer % 7 AS k, {TOTALS} FROM t GROUP BY CUBE (payer, payer % 7) ORDER BY 2, 1 DESC LIMIT 9"
    assert "Roll up" in cluster.run("explain", sql, **IN_STAGES)
    assert uses_sample(run_and_check(cluster, oracle, sql, **IN_STAGES))


MEASURES = "count(*) AS n, sum(kg) AS kg, avg(kg) AS mean, sum(kg) / count(*) FILTER (WHERE kg > 30) AS ratio"
SLOW = f"(SELECT * FROM t WHERE {DRAG})"
MANY_SUMS = [f"sum(kg * (id % {modulus}))" for modulus in range(2, 42)]
BRANCH = f"SELECT '{{}}' || depot AS k, {MEASURES} FROM {{}} GROUP BY k"
CASES = {
    "a shuffled join": (f"SELECT depot AS k, {MEASURES} FROM {SLOW} JOIN payers USING (payer) GROUP BY k", IN_STAGES),
    "copies in one stage": (f"SELECT depot AS k, {MEASURES} FROM {SLOW} JOIN cards USING (payer) GROUP BY k", {}),
    "copies that a second shuffle parts": (
        f"SELECT depot AS k, {MEASURES} FROM {SLOW} JOIN cards USING (payer) JOIN banks USING (bank) GROUP BY k",
        IN_STAGES,
    ),
    "many sums": (
        f"SELECT depot AS k, count(*) AS n, {', '.join(f'{it} AS s{i}' for i, it in enumerate(MANY_SUMS))} "
        f"FROM {SLOW} GROUP BY k",
        {},
    ),
    "many sums in one cell": (
        f"SELECT depot AS k, count(*) AS n, {' + '.join(MANY_SUMS)} AS total FROM {SLOW} GROUP BY k",
        {},
    ),
    "a window over many groups": (
        f"""SELECT CASE WHEN id % 20 = 0 THEN 8 + payer ELSE depot END AS k, {MEASURES} FROM {SLOW} GROUP BY k
            QUALIFY row_number() OVER (PARTITION BY k % 8 ORDER BY k) = 1""",
        IN_STAGES,
    ),
    "grouping sets that a stage rolls up": (
        f"SELECT depot AS k, {MEASURES} FROM {SLOW} GROUP BY ROLLUP (depot, payer) HAVING grouping(depot, payer) = 1",
        IN_STAGES,
    ),
    # Two depots are only in `old`.
    "an aggregate of a union": (
        f"SELECT depot AS k, {MEASURES} FROM (SELECT * FROM old UNION ALL SELECT * FROM {SLOW}) GROUP BY k",
        IN_STAGES,
    ),
    "a union of aggregates": (f"{BRANCH.format('new', SLOW)} UNION ALL {BRANCH.format('all', 't')}", IN_STAGES),
}


def test_the_honesty_gate(cluster, oracle, tables):
    """Taking a join's 25 copies of a row for independent draws would make its intervals five times too narrow."""
    gates = defaultdict(Gate)
    plain = lambda sql: sql.replace(DRAG, "true")  # noqa: E731
    truths = {name: Truth(Query(name, "estimate", ("k",), plain(sql)), oracle) for name, (sql, _) in CASES.items()}
    for seed in range(3 * GATE_RUNS):
        if not (wanted := [name for name in CASES if not gates[name].conclusive]):
            break
        cluster.add_sampled_table("t", tables["t"], "1/16", seed)
        for name in wanted:
            sql, options = CASES[name]
            job = cluster.api.submit(sql, seed=seed, every="10ms", **options)
            first = next((it for it in cluster.api.watch(job) if first_with_intervals([it])), None)
            cluster.api.cancel(job)
            assert not first or first["basis"] == "rows"
            gates[name].add(truths[name], first)
    report = "\n".join(f"{name}: {gate}" for name, gate in gates.items())
    print(report)
    assert all(gate.honest and gate.conclusive for gate in gates.values()), report


UNIONS = {
    "of aggregates of one table": (
        f"SELECT 'a' AS k, count(*) AS parcels FROM {SLOW} UNION ALL SELECT 'b', count(*) FROM t WHERE kg < 50",
        IN_STAGES,
    ),
    "of aggregates of two tables": (
        f"""SELECT 'a' || (payer % 2) AS k, count(*) AS parcels FROM old GROUP BY k
            UNION ALL SELECT 'b' || (payer % 2) AS k, count(*) FROM {SLOW} GROUP BY k ORDER BY k DESC LIMIT 3""",
        IN_STAGES,
    ),
    "of aggregates in one stage": (
        f"SELECT 'a' AS k, count(*) AS parcels FROM old UNION ALL SELECT 'b', count(*) FROM {SLOW}",
        {},
    ),
    "aggregated, of one table": (
        f"""SELECT payer % 2 AS k, count(*) AS parcels
            FROM (SELECT * FROM {SLOW} UNION ALL SELECT * FROM t) GROUP BY k""",
        IN_STAGES,
    ),
    "aggregated by branch": (
        f"""SELECT k, count(*) AS parcels
            FROM (SELECT 'a' AS k FROM old UNION ALL SELECT 'b' FROM {SLOW} UNION ALL SELECT 'a') GROUP BY k""",
        IN_STAGES,
    ),
    "joined and aggregated": (
        f"""SELECT tier AS k, count(*) AS parcels
            FROM (SELECT * FROM old UNION ALL SELECT * FROM {SLOW}) u JOIN payers USING (payer) GROUP BY k""",
        IN_STAGES,
    ),
}


@pytest.mark.parametrize("share", ["1/16", pytest.param("off", marks=pytest.mark.measured)])
@pytest.mark.parametrize(("sql", "options"), UNIONS.values(), ids=UNIONS)
def test_each_branch_of_a_union_is_scaled_by_its_own_coverage(cluster, oracle, tables, sql, options, share):
    cluster.add_sampled_table("t", tables["t"], share)
    events = cluster.api.run(sql, every="10ms", seed=1, receipt=True, **options)
    assert oracle.run(sql).difference(final(events)["rows"]) is None
    exact = {row["k"]: row["parcels"] for row in final(events)["rows"]}
    first = first_with_intervals(events)
    whole_rows = events[0]["plan"].get("whole_rows", 0)
    own_coverage = (first["coverage"] * (ROWS + whole_rows) - whole_rows) / ROWS
    assert own_coverage < 0.8
    assert first["basis"] == ("blocks" if share == "off" else "rows")
    # A branch that was not scaled would be twice this far off.
    error = min(0.1, (1 - own_coverage) / 2)
    assert {row["k"]: row["parcels"] for row in first["rows"]} == pytest.approx(exact, rel=error)
    for estimate in estimates(events)[estimates(events).index(first) :]:
        assert {row["k"]: row["parcels"] for row in estimate["rows"]} == pytest.approx(exact, rel=0.1)
