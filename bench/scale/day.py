"""The full load: analysts, lookups, heavy groupings that restart as they end, a stream, and new files."""

import argparse
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from itertools import cycle, islice
from threading import Event

from bench.analysts import Day, day_of, report, script
from bench.driver import Analyst, Ask, Played, play
from bench.scale.growth import growing, growth_for
from bench.scale.running import Fleet
from bench.scoring import percentile, print_table
from support.binary import Firstlight

# An ask that comes this soon after a fault may still meet it.
AFTERMATH_S = 5
# Each rush is followed by a lookup, this much later.
LOOKUP_AFTER_RUSH_S = 0.5
# The analysts' processes take about this long to start. The rest of the load has settled by then.
LEAD_S = 10
# An ask is listed by the share of its rows that its usable estimate rested on.
COVERAGE_CLASSES = {"up to 0.2%": 0.002, "up to 1%": 0.01, "more": 1}


@dataclass(frozen=True)
class DayPlayed:
    start: float
    """On the monotonic clock."""
    asks: list[Played]
    lookups: list[Played]
    heavy: list[Played]


def play_day(fleet: Fleet, options: argparse.Namespace) -> DayPlayed:
    """Exact answers are costly at this scale, so jobs that overrun the day and its grace are cancelled."""
    day = day_of(options)
    with ExitStack() as stack:
        users = stack.enter_context(fleet.users(day.analysts + options.heavy + 1))
        lookup_token, *tokens = users.values()
        clients = [
            *_analysts(fleet, day, tokens[: day.analysts], options),
            _lookups(fleet, day, lookup_token, options.lookups),
        ]
        for query in fleet.workload.heavy:
            fleet.truth(query)
        firstlight = Firstlight(options.binary.resolve())
        growth = options.gain and stack.enter_context(growth_for(firstlight, fleet.apis, day.length_s, options.gain))
        start = time.monotonic() + max(min(LEAD_S, day.length_s), options.start - time.time())
        if options.stream:
            stack.enter_context(_streaming(fleet, options, start + day.length_s - time.monotonic()))
        if growth:
            stack.enter_context(growing(growth, start))
        closing_time = start + day.length_s + options.grace
        with _heavy_jobs(fleet, tokens[day.analysts :], set(users), closing_time, options) as heavy:
            played, _ = play(clients, start)
    fleet.judge.problems += growth.problems if growth else []
    asks = len(played) - len(clients[-1].asks)
    return DayPlayed(start, played[:asks], played[asks:], heavy)


def _analysts(fleet: Fleet, day: Day, tokens: list[str], options: argparse.Namespace) -> Iterator[Analyst]:
    truths = list(map(fleet.truth, fleet.workload.questions))
    others = cycle(fleet.random.sample(truths, len(truths)))
    for number, analyst in enumerate(script(fleet.random, day, fleet.apis, lambda _: truths[0])):
        asks, rushes = [], 0
        for ask in analyst.asks:
            rushes += day.is_in_rush(ask)
            truth = truths[(rushes * day.analysts + number) % len(truths)] if day.is_in_rush(ask) else next(others)
            seed = {"seed": fleet.random.randrange(2**31)} if options.own_seeds else {}
            asks.append(replace(ask, truth=truth, habit=options.habit or ask.habit, options=seed | _every(options)))
        yield Analyst(fleet.starting_at(number * len(fleet.apis) // day.analysts, tokens[number]), asks)


def _lookups(fleet: Fleet, day: Day, token: str, count: int) -> Analyst:
    in_rushes = [at_s + LOOKUP_AFTER_RUSH_S for at_s in day.rush_times_s()]
    times_s = islice([*in_rushes, *(fleet.random.uniform(0, day.length_s) for _ in range(count))], count)
    asks = [Ask(at_s, fleet.truth(query)) for at_s, query in zip(times_s, cycle(fleet.workload.lookups))]
    return Analyst(fleet.starting_at(len(fleet.apis) // 2 + 1, token), asks)


def _every(options: argparse.Namespace) -> dict:
    return {"every": options.every} if options.every else {}


@contextmanager
def _heavy_jobs(
    fleet: Fleet, tokens: list[str], users: set[str], closing_time: float, options: argparse.Namespace
) -> Iterator[list[Played]]:
    """Keeps a heavy job running for each token. The `users`' jobs are cancelled at closing time, or on leaving."""
    played, is_closed, is_left = [], Event(), Event()

    def keep_one_running(number: int) -> None:
        query = fleet.workload.heavy[number % len(fleet.workload.heavy)]
        while not is_closed.is_set():
            played.append(fleet.follow(query, _every(options), fleet.starting_at(-1 - number, tokens[number])))

    def close() -> None:
        is_left.wait(closing_time - time.monotonic())
        is_closed.set()
        while not all(run.done() for run in runs) or not is_left.is_set():
            fleet.cancel_jobs_of(users)
            time.sleep(1)

    with ThreadPoolExecutor(len(tokens) + 1) as threads:
        runs = [threads.submit(keep_one_running, number) for number in range(len(tokens))]
        closing = threads.submit(close)
        try:
            yield played
        finally:
            is_left.set()
    for run in [*runs, closing]:
        run.result()


@contextmanager
def _streaming(fleet: Fleet, options: argparse.Namespace, seconds: float) -> Iterator[None]:
    """Runs `bench.streams.live`, which prints the windows' delays and checks every window."""
    command = [sys.executable, "-m", "bench.streams.live", "--binary", options.binary, "--rate", options.stream]
    command += ["--urls", ",".join(api.url for api in fleet.apis), "--partitions", options.partitions]
    command += ["--seconds", round(seconds), "--windows", *options.windows]
    with subprocess.Popen(list(map(str, command))) as sender:
        yield
    if sender.returncode:
        fleet.judge.problems.append("the stream's run failed")


def report_day(fleet: Fleet, options: argparse.Namespace, played: DayPlayed) -> list[str]:
    """Checks every answer, prints the waits, and returns the key figures."""
    for name, jobs in [("asks", played.asks), ("lookups", played.lookups), ("heavy jobs", played.heavy)]:
        endings = Counter((it.recording.events or [{}])[-1].get("type") for it in jobs)
        struck = sum(any(event.get("state") == "recovering" for event in it.recording.events) for it in jobs)
        print(f"{len(jobs)} {name}, of which {struck} were told of a recovery. Their endings: {dict(endings)}")
    for it in played.lookups:
        fleet.judge.check(it.recording, it.ask.truth.query)
    if options.faults:
        _print_waits_around(options.faults, played)
    _print_waits_by_coverage(played.asks)
    heavy = [(it.ask.truth.query, it.recording) for it in played.heavy]
    figures = report(fleet.judge, day_of(options), played.asks, heavy)
    # A lookup that was cancelled at closing time has waited for ever.
    finals = [next((event for event in it.recording.events if event["type"] == "final"), None) for it in played.lookups]
    waits_s = sorted(it.recording.wait_s(final) for it, final in zip(played.lookups, finals, strict=True))
    return [f"The lookups' waits: {' '.join(f'{wait_s:.2f}' for wait_s in waits_s)} s", *figures]


def usable_s(played: Played) -> float:
    return played.recording.wait_s(played.ask.truth.first_usable(played.recording.events))


def _print_waits_by_coverage(asks: list[Played]) -> None:
    waits_s: dict[str, list[float]] = {name: [] for name in COVERAGE_CLASSES}
    for it in asks:
        coverage = (it.ask.truth.first_usable(it.recording.events) or {}).get("coverage", 1)
        waits_s[next(name for name, most in COVERAGE_CLASSES.items() if coverage <= most)].append(usable_s(it))
    print_table(["read when usable", *_SPREAD], [[name, *_spread(waits)] for name, waits in waits_s.items()])


def _print_waits_around(faults_s: list[float], played: DayPlayed) -> None:
    """For each fault, the asks that were still waiting for a usable estimate then, or that came soon after."""
    asks, rows = [(it.submitted - played.start, usable_s(it)) for it in played.asks], []
    for fault_s in faults_s:
        waits_s = [wait_s for at_s, wait_s in asks if fault_s - wait_s < at_s < fault_s + AFTERMATH_S]
        rows.append([f"{fault_s:g} s", *_spread(waits_s)])
    print_table(["a fault at", *_SPREAD], rows)


_SPREAD = ["asks", "usable: median", "p90", "slowest"]


def _spread(waits_s: list[float]) -> list[str]:
    return [str(len(waits_s)), *(f"{percentile(waits_s, share):.2f}" if waits_s else "" for share in (0.5, 0.9, 1))]
