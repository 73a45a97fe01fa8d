"""Who may do what, and how much of it: tokens, roles and limits. All of it is over TLS."""

import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from urllib.parse import urlsplit
from uuid import uuid4

import pytest

from support import endless
from support.api import Api, RefusedError
from support.cluster import STORES, Cluster, running_cluster
from support.endless import next_estimate
from support.events import final
from support.folders import found_below
from support.processes import raise_open_file_limit, wait_until

ROLES = ["ingest", "analyst", "programmer", "administrator"]


@pytest.fixture(scope="module", params=STORES)
def cluster(request, firstlight, tmp_path_factory, endless_tables) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("access")
    with running_cluster(firstlight, folder, request.param, nodes=3, threads=2, memory="1GiB", tls=True) as cluster:
        cluster.add_tables(endless_tables)
        yield cluster


def new_user(cluster: Cluster, role: str = "analyst", name: str | None = None) -> Api:
    token = cluster.run("token", "create", name or f"user-{uuid4()}", role=role).strip()
    return replace(cluster.nodes[-1].api, token=token)


def status(request, *arguments, **options) -> int:
    try:
        request(*arguments, **options)
    except RefusedError as refused:
        return refused.status
    return 200


def test_each_role_may_do_just_what_it_should(cluster, endless_tables, tmp_path):
    (tmp_path / "lines").write_text("a\n")
    steps = [{"mapper": "cat", "reducer": "cat"}]
    program = {"program": {"input": {"lines": str(tmp_path / "lines")}, "code": {"commands": {"steps": steps}}}}
    query_job, program_job = cluster.api.submit("SELECT 1"), cluster.api.json("POST", "/v1/jobs", program)["job"]
    for job in (query_job, program_job):
        final(list(cluster.api.watch(job)))
    spare = cluster.api.json("POST", "/v1/tokens", {"user": "spare", "role": "analyst"})["id"]
    stream = {"schema": "at TIMESTAMP", "time": "at", "lateness": "1s", "partitions": 1}
    stream_id = cluster.api.json("PUT", "/v1/streams/pings", stream)["id"]
    expected = [
        (["ingest", "administrator"], "POST", "/v1/streams/pings/records", {"at": "2027-01-04T12:00:00Z"}),
        (ROLES[1:], "GET", "/v1/streams/pings"),
        (ROLES[3:], "PUT", "/v1/streams/pings", stream),
        (ROLES[3:], "PATCH", "/v1/streams/pings", {"lateness": "1s"}),
        (ROLES[3:], "POST", "/v1/streams/pings/resumption"),
        (ROLES[3:], "PUT", f"/v1/streams/pings/recovery/{stream_id}"),
        (ROLES, "GET", "/v1/nodes"),
        (ROLES, "GET", "/metrics"),
        (ROLES[1:], "GET", "/v1/jobs"),
        (ROLES[1:], "GET", "/v1/tables"),
        (ROLES[1:], "GET", f"/v1/jobs/{query_job}/events"),
        (ROLES[1:], "POST", "/v1/jobs", {"sql": "SELECT 1"}),
        (ROLES[1:], "POST", "/v1/explain", {"sql": "SELECT 1"}),
        (ROLES[2:], "POST", "/v1/jobs", program),
        (ROLES[2:], "GET", f"/v1/jobs/{program_job}/events"),
        (ROLES[2:], "GET", f"/v1/jobs/{program_job}/log"),
        (ROLES[3:], "DELETE", f"/v1/jobs/{query_job}"),
        (ROLES[3:], "PUT", "/v1/tables/again", {"path": str(endless_tables["endless"].path), "sample": "off"}),
        (ROLES[1:], "POST", "/v1/jobs", {"sql": "DROP VIEW IF EXISTS nothing"}),
        (ROLES[3:], "GET", "/v1/tokens"),
        (ROLES[3:], "POST", "/v1/tokens", {"user": "mallory", "role": "administrator"}),
        (ROLES[3:], "DELETE", f"/v1/tokens/{spare}"),
    ]
    for role in ROLES:
        user = new_user(cluster, role)
        for allowed, *request in expected:
            assert status(user.text, *request) == (200 if role in allowed else 403), (role, request)
        for allowed, job in [(ROLES[1:], query_job), (ROLES[2:], program_job)]:
            assert status(user.result, job) == (200 if role in allowed else 403), (role, job)


def test_a_job_is_its_users_to_cancel_with_any_of_their_tokens(cluster):
    ana, also_ana, ben = (new_user(cluster, "programmer", name) for name in ("ana", "ana", "ben"))
    job = ana.submit(endless.SQL)
    assert status(ben.cancel, job) == 403
    next_estimate(ben.watch(job))
    also_ana.cancel(job)
    [listed] = [listed for listed in ben.json("GET", "/v1/jobs") if listed["job"] == job]
    assert (listed["user"], listed["state"]) == ("ana", "stopped")


def test_a_revocation_reaches_every_node_ends_open_streams_and_outlives_a_restart(cluster):
    user = new_user(cluster, name="leaver")
    job, at_each_node = user.submit(endless.SQL), [replace(node.api, token=user.token) for node in cluster.nodes]
    streams = [api.watch(job) for api in at_each_node]
    for stream in streams:
        next_estimate(stream)

    [line] = [line for line in cluster.run("token", "list").splitlines() if "leaver" in line]
    cluster.run("token", "revoke", line.split()[0])
    for stream, api in zip(streams, at_each_node, strict=True):
        assert all(event["type"] in ("estimate", "status") for event in stream)
        assert status(api.text, "GET", "/v1/nodes") == 401
    next_estimate(cluster.api.watch(job))
    cluster.api.cancel(job)

    cluster.down()
    cluster.up()
    assert status(user.text, "GET", "/v1/nodes") == 401


def test_no_token_is_stored_logged_or_given_to_a_node(cluster):
    user = new_user(cluster)
    final(user.run("SELECT count(*) FROM endless"))
    files = [path for path in found_below(cluster.folder.parent, "*") if path.is_file() and path.name != "cluster.json"]
    processes = [f"/proc/{node.pid}/{part}" for node in cluster.nodes for part in ("cmdline", "environ")]
    for path in files + processes:
        try:
            with open(path, "rb") as file:
                content = file.read()
        except FileNotFoundError:
            continue
        assert not any(api.token.encode() in content for api in (user, cluster.api)), path


def test_a_key_belongs_to_one_user_and_one_request(cluster):
    ana, ben, key = new_user(cluster), new_user(cluster), str(uuid4())
    job = ana.submit("SELECT 1", idempotency_key=key, maps=1)
    assert ben.submit("SELECT 1", idempotency_key=key, maps=1) != job
    assert ana.json("POST", "/v1/jobs", {"maps": 1, "sql": "SELECT 1"}, {"Idempotency-Key": key})["job"] == job
    for sql, options in [("SELECT 2", {"maps": 1}), ("SELECT 1", {"maps": 2}), ("SELEKT", {})]:
        with pytest.raises(RefusedError, match=r"409.*Idempotency-Key"):
            ana.submit(sql, idempotency_key=key, **options)


def test_a_few_hundred_at_once_with_one_token_are_all_served(cluster):
    user = new_user(cluster)
    with ThreadPoolExecutor(300) as pool:
        answers = pool.map(lambda number: final(user.run(f"SELECT {number} AS n"))["rows"], range(300))
        assert list(answers) == [[{"n": number}] for number in range(300)]


def test_a_request_that_is_too_large_is_refused_before_it_is_sent(cluster):
    for api, size in [(new_user(cluster), 3 << 20), (cluster.api, 1 << 40)]:
        assert status(api.text, "POST", "/v1/jobs", None, {"Content-Length": str(size)}) == 413


def test_unauthenticated_clients_who_hold_connections_open_keep_no_one_out(cluster):
    raise_open_file_limit()
    url, known = urlsplit(cluster.api.url), cluster.api.watch(job := cluster.api.submit(endless.SQL))
    next_estimate(known)
    with ExitStack() as stack:
        strangers = [stack.enter_context(socket.create_connection((url.hostname, url.port))) for _ in range(2100)]
        strangers[0].settimeout(60)
        assert strangers[0].recv(1) == b""
        cluster.api.cancel(job)
    assert list(known)[-1]["type"] == "stopped"


def test_one_user_cannot_take_all_the_job_slots(firstlight, tmp_path, endless_tables):
    (tmp_path / "node.toml").write_text("max-jobs = 4")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory="1GiB") as cluster:
        cluster.down()
        firstlight.run("cluster", "up", "--dir", cluster.folder, "--", "--config", tmp_path / "node.toml")
        cluster.add_tables(endless_tables)
        ana, ben, cy = (new_user(cluster) for _ in range(3))
        first, _ = ana.submit(endless.SQL), ana.submit(endless.SQL)
        assert status(ana.submit, endless.SQL) == 429
        ben.submit(endless.SQL), ben.submit(endless.SQL)
        wait_until(lambda: status(cy.submit, "SELEKT") == 429, "the node has counted all four")
        ana.cancel(first)
        wait_until(lambda: status(cy.submit, "SELECT 1") == 200, "there is room again")
