"""Turns clients' recordings into latencies, and collects what voids them: wrong answers and dishonest intervals."""

import math
import sys
from collections import defaultdict
from dataclasses import dataclass

from bench.peer import Peer
from support.accuracy import Gate, Truth, first_with_intervals
from support.events import Recording, answers
from support.promises import check_job
from support.workload import Query


@dataclass(frozen=True)
class Outcome:
    """One job's latencies, in seconds from its submit. An answer that never came has infinite latency."""

    first_s: float
    usable_s: float
    exact_s: float
    usable_coverage: float
    shuffle_bytes: int


class Judge:
    def __init__(self, peer: Peer):
        self.peer = peer
        self.checked = 0
        self.problems: list[str] = []
        self.gates: dict[str, Gate] = defaultdict(Gate)

    def check(self, recording: Recording, query: Query) -> None:
        self.checked += 1
        problems = check_job(recording.events, query.sql, self.peer).problems
        self.problems += [f"{problem}\n  in {query.sql}" for problem in problems]

    def score(self, recording: Recording, truth: Truth, gate_name: str) -> Outcome:
        events, query = recording.events, truth.query
        self.check(recording, query)
        usable, seen = truth.first_usable(events), answers(events)
        if query.kind != "exact":
            self.gates[f"{gate_name}, first estimates"].add(truth, first_with_intervals(events))
            self.gates[f"{gate_name}, first usable"].add(truth, usable)
        return Outcome(
            first_s=recording.wait_s(seen[0] if seen else None),
            usable_s=recording.wait_s(usable),
            exact_s=recording.wait_s(next((answer for answer in seen if answer["type"] == "final"), None)),
            usable_coverage=usable["coverage"] if usable else math.nan,
            shuffle_bytes=seen[-1].get("stats", {}).get("shuffle_bytes", 0) if seen else 0,
        )

    def conclude(self, key_figures: list[str]) -> None:
        """Prints the verdicts, and then the figures, unless they are void: then the benchmark fails instead."""
        print("\nThe honesty gate (at least 90% of intervals hold; at most 1% are wild, over three half-widths out)")
        for name, gate in self.gates.items():
            print(f"  {name}: {gate}")
        print(f"\nChecked {self.checked} jobs against DuckDB: {len(self.problems)} problems", *self.problems, sep="\n")
        if self.problems or any(gate.conclusive and not gate.honest for gate in self.gates.values()):
            sys.exit("The timings are void.")
        print("", *key_figures, sep="\n")


def percentile(values: list[float], share: float) -> float:
    """The nearest-rank percentile, so that the value is a latency that was actually observed."""
    return sorted(values)[max(0, math.ceil(share * len(values)) - 1)]


def print_slowest(jobs: list[tuple[Outcome, Query]], count: int = 5) -> None:
    print("\nThe longest waits")
    for outcome, query in sorted(jobs, key=lambda job: -job[0].usable_s)[:count]:
        print(f"  {outcome.usable_s:.3f} s, usable at {outcome.usable_coverage:.1%}: {query.sql}")


def print_table(header: list[str], rows: list[list[str]], labels: int = 1) -> None:
    """Prints a Markdown table for the journal. The first `labels` columns hold text, and the rest numbers."""
    widths = [max(map(len, column)) for column in zip(header, *rows, strict=True)]
    print()
    for row in [header, ["-" * width for width in widths], *rows]:
        cells = [(cell.ljust if index < labels else cell.rjust)(widths[index]) for index, cell in enumerate(row)]
        print("|", " | ".join(cells), "|", flush=True)
