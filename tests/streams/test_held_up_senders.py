"""A load of old records, in order and with no pause of its own, is on time whatever holds its sender up.

Each stream is given an `idle`, since by default even true silence would make no old record late.
"""

import json
import select
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit

import pytest

import firstlight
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
        create(api, partitions=2, idle="5s")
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
        create(api, partitions=2, idle="5s")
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


@pytest.mark.parametrize("client", ["command", "python"])
def test_a_sender_does_not_spend_a_second_on_each_frozen_node(tmp_path, client):
    """The sender's list begins with sixteen addresses that lead to the node, until they all freeze."""
    with Nodes(tmp_path) as nodes, ExitStack() as stack:
        api, is_frozen = nodes.start("a"), threading.Event()
        urls = ",".join([*(stack.enter_context(freezing_relay(api, is_frozen)) for _ in range(16)), api.url])
        create(api, partitions=2, idle="10s")

        def batches() -> Iterator[list[dict]]:
            for number in range(8):
                wait_until(lambda sent=10 * number: sum(status(api)["records"].values()) == sent, "all are sequenced")
                if number == 5:
                    is_frozen.set()
                yield batch(number)

        if client == "python":
            db = firstlight.connect(urls, api.token)
            for records in batches():
                db.send("scans", records)
        else:
            command = nodes.firstlight.command("stream", "send", "scans", cluster=urls)
            with subprocess.Popen(
                command, env=nodes.firstlight.environment(), stdin=subprocess.PIPE, text=True
            ) as sender:
                for records in batches():
                    print(*map(json.dumps, records), sep="\n", file=sender.stdin, flush=True)
            assert sender.returncode == 0
        assert_all_on_time(api, 80)


@contextmanager
def freezing_relay(api: Api, is_frozen: threading.Event) -> Iterator[str]:
    """The URL of a relay to a node. Once frozen, it still takes connections and bytes, and passes nothing on."""
    node = urlsplit(api.url)

    class Relay(BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection((node.hostname, node.port)) as onward:
                other = {self.request: onward, onward: self.request}
                while piece := (source := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                    if not is_frozen.is_set():
                        other[source].sendall(piece)

    with ThreadingTCPServer(("127.0.0.1", 0), Relay) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
