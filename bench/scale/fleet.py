"""Times a cluster that is already running, on any number of machines, and checks every answer.

The cluster must hold the tables of `firstlight generate`, in any layout. This module injects no faults: the operator
may do so while it runs, and `--start` and `--faults` then line the day up with them.
"""

import argparse
import json
import os
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import cache
from itertools import cycle
from pathlib import Path
from random import Random
from threading import Event

from bench.analysts import add_day_options, day_of, longest_gap_s, report, script
from bench.driver import Ask, Conversation, Habit, Played, play
from bench.questions import questions
from bench.scale.counters import etcd_load, node_counters
from bench.scale.oracle import Merger
from bench.scoring import Judge, percentile, print_table
from support.accuracy import Truth
from support.api import Api, RefusedError
from support.compare import Result
from support.workload import LATE_BY_DEPOT, TOP_CUSTOMERS, Query

# Each query costs every machine seconds of DuckDB time, so analysts share this many. None repeats within a rush.
QUESTIONS = 80
JOBS = {
    "main": (LATE_BY_DEPOT, {}),
    "customers": (TOP_CUSTOMERS, {}),
    "wide": (TOP_CUSTOMERS, {"maps": 6000, "reducers": 200}),
}
HEADER = ["job", "first", "usable", "exact", "longest gap", "shuffle MB", "recovering at", "rebuilt", "chunks rerun"]
OPENINGS = 10
# An ask that comes this soon after a fault may still meet it.
AFTERMATH_S = 5
BULKY_FIELDS = {"rows", "intervals", "columns"}


class Fleet:
    def __init__(self, options: argparse.Namespace):
        self.random, token = Random(), os.environ["FIRSTLIGHT_TOKEN"]
        self.apis = [Api(node["url"], token) for node in Api(options.url, token).json("GET", "/v1/nodes")]
        # A fault can then be aimed at the coordinator, which is the node that a job is sent to.
        self.apis.sort(key=lambda api: (api.url != options.url, len(api.url), api.url))
        self.queries = _queries(options.seed)
        self._merger = Merger(options.partials, [query.sql for query in self.queries])
        self.judge = Judge(self)
        self.truth = cache(lambda query: Truth(query, self))
        self.run = cache(self._compute)

    def _compute(self, sql: str) -> Result:
        relation = self._merger.run(sql)
        types = dict(zip(relation.columns, map(str, relation.types), strict=True))
        return Result(types, relation.to_arrow_table().to_pylist())

    def follow(self, query: Query, options: dict, first: int = 0, habit: Habit = "waits") -> Played:
        """Runs a job to its end, through another node if the `first` fails."""
        ask = Ask(0, self.truth(query), habit, options)
        return Played(ask, *Conversation(self.apis[first:] + self.apis[:first], ask, time.monotonic()).hold())

    def cancel_all(self) -> None:
        def cancel(job: dict) -> None:
            with suppress(OSError, RefusedError):
                self.apis[-1].cancel(job["job"])

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(cancel, (job for job in self.apis[-1].json("GET", "/v1/jobs") if _is_running(job))))


def _is_running(job: dict) -> bool:
    """Whether one of this benchmark's jobs is running. Those of a stream and of a sample's build are left alone."""
    return job["state"] == "running" and bool(re.search(r"FROM scans\b", job["sql"]))


def _queries(seed: int) -> list[Query]:
    return [*questions(Random(seed), QUESTIONS), LATE_BY_DEPOT, TOP_CUSTOMERS]


def time_openings(fleet: Fleet) -> list[Played]:
    """Times the main job alone until it is usable, through nodes that are spread over the cluster."""
    firsts = [turn * len(fleet.apis) // OPENINGS for turn in range(OPENINGS)]
    played = [fleet.follow(LATE_BY_DEPOT, {}, first, "stops") for first in firsts]
    outcomes = [fleet.judge.score(it.recording, it.ask.truth, "openings") for it in played]
    print("First estimate:", *(f"{wait_s:.3f}" for wait_s in sorted(it.first_s for it in outcomes)))
    print("Usable:", *(f"{wait_s:.3f}" for wait_s in sorted(it.usable_s for it in outcomes)))
    return played


def time_jobs(fleet: Fleet, names: list[str]) -> list[Played]:
    rows, played = [], []
    for name in names:
        query, options = JOBS[name]
        played.append(fleet.follow(query, options))
        recording = played[-1].recording
        outcome = fleet.judge.score(recording, fleet.truth(query), name)
        events, stats = recording.events, recording.events[-1].get("stats", {})
        trouble = next((place for place, event in enumerate(events) if event.get("state") == "recovering"), None)
        coverage = max((event.get("coverage", 0) for event in events[:trouble]), default=0)
        waits_s = [outcome.first_s, outcome.usable_s, outcome.exact_s, longest_gap_s(recording)]
        cells = [name, *(f"{wait_s:.2f}" for wait_s in waits_s), f"{outcome.shuffle_bytes / 1e6:,.0f}"]
        cells += ["" if trouble is None else f"{coverage:.0%}"]
        rows.append(cells + [str(stats.get(cost)) for cost in ("partitions_rebuilt", "chunks_rerun")])
    print_table(HEADER, rows)
    return played


def time_day(fleet: Fleet, options: argparse.Namespace) -> tuple[list[Played], list[str]]:
    """Times the working day. Exact answers are costly at this scale, so jobs that overrun are cancelled."""
    day, truths = day_of(options), list(map(fleet.truth, fleet.queries))[:QUESTIONS]
    analysts, others = script(fleet.random, day, fleet.apis, lambda _: truths[0]), cycle(truths)
    every = {"every": options.every} if options.every else {}
    for analyst, own in zip(analysts, cycle(truths), strict=False):
        for place, ask in enumerate(analyst.asks):
            truth = own if day.is_in_rush(ask) else next(others)
            seed = {"seed": fleet.random.randrange(2**31)} if options.own_seeds else {}
            analyst.asks[place] = replace(ask, truth=truth, habit=options.habit or ask.habit, options=seed | every)

    lead_s = max(0, options.start - time.time())
    start = time.monotonic() + lead_s

    def keep_one_running(number: int) -> list[Played]:
        query = (TOP_CUSTOMERS, LATE_BY_DEPOT)[number % 2]
        time.sleep(lead_s)
        return [fleet.follow(query, every, -1 - number) for _ in iter(closing_time.is_set, True)]

    def close() -> None:
        over.wait(lead_s + day.length_s + options.grace)
        closing_time.set()
        while not all(run.done() for run in heavy) or not over.is_set():
            fleet.cancel_all()
            time.sleep(1)

    closing_time, over = Event(), Event()
    with ThreadPoolExecutor(options.heavy + 1) as threads:
        heavy = [threads.submit(keep_one_running, number) for number in range(options.heavy)]
        threads.submit(close)
        try:
            played, _ = play(analysts, start)
        finally:
            over.set()
    struck = sum(any(event.get("state") == "recovering" for event in it.recording.events) for it in played)
    print(f"{len(played)} asks, of which {struck} were told of a recovery")
    heavy_jobs = [job for run in heavy for job in run.result()]
    endings = Counter((it.recording.events or [{}])[-1].get("type") for it in played + heavy_jobs)
    print("Their endings, with the heavy jobs':", dict(endings))
    if options.faults:
        print_waits_around(options.faults, start, played)
    figures = report(fleet.judge, day, played, [(it.ask.truth.query, it.recording) for it in heavy_jobs])
    return played + heavy_jobs, figures


def print_waits_around(faults_s: list[float], start: float, played: list[Played]) -> None:
    """For each fault, the asks that were still waiting for a usable estimate then, or that came soon after.

    The faults are timed from `start`, on the monotonic clock, even if the analysts were ready only later.
    """
    usable_s = [it.recording.wait_s(it.ask.truth.first_usable(it.recording.events)) for it in played]
    rows = []
    for fault_s in faults_s:
        waits_s = [
            wait_s
            for it, wait_s in zip(played, usable_s, strict=True)
            if fault_s - wait_s < it.submitted - start < fault_s + AFTERMATH_S
        ]
        cells = [f"{percentile(waits_s, share):.2f}" if waits_s else "" for share in (0.5, 1)]
        rows.append([f"{fault_s:g} s", str(len(waits_s)), *cells])
    print_table(["a fault at", "asks", "usable: median", "slowest"], rows)


def _dump(played: list[Played], file: Path) -> None:
    """Writes a line of JSON for each ask: its times, and its events without their rows."""
    to_unix_s = time.time() - time.monotonic()
    with file.open("w") as out:
        for it in sorted(played, key=lambda it: it.submitted):
            events, truth = it.recording.events, it.ask.truth
            steps = [
                {"wait_s": wait_s} | {field: event[field] for field in event.keys() - BULKY_FIELDS}
                for wait_s, event in zip(it.recording.waits_s, events, strict=True)
            ]
            ask = {"unix_s": it.submitted + to_unix_s, "at_s": it.ask.at_s, "habit": it.ask.habit}
            ask |= {"name": truth.query.name, "kind": truth.query.kind, "sql": truth.query.sql}
            ask |= {"usable_s": it.recording.wait_s(truth.first_usable(events)), "events": steps}
            print(json.dumps(ask), file=out)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add(
        "parts",
        nargs="+",
        choices=["questions", "day", "openings", *JOBS],
        help="`questions` only lists them, for the oracle",
    )
    add("--seed", type=int, required=True, help="of the questions")
    add("--url", help="any node's; the token is read from FIRSTLIGHT_TOKEN")
    add("--partials", type=Path, help="a folder that holds what bench.scale.oracle wrote on each machine")
    add("--etcd", type=lambda urls: urls.split(","), default=[], help="the members' URLs, to report their load")
    add_day_options(parser)
    add("--grace", type=float, default=25, help="the seconds after the day at which all is cancelled (default: 25)")
    add("--start", type=float, default=0, help="the Unix time at which the day begins (default: at once)")
    add("--faults", type=float, nargs="+", help="the seconds into the day at which the operator strikes")
    add("--habit", choices=["stops", "waits"], help="what every analyst does (default: a mix)")
    add("--every", help="every job's refresh period, such as 5s (default: the cluster's)")
    add("--own-seeds", action="store_true", help="each analyst insists on a sample of their own")
    add("--dump", type=Path, help="a file for each ask's wait, when it was sent, and when each event came")
    options = parser.parse_args()
    if options.parts == ["questions"]:
        return print(json.dumps([query.sql for query in _queries(options.seed)], indent=1))

    fleet = Fleet(options)
    print(f"{len(fleet.apis)} nodes")
    with etcd_load(options.etcd), node_counters(fleet.apis):
        match options.parts:
            case ["day"]:
                played, figures = time_day(fleet, options)
            case ["openings"]:
                played, figures = time_openings(fleet), []
            case names:
                played, figures = time_jobs(fleet, names), []
    if options.dump:
        _dump(played, options.dump)
    fleet.judge.conclude(figures)


if __name__ == "__main__":
    main()
