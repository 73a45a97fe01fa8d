"""Follows a continuous job's windows, and judges them by DuckDB over the senders' own record."""

import json
import re
import threading
import time
import uuid
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from http.client import HTTPException
from itertools import cycle

import pyarrow as pa

from support import streams
from support.api import RefusedError, lines_of
from support.cluster import Cluster
from support.compare import Result
from support.events import Event, Row
from support.oracle import Oracle
from support.processes import wait_until

LATENESS_S = 2
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
WINDOW_CALL = re.compile(r"(TUMBLE|HOP)\(\w+, scan_time, [^)]*\)")
REQUEST_ERRORS = (OSError, HTTPException, RefusedError)


def new_stream(cluster: Cluster) -> str:
    name = f"scans_{uuid.uuid4().hex[:8]}"
    streams.create(cluster, name, f"{LATENESS_S}s", partitions=3)
    return name


class WindowOracle:
    """Computes the expected windows over some records."""

    def __init__(self, on_time: list[Row], oracle: Oracle | None = None):
        self.oracle, self.times = oracle or Oracle({}), [datetime.fromisoformat(scan["scan_time"]) for scan in on_time]
        self.oracle.db.register("texts", pa.Table.from_pylist(on_time))
        self.oracle.db.execute(f"CREATE TABLE on_time ({streams.SCHEMA}); INSERT INTO on_time FROM texts")

    def windows(self, slide_s: float, size_s: float) -> list[tuple[datetime, datetime]]:
        """The bounds of every window that holds a record."""
        slide, size = timedelta(seconds=slide_s), timedelta(seconds=size_s)
        numbers = {n for at in self.times for n in range((at - size - EPOCH) // slide + 1, (at - EPOCH) // slide + 1)}
        return [(EPOCH + n * slide, EPOCH + n * slide + size) for n in sorted(numbers)]

    def result(self, sql: str, start: datetime, end: datetime) -> Result:
        first, past = (f"TIMESTAMP '{edge:%F %T.%f}'" for edge in (start, end))
        records = f"""(SELECT *, {first} AS window_start, {past} AS window_end FROM on_time
            WHERE scan_time >= {first} AND scan_time < {past})"""
        return self.oracle.compute(WINDOW_CALL.sub(records, sql))


class Judge(WindowOracle):
    """Checks windows once sending is over. The stream's table is trusted only for its late and future marks."""

    def __init__(self, cluster: Cluster, stream: str, sent: streams.Sent, oracle: Oracle | None = None):
        streams.assert_tables_hold(cluster, stream, sent)
        marked = {row["id"] for row in streams.rows(cluster, f"SELECT id FROM {stream} WHERE _timing <> 'on_time'")}
        assert marked
        super().__init__([scan for scan in sent.scans if scan["id"] not in marked], oracle)

    def check(self, sql: str, slide_s: float, size_s: float, follower: "Follower") -> None:
        """Waits for all the windows. Silence must close the last, and none may be missing or extra."""
        expected = self.windows(slide_s, size_s)
        windows = follower.until(expected[-1][1])
        assert [window["seq"] for window in windows] == list(range(1, len(windows) + 1))
        assert [bounds_of(window) for window in windows] == expected
        for window in windows:
            difference = self.result(sql, *bounds_of(window)).difference(window["rows"], ordered="LIMIT" in sql)
            assert difference is None, f"window {window['seq']} of {sql}: {difference}"


class Follower:
    """Follows a continuous job through whichever node answers, and records what it receives without checking it."""

    def __init__(self, cluster: Cluster, job: str):
        self.lines: list[bytes] = []
        self.arrivals_s: list[float] = []
        self.provisional: list[Event] = []
        self.ending: Event | None = None
        self._job = job
        self._apis = cycle([replace(node.api, silence_s=3) for node in cluster.nodes])
        threading.Thread(target=self._follow, daemon=True).start()

    def until(self, end: datetime) -> list[Event]:
        def has_come() -> bool:
            assert self.ending is None, self.ending
            return bool(self.lines) and bounds_of(json.loads(self.lines[-1]))[1] >= end

        wait_until(has_come, f"the window that ends at {end} is published")
        return [json.loads(line) for line in self.lines]

    def _follow(self) -> None:
        while self.ending is None:
            path = f"/v1/jobs/{self._job}/events?after={len(self.lines)}"
            with suppress(*REQUEST_ERRORS, AssertionError), next(self._apis).open("GET", path) as reply:
                for line in lines_of(reply):
                    match event := json.loads(line):
                        case {"type": "window"}:
                            self.arrivals_s.append(time.time())
                            self.lines.append(line.strip())
                        case {"type": "provisional"}:
                            self.provisional.append(event | {"seen": len(self.lines)})
                        case {"type": "stopped" | "error"}:
                            self.ending = event
            time.sleep(0.1)


def bounds_of(window: Event) -> tuple[datetime, datetime]:
    return datetime.fromisoformat(window["start"]), datetime.fromisoformat(window["end"])
