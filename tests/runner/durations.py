"""What each test cost when it was last recorded. The figures only order and place tests, so stale ones cost only time.

`pytest --record-durations FILE` writes those of one run. `python -m runner.durations FILE...` merges such files into
`durations.tsv`.
"""

import ctypes
import os
import platform
import struct
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

import pytest

RECORDED = Path(__file__).with_name("durations.tsv")
HEADER = "wall_s\tcpu_s\ttest\n"


class Cost(NamedTuple):
    wall_s: float
    cpu_s: float


QUICK = Cost(wall_s=0.7, cpu_s=0.7)
"""Assumed for a test that is not listed."""
LISTED_FROM_S = 2


def read(file: Path) -> dict[str, Cost]:
    lines = (line.split("\t", 2) for line in file.read_text().splitlines()[1:])
    return {test: Cost(float(wall_s), float(cpu_s)) for wall_s, cpu_s, test in lines}


def write(file: Path, costs: dict[str, Cost]) -> None:
    lines = (f"{cost.wall_s:.1f}\t{cost.cpu_s:.1f}\t{test}\n" for test, cost in sorted(costs.items()))
    file.write_text(HEADER + "".join(lines))


@cache
def _recorded() -> dict[str, Cost]:
    return read(RECORDED)


def cost_of(test: str) -> Cost:
    return _recorded().get(test, QUICK)


class CpuClock:
    """Counts the CPU time of this process and of all that it starts from now on.

    `getrusage` would miss the nodes, which outlive the `cluster up` that starts them. An inherited perf counter does
    not. Most systems let only root open one.
    """

    def __init__(self) -> None:
        perf_event_open = {"x86_64": 298, "aarch64": 241}.get(platform.machine(), -1)
        software, task_clock, inherit, close_on_exec = 1, 1, 0b10, 8
        attributes = struct.pack("=IIQ24xQ16x", software, 64, task_clock, inherit)
        self.counter = ctypes.CDLL(None).syscall(perf_event_open, attributes, 0, -1, -1, close_on_exec)
        self.last_ns = 0

    def lap_s(self) -> float | None:
        """The time since the last call, or None if there is no counter."""
        if self.counter < 0:
            return None
        before_ns, (self.last_ns,) = self.last_ns, struct.unpack("Q", os.read(self.counter, 8))
        return (self.last_ns - before_ns) / 1e9


class Recorder:
    """Workers put the CPU time in their reports, and the process that receives them writes the file."""

    def __init__(self, file: Path) -> None:
        self.file, self.clock = file, CpuClock()
        self.costs: dict[str, Cost] = {}

    def pytest_runtest_logstart(self) -> None:
        self.clock.lap_s()

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self) -> Iterator[None]:
        report = yield
        cpu_s = self.clock.lap_s()
        # With no counter, take the test for one that computes, so that it is not crowded among those that wait.
        report.cpu_s = report.duration if cpu_s is None else cpu_s
        return report

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        wall_s, cpu_s = self.costs.get(report.nodeid, (0, 0))
        self.costs[report.nodeid] = Cost(wall_s + report.duration, cpu_s + getattr(report, "cpu_s", 0))

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        if not hasattr(session.config, "workerinput"):
            write(self.file, self.costs)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", type=Path, metavar="FILE", help="write each test's wall and CPU time there")


def pytest_configure(config: pytest.Config) -> None:
    if file := config.getoption("record_durations"):
        config.pluginmanager.register(Recorder(file))


def merge(files: list[Path]) -> None:
    """Tests that did not run keep their figures, unless their function is gone."""
    costs = read(RECORDED)
    for file in files:
        costs |= read(file)
    write(RECORDED, {test: cost for test, cost in costs.items() if cost.wall_s >= LISTED_FROM_S and _exists(test)})


def _exists(test: str) -> bool:
    path, *_, function = test.partition("[")[0].split("::")
    source = RECORDED.parents[2] / path
    return source.exists() and f"def {function}(" in source.read_text()


if __name__ == "__main__":
    merge([Path(file) for file in sys.argv[1:]])
