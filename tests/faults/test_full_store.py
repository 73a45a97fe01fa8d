"""A shared store that is full for a while."""

import shutil
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from faults.chaos import sandbox
from support.binary import Firstlight
from support.bugs import known_bug
from support.cluster import running_cluster
from support.machines import SMALL, run_in_sandbox
from support.scans import within


@pytest.mark.parametrize(
    "full_s",
    [
        pytest.param(
            "90",
            marks=known_bug(
                "jobs-full-store-fails-a-large-result", raises=pytest.fail.Exception, match="No space left"
            ),
        )
    ],
)
def test_a_large_result_waits_until_the_store_has_room_again(tmp_path, full_s):
    run_in_sandbox(with_a_store_that_fills, tmp_path, full_s)


def with_a_store_that_fills(folder: Path, full_s: str) -> None:
    """The store has room again after `full_s`, or as soon as the job has given up."""
    disk = sandbox.mount_disk(folder / "disk", 32)
    pq.write_table(pa.table({"id": range(20_000)}), folder / "ids.parquet")
    with running_cluster(Firstlight(), folder, nodes=1, shared_store=disk / "store", **SMALL) as cluster:
        cluster.add_table("ids", folder / "ids.parquet")
        sandbox.fill(disk)
        job = cluster.api.submit("SELECT id, md5(CAST(id AS VARCHAR)) AS digest FROM ids")
        within(int(full_s), lambda: any(it["state"] == "failed" for it in cluster.api.json("GET", "/v1/jobs")))
        shutil.rmtree(disk / sandbox.BALLAST)
        list(cluster.api.watch(job))
        assert cluster.api.result(job).num_rows == 20_000
