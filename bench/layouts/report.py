"""Sets each layout's figures against their yardsticks and goals, and says which layouts' timings are void."""

import math
from dataclasses import dataclass
from statistics import mean, median

from bench.layouts.measure import Figures, QueryFigures
from bench.scoring import print_slowest, print_table
from support.accuracy import GATE_RUNS
from support.workload import LATE_BY_DEPOT

WHOLE_STOPS = 0.95
# The goal for rows read holds for a query whose ideal is under this share, and is never below so many rows.
SMALL_IDEAL, LEAST_ROWS_GOAL = 0.02, 2_000_000
# A sample of one row in eight holds a little more than an eighth half of the time.
SAMPLE_ROWS_GOAL = 1.01 / 8


@dataclass(frozen=True)
class Comparison:
    """A figure beside its yardstick."""

    figure: float
    yardstick: float
    goal: float | None
    """The largest ratio of the two that meets the goal, where there is one."""
    digits: int = 2

    @property
    def ratio(self) -> float:
        return self.figure / self.yardstick

    def __str__(self) -> str:
        missed = "*" if self.goal is not None and self.ratio > self.goal else ""
        return f"{missed}{self.figure:.{self.digits}f}/{self.yardstick:.{self.digits}f}"


def comparisons(figures: Figures) -> dict[str, Comparison]:
    """Each figure is a median over the runs."""
    found = {f"{query.name} M": _rows_read(it, figures.rows) for query, it in figures.queries.items()}
    main = figures.queries[LATE_BY_DEPOT]
    usable_s = median(outcome.usable_s for outcome in main.outcomes)
    found["usable/DuckDB s"] = Comparison(usable_s, median(main.duckdb_s), goal=0.1, digits=3)
    if figures.rushes:
        slowest_s = median(max(rush.usable_s) for rush in figures.rushes)
        two_s = median(2 * rush.duckdb_s / len(rush.queries) for rush in figures.rushes)
        found["rush/2 of DuckDB's s"] = Comparison(slowest_s, two_s, goal=1)
    if figures.making_sample_s:
        exact = [_exact_answer(it) for it in figures.queries.values()]
        found["exact/no sample s"] = max(exact, key=lambda it: it.ratio)
        found["making/one scan s"] = Comparison(median(figures.making_sample_s), figures.every_column_s, goal=1.5)
        size_goal = max(0.06, 2e9 / figures.table_bytes)
        found["sample/table MB"] = Comparison(figures.sample_bytes / 1e6, figures.table_bytes / 1e6, size_goal, 0)
        found["sample/table M"] = Comparison(figures.sample_rows / 1e6, figures.rows / 1e6, SAMPLE_ROWS_GOAL, 1)
    return found


def _rows_read(query: QueryFigures, table_rows: int) -> Comparison:
    ideal_rows = query.ideal_share * table_rows
    goal = max(3, LEAST_ROWS_GOAL / ideal_rows) if query.ideal_share < SMALL_IDEAL else None
    return Comparison(median(query.rows_until_usable) / 1e6, ideal_rows / 1e6, goal, digits=1)


def _exact_answer(query: QueryFigures) -> Comparison:
    return Comparison(median(query.with_sample_s), median(query.without_sample_s), goal=1.1)


def verdict(figures: Figures, seeds_suffice: bool) -> str:
    """In capitals if the layout's timings are void."""
    if figures.judge.problems:
        return "WRONG"
    if not seeds_suffice:
        return "too few runs"
    # However many seeds there are, a gate has few answers if most jobs reached their end before giving one.
    failures = [len(gate.runs) for gate in figures.judge.gates.values() if not gate.honest]
    failures += [len(whole) for whole in figures.stops_are_whole.values() if mean(whole) < WHOLE_STOPS]
    return "passed" if not failures else "FAILED" if max(failures) >= GATE_RUNS else "in doubt"


def _whole_stops(figures: Figures) -> float:
    """For the worst query. NaN if no job stopped early."""
    return min(map(mean, figures.stops_are_whole.values()), default=math.nan)


def print_details(figures: Figures) -> None:
    """What the summary has no room for: each query's figures, with the worst runs, and each gate."""

    def spread(values: list[float], digits: int = 3) -> str:
        return f"{median(values):.{digits}f} ({max(values):.{digits}f})" if values else ""

    header = ["median (worst)", "ideal", "M rows", "first s", "usable s", "exact s", "DuckDB s", "sampled s", "not s"]
    rows = [
        [
            query.name,
            f"{it.ideal_share:.2%}",
            spread([rows / 1e6 for rows in it.rows_until_usable], 1),
            *(spread([getattr(run, wait) for run in it.outcomes]) for wait in ("first_s", "usable_s", "exact_s")),
            *map(spread, (it.duckdb_s, it.with_sample_s, it.without_sample_s)),
        ]
        for query, it in figures.queries.items()
    ]
    print_table(header, rows)
    if figures.rushes:
        print("Each rush's slowest usable estimate, s:", *(f"{max(rush.usable_s):.3f}" for rush in figures.rushes))
        print("Each rush's median, s:", *(f"{median(rush.usable_s):.3f}" for rush in figures.rushes))
        print("Each rush's last exact answer, s:", *(f"{rush.last_end_s:.1f}" for rush in figures.rushes))
        print("Each rush in DuckDB, s:", *(f"{rush.duckdb_s:.1f}" for rush in figures.rushes))
        print_slowest([job for rush in figures.rushes for job in zip(rush.outcomes, rush.queries, strict=True)], 3)
    if figures.making_sample_s:
        print("Making each sample, s:", *(f"{seconds:.2f}" for seconds in figures.making_sample_s))
    for name, gate in figures.judge.gates.items():
        print(f"  {name}: {gate}")
    for name, whole in figures.stops_are_whole.items():
        print(f"  {name}: {sum(whole)} of {len(whole)} stopped answers had every scored group")
    problems = figures.judge.problems
    print(f"Checked {figures.judge.checked} jobs against DuckDB: {len(problems)} problems", *problems, sep="\n")


def print_summary(results: dict[str, Figures], verdicts: dict[str, str]) -> None:
    """Under 2,000 characters for five layouts, with the key figures last."""
    compared = {layout: comparisons(figures) for layout, figures in results.items()}
    names = list(next(iter(compared.values())))
    rows = [[name, *(str(found[name]) for found in compared.values())] for name in names]
    rows.append(["worst held/wild %", *map(_worst_gate, results.values())])
    whole = map(_whole_stops, results.values())
    rows.append(["stops, all groups", *("no stops" if math.isnan(it) else f"{it:.0%}" for it in whole)])
    rows.append(["honesty gate", *verdicts.values()])
    print_table(["", *results], rows)
    print("Medians. M: million rows, until usable/ideal. * misses its goal.\n")

    def worst(*names: str) -> tuple[Comparison, str]:
        found = [(it[name], layout) for layout, it in compared.items() for name in names]
        return max(found, key=lambda pair: pair[0].ratio)

    for name, title in (("making/one scan s", "Making the sample"), ("exact/no sample s", "Exact with a sample")):
        if name in names:
            found, layout = worst(name)
            print(f"{title}, worst ({layout}): {found.ratio:.2f} x")
    for name, title in (("rush/2 of DuckDB's s", "of a rush"), ("usable/DuckDB s", "of late_by_depot")):
        if name in names:
            found, layout = worst(name)
            print(f"Usable estimate {title}, worst ({layout}), {found.ratio:.2f} x: {found.figure:.3f} s")


def _worst_gate(figures: Figures) -> str:
    gates = [gate for gate in figures.judge.gates.values() if gate.runs]
    return f"{100 * min(it.held for it in gates):.1f}/{100 * max(it.wild for it in gates):.1f}" if gates else "none"
