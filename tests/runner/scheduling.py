"""Hands out the longest tests first, each to the next worker that is free, so that all workers end together."""

import heapq
from collections import defaultdict, deque
from itertools import groupby

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadScheduling
from xdist.workermanage import WorkerController

from runner.durations import cost_of

BATCH_S = 15
"""Neighbours in a file go to one worker, up to this much of them, since they share the module's fixtures."""
BATCHES_PER_WORKER = 4
"""A short run gets smaller batches, so that every worker has some."""


class LongestFirst(LoadScheduling):
    def __init__(self, config: pytest.Config, log: Producer) -> None:
        super().__init__(config, log)
        self.batches: deque[list[int]] = deque()
        self.given_s: defaultdict[WorkerController, float] = defaultdict(float)

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            self.pending[:] = range(len(self.collection))
            for node in self.nodes:
                self._send_batch(node)
        for node in self.nodes:
            self.check_schedule(node)

    def check_schedule(self, node: WorkerController, duration: float = 0) -> None:
        """A worker starts a test only once it knows the next one, or that there is none."""
        if node.shutting_down:
            return
        while len(self.node2pending[node]) < 2:
            if not self._send_batch(node):
                node.shutdown()
                return

    def _send_batch(self, node: WorkerController) -> bool:
        """Returns whether there was a batch for this worker."""
        if not self.pending:
            return False
        # At the start, and again if a worker has crashed and given its tests back.
        if not self.batches:
            self.batches.extend(sorted(self._make_batches(), key=self._seconds, reverse=True))
        if not (batch := self._next_batch(node)):
            return False
        self.batches.remove(batch)
        for test in batch:
            self.pending.remove(test)
        self.node2pending[node].extend(batch)
        node.send_runtest_some(batch)
        self.given_s[node] += self._seconds(batch)
        return True

    def _next_batch(self, node: WorkerController) -> list[int] | None:
        """A worker must be given its next batch early. If it is busy for long, it gets the one that should be the
        longest left when it is free, or none if the others should have begun them all by then."""
        others = sorted(self.given_s[it] for it in self.nodes if it is not node and not it.shutting_down)
        if not others or self._seconds(self.node2pending[node]) <= 4 * BATCH_S:
            return self.batches[0]
        for batch in self.batches:
            if self.given_s[node] <= others[0]:
                return batch
            heapq.heapreplace(others, others[0] + self._seconds(batch))
        return None

    def _make_batches(self) -> list[list[int]]:
        limit_s = min(BATCH_S, self._seconds(self.pending) / (BATCHES_PER_WORKER * len(self.nodes)))
        batches: list[list[int]] = []
        for _, (first, *others) in groupby(self.pending, lambda test: self.collection[test].partition("::")[0]):
            batches.append([first])
            for test in others:
                if self._seconds([*batches[-1], test]) > limit_s:
                    batches.append([])
                batches[-1].append(test)
        return batches

    def _seconds(self, tests: list[int]) -> float:
        return sum(cost_of(self.collection[test]).wall_s for test in tests)


def pytest_xdist_make_scheduler(config: pytest.Config, log: Producer) -> LongestFirst:
    return LongestFirst(config, log)
