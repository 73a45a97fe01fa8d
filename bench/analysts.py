"""A scaled-down working day: 80 analysts who think, ask, stop early or disconnect, and sometimes all ask at once.

A few heavy exact jobs run throughout. `script` and `report` need no local cluster, so they work with any cluster.
"""

import argparse
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise
from random import Random
from threading import Event

from bench.driver import Analyst, Ask, Habit, Played, play
from bench.meter import metered
from bench.questions import heavy_question, questions
from bench.scoring import Judge, percentile, print_slowest, print_table
from bench.stage import common_options, set_stage
from support.accuracy import Truth
from support.api import Api
from support.events import Recording, answers
from support.workload import Query

HABITS: dict[Habit, float] = {"stops": 0.75, "waits": 0.2, "vanishes": 0.05}
# The queries of a rush arrive within this interval, not at one instant.
RUSH_SPREAD_S = 0.2


@dataclass(frozen=True)
class Day:
    analysts: int
    length_s: float
    think_s: float
    rushes: int

    def rush_times_s(self) -> list[float]:
        return [self.length_s * (rush + 0.5) / self.rushes for rush in range(self.rushes)]

    def is_in_rush(self, at_s: float) -> bool:
        return any(0 <= at_s - rush_s <= RUSH_SPREAD_S for rush_s in self.rush_times_s())


def add_day_options(parser: argparse.ArgumentParser, seconds: float = 60, rushes: int = 1, heavy: int = 2) -> None:
    add = parser.add_argument
    add("--analysts", type=int, default=80, help="(default: 80)")
    add("--seconds", type=float, default=seconds, help="how long they go on asking (default: %(default)s)")
    add("--think", type=float, default=30, help="the mean seconds between one analyst's asks (default: 30)")
    add("--rushes", type=int, default=rushes, help="how often they all ask at once (default: %(default)s)")
    add("--heavy", type=int, default=heavy, help="how many heavy exact jobs are kept running (default: %(default)s)")


def day_of(options: argparse.Namespace) -> Day:
    return Day(options.analysts, options.seconds, options.think, options.rushes)


def script(random: Random, day: Day, apis: list[Api], truth_of: Callable[[Query], Truth]) -> list[Analyst]:
    """Plans every analyst's queries. No two are the same, and each analyst starts at a different node."""
    times_s = [ask_times_s(random, day) for _ in range(day.analysts)]
    queries = iter(questions(random, sum(map(len, times_s))))

    def ask(at_s: float) -> Ask:
        return Ask(at_s, truth_of(next(queries)), *random.choices(list(HABITS), list(HABITS.values())))

    firsts = (number % len(apis) for number in range(day.analysts))
    return [Analyst(apis[n:] + apis[:n], list(map(ask, times))) for n, times in zip(firsts, times_s, strict=True)]


def ask_times_s(random: Random, day: Day) -> list[float]:
    times_s, at_s = [rush_s + random.uniform(0, RUSH_SPREAD_S) for rush_s in day.rush_times_s()], 0.0
    while (at_s := at_s + random.expovariate(1 / day.think_s)) < day.length_s:
        times_s.append(at_s)
    return sorted(times_s)


@contextmanager
def heavy_jobs(random: Random, apis: list[Api], count: int) -> Iterator[list[tuple[Query, Recording]]]:
    """Keeps heavy jobs running, each replaced as soon as it ends.

    The yielded list is filled once the last has ended.
    """
    done, enough = [], Event()

    def keep_one_running(api: Api, random: Random) -> None:
        while not enough.is_set():
            query = heavy_question(random)
            done.append((query, api.record(query.sql)))

    with ThreadPoolExecutor(max(1, count)) as threads:
        runs = [threads.submit(keep_one_running, apis[n % len(apis)], Random(random.random())) for n in range(count)]
        try:
            yield done
        finally:
            enough.set()
        for run in runs:
            run.result()


def longest_gap_s(recording: Recording) -> float:
    """The longest time between two answers of which the second has more coverage."""
    waits_s = [recording.wait_s(answer) for answer in answers(recording.events)]
    return max((later - earlier for earlier, later in pairwise(waits_s)), default=0.0)


def report(judge: Judge, day: Day, played: list[Played], heavy: list[tuple[Query, Recording]]) -> list[str]:
    """Prints the latencies and returns the key figures."""
    outcomes = [judge.score(it.recording, it.ask.truth, "all queries") for it in played]
    for query, recording in heavy:
        judge.check(recording, query)
    pairs = list(zip(played, outcomes, strict=True))
    waits_s = {
        "a first estimate": [outcome.first_s for outcome in outcomes],
        "a usable one": [outcome.usable_s for outcome in outcomes],
        "  asked in a rush": [outcome.usable_s for it, outcome in pairs if day.is_in_rush(it.ask.at_s)],
        "  at other times": [outcome.usable_s for it, outcome in pairs if not day.is_in_rush(it.ask.at_s)],
        "the exact answer": [outcome.exact_s for it, outcome in pairs if it.ask.habit == "waits"],
        "a refresh, at worst": [longest_gap_s(it.recording) for it in played if it.ask.habit != "vanishes"],
        "a stop": [it.recording.waits_s[-1] - it.cancelled_s for it in played if it.cancelled_s is not None],
        "a heavy job": [recording.waits_s[-1] for _, recording in heavy],
        "  its refresh, at worst": [longest_gap_s(recording) for _, recording in heavy],
    }
    print_slowest([(outcome, it.ask.truth.query) for it, outcome in pairs])
    rows = [
        [name, str(len(waits)), *(f"{percentile(waits, share):.3f}" for share in (0.5, 0.9, 0.99, 1))]
        for name, waits in waits_s.items()
        if waits
    ]
    print_table(["seconds until", "count", "median", "p90", "p99", "slowest"], rows)
    return [
        f"{name} wait for a usable estimate: {percentile(waits_s['a usable one'], share):.3f} s"
        for name, share in [("Median", 0.5), ("p99", 0.99)]
    ]


def main() -> None:
    parser = common_options(__doc__)
    add_day_options(parser)
    options = parser.parse_args()
    day, played, heavy = day_of(options), [], []
    with set_stage(options) as stage:
        apis = [node.api for node in stage.cluster.nodes]
        for _ in range(options.runs):
            analysts = script(stage.random, day, apis, lambda query: Truth(query, stage.peer))
            with metered(stage.node_pids) as usage, heavy_jobs(stage.random, apis, options.heavy) as finished:
                asks, driver_cpu_s = play(analysts)
            played, heavy = played + asks, heavy + finished
            print(f"{len(asks)} asks; the nodes took {usage.cpu_s:.0f} s of CPU, and the driver {driver_cpu_s:.0f}")
        judge = Judge(stage.peer)
        figures = report(judge, day, played, heavy)
    judge.conclude(figures)


if __name__ == "__main__":
    main()
