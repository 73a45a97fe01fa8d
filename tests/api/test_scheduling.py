"""Which jobs get a busy node's time, checked by counting chunks. The run queue has its own tests too."""

from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager

import pytest

from support import endless
from support.api import Api
from support.cluster import Cluster, running_cluster
from support.endless import next_estimate
from support.events import Event, final
from support.processes import wait_until


@pytest.fixture
def cluster(firstlight, tmp_path, endless_tables, allowed) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path, nodes=2, threads=1, allow_output=allowed) as cluster:
        cluster.add_tables(endless_tables)
        yield cluster


@contextmanager
def watching(api: Api, job: str) -> Iterator[Iterator[Event]]:
    with closing(api.watch(job)) as events:
        assert next(events)["type"] == "started"
        yield events


def chunks_mapped(cluster: Cluster) -> float:
    return sum(node.api.metrics()["firstlight_chunks_mapped_total"] for node in cluster.nodes)


def unwatched_jobs(cluster: Cluster) -> set[float]:
    """Each node's count."""
    return {node.api.metrics()["firstlight_jobs_unwatched"] for node in cluster.nodes}


def listed(cluster: Cluster, job: str) -> dict:
    """From the list of all jobs, since asking about this one would count as watching it."""
    return next(summary for summary in cluster.api.json("GET", "/v1/jobs") if summary["job"] == job)


def test_a_short_exact_query_does_not_take_turns_with_its_users_long_jobs(cluster):
    long_jobs, short_chunks = 24, 20
    with ExitStack() as stack:
        for _ in range(long_jobs):
            stack.enter_context(watching(cluster.api, cluster.api.submit(endless.SQL, blocking=True)))
        wait_until(lambda: chunks_mapped(cluster) > 4 * long_jobs, "the long jobs are under way")
        before = chunks_mapped(cluster)
        sql = endless.SQL.replace("WHERE", f"WHERE id < {250 * short_chunks} AND")
        assert sum(row["n"] for row in final(cluster.api.run(sql, blocking=True))["rows"]) == 250 * short_chunks
        # Taking turns would map `long_jobs` chunks for each of its own.
        assert chunks_mapped(cluster) - before < short_chunks * long_jobs / 2


def test_a_job_whose_client_has_gone_gives_way_until_somebody_follows_or_polls_it(cluster):
    coordinator, other = (node.api for node in cluster.nodes)
    # The abandoned job is the shorter, so it would otherwise go first.
    abandoned = coordinator.submit(endless.SQL.replace("WHERE", "WHERE id < 1000000 AND"), every="100ms")
    with watching(other, abandoned) as events:
        next_estimate(events)
    with watching(other, coordinator.submit(endless.SQL)):
        wait_until(lambda: unwatched_jobs(cluster) == {1}, "both nodes know that its client has gone")
        coverage, chunks = listed(cluster, abandoned)["coverage"], chunks_mapped(cluster)
        wait_until(lambda: chunks_mapped(cluster) > chunks + 300, "300 more chunks are mapped")
        wait_until(lambda: listed(cluster, abandoned)["coverage"] > coverage, "the abandoned job has gone on")
        its_chunks = (listed(cluster, abandoned)["coverage"] - coverage) * 1_000_000 / 250
        assert its_chunks < (chunks_mapped(cluster) - chunks) / 5

        with watching(other, abandoned):
            wait_until(lambda: unwatched_jobs(cluster) == {0}, "following it counts")
        wait_until(lambda: unwatched_jobs(cluster) == {1}, "it is abandoned again")
        wait_until(
            lambda: other.json("GET", f"/v1/jobs/{abandoned}") and unwatched_jobs(cluster) == {0}, "polling it counts"
        )


def test_a_job_that_writes_output_needs_no_client(cluster, output):
    cluster.api.submit(endless.SQL, output=str(output))
    later = cluster.api.submit(endless.SQL)
    wait_until(lambda: 0 not in unwatched_jobs(cluster), "the later job is unwatched")
    cluster.api.cancel(later)
    wait_until(lambda: unwatched_jobs(cluster) == {0}, "only the job with output is left")
    assert all(node.api.metrics()["firstlight_jobs_working"] for node in cluster.nodes)
