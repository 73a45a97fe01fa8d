"""The number that matters most: the wait for a usable estimate when 80 analysts send different queries at once."""

from dataclasses import dataclass
from random import Random
from statistics import median

from bench.driver import Analyst, Ask, Habit, play
from bench.meter import Usage, metered
from bench.peer import Peer
from bench.questions import questions
from bench.scoring import Judge, Outcome, percentile, print_slowest, print_table
from bench.stage import Stage, common_options, set_stage
from support.accuracy import Truth
from support.workload import Query

HEADER = [
    "rush",
    "first p99",
    "usable median",
    "p99",
    "slowest",
    "last end",
    "DuckDB",
    "CPU s",
    "peak MB",
    "driver CPU s",
]


@dataclass(frozen=True)
class Rush:
    queries: list[Query]
    outcomes: list[Outcome]
    last_end_s: float
    duckdb_s: float
    usage: Usage
    driver_cpu_s: float

    @property
    def usable_s(self) -> list[float]:
        return [outcome.usable_s for outcome in self.outcomes]

    def cells(self) -> list[str]:
        first_s = percentile([outcome.first_s for outcome in self.outcomes], 0.99)
        waits_s = [first_s, *(percentile(self.usable_s, share) for share in (0.5, 0.99, 1)), self.last_end_s]
        used = [f"{self.usage.cpu_s:.1f}", f"{self.usage.peak_memory_bytes / 1e6:,.0f}", f"{self.driver_cpu_s:.1f}"]
        return [*(f"{seconds:.3f}" for seconds in [*waits_s, self.duckdb_s]), *used]


@dataclass(frozen=True)
class Questions:
    """What one rush asks. Several builds can be given the same."""

    queries: list[Query]
    seeds: list[dict]
    duckdb_s: float
    """How long DuckDB takes over them all, one after another."""


def draw_questions(random: Random, peer: Peer, analysts: int) -> Questions:
    queries = questions(random, analysts)
    seeds = [{"seed": random.randrange(2**53)} for _ in queries]
    return Questions(queries, seeds, sum(peer.time(query.sql)[0] for query in queries))


def run_rush(stage: Stage, judge: Judge, asked: Questions, habit: Habit, own_seeds: bool) -> Rush:
    queries, seeds, apis = asked.queries, asked.seeds, [node.api for node in stage.cluster.nodes]
    script = [
        Analyst([apis[n % len(apis)]], [Ask(0, Truth(query, stage.peer), habit, seeds[n] if own_seeds else {})])
        for n, query in enumerate(queries)
    ]
    with metered(stage.node_pids) as usage:
        played, driver_cpu_s = play(script)
    outcomes = [judge.score(it.recording, it.ask.truth, "all queries") for it in played]
    last_end_s = max(max(it.recording.waits_s, default=float("inf")) for it in played)
    return Rush(queries, outcomes, last_end_s, asked.duckdb_s, usage, driver_cpu_s)


def key_figures(rushes: list[Rush], stop_once_usable: bool) -> list[str]:
    waits_s = [wait_s for rush in rushes for wait_s in rush.usable_s]
    last = "stop" if stop_once_usable else "exact answer"
    return [
        f"The last {last}: {median(rush.last_end_s / rush.duckdb_s for rush in rushes):.3f} x DuckDB",
        f"The slowest usable estimate: {median(max(rush.usable_s) / rush.duckdb_s for rush in rushes):.3f} x DuckDB",
        f"Median wait for a usable estimate: {percentile(waits_s, 0.5):.3f} s",
        f"p99 wait for a usable estimate: {percentile(waits_s, 0.99):.3f} s",
    ]


def main() -> None:
    parser = common_options(__doc__)
    parser.add_argument("--analysts", type=int, default=80, help="(default: 80)")
    parser.add_argument("--stop-once-usable", action="store_true", help="each cancels at the first usable estimate")
    parser.add_argument("--own-seeds", action="store_true", help="each insists on a sample of their own")
    options = parser.parse_args()
    with set_stage(options) as stage:
        judge = Judge(stage.peer)
        habit = "stops" if options.stop_once_usable else "waits"
        asked = (draw_questions(stage.random, stage.peer, options.analysts) for _ in range(options.runs))
        rushes = [run_rush(stage, judge, each, habit, options.own_seeds) for each in asked]

    print_slowest([job for rush in rushes for job in zip(rush.outcomes, rush.queries, strict=True)])
    print_table(HEADER, [[str(number), *rush.cells()] for number, rush in enumerate(rushes, 1)])
    print("\nSeconds from the submit. Each rush has new queries. DuckDB runs the same ones, one after another.")
    judge.conclude(key_figures(rushes, options.stop_once_usable))


if __name__ == "__main__":
    main()
