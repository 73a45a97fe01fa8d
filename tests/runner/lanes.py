"""Sorts the tests into lanes by what they need of the machine. Invariant: every test is in exactly one lane."""

import os
from collections.abc import Iterator

import pytest

from runner.durations import cost_of
from support.processes import pinned_to

LANES = ("computing", "waiting", "measured", "heavy")
OWN_CORES = {"measured": 2, "heavy": 4}

WAITING_FROM_S = 15
WAITING_CORES_MAX = 0.15
"""A long test that uses less CPU than this mostly sleeps, so that many can share a core."""


def lane_of(test: pytest.Item) -> str:
    if marks := list(test.iter_markers("measured")):
        return "heavy" if any(mark.kwargs.get("heavy") for mark in marks) else "measured"
    wall_s, cpu_s = cost_of(test.nodeid)
    return "waiting" if wall_s >= WAITING_FROM_S and cpu_s <= WAITING_CORES_MAX * wall_s else "computing"


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--lane", choices=LANES, help="run only the tests of this lane")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if lane := config.getoption("lane"):
        config.hook.pytest_deselected(items=[item for item in items if lane_of(item) != lane])
        items[:] = [item for item in items if lane_of(item) == lane]


@pytest.fixture(scope="session", autouse=True)
def own_cores(request: pytest.FixtureRequest) -> Iterator[None]:
    """In a run of measured tests alone, confines each worker and all that it starts to cores that no other uses."""
    cores, lanes = sorted(os.sched_getaffinity(0)), set(map(lane_of, request.session.items))
    if lanes <= OWN_CORES.keys():
        count = max(OWN_CORES[lane] for lane in lanes)
        worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
        first = worker % max(1, len(cores) // count) * count
        cores = cores[first : first + count]
    with pinned_to(set(cores)):
        yield
