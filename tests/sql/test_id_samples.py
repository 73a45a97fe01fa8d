"""A large table samples its ids by itself, beside its rows. Queries that need one get it, and no others do."""

import re
from pathlib import Path

from support import data
from support.accuracy import Truth, first_with_intervals
from support.cluster import Cluster, running_cluster
from support.events import estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.tables import Table
from support.workload import Query

FILE_ROWS = 2_050_000
#: The first four files are just enough rows for a table's ids to be sampled. A parcel's three rows lie in three blocks.
ROWS = """SELECT (i // 150000 * 50000 + i % 50000)::INT AS parcel_id, (i // 50000 % 3)::TINYINT AS step,
    floor(pow(400000, unit(parcel_id, 0)))::INT AS customer_id, (parcel_id % 7)::INT AS depot_id,
    (step * (1 + parcel_id % 5))::INT AS hour FROM range({first}, {end}) r(i)"""
#: By the id whose sample each needs.
QUERIES = {
    "SELECT depot_id AS k, count(DISTINCT customer_id) AS n FROM t GROUP BY 1": "customer_id",
    """SELECT k, count(*) AS n, avg(hours) AS hours
       FROM (SELECT min(depot_id) AS k, max(hour) AS hours FROM t GROUP BY parcel_id) GROUP BY k""": "parcel_id",
    """SELECT a.depot_id AS k, count(*) AS n, avg(b.hour - a.hour) AS hours
       FROM t a JOIN t b USING (parcel_id) WHERE a.step = 0 AND b.step = 2 GROUP BY 1""": "parcel_id",
    "SELECT depot_id AS k, count(*) AS n FROM t WHERE customer_id > 9 AND parcel_id > 9 GROUP BY 1": None,
}


def write(folder: Path, number: int, rows: int = FILE_ROWS) -> None:
    first = number * FILE_ROWS
    data.write_parquet(folder / f"{number}.parquet", data.select(ROWS.format(first=first, end=first + rows)), 50_000)


def scan_of(cluster: Cluster, sql: str, **options) -> str:
    return cluster.run("explain", sql, **options).splitlines()[0]


def assert_estimated(cluster: Cluster, table: Table, queries: dict[str, str | None]) -> None:
    oracle = Oracle({"t": table}, threads=2)
    for sql, by in queries.items():
        assert re.search(r"for its sample(?: by (\w+))?", scan_of(cluster, sql))[1] == by, sql
        events = cluster.api.run(f"{sql} {between_cuts(4)}", every="10ms")
        assert not oracle.run(sql).difference(final(events)["rows"])
        first = first_with_intervals(events)
        assert first["coverage"] < 0.5, sql
        assert not first.get("no_interval"), sql
        assert max(Truth(Query("", "estimate", ("k",), sql), oracle).misses(first)) < 3, sql


def assert_small_keys_are_not_scaled(cluster: Cluster) -> None:
    sql = "SELECT {0}, count(*) AS n FROM t WHERE {0} % 2000 = 0 GROUP BY 1"
    assert "sample by" not in scan_of(cluster, sql.format("customer_id"))
    early = estimates(cluster.api.run(sql.format("parcel_id") + between_cuts(4), every="10ms"))
    assert max(row["n"] for estimate in early for row in estimate["rows"]) == 3
    assert all(estimate["so_far"] == ["n"] for estimate in early if estimate["rows"])


def test_ids_are_found_sampled_used_and_followed(cluster_on, tmp_path):
    cluster, table = cluster_on("embedded"), Table(tmp_path)
    for number in range(4):
        write(tmp_path, number)
    cluster.add_sampled_table("t", table, "1/32")
    assert re.search(r"1/32, .*; 1/32 by parcel_id, .*; 1/32 by customer_id, ", cluster.run("table", "list"))
    assert_estimated(cluster, table, QUERIES)
    assert_small_keys_are_not_scaled(cluster)
    distinct = next(iter(QUERIES))
    assert "sample" not in scan_of(cluster, distinct, blocking=True)
    assert " 3 of its 164 blocks" in scan_of(cluster, "SELECT * FROM t WHERE parcel_id IN (7, -1, 8)")

    def segments() -> set[Path]:
        return {Path(file).parent for file in cluster.api.run(distinct, receipt=True)[0]["plan"]["sample"]}

    before = segments()
    write(tmp_path, 4, 150_000)
    (tmp_path / "0.parquet").unlink()
    cluster.add_table("t", table.path, sample=None)
    cluster.run("table", "wait", "t")
    assert before < segments()
    assert_estimated(cluster, table, dict(list(QUERIES.items())[:2]))

    cluster.add_table("t", table.path, sample=None, sample_ids=0)
    assert "sample" not in scan_of(cluster, distinct)
    assert_estimated(cluster, table, dict(list(QUERIES.items())[-1:]))
    assert "0, 1 or 2" in cluster.fail("table", "add", "t", table.path, sample_ids=3)


def builds_of(cluster: Cluster, name: str) -> set[str]:
    return {
        job["job"]
        for job in cluster.api.json("GET", "/v1/jobs")
        if f" of {name}" in job["sql"] and job["user"] == "(cluster)"
    }


def test_ids_share_one_pass_and_new_files_are_read_once_for_all_samples(firstlight, tmp_path):
    table = Table(tmp_path / "t")
    for number in range(4):
        write(table.path, number)
    with running_cluster(firstlight, tmp_path, nodes=2, threads=2) as cluster:
        cluster.add_sampled_table("t", table, "1/32")
        assert len(builds_of(cluster, "t")) == 2
        write(table.path, 4, 600_000)
        cluster.run("table", "wait", "t")
        assert len(builds_of(cluster, "t")) == 3
        assert_estimated(cluster, table, QUERIES)
        new_parcel = (4 * FILE_ROWS // 150_000 + 2) * 50_000 + 7
        lookup = f"SELECT step, hour FROM t WHERE parcel_id IN (7, {new_parcel})"
        assert " 6 of its 176 blocks" in scan_of(cluster, lookup)
        assert not Oracle({"t": table}, threads=2).run(lookup).difference(final(cluster.api.run(lookup))["rows"])


def test_ids_that_are_unique_to_their_rows_leave_room_for_one_that_repeats(cluster_on, tmp_path):
    rows = "SELECT i AS event_id, 9000000 - i AS request_id, i // 20 AS user_id FROM range(8100000) r(i)"
    data.write_parquet(tmp_path / "t.parquet", data.select(rows), 100_000)
    cluster = cluster_on("embedded")
    cluster.add_sampled_table("t", Table(tmp_path), "1/64")
    first, second = (it["column"] for it in cluster.api.json("GET", "/v1/tables/t")["sample"]["ids"])
    assert (first in ("event_id", "request_id"), second) == (True, "user_id")


def test_a_small_table_samples_no_id(cluster_on, tmp_path):
    write(tmp_path, 0, 300_000)
    cluster = cluster_on("embedded")
    cluster.add_sampled_table("t", Table(tmp_path))
    sample = cluster.api.json("GET", "/v1/tables/t")["sample"]
    assert (sample["state"], sample["ids"]) == ("ready", [])
