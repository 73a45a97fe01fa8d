"""Prints where a day's time went: the users' waits beside their limits, and the machines' own counters."""

import math
import os
from collections import Counter
from statistics import median

from bench.analysts import Day
from bench.scale.day import DayPlayed
from bench.scale.limits import Limits
from bench.scale.scores import Score, seconds
from bench.scale.usage import SHARES, Usage
from bench.scoring import percentile, print_table

# An ask that comes this soon after a fault may still meet it.
AFTERMATH_S = 5
REFRESH_LIMIT_S = 10
SPREAD = {"median": 0.5, "p90": 0.9, "p99": 0.99, "slowest": 1}
# An ask is listed by the share of its rows that its usable estimate rested on.
COVERAGE_CLASSES = {"up to 0.2%": (0, 0.002), "0.2 to 1%": (0.002, 0.01), "over 1%": (0.01, 1)}


def report_day(
    day: Day, played: DayPlayed, scores: list[Score], usage: Usage, limits: Limits, faults_s: list[float]
) -> list[str]:
    """Returns the key figures."""
    asks = [it for it in scores if it.role == "analysts" and it.query.kind != "exact"]
    print_table(["seconds", "count", "never came", *SPREAD, "limit"], _waits(day, scores, asks, limits, faults_s))
    print(f"\n{limits}")
    print_table(
        ["jobs", "count", f"gaps over {REFRESH_LIMIT_S} s", "longest gap", "queued", "recovering", "rebuilt", "rerun"],
        [_troubles(role, [it for it in scores if it.role == role]) for role in sorted({it.role for it in scores})],
    )
    print(f"\nEndings: {dict(Counter(it.ending for it in scores))}")
    for it in sorted(asks, key=lambda it: -it.usable_s)[:3]:
        waits = "; ".join(map(seconds, (it.started_s, it.first_s, it.usable_s)))
        print(f"Asked at {it.at_s:.1f} s; started, first and usable after {waits}: {it.query.sql}")
    if usage.machines:
        _print_usage(day, played.start, scores, usage)
    client = played.client_cpu_s / day.length_s
    print(f"The day began at {played.start:.1f}. Its users took {client:.1f} of {len(os.sched_getaffinity(0))} cores.")

    wanted, usable_s = [it for it in scores if it.wants_exact], [it.usable_s for it in asks] or [math.inf]
    return [
        f"Exact answers that never came: {sum(it.exact_s == math.inf for it in wanted)} of {len(wanted)}",
        f"The longest gap between refreshes: {max((it.gap_s for it in scores), default=0):.1f} s",
        f"Median wait for a usable estimate: {percentile(usable_s, 0.5):.3f} s",
        f"p99 wait for a usable estimate: {percentile(usable_s, 0.99):.3f} s",
    ]


def _waits(day: Day, scores: list[Score], asks: list[Score], limits: Limits, faults_s: list[float]) -> list[list[str]]:
    rows = []

    def add(name: str, waits_s: list[float], limit_s: float | None = None) -> None:
        if waits_s:
            spread = [seconds(percentile(waits_s, share)) for share in SPREAD.values()]
            limit = seconds(limit_s) if limit_s else ""
            rows.append([name, str(len(waits_s)), str(waits_s.count(math.inf)), *spread, limit])

    def add_exact(name: str, jobs: list[Score]) -> None:
        add(name, [it.exact_s for it in jobs], median([limits.exact_s(it.query) for it in jobs] or [0]))

    add("a usable estimate", [it.usable_s for it in asks], limits.usable_s())
    add("  until started", [it.started_s for it in asks])
    add("  then the first estimate", [it.first_s - it.started_s for it in asks if it.started_s < math.inf])
    add("  then usable", [it.usable_s - it.first_s for it in asks if it.first_s < math.inf])
    add("  asked in a rush", [it.usable_s for it in asks if day.is_in_rush(it.at_s)])
    add("  top-k", [it.usable_s for it in asks if it.query.kind == "topk"])
    for name, (least, most) in COVERAGE_CLASSES.items():
        add(f"  with {name} read", [it.usable_s for it in asks if least < it.usable_coverage <= most])
    for fault_s in faults_s:
        struck = [it for it in asks if fault_s - it.usable_s < it.at_s < fault_s + AFTERMATH_S]
        add(f"  around the fault at {fault_s:g} s", [it.usable_s for it in struck])
    add("a dashboard's usable estimate", [it.usable_s for it in scores if it.role == "dashboards"], limits.usable_s())
    add_exact("an analyst's exact answer", [it for it in asks if it.wants_exact])
    add_exact("an exact lookup", [it for it in scores if it.query.name == "lookup"])
    add_exact("distinct customers", [it for it in scores if it.query.name == "customers"])
    add_exact("distinct ids", [it for it in scores if it.query.name == "ids"])
    add_exact("a heavy job", [it for it in scores if it.role == "heavy jobs"])
    return rows


def _troubles(role: str, jobs: list[Score]) -> list[str]:
    gaps = [str(sum(it.gap_s > REFRESH_LIMIT_S for it in jobs)), seconds(max(it.gap_s for it in jobs))]
    told = [str(sum(bool(it.spans_in(state)) for it in jobs)) for state in ("queued", "recovering")]
    costs = [f"{sum(it.stats.get(cost, 0) for it in jobs):,}" for cost in ("partitions_rebuilt", "chunks_rerun")]
    return [role, str(len(jobs)), *gaps, *told, *costs]


def _print_usage(day: Day, start: float, scores: list[Score], usage: Usage) -> None:
    end = start + day.length_s
    spans = {"the day": (start, end)}
    spans |= {f"2 s from the rush at {at_s:g} s": (start + at_s, start + at_s + 2) for at_s in day.rush_times_s()}
    print_table(["the machines' time", *SHARES], [[name, *usage.shares(*span)] for name, span in spans.items()])
    spent, machine_s = usage.spent(start, end), len(usage.machines) * day.length_s
    print(
        f"\nEach second, a machine sent {spent['sent'] / machine_s / 1e6:.2f} MB in {spent['packets'] / machine_s:,.0f}"
        f" packets, and its computing threads waited {spent['queued'] / machine_s:.2f} s for a core."
        f"\nNodes fetched {spent['fetched'] / 1e9:.1f} GB and shuffled {spent['shuffled'] / 1e9:.1f}."
        f" The largest held {usage.peak_resident() / 2**30:.1f} GiB."
    )
    if queued := _union([span for it in scores for span in it.spans_in("queued")], start, end):
        share = sum(until - since for since, until in queued) / day.length_s
        print(f"Some job was queued for {share:.0%} of the day, with machines {usage.idle_during(queued):.0%} idle.")


def _union(spans: list[tuple[float, float]], start: float, end: float) -> list[tuple[float, float]]:
    """The parts of the time from `start` to `end` that some span covers."""
    joined: list[tuple[float, float]] = []
    for since, until in sorted((max(since, start), min(until, end)) for since, until in spans):
        if joined and since <= joined[-1][1]:
            joined[-1] = (joined[-1][0], max(joined[-1][1], until))
        elif since < until:
            joined.append((since, until))
    return joined
