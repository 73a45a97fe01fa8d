"""Saved tables and views through crashes, garbage collection, and a move of the cluster."""

import base64
import fcntl
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pytest

from support.bugs import known_bug
from support.cluster import STORES, Cluster, running_cluster
from support.events import final
from support.pause_points import held_in_scan
from support.processes import is_stopped, kill, trap, wait_until

TOTALS = "SELECT id % 1000 AS k, count(*) AS n {} FROM numbers GROUP BY 1"


def add_numbers(cluster: Cluster, folder: Path) -> None:
    duckdb.sql(f"COPY (FROM range(200000) t(id)) TO '{folder}/numbers.parquet' (ROW_GROUP_SIZE 10000)")
    cluster.add_table("numbers", folder / "numbers.parquet")


def value(cluster: Cluster, sql: str) -> int:
    return int(cluster.run("sql", sql, format="csv").split()[1])


def stored(cluster: Cluster) -> set[Path]:
    return set((cluster.store_folder / "saved").iterdir())


@pytest.mark.parametrize("store", STORES)
def test_a_table_appears_whole_although_its_coordinator_dies_and_nobody_watches(firstlight, tmp_path, store):
    with running_cluster(firstlight, tmp_path, store, nodes=3, threads=1) as cluster:
        add_numbers(cluster, tmp_path)
        first, _, other = cluster.nodes
        with held_in_scan(50) as held:
            job = first.api.submit(f"CREATE TABLE totals AS {TOTALS.format(held)}", reducers=3)
            assert next(other.api.watch(job))["coordinator"] == first.id
            kill(first.pid)
            assert "no table named totals" in cluster.fail("sql", "FROM totals")
        wait_until(lambda: len(other.api.json("GET", "/v1/tables")) == 2, "the table")
        assert value(cluster, "SELECT sum(n) FROM totals") == 200000
        cluster.run("sql", "DROP TABLE totals")
        assert final(list(other.api.watch(job)))["rows"] == [{"result": "Created table totals", "rows": 1000}]
        assert "no table named totals" in cluster.fail("sql", "FROM totals")


def test_only_what_has_no_name_and_no_reader_is_deleted(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, retention="4s") as cluster:
        add_numbers(cluster, tmp_path)
        cluster.run("sql", f"CREATE TABLE kept AS {TOTALS.format('')}")
        cluster.run("sql", "CREATE VIEW total AS SELECT sum(n) AS n FROM kept")
        lasting = stored(cluster)
        cluster.run("sql", "CREATE TABLE copy AS FROM numbers")
        with held_in_scan(50) as held:
            reader = cluster.api.submit(f"SELECT sum(id)::BIGINT AS n FROM copy {held}")
            cluster.api.submit(f"CREATE TABLE slow AS {TOTALS.format(held)}")
            events, needed = cluster.api.watch(reader), stored(cluster)
            next(events)
            cluster.run("sql", "DROP TABLE copy")
            cancelled = cluster.api.submit(f"CREATE TABLE cancelled AS {TOTALS.format(held)}")
            cluster.run("sql", "CREATE VIEW brief AS SELECT 1")
            assert len(stored(cluster) - needed) == 2
            cluster.api.cancel(cancelled)
            cluster.run("sql", "DROP VIEW brief")
            wait_until(lambda: stored(cluster) == needed, "the collection of the view and the cancelled table")
        assert final(list(events))["rows"] == [{"n": sum(range(200000))}]
        wait_until(lambda: "slow" in cluster.run("table", "list"), "the table that was being written")
        wait_until(lambda: len(stored(cluster) - lasting) == 1, "the collection of the dropped table")
        assert (value(cluster, "FROM total"), value(cluster, "SELECT sum(n) FROM slow")) == (200000, 200000)


def test_a_copy_of_a_stopped_cluster_has_its_saved_tables(firstlight, tmp_path):
    (tmp_path / "goals.csv").write_text("goal\n01\n02\n")
    with running_cluster(firstlight, tmp_path / "old", nodes=1, threads=1) as cluster:
        cluster.run("table", "upload", "goals", tmp_path / "goals.csv", schema="goal INTEGER")
        cluster.run("sql", "CREATE TABLE tens AS SELECT 10 * goal AS n FROM goals")
        cluster.run("sql", "CREATE VIEW total AS SELECT sum(n + goal) AS n FROM tens, goals")
    shutil.copytree(tmp_path / "old", tmp_path / "new", copy_function=shutil.copy, symlinks=True)
    shutil.rmtree(tmp_path / "old")
    with running_cluster(firstlight, tmp_path / "new", nodes=1, threads=1) as cluster:
        assert value(cluster, "FROM total") == 66


@known_bug("jobs-dropped-table-goes-during-planning", match="the query failed.*upload.csv")
def test_a_query_keeps_a_table_that_is_replaced_twice_during_its_submit(firstlight, tmp_path):
    over_half_the_quota = {"file_name": "n.csv", "content": base64.b64encode(b"n\n" + b"1\n" * 3000).decode()}
    (outputs := tmp_path / "outputs").mkdir()
    options = {"nodes": 2, "threads": 1, "allow_output": outputs, "node_options": ("--saved-tables", "8KiB")}
    with running_cluster(firstlight, tmp_path, **options) as cluster, ThreadPoolExecutor() as pool:
        uploader, planner = cluster.nodes
        uploader.api.json("PUT", "/v1/tables/mine/file", over_half_the_quota)
        # A submit makes its output's hidden folder after it has chosen its tables, and before it stores its plan.
        with trap(outputs, fcntl.DN_CREATE, planner.pid, signal.SIGSTOP):
            query = pool.submit(planner.api.run, "FROM mine", output=str(outputs / "copy"))
            wait_until(lambda: is_stopped(planner.pid), "the query is planned")
        for _ in range(2):
            uploader.api.json("PUT", "/v1/tables/mine/file", over_half_the_quota)
        os.kill(planner.pid, signal.SIGCONT)
        last = query.result()[-1]
    assert last["type"] == "final", f"the query failed: {last}"
    assert last["row_count"] == 3000
