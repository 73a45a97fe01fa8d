"""The HTTP API. Any node serves any client."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from http.client import HTTPConnection
from itertools import cycle
from random import Random
from urllib.parse import urlsplit
from uuid import uuid4

import pytest

from bench.questions import questions
from support import endless
from support.api import RefusedError
from support.endless import next_estimate
from support.events import answers, final
from support.promises import assert_promises_kept, check_job
from support.throttling import total
from support.workload import REFERENCE_QUERIES


@pytest.fixture
def oracle(load, endless_tables):
    return load(endless_tables)


def refusal(request, *arguments, **options) -> RefusedError:
    with pytest.raises(RefusedError) as refused:
        request(*arguments, **options)
    return refused.value


@pytest.mark.parametrize("token", [None, "", "wrong"])
def test_every_request_needs_the_token(cluster, oracle, token):
    job, stranger = cluster.api.submit(endless.SQL), replace(cluster.api, token=token)
    requests = [
        ("POST", "/v1/jobs", {"sql": endless.QUICK_SQL}),
        ("POST", "/v1/explain", {"sql": endless.QUICK_SQL}),
        ("PUT", "/v1/tables/t", {"path": "/etc"}),
        ("DELETE", f"/v1/jobs/{job}"),
        *(("GET", path) for path in (f"/v1/jobs/{job}/events", "/v1/jobs", "/v1/tables", "/v1/nodes", "/metrics")),
    ]
    assert [refusal(stranger.text, *request).status for request in requests] == [401] * len(requests)
    next_estimate(cluster.api.watch(job))


def test_a_job_is_followed_through_any_node_even_after_its_end(cluster, oracle):
    job = cluster.nodes[1].api.submit(endless.QUICK_SQL, receipt=True)
    for node in cluster.nodes:
        events = list(node.api.watch(job))
        assert final(events)["job"] == job
        assert_promises_kept(events, endless.QUICK_SQL, oracle)


def test_a_client_that_moves_between_nodes_never_goes_back(cluster, oracle):
    job = cluster.api.submit(endless.SQL, receipt=True, every="20ms")
    events = [next(cluster.api.watch(job))]
    for node in cluster.nodes * 2:
        events.append(next_estimate(node.api.watch(job, after=events[-1].get("seq"))))
    cluster.api.cancel(job)
    events += answers(list(cluster.api.watch(job, after=events[-1]["seq"])))
    assert_promises_kept(events, endless.QUICK_SQL, oracle, recomputed_at_least=8)


def test_after_holds_back_answers_until_a_later_one(cluster, oracle):
    job = cluster.api.submit(endless.SQL, every="20ms")
    after = next_estimate(cluster.api.watch(job))["seq"] + 5
    assert next_estimate(cluster.nodes[2].api.watch(job, after=after))["seq"] > after


def test_a_cancel_through_any_node_gives_every_follower_the_last_estimate(cluster, oracle):
    job = cluster.api.submit(endless.SQL, receipt=True, every="20ms")
    followers = [node.api.watch(job) for node in cluster.nodes]
    seen = [[next(follower), next_estimate(follower)] for follower in followers]
    cluster.nodes[3].api.cancel(job)
    endings = []
    for events, follower in zip(seen, followers, strict=True):
        events += follower
        assert_promises_kept(events, endless.QUICK_SQL, oracle, recomputed_at_least=2)
        endings.append(events[-1])
    endings.append(list(cluster.nodes[1].api.watch(job))[-1])
    assert endings[0]["type"] == "stopped"
    assert all(ending == endings[0] for ending in endings)


def test_a_cancel_before_any_estimate_still_ends_the_job(cluster, oracle):
    job = cluster.api.submit(endless.SQL, blocking=True)
    cluster.api.cancel(job)
    assert list(cluster.api.watch(job))[-1]["type"] == "stopped"


def test_a_cancel_after_the_end_changes_nothing(cluster, oracle):
    exact = final(cluster.api.run(endless.QUICK_SQL))
    cluster.api.cancel(exact["job"])
    assert final(list(cluster.api.watch(exact["job"])))["rows"] == exact["rows"]


def test_a_submit_that_is_repeated_starts_one_job(cluster, oracle):
    key, sql = str(uuid4()), f"{endless.SQL} -- {uuid4()}"
    with ThreadPoolExecutor(8) as pool:
        [job] = set(pool.map(lambda node: node.api.submit(sql, idempotency_key=key), cluster.nodes * 2))
    assert [listed["job"] for listed in cluster.api.json("GET", "/v1/jobs") if listed["sql"] == sql] == [job]
    cluster.api.cancel(job)
    assert cluster.api.submit(sql, idempotency_key=key) == job
    assert cluster.api.submit(sql, idempotency_key=str(uuid4())) != job


def test_options_go_by_their_names(cluster, oracle):
    events = cluster.api.run(endless.UNGROUPED_SQL, until_error="20%", every="20ms", maps=5, seed=3, receipt=True)
    assert (events[-1]["type"], len(events[0]["plan"]["maps"])) == ("stopped", 5)


@pytest.mark.parametrize(
    "body",
    [
        {},
        {"sql": "SELECT * FROM no_such_table"},
        {"sql": "SELEKT"},
        {"sql": endless.QUICK_SQL, "until_error": "200%"},
        {"sql": endless.QUICK_SQL, "every": "soon"},
        {"sql": endless.QUICK_SQL, "reducers": 4_000_000_000},
        {"sql": endless.QUICK_SQL, "maps": 4_000_000_000},
    ],
)
def test_a_bad_submit_is_refused_with_a_message(cluster, oracle, body):
    refused = refusal(cluster.api.text, "POST", "/v1/jobs", body)
    assert refused.status in (400, 422)
    assert '"message"' in refused.body


@pytest.mark.parametrize("job", ["nonsense", "0123456789abcdef"])
def test_an_unknown_job_is_not_found(cluster, job):
    assert refusal(cluster.api.text, "GET", f"/v1/jobs/{job}/events").status == 404
    assert refusal(cluster.api.cancel, job).status == 404


def test_metrics_count_the_work(cluster, oracle):
    before = cluster.api.metrics()
    final(cluster.api.run(endless.QUICK_SQL))
    after = cluster.api.metrics()
    assert all(re.fullmatch(r"firstlight_\w+(\{.*\})?", name) for name in after)
    assert any(value > before.get(name, 0) for name, value in after.items() if "chunks" in name)


def test_a_short_job_does_not_wait_for_a_long_one(cluster, oracle):
    long_job = cluster.api.submit(endless.SQL)
    next_estimate(cluster.api.watch(long_job))
    sql = "SELECT count(*) AS n FROM endless WHERE id < 10000"
    assert_promises_kept(cluster.api.run(sql), sql, oracle)
    next_estimate(cluster.api.watch(long_job))


def test_jobs_at_once_do_not_mix(cluster, reference, reference_oracle):
    cluster.add_tables(reference)
    queries = [query.sql for query in (*REFERENCE_QUERIES, *questions(Random(1), 40))]
    with ThreadPoolExecutor(len(queries)) as pool:
        jobs = [pool.submit(node.api.run, sql, receipt=True) for node, sql in zip(cycle(cluster.nodes), queries)]
    for job, sql in zip(jobs, queries, strict=True):
        assert check_job(job.result(), sql, reference_oracle, recompute_at_most=1).problems == [], sql


def test_a_client_that_hangs_up_in_mid_submit_leaves_no_job_without_a_coordinator(cluster):
    address, taken_over = urlsplit(cluster.api.url), total(cluster.nodes, "jobs_taken_over_total")
    keys = [uuid4().hex for _ in range(150)]
    for delay, key in enumerate(keys):
        connection = HTTPConnection(address.hostname, address.port)
        headers = {"Authorization": f"Bearer {cluster.api.token}", "Idempotency-Key": key}
        connection.request("POST", "/v1/jobs", '{"sql": "SELECT 1 AS one"}', headers)
        # The delays sweep across the few milliseconds in which a job is stored.
        time.sleep(delay / 15_000)
        connection.close()
    for key in keys:
        job = cluster.api.json("POST", "/v1/jobs", {"sql": "SELECT 1 AS one"}, {"Idempotency-Key": key})["job"]
        assert final(list(cluster.api.watch(job)))["rows"] == [{"one": 1}]
    assert total(cluster.nodes, "jobs_taken_over_total") == taken_over
