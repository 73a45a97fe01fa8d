"""A program outlives the loss of its node's folder, and of its idle processes."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from importlib import import_module
from pathlib import Path

import pytest

import firstlight
from firstlight import program
from support.processes import send_signal, wait_until
from support.small_jobs import cluster_in, commands, ending, last_event, submit, write_lines


def descendants(pid: int) -> Iterator[int]:
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                for child in map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split()):
                    yield child
                    yield from descendants(child)


def processes_with(words: bytes, node: int) -> list[int]:
    """Those of a node's descendants that have these bytes in their command lines."""
    found = []
    for pid in descendants(node):
        with suppress(OSError):
            found += [pid] if words in Path(f"/proc/{pid}/cmdline").read_bytes() else []
    return found


@pytest.mark.parametrize("loss", ["files", "folder", "control"])
def test_a_program_counts_every_record_though_a_nodes_folder_is_lost(tmp_path, loss):
    """The mapper keeps the lines that match a file which was sent with the job, and all do."""
    lines = write_lines(tmp_path / "lines", 600, 100)
    body = commands(lines, "grep -F -f keep.txt | cut -d ' ' -f 1", "wc -l", {"keep.txt": "k\n"}, reducers=1)
    with cluster_in(tmp_path, nodes=2, threads=2, memory="512MiB") as cluster:
        folder = cluster.nodes[1].dir
        strike = {
            "files": ["find", folder, "-type", "f", "-delete"],
            "folder": ["rm", "-rf", folder],
            "control": ["true"],
        }
        # `rm -rf` must meet a task that has not yet opened its file, which about every other one does.
        for _ in range(1 if loss == "files" else 10):
            has_struck = False
            for event in cluster.api.watch(submit(cluster, body)):
                if event["type"] == "estimate" and event["coverage"] > 0.1 and not has_struck:
                    subprocess.run(strike[loss], capture_output=True)
                    has_struck = True
            assert ending(event) == "final"
            assert event["rows"][0]["key"] == "60000"


FUNCTIONS = """
import time

def slowly(line):
    if line.endswith(" 0"):
        time.sleep(0.25)
    yield line.split()[0], 1

def total(key, counts):
    time.sleep(0.02)
    yield key, sum(counts)
"""


@pytest.mark.parametrize("victims", ["all", "control_one"])
def test_a_python_job_outlives_one_killing_of_a_nodes_workers(tmp_path, monkeypatch, victims):
    """No function ever fails, and each process is killed once."""
    (tmp_path / "core_functions.py").write_text(FUNCTIONS)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delitem(sys.modules, "core_functions", raising=False)
    functions = import_module("core_functions")
    job = firstlight.Job(map=functions.slowly, combine=functions.total, reduce=functions.total)
    body = program.submission(job, write_lines(tmp_path / "lines", 60, 100), [], None, "2m")
    with cluster_in(tmp_path, nodes=1, threads=4, memory="1GiB") as cluster:
        for _ in range(4):
            started = submit(cluster, body)
            time.sleep(2)
            workers = processes_with(b"-m\0firstlight.worker\0", cluster.nodes[0].pid)
            assert workers
            for pid in workers if victims == "all" else workers[:1]:
                send_signal(pid, signal.SIGKILL)
            last = last_event(cluster, started)
            assert ending(last) == "final"
            assert sum(int(row["value"]) for row in last["rows"]) == 6000


@pytest.mark.parametrize("victim", ["holder", "control_mapper"])
def test_a_program_outlives_the_process_that_holds_its_namespaces(tmp_path, victim):
    """It needs user namespaces. The holder is an idle shell, which each node keeps for as long as the job."""
    body = commands(write_lines(tmp_path / "lines", 300, 100), "sleep 0.02; cut -d ' ' -f 1", "wc -l", reducers=1)
    sign = b"head -c 1 /dev/zero" if victim == "holder" else b"sleep\x000.02"
    with cluster_in(tmp_path, nodes=1, threads=2, memory="512MiB") as cluster:
        job = submit(cluster, body)
        next(event for event in cluster.api.watch(job) if event["type"] == "estimate")
        send_signal(wait_until(lambda: processes_with(sign, cluster.nodes[0].pid), "it runs")[0], signal.SIGKILL)
        last = last_event(cluster, job)
    assert ending(last) == "final"
    assert last["rows"][0]["key"] == "30000"
