"""What a job costs etcd does not grow with the cluster, and few nodes' hearing of a job loses none."""

import re
from collections.abc import Iterator

import pytest

from support import endless
from support.api import Api
from support.cluster import running_cluster
from support.endless import next_estimate
from support.etcd import Etcd, running_etcd
from support.processes import freeze, kill, wait_until

SMALL = {"threads": 1, "memory": "256MiB"}
JOBS = 20
# How many nodes watch a job's hint, which is written once and deleted once.
WATCHERS = 4


@pytest.fixture
def etcd(tmp_path) -> Iterator[Etcd]:
    with running_etcd(tmp_path / "etcd") as etcd:
        yield etcd


def watch_events(etcd: Etcd) -> int:
    metrics = Api(etcd.members[0].url, None).text("GET", "/metrics")
    return int(float(re.search(r"^etcd_debugging_mvcc_events_total (\S+)", metrics, re.MULTILINE)[1]))


def is_cleaned_up(etcd: Etcd) -> bool:
    return not any("/running/" in key or "/halts/" in key for key in etcd.stored_keys())


@pytest.mark.parametrize("nodes", [3, 8])
def test_a_job_and_its_cancel_cost_a_fixed_number_of_watch_events(firstlight, etcd, tmp_path, endless_tables, nodes):
    with running_cluster(firstlight, tmp_path, nodes=nodes, etcd=etcd.endpoints, **SMALL) as cluster:
        cluster.add_tables(endless_tables)
        before = watch_events(etcd)
        for number in range(JOBS):
            job = cluster.nodes[number % nodes].api.submit(endless.SQL)
            cluster.nodes[(number + 1) % nodes].api.cancel(job)
        wait_until(lambda: is_cleaned_up(etcd), "the jobs are cleaned up after")
        per_job = (watch_events(etcd) - before) / JOBS
        print(f"{nodes} nodes: {per_job} watch events a job")
        assert 0 < per_job < 2 * min(nodes, WATCHERS) + 1


def test_the_last_node_takes_over_every_job_whichever_nodes_were_watching(firstlight, etcd, tmp_path, endless_tables):
    with running_cluster(firstlight, tmp_path, nodes=8, etcd=etcd.endpoints, **SMALL) as cluster:
        cluster.add_tables(endless_tables)
        *victims, survivor = cluster.nodes
        jobs = [node.api.submit(endless.SQL) for node in victims]
        try:
            freeze(*(node.pid for node in victims))

            def coordinators() -> list[str]:
                return [job["coordinator"] for job in survivor.api.json("GET", "/v1/jobs")]

            wait_until(lambda: coordinators() == [survivor.id] * len(jobs), "every job is taken over")
            next_estimate(survivor.api.watch(jobs[0]))
        finally:
            for node in victims:
                kill(node.pid)
