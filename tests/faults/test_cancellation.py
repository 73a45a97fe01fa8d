"""Cancels that outlive their nodes, poison statements that would crash every node, and cancellable planning."""

import os
import resource
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPException
from json import dumps

import psycopg
import pytest

from support import data, endless
from support.api import RefusedError
from support.cluster import Cluster, Node, running_cluster
from support.endless import next_estimate
from support.events import final
from support.processes import cpu_s, freeze, is_running, kill, memory_bytes, send_signal, wait_until

SMALL_BUDGET = 128 << 20

# Its syntax tree alone is several times a small node's memory, and nothing can stop the parser midway.
BLOATED = f"SELECT concat({','.join(['1'] * 250_000)})"

# Its first block alone makes ten billion pairs, and the planning sample reads that block.
EXPLOSIVE = "SELECT a.id % 7, sum(a.id + b.id) FROM ids a JOIN ids b ON a.one = b.one GROUP BY 1"

# It reads nothing, but is planned again, long list and all, for each expression that might be its error.
INTRICATE = f"SELECT {', '.join(f'id + {i}' for i in range(64))}, id::DATE FROM ids WHERE id IN ({'1,' * 100_000}2)"


@pytest.fixture
def trio(firstlight, tmp_path, endless_tables) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory="512MiB") as cluster:
        cluster.add_tables(endless_tables)
        yield cluster


def test_a_cancel_survives_its_coordinator_and_a_restart_of_every_node(trio):
    job = trio.api.submit(endless.SQL)
    seen = next_estimate(trio.api.watch(job))
    freeze(trio.nodes[0].pid)
    with ThreadPoolExecutor() as pool:
        pool.submit(trio.nodes[1].api.cancel, job)
        keys = trio.folder / "shared/metadata/keys"
        try:
            wait_until(lambda: any(keys.glob(f"halts*/*{job}/*")), "the cancel is stored")
        finally:
            for node in reversed(trio.nodes):
                kill(node.pid)
    trio.up()
    ending = list(trio.api.watch(job))[-1]
    assert ending["type"] == "stopped"
    assert ending["seq"] >= seen["seq"]


def test_deaths_that_a_job_did_not_cause_do_not_fail_it(trio):
    job = trio.api.submit(endless.SQL)
    for number in (signal.SIGSEGV, signal.SIGABRT, signal.SIGKILL):
        next_estimate(trio.api.watch(job))
        for node in trio.nodes:
            resource.prlimit(node.pid, resource.RLIMIT_CORE, (0, 0))
            os.kill(node.pid, number)
        wait_until(lambda: not any(is_running(node.pid) for node in trio.nodes), "every node is dead")
        trio.up()
    next_estimate(trio.api.watch(job))


@contextmanager
def killed_above(limit_bytes: int, nodes: list[Node]) -> Iterator[None]:
    """Kills a node that passes the limit, as a container's runtime would. Code, which can be paged out, is free."""
    done = threading.Event()

    def watch() -> None:
        while not done.wait(0.002):
            for node in nodes:
                with suppress(OSError, IndexError):
                    if memory_bytes(node.pid, "RssAnon") > limit_bytes:
                        send_signal(node.pid, signal.SIGKILL)

    with ThreadPoolExecutor() as pool:
        watching = pool.submit(watch)
        try:
            yield
        finally:
            done.set()
        watching.result()


def connect(node: Node) -> psycopg.Connection:
    return psycopg.connect(node.postgres, password=node.api.token, autocommit=True)


def over_http(node: Node, sql: str) -> None:
    node.api.submit(sql)


def over_postgres(node: Node, sql: str) -> None:
    with connect(node) as db:
        db.execute(sql)


@pytest.mark.parametrize("send", [over_http, over_postgres])
def test_a_statement_that_ends_one_node_is_refused_by_the_others(firstlight, tmp_path, send):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory=f"{SMALL_BUDGET}B") as cluster:
        first, *others = cluster.nodes
        with killed_above(2 * SMALL_BUDGET, cluster.nodes):
            with pytest.raises((RefusedError, psycopg.Error, OSError, HTTPException)):
                send(first, BLOATED)
            log = cluster.folder / "logs" / f"{first.id}.log"
            wait_until(lambda: not is_running(first.pid) or "node restarts" in log.read_text(), "the first node ends")
            kill(first.pid)
            cluster.up()
            for node in [*others, cluster.nodes[0]]:
                with pytest.raises((RefusedError, psycopg.Error), match=f"took node {first.id} far past its budget"):
                    send(node, BLOATED)
                assert final(node.api.run("SELECT 1 AS n"))["rows"] == [{"n": 1}]


@pytest.fixture(scope="module")
def planner(firstlight, tmp_path_factory) -> Iterator[Node]:
    folder = tmp_path_factory.mktemp("planning")
    rows = data.select("SELECT i AS id, 1 AS one FROM range(100000) AS r(i)")
    with running_cluster(firstlight, folder, nodes=1, threads=1, memory="2GiB") as cluster:
        cluster.add_tables({"ids": data.write_parquet(folder / "ids.parquet", rows, block_rows=100_000)})
        yield cluster.nodes[0]


def cpu_s_until_idle(node: Node) -> float:
    """The CPU time used until the node goes idle. Unlike wall time, it does not grow on a busy machine."""
    first = last = cpu_s(node.pid)
    while True:
        time.sleep(1)
        if (now := cpu_s(node.pid)) - last < 0.05:
            return last - first
        last = now


def test_a_costly_join_is_left_to_the_job_where_it_can_be_cancelled(planner):
    before = cpu_s(planner.pid)
    job = planner.api.submit(EXPLOSIVE)
    assert cpu_s(planner.pid) - before < 5
    listed = wait_until(lambda: [it for it in planner.api.json("GET", "/v1/jobs") if it["job"] == job], "it is listed")
    assert listed[0]["state"] == "running"
    planner.api.cancel(job)
    assert cpu_s_until_idle(planner) < 1


def until_planning(node: Node) -> None:
    before = cpu_s(node.pid)
    wait_until(lambda: cpu_s(node.pid) - before > 1, "the node is planning")


def test_planning_stops_when_its_client_hangs_up(planner):
    with closing(planner.api.connect()) as connection:
        headers = {"Authorization": f"Bearer {planner.api.token}"}
        connection.request("POST", "/v1/jobs", dumps({"sql": INTRICATE}), headers)
        until_planning(planner)
    assert cpu_s_until_idle(planner) < 2


def test_planning_stops_when_postgres_cancels_it(planner):
    with connect(planner) as db, ThreadPoolExecutor() as pool:
        running = pool.submit(db.execute, INTRICATE)
        until_planning(planner)
        db.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            running.result()
    assert cpu_s_until_idle(planner) < 2
