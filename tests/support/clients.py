"""What the tests of senders and readers share: a small stream named `s`, and commands that are fed while they run."""

import json
import subprocess
import time
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

from support import endless

SMALL = {"memory": "512MiB", "threads": 1}


SCHEMA = "id BIGINT, at TIMESTAMP, note VARCHAR"


def eventually(condition, seconds):
    """The condition's first true value, or its last one when the time is up."""
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def create_stream(cluster, lateness="1h"):
    cluster.run("stream", "create", "s", schema=SCHEMA, time="at", lateness=lateness, partitions=1)


def line(number, note="", ahead_s=0):
    """A record that is dated `ahead_s` from now stays on time for that much longer, if a busy machine delays it."""
    at = datetime.now(UTC) + timedelta(seconds=ahead_s)
    return json.dumps({"id": number, "at": at.isoformat(), "note": note}).encode() + b"\n"


def stored(api):
    return sum(api.json("GET", "/v1/streams/s")["records"].values())


@contextmanager
def started(cluster, *words, **pipes):
    command = cluster.firstlight.command(*words, cluster=cluster.urls)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | pipes
    process = subprocess.Popen(command, env=cluster.firstlight.environment(), bufsize=0, **pipes)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def add_endless_table(cluster, tmp_path):
    cluster.add_tables(endless.write_tables(tmp_path / "endless"))
