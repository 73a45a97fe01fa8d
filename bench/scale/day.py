"""Plays a day: analysts, dashboards, heavy groupings that restart as they end, and perhaps a stream and new files."""

import argparse
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from random import Random

from bench.analysts import Day, day_of
from bench.driver import RETRY_AFTER_S, Analyst, Ask, Played, play
from bench.scale.counters import etcd_load, node_counters
from bench.scale.growth import growing, growth_for
from bench.scale.running import Fleet
from bench.scale.script import analysts_asks, dashboards_asks
from support.binary import Firstlight

# The users' processes take about this long to start. Heavy jobs and the stream use that time to settle.
LEAD_S = 5
PROCESSES_PER_CORE = 2


@dataclass(frozen=True)
class DayPlayed:
    start: float
    """As a Unix time."""
    jobs: list[tuple[str, Played]]
    """Each with its user's role."""
    client_cpu_s: float


def play_day(fleet: Fleet, options: argparse.Namespace) -> DayPlayed:
    """Jobs that overrun the day and its grace are cancelled, and their answers count as never having come."""
    day, random, workload = day_of(options), Random(options.day_seed), fleet.workload
    fleet.prepare([*workload.questions, *workload.lookups, *workload.distinct_counts, *workload.heavy])
    scripts = [("analysts", asks) for asks in analysts_asks(fleet, day, random, options)]
    scripts += [("dashboards", asks) for asks in dashboards_asks(fleet, day, random, options)]
    # The driver gives neighbours to one process, and a rush should fall on all the processes.
    random.shuffle(scripts)
    with ExitStack() as stack:
        tokens = stack.enter_context(fleet.users(len(scripts) + options.heavy))
        users = [
            Analyst(fleet.starting_at(number * len(fleet.apis) // len(scripts), tokens[number]), asks)
            for number, (_, asks) in enumerate(scripts)
        ]
        firstlight = Firstlight(options.binary.resolve())
        growth = options.gain and stack.enter_context(growth_for(firstlight, fleet.apis, day.length_s, options.gain))
        stack.enter_context(etcd_load(options.etcd))
        stack.enter_context(node_counters(fleet.apis))
        start = time.monotonic() + max(min(LEAD_S, day.length_s), options.start - time.time())
        time.sleep(max(0, start - LEAD_S - time.monotonic()))
        if options.stream:
            stack.enter_context(_streaming(fleet, options, start + day.length_s - time.monotonic()))
        if growth:
            stack.enter_context(growing(growth, start))
        with ThreadPoolExecutor(max(1, options.heavy)) as threads:
            heavy = [
                threads.submit(_keep_heavy_job_running, fleet, number, token, day, start, options)
                for number, token in enumerate(tokens[len(scripts) :])
            ]
            played, cpu_s = play(users, start, PROCESSES_PER_CORE * len(os.sched_getaffinity(0)))
    fleet.judge.problems += growth.problems if growth else []
    jobs = list(zip((role for role, asks in scripts for _ in asks), played, strict=True))
    jobs += [("heavy jobs", it) for run in heavy for it in run.result()]
    # The driver starts late if its processes are not ready.
    start = played[0].submitted - played[0].ask.at_s if played else start
    return DayPlayed(start + time.time() - time.monotonic(), jobs, cpu_s)


def _keep_heavy_job_running(
    fleet: Fleet, number: int, token: str, day: Day, start: float, options: argparse.Namespace
) -> list[Played]:
    truth, played = fleet.truth(fleet.workload.heavy[number % len(fleet.workload.heavy)]), []
    every = {"every": options.every} if options.every else {}
    while (at_s := time.monotonic() - start) < day.length_s:
        ask = Ask(at_s, truth, options=every, leave_at_s=day.length_s + options.grace)
        played.append(fleet.follow(ask, fleet.starting_at(-1 - number, token)))
        # A job that is refused or fails at once must not become a flood of submits.
        time.sleep(max(0, played[-1].submitted + RETRY_AFTER_S - time.monotonic()))
    return played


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
