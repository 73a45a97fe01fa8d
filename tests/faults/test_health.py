"""Verdicts on nodes: load causes none, and each real fault gets one that an operator can read."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from support import endless
from support.cluster import Cluster, running_cluster
from support.events import final
from support.processes import kill, last_cores, pinned_to, wait_until
from support.throttling import frozen


def verdicts_counted(nodes) -> Counter:
    """What the nodes' jobs have done to other nodes, by reason."""
    counts = Counter()
    for node in nodes:
        for name, count in node.api.metrics().items():
            if name.startswith("firstlight_verdicts_total") and count:
                counts[name.split('"')[1]] += count
    return counts


def verdicts_of(cluster: Cluster, job: str) -> set[tuple[str, str, str]]:
    verdicts = cluster.nodes[-1].api.json("GET", f"/v1/jobs/{job}")["verdicts"]
    return {(verdict["node"], verdict["reason"], verdict["remedy"]) for verdict in verdicts}


def start_job(cluster: Cluster) -> str:
    """A job that the first node coordinates, and that has a reducer on every node."""
    job = cluster.api.submit(endless.SQL, reducers=len(cluster.nodes))
    endless.next_estimate(cluster.api.watch(job))
    return job


def test_a_rush_on_nodes_that_share_one_core_moves_and_repeats_nothing(firstlight, endless_tables, tmp_path):
    nodes, jobs = 16, 32
    with ExitStack() as stack:
        with pinned_to(last_cores(1)):
            cluster = stack.enter_context(running_cluster(firstlight, tmp_path, nodes=nodes, memory="512MiB"))
        cluster.add_tables(endless_tables)

        def run(number: int) -> dict:
            sql = endless.PLAIN_SQL.format(f"WHERE id BETWEEN {number * 40_000} AND {(number + 1) * 40_000}")
            return final(cluster.nodes[number % nodes].api.run(sql, reducers=8))["stats"]

        with ThreadPoolExecutor(jobs) as threads:
            stats = list(threads.map(run, range(jobs)))
        assert [sum(job[cost] for job in stats) for cost in ("partitions_rebuilt", "chunks_rerun")] == [0, 0]
        assert verdicts_counted(cluster.nodes) == {}


@pytest.mark.parametrize("victim_at", [0, 1], ids=["the coordinator", "a reducer"])
def test_a_death_is_shown_logged_and_counted_with_its_reason(firstlight, endless_tables, tmp_path, victim_at):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1) as cluster:
        cluster.add_tables(endless_tables)
        job, victim = start_job(cluster), cluster.nodes[victim_at]
        survivors = [node for node in cluster.nodes if node is not victim]
        kill(victim.pid)
        remedies = {"reducers_moved", "maps_moved"} | ({"coordinator_replaced"} if victim_at == 0 else set())
        wait_until(lambda: verdicts_counted(survivors).total() >= len(remedies), "the verdicts are counted")
        assert verdicts_counted(survivors) == {"exited": len(remedies)}
        assert verdicts_of(cluster, job) == {(victim.id, "exited", remedy) for remedy in remedies}
        assert f"{victim.id}: reducers moved, because its process has exited" in cluster.run("progress", job)

        logs = [(cluster.folder / "logs" / f"{node.id}.log").read_text() for node in survivors]
        entries = [json.loads(line) for log in logs for line in log.splitlines()]
        logged = {(it["node"], it["reason"], it["remedy"]) for it in entries if "remedy" in it and it["job"] == job}
        assert logged == verdicts_of(cluster, job)


def test_scaled_timeouts_ride_out_a_pause_that_outlasts_the_usual_lease(firstlight, endless_tables, tmp_path):
    cluster = Cluster(firstlight, tmp_path / "cluster")
    firstlight.run("cluster", "up", f"--dir={cluster.folder}", "--nodes=3", "--threads=1", "--", "--timeout-scale=50")
    try:
        cluster.look_up()
        cluster.add_tables(endless_tables)
        job = start_job(cluster)
        with frozen(cluster.nodes[1:2]):
            time.sleep(4)
            assert cluster.api.metrics()["firstlight_nodes"] == 3
        assert verdicts_of(cluster, job) == set()
    finally:
        cluster.down()
