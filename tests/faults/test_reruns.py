"""An answer is the same whatever is lost, stalls or is mapped again."""

import shutil
import subprocess
import threading
from contextlib import ExitStack
from pathlib import Path

import duckdb
import pytest

from support import data, s3
from support.binary import Firstlight
from support.cluster import running_cluster
from support.processes import kill
from support.slow_jobs import slow
from support.small_jobs import cluster_in, ending
from support.valve import Valve


@pytest.fixture(scope="module")
def scans(tmp_path_factory) -> Path:
    rows = data.select(
        """SELECT i AS id, (unit(i, 1) * 200)::INT AS depot, 's' || (unit(i, 2) * 900000)::INT AS label
        FROM range(4000000) t(i)"""
    )
    return data.write_parquet_folder(tmp_path_factory.mktemp("scans"), rows, 16384).path


@pytest.fixture(scope="module")
def shipments(tmp_path_factory) -> Path:
    """Three scans in ten have no customer, and a quarter are of an unlisted depot. The customers are too
    many to broadcast."""
    folder = tmp_path_factory.mktemp("shipments")
    tables = {
        "scans": """SELECT i AS id, (unit(i, 1) * 200)::INT AS depot, (unit(i, 4) * 2000)::INT AS cents,
            CASE WHEN unit(i, 2) >= 0.3 THEN (unit(i, 3) * 5000000)::BIGINT END AS customer FROM range(6000000) t(i)""",
        "customers": "SELECT i AS customer, (i % 3)::INT AS tier FROM range(5000000) t(i)",
        "depots": "SELECT i::INT AS depot, 'R' || (i % 2) AS region FROM range(150) t(i)",
    }
    for name, sql in tables.items():
        data.write_parquet_folder(folder / name, data.select(sql), 16384)
    return folder


@pytest.mark.parametrize(
    "faults", ["outage_and_kill", "deletion_and_kill", "control_kill", "control_outage", "control_deletion"]
)
def test_two_left_joins_count_each_row_once_when_a_sampled_chunk_is_mapped_again(tmp_path, shipments, faults):
    """At the first estimate, S3 stalls for 15 s or the sample's files are deleted, and a node is killed. All
    options are the
    defaults. The filter passes every row, and only makes the job last some seconds."""
    sql = """SELECT region, tier, count(*) AS n, sum(cents)::BIGINT AS cents
        FROM scans LEFT JOIN depots USING (depot) LEFT JOIN customers USING (customer)
        WHERE {} GROUP BY ALL ORDER BY ALL"""
    with duckdb.connect(config={"threads": 2}) as db:
        for name in ("scans", "customers", "depots"):
            db.execute(f"CREATE VIEW {name} AS FROM '{shipments / name}/*.parquet'")
        exact = db.sql(sql.format("true")).fetchall()
    with ExitStack() as stack:
        binary, store = Firstlight(), None
        if "outage" in faults:
            valve = Valve(stack.enter_context(s3.running_s3(tmp_path / "s3")).port)
            stack.enter_context(valve.listener)
            binary, store = binary.with_variables(**s3.variables(valve.url)), "s3://data/store"
        options = {"shared_store": store, "nodes": 3, "threads": 1, "memory": "1GiB"}
        cluster = stack.enter_context(running_cluster(binary, tmp_path, **options))
        for name in ("customers", "depots"):
            cluster.add_table(name, shipments / name)
        cluster.add_table("scans", shipments / "scans", sample=None)
        cluster.run("table", "wait", "scans")
        events = cluster.api.watch(cluster.api.submit(sql.format(slow(4))))
        next(event for event in events if event["type"] == "estimate")
        if "outage" in faults:
            valve.is_open.clear()
            (outage := threading.Timer(15, valve.is_open.set)).start()
            stack.callback(outage.join)
        if "deletion" in faults:
            shutil.rmtree(cluster.store_folder / "samples")
        if "kill" in faults:
            kill(cluster.nodes[2].pid)
        *_, last = events
    assert ending(last) == "final"
    assert sum(row["n"] for row in last["rows"]) == 6_000_000
    assert [tuple(row.values()) for row in last["rows"]] == exact


@pytest.mark.parametrize("loss", ["folder", "control_files_only"])
def test_nodes_still_spill_after_their_folders_were_lost(tmp_path, scans, loss):
    """No job is running when the folders go."""
    sql = "SELECT count(*) AS n FROM (SELECT id, label, count(*) FROM scans GROUP BY id, label)"
    with cluster_in(tmp_path, nodes=2, threads=1, memory="128MiB") as cluster:
        cluster.add_table("scans", scans)
        for node in cluster.nodes:
            subprocess.run(["rm", "-rf", node.dir] if loss == "folder" else ["find", node.dir, "-type", "f", "-delete"])
        last = cluster.api.run(sql)[-1]
        assert ending(last) == "final"
        assert last["rows"] == [{"n": 4_000_000}]
        assert any(node.api.metrics()["firstlight_spilled_bytes_total"] for node in cluster.nodes)


@pytest.mark.parametrize("case", ["never_queried", "control_queried_before"])
def test_a_query_goes_on_without_a_sample_whose_index_is_lost(tmp_path, scans, case):
    """One object is lost, before the job is submitted. No node is restarted."""
    sql = "SELECT depot, count(*) AS n FROM scans GROUP BY depot"
    with cluster_in(tmp_path, nodes=3, threads=1, memory="512MiB") as cluster:
        cluster.add_table("scans", scans, sample="1/8")
        cluster.run("table", "wait", "scans")
        if case != "never_queried":
            cluster.api.run(sql)
        starts = {
            file: file.read_bytes()[:99] for file in (cluster.store_folder / "indexes").rglob("*") if file.is_file()
        }
        (index,) = [file for file, start in starts.items() if b".parquet" in start and b"FLTABLE" not in start]
        index.unlink()
        last = cluster.api.run(sql)[-1]
    assert ending(last) == "final"
    assert sum(row["n"] for row in last["rows"]) == 4_000_000


@pytest.mark.parametrize("stall_s", [pytest.param(12, id="stall"), pytest.param(1, id="control_brief_stall")])
def test_a_slow_store_changes_no_rows_of_a_limit(tmp_path, stall_s):
    sql = "SELECT code FROM scans WHERE id > (SELECT max(id) FROM scans) - 100000 LIMIT 3"
    rows = data.select("SELECT (unit(i, 1) * 1e9)::INT AS code, i AS id FROM range(2000000) t(i)")
    scans = data.write_parquet_folder(tmp_path / "scans", rows, 16384).path
    with s3.running_s3(tmp_path / "s3") as server:
        for file in scans.iterdir():
            server.write(f"scans/{file.name}", file.read_bytes())
        valve = Valve(server.port)
        binary = Firstlight().with_variables(**s3.variables(valve.url))
        with valve.listener, running_cluster(binary, tmp_path, nodes=2, threads=1, memory="1GiB") as cluster:
            cluster.add_table("scans", "s3://data/scans")
            valve.is_open.clear()
            threading.Timer(stall_s, valve.is_open.set).start()
            assert cluster.api.run(sql)[-1]["rows"] == cluster.api.run(sql)[-1]["rows"]
