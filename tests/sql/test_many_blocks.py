"""Tables with more blocks than a plan can list one by one."""

import os
from collections.abc import Iterator

import pyarrow as pa
import pytest

from support import data
from support.cluster import Cluster, running_cluster
from support.events import final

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
