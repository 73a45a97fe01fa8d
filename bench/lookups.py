"""Exact lookups of one customer: alone, and then beside a rush and four heavy jobs, all of the same user."""

from collections.abc import Iterator
from itertools import cycle, islice
from statistics import median

from bench.analysts import heavy_jobs, longest_gap_s
from bench.driver import Analyst, Ask, play
from bench.questions import questions
from bench.scoring import Judge, percentile, print_table
from bench.stage import Stage, common_options, set_stage
from support.accuracy import Truth
from support.workload import Query

# The first has no intervals at all. The second has, but is too rare for the sample. The third reads few blocks.
LOOKUPS = {
    "rows": "SELECT shipment_id, scan_time FROM scans WHERE customer_id = {} ORDER BY 1, 2 LIMIT 20",
    "totals": "SELECT count(*) AS n, sum(charge) AS charged FROM scans WHERE customer_id = {}",
    "one hour": "SELECT count(*) AS n FROM scans WHERE customer_id = {} AND scan_time < TIMESTAMP '{hour_ends}'",
}
# Each kind of lookup is sent this long after the rush: while its estimates are imprecise, and while they are refined.
LOOKUP_TIMES_S = (0.3, 1, 2, 4)
RUNS_ALONE = 5


def lookups(stage: Stage) -> Iterator[tuple[str, Query]]:
    """Each kind in turn, and each for another of the smallest customers."""
    smallest = stage.peer.run("SELECT customer_id FROM scans GROUP BY 1 ORDER BY count(*), 1 LIMIT 100").rows
    [first] = stage.peer.run("SELECT (min(scan_time) + INTERVAL 1 HOUR)::TIMESTAMP::VARCHAR AS ends FROM scans").rows
    for row in cycle(smallest):
        for kind, sql in LOOKUPS.items():
            yield kind, Query(kind, "exact", (), sql.format(row["customer_id"], hour_ends=first["ends"]))


def print_lookups(alone_s: dict[str, list[float]], beside_s: dict[str, list[float]]) -> None:
    rows = []
    for kind in LOOKUPS:
        alone, beside = median(alone_s[kind]), beside_s[kind]
        rows.append([kind, *(f"{seconds:.2f}" for seconds in (alone, median(beside), max(beside), max(2, 5 * alone)))])
    print_table(["lookup, seconds", "alone", "beside them: median", "slowest", "the aim"], rows)


def main() -> None:
    parser = common_options(__doc__)
    parser.add_argument("--analysts", type=int, default=80, help="(default: 80)")
    parser.add_argument("--heavy", type=int, default=4, help="how many heavy exact jobs are kept running (default: 4)")
    options = parser.parse_args()
    with set_stage(options) as stage:
        judge, supply, apis = Judge(stage.peer), lookups(stage), [node.api for node in stage.cluster.nodes]
        alone_s, beside_s = ({kind: [] for kind in LOOKUPS} for _ in range(2))
        for kind, query in islice(supply, RUNS_ALONE * len(LOOKUPS)):
            alone_s[kind].append(apis[0].record(query.sql).waits_s[-1])

        usable_s, exact_s, gaps_s = [], [], []
        for _ in range(options.runs):
            asks = [Ask(0, Truth(query, stage.peer)) for query in questions(stage.random, options.analysts)]
            for at_s in LOOKUP_TIMES_S:
                asks += [Ask(at_s, Truth(query, stage.peer)) for _, query in islice(supply, len(LOOKUPS))]
            with heavy_jobs(stage.random, apis, options.heavy) as heavy:
                played, _ = play([Analyst([api], [ask]) for api, ask in zip(cycle(apis), asks)])
            for it in played[: options.analysts]:
                outcome = judge.score(it.recording, it.ask.truth, "all queries")
                usable_s.append(outcome.usable_s)
                exact_s.append(outcome.exact_s)
            for it in played[options.analysts :]:
                judge.check(it.recording, it.ask.truth.query)
                beside_s[it.ask.truth.query.name].append(it.recording.waits_s[-1])
            for query, recording in heavy:
                judge.check(recording, query)
            gaps_s += [longest_gap_s(it.recording) for it in played] + [longest_gap_s(it) for _, it in heavy]

    print_lookups(alone_s, beside_s)
    p99_s = percentile(usable_s, 0.99)
    judge.conclude(
        [
            f"The rush's wait for a usable estimate: median {median(usable_s):.2f} s, p99 {p99_s:.2f} s",
            f"The rush's wait for an exact answer: median {median(exact_s):.2f} s, slowest {max(exact_s):.2f} s",
            f"The longest gap between refreshes: {max(gaps_s):.2f} s",
            f"The slowest lookup: {max(map(max, beside_s.values())):.2f} s",
        ]
    )


if __name__ == "__main__":
    main()
