"""Times jobs one at a time on the idle cluster, and says where each one's time went."""

import time
from dataclasses import dataclass, field, replace
from statistics import median_high

from bench.driver import Ask, Habit
from bench.scale.running import Fleet
from bench.scale.scores import Score, score_all, seconds
from bench.scale.usage import SHARES, Usage
from bench.scoring import print_table
from support.workload import LATE_BY_DEPOT, TOP_CUSTOMERS, Query

# No reading of the counters should span two jobs.
PAUSE_S = 0.6


@dataclass(frozen=True)
class LoneJob:
    title: str
    query: Query | None
    """By default, the heaviest of the workload."""
    runs: int = 1
    habit: Habit = "waits"
    options: dict = field(default_factory=dict)


JOBS = {
    "usable": LoneJob("the main query, until usable", LATE_BY_DEPOT, 8, "stops"),
    "exact": LoneJob("the main query, exact", LATE_BY_DEPOT, 3),
    "top-k": LoneJob("the top 100 customers", TOP_CUSTOMERS),
    "grouping": LoneJob("a grouping of a grouping by id", None),
    "wide": LoneJob("top 100: 6,000 maps, 200 reducers", TOP_CUSTOMERS, options={"maps": 6000, "reducers": 200}),
}
TIMES = ["took, s", "range", "limit", "started; first; usable", "longest gap", "shuffle MB", "rebuilt; rerun"]
PHASES = ["mapping ended: half; 90%; last", "computing ended: half; 90%; last"]


def time_lone_jobs(fleet: Fleet, names: list[str], start: float, patience_s: float) -> list[Score]:
    """Runs them in turn from the Unix time `start`. A job's runs go through nodes that are spread over the cluster."""
    queries = {name: JOBS[name].query or fleet.workload.heavy[-1] for name in names}
    queries = {name: replace(query, sql=fleet.comment + query.sql) for name, query in queries.items()}
    fleet.prepare(queries.values())
    time.sleep(max(0, start - time.time()))
    began, played = time.time(), []
    for name in names:
        job = JOBS[name]
        ask = Ask(0, fleet.truth(queries[name]), job.habit, job.options, leave_at_s=patience_s)
        for run in range(job.runs):
            time.sleep(PAUSE_S)
            played.append((name, fleet.follow(ask, fleet.starting_at(run * len(fleet.apis) // job.runs))))
    usage, scores = Usage.fetch(fleet.watchers, began), score_all(fleet, played)
    _report(fleet, usage, {name: [it for it in scores if it.role == name] for name in names})
    return scores


def _took_s(score: Score) -> float:
    return score.exact_s if score.wants_exact else score.usable_s


def _report(fleet: Fleet, usage: Usage, runs: dict[str, list[Score]]) -> None:
    limits, times, shares, reasons = fleet.limits(usage), [], [], []
    for name, scores in runs.items():
        title, took_s = JOBS[name].title, sorted(map(_took_s, scores))
        job = next(it for it in scores if _took_s(it) == median_high(took_s))
        times.append(
            [
                title,
                seconds(_took_s(job)),
                f"{seconds(took_s[0])} to {seconds(took_s[-1])}" if len(took_s) > 1 else "",
                seconds(limits.exact_s(job.query) if job.wants_exact else limits.usable_s()),
                "; ".join(map(seconds, (job.started_s, job.first_s, job.usable_s))),
                seconds(max(it.gap_s for it in scores)),
                f"{job.stats.get('shuffle_bytes', 0) / 1e6:,.0f}",
                "; ".join(str(job.stats.get(cost, 0)) for cost in ("partitions_rebuilt", "chunks_rerun")),
            ]
        )
        start, end = job.unix_s, job.unix_s + job.ended_s
        mapping, computing = (usage.phase(counter, start, end) for counter in ("chunks", "compute"))
        if job.wants_exact and mapping.ends:
            most = start + mapping.ended_s(0.9)
            shares.append([f"{title}: until 90% had mapped", str(mapping), str(computing), *usage.shares(start, most)])
            if end - most > usage.machines[0].period_s:
                shares.append([f"  the {end - most:.1f} s after that", "", "", *usage.shares(most, end)])
            fault = "It was told of a recovery. " if job.spans_in("recovering") else ""
            reasons.append(f"- {title}. {fault}Mapping: {mapping.why_last()}. Computing: {computing.why_last()}.")
    print_table(["alone; the median run", *TIMES], times)
    print(f"\n{limits}")
    if shares:
        print_table(["the machines' time", *PHASES, *SHARES], shares)
        print(f"\nPhases are good to {usage.machines[0].period_s} s. Why the last nodes were last:", *reasons, sep="\n")
