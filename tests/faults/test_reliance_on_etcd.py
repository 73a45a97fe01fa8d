"""What users saved outlives etcd, strangers cannot load it, and a node that cannot reach it serves no revoked token."""

import re
from dataclasses import replace

import pytest

from faults.test_revoked_tokens import Link
from support.api import Api, RefusedError
from support.bugs import control
from support.etcd import running_etcd
from support.machines import Nodes
from support.refusable import trigger
from support.scans import answer, within


@pytest.fixture
def etcd(tmp_path):
    with running_etcd(tmp_path / "etcd") as etcd:
        yield etcd


@trigger("etcd-lost")
@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_what_was_saved_keeps_its_name(tmp_path, etcd, kind, triggered):
    with Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        assert nodes.start("a").run(f"CREATE {kind} goals AS SELECT 1 AS n")[-1]["type"] == "final"
        nodes.stop("a")
        if triggered:
            etcd.control("del", "", "--from-key")
        found = answer(nodes.start("a"), "FROM goals")
        assert found == [{"n": 1}], found


@pytest.mark.parametrize("path", [control("/healthz"), "/readyz"])
def test_a_caller_with_no_token_cannot_load_etcd(tmp_path, etcd, path):
    def reads() -> float:
        metrics = Api(etcd.members[0].url, None).text("GET", "/metrics")
        return float(re.search(r'grpc_server_started_total\{grpc_method="Range".*\} (\S+)', metrics)[1])

    def cost_of_a_burst() -> float:
        before = reads()
        for _ in range(100):
            stranger.text("GET", path)
        return reads() - before

    with Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        stranger = replace(nodes.start("a"), token=None)
        # The node's own upkeep reads too, so the quietest burst is judged.
        least = min(cost_of_a_burst() for _ in range(5))
        assert least < 100, f"each burst of 100 requests cost {least} reads or more"


@trigger("cut-off")
def test_no_node_serves_a_revoked_token(tmp_path, etcd, triggered):
    def is_refused() -> bool:
        try:
            return not api.json("GET", "/v1/nodes")
        except RefusedError:
            return True

    link = Link(int(etcd.endpoints.rsplit(":", 1)[1]))
    with link.listener, Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        healthy = nodes.start("a")
        made = healthy.json("POST", "/v1/tokens", {"user": "ana", "role": "analyst"})
        nodes.options["etcd"] = link.url
        api = replace(nodes.start("b"), token=made["token"])
        assert not is_refused()
        if triggered:
            link.cut()
        healthy.json("DELETE", f"/v1/tokens/{made['id']}")
        assert within(10, is_refused), "the node still serves the revoked token"
