"""A refusal that will last is told from a busy store, and a revoked key from a forbidden object."""

import pytest

from support.faulty_s3 import faulty_s3
from support.machines import Nodes
from support.s3 import running_s3, variables


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with running_s3(tmp_path_factory.mktemp("s3")) as server:
        yield server


def test_an_output_fails_if_a_stale_lock_cannot_be_replaced(tmp_path, server):
    server.write("out/.report.lock", f"{server.url}/out/.report.0123456789abcdef".encode())
    with faulty_s3(server.port) as proxy, Nodes(tmp_path, allow_output=f"{server.url}/out") as nodes:
        proxy.refuses = lambda headers: (501, "NotImplemented") if "If-Match" in headers and is_lock(headers) else None
        api = nodes.start("a", variables(f"http://127.0.0.1:{proxy.port}"))
        done = nodes.firstlight.attempt("sql", "SELECT 1 AS n", output=f"{server.url}/out/report", cluster=api.url)
        assert "refuses If-Match" in done.stderr


def is_lock(headers) -> bool:
    """A conditional read has no body."""
    return int(headers.get("Content-Length", 0)) > 0


def test_another_node_serves_an_output_once_a_head_has_met_a_revoked_key(tmp_path, server):
    server.write("t/a.csv", b"n\n1\n")
    with faulty_s3(server.port) as proxy, Nodes(tmp_path, allow_output=f"{server.url}/out") as nodes:
        sound = nodes.start("a", server.variables)
        lapsing = nodes.start("b", variables(f"http://127.0.0.1:{proxy.port}"))
        lapsing.json("PUT", "/v1/tables/t", {"path": f"{server.url}/t", "sample": "off"})
        proxy.refuses = lambda _: (403, "InvalidAccessKeyId")
        output = f"{server.url}/out/served"
        nodes.firstlight.run("sql", "SELECT 1 AS n", output=output, cluster=f"{lapsing.url},{sound.url}")
        assert any(name.endswith("_SUCCESS") for name in server.list("out/served"))
