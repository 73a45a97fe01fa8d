"""A working day on a few cores or with many analysts, beside heavy jobs, with an exact lookup every second.

At most 80 analysts take part in a rush. They all draw on the same questions, since DuckDB must answer each too.
"""

import argparse
from dataclasses import replace
from itertools import cycle, islice

from bench.analysts import Day, add_day_options, day_of, heavy_jobs, report, script
from bench.driver import Analyst, Ask, play
from bench.lookups import LOOKUPS, RUNS_ALONE, lookups, print_lookups
from bench.questions import questions
from bench.scoring import Judge
from bench.stage import Stage, common_options, set_stage
from support.accuracy import Truth
from support.processes import last_cores, raise_open_file_limit
from support.timed_clients import as_user

RUSH_ANALYSTS_MAX = 80


def analysts_of(stage: Stage, day: Day, question_count: int) -> list[Analyst]:
    truths = cycle([Truth(query, stage.peer) for query in questions(stage.random, question_count)])
    analysts = []
    for number in range(day.analysts):
        own_day = replace(day, analysts=1, rushes=day.rushes if number < RUSH_ANALYSTS_MAX else 0)
        user = as_user(stage.cluster, f"user{number}", number % len(stage.cluster.nodes))
        analysts += script(stage.random, own_day, [user], lambda _: next(truths))
    return analysts


def parse_options() -> argparse.Namespace:
    parser = common_options(__doc__)
    add_day_options(parser, seconds=120, rushes=2, heavy=4)
    parser.add_argument("--cores", type=int, default=8, help="that the nodes share; clients may use all (default: 8)")
    parser.add_argument("--questions", type=int, default=200, help="how many different ones are asked (default: 200)")
    parser.set_defaults(rows=300_000_000)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    raise_open_file_limit()
    with set_stage(options, last_cores(options.cores)) as stage:
        day, judge, supply = day_of(options), Judge(stage.peer), lookups(stage)
        apis = [node.api for node in stage.cluster.nodes]
        alone_s, beside_s = ({kind: [] for kind in LOOKUPS} for _ in range(2))
        for kind, query in islice(supply, RUNS_ALONE * len(LOOKUPS)):
            alone_s[kind].append(apis[0].record(query.sql).waits_s[-1])

        asks = [Ask(at_s + 0.5, Truth(next(supply)[1], stage.peer)) for at_s in range(int(day.length_s))]
        analysts = [Analyst([as_user(stage.cluster, "support")], asks), *analysts_of(stage, day, options.questions)]
        with heavy_jobs(stage.random, apis, options.heavy) as heavy:
            played, _ = play(analysts)
        for it in played[: len(asks)]:
            judge.check(it.recording, it.ask.truth.query)
            beside_s[it.ask.truth.query.name].append(it.recording.waits_s[-1])
        figures = report(judge, day, played[len(asks) :], heavy)
    print_lookups(alone_s, beside_s)
    judge.conclude(figures)


if __name__ == "__main__":
    main()
