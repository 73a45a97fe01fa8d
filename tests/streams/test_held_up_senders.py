"""A load of old records, in order and with no pause of its own, is on time whatever holds its sender up."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from support import streams
from support.api import Api, RefusedError
from support.machines import Nodes
from support.processes import wait_until
from support.scans import create, deliver, status, tabled, within

START_S = 1_700_000_000
RECORDS = "/v1/streams/scans/records"


def batch(number: int) -> list[dict]:
    return [streams.scan(it, START_S + it / 10) for it in range(number * 10, (number + 1) * 10)]


def assert_all_on_time(api: Api, records: int) -> None:
    wait_until(lambda: tabled(api) >= records, "the table has every record")
    assert status(api)["records"] == {"on_time": records, "late": 0, "future": 0, "rejected": 0}


def test_a_batch_that_is_still_arriving_is_not_silence(tmp_path):
    body = "\n".join(map(json.dumps, batch(5))).encode()

    def trickle() -> Iterator[bytes]:
        for start in range(0, len(body), 20):
            time.sleep(10 * 20 / len(body))
            yield body[start : start + 20]

    with Nodes(tmp_path) as nodes:
        api = nodes.start("a")
        create(api, partitions=2)
        for number in range(5):
            deliver(api, batch(number), str(number))
        with closing(api.connect()) as slow:
            headers = {"Authorization": f"Bearer {api.token}", "Content-Length": str(len(body))}
            slow.request("POST", RECORDS, trickle(), headers)
            assert slow.getresponse().status == 200
        assert_all_on_time(api, 60)
        streams.wait_for_watermark(api, "scans")


def test_neither_a_stalled_upload_nor_empty_batches_hold_a_window_open(tmp_path):
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a")
        create(api, partitions=1, idle="2s")
        deliver(api, batch(0), "0")
        with closing(api.connect()) as stalled:
            stalled.request("POST", RECORDS, b"{", {"Authorization": f"Bearer {api.token}", "Content-Length": "100"})
            began_s = time.time()
            # The node gives up on the body after 30 s.
            assert within(25, lambda: streams.post(api, "scans", []) and streams.watermark_s(api, "scans") > began_s)


def test_the_refusals_after_a_long_freeze_are_not_silence(tmp_path):
    library, slept = tmp_path / "suspend.so", tmp_path / "slept"
    source = Path(__file__).parents[1] / "faults" / "suspend.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    with Nodes(tmp_path) as nodes:
        api = nodes.start("a", {"LD_PRELOAD": str(library), "HAS_SLEPT": str(slept)})
        create(api, partitions=2)
        for number in range(5):
            deliver(api, batch(number), str(number))
        slept.touch()

        def is_accepted() -> bool:
            with suppress(RefusedError):
                return streams.post(api, "scans", batch(5), "5")["accepted"] == 10
            return False

        assert not is_accepted()
        assert within(60, is_accepted)
        assert_all_on_time(api, 60)
