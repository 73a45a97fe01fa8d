"""Partial results, early or exact, harm no node and no other job."""

import shutil
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from support import data
from support.api import RefusedError
from support.bugs import repeated
from support.cluster import Cluster
from support.processes import is_running, kill, memory_bytes, peak_memory_bytes
from support.small_jobs import cluster_in, commands, ending, last_event, submit, write_lines

MIB = 1 << 20


@pytest.fixture(scope="module")
def notes(tmp_path_factory) -> Path:
    """A million rows, each with 512 characters of text."""
    rows = data.select("SELECT i AS id, repeat(md5(i::VARCHAR), 16) AS note FROM range(1000000) t(i)")
    return data.write_parquet_folder(tmp_path_factory.mktemp("notes"), rows, 4096).path


@pytest.fixture(scope="module")
def scans(tmp_path_factory) -> Path:
    rows = data.select(
        """SELECT i AS id, (unit(i, 1) * 200)::INT AS depot, 's' || (unit(i, 2) * 900000)::INT AS label
        FROM range(4000000) t(i)"""
    )
    return data.write_parquet_folder(tmp_path_factory.mktemp("scans"), rows, 16384).path


@contextmanager
def out_of_memory_killer(cluster: Cluster, limit_bytes: int) -> Iterator[list[str]]:
    """Kills a node whose resident memory passes the limit, as a container would. Yields the names of those killed."""
    killed, done = [], threading.Event()

    def watch() -> None:
        while not done.wait(0.02):
            for node in list(cluster.nodes):
                with suppress(OSError, IndexError):
                    if is_running(node.pid) and memory_bytes(node.pid, "VmRSS") > limit_bytes:
                        kill(node.pid)
                        killed.append(node.id)

    (thread := threading.Thread(target=watch)).start()
    try:
        yield killed
    finally:
        done.set()
        thread.join()


def large_answer(tmp_path: Path, **options) -> dict:
    """Each of 64 reducers writes 22 MB, which is within the 32 MiB that one may send."""
    reducer = "cat > /dev/null; seq -f '%0200.0f' 110000"
    return commands(write_lines(tmp_path / "lines", 60, 1000), "cat", reducer, reducers=64, blocking=True, **options)


@pytest.mark.parametrize("case", ["sent", "control_with_an_output"])
def test_a_large_answer_leaves_its_coordinator_under_twice_its_memory(tmp_path, case):
    body = large_answer(tmp_path, **({} if case == "sent" else {"output": str(tmp_path / "out" / "rows")}))
    with cluster_in(tmp_path, nodes=3, threads=1, memory="256MiB") as cluster:
        last_event(cluster, submit(cluster, body))
        peaks = [peak_memory_bytes(node.pid) // MIB for node in cluster.nodes]
    shutil.rmtree(tmp_path / "out")
    assert max(peaks) < 2 * 256, f"peaks of {peaks} MiB"


@pytest.mark.parametrize("case", ["program", "query", "control_blocking_query"])
def test_a_job_with_a_large_answer_does_not_kill_node_after_node(tmp_path, notes, case):
    """Nodes of 256 MiB are killed at 640 MiB, and restarted. The job may fail, but must not be passed on."""
    query = {"sql": "SELECT id, repeat(note, 3) AS note FROM notes", "reducers": 200, "every": "4s"}
    body = large_answer(tmp_path) if case == "program" else query | {"blocking": case != "query"}
    with cluster_in(tmp_path, nodes=3, threads=1, memory="256MiB") as cluster:
        cluster.add_table("notes", notes)
        with out_of_memory_killer(cluster, 640 * MIB) as killed:
            job, state, deadline = submit(cluster, body), "running", time.monotonic() + 90
            while state == "running" and len(killed) < 3 and time.monotonic() < deadline:
                time.sleep(0.5)
                if not all(is_running(node.pid) for node in cluster.nodes):
                    cluster.up()
                with suppress(OSError, RefusedError):
                    state = cluster.api.json("GET", f"/v1/jobs/{job}")["state"]
    assert len(killed) <= 1, f"the job is {state}, and has killed {killed}"


@pytest.mark.parametrize(
    ("nodes", "threads", "blocking"),
    [
        pytest.param(6, 2, False, id="twelve_threads"),
        pytest.param(6, 2, True, id="control_blocking"),
        pytest.param(3, 1, False, id="control_three_threads"),
    ],
)
def test_an_early_answer_does_not_fail_a_job_whose_exact_answer_fits(tmp_path, notes, nodes, threads, blocking):
    with cluster_in(tmp_path, nodes=nodes, threads=threads, memory="256MiB") as cluster:
        cluster.add_table("notes", notes)
        job = cluster.api.submit("SELECT id, max(note) AS note FROM notes GROUP BY id", blocking=blocking)
        last = last_event(cluster, job)
    assert ending(last) == "final"
    assert last["row_count"] == 1_000_000


@pytest.mark.parametrize("at_once", [pytest.param(8, id="eight_at_once"), pytest.param(1, id="control_in_turn")])
@repeated(4)
def test_queries_that_fit_alone_wait_for_each_others_memory(tmp_path, scans, at_once):
    sql = "SELECT label, count(*) AS n, min(id) AS first, max(depot * 0.5e0) AS most FROM scans GROUP BY label"
    with cluster_in(tmp_path, nodes=2, threads=2, memory="256MiB") as cluster, ThreadPoolExecutor(at_once) as clients:
        cluster.add_table("scans", scans)
        endings = clients.map(lambda _: ending(last_event(cluster, cluster.api.submit(sql, reducers=33))), range(8))
        assert list(endings) == ["final"] * 8
