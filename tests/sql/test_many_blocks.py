"""Tables with more blocks than a plan can list one by one."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from support import data
from support.cluster import Cluster, running_cluster
from support.events import final
from support.processes import wait_until

FILE_BLOCKS = 1000
BLOCK_ROWS = 16
PLAN_RANGES_MAX = 2048


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("many"), nodes=2, threads=2, memory="2GiB") as cluster:
        yield cluster


def decoded_columns(cluster: Cluster) -> float:
    metrics = [node.api.metrics() for node in cluster.nodes]
    return sum(it[f"firstlight_decoded_{kind}_total"] for it in metrics for kind in ("hits", "misses"))


@pytest.mark.parametrize("sample", ["off", "1/4"])
def test_mappers_prune_the_blocks_that_a_plan_has_no_room_to_leave_out(cluster, tmp_path, sample):
    rows, files = range(FILE_BLOCKS * BLOCK_ROWS), 9
    columns = pa.table({"kind": [row // BLOCK_ROWS % 2 for row in rows], "n": rows})
    data.write_parquet(tmp_path / "0.parquet", columns, BLOCK_ROWS)
    for number in range(1, files):
        os.link(tmp_path / "0.parquet", tmp_path / f"{number}.parquet")
    cluster.add_table("striped", tmp_path, sample=sample)
    cluster.run("table", "wait", "striped")

    before = decoded_columns(cluster)
    events = cluster.api.run("SELECT sum(n) AS n FROM striped WHERE kind = 1", receipt=True)
    assert final(events)["rows"] == [{"n": files * sum(row for row in rows if row // BLOCK_ROWS % 2)}]
    skipped = [block for block in events[0]["plan"]["skipped"] if "file" in block]
    assert len(skipped) == PLAN_RANGES_MAX
    if sample == "off":
        assert decoded_columns(cluster) - before < 0.55 * files * FILE_BLOCKS


ZONED_FILES = 135


def write_hour(folder: Path, hour: int) -> None:
    """A file whose odd blocks have the kind 1. `rare` is null but in one block of every third file."""
    rows = np.arange(FILE_BLOCKS * 4)
    rare = pa.array(rows + hour, mask=(rows // 4 != 500) | (hour % 3 > 0))
    columns = {"time": pa.array(3600 * hour + rows * 9 // 10, pa.timestamp("s")), "kind": rows // 4 % 2, "rare": rare}
    data.write_parquet(folder / f"{hour}.parquet", pa.table(columns), 4)


def stored_parts(cluster: Cluster) -> set[Path]:
    # Unlike `Path.glob`, this passes over a folder that the collector removes meanwhile.
    return {Path(folder, name) for folder, _, names in os.walk(cluster.store_folder / "index-parts") for name in names}


def test_a_table_of_many_zones_is_pruned_and_follows_its_files_part_by_part(firstlight, tmp_path):
    folder = tmp_path / "hours"
    for hour in range(ZONED_FILES):
        write_hour(folder, hour)

    def check(condition: str, mask: pc.Expression, blocks_max: int) -> None:
        wanted, before = pq.read_table(folder, filters=mask), decoded_columns(cluster)
        events = cluster.api.run(f"SELECT count(*) AS n, sum(rare) AS rare FROM hours WHERE {condition}")
        assert final(events)["rows"] == [{"n": len(wanted), "rare": pc.sum(wanted["rare"]).as_py()}]
        assert decoded_columns(cluster) - before <= 3 * blocks_max

    with running_cluster(firstlight, tmp_path, nodes=2, threads=2, memory="2GiB", retention="8s") as cluster:
        cluster.add_table("hours", folder)
        first_parts = stored_parts(cluster)
        check("rare IS NOT NULL", pc.field("rare").is_valid(), 50)
        check("rare = 2031", pc.field("rare") == 2031, 2)

        (folder / "0.parquet").unlink()
        write_hour(folder, ZONED_FILES)
        cluster.add_table("hours", folder, follow_removals=True)
        added_again = stored_parts(cluster)
        write_hour(folder, ZONED_FILES + 3)
        cluster.run("table", "wait", "hours")
        assert len(first_parts) > 8
        assert len(stored_parts(cluster) - added_again) == 1

        # What the collector leaves must be enough for nodes that have nothing in memory.
        wait_until(lambda: not stored_parts(cluster) & first_parts, "the first version's copies are collected")
        cluster.down()
        cluster.up()
        # A node that is up has loaded every part.
        shutil.rmtree(cluster.store_folder / "index-parts", ignore_errors=True)
        late = pc.field("time") >= pa.scalar(3600 * 134 + 1800, pa.timestamp("s"))
        check("time >= TIMESTAMP '1970-01-06 14:30:00' AND kind = 1", late & (pc.field("kind") == 1), 1300)
        check("rare > 0", pc.field("rare") > 0, 50)


def test_estimates_by_day_are_honest_when_zones_straddle_midnight(cluster, tmp_path):
    for hour in range(ZONED_FILES):
        write_hour(tmp_path, hour)
    cluster.add_table("days", tmp_path)
    sql = """SELECT date_trunc('day', time) AS day, count(*) AS n, sum(kind) AS odd FROM days
             WHERE time >= TIMESTAMP '1970-01-01 02:30:00' GROUP BY 1 ORDER BY 1"""
    hours, hits = [21.5, 24, 24, 24, 24, 15], []
    for seed in range(5):
        *_, answer = cluster.api.run(sql, seed=seed, every="10ms", until_error="15%")
        for intervals, length in zip(answer["intervals"], hours, strict=True):
            for name, in_an_hour in [("n", 4000), ("odd", 2000)]:
                low, high = intervals[name]
                hits.append(low <= in_an_hour * length <= high)
    assert sum(hits) >= 0.9 * len(hits)
