"""Wrong clocks are outvoted by the whole cluster, also while it runs two builds."""

import time
from dataclasses import replace

import pytest

from support import streams
from support.binary import another_build
from support.machines import Nodes, wrong_clock
from support.processes import wait_until
from support.scans import answer, create, deliver, tabled


@pytest.mark.parametrize("case", ["upgraded", "control"])
def test_two_slow_clocks_of_five_change_nothing_when_their_nodes_are_upgraded_first(tmp_path, case):
    with Nodes(tmp_path) as nodes:
        api, _, _ = map(nodes.start, "abc")
        if case == "upgraded":
            build = another_build(api.json("GET", "/v1/nodes")[0]["build"], tmp_path)
            nodes.firstlight = replace(nodes.firstlight, path=build.path)
        # The shared store's clock is right too.
        slow = [nodes.start(name, wrong_clock("-5m") | {"NO_FAKE_STAT": "1"}) for name in "de"]
        (tmp_path / "other-build").unlink(missing_ok=True)
        wait_until(lambda: all(len(it.json("GET", "/v1/nodes")) == 5 for it in slow), "both know every node")
        create(api, "10m", partitions=1)
        for number, node in enumerate(slow):
            deliver(node, [streams.scan(number, time.time())], str(number))
        wait_until(lambda: tabled(api) == 2, "the table has both records")
        found = answer(api, "SELECT _timing FROM scans")
        assert found == [{"_timing": "on_time"}] * 2, found
