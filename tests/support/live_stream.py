"""A cluster of its own with one stream, `s`, that is sent records as time passes."""

import json
import time
import uuid
from contextlib import contextmanager
from dataclasses import replace
from datetime import UTC, datetime

from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.processes import kill
from support.streams import rows

SCHEMA = "ts TIMESTAMP, id BIGINT, code VARCHAR"
SECONDS = "TUMBLE(s, ts, INTERVAL '1 second')"


@contextmanager
def stream(tmp_path, lateness="2s", cluster_options=None, **options):
    """A cluster with one stream, `s`."""
    settings = {"nodes": 2, "threads": 2, "memory": "512MiB"} | (cluster_options or {})
    with running_cluster(Firstlight(), tmp_path, **settings) as cluster:
        cluster.run("stream", "create", "s", schema=SCHEMA, time="ts", lateness=lateness, **options)
        yield cluster


def record(moment: float, id: int = 0, code: str = "1") -> dict:
    return {"ts": datetime.fromtimestamp(moment, UTC).isoformat(), "id": id, "code": code}


def send(cluster, *records: dict, key: str | None = None) -> None:
    body, headers = "\n".join(map(json.dumps, records)).encode(), {"Idempotency-Key": key or uuid.uuid4().hex}
    for _ in range(150):
        try:
            assert cluster.api.json("POST", "/v1/streams/s/records", body, headers)["accepted"] == len(records)
            return
        except RefusedError as refusal:
            if refusal.status not in (429, 503):
                raise
            time.sleep(0.2)
    raise AssertionError("the batch was never accepted")


def send_live(cluster, seconds: float, behind: float = 0, id: int = 0, code: str = "1") -> int:
    """Ten records a second, in order, each dated `behind` seconds ago. Gives their number."""
    for _ in range(count := round(seconds * 10)):
        send(cluster, record(time.time() - behind, id, code))
        time.sleep(0.1)
    return count


def eventually(condition, seconds: float = 20):
    deadline = time.time() + seconds
    while not (found := condition()) and time.time() < deadline:
        time.sleep(0.25)
    return found


def timings(cluster, total: int, where: str = "true") -> dict[str, int]:
    assert eventually(lambda: rows(cluster, "SELECT count(*) AS n FROM s")[0]["n"] == total), "the table lacks records"
    return {
        it["_timing"]: it["n"]
        for it in rows(cluster, f"SELECT _timing, count(*) AS n FROM s WHERE {where} GROUP BY ALL")
    }


def events(cluster, job: str, seconds: float = 1.5) -> list[dict]:
    """The job's events from its first window on, for so long or until it ends."""
    text, deadline = b"", time.time() + seconds
    with replace(cluster.api, silence_s=10).open("GET", f"/v1/jobs/{job}/events?after=0") as reply:
        while time.time() < deadline and (piece := reply.read1(1 << 20)):
            text += piece
    return [json.loads(line) for line in text.split(b"\n")[:-1] if line.strip()]


def windows(cluster, job: str) -> list[dict]:
    return [it for it in events(cluster, job) if it["type"] == "window"]


def state(cluster, job: str) -> tuple[str, str | None]:
    found = cluster.api.json("GET", f"/v1/jobs/{job}")
    return found["state"], found["error"]


def restart_every_node(cluster) -> None:
    for node in cluster.nodes:
        kill(node.pid)
    cluster.up()


def starting_after(found: list[dict], moment: float) -> list[dict]:
    return [it for it in found if datetime.fromisoformat(it["start"]).timestamp() > moment]
