"""An equality or `IN` on a sampled id reads only the blocks that hold it, and misses no row."""

import re
from pathlib import Path

import pytest

from support import data
from support.cluster import Cluster
from support.events import final
from support.oracle import Oracle
from support.processes import wait_until
from support.promises import assert_promises_kept
from support.tables import Table

BLOCK_ROWS = 1000
#: Every block has the whole range of ids, so its bounds rule nothing out. The id 7 is in all of them, and so is NULL.
ROWS = """SELECT i, CASE i % 10 WHEN 0 THEN 7 WHEN 1 THEN NULL ELSE floor(40000 * unit(i, 0)) END::INT AS id,
    'c' || id AS name FROM range({first}, {end}) r(i)"""


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


def write(folder: Path, name: str, first: int, rows: int) -> None:
    data.write_parquet(folder / f"{name}.parquet", data.select(ROWS.format(first=first, end=first + rows)), BLOCK_ROWS)


def add(cluster: Cluster, folder: Path, column: str = "id") -> None:
    cluster.add_table("t", folder, sample="1/8", sample_seed=1, sample_by=column)
    cluster.run("table", "wait", "t")


def blocks_read_and_needed(cluster: Cluster, folder: Path, condition: str) -> tuple[int, int]:
    """Also checks the answer and its receipts."""
    oracle, sql = Oracle({"t": Table(folder)}, threads=2), f"SELECT count(*) AS n, sum(i) AS s FROM t WHERE {condition}"
    events = cluster.api.run(sql, receipt=True)
    assert_promises_kept(events, sql, oracle)
    assert not oracle.run(sql).difference(final(events)["rows"])
    needed = oracle.run(f"SELECT count(DISTINCT i // {BLOCK_ROWS}) AS n FROM t WHERE {condition}").rows[0]["n"]
    return int(re.search(r"(\d+) of its", cluster.run("explain", sql))[1]), needed


def assert_looked_up(cluster: Cluster, folder: Path, *conditions: str) -> None:
    for condition in conditions:
        read, needed = blocks_read_and_needed(cluster, folder, condition)
        assert needed <= read <= needed + 3, condition


def test_only_the_blocks_that_hold_an_id_are_read(cluster, tmp_path):
    write(tmp_path, "a", 0, 100_000)
    add(cluster, tmp_path)
    either = "(id = 20001 AND i > 0) OR id = 20002"
    assert_looked_up(cluster, tmp_path, "id = 20000", "20000 = id", "id = -5", "id IN (11111, 22222, NULL, 3, 33333)")
    assert_looked_up(cluster, tmp_path, either, "id::BIGINT = 20003", "id = 7", "id IS NULL", "id IN (7, 20000)")
    assert_looked_up(cluster, tmp_path, "id NOT IN (1, 2, 3, 4, 5)", "id = 20000 OR i % 1000 = 0")
    add(cluster, tmp_path, "name")
    assert_looked_up(cluster, tmp_path, "name = 'c20000'", "name IN ('c20001', 'c30000', 'C20002', '', 'c31000')")


def test_lists_follow_new_merged_replaced_and_removed_files(cluster, tmp_path):
    write(tmp_path, "m", 0, 60_000)
    add(cluster, tmp_path)
    ids = "id IN (101, 9002, 15003, 20004, 38005)"
    # The last of these builds merge the small segments.
    for number in range(9):
        write(tmp_path, f"{'az'[number % 2]}{number}", 60_000 + 8000 * number, 8000)
        add(cluster, tmp_path)
        assert_looked_up(cluster, tmp_path, ids)
    write(tmp_path, "a2", 200_000, 20_000)
    (tmp_path / "z1.parquet").unlink()
    add(cluster, tmp_path)
    assert_looked_up(cluster, tmp_path, ids)


@pytest.mark.parametrize("harm", ["lost", "damaged"])
def test_a_bad_list_rules_nothing_out_and_is_built_again(cluster, tmp_path, harm):
    write(tmp_path, "a", 0, 100_000)
    add(cluster, tmp_path)
    build = cluster.api.json("GET", "/v1/tables/t")["sample"]["job"]
    files = list(cluster.store_folder.glob(f"**/{build}/*.lists"))
    assert files
    for file in files:
        if harm == "lost":
            file.unlink()
        else:
            file.write_bytes(file.read_bytes()[:2048].ljust(file.stat().st_size, b"\1"))
    read, needed = blocks_read_and_needed(cluster, tmp_path, "id = 20000")
    assert read >= needed > 0
    wait_until(lambda: cluster.api.json("GET", "/v1/tables/t")["sample"]["job"] != build, "another build")
    cluster.run("table", "wait", "t")
    assert_looked_up(cluster, tmp_path, "id = 20000")
