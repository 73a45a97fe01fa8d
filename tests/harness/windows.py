"""Sends made-up scans to a stream, follows its windows, and judges them by DuckDB over the sender's own record."""

import json
import random
import re
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from http.client import HTTPException
from itertools import count, cycle

import pyarrow as pa

from harness.api import Api, RefusedError, lines_of
from harness.cluster import Cluster
from harness.compare import Result
from harness.events import Event
from harness.oracle import Oracle
from harness.processes import wait_until

SCHEMA = "id BIGINT, scan_time TIMESTAMP, depot VARCHAR, weight DOUBLE, charge DECIMAL(12,2)"
LATENESS_S = 2
EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
WINDOW_CALL = re.compile(r"(TUMBLE|HOP)\(\w+, scan_time, [^)]*\)")
MISHAPS = (OSError, HTTPException, RefusedError)


def apis(cluster: Cluster) -> Iterator[Api]:
    """Each node in turn, for ever. A restarted node keeps its URL."""
    return cycle([replace(node.api, silence_s=3) for node in cluster.nodes])


class Sender:
    """Creates a stream, and sends it batches that are out of order, with some records late and some from the future."""

    def __init__(self, cluster: Cluster, partitions: int = 3):
        self.cluster, self.stream, self.sent = cluster, f"scans_{uuid.uuid4().hex[:8]}", []
        self._dice, self._ids, self._apis = random.Random(1), count(), apis(cluster)
        options = {"schema": SCHEMA, "time": "scan_time", "lateness": f"{LATENESS_S}s", "partitions": partitions}
        cluster.run("stream", "create", self.stream, **options)

    @contextmanager
    def sending(self) -> Iterator[None]:
        stop = threading.Event()

        def go_on() -> None:
            while not stop.wait(0.03):
                self.send([self._scan() for _ in range(40)])

        thread = threading.Thread(target=go_on, daemon=True)
        thread.start()
        try:
            yield
        finally:
            stop.set()
        thread.join()

    def send(self, scans: list[dict]) -> None:
        body, key = "\n".join(json.dumps(scan, default=str) for scan in scans), uuid.uuid4().hex

        def is_acknowledged() -> bool:
            api = next(self._apis)
            with suppress(*MISHAPS), closing(api.connect()) as connection:
                headers = {"Authorization": f"Bearer {api.token}", "Idempotency-Key": key}
                connection.request("POST", f"/v1/streams/{self.stream}/records", body, headers)
                return connection.getresponse().status == 200
            return False

        wait_until(is_acknowledged, "a batch is acknowledged")
        self.sent += scans

    def judge(self, oracle: Oracle) -> "Judge":
        """Call it once the sending is over. The stream's table says only which records it did not count as on time."""

        def table() -> list[dict]:
            return self.cluster.sql(f"SELECT id, _timing FROM {self.stream}")[-1]["rows"]

        rows = wait_until(lambda: len(rows := table()) >= len(self.sent) and rows, "every record is in the table")
        assert sorted(row["id"] for row in rows) == [scan["id"] for scan in self.sent]
        on_time = {row["id"] for row in rows if row["_timing"] == "on_time"}
        assert 0 < len(on_time) < len(rows)
        return Judge(oracle, [scan for scan in self.sent if scan["id"] in on_time])

    def _scan(self) -> dict:
        dice = self._dice
        skew_s = dice.choices([dice.uniform(-1, 0), -600, 3600], [98, 1, 1])[0]
        return {
            "id": next(self._ids),
            "scan_time": datetime.fromtimestamp(time.time() + skew_s, UTC).replace(tzinfo=None),
            "depot": f"D{int(dice.paretovariate(1)) % 20:02}",
            "weight": dice.choice([None, round(dice.uniform(0, 30), 3)]),
            "charge": f"{dice.randrange(10_000) / 100:.2f}",
        }


class Judge:
    def __init__(self, oracle: Oracle, on_time: list[dict]):
        self.oracle, self.times = oracle, sorted(scan["scan_time"].replace(tzinfo=UTC) for scan in on_time)
        oracle.db.register("sent", pa.Table.from_pylist(on_time))
        oracle.db.execute(
            "CREATE OR REPLACE TABLE on_time AS SELECT * REPLACE (charge::DECIMAL(12,2) AS charge) FROM sent"
        )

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
    """Follows a continuous job through whichever node answers. It believes whatever it is sent."""

    def __init__(self, cluster: Cluster, job: str, after: int = 0):
        self.lines: list[bytes] = []
        self.provisional: list[Event] = []
        self.ending: Event | None = None
        self._job, self._after, self._apis = job, after, apis(cluster)
        threading.Thread(target=self._follow, daemon=True).start()

    def until(self, end: datetime) -> list[Event]:
        def has_come() -> bool:
            assert self.ending is None, self.ending
            return bool(self.lines) and bounds_of(json.loads(self.lines[-1]))[1] >= end

        wait_until(has_come, f"the window that ends at {end} is published")
        return [json.loads(line) for line in self.lines]

    def _follow(self) -> None:
        while self.ending is None:
            path = f"/v1/jobs/{self._job}/events?after={self._after + len(self.lines)}"
            with suppress(*MISHAPS, AssertionError), next(self._apis).open("GET", path) as reply:
                for line in lines_of(reply):
                    match event := json.loads(line):
                        case {"type": "window"}:
                            self.lines.append(line.strip())
                        case {"type": "provisional"}:
                            self.provisional.append(event | {"seen": self._after + len(self.lines)})
                        case {"type": "stopped" | "error"}:
                            self.ending = event
            time.sleep(0.1)


def bounds_of(window: Event) -> tuple[datetime, datetime]:
    return datetime.fromisoformat(window["start"]), datetime.fromisoformat(window["end"])
