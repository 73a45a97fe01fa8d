"""Runs one greedy query beside a small one, cancels it, and judges what it did to the cluster.

No check depends on the machine's speed: a cancel is judged by the processor time that is used after it.
"""

import json
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field, replace
from http.client import HTTPException
from pathlib import Path
from select import select

from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.processes import cpu_s, is_running, memory_bytes, peak_memory_bytes, reset_peak_memory, send_signal
from support.tables import Tables

BUDGET_BYTES = 512 << 20
THREADS = 2
SMALL_SQL = "SELECT count(*) AS n FROM depots WHERE length(depot) > 0"
#: These timeouts only turn a hang into a failure message.
SMALL_QUERY_TIMEOUT_S = PLANNING_TIMEOUT_S = 30
LOOK_PERIOD_S = 0.05


@dataclass
class Outcome:
    sql: str
    ending: str = "cancelled"
    """`finished`, `failed`, `refused` or `cancelled`."""
    message: str = ""
    harms: list[str] = field(default_factory=list)
    peak_bytes: int = 0
    small_wait_s: float = 0
    cpu_after_cancel_s: float = 0

    def __str__(self) -> str:
        figures = f"{self.peak_bytes >> 20} MiB, waited {self.small_wait_s:.2f} s, then {self.cpu_after_cancel_s:.2f} s"
        return f"{self.harms or 'contained'}: {self.ending} ({figures}) {self.message[:90]}\n  {self.sql[:1500]}"


@contextmanager
def small_cluster(firstlight: Firstlight, folder: Path, tables: Tables) -> Iterator[Cluster]:
    with running_cluster(firstlight, folder, nodes=3, threads=THREADS, memory=BUDGET_BYTES) as cluster:
        cluster.add_tables(tables)
        yield cluster


def try_query(
    cluster: Cluster, sql: str, allowed_cpu_s: float = 3, companions: Iterable[str] = (), **options
) -> Outcome:
    """Cancels the query once the nodes have spent `allowed_cpu_s` on it between them. `companions` run beside it."""
    outcome = Outcome(sql)
    with _killed_at_twice_the_budget(cluster, outcome):
        try:
            for companion in companions:
                # A query that runs out of memory while it is being planned is refused.
                with suppress(RefusedError):
                    cluster.api.submit(companion)
            _run_and_cancel(cluster, outcome, allowed_cpu_s, options)
            _expect_idle(cluster, outcome)
        except (OSError, HTTPException, RefusedError) as error:
            outcome.harms.append(f"a request failed: {error!r}")
    outcome.harms += [f"node {node.id} is dead" for node in cluster.nodes if not is_running(node.pid)]
    return outcome


def _run_and_cancel(cluster: Cluster, outcome: Outcome, allowed_cpu_s: float, options: dict) -> None:
    api, job = replace(cluster.api, silence_s=SMALL_QUERY_TIMEOUT_S), None
    cpu_limit_s, deadline = sum(_cpu_s(cluster)) + allowed_cpu_s, time.monotonic() + PLANNING_TIMEOUT_S

    def may_go_on() -> bool:
        return sum(_cpu_s(cluster)) < cpu_limit_s and time.monotonic() < deadline

    # A query has no job id while it is being planned, so the client cancels it by disconnecting.
    with closing(api.connect()) as submit:
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {api.token}"}
        submit.request("POST", "/v1/jobs", json.dumps({"sql": outcome.sql, **options}), headers)
        while not (is_planned := select([submit.sock], [], [], LOOK_PERIOD_S)[0]) and may_go_on():
            pass
        if is_planned:
            reply = submit.getresponse()
            body = reply.read().decode()
            if reply.status >= 300:
                outcome.ending, outcome.message = "refused", body
            else:
                job = json.loads(body)["job"]
        while job and _state(api, job) == "running" and may_go_on():
            time.sleep(LOOK_PERIOD_S)
        _ask_beside(cluster, outcome)
    # It may have become a job at the last moment, and there may be companions.
    for running in api.json("GET", "/v1/jobs"):
        if running["state"] == "running":
            api.cancel(running["job"])
    if job and (state := _state(api, job)) != "stopped":
        outcome.ending, outcome.message = state, list(api.watch(job))[-1].get("message", "")


def _state(api, job: str) -> str:
    """The job's state. A job is not listed until its first job state is stored."""
    return next((listed["state"] for listed in api.json("GET", "/v1/jobs") if listed["job"] == job), "running")


def _ask_beside(cluster: Cluster, outcome: Outcome) -> None:
    for node in cluster.nodes:
        began = time.monotonic()
        with replace(node.api, silence_s=SMALL_QUERY_TIMEOUT_S).open(
            "POST", "/v1/jobs?follow=true", {"sql": SMALL_SQL}
        ) as reply:
            last = {}
            while time.monotonic() - began < SMALL_QUERY_TIMEOUT_S and (line := reply.readline()):
                last = json.loads(line) if line.strip() else last
        outcome.small_wait_s = max(outcome.small_wait_s, time.monotonic() - began)
        if last.get("type") != "final" or outcome.small_wait_s > SMALL_QUERY_TIMEOUT_S:
            outcome.harms.append(f"a small query beside it got no answer from {node.id}: {last}")
            return


def _expect_idle(cluster: Cluster, outcome: Outcome) -> None:
    """Checks that the nodes go idle after a cancel. Each of a node's threads may use one more second."""
    at_cancel = before = _cpu_s(cluster)
    while True:
        time.sleep(4 * LOOK_PERIOD_S)
        now = _cpu_s(cluster)
        outcome.cpu_after_cancel_s = max(later - first for first, later in zip(at_cancel, now, strict=True))
        if outcome.cpu_after_cancel_s > THREADS:
            outcome.harms.append("a node was still busy after the cancel")
            return
        if all(later - earlier < 0.025 for earlier, later in zip(before, now, strict=True)):
            return
        before = now


def _cpu_s(cluster: Cluster) -> list[float]:
    return [cpu_s(node.pid) for node in cluster.nodes]


@contextmanager
def _killed_at_twice_the_budget(cluster: Cluster, outcome: Outcome) -> Iterator[None]:
    """Kills a node that uses twice its budget, as a container's memory limit would."""
    over = threading.Event()

    def watch() -> None:
        while not over.wait(0.01):
            for node in cluster.nodes:
                # A dead node's status has no memory in it.
                with suppress(OSError, IndexError):
                    outcome.peak_bytes = max(outcome.peak_bytes, peak_memory_bytes(node.pid))
                    if memory_bytes(node.pid, "VmRSS") > 2 * BUDGET_BYTES:
                        send_signal(node.pid, signal.SIGKILL)

    for node in cluster.nodes:
        reset_peak_memory(node.pid)
    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield
    finally:
        over.set()
        watcher.join()
    if outcome.peak_bytes > 2 * BUDGET_BYTES:
        outcome.harms.append("a node passed twice its budget")
