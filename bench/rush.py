"""The number that matters most: the wait for a usable estimate when 80 analysts send different queries at once."""

import multiprocessing
import time
from dataclasses import dataclass
from statistics import median

from bench.meter import Usage, metered
from bench.questions import questions
from bench.scoring import Judge, Outcome, percentile, print_table
from bench.stage import Stage, common_options, set_stage
from harness.accuracy import Truth
from harness.api import Api, RefusedError
from harness.events import Recording
from harness.workload import Query

# Time for every analyst to hear when the rush starts, and go back to sleep.
COUNTDOWN_S = 0.5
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

# Only in the analysts' processes.
_starting_line: "StartingLine"


class StartingLine:
    """Holds every analyst until all are ready, and gives them one moment to submit at."""

    def __init__(self, context, analysts: int):
        self._gathering = context.Barrier(analysts)
        self._start = context.Value("d")

    def wait(self) -> float:
        if self._gathering.wait() == 0:
            self._start.value = time.monotonic() + COUNTDOWN_S
        self._gathering.wait()
        return self._start.value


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


def take_place(starting_line: StartingLine) -> None:
    global _starting_line
    _starting_line = starting_line


def analyst(api: Api, sql: str, seed: int | None, stop_by: Truth | None) -> tuple[Recording, float]:
    """Each has a process, so that none waits for another's turn at the interpreter. Also returns the CPU it used."""
    submit_at, cpu_before_s = _starting_line.wait(), time.process_time()
    try:
        recording = api.record(sql, seed=seed, submit_at=submit_at, satisfied=stop_by.usable if stop_by else None)
    except RefusedError as refusal:
        recording = Recording([], [])
        print(f"Refused with {refusal.status}: {refusal.body}\n  in {sql}")
    return recording, time.process_time() - cpu_before_s


def run_rush(stage: Stage, judge: Judge, analysts: int, stop_once_usable: bool, own_seeds: bool) -> Rush:
    queries, nodes = questions(stage.random, analysts), stage.cluster.nodes
    duckdb_s = sum(stage.peer.time(query.sql)[0] for query in queries)
    truths = [Truth(query, stage.peer) for query in queries]
    seeds = [stage.random.randrange(2**53) for _ in truths]
    tasks = [
        (
            nodes[index % len(nodes)].api,
            truth.query.sql,
            seed if own_seeds else None,
            truth if stop_once_usable else None,
        )
        for index, (truth, seed) in enumerate(zip(truths, seeds, strict=True))
    ]
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["bench.scoring", "bench.stage"])
    with (
        context.Pool(analysts, take_place, (StartingLine(context, analysts),)) as pool,
        metered(stage.node_pids) as usage,
    ):
        recordings, driver_cpu_s = zip(*pool.starmap(analyst, tasks, chunksize=1), strict=True)
    outcomes = [
        judge.score(recording, truth, "all queries") for recording, truth in zip(recordings, truths, strict=True)
    ]
    last_end_s = max(max(recording.waits_s, default=float("inf")) for recording in recordings)
    return Rush(queries, outcomes, last_end_s, duckdb_s, usage, sum(driver_cpu_s))


def print_slowest(rushes: list[Rush], count: int = 5) -> None:
    jobs = [job for rush in rushes for job in zip(rush.outcomes, rush.queries, strict=True)]
    print("\nThe longest waits")
    for outcome, query in sorted(jobs, key=lambda job: -job[0].usable_s)[:count]:
        print(f"  {outcome.usable_s:.3f} s, usable at {outcome.usable_coverage:.1%}: {query.sql}")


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
        rushes = [
            run_rush(stage, judge, options.analysts, options.stop_once_usable, options.own_seeds)
            for _ in range(options.runs)
        ]

    print_slowest(rushes)
    print_table(HEADER, [[str(number), *rush.cells()] for number, rush in enumerate(rushes, 1)])
    print("\nSeconds from the submit. Each rush has new queries. DuckDB runs the same ones, one after another.")
    judge.conclude(key_figures(rushes, options.stop_once_usable))


if __name__ == "__main__":
    main()
