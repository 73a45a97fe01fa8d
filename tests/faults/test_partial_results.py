"""Partial results, early or exact, harm no node and no other job."""

import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest

from support import data
from support.api import RefusedError
from support.bugs import control, known_bug, repeated
from support.cluster import Cluster
from support.processes import is_running, kill, memory_bytes, peak_memory_bytes, wait_until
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
def test_queries_that_fit_alone_wait_for_each_others_memory(tmp_path, scans, at_once):
    sql = "SELECT label, count(*) AS n, min(id) AS first, max(depot * 0.5e0) AS most FROM scans GROUP BY label"
    with cluster_in(tmp_path, nodes=2, threads=2, memory="256MiB") as cluster, ThreadPoolExecutor(at_once) as clients:
        cluster.add_table("scans", scans)
        endings = clients.map(lambda _: ending(last_event(cluster, cluster.api.submit(sql, reducers=33))), range(8))
        assert list(endings) == ["final"] * 8


def answer_of(lines: Path, megabytes: int, reducers: int) -> dict:
    reducer = f"cat > /dev/null; yes {'x' * 200} | head -n {megabytes * 5000 // reducers}"
    return commands(lines, "cat", reducer, reducers=reducers, blocking=True)


def test_a_small_node_keeps_its_part_of_an_answer_that_a_large_one_gathers(tmp_path):
    """The small node's part is about 110 MB, which is more than it could gather itself."""
    with cluster_in(tmp_path, nodes=2, threads=2, memory="2GiB") as cluster:
        pid = cluster.nodes[1].pid
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
        kill(pid)
        wait_until(lambda: not is_running(pid), "the node has ended")
        words = ["--memory=256MiB" if word.startswith("--memory=") else word for word in words]
        with subprocess.Popen(words, env=cluster.firstlight.environment()) as small:
            try:
                wait_until(lambda: sizes_of_nodes(cluster) == [256 * MIB, 2048 * MIB], "the node is back")
                last = last_event(cluster, submit(cluster, answer_of(write_lines(tmp_path / "lines", 20, 10), 220, 20)))
            finally:
                small.kill()
    assert (ending(last), last.get("row_count")) == ("final", 1_100_000)


def sizes_of_nodes(cluster: Cluster) -> list[int]:
    return sorted(node["memory_bytes"] for node in cluster.api.json("GET", "/v1/nodes"))


def has_ended(cluster: Cluster, job: str) -> bool:
    with suppress(OSError, RefusedError):
        return cluster.api.json("GET", f"/v1/jobs/{job}")["state"] != "running"
    return False


@pytest.mark.parametrize("at_once", [pytest.param(8, id="eight_at_once"), control(1)])
@known_bug("memory-exact-answers-fail-each-other", match="ran out of memory")
@repeated(5)
def test_exact_answers_that_fit_alone_wait_for_each_others_memory(tmp_path, at_once):
    body = answer_of(write_lines(tmp_path / "lines", 2, 10), 35, 8)
    with cluster_in(tmp_path, nodes=2, threads=2, memory="256MiB") as cluster:
        jobs = [submit(cluster, body) for _ in range(at_once)]
        # The coordinator may restart itself, which would cut off a stream of events.
        for job in jobs:
            wait_until(partial(has_ended, cluster, job), "the job has ended")
        failures = {ending(last_event(cluster, job)) for job in jobs} - {"final"}
    assert not failures, "; ".join(failures)
