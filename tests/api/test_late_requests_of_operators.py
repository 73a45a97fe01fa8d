"""An operator's request that arrives late, as a retry or a hedge may, touches nothing newer than what it meant."""

import pytest

from support.api import RefusedError
from support.machines import Nodes
from support.processes import wait_until


def test_a_late_copy_of_an_add_does_not_bring_back_its_table(tmp_path):
    (file := tmp_path / "t.csv").write_text("n\n1\n")
    table = {"path": str(file)}
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a")
        added = api.json("PUT", "/v1/tables/t?attempt=7", table)
        assert api.json("PUT", "/v1/tables/t?attempt=7", table)["id"] == added["id"]
        nodes.firstlight.run("table", "drop", "t", cluster=api.url)
        with pytest.raises(RefusedError, match="dropped since"):
            api.json("PUT", "/v1/tables/t?attempt=7", table)
        assert api.json("GET", "/v1/tables") == []
        assert api.json("PUT", "/v1/tables/t?attempt=8", table)["name"] == "t"


def test_a_late_drain_spares_the_node_that_has_started_since(tmp_path):
    with Nodes(tmp_path) as nodes:
        api, _ = nodes.start("a"), nodes.start("b")

        def incarnations() -> list[int]:
            return [node["incarnation"] for node in api.json("GET", "/v1/nodes") if node["id"] == "b"]

        [first] = wait_until(incarnations, "b is listed")
        nodes.firstlight.run("drain", "b", cluster=api.url)
        nodes.stop("b")
        nodes.start("b")
        wait_until(lambda: incarnations() not in ([], [first]), "b is listed again")
        with pytest.raises(RefusedError, match="started again"):
            api.json("POST", f"/v1/nodes/b/drain?incarnation={first}")
        assert not any(node["draining"] for node in api.json("GET", "/v1/nodes"))
