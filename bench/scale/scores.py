"""Checks every job of a measurement against the oracle, and reduces its events to a few times."""

import json
import math
import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from bench.driver import Played
from bench.scale.running import Fleet
from bench.scoring import Judge
from support.events import ENDINGS, Recording, answers
from support.workload import Query

BULKY_FIELDS = {"rows", "intervals", "columns"}


@dataclass(frozen=True)
class Score:
    """Times are seconds from the submit. One that never came is infinite."""

    query: Query
    role: str
    at_s: float
    unix_s: float
    wants_exact: bool
    started_s: float
    first_s: float
    usable_s: float
    exact_s: float
    usable_coverage: float
    gap_s: float
    """The longest time from one answer to the next, or to the moment when the user stopped waiting for it."""
    ending: str
    steps: list[dict]
    """The events without their rows, each with its `wait_s`."""

    @property
    def ended_s(self) -> float:
        return self.steps[-1]["wait_s"] if self.steps else 0

    @property
    def stats(self) -> dict:
        return next((step["stats"] for step in reversed(self.steps) if "stats" in step), {})

    def spans_in(self, state: str) -> list[tuple[float, float]]:
        """The Unix times from each status with this state to the next event."""
        pairs = (pair for pair in pairwise(self.steps) if pair[0].get("state") == state)
        return [(self.unix_s + status["wait_s"], self.unix_s + after["wait_s"]) for status, after in pairs]


# The processes that score inherit these, since a day's events are too large to send to them.
_fleet: Fleet
_jobs: list[tuple[str, Played]]


def score_all(fleet: Fleet, jobs: list[tuple[str, Played]]) -> list[Score]:
    """Each job comes with its user's role. What is wrong goes to `fleet.judge`."""
    global _fleet, _jobs
    _fleet, _jobs = fleet, jobs
    fleet.prepare(played.ask.truth.query for _, played in jobs)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("fork")) as pool:
        scored = list(pool.map(_score, range(len(jobs)), chunksize=8))
    for _, checked, problems, gates in scored:
        fleet.judge.checked += checked
        fleet.judge.problems += problems
        for name, gate in gates.items():
            fleet.judge.gates[name].runs += gate.runs
            fleet.judge.gates[name].wild_runs += gate.wild_runs
    return [score for score, *_ in scored]


def _score(place: int) -> tuple[Score, int, list[str], dict]:
    role, played = _jobs[place]
    recording, ask, judge = Recording(played.recording.waits_s, played.recording.lines), played.ask, Judge(_fleet)
    events, outcome = recording.events, judge.score(recording, ask.truth, role)
    ending = events[-1]["type"] if events and events[-1]["type"] in ENDINGS else "unended" if events else "unstarted"
    # A job that its user left is late, which the tables show. It is not wrong.
    problems = [problem for problem in judge.problems if not problem.startswith("the job did not end")]
    left_s = played.cancelled_s or (math.inf if ending in ENDINGS else ask.leave_at_s - ask.at_s)
    refreshes_s = [wait_s for wait_s in map(recording.wait_s, answers(events)) if wait_s < left_s]
    refreshes_s += [left_s] if left_s < math.inf else []
    score = Score(
        query=ask.truth.query,
        role=role,
        at_s=ask.at_s,
        unix_s=played.submitted + time.time() - time.monotonic(),
        wants_exact=ask.habit != "stops" and "until_error" not in ask.options,
        started_s=recording.waits_s[0] if events else math.inf,
        first_s=outcome.first_s,
        usable_s=outcome.usable_s,
        exact_s=outcome.exact_s,
        usable_coverage=outcome.usable_coverage,
        # One who vanishes is not there to be refreshed.
        gap_s=0 if ask.habit == "vanishes" else max((b - a for a, b in pairwise(refreshes_s)), default=0),
        ending=ending,
        steps=[
            {"wait_s": wait_s} | {field: event[field] for field in event.keys() - BULKY_FIELDS}
            for wait_s, event in zip(recording.waits_s, events, strict=True)
        ],
    )
    # Dashboards repeat a few queries on one sample, so their intervals are not the independent runs that a gate needs.
    return score, judge.checked, problems, {} if role == "dashboards" else dict(judge.gates)


def dump(scores: list[Score], file: Path) -> None:
    """Writes a line of JSON for each job."""
    with file.open("w") as out:
        for score in sorted(scores, key=lambda it: it.unix_s):
            print(json.dumps(vars(score) | {"query": vars(score.query)}), file=out)


def seconds(value: float) -> str:
    return "never" if not math.isfinite(value) else f"{value:.3f}" if value < 0.1 else f"{value:.2f}"
