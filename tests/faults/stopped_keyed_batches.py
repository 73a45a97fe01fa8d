"""Makes the archive of a stopped cluster that has just stored a batch with a key, in each of two streams.

cd tests && TMPDIR=/tmp python -m faults.stopped_keyed_batches BINARY_OF_6bb287f8
"""

import sys
import tarfile
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from support.api import Api, RefusedError
from support.machines import Nodes, wrong_clock
from support.processes import wait_until
from support.scans import answer

ARCHIVE = Path(__file__).with_name("keyed_batches_of_6bb287f8.tar.xz")
MADE_AT = 1_780_000_000
BATCH = b'{"scanned": "2026-05-28 20:00:00", "promised": 1780000000}'


def clock_after(seconds: int) -> dict[str, str]:
    """Sets a node's clock, since keys are remembered for only an hour."""
    return wrong_clock(f"{MADE_AT + seconds - int(time.time()):+}")


def send(api: Api, stream: str) -> int:
    """The status of the first reply that is final."""

    def attempt() -> int | None:
        try:
            api.json("POST", f"/v1/streams/{stream}/records", BATCH, {"Idempotency-Key": "first"})
        except RefusedError as refusal:
            return None if refusal.status in (429, 503) else refusal.status
        return 200

    return wait_until(attempt, "the batch has a final reply")


def make_archive(binary: Path, folder: Path) -> None:
    with Nodes(folder) as nodes:
        nodes.firstlight = replace(nodes.firstlight, path=binary)
        api = nodes.start("a", clock_after(0))
        stream = {"time": "scanned", "lateness": "10s", "partitions": 1, "epoch": "s"}
        api.json("PUT", "/v1/streams/plain", stream | {"schema": "scanned TIMESTAMP, promised TIMESTAMP"})
        api.json("PUT", "/v1/streams/altered", stream | {"schema": "scanned TIMESTAMP"})
        nodes.firstlight.run("stream", "alter", "altered", add_columns="promised TIMESTAMP", cluster=api.url)
        assert [send(api, "plain"), send(api, "altered")] == [200, 200]
        both = "SELECT count(*) AS n FROM (FROM plain UNION ALL FROM altered)"
        wait_until(lambda: answer(api, both) == [{"n": 2}], "the tables have the records")
        nodes.stop("a")
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        archive.add(folder / "shared", "shared")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_archive(Path(sys.argv[1]), Path(scratch))
