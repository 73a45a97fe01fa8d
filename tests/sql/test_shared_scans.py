"""Exact scans of a table that no cache holds read each block once between them."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import data
from support.cluster import Cluster, running_cluster
from support.events import final
from support.oracle import Oracle
from support.pause_points import held_in_scan
from support.processes import wait_until
from support.promises import assert_promises_kept
from support.tables import Tables

BLOCKS, BLOCK_ROWS = 100, 2048
LEADER = "SELECT service, sum(charge) AS revenue, avg(weight_kg) AS kg FROM scans GROUP BY service"
RIDERS = [
    "SELECT service, max(weight_kg) AS kg FROM scans WHERE charge > 6 GROUP BY service",
    "SELECT event, sum(weight_kg) AS kg FROM scans GROUP BY event",
    "SELECT event, service, count(*) AS n FROM scans GROUP BY event, service",
]


@pytest.fixture(scope="module")
def tables(firstlight, tmp_path_factory) -> Tables:
    return data.write_reference(firstlight, tmp_path_factory.mktemp("data"), BLOCKS * BLOCK_ROWS, block_rows=BLOCK_ROWS)


@pytest.fixture
def cluster(firstlight, tables, tmp_path) -> Iterator[Cluster]:
    sizes = {"nodes": 1, "threads": 1, "memory": "512MiB", "node_options": ("--cache", "0")}
    with running_cluster(firstlight, tmp_path, **sizes) as cluster:
        cluster.add_tables(tables)
        yield cluster


def total(cluster: Cluster, name: str) -> float:
    return cluster.api.metrics()[f"firstlight_{name}_total"]


def run_behind_the_leader(cluster: Cluster, sql: str) -> list:
    """The events of a query that is held near its start until `LEADER` has read the whole table."""
    before = total(cluster, "chunks_mapped")
    with ThreadPoolExecutor(1) as analyst:
        with held_in_scan(2) as comment:
            rider = analyst.submit(cluster.api.run, f"{sql} {comment}", blocking=True, maps=1)
            wait_until(lambda: total(cluster, "chunks_mapped") > before, "the rider has begun")
            assert cluster.api.run(LEADER, blocking=True)[-1]["type"] == "final"
        return rider.result()


def test_a_scan_that_is_behind_another_is_mapped_from_that_ones_reads(cluster, tables):
    for sql in RIDERS:
        shared, misses = total(cluster, "chunks_shared"), total(cluster, "decoded_misses")
        assert_promises_kept(run_behind_the_leader(cluster, sql), sql, Oracle(tables))
        assert total(cluster, "chunks_shared") - shared > 0.8 * BLOCKS
        # The two need at most four columns between them, and at least five apart.
        assert total(cluster, "decoded_misses") - misses < 4.8 * BLOCKS


def test_a_riders_error_is_its_own(cluster):
    sql = "SELECT sum(CASE WHEN scan_time > TIMESTAMP '2026-12-30 23:00:00' THEN service::INT END) FROM scans"
    assert "cast" in run_behind_the_leader(cluster, sql)[-1]["message"].lower()


def test_a_cheap_query_gives_up_a_costly_ones_chunks_which_that_then_maps_itself(cluster, tmp_path):
    rows = data.select("SELECT 1000 + i AS id FROM range(4000) AS numbers(i)")
    cluster.add_table("t", data.write_parquet(tmp_path / "t.parquet", rows, block_rows=1000).path)
    costly = "SELECT sum(levenshtein(repeat(id::VARCHAR, 200), repeat('x', 800))) AS edits FROM t"
    with held_in_scan(0) as comment:
        job = cluster.api.submit(f"{costly} {comment}", blocking=True)
        assert final(cluster.api.run("SELECT sum(id) AS ids FROM t", blocking=True))["rows"] == [{"ids": 11_998_000}]
    assert final(list(cluster.api.watch(job)))["rows"] == [{"edits": 4000 * 800}]
    assert total(cluster, "chunks_shared") == 0
