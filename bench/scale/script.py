"""Who asks what in a day, and when. It is all drawn beforehand, so one seed gives two builds the same day."""

import argparse
from collections.abc import Iterator
from dataclasses import replace
from itertools import cycle
from random import Random

from bench.analysts import HABITS, Day, ask_times_s
from bench.driver import Ask
from bench.scale.running import Fleet

RUSH_ANALYSTS_MAX = 80
# Outside a rush, these shares of an analyst's asks are of use only once exact.
LOOKUP_SHARE, DISTINCT_SHARE = 0.10, 0.04
WATCH_S = (2, 12)
DASHBOARD_ERROR = "5%"


def analysts_asks(fleet: Fleet, day: Day, random: Random, options: argparse.Namespace) -> Iterator[list[Ask]]:
    """Each analyst's asks."""
    workload, leave_at_s = fleet.workload, day.length_s + options.grace
    questions, lookups, counts = (
        cycle(random.sample(queries, len(queries)))
        for queries in (workload.questions, workload.lookups, workload.distinct_counts)
    )
    every = {"every": options.every} if options.every else {}
    for number in range(day.analysts):
        own_day = day if number < RUSH_ANALYSTS_MAX else replace(day, rushes=0)
        asks, rushes = [], 0
        for at_s in ask_times_s(random, own_day):
            [habit], draw = random.choices(list(HABITS), list(HABITS.values())), random.random()
            habit = options.habit or habit
            if own_day.is_in_rush(at_s):
                rushes += 1
                query = workload.questions[(rushes + number) % len(workload.questions)]
            elif draw < LOOKUP_SHARE + DISTINCT_SHARE:
                query, habit = next(lookups if draw < LOOKUP_SHARE else counts), "waits"
            else:
                query = next(questions)
            seed = {"seed": random.randrange(2**31)} if options.own_seeds else {}
            watch_s = random.uniform(*WATCH_S)
            asks.append(Ask(at_s, fleet.truth(query), habit, seed | every, watch_s=watch_s, leave_at_s=leave_at_s))
        yield asks


def dashboards_asks(fleet: Fleet, day: Day, random: Random, options: argparse.Namespace) -> Iterator[list[Ask]]:
    """Each dashboard shows one of a few panels, and asks for it again in every period."""
    leave_at_s, bound = day.length_s + options.grace, {"until_error": DASHBOARD_ERROR}
    period_s, panels = options.dashboard_period, fleet.workload.panels
    for _ in range(options.dashboards):
        truth, at_s, asks = fleet.truth(random.choice(panels)), random.uniform(0, period_s), []
        while at_s < day.length_s:
            asks.append(Ask(at_s, truth, "waits", bound, leave_at_s=leave_at_s))
            at_s += period_s
        yield asks
