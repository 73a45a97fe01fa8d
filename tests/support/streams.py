"""Senders that keep their own record of what was acknowledged, and the check of a stream's tables against it."""

import json
import random
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from http.client import HTTPException
from itertools import count, repeat
from threading import Event

import duckdb
import pyarrow as pa

from support.api import Api, RefusedError
from support.cluster import Cluster
from support.compare import Result
from support.events import Row, final
from support.processes import wait_until

SCHEMA = "scan_time TIMESTAMP, id BIGINT, depot VARCHAR, charge DECIMAL(12,2)"
BY_DEPOT = """SELECT depot, count(*) AS n, sum(charge) AS charged, min(scan_time) AS first, max(id) AS last
              FROM {} GROUP BY depot"""


def create(cluster: Cluster, name: str, lateness: str = "2s", **options) -> None:
    cluster.run("stream", "create", name, schema=SCHEMA, time="scan_time", lateness=lateness, **options)


def scan(number: int, at_s: float) -> Row:
    at = datetime.fromtimestamp(at_s, UTC).isoformat(timespec="microseconds")
    return {"scan_time": at, "id": number, "depot": f"D{number % 7}", "charge": f"{number % 1000 / 4:.2f}"}


def post(api: Api, name: str, lines: list[Row | str], key: str | None = None) -> dict:
    """Sends a batch to one node, with no retry."""
    body = "\n".join(line if isinstance(line, str) else json.dumps(line) for line in lines).encode()
    return api.json("POST", f"/v1/streams/{name}/records", body, {"Idempotency-Key": key} if key else None)


def status(cluster: Cluster, name: str) -> dict:
    return cluster.api.json("GET", f"/v1/streams/{name}")


def rows(cluster: Cluster, sql: str) -> list[Row]:
    return final(cluster.sql(sql))["rows"]


def watermark_s(api: Api, name: str) -> float:
    watermark = api.json("GET", f"/v1/streams/{name}")["watermark"]
    return datetime.fromisoformat(watermark).timestamp() if watermark else float("-inf")


def wait_for_watermark(api: Api, name: str) -> None:
    """Waits until the stream's watermark has passed the present."""
    now_s = time.time()
    wait_until(lambda: watermark_s(api, name) > now_s, f"the watermark of {name} has moved on")


def wait_for_records(cluster: Cluster, name: str, records: int) -> dict[str, int]:
    """Waits until the tables have at least so many records, and returns the stream's counts."""

    def tabled() -> dict | None:
        time.sleep(0.2)
        now = status(cluster, name)
        waiting = sum(partition["untabled_records"] for partition in now["partitions"])
        return now["records"] if sum(now["records"].values()) - waiting >= records else None

    return wait_until(tabled, f"{name} has {records} records")


@dataclass
class Sent:
    """The records that the cluster has acknowledged to the senders."""

    scans: list[Row] = field(default_factory=list)
    bad_lines: list[str] = field(default_factory=list)
    in_time: set[int] = field(default_factory=set)
    """The ids that were acknowledged within the lateness of their own time."""


@contextmanager
def sending(cluster: Cluster, name: str, lateness_s: float, senders: int = 3) -> Iterator[Sent]:
    """Sends to any node, and resends until it is acknowledged. Some scans are out of order, late or in the future."""
    sent, numbers, stop = Sent(), count(), Event()

    def deliver(lines: list, key: str, rng: random.Random) -> dict | None:
        try:
            return post(replace(rng.choice(cluster.nodes).api, silence_s=2), name, lines, key)
        except RefusedError as refusal:
            if refusal.status not in (429, 503):
                raise
        except (OSError, HTTPException):
            pass
        return None

    def send(seed: int) -> None:
        rng = random.Random(seed)
        while not stop.wait(rng.choice([0.01] * 30 + [1])):
            offsets_s = rng.choices([0, -lateness_s * 0.8, -3600, 3600], [80, 16, 2, 2], k=rng.randint(1, 60))
            times_s = [time.time() + offset_s for offset_s in offsets_s]
            scans = [scan(next(numbers), at_s) for at_s in times_s]
            bad, key = [f"bad {next(numbers)}"] * (rng.random() < 0.1), uuid.uuid4().hex
            reply = wait_until(lambda batch=scans + bad, key=key: deliver(batch, key, rng), "a batch is acknowledged")
            deadline_s = time.time() - lateness_s
            assert (reply["accepted"], len(reply["rejected"])) == (len(scans), len(bad))
            sent.in_time.update(it["id"] for it, at_s in zip(scans, times_s, strict=True) if at_s >= deadline_s)
            sent.scans.extend(scans)
            sent.bad_lines.extend(bad)
            if rng.random() < 0.1:
                deliver(scans + bad, key, rng)

    with ThreadPoolExecutor(senders) as threads:
        running = [threads.submit(send, seed) for seed in range(senders)]
        try:
            yield sent
        finally:
            stop.set()
        for sender in running:
            sender.result()


def reply_status(api: Api, name: str, lines: list[Row | str], key: str) -> int:
    """Sends a batch until it is acknowledged or refused for good."""

    def attempt() -> int | None:
        try:
            return post(api, name, lines, key) and 200
        except RefusedError as refusal:
            return None if refusal.status in (429, 503) else refusal.status

    return wait_until(attempt, "a batch has its reply")


def assert_a_key_has_one_body(cluster: Cluster) -> dict[str, list[Row]]:
    """Races a different body through each node, under one key, in a new stream `keyed`. Returns each key's winner."""
    create(cluster, "keyed", "10m", partitions=3)
    apis, numbers, winners = [node.api for node in cluster.nodes], count(), {}
    with ThreadPoolExecutor(len(apis)) as threads:
        for key in map(str, range(20)):
            bodies = [[scan(next(numbers), time.time())] for _ in apis]
            statuses = list(threads.map(reply_status, apis, repeat("keyed"), bodies, repeat(key)))
            assert sorted(statuses) == [200] + [409] * (len(apis) - 1)
            assert list(threads.map(reply_status, apis[::-1], repeat("keyed"), bodies, repeat(key))) == statuses
            winners[key] = bodies[statuses.index(200)]
    assert_tables_hold(cluster, "keyed", Sent([it for body in winners.values() for it in body]))
    return winners


def assert_tables_hold(cluster: Cluster, name: str, sent: Sent) -> None:
    """Every record is there once, none that came in time is late, and the stream's counts are the tables'."""
    counts = wait_for_records(cluster, name, len(sent.scans) + len(sent.bad_lines))
    found = rows(cluster, f"SELECT id, _timing FROM {name}")
    assert sorted(row["id"] for row in found) == sorted(it["id"] for it in sent.scans)
    assert not sent.in_time & {row["id"] for row in found if row["_timing"] == "late"}
    rejected = [row["record"] for row in rows(cluster, f"SELECT record FROM {name}_rejected")]
    assert sorted(rejected) == sorted(sent.bad_lines)
    timings = [row["_timing"] for row in found]
    assert counts == {it: timings.count(it) for it in ("on_time", "late", "future")} | {"rejected": len(rejected)}

    db = duckdb.connect()
    db.register("texts", pa.Table.from_pylist(sent.scans))
    db.execute(f"CREATE TABLE sent ({SCHEMA}); INSERT INTO sent FROM texts")
    relation = db.sql(BY_DEPOT.format("sent"))
    types = dict(zip(relation.columns, map(str, relation.types), strict=True))
    expected = Result(types, [dict(zip(types, row, strict=True)) for row in relation.fetchall()])
    assert expected.difference(rows(cluster, BY_DEPOT.format(name))) is None
