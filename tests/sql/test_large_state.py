"""Queries with large state or large partitions get plans and refreshes that suit their size, and the same answers."""

import re
from pathlib import Path

import pytest

from support import data
from support.cluster import Cluster
from support.events import estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import assert_promises_kept
from support.tables import Tables

#: A parcel has three rows that lie far apart. One row of one parcel has a service of its own.
ROWS = """SELECT id, step, CASE WHEN id = 4321 AND step = 1 THEN 'a rare one' ELSE 'service ' || id % 3 END AS service,
    nullif((id * 7 + step) % 200, 0)::INT AS depot, nullif((id + step) % 97 / 4, 1)::DECIMAL(9, 2) AS charge
    FROM range(3) s(step), range({}) r(id) ORDER BY step, id"""
SMALL_ROWS = 50_000


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        return {"t": data.write_parquet_folder(folder / "t", data.select(ROWS.format(40_000)), 4000)}

    return made_once("large state", write)


@pytest.fixture(scope="module")
def large_tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        return {"t": data.write_parquet_folder(folder / "t", data.select(ROWS.format(1_400_000)), 100_000)}

    return made_once("large partitions", write)


@pytest.fixture
def large_cluster(cluster_on, large_tables: Tables) -> Cluster:
    cluster = cluster_on("embedded")
    cluster.add_table("t", large_tables["t"].path)
    return cluster


@pytest.fixture
def cluster(cluster_on, tables: Tables) -> Cluster:
    cluster = cluster_on("embedded")
    cluster.add_table("t", tables["t"].path, sample="1/12", sample_seed=1, sample_by="id")
    cluster.run("table", "wait", "t")
    return cluster


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT service, count(*) AS parcels
           FROM (SELECT id, min(service) AS service, count(*) AS n FROM t GROUP BY 1) WHERE n < 9 GROUP BY 1""",
        "SELECT n, count(*) AS parcels FROM (SELECT id, count(depot) AS n FROM t GROUP BY 1) GROUP BY 1",
        "SELECT a.step, count(*) AS pairs FROM t a JOIN t b USING (id) WHERE a.charge < b.charge GROUP BY 1",
    ],
    ids=["a group that only a partial key has", "a histogram", "a self-join"],
)
def test_a_refresh_that_merges_nothing_is_that_of_the_whole_state(cluster: Cluster, sql: str) -> None:
    """A receipt needs every key at every cut. With one map, equal coverage means an equal cut."""

    def rows_by_coverage(seed: int, receipt: bool) -> dict[float, list]:
        options = {"every": "10ms", "seed": seed, "maps": 1, "reducers": 1, "receipt": receipt}
        events = cluster.api.run(f"{sql} ORDER BY 1 {between_cuts(8)}", **options)
        return {event["coverage"]: event["rows"] for event in estimates(events) if event["coverage"] > 0.15}

    for seed in range(3):
        merged, unmerged = (rows_by_coverage(seed, receipt) for receipt in (True, False))
        assert min(len(merged), len(unmerged)) > 2
        for coverage, rows in unmerged.items():
            if coverage < min(merged):
                continue
            before = [it for at, it in merged.items() if at <= coverage][-1:]
            after = [it for at, it in merged.items() if at >= coverage][:1]
            # Between two cuts of the other job, the answer is that of either. After its last, a group may appear.
            assert rows in before + after or (not after and all(row in rows for row in before[0])), (seed, coverage)


@pytest.mark.parametrize(
    "calls",
    [
        "avg(charge) OVER (PARTITION BY step) AS x",
        "sum(charge) OVER w + count(charge) OVER w + count(*) OVER w AS x",
        "max(charge) FILTER (WHERE step = 1) OVER (PARTITION BY depot % 3, step) AS x",
        "min(charge) OVER w + max(depot) OVER () AS x",
    ],
)
def test_totals_of_few_partitions_are_joined_and_not_shuffled(
    large_cluster: Cluster, large_tables: Tables, calls: str
) -> None:
    rows = f"SELECT depot, charge, {calls} FROM t WINDOW w AS (PARTITION BY depot)"
    sql = f"SELECT depot, count(x) AS known, count_if(charge > x) AS above, max(x) AS most FROM ({rows}) GROUP BY 1"
    assert "Window" not in large_cluster.run("explain", sql)
    assert_promises_kept(large_cluster.api.run(sql, receipt=True), sql, Oracle(large_tables, threads=2))


@pytest.mark.parametrize(
    ("window", "condition"), [("PARTITION BY id", "true"), ("PARTITION BY step ORDER BY id", "true"), ("", "depot = 7")]
)
def test_many_partitions_running_totals_and_few_rows_keep_their_window(
    large_cluster: Cluster, window: str, condition: str
) -> None:
    sql = f"SELECT max(x) FROM (SELECT sum(charge) OVER ({window}) AS x FROM t WHERE {condition})"
    assert "Window" in large_cluster.run("explain", sql)


def test_a_selective_self_join_shuffles_only_the_rows_that_match(cluster: Cluster, tables: Tables) -> None:
    sql = "SELECT b.step, count(*) AS pairs FROM t a JOIN t b USING (id) WHERE {} GROUP BY 1"
    assert "for each key" in cluster.run("explain", sql.format("a.step = 0"), small_rows=SMALL_ROWS)
    sql = sql.format("a.step = 0 AND a.depot = 7")
    events = cluster.api.run(sql, small_rows=SMALL_ROWS, receipt=True)
    assert_promises_kept(events, sql, Oracle(tables, threads=2))
    assert final(events)["stats"]["shuffle_rows"] < 12_000


def test_a_grouping_by_the_sampled_id_is_sized_for_all_its_keys(cluster_on, tmp_path: Path) -> None:
    cluster, rows = cluster_on("embedded"), "SELECT i // 4 AS id, i % 97 AS charge FROM range(4000000) r(i)"
    cluster.add_table("t", data.write_parquet_folder(tmp_path, data.select(rows), 100_000).path, "1/64", sample_by="id")
    cluster.run("table", "wait", "t")
    plan = cluster.run("explain", "SELECT id, sum(charge) AS c FROM t GROUP BY 1 ORDER BY c DESC, 1 LIMIT 9")
    assert int(re.findall(r"Reducers \((\d+)\)", plan)[0]) > 1, plan
