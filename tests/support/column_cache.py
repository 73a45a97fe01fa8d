"""The nodes' cache of decoded columns. It is off in most tests, since a node of 1 GiB or less has none."""

import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from http.client import HTTPException

from support.api import Api, RefusedError

ROOMY = "2GiB"
"""A node with this much memory has a cache of 341 MiB."""
CRAMPED = "1025MiB"
"""A node with this much has one of 341 KiB, so that even small tables evict each other."""


def hits(nodes: Iterable[Api]) -> int:
    """How many columns the nodes have taken from their caches since they started. Those that are down count none."""
    found = 0
    for api in nodes:
        with suppress(OSError, HTTPException, RefusedError):
            found += int(api.metrics()["firstlight_decoded_hits_total"])
    return found


class HitWatcher:
    """Keeps the most `hits` that it has seen, since a fault that restarts a node also resets its counter."""

    def __init__(self, nodes: list[Api]) -> None:
        self.nodes, self.most = nodes, 0
        threading.Thread(target=self._watch, name="hit watcher", daemon=True).start()

    def _watch(self) -> None:
        while True:
            self.most = max(self.most, hits(self.nodes))
            time.sleep(2)
