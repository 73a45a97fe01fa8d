"""Times a cluster that is already running, on any number of machines, and checks every answer.

The cluster must hold the tables of `firstlight generate`. This module injects no faults: the operator may do so while
it runs.
"""

import argparse
import json
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import cache
from itertools import cycle
from pathlib import Path
from random import Random
from threading import Event

from bench.analysts import add_day_options, day_of, longest_gap_s, report, script
from bench.driver import Ask, Conversation, Played, play
from bench.questions import questions
from bench.scale.oracle import Merger
from bench.scoring import Judge, print_table
from support.accuracy import Truth
from support.api import Api, RefusedError
from support.compare import Result
from support.events import Recording
from support.workload import LATE_BY_DEPOT, TOP_CUSTOMERS, Query

# Each query costs every machine seconds of DuckDB time, so analysts share this many. None repeats within a rush.
QUESTIONS = 80
JOBS = {
    "main": (LATE_BY_DEPOT, {}),
    "customers": (TOP_CUSTOMERS, {}),
    "wide": (TOP_CUSTOMERS, {"maps": 6000, "reducers": 200}),
}
HEADER = ["job", "first", "usable", "exact", "longest gap", "shuffle MB", "recovering at", "rebuilt", "chunks rerun"]
ETCD_COUNTERS = {
    "cores": "process_cpu_seconds_total",
    "writes/s": "etcd_mvcc_put_total",
    "bytes in/s": "etcd_network_client_grpc_received_bytes_total",
    "watch events/s": "etcd_debugging_mvcc_events_total",
}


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

    def follow(self, query: Query, options: dict, first: int = 0) -> Recording:
        """Runs a job to its end, through another node if the `first` fails."""
        ask = Ask(0, self.truth(query), options=options)
        return Conversation(self.apis[first:] + self.apis[:first], ask, time.monotonic()).hold()[0]

    def cancel_all(self) -> None:
        def cancel(job: dict) -> None:
            with suppress(OSError, RefusedError):
                self.apis[-1].cancel(job["job"])

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(cancel, (job for job in self.apis[-1].json("GET", "/v1/jobs") if _is_running(job))))


def _is_running(job: dict) -> bool:
    """Whether a batch job is running. Continuous queries belong to another benchmark and are ignored."""
    return job["state"] == "running" and "TUMBLE" not in job["sql"]


def _queries(seed: int) -> list[Query]:
    return [*questions(Random(seed), QUESTIONS), LATE_BY_DEPOT, TOP_CUSTOMERS]


def time_jobs(fleet: Fleet, names: list[str]) -> list[str]:
    rows = []
    for name in names:
        query, options = JOBS[name]
        recording = fleet.follow(query, options)
        outcome = fleet.judge.score(recording, fleet.truth(query), name)
        events, stats = recording.events, recording.events[-1].get("stats", {})
        trouble = next((place for place, event in enumerate(events) if event.get("state") == "recovering"), None)
        coverage = max((event.get("coverage", 0) for event in events[:trouble]), default=0)
        waits_s = [outcome.first_s, outcome.usable_s, outcome.exact_s, longest_gap_s(recording)]
        cells = [name, *(f"{wait_s:.2f}" for wait_s in waits_s), f"{outcome.shuffle_bytes / 1e6:,.0f}"]
        cells += ["" if trouble is None else f"{coverage:.0%}"]
        rows.append(cells + [str(stats.get(cost)) for cost in ("partitions_rebuilt", "chunks_rerun")])
    print_table(HEADER, rows)
    return []


def time_day(fleet: Fleet, options: argparse.Namespace) -> list[str]:
    """Times the working day. Exact answers are costly at this scale, so jobs that overrun are cancelled."""
    day, truths = day_of(options), list(map(fleet.truth, fleet.queries))[:QUESTIONS]
    analysts, others = script(fleet.random, day, fleet.apis, lambda _: truths[0]), cycle(truths)
    for analyst, own in zip(analysts, cycle(truths), strict=False):
        for place, ask in enumerate(analyst.asks):
            truth = own if day.is_in_rush(ask) else next(others)
            seed = {"seed": fleet.random.randrange(2**31)} if options.own_seeds else {}
            analyst.asks[place] = replace(ask, truth=truth, habit=options.habit or ask.habit, options=seed)

    def keep_one_running(number: int) -> list[tuple[Query, Recording]]:
        query = (TOP_CUSTOMERS, LATE_BY_DEPOT)[number % 2]
        return [(query, fleet.follow(query, {}, -1 - number)) for _ in iter(closing_time.is_set, True)]

    def close() -> None:
        over.wait(day.length_s + options.grace)
        closing_time.set()
        while not all(run.done() for run in heavy) or not over.is_set():
            fleet.cancel_all()
            time.sleep(1)

    closing_time, over = Event(), Event()
    with ThreadPoolExecutor(options.heavy + 1) as threads:
        heavy = [threads.submit(keep_one_running, number) for number in range(options.heavy)]
        threads.submit(close)
        try:
            played, _ = play(analysts)
        finally:
            over.set()
    struck = sum(any(event.get("state") == "recovering" for event in it.recording.events) for it in played)
    print(f"{len(played)} asks, of which {struck} were told of a recovery")
    if options.dump:
        _dump(played, options.dump)
    return report(fleet.judge, day, played, [job for run in heavy for job in run.result()])


def _dump(played: list[Played], file: Path) -> None:
    with file.open("w") as out:
        for it in sorted(played, key=lambda it: it.ask.at_s):
            events, truth = it.recording.events, it.ask.truth
            usable_s = it.recording.wait_s(truth.first_usable(events))
            steps = [
                f"{wait_s:.2f}:{event.get('state') or event.get('coordinator') or format(event['coverage'], '.2g')}"
                for wait_s, event in zip(it.recording.waits_s, events, strict=True)
                if event["type"] != "error"
            ]
            print(f"{usable_s:.2f} {it.ask.at_s:.1f} {truth.query.name} {truth.query.kind}", *steps, file=out)


@contextmanager
def etcd_load(urls: list[str]) -> Iterator[None]:
    """Prints the mean load of the busiest member."""
    before, began = [Api(url, None).metrics() for url in urls], time.monotonic()
    yield
    after, seconds = [Api(url, None).metrics() for url in urls], time.monotonic() - began
    for unit, name in ETCD_COUNTERS.items() if urls else []:
        rate = max(late.get(name, 0) - early.get(name, 0) for early, late in zip(before, after, strict=True)) / seconds
        print(f"etcd: {rate:,.2f} {unit}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("parts", nargs="+", choices=["questions", "day", *JOBS], help="`questions` only lists them, for the oracle")
    add("--seed", type=int, required=True, help="of the questions")
    add("--url", help="any node's; the token is read from FIRSTLIGHT_TOKEN")
    add("--partials", type=Path, help="a folder that holds what bench.scale.oracle wrote on each machine")
    add("--etcd", type=lambda urls: urls.split(","), default=[], help="the members' URLs, to report their load")
    add_day_options(parser)
    add("--grace", type=float, default=25, help="the seconds after the day at which all is cancelled (default: 25)")
    add("--habit", choices=["stops", "waits"], help="what every analyst does (default: a mix)")
    add("--own-seeds", action="store_true", help="each analyst insists on a sample of their own")
    add("--dump", type=Path, help="a file for each ask's wait, when it was sent, and when each event came")
    options = parser.parse_args()
    if options.parts == ["questions"]:
        return print(json.dumps([query.sql for query in _queries(options.seed)], indent=1))

    fleet = Fleet(options)
    print(f"{len(fleet.apis)} nodes")
    with etcd_load(options.etcd):
        figures = time_day(fleet, options) if options.parts == ["day"] else time_jobs(fleet, options.parts)
    fleet.judge.conclude(figures)


if __name__ == "__main__":
    main()
