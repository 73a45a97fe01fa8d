"""A machine is paused with both its clocks, while a stream is dropped and created again."""

import http.client
import json
import os
import signal
import time
from contextlib import closing

from support.etcd import running_etcd
from support.machines import Nodes, settable_clock
from support.processes import freeze
from support.scans import create, deliver, tabled, within
from support.streams import scan


def test_no_batch_is_acknowledged_for_the_stream_that_had_the_name_before(tmp_path):
    variables, set_offset = settable_clock(tmp_path / "clock")
    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        api, _ = nodes.start("a"), nodes.start("b")
        paused = nodes.start("paused", variables | {"NO_FAKE_STAT": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "0"})
        create(api, "1h", partitions=1)
        (former_log,) = tmp_path.glob("shared/log/*")
        deliver(paused, [scan(0, time.time())], "")
        freeze(pid := nodes.running["paused"].pid)
        paused_s = time.monotonic()
        api.text("DELETE", "/v1/streams/scans")
        create(api, "1h", partitions=1)

        with closing(http.client.HTTPConnection(paused.url.removeprefix("http://"), timeout=120)) as connection:
            headers = {"Authorization": f"Bearer {paused.token}"}
            connection.request("POST", "/v1/streams/scans/records", json.dumps(scan(1, time.time())), headers)
            set_offset(round(paused_s - time.monotonic(), 3))
            os.kill(pid, signal.SIGCONT)
            reply = connection.getresponse().status
        assert reply != 200 or within(60, lambda: tabled(api) == 1), "a batch got 200, and is in no table"
        # The node may have woken too slowly to use its lease. Then only this shows that it could have done no harm.
        assert not former_log.exists()
