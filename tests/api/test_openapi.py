"""The OpenAPI description that nodes serve, checked against their router and their real replies."""

import itertools
import json
import re
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import jsonschema
import openapi_spec_validator
import pytest

from support import endless, streams
from support.api import ARROW_STREAM, Api, lines_of
from support.cluster import Cluster, running_cluster

METHODS = ["get", "post", "put", "delete", "patch"]
ROLES = ["ingest", "analyst", "programmer", "administrator"]


@pytest.fixture
def cluster(firstlight, tmp_path) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path, nodes=2, threads=2, memory="1GiB") as cluster:
        yield cluster


def operations(description: dict) -> set[tuple[str, str]]:
    return {(method, path) for path, item in description["paths"].items() for method in item}


def closed(schema, is_whole: bool = False):
    """The schema, changed to refuse undescribed fields. Only a whole value's schema can do so, not one of its parts."""
    if isinstance(schema, list):
        return [closed(part) for part in schema]
    if not isinstance(schema, dict):
        return schema
    inner = {word: closed(part, word == "items") for word, part in schema.items()}
    if "properties" in schema:
        inner["properties"] = {name: closed(part, True) for name, part in schema["properties"].items()}
    is_described = is_whole and schema.keys() & {"$ref", "properties", "allOf", "oneOf"}
    return inner | ({"unevaluatedProperties": False} if is_described else {})


class Checked:
    """A client that validates each request and reply against the description."""

    def __init__(self, api: Api):
        self.api, self.description = api, api.json("GET", "/v1/openapi.json")
        self.components, self.used = closed(self.description["components"]), set()

    def check(self, value, content: dict):
        jsonschema.Draft202012Validator(closed(content["schema"], True) | {"components": self.components}).validate(
            value
        )
        return value

    def stream(self, method: str, path: str, body=None, query: str = "", **names) -> Iterator:
        operation = self.description["paths"][path][method]
        given = set(names) | set(re.findall(r"(\w+)=", query))
        assert given <= {parameter["name"] for parameter in operation.get("parameters", [])}
        if body is not None:
            self.check(body, *operation["requestBody"]["content"].values())
        with closing(self.api.connect()) as connection:
            headers = {"Authorization": f"Bearer {self.api.token}"}
            connection.request(method.upper(), path.format(**names) + query, body and json.dumps(body), headers)
            reply = connection.getresponse()
            described = operation["responses"][str(reply.status) if reply.status < 300 else "default"]
            self.used |= {(method, path)} if reply.status < 300 else set()
            if not (kind := reply.getheader("Content-Type", "").split(";")[0]):
                assert "content" not in described
            elif kind == ARROW_STREAM:
                assert kind in described["content"]
            elif kind == "application/x-ndjson":
                yield from (self.check(json.loads(line), described["content"][kind]) for line in lines_of(reply))
            else:
                text = reply.read().decode()
                yield self.check(json.loads(text) if kind == "application/json" else text, described["content"][kind])

    def __call__(self, *arguments, **options):
        """Sends a request and returns the reply, or the last event of a streamed reply."""
        return [None, *self.stream(*arguments, **options)][-1]


def test_it_is_valid_and_has_just_the_routes_and_roles_of_the_router(cluster):
    description = cluster.api.json("GET", "/v1/openapi.json")
    openapi_spec_validator.validate(description)

    def status(token: str | None, method: str, path: str) -> int:
        with closing(cluster.api.connect()) as connection:
            connection.request(
                method.upper(), path.format(job="0", name="no", id="0"), headers={"Authorization": f"Bearer {token}"}
            )
            reply = connection.getresponse()
            assert b"no such path" not in reply.read()
            return reply.status

    tokens = {role: cluster.api.json("POST", "/v1/tokens", {"user": "ada", "role": role})["token"] for role in ROLES}
    for path, method in itertools.product(description["paths"], METHODS):
        operation = description["paths"][path].get(method)
        assert (status(cluster.api.token, method, path) == 405) == (operation is None), (method, path)
        if operation:
            assert (status(None, method, path) == 401) == ("security" in operation), (method, path)
            allowed = [role for role in ROLES if status(tokens[role], method, path) != 403]
            assert allowed[0] == (operation.get("security", [{"token": []}])[0]["token"] or ROLES)[0], (method, path)

    guide = (Path(__file__).parents[2] / "docs/api.md").read_text()
    listed = {(method.lower(), path) for method, path in re.findall(r"`(GET|POST|PUT|PATCH|DELETE) (/[\w/.]+)", guide)}
    in_capitals = {(how, re.sub(r"{(\w+)}", lambda it: it[1].upper(), path)) for how, path in operations(description)}
    assert listed == in_capitals


def test_every_request_and_every_kind_of_event_fits_it(cluster, endless_tables, tmp_path):
    ask, seen = Checked(cluster.api), set()

    def follow_until(kind: str, job: str) -> None:
        for event in ask.stream("get", "/v1/jobs/{job}/events", query="?after=0", job=job):
            seen.add(event["type"])
            if event["type"] == kind:
                return
        raise AssertionError(f"there was no {kind}")

    ask("put", "/v1/tables/{name}", {"path": str(endless_tables["endless"].path)}, name="endless")
    ask("post", "/v1/explain", {"sql": endless.SQL})
    job = ask("post", "/v1/jobs", {"sql": endless.SQL, "every": "100ms"})["job"]
    follow_until("estimate", job)
    ask("get", "/v1/jobs/{job}", job=job)
    ask("delete", "/v1/jobs/{job}", job=job)
    follow_until("stopped", job)
    follow_until("error", ask("post", "/v1/jobs", {"sql": "SELECT max(1 // (id - id)) FROM endless"})["job"])
    assert "Syntax error" in ask("post", "/v1/jobs", {"sql": "SELECT ("})["message"]

    (tmp_path / "lines").write_text("a\n")
    (tmp_path / "tiny.csv").write_text("n\n1\n")
    ask("put", "/v1/tables/{name}", {"path": str(tmp_path / "tiny.csv"), "schema": "n INTEGER"}, name="tiny")
    ask("post", "/v1/jobs", {"sql": "SELECT sum(n) FROM tiny", "receipt": True}, "?follow=true")
    sampled = {"path": str(tmp_path / "tiny.csv"), "sample": "1/2", "sample_seed": 7}
    ask("put", "/v1/tables/{name}", sampled, name="sampled")
    assert ask("get", "/v1/tables/{name}", name="sampled")["sample"]["seed"] == 7
    ask("post", "/v1/tables/{name}/sample", name="sampled")
    ask("delete", "/v1/tables/{name}", name="sampled")
    ask("put", "/v1/tables/{name}/file", {"file_name": "one.csv", "content": "bgoxCg=="}, name="uploaded")
    ask("get", "/v1/names/{name}", name="uploaded")
    ask("post", "/v1/jobs", {"sql": "CREATE VIEW shared AS FROM tiny"}, "?follow=true")
    steps = [{"mapper": "echo reporter:counter:g,n,1 >&2; cat", "reducer": "cat"}]
    program = {"input": {"lines": str(tmp_path / "lines")}, "code": {"commands": {"steps": steps, "timeout": "1m"}}}
    last = ask("post", "/v1/jobs", {"program": program}, "?follow=true")
    assert (last["type"], last["counters"]) == ("final", {"g": {"n": 1}})
    ask("get", "/v1/jobs/{job}/log", job=last["job"])
    ask("get", "/v1/jobs/{job}/result", job=last["job"])

    definition = {"schema": streams.SCHEMA, "time": "scan_time", "lateness": "1s", "partitions": 1, "idle": "1s"}
    ask("put", "/v1/streams/{name}", definition, name="scans")
    sql = "SELECT count(*) AS n FROM TUMBLE(scans, scan_time, INTERVAL '1 second')"
    job = ask("post", "/v1/jobs", {"sql": sql, "since": "start"})["job"]
    assert ask("post", "/v1/streams/{name}/records", {"scan_time": "never"}, name="scans")["rejected"]
    for at_s in (time.time() + 1, time.time() + 50):
        ask("post", "/v1/streams/{name}/records", streams.scan(1, at_s), name="scans")
    follow_until("window", job)
    follow_until("provisional", job)
    assert re.search(r"running, \d+ windows? published", cluster.run("progress", job))
    stream = ask("get", "/v1/streams/{name}", name="scans")
    ask("put", "/v1/streams/{name}/recovery/{id}", name="scans", id=stream["id"])
    ask("get", "/v1/streams/{name}/columns", name="scans")
    ask("patch", "/v1/streams/{name}", {"add_columns": "bay INTEGER", "retention": "30days"}, name="scans")
    assert ask("post", "/v1/streams/{name}/resumption", name="scans") == {"lost": []}
    hook = {"webhook": f"{cluster.api.url}/healthz"}
    ask("post", "/v1/destinations", hook)
    ask("put", "/v1/sinks/{name}", {"query": job, "to": hook, "after": 1, "only_with_rows": True}, name="out")
    ask("get", "/v1/sinks/{name}", name="out")
    for listing in ("jobs", "tables", "streams", "sinks", "destinations", "tokens", "me", "openapi.json"):
        assert ask("get", f"/v1/{listing}")
    ask("delete", "/v1/jobs/{job}", job=job)
    ask("delete", "/v1/sinks/{name}", name="out")
    ask("delete", "/v1/destinations", hook)
    ask("delete", "/v1/streams/{name}", name="scans")

    ask("delete", "/v1/tokens/{id}", id=ask("post", "/v1/tokens", {"user": "ada", "role": "analyst"})["id"])
    for path in ("/metrics", "/healthz", "/readyz"):
        ask("get", path)
    assert ask("get", "/v1/nodes", query="?load=true")
    ask("post", "/v1/nodes/{name}/drain", name=cluster.nodes[1].id)
    assert ask.used == operations(ask.description)
    assert seen >= {"started", "estimate", "stopped", "error", "window", "provisional"}

    with pytest.raises(jsonschema.ValidationError):
        ask.check(last | {"stats": last["stats"] | {"new": 1}}, {"schema": {"$ref": "#/components/schemas/Event_Rows"}})
