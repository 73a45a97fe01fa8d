"""Times a cluster that is already running, on any number of machines, and checks every answer.

The cluster must hold the tables of `firstlight generate`, in any layout. `day` is the full load, unless options
take parts of it away. This module injects no faults: the operator may do so while it runs, and `--start` and
`--faults` then line the day up with them.
"""

import argparse
import json
import time
from dataclasses import replace
from pathlib import Path

from bench.analysts import add_day_options, longest_gap_s
from bench.driver import Played
from bench.scale.counters import etcd_load, node_counters
from bench.scale.day import play_day, report_day, usable_s
from bench.scale.running import Fleet
from bench.scale.workload import Workload
from bench.scoring import print_table
from support.binary import RELEASE_BUILD
from support.workload import LATE_BY_DEPOT, TOP_CUSTOMERS

JOBS = {
    "main": (LATE_BY_DEPOT, {}),
    "customers": (TOP_CUSTOMERS, {}),
    "wide": (TOP_CUSTOMERS, {"maps": 6000, "reducers": 200}),
}
HEADER = ["job", "first", "usable", "exact", "longest gap", "shuffle MB", "recovering at", "rebuilt", "chunks rerun"]
OPENINGS = 10
BULKY_FIELDS = {"rows", "intervals", "columns"}


def time_openings(fleet: Fleet) -> list[Played]:
    """Times the main job alone until it is usable, through nodes that are spread over the cluster."""
    firsts = [turn * len(fleet.apis) // OPENINGS for turn in range(OPENINGS)]
    played = [fleet.follow(LATE_BY_DEPOT, {}, fleet.starting_at(first), "stops") for first in firsts]
    outcomes = [fleet.judge.score(it.recording, it.ask.truth, "openings") for it in played]
    print("First estimate:", *(f"{wait_s:.3f}" for wait_s in sorted(it.first_s for it in outcomes)))
    print("Usable:", *(f"{wait_s:.3f}" for wait_s in sorted(it.usable_s for it in outcomes)))
    return played


def time_jobs(fleet: Fleet, names: list[str], start: float) -> list[Played]:
    """Runs the jobs in turn, from the Unix time `start`."""
    rows, played = [], []
    for name in names:
        query, options = JOBS[name]
        query = replace(query, sql=fleet.comment + query.sql)
        time.sleep(max(0, start - time.time()))
        played.append(fleet.follow(query, options, fleet.apis))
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
            ask |= {"usable_s": usable_s(it), "events": steps}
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
    add_day_options(parser, seconds=120, rushes=2, heavy=4)
    add("--day-seed", type=int, help="of the analysts' times and habits (default: a new one)")
    add("--lookups", type=int, default=8, help="how many there are in a day (default: 8)")
    add("--stream", type=int, default=200_000, help="scans a second into a continuous query (default: 200,000)")
    add("--partitions", type=int, default=32, help="of the stream's log (default: 32)")
    add("--windows", type=int, nargs="+", default=[5], help="a continuous query for each length, in s (default: 5)")
    add("--gain", type=int, default=4_000_000, help="the rows of a file that comes every 20 s (default: 4,000,000)")
    add("--binary", type=Path, default=RELEASE_BUILD, help="generates those scans (default: this checkout's)")
    add("--grace", type=float, default=25, help="the seconds after the day at which all is cancelled (default: 25)")
    add("--start", type=float, default=0, help="the Unix time at which the day or job begins (default: at once)")
    add("--faults", type=float, nargs="+", help="the seconds into the day at which the operator strikes")
    add("--habit", choices=["stops", "waits"], help="what every analyst does (default: a mix)")
    add("--every", help="every job's refresh period, such as 5s (default: the cluster's)")
    add("--own-seeds", action="store_true", help="each analyst insists on a sample of their own")
    add("--comment", default="", help="goes before each named job's query, such as a pause point to strike at")
    add("--dump", type=Path, help="a file for each ask's wait, when it was sent, and when each event came")
    options = parser.parse_args()
    if options.parts == ["questions"]:
        return print(json.dumps(Workload.of(options.seed).statements(), indent=1))

    fleet = Fleet(options)
    print(f"{len(fleet.apis)} nodes")
    with etcd_load(options.etcd), node_counters(fleet.apis):
        match options.parts:
            case ["day"]:
                day = play_day(fleet, options)
                played = day.asks + day.lookups + day.heavy
            case ["openings"]:
                played = time_openings(fleet)
            case names:
                played = time_jobs(fleet, names, options.start)
    if options.dump:
        _dump(played, options.dump)
    fleet.judge.conclude(report_day(fleet, options, day) if options.parts == ["day"] else [])


if __name__ == "__main__":
    main()
