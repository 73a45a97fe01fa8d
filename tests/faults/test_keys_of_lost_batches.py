"""After `stream resume`, the keys of the lost batches are free, and no others are."""

import shutil
import time

import pytest

from faults.test_resumed_streams import has_stopped, ids
from support.machines import Nodes, away
from support.scans import create, deliver, status, within
from support.streams import scan


@pytest.mark.parametrize("also_lost", ["nothing", "the notes", "a salvaged message"])
def test_every_batch_counts_once_if_all_are_sent_again(tmp_path, also_lost):
    with Nodes(tmp_path) as nodes:
        api, now = nodes.start("a"), int(time.time())
        create(api, "1h", partitions=1)
        with away(next(tmp_path.glob("shared/store/*/streams/*/table"))):
            for number in range(6):
                deliver(api, [scan(number, now)], str(number))
            assert within(60, lambda: sum(status(api)["records"].values()) == 6)
            nodes.stop("a")
        (log,) = tmp_path.glob("shared/log/*/0/messages")
        # A batch that was tried again has several messages, which begin with the same key.
        copies = {}
        for file in sorted(log.iterdir(), key=lambda file: int(file.name)):
            copies.setdefault(file.read_bytes()[1:17], []).append(file)
        batches = [files for key, files in copies.items() if any(key)]
        for file in batches[1] + batches[3] + batches[4]:
            file.unlink()
        api = nodes.start("a")
        assert within(60, lambda: has_stopped(api) and ids(api) == [0, 2, 5])

        if also_lost == "the notes":
            shutil.rmtree(next(tmp_path.glob("shared/store/*/streams/*/salvaged")))
        for file in batches[2] if also_lost == "a salvaged message" else []:
            file.unlink()
        nodes.firstlight.run("stream", "resume", "scans", cluster=api.url)
        for last in (6, 7):
            for number in range(last + 1):
                deliver(api, [scan(number, now)], str(number))
            assert within(60, lambda api=api, last=last: last in ids(api))
            assert ids(api) == list(range(last + 1))
            nodes.stop("a")
            api = nodes.start("a")
