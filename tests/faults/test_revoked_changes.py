"""No route and no statement changes anything for a revoked token, at a node whose watch has not heard of that."""

import base64
import json
import re
import socket
from contextlib import closing, suppress
from dataclasses import replace

import psycopg
import pytest

from faults.test_revoked_tokens import ADMINISTRATOR, Link
from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.etcd import running_etcd
from support.files import SMALL
from support.processes import wait_until
from support.scans import answer, create

STATEMENTS = [
    "CREATE TABLE made AS SELECT 1 AS n",
    "CREATE OR REPLACE TABLE goals AS SELECT 2 AS n",
    "CREATE TEMPORARY TABLE made AS SELECT 1 AS n",
    "CREATE VIEW made AS FROM goals",
    "ALTER TABLE goals RENAME TO made",
    "DROP TABLE goals",
    "DROP VIEW all_goals",
]


class DeafLink(Link):
    """A link to etcd that, once the node has been told of a token, withholds all further news from that watch."""

    #: What the token's key looks like in Base64, wherever in a group of three bytes it starts.
    KEYS = tuple(base64.b64encode(b"/tokens/"[skip:][:6]) for skip in range(3))
    is_armed = is_deaf = False

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        is_muted = False
        with suppress(OSError):
            while data := source.recv(1 << 16):
                is_news = self.is_armed and b'"events"' in data and any(key in data for key in self.KEYS)
                is_muted |= is_news and self.is_deaf
                if not is_muted:
                    sink.sendall(data)
                self.is_deaf |= is_news


@pytest.fixture
def leaver(tmp_path):
    """A cluster, an administrator's client, and a function that revokes that client's token."""
    with running_etcd(tmp_path / "etcd") as etcd:
        link = DeafLink(int(etcd.endpoints.rsplit(":", 1)[1]))
        with link.listener, running_cluster(Firstlight(), tmp_path, etcd=link.url, nodes=1, **SMALL) as cluster:
            cluster.sql("CREATE TABLE goals AS SELECT 1 AS n")
            cluster.sql("CREATE VIEW all_goals AS FROM goals")
            link.is_armed = True
            made = cluster.api.json("POST", "/v1/tokens", ADMINISTRATOR)
            wait_until(lambda: link.is_deaf, "the node has heard of the token")
            api = replace(cluster.api, token=made["token"])

            def revoke() -> None:
                # This leaves the node with a fresh confirmation.
                api.submit("SELECT 1")
                cluster.api.json("DELETE", f"/v1/tokens/{made['id']}")
                assert api.json("GET", "/v1/me"), "the node's watch must not have heard"

            yield cluster, api, revoke


def test_every_route_that_changes_something_refuses_a_revoked_token(leaver):
    _, api, revoke = leaver
    paths = api.json("GET", "/v1/openapi.json")["paths"]
    changes = {(method, path) for path in paths for method in paths[path] if method != "get"}
    changes.remove(("post", "/v1/explain"))
    revoke()

    def status(method: str, path: str, body: dict | None) -> int:
        try:
            api.text(method.upper(), re.sub(r"\{\w+\}", "goals", path), body)
        except RefusedError as refusal:
            return refusal.status
        return 200

    statuses = {(*change, body is None): status(*change, body) for change in changes for body in (None, {"a": 1})}
    assert set(statuses.values()) == {401}, statuses


def test_a_body_that_ends_after_the_revocation_changes_nothing(leaver):
    cluster, api, revoke = leaver
    body = json.dumps({"file_name": "goals.csv", "content": base64.b64encode(b"n\n2\n").decode()}).encode()
    with closing(api.connect()) as connection:
        headers = {"Authorization": f"Bearer {api.token}", "Content-Length": str(len(body))}
        connection.request("PUT", "/v1/tables/goals/file", body[:-1], headers)
        revoke()
        connection.send(body[-1:])
        assert connection.getresponse().status == 401
    assert answer(cluster.api, "FROM goals") == [{"n": 1}]


def test_no_statement_and_no_commit_of_an_open_session_changes_anything(leaver):
    cluster, api, revoke = leaver
    with psycopg.connect(cluster.nodes[0].postgres, password=api.token, autocommit=True) as session:
        session.execute("BEGIN")
        session.execute("CREATE OR REPLACE TABLE goals AS SELECT 3 AS n")
        revoke()
        for statement in ["COMMIT", *STATEMENTS]:
            with pytest.raises(psycopg.errors.InvalidPassword, match="revoked"):
                session.execute(statement)
    assert answer(cluster.api, "FROM all_goals") == [{"n": 1}]
    assert {table["name"] for table in cluster.api.json("GET", "/v1/tables")} == {"goals", "all_goals"}


def test_an_open_session_starts_no_job(leaver):
    cluster, api, revoke = leaver
    with psycopg.connect(cluster.nodes[0].postgres, password=api.token, autocommit=True) as session:
        revoke()
        with pytest.raises(psycopg.errors.InvalidPassword, match="revoked"):
            session.execute("SELECT sum(n) FROM goals")


@pytest.mark.parametrize("guard", ["revoked", "read-only"])
def test_no_change_passes_for_a_query(leaver, guard):
    cluster, api, revoke = leaver
    with psycopg.connect(cluster.nodes[0].postgres, password=api.token, autocommit=True) as session:
        if guard == "revoked":
            revoke()
        else:
            session.execute("SET default_transaction_read_only = on")
        for before in ("\N{NO-BREAK SPACE}", "\N{EM SPACE}", "public.", "pg_catalog."):
            with pytest.raises(psycopg.Error):
                session.execute(f"{before}CREATE OR REPLACE TABLE goals AS SELECT 2 AS n")
            assert answer(cluster.api, "FROM goals") == [{"n": 1}]


def test_the_sender_of_a_large_batch_is_told_that_its_token_cannot_be_confirmed(tmp_path):
    with running_etcd(tmp_path / "etcd") as etcd:
        link = Link(int(etcd.endpoints.rsplit(":", 1)[1]))
        with link.listener, running_cluster(Firstlight(), tmp_path, etcd=link.url, nodes=1, **SMALL) as cluster:
            create(cluster.api)
            sender = cluster.api.json("POST", "/v1/tokens", {"user": "scanner", "role": "ingest"})
            api = replace(cluster.api, token=sender["token"])
            api.json("GET", "/v1/me")
            cluster.sql("SELECT 1")
            link.cut()
            with pytest.raises(RefusedError) as refusal:
                api.json("POST", "/v1/streams/scans/records", b'{"depot": "%s"}\n' % (b"D" * 1000) * 12_000)
            link.is_up = True
            assert refusal.value.status == 503
