"""Reads a live stream's windows and counts, and fills a topic for it."""

import json
import time
from contextlib import suppress
from dataclasses import replace
from datetime import datetime

from support import streams

ALERT = """SELECT window_start, count(*) AS n FROM TUMBLE(s, ts, INTERVAL '{}', empty_windows => true)
           GROUP BY window_start"""


def events(cluster, job, seconds, until=lambda found: False) -> list[dict]:
    """A job's windows and its error, for so long or `until` those suffice."""
    found, rest, deadline = [], b"", time.time() + seconds
    with suppress(TimeoutError), replace(cluster.api, silence_s=seconds).open("GET", f"/v1/jobs/{job}/events") as reply:
        while time.time() < deadline and not until(found) and (piece := reply.read1(1 << 16)):
            *lines, rest = (rest + piece).split(b"\n")
            found += [it for it in map(json.loads, filter(bytes.strip, lines)) if it["type"] in ("window", "error")]
    return found


def count(cluster, table="s") -> int:
    return streams.rows(cluster, f"SELECT count(*) AS n FROM {table}")[0]["n"]


def seconds_of(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()
