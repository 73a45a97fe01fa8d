"""Queries that a sample can estimate only once they are rewritten: outer joins from a dimension, and lone extremes."""

from pathlib import Path

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster
from support.events import estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import check_job
from support.tables import Tables
from support.workload import Query

#: Depots from 12 up have no scans, some scans have no depot, and depot 3 is listed twice. NULL is in every column.
TABLES = {
    "s": """SELECT nullif(floor(14 * unit(i, 0))::INT - 2, -2) AS depot, nullif((20 * unit(i, 1))::INT, 7) AS kg,
            (9 * unit(i, 2))::DECIMAL(6, 2) AS charge FROM range(60000) r(i)""",
    "d": """SELECT nullif(if(i = 16, 3, i), 15)::INT AS depot, nullif(i % 5, 4)::INT AS region, (i + 8)::INT AS least_kg
            FROM range(17) r(i)""",
}
JOIN = "FROM d LEFT JOIN s ON s.depot = d.depot"
#: The facts count as large.
OPTIONS = {"small_rows": 1000}
#: Whether each is estimated. The others would have other rows if they were rewritten, or another order.
OUTER_JOINS = {
    f"SELECT d.depot, count(*) AS n, sum(CASE WHEN kg > 9 THEN 0 ELSE 1 END) AS light {JOIN} GROUP BY 1": True,
    f"SELECT region, sum(charge) AS paid, avg(kg * least_kg) AS x, max(kg) AS most {JOIN} GROUP BY 1": True,
    f"SELECT region % 2 AS r, count(kg) AS n {JOIN} AND kg > least_kg GROUP BY 1 ORDER BY n DESC LIMIT 2": True,
    "SELECT region, count(*) AS n, d.depot FROM s RIGHT JOIN d ON s.depot = d.depot AND kg > 3 GROUP BY ALL": True,
    f"SELECT d.depot, count(s.depot) AS n {JOIN} GROUP BY 1 HAVING count(s.depot) = 0": True,
    f"SELECT region, count(*) AS n {JOIN} GROUP BY 1": False,
    f"SELECT region, sum(coalesce(kg, 5)) AS kg {JOIN} GROUP BY 1": False,
    f"SELECT d.depot, count(*) AS n {JOIN} AND kg > least_kg GROUP BY 1": False,
    f"SELECT d.depot, kg, count(*) AS n {JOIN} GROUP BY ALL": False,
    f"SELECT region, sum(kg) AS kg {JOIN} GROUP BY 1 UNION ALL SELECT 9, 9": False,
    f"SELECT region, unnest([sum(kg), count(kg)]) AS n {JOIN} GROUP BY 1": False,
    f"SELECT n, depot FROM d LEFT JOIN (SELECT region, count(kg) AS n {JOIN} GROUP BY 1) USING (region)": False,
    f"SELECT count(kg) AS n, rank() OVER (PARTITION BY region % 2 ORDER BY region) AS r {JOIN} GROUP BY region": False,
}


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        return {name: data.write_parquet_folder(folder / name, data.select(sql), 2000) for name, sql in TABLES.items()}

    return made_once("estimable-forms", write)


@pytest.fixture
def cluster(cluster_on, tables) -> Cluster:
    cluster = cluster_on("embedded")
    cluster.add_table("d", tables["d"].path)
    cluster.add_sampled_table("s", tables["s"], "1/12")
    return cluster


def test_an_outer_join_from_a_dimension_is_rewritten_only_if_its_rows_stay_the_same(cluster, tables):
    oracle = Oracle(tables, threads=2)
    for sql, is_estimated in OUTER_JOINS.items():
        assert ("for its sample" in cluster.run("explain", sql, **OPTIONS)) == is_estimated, sql
        events = cluster.api.run(f"{sql} {between_cuts(3)}", every="10ms", receipt=True, **OPTIONS)
        assert not check_job(events, sql, oracle).problems, sql
        assert final(events)["rows"] == final(cluster.api.run(sql, blocking=True, **OPTIONS))["rows"], sql


def test_an_outer_join_with_too_many_groups_for_one_node_keeps_its_stages(cluster, tmp_path):
    rows = data.select("SELECT i::INT AS depot, (i % 5)::INT AS region FROM range(110000) r(i)")
    cluster.add_table("many", data.write_parquet_folder(tmp_path / "many", rows, 10000).path)
    rows = data.select("SELECT (i % 9)::INT AS depot FROM range(130000) r(i)")
    cluster.add_sampled_table("facts", data.write_parquet_folder(tmp_path / "facts", rows, 4000), "1/12")
    for key, is_rewritten in {"region": True, "many.depot": False}.items():
        sql = f"SELECT {key}, count(facts.depot) FROM many LEFT JOIN facts ON facts.depot = many.depot GROUP BY 1"
        assert ("for its sample" in cluster.run("explain", sql, small_rows=120000)) == is_rewritten, sql


def test_the_intervals_of_an_outer_join_pass_the_gate(cluster, tables):
    sql = f"SELECT d.depot AS k, count(*) AS n, avg(kg) AS kg, sum(charge) AS paid {JOIN} WHERE d.depot <> 3 GROUP BY 1"
    truth, first, last = Truth(Query("outer", "estimate", ("k",), sql), Oracle(tables, threads=2)), Gate(), Gate()
    for seed in range(GATE_RUNS):
        cluster.add_sampled_table("s", tables["s"], "1/12", seed)
        events = cluster.api.run(f"{sql} {between_cuts(4)}", every="10ms", seed=seed, **OPTIONS)
        first.add(truth, first_with_intervals(events))
        last.add(truth, estimates(events)[-1])
    print(first, last, sep="\n")
    assert all(gate.honest and gate.conclusive for gate in (first, last))


def test_groups_that_are_joined_to_a_dimension_in_another_order_have_intervals(cluster):
    groups = "(SELECT depot, count(*) AS n FROM s GROUP BY 1)"
    depots = "(VALUES (9, 0), (20, 0), (4, 0)) d(depot, zero)"
    sql = f"SELECT depot, coalesce(n, zero) AS n FROM {depots} LEFT JOIN {groups} USING (depot)"
    first = first_with_intervals(cluster.api.run(f"{sql} {between_cuts(3)}", every="10ms"))
    assert {row["depot"] for row, cells in zip(first["rows"], first["intervals"], strict=True) if cells} == {4, 9}


@pytest.mark.parametrize("key", ["0", "depot"])
def test_extremes_alone_have_certain_intervals(cluster, tables, key):
    sql = f"SELECT {key} AS k, min(charge) AS least, max(kg) AS most FROM s" + " GROUP BY 1" * (key != "0")
    oracle, events = Oracle(tables, threads=2), cluster.api.run(f"{sql} {between_cuts(4)}", every="10ms", **OPTIONS)
    assert not oracle.run(sql).difference(final(events)["rows"])
    first, truth = first_with_intervals(events), Truth(Query("extremes", "estimate", ("k",), sql), oracle)
    assert all(cells.keys() == {"least", "most"} for cells in first["intervals"])
    assert all(miss <= 1 + 1e-6 for estimate in estimates(events) for miss in truth.misses(estimate))
