"""The order in which workers get tests."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from runner import scheduling
from runner.durations import Cost


class Worker:
    """Runs tests whose names are their durations."""

    def __init__(self) -> None:
        self.shutting_down, self.clock_s, self.gateway = False, 0.0, SimpleNamespace(id="")

    def send_runtest_some(self, _tests: list[int]) -> None:
        assert not self.shutting_down

    def shutdown(self) -> None:
        self.shutting_down = True


@pytest.mark.parametrize(
    ("durations_s", "end_s"),
    [([460, 300, 210, 180, 150, 145, 130, 120, 90, 88, 85, 82, 55], 460), ([300, 200, 100, *[5] * 380], 510), ([7], 7)],
    ids=["all long", "mixed", "one"],
)
def test_every_test_runs_once_and_none_waits_behind_a_long_one(monkeypatch, durations_s, end_s):
    monkeypatch.setattr(scheduling, "cost_of", lambda test: Cost(float(test), 0))
    scheduler = scheduling.LongestFirst(Mock(getvalue=lambda _: ["5*popen"]), Mock())
    for worker in (workers := [Worker() for _ in range(5)]):
        scheduler.add_node(worker)
        scheduler.add_node_collection(worker, list(map(str, durations_s)))
    scheduler.schedule()
    queues, done = scheduler.node2pending, []
    while able := [it for it in workers if len(queues[it]) > (not it.shutting_down)]:
        worker = min(able, key=lambda it: it.clock_s + durations_s[queues[it][0]])
        done.append(queues[worker][0])
        worker.clock_s += durations_s[done[-1]]
        scheduler.mark_test_complete(worker, done[-1])
    assert sorted(done) == list(range(len(durations_s)))
    assert max(it.clock_s for it in workers) <= end_s
