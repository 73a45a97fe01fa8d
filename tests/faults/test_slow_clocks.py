"""One clock that falls behind must not keep fresh records out of their windows. A `control` leaves out the trigger."""

import os
import signal
import time
from collections import Counter
from contextlib import suppress

import pytest

from support import s3
from support.api import Api, RefusedError
from support.machines import Nodes, settable_clock, wrong_clock
from support.processes import freeze, wait_until
from support.scans import answer, create, deliver, tabled, within
from support.streams import post, scan

TRUE_STORE = {"NO_FAKE_STAT": "1"}


def assert_all_are_on_time(api: Api, records: int) -> None:
    assert within(30, lambda: tabled(api) == records)
    found = Counter(row["_timing"] for row in answer(api, "SELECT _timing FROM scans"))
    assert not found["future"], f"{found['future']} of {records} fresh records are future"
    assert found == Counter(on_time=records)


@pytest.mark.parametrize(
    "right_clocks",
    [
        pytest.param("a", id="two nodes"),
        pytest.param("ab", id="control"),
    ],
)
def test_one_clock_that_loses_time_makes_no_record_future(tmp_path, right_clocks):
    """A clock loses an eighth of each second. Records go to a node whose own clock is right, as is the store's."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api, *_ = [nodes.start(name) for name in right_clocks]
        set_offset(-1.5)
        nodes.start("slow", variables | TRUE_STORE)
        wait_until(lambda: len(api.json("GET", "/v1/nodes")) == len(nodes.running), "the nodes know each other")
        create(api, "1m", partitions=1, ahead="2s")
        began_s, sent = time.monotonic(), 0
        while (passed_s := time.monotonic() - began_s) < 23:
            set_offset(round(-1.5 - passed_s / 8, 3))
            deliver(api, [scan(sent, time.time())], str(sent))
            sent += 1
            time.sleep(0.2)
        assert_all_are_on_time(api, sent)


@pytest.mark.parametrize(
    "clocks_stop",
    [
        pytest.param(True, id="paused"),
        pytest.param(False, id="control"),
    ],
)
def test_a_machine_that_was_paused_with_its_clocks_makes_no_record_future(tmp_path, clocks_stop):
    """A hypervisor pauses one machine of three. Both its clocks go on from where they stood."""
    variables, set_offset = settable_clock(tmp_path / "clock")
    with Nodes(tmp_path) as nodes:
        api, _ = nodes.start("a"), nodes.start("b")
        create(api, "1m", partitions=1, ahead="3s")
        paused = nodes.start("paused", variables | TRUE_STORE | {"FAKETIME_DONT_FAKE_MONOTONIC": "0"})
        deliver(paused, [scan(0, time.time())], "0")
        freeze(pid := nodes.running["paused"].pid)
        time.sleep(6)
        set_offset(-6 if clocks_stop else 0)
        os.kill(pid, signal.SIGCONT)
        for number in range(1, 6):
            deliver(paused, [scan(number, time.time())], str(number))
        assert_all_are_on_time(api, 6)


@pytest.mark.parametrize(
    "sharing",
    [
        pytest.param(3, id="three"),
        pytest.param(2, id="control"),
    ],
)
def test_one_slow_clock_that_a_minority_of_nodes_share_makes_no_record_future(tmp_path, sharing):
    """Some of seven nodes are on one machine, whose clock is ten minutes slow. Records go to another machine."""
    with Nodes(tmp_path) as nodes:
        api, *_ = [nodes.start(f"right{number}") for number in range(7 - sharing)]
        for number in range(sharing):
            nodes.start(f"slow{number}", wrong_clock("-10m") | TRUE_STORE)
        wait_until(lambda: len(api.json("GET", "/v1/nodes")) == 7, "the nodes know each other")
        create(api, "1m", partitions=7)
        for number in range(40):
            deliver(api, [scan(number, time.time())], str(number))
        assert_all_are_on_time(api, 40)


@pytest.mark.parametrize(
    "offset_s",
    [
        -3600,
        pytest.param(-600, id="control"),
    ],
)
def test_a_slow_clock_that_the_store_cannot_correct_makes_no_record_future(tmp_path, offset_s):
    """S3 refuses a node whose clock is over 15 minutes out, so that node hears the time only from its one peer."""
    with s3.running_s3(tmp_path / "s3") as server, Nodes(tmp_path, store=f"{server.url}/store") as nodes:
        variables, set_offset = settable_clock(tmp_path / "clock")
        api, slow = nodes.start("a", server.variables), nodes.start("slow", server.variables | variables)
        set_offset(offset_s)
        create(api, "1m", partitions=1)
        acknowledged = 0
        for number in range(5):
            with suppress(RefusedError):
                acknowledged += post(slow, "scans", [scan(number, time.time())])["accepted"]
        set_offset(0)
        assert_all_are_on_time(api, acknowledged)
