"""The disk of a cluster on the embedded stores is saturated, while clients keep giving up and asking again."""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from support.api import Api
from support.live_stream import SECONDS, eventually, record, send, stream, windows
from support.windows import REQUEST_ERRORS

CLIENTS, SATURATED_S, SYNC_MS = 32, 12, 200
#: The stores allow 132 calls at once, and the runtime 512. An idle node's threads depend on its cores.
ADDED_THREADS_MAX = 180


def ask_impatiently(api: Api, until_s: float) -> None:
    while time.monotonic() < until_s:
        for path, body in [("streams/s/records", json.dumps(record(0)).encode()), ("jobs", {"sql": "FROM s"})]:
            with suppress(*REQUEST_ERRORS):
                replace(api, silence_s=0.2).text("POST", f"/v1/{path}", body)
        time.sleep(0.05)


def test_threads_stay_bounded_and_the_node_recovers(tmp_path, monkeypatch):
    library, delay = tmp_path / "slow_syncs.so", tmp_path / "delay"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("slow_syncs.c"), "-o", library], check=True)
    delay.touch()
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("SYNC_DELAY", str(delay))
    with stream(tmp_path, "5s", {"nodes": 1}, partitions=2, idle="1s") as cluster:
        job, threads = cluster.api.submit(f"SELECT id FROM {SECONDS}"), []
        idle_threads = len(os.listdir(tasks := f"/proc/{cluster.nodes[0].pid}/task"))
        os.truncate(delay, SYNC_MS)
        until_s = time.monotonic() + SATURATED_S
        with ThreadPoolExecutor(CLIENTS) as clients:
            asking = clients.map(ask_impatiently, [cluster.api] * CLIENTS, [until_s] * CLIENTS)
            while time.monotonic() < until_s:
                threads.append(len(os.listdir(tasks)))
                time.sleep(0.5)
            list(asking)
        os.truncate(delay, 0)
        assert max(threads) - idle_threads < ADDED_THREADS_MAX, threads

        def is_publishing() -> bool:
            send(cluster, record(time.time(), 7))
            return any({"id": 7} in window["rows"] for window in windows(cluster, job))

        assert eventually(is_publishing, 40)
