"""The loss of a sample's index fails no running job, and the sample is built again.

A case whose id starts with `control` takes the same steps without the trigger.
"""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest

from support.binary import Firstlight
from support.bugs import known_bug
from support.cluster import running_cluster
from support.folders import found_below
from support.pause_points import held_in_scan
from support.processes import kill, wait_until
from support.slow_jobs import BY_DEPOT, SMALL, slow, write_query, write_table
from support.timed_clients import CommandClient
from support.valve import cluster_behind_valve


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


@pytest.mark.parametrize("store", ["folder", "s3", "control"])
def test_a_running_job_outlives_the_tables_sample(tmp_path, store):
    """The sample is lost, and the nodes restart, while a job runs. It must still end with the exact answer, and its
    client must hear of that."""
    table = write_table(tmp_path / "t", 8)
    with (
        cluster_behind_valve(tmp_path)
        if store == "s3"
        else running_cluster(Firstlight(), tmp_path, nodes=2, **SMALL) as it
    ):
        if store == "s3":
            cluster, server, _ = it
            sample = add_with_sample(cluster, table, lambda: [f"store/{path}" for path in server.list("store")])
        else:
            cluster = it
            sample = add_with_sample(
                cluster, table, lambda: [p for p in found_below(it.store_folder, "*") if p.is_file()]
            )
        exact = cluster.sql(BY_DEPOT.format("t"))[-1]["rows"]
        with CommandClient(
            cluster.firstlight, "sql", BY_DEPOT.format(f"t WHERE {slow(40)}"), cluster=cluster.urls
        ) as client:
            assert client.next(60)["type"] == "estimate"
            for node in cluster.nodes:
                kill(node.pid)
            for path in sample if store != "control" else []:
                server.delete(path) if store == "s3" else path.unlink()
            restart_with_empty_folders(cluster)
            while (answer := client.next(45)) and answer["type"] == "estimate":
                pass
    assert answer, "the client has heard neither an answer nor an error for 45 s"
    assert answer["type"] == "final", answer
    assert answer["rows"] == exact


@pytest.mark.parametrize("is_lost", [pytest.param(True, id="lost"), pytest.param(False, id="control")])
def test_a_sample_that_was_lost_from_s3_is_built_again(tmp_path, is_lost):
    """The sample is lost, the nodes restart, and the table gains a file. `table add` and `table wait` must work."""
    table = write_table(tmp_path / "t", 4)
    with cluster_behind_valve(tmp_path) as (cluster, server, _):
        sample = add_with_sample(cluster, table, lambda: [f"store/{path}" for path in server.list("store")])
        for path in sample if is_lost else []:
            server.delete(path)
        restart_with_empty_folders(cluster)
        shutil.copy(table / "0.parquet", table / "4.parquet")
        cluster.add_table("t", table, sample=None)
        waiting = cluster.firstlight.start("table", "wait", "t", cluster=cluster.urls)
        with suppress(subprocess.TimeoutExpired):
            waiting.wait(30)
        waiting.kill()
        assert waiting.wait() == 0, f"the sample is not built after 30 s: {waiting.stderr.read()}"


@pytest.mark.parametrize(
    "lost_from",
    [
        pytest.param(["indexes"], id="lost"),
        pytest.param(
            ["indexes", "pinned-indexes"],
            id="with its copy",
            marks=known_bug("jobs-both-indexes-are-lost", raises=AssertionError, match="sample is lost"),
        ),
        pytest.param([], id="control"),
    ],
)
def test_a_running_job_outlives_the_index_of_its_sample(tmp_path, lost_from):
    """A lost sample is promised to cost only time. Here its index goes while a job runs, and the nodes restart."""
    folder = write_query(tmp_path / "t", "SELECT i AS id FROM range(100000) AS r(i)", block_rows=2048, files=1)
    slow = "levenshtein(repeat((id + 100000000)::VARCHAR, 25), repeat('x', 200)) >= 0"
    with running_cluster(Firstlight(), tmp_path, nodes=2, threads=2, memory="1GiB") as cluster:
        cluster.add_table("t", folder, sample="off")
        of_table = set(cluster.store_folder.glob("indexes/*"))
        cluster.add_table("t", folder, sample="1/2", sample_seed=1)
        cluster.run("table", "wait", "t")
        with held_in_scan(90) as pause:
            job = cluster.api.submit(f"SELECT count(*) AS n FROM t WHERE {slow} {pause}")
            if "pinned-indexes" in lost_from:
                wait_until(lambda: any(cluster.store_folder.glob("pinned-indexes/*/*")), "the copy is made")
            for index in {index for place in lost_from for index in cluster.store_folder.glob(f"{place}/*")} - of_table:
                shutil.rmtree(index)
            for node in cluster.nodes:
                os.kill(node.pid, signal.SIGKILL)
        time.sleep(0.5)
        cluster.up()
        last = list(cluster.api.watch(job))[-1]
    assert last.get("rows") == [{"n": 100_000}], last
