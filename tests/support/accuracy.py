"""When an estimate is usable, and whether intervals are honest.

Groups with at least 0.1% of the qualifying rows (column `n`) are scored, and a cell is one aggregate of one of them.
A cell is good if its error and its interval's half-width are both within tolerance. An answer is usable if it has
every scored group, no false group, and 90% good cells, by count and weighted by `n`. A top-k answer is usable if 90%
of its rows belong in the top k, within tolerance, and are good.

The honesty gate takes one answer from each of at least 20 runs: 90% of their 95% intervals must hold the exact value,
and at most 1% may miss it by over three half-widths. One wrong group among hundreds would pass that, so no one
cell may be that far off in a fifth of the runs either.
"""

import math
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from support.compare import Result
from support.events import Event, Row, answers, estimates
from support.workload import Query

SCORED_SHARE = 0.001
GOOD_SHARE = 0.9
GATE_RUNS = 20
GATE_HELD = 0.9
GATE_WILD = 0.01
WILD_HALF_WIDTHS = 3
GATE_WORST_CELL = 0.2
# A top-k query may have millions of groups. A shown row that ranks below these is judged as if it were false.
RANKED_ROWS = 100_000


def tolerance(column: str, exact: float) -> float:
    if column.endswith("_rate"):
        return max(0.001, 0.05 * math.sqrt(exact * (1 - exact)))
    return 0.05 * abs(exact)


def first_with_intervals(events: list[Event]) -> Event | None:
    """The gate's first estimate.

    One with no intervals claims nothing, so the first with intervals is the one judged.
    """
    return next((estimate for estimate in estimates(events) if any(estimate.get("intervals") or [])), None)


class Truth:
    """A query's exact result, ready to judge its estimates."""

    def __init__(self, query: Query, oracle):
        self.query = query
        if query.kind == "topk":
            top = re.fullmatch(r"(.*ORDER BY (\w+)[^)]*LIMIT )(\d+)", query.sql, re.DOTALL)
            result = oracle.run(f"{top[1]}{RANKED_ROWS}")
            self.ranked_by, self.k = top[2], min(int(top[3]), len(result.rows))
            kth = float(result.rows[self.k - 1][self.ranked_by])
            self.least_in_top = kth - tolerance(self.ranked_by, kth)
        else:
            result = oracle.run(query.sql)
        self.columns = Result(result.types, [])
        self.values = [name for name in result.types if name not in query.keys]
        self.exact = {self._group(row): row for row in result.rows}
        least = SCORED_SHARE * sum(float(row.get("n", 0)) for row in result.rows)
        self.scored = {group: float(row["n"]) for group, row in self.exact.items() if row.get("n", -1) >= least}

    def usable(self, answer: Event) -> bool:
        if answer["type"] == "final":
            return True
        shown = self._shown(answer)
        if not shown.keys() <= self.exact.keys():
            return False
        if self.query.kind == "topk":
            belong = [group for group in shown if self.exact[group][self.ranked_by] >= self.least_in_top]
            good = sum(self._good(group, self.ranked_by, *shown[group]) for group in belong)
            return len(shown) == self.k and good >= GOOD_SHARE * self.k
        if not self.scored or not self.scored.keys() <= shown.keys():
            return False
        cells = [
            (n, self._good(group, name, *shown[group])) for group, n in self.scored.items() for name in self.values
        ]
        good = [n for n, is_good in cells if is_good]
        return len(good) >= GOOD_SHARE * len(cells) and sum(good) >= GOOD_SHARE * sum(n for n, _ in cells)

    def first_usable(self, events: list[Event]) -> Event | None:
        """The first usable answer that only usable ones follow. A job that failed has none."""
        first = None
        if events and events[-1]["type"] != "error":
            for answer in reversed(answers(events)):
                if not self.usable(answer):
                    break
                first = answer
        return first

    def has_every_scored_group(self, answer: Event) -> bool:
        return self.scored.keys() <= self._shown(answer).keys()

    def errors(self, answer: Event) -> Iterator[float]:
        """For each scored cell, how many tolerances it is from the exact value. A missing cell is infinitely far."""
        shown = self._shown(answer)
        for group in self.scored:
            for name in self.values:
                value, exact = shown[group][0][name] if group in shown else None, float(self.exact[group][name])
                yield math.inf if value is None else abs(float(value) - exact) / tolerance(name, exact)

    def misses(self, answer: Event) -> Iterator[float]:
        """For each interval, how many half-widths its middle is from the exact value."""
        return (miss for _, miss in self.misses_by_cell(answer))

    def misses_by_cell(self, answer: Event) -> Iterator[tuple[tuple, float]]:
        """The same, each with its group and column."""
        for group, (_, intervals) in self._shown(answer).items():
            for name, (low, high) in intervals.items():
                if group not in self.exact:
                    yield (group, name), math.inf
                elif (exact := self.exact[group][name]) is not None:
                    exact, low, high = float(exact), float(low), float(high)
                    rounding = 1e-9 * abs(exact) + 1e-300
                    yield (group, name), abs(exact - (low + high) / 2) / ((high - low) / 2 + rounding)

    def _group(self, row: Row) -> tuple:
        return self.columns.identify(row, self.query.keys)

    def _shown(self, answer: Event) -> dict[tuple, tuple[Row, dict]]:
        intervals = answer.get("intervals") or [{}] * len(answer["rows"])
        return {self._group(row): (row, cells) for row, cells in zip(answer["rows"], intervals, strict=True)}

    def _good(self, group: tuple, name: str, row: Row, intervals: dict) -> bool:
        exact = self.exact[group][name]
        if exact is None:
            return row[name] is None
        if row[name] is None or name not in intervals:
            return False
        low, high = map(float, intervals[name])
        return max(abs(float(row[name]) - float(exact)), (high - low) / 2) <= tolerance(name, float(exact))


@dataclass
class Gate:
    """The honesty gate, for one kind of answer. Shares are pooled, and also averaged by run: the worse counts."""

    runs: list[list[float]] = field(default_factory=list)
    """The misses of each answer that had intervals."""
    wild_runs: Counter = field(default_factory=Counter)
    """By cell, in how many runs it was far off."""

    def add(self, truth: Truth, answer: Event | None) -> None:
        if answer and (misses := list(truth.misses_by_cell(answer))):
            self.runs.append([miss for _, miss in misses])
            self.wild_runs.update(cell for cell, miss in misses if not miss <= WILD_HALF_WIDTHS)

    @property
    def worst_cell(self) -> float:
        """The greatest share of the runs in which one cell was far off. Too few runs are taken for `GATE_RUNS`."""
        return max(self.wild_runs.values(), default=0) / max(len(self.runs), GATE_RUNS)

    @property
    def held(self) -> float:
        return 1 - self._share_beyond(1)

    @property
    def wild(self) -> float:
        return self._share_beyond(WILD_HALF_WIDTHS)

    @property
    def honest(self) -> bool:
        """Whether the gate passes.

        Giving no intervals passes too, so a caller that expects some must check `conclusive`.
        """
        return self.held >= GATE_HELD and self.wild <= GATE_WILD and self.worst_cell < GATE_WORST_CELL

    @property
    def conclusive(self) -> bool:
        return len(self.runs) >= GATE_RUNS

    def _share_beyond(self, half_widths: float) -> float:
        if not self.runs:
            return 0.0
        beyond = [(sum(not miss <= half_widths for miss in misses), len(misses)) for misses in self.runs]
        pooled = sum(count for count, _ in beyond) / sum(total for _, total in beyond)
        return max(pooled, sum(count / total for count, total in beyond) / len(beyond))

    def __str__(self) -> str:
        if not self.runs:
            return "no intervals"
        verdict = "FAILED" if not self.honest else "passed" if self.conclusive else "too few runs to tell"
        counts = f"{sum(map(len, self.runs)):,} intervals in {len(self.runs)} runs"
        worst = f"; {self.wild_runs.most_common(1)[0][0]} wild in {self.worst_cell:.0%}" if self.wild_runs else ""
        return f"{self.held:.1%} held, {self.wild:.2%} wild, of {counts}{worst}: {verdict}"
