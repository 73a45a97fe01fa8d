"""Which jobs get a busy node's time, checked by counting chunks. The run queue has its own tests too."""

import http.client
import json
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from urllib.parse import urlsplit

import pytest

from support import endless
from support.api import Api
from support.cluster import Cluster, running_cluster
from support.endless import next_estimate
from support.events import Event, final
from support.processes import wait_until
from support.timed_clients import as_user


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


def next_status(events: Iterator[Event], state: str) -> Event:
    return next(event for event in events if event.get("state") == state)


def test_a_fifth_long_job_is_queued_and_refreshed_until_its_turn_comes(cluster):
    """A maximum has no interval, so each of these jobs needs all of its scan."""
    sql = endless.UNGROUPED_SQL.replace("count(*) AS n, avg(kg) AS mean_kg", "max(lane) AS lane")
    with ExitStack() as stack:
        shorter = [cluster.api.submit(sql.replace("WHERE", "WHERE id < 500000 AND")) for _ in range(4)]
        for job in shorter:
            next_estimate(stack.enter_context(watching(cluster.api, job)))
        other = cluster.nodes[1].api
        events = stack.enter_context(watching(other, other.submit(sql)))
        assert next_status(events, "queued")["place"] == 1
        assert next_estimate(events)["coverage"] < next_estimate(events)["coverage"]
        assert next_status(events, "queued")["place"] == 1
        cluster.api.cancel(shorter[0])
        assert "place" not in next_status(events, "running")


def test_a_user_who_queues_more_than_can_be_refreshed_is_told_when_to_retry_and_others_are_served(cluster):
    address, headers = urlsplit(cluster.api.url).netloc, {"Authorization": f"Bearer {cluster.api.token}"}
    with ExitStack() as stack:

        def submit_and_follow(sql: str) -> http.client.HTTPResponse:
            connection = stack.enter_context(closing(http.client.HTTPConnection(address)))
            connection.request("POST", "/v1/jobs?follow=true", json.dumps({"sql": sql}), headers)
            return connection.getresponse()

        replies = [submit_and_follow(endless.SQL.replace("avg(kg)", "max(kg)")) for _ in range(60)]
        assert {reply.status for reply in replies} <= {200, 429}

        def refusal() -> http.client.HTTPResponse | None:
            time.sleep(0.5)
            return reply if (reply := submit_and_follow("SELECT 1")).status == 429 else None

        reply = wait_until(refusal, "a submit is refused")
        assert (reply.headers["Retry-After"], "queued jobs" in json.load(reply)["message"]) == ("5", True)
        assert final(as_user(cluster, "other").run("SELECT 1 AS n"))["rows"] == [{"n": 1}]
