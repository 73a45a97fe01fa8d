"""A change to a table costs its nodes' caches only the blocks that changed, and never serves them a stale value."""

from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest

from support import data
from support.cluster import Cluster, running_cluster
from support.events import Row, final

SQL = "SELECT sum(id) AS ids FROM t"
BLOCK_ROWS = 500


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory) -> Iterator[Cluster]:
    """Nodes with a cache of columns. Their timeouts are long, so that a busy machine moves no work among them."""
    cluster = Cluster(firstlight, tmp_path_factory.mktemp("named") / "cluster")
    options = [f"--dir={cluster.folder}", "--nodes=3", "--threads=2", "--memory=2GiB", "--", "--timeout-scale=20"]
    firstlight.run("cluster", "up", *options)
    try:
        cluster.look_up()
        yield cluster
    finally:
        cluster.down()


@pytest.fixture
def one_node(firstlight, tmp_path_factory) -> Iterator[Cluster]:
    """A level of a sample that grows gets more lanes, which on a larger cluster may go to other nodes."""
    with running_cluster(firstlight, tmp_path_factory.mktemp("alone"), nodes=1, threads=2, memory="2GiB") as cluster:
        yield cluster


class Folder:
    """A table's files, with ids that are never used twice."""

    def __init__(self, path: Path):
        self.path, self.next_id, self.sums = path, 0, {}

    def write(self, name: str, blocks: int) -> None:
        ids = range(self.next_id, self.next_id + blocks * BLOCK_ROWS)
        data.write_parquet(self.path / f"{name}.parquet", pa.table({"id": ids}), BLOCK_ROWS)
        self.next_id, self.sums[name] = ids.stop, sum(ids)

    def remove(self, *names: str) -> None:
        for name in names:
            (self.path / f"{name}.parquet").unlink()
            del self.sums[name]

    def answer(self) -> list[Row]:
        return [{"ids": sum(self.sums.values())}]


def run(cluster: Cluster, sql: str = SQL, **options) -> tuple[list[Row], int]:
    """A query's answer, and how many columns of blocks the nodes had to decode for it."""

    def misses() -> float:
        return sum(node.api.metrics()["firstlight_decoded_misses_total"] for node in cluster.nodes)

    before = misses()
    return final(cluster.api.run(sql, **options))["rows"], misses() - before


def warm(cluster: Cluster, sql: str = SQL, **options) -> list[Row]:
    """Fills the caches, which take a column at its second miss, and gives the answer that comes from them."""
    *_, (rows, misses) = (run(cluster, sql, **options) for _ in range(3))
    assert misses == 0
    return rows


def test_only_new_blocks_are_decoded_as_files_come_and_go(cluster, tmp_path):
    folder = Folder(tmp_path)
    for name in "cegikmoq":
        folder.write(name, blocks=7)
    cluster.add_table("t", tmp_path)

    def check(removed: str, **written: int) -> None:
        assert warm(cluster) == folder.answer()
        folder.remove(*removed)
        for name, blocks in written.items():
            folder.write(name, blocks)
        cluster.add_table("t", tmp_path)
        assert run(cluster) == (folder.answer(), sum(written.values()))

    check(removed="", z=4)
    check(removed="", a=1, j=3)
    check(removed="gm")
    check(removed="ik", d=11)
    check(removed="", e=7)


def test_a_sample_keeps_its_cached_blocks_and_masks_when_it_is_extended(one_node, tmp_path):
    cluster, folder = one_node, Folder(tmp_path)
    for name in "cegikmoq":
        folder.write(name, blocks=7)

    def add() -> None:
        cluster.add_table("t", tmp_path, sample="1/4", sample_seed=1)
        cluster.run("table", "wait", "t")

    add()
    assert warm(cluster) == folder.answer()
    folder.write("j", blocks=2)
    add()
    # Each new block has a column and a mask, and the sample has one more block.
    assert run(cluster) == (folder.answer(), 2 * 2 + 1)
    assert warm(cluster) == folder.answer()
    folder.remove("e")
    add()
    assert run(cluster) == (folder.answer(), 0)


@pytest.mark.parametrize("sample_by", [None, "id"])
def test_samples_of_the_same_files_share_no_mask(cluster, tmp_path, sample_by):
    folder = Folder(tmp_path / "inner")
    for name in "abc":
        folder.write(name, blocks=8)
    for path, share, seed in [(folder.path, 4, 1), (folder.path, 4, 2), (folder.path, 3, 2), (tmp_path, 3, 2)]:
        cluster.add_table("t", path, sample=f"1/{share}", sample_seed=seed, sample_by=sample_by)
        cluster.run("table", "wait", "t")
        assert warm(cluster) == folder.answer()
    folder.remove("a")
    cluster.add_table("t", tmp_path, sample="1/3", sample_seed=2, sample_by=sample_by)
    cluster.run("table", "wait", "t")
    assert warm(cluster) == folder.answer()
    cluster.run("table", "drop", "t")


def test_tables_that_read_one_file_differently_share_no_column(cluster, tmp_path):
    inner = tmp_path / "day=7"
    data.write_parquet(inner / "a.parquet", pa.table({"day": [1, 2], "n": [9, 10]}), BLOCK_ROWS)
    sql = "SELECT max(day) AS day, max(n) AS n FROM {}"
    for name, path, schema, expected in [
        ("as_stored", inner, None, {"day": 2, "n": 10}),
        ("partitioned", tmp_path, None, {"day": 7, "n": 10}),
        ("reordered", inner, "n BIGINT, day BIGINT", {"day": 2, "n": 10}),
        ("retyped", inner, "day BIGINT, n VARCHAR", {"day": 2, "n": "9"}),
    ]:
        cluster.add_table(name, path, schema=schema)
        assert warm(cluster, sql.format(name)) == [expected]


def test_a_sample_is_kept_when_a_new_file_brings_a_column(cluster, tmp_path):
    def write(day: int, **more) -> None:
        values = [10**9 if row == 77 else row % 10 for row in range(40_000)]
        data.write_parquet(tmp_path / f"day={day}" / "a.parquet", pa.table(more | {"n": values}), 5000)

    def sample_files(sql: str, expected: Row) -> set[str]:
        cluster.run("table", "wait", "widened")
        events = cluster.api.run(sql, receipt=True)
        assert final(events)["rows"] == [expected]
        return set(events[0]["plan"]["sample"])

    of_a_day = 10**9 - 7 + 45 * 4000
    write(2)
    cluster.add_table("widened", tmp_path, sample="1/4")
    before = sample_files("SELECT sum(n) AS n FROM widened", {"n": of_a_day})
    # The new column comes first, so every other has a new position.
    write(1, extra=[3] * 40_000)
    sql = "SELECT sum(n) AS n, sum(extra) AS extra, sum(day) AS days FROM widened"
    assert set() < before < sample_files(sql, {"n": 2 * of_a_day, "extra": 120_000, "days": 120_000})
    assert before < sample_files(f"{sql} WHERE extra IS NULL", {"n": of_a_day, "extra": None, "days": 80_000})
