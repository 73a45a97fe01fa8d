"""Times each reference query alone: with early answers, with --blocking, and on DuckDB, in turn."""

import sys
from dataclasses import dataclass, field
from statistics import geometric_mean, median

from bench.meter import Usage, metered
from bench.scoring import Judge, Outcome, print_table
from bench.stage import Stage, common_options, set_stage
from support.accuracy import GATE_RUNS, Truth
from support.workload import LATE_BY_DEPOT, REFERENCE_QUERIES, Query

HEADER = ["query", "run by", "first s", "usable s", "usable at", "exact s", "CPU s", "peak MB", "shuffle MB"]
PIPELINED, BLOCKING, DUCKDB = "firstlight", "--blocking", "DuckDB"


@dataclass
class Series:
    """The runs of one query in one mode."""

    outcomes: list[Outcome] = field(default_factory=list)
    usages: list[Usage] = field(default_factory=list)

    def add(self, outcome: Outcome, usage: Usage) -> None:
        self.outcomes.append(outcome)
        self.usages.append(usage)

    def median(self, figure: str) -> float:
        return median(getattr(outcome, figure) for outcome in self.outcomes)

    def cells(self) -> list[str]:
        def wait(figure: str) -> str:
            return f"{self.median(figure):.3f} ({max(getattr(outcome, figure) for outcome in self.outcomes):.3f})"

        return [
            wait("first_s"),
            wait("usable_s"),
            f"{self.median('usable_coverage'):.1%}",
            wait("exact_s"),
            f"{median(usage.cpu_s for usage in self.usages):.1f}",
            f"{max(usage.peak_memory_bytes for usage in self.usages) / 1e6:,.0f}",
            f"{self.median('shuffle_bytes') / 1e6:,.1f}" if self.median("shuffle_bytes") else "",
        ]


def measure(stage: Stage, judge: Judge, query: Query, runs: int, seeds: int) -> dict[str, Series]:
    print(f"Running {query.name}", file=sys.stderr)
    truth = Truth(query, stage.peer)

    def run_firstlight(run: int, blocking: bool) -> tuple[Outcome, Usage]:
        api = stage.cluster.nodes[run % len(stage.cluster.nodes)].api
        with metered(stage.node_pids) as usage:
            recording = api.record(query.sql, blocking=blocking, seed=stage.random.randrange(2**53))
        return judge.score(recording, truth, query.name), usage

    series = {PIPELINED: Series(), BLOCKING: Series(), DUCKDB: Series()}
    for run in range(runs):
        series[PIPELINED].add(*run_firstlight(run, blocking=False))
        series[BLOCKING].add(*run_firstlight(run, blocking=True))
        seconds, usage = stage.peer.time(query.sql)
        series[DUCKDB].add(Outcome(seconds, seconds, seconds, usable_coverage=1, shuffle_bytes=0), usage)
    if query.kind != "exact":
        for run in range(runs, seeds):
            series[PIPELINED].add(*run_firstlight(run, blocking=False))
    return series


def key_figures(results: dict[Query, dict[str, Series]]) -> list[str]:
    def exact_against(other: str) -> str:
        ratios = [ways[PIPELINED].median("exact_s") / ways[other].median("exact_s") for ways in results.values()]
        return f"Exact answers, geometric mean: {geometric_mean(ratios):.2f} x {other} (the worst: {max(ratios):.2f})"

    figures = [exact_against(BLOCKING), exact_against(DUCKDB)]
    if ways := results.get(LATE_BY_DEPOT):
        usable_s = ways[PIPELINED].median("usable_s")
        ratio = usable_s / ways[DUCKDB].median("exact_s")
        figures.append(f"Usable estimate of late_by_depot, {ratio:.2f} x DuckDB's exact answer: {usable_s:.3f} s")
    return figures


def main() -> None:
    parser = common_options(__doc__)
    names = [query.name for query in REFERENCE_QUERIES]
    parser.add_argument("--queries", nargs="+", choices=names, default=names, metavar="NAME", help="(default: all six)")
    parser.add_argument(
        "--seeds",
        type=int,
        default=GATE_RUNS,
        help=f"how many runs each estimated query has in all (default: {GATE_RUNS}, which the honesty gate needs)",
    )
    options = parser.parse_args()
    queries = [query for query in REFERENCE_QUERIES if query.name in options.queries]
    with set_stage(options) as stage:
        judge = Judge(stage.peer)
        results = {query: measure(stage, judge, query, options.runs, options.seeds) for query in queries}

    rows = [[query.name, way, *series.cells()] for query, ways in results.items() for way, series in ways.items()]
    print_table(HEADER, rows, labels=2)
    print("\nEach wait is the median (and the worst), from the submit. Memory is the worst; the rest are medians.")
    judge.conclude(key_figures(results))


if __name__ == "__main__":
    main()
