"""A revoked token, and a mistyped store, change nothing."""

import time
from contextlib import ExitStack, suppress
from dataclasses import replace

import pytest

from faults.test_revoked_tokens import Link
from support.api import RefusedError
from support.etcd import running_etcd
from support.machines import Nodes
from support.operating import upload
from support.scans import PER_SECOND, answer, create
from support.webhook import running_webhook


@pytest.mark.parametrize("case", ["control", "upload", "drop a sink", "create a sink"])
def test_a_revoked_administrator_changes_nothing(tmp_path, case):
    """The token is revoked while the second node is cut off from etcd. The control drops the table instead."""
    with ExitStack() as stack:
        etcd, webhook = stack.enter_context(running_etcd(tmp_path / "etcd")), stack.enter_context(running_webhook())
        nodes = stack.enter_context(Nodes(tmp_path, etcd=etcd.endpoints))
        healthy, link = nodes.start("a"), Link(int(etcd.endpoints.rsplit(":", 1)[1]))
        stack.enter_context(link.listener)
        nodes.options["etcd"] = link.url
        other = nodes.start("b")
        ana = replace(healthy, token=healthy.json("POST", "/v1/tokens", {"user": "ana", "role": "analyst"})["token"])
        sink = {"query": "busy", "to": {"webhook": f"{webhook.url}/out"}}
        create(healthy)
        healthy.json("POST", "/v1/destinations", {"webhook": f"{webhook.url}/"})
        ana.submit(PER_SECOND, name="busy")
        ana.json("PUT", "/v1/sinks/pager", sink)
        upload(ana, "goals", b"n\n1\n")
        change = {
            "control": lambda api: api.text("DELETE", "/v1/tables/goals"),
            "upload": lambda api: upload(api, "goals", b"n\n666\n"),
            "drop a sink": lambda api: api.text("DELETE", "/v1/sinks/pager"),
            "create a sink": lambda api: api.json("PUT", "/v1/sinks/copy", sink),
        }[case]
        for heal in range(6):
            made = healthy.json("POST", "/v1/tokens", {"user": "leaver", "role": "administrator"})
            time.sleep(1.5)
            link.cut()
            healthy.json("DELETE", f"/v1/tokens/{made['id']}")
            time.sleep(1.5 + 0.03 * heal)
            link.is_up = True
            with suppress(RefusedError):
                change(replace(other, token=made["token"]))
        assert answer(healthy, "SELECT n FROM goals") == [{"n": 1}]
        assert [it["name"] for it in healthy.json("GET", "/v1/sinks")] == ["pager"]


@pytest.mark.parametrize("case", ["control", "mistyped"])
def test_a_node_with_a_wrong_store_does_not_start(tmp_path, case):
    """The control has the right spelling, and a folder that is not mounted."""
    with (
        running_etcd(tmp_path / "etcd") as etcd,
        Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "lake") as nodes,
    ):
        first = nodes.start("a")
        create(first)
        if case == "mistyped":
            nodes.options["store"] = tmp_path / "laek"
        else:
            nodes.stop("a")
            (tmp_path / "lake").rename(tmp_path / "not mounted")
        second = nodes.start("b")
        assert second is None, f"it is ready ({second.text('GET', '/readyz')}) and has the streams " + second.text(
            "GET", "/v1/streams"
        )
