"""Nodes that join and drain while jobs run."""

import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest

from support import endless
from support.api import Api
from support.cluster import STORES, Cluster, running_cluster
from support.events import estimates, final, parse_event
from support.oracle import Oracle
from support.processes import is_running, wait_until
from support.promises import assert_promises_kept
from support.workload import LATE_BY_DEPOT


@pytest.fixture(params=STORES)
def own_cluster(request, firstlight, endless_tables, tmp_path) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path, request.param, nodes=3, threads=1, memory="1GiB") as cluster:
        cluster.add_tables(endless_tables)
        yield cluster


def progress(api: Api, job: str) -> dict:
    return api.json("GET", f"/v1/jobs/{job}")


def workers(api: Api, job: str) -> set[str]:
    seen = progress(api, job)
    return {seen["coordinator"]} | {part["node"] for part in seen["maps"] + seen["reducers"] if part["node"]}


def test_nodes_drain_one_after_another_and_the_job_never_recovers(own_cluster, endless_tables):
    first, second, last = own_cluster.nodes
    job = first.api.submit(endless.SQL, reducers=3, receipt=True)
    watcher, events = last.api.watch(job), []

    def read_on() -> None:
        """Reads events until an estimate that was made after this call."""
        seq = progress(last.api, job)["seq"]
        while not estimates(events) or estimates(events)[-1]["seq"] <= seq:
            events.append(next(watcher))

    read_on()
    assert "has left" in own_cluster.run("drain", first.id)
    read_on()
    os.kill(second.pid, signal.SIGTERM)
    wait_until(lambda: not is_running(first.pid) and not is_running(second.pid), "both have exited")
    read_on()
    assert workers(last.api, job) == {last.id}
    last.api.cancel(job)
    events += watcher

    assert [event for event in events if event["type"] == "status"] == []
    assert events[-1]["type"] == "stopped"
    assert events[-1]["stats"]["partitions_rebuilt"] >= 2
    assert_promises_kept(events, endless.QUICK_SQL, Oracle(endless_tables, threads=2))


def test_every_answer_is_exact_while_each_node_in_turn_drains_and_returns(
    firstlight, reference, reference_oracle, tmp_path
):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory="1GiB") as cluster:
        cluster.add_tables(reference)
        is_over, sql = threading.Event(), LATE_BY_DEPOT.sql

        def ask(reducers: int) -> list:
            jobs = []
            while not is_over.is_set():
                jobs.append(cluster.sql(sql, reducers=reducers, every="50ms"))
            return jobs

        with ThreadPoolExecutor() as analysts:
            asking = analysts.map(ask, [1, 2, 3, 4])
            try:
                for at in [0, 1, 2] * 2:
                    node = cluster.nodes[at]
                    wait_until(lambda node=node: node.api.metrics()["firstlight_jobs_working"], "it has work")
                    os.kill(node.pid, signal.SIGTERM)
                    wait_until(lambda node=node: not is_running(node.pid), "it has exited")
                    cluster.up()
            finally:
                is_over.set()
            jobs = [job for jobs in asking for job in jobs]
    assert any(final(events)["stats"]["partitions_rebuilt"] for events in jobs)
    for events in jobs:
        assert_promises_kept(events, sql, reference_oracle)


def test_a_client_of_the_draining_node_carries_on_elsewhere(own_cluster):
    leaver = own_cluster.nodes[0]
    with own_cluster.firstlight.start("sql", endless.SQL, cluster=leaver.api.url, format="jsonl") as client:
        events = map(parse_event, client.stdout)
        before = endless.next_estimate(events)
        own_cluster.run("drain", leaver.id)
        seq = progress(own_cluster.nodes[1].api, before["job"])["seq"]
        while endless.next_estimate(events)["seq"] <= seq:
            pass
        own_cluster.run("cancel", before["job"])
        assert list(events)[-1]["type"] == "stopped"


def test_a_node_that_joins_gets_maps_of_a_running_job(own_cluster, endless_tables):
    job = own_cluster.api.submit(endless.SQL, receipt=True)
    watcher = own_cluster.api.watch(job)
    events = list(islice(watcher, 2))
    own_cluster.options["nodes"] = 4
    own_cluster.up()
    newcomer = own_cluster.nodes[3]
    wait_until(lambda: newcomer.id in workers(own_cluster.api, job), "the newcomer has maps")
    dealt = progress(own_cluster.api, job)["maps"]
    at = next(at for at, one in enumerate(dealt) if one["node"] == newcomer.id)
    committed = lambda: progress(own_cluster.api, job)["maps"][at]["committed"]  # noqa: E731
    wait_until(lambda: committed() > dealt[at]["committed"], "its chunks are committed")
    own_cluster.api.cancel(job)
    assert_promises_kept(events + list(watcher), endless.QUICK_SQL, Oracle(endless_tables, threads=2))
