"""An ended job is served from what was stored, whatever has become of its inputs."""

import os
import shutil
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import endless
from support.binary import Firstlight
from support.cluster import running_cluster
from support.folders import found_below
from support.processes import kill, wait_until

BY_DEPOT = "SELECT depot, count(*) AS n, sum(cents) AS cents FROM t GROUP BY depot ORDER BY depot"
FIRST_ANSWER_S = 20


def write_table(folder: Path, files: int, rows: int = 150_000, sorted_files=()) -> Path:
    folder.mkdir()
    random = np.random.default_rng(1)
    for n in range(files):
        depot, cents = random.integers(0, 200, rows), random.integers(1, 2000, rows)
        columns = {"id": np.arange(rows) + n * rows, "depot": np.sort(depot) if n in sorted_files else depot}
        pq.write_table(pa.table(columns | {"cents": cents}), folder / f"{n}.parquet", row_group_size=8192)
    return folder


def add_with_sample(cluster, table: Path, list_store) -> list:
    """Adds table `t`, and gives the objects that its sample added to the store."""
    cluster.add_table("t", table, sample="off")
    folders = {Path(path).parent for path in list_store()}
    cluster.add_table("t", table, sample="1/9")
    cluster.run("table", "wait", "t")
    added = [path for path in list_store() if Path(path).parent not in folders and "heartbeats" not in str(path)]
    assert added
    return added


def restart_with_empty_folders(cluster) -> None:
    for node in cluster.nodes:
        kill(node.pid)
    for node in cluster.nodes:
        shutil.rmtree(node.dir)
    cluster.up()


@pytest.mark.parametrize("damage", ["deleted", "truncated", "control"])
def test_a_finished_answer_outlives_the_tables_sample(tmp_path, damage):
    """A sample is derived data. Losing it after a job has ended must not turn its exact answer into an error."""
    table = write_table(tmp_path / "t", 4)
    with running_cluster(Firstlight(), tmp_path, nodes=2, threads=2, memory="768MiB") as cluster:
        sample = add_with_sample(
            cluster, table, lambda: [p for p in found_below(cluster.store_folder, "*") if p.is_file()]
        )
        finals = [cluster.sql(BY_DEPOT, receipt=receipt)[-1] for receipt in (False, True)]
        for path in sample if damage != "control" else []:
            path.unlink() if damage == "deleted" else os.truncate(path, path.stat().st_size // 2)
        restart_with_empty_folders(cluster)
        for final in finals:
            *_, again = replace(cluster.api, silence_s=FIRST_ANSWER_S).watch(final["job"])
            assert (again["type"], again.get("rows")) == ("final", final["rows"]), again


def await_copy_of_plan(cluster, job: str) -> None:
    """A submit waits only a second for the copy, and a busy disk may take longer."""
    wait_until(lambda: any(cluster.store_folder.glob(f"receipts/{job}/{'?' * 16}")), "the plan is stored")


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "control"])
def test_an_ended_jobs_receipt_outlives_the_index_of_its_table(tmp_path, is_lost):
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=2, memory="768MiB") as cluster:
        cluster.add_table("t", write_table(tmp_path / "t", 1), sample="off")
        started = cluster.sql(BY_DEPOT, receipt=True)[0]
        await_copy_of_plan(cluster, started["job"])
        kill(cluster.nodes[0].pid)
        shutil.rmtree(tmp_path / "t")  # Otherwise the same index would be made again.
        for index in found_below(cluster.store_folder, "*indexes/*/*") if is_lost else []:
            index.unlink()
        shutil.rmtree(cluster.nodes[0].dir)
        cluster.up()
        again, *_ = cluster.api.watch(started["job"])
        assert again.get("plan") == started["plan"]


def test_a_plan_that_is_lost_with_its_copy_is_said_to_be(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=2, memory="768MiB") as cluster:
        cluster.add_table("t", write_table(tmp_path / "t", 1), sample="off")
        started, *_, answer = cluster.sql(BY_DEPOT, receipt=True)
        assert "warnings" not in started
        await_copy_of_plan(cluster, started["job"])
        shutil.rmtree(tmp_path / "t")  # Otherwise the same index would be made again.
        for place in ("indexes", "receipts"):
            shutil.rmtree(cluster.store_folder / place)
        restart_with_empty_folders(cluster)
        again, *_, last = cluster.api.watch(started["job"])
        assert "plan" not in again
        assert "lost" in again["warnings"][0]
        assert last["rows"] == answer["rows"]


def test_the_copy_of_a_plan_is_deleted_with_its_job(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=1, retention="4s") as cluster:
        cluster.add_tables(endless.write_tables(tmp_path / "t"))
        job = cluster.api.submit(endless.SQL, receipt=True)
        await_copy_of_plan(cluster, job)
        cluster.api.cancel(job)
        wait_until(lambda: not (cluster.store_folder / "receipts" / job).exists(), "the copy is gone")
