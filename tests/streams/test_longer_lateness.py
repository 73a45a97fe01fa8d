"""A longer lateness makes no record of a load late. A case named `control` has that lateness from the start."""

import time

import pytest

from support import streams
from support.api import Api
from support.machines import Nodes
from support.processes import wait_until
from support.scans import create, deliver, status, tabled, within

CASES = [pytest.param("10s", id="altered"), pytest.param("1h", id="control")]


def load(api: Api, start_s: float, batches: range) -> None:
    """Sends records in order, one for each second."""
    for batch in batches:
        deliver(api, [streams.scan(it, start_s + it) for it in range(10 * batch, 10 * batch + 10)], str(batch))


def begin_load_and_lengthen(api: Api, lateness: str, start_s: float) -> None:
    create(api, lateness, partitions=1)
    load(api, start_s, range(5))
    wait_until(lambda: tabled(api) == 50, "the table has the first half")
    api.json("PATCH", "/v1/streams/scans", {"lateness": "1h"})


def assert_the_rest_is_on_time(api: Api, start_s: float, records: int) -> None:
    load(api, start_s, range(5, 10))
    wait_until(lambda: tabled(api) == records, "the table has every record")
    late = status(api)["records"]["late"]
    assert late == 0, f"{late} records of the load are late"


@pytest.mark.parametrize("lateness", CASES)
def test_a_load_may_still_pause_after_the_lateness_is_lengthened(tmp_path, lateness):
    """Records of 90 minutes ago allow a pause of that long by the old lateness, and of 30 minutes by the new."""
    with Nodes(tmp_path) as nodes:
        api, start_s = nodes.start("a"), time.time() - 90 * 60
        begin_load_and_lengthen(api, lateness, start_s)
        within(10, lambda: streams.watermark_s(api, "scans") > start_s + 100)
        assert_the_rest_is_on_time(api, start_s, 100)


@pytest.mark.parametrize("lateness", CASES)
def test_one_misdated_record_changes_nothing_after_the_lateness_is_lengthened(tmp_path, lateness):
    with Nodes(tmp_path) as nodes:
        api, start_s = nodes.start("a"), time.time() - 24 * 3600
        begin_load_and_lengthen(api, lateness, start_s)
        deliver(api, [streams.scan(-1, start_s + 2 * 3600)], "misdated")
        wait_until(lambda: tabled(api) == 51, "the table has the misdated record")
        assert_the_rest_is_on_time(api, start_s, 101)
