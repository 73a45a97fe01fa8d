"""One stream, `scans`, driven through one node's API. Waits end quietly, so that a test can say what it found."""

import json
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from support import streams
from support.api import Api, RefusedError

PER_SECOND = "SELECT count(*) AS n FROM TUMBLE(scans, scan_time, INTERVAL '1 second')"


def create(api: Api, lateness: str = "2s", **more) -> None:
    api.json("PUT", "/v1/streams/scans", {"schema": streams.SCHEMA, "time": "scan_time", "lateness": lateness} | more)


def status(api: Api) -> dict:
    return api.json("GET", "/v1/streams/scans")


def deliver(api: Api, rows: list, key: str) -> None:
    """Sends a batch until it is acknowledged, as the documents tell a sender to."""
    assert streams.reply_status(api, "scans", rows, key) == 200


def within(seconds: float, condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def tabled(api: Api) -> int:
    now = status(api)
    return sum(now["records"].values()) - sum(partition["untabled_records"] for partition in now["partitions"])


def answer(api: Api, sql: str) -> list[dict] | str:
    """A query's rows, or else the message with which it was refused or failed."""
    try:
        last = api.run(sql)[-1]
    except RefusedError as refusal:
        return refusal.body
    return last["rows"] if last["type"] == "final" else last["message"]


def windows(api: Api, job: str, wanted: int, seconds: float = 20) -> tuple[list[dict], str | None]:
    """Up to `wanted` of a job's windows, and the error that ended them, if one did."""
    found, deadline = [], time.monotonic() + seconds
    with suppress(TimeoutError), replace(api, silence_s=seconds).open("GET", f"/v1/jobs/{job}/events") as reply:
        # Keep-alives come even from a job that is stuck, and each is a chance to look at the clock.
        rest = b""
        while len(found) < wanted and time.monotonic() < deadline and (piece := reply.read1(1 << 20)):
            *lines, rest = (rest + piece).split(b"\n")
            for event in map(json.loads, filter(bytes.strip, lines)):
                found += [event] * (event["type"] == "window")
                if event["type"] == "error":
                    return found, event["message"]
    return found[:wanted], None
