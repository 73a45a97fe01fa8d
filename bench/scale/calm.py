"""Whether load is taken for failure: the same rush, on the same few cores, spread over more and more nodes.

Nothing fails, so every move, takeover and chunk that is mapped twice is a false alarm, and adds to the load.
`--freeze-after` measures the other side: how soon a real failure is acted on at the same load.
"""

import argparse
import json
import os
import random
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime
from pathlib import Path

from bench.driver import Analyst, Ask, play
from bench.meter import metered
from bench.peer import Peer
from bench.questions import questions
from bench.scoring import Judge, percentile, print_table
from bench.stage import SCRATCH, add_with_sample, common_options, prepare_tables
from support.accuracy import Truth
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.processes import last_cores, pinned_to
from support.throttling import frozen
from support.workload import LATE_BY_DEPOT, Query

HEADER = ["nodes", "rush", "CPU s", "usable p99", "last end", "moves", "mapped again", "takeovers", "verdicts"]
VERDICTS = 'firstlight_verdicts_total{reason="'


def counters(cluster: Cluster) -> Counter:
    total = Counter()
    for node in cluster.nodes:
        total.update(node.api.metrics())
    return total


@contextmanager
def freezing_a_node(cluster: Cluster, after_s: float | None) -> Iterator[None]:
    """Stops the last node from `after_s` into the block until its end, and prints how soon each job left it."""
    if after_s is None:
        yield
        return
    victim, struck_at = cluster.nodes[-1], time.time() + after_s
    with ExitStack() as stack:
        timer = threading.Timer(after_s, lambda: stack.enter_context(frozen([victim])))
        timer.start()
        yield
        timer.join()
        logs = [(cluster.folder / "logs" / f"{node.id}.log").read_text() for node in cluster.nodes[:-1]]
    left_after_s = {}
    for entry in (json.loads(line) for log in logs for line in log.splitlines() if '"remedy"' in line):
        if (waited_s := datetime.fromisoformat(entry["timestamp"]).timestamp() - struck_at) > 0:
            left_after_s.setdefault(entry["job"], waited_s)
    waits = ", ".join(f"{percentile(list(left_after_s.values()) or [0], share):.1f}" for share in (0.5, 0.9, 1))
    print(f"{len(left_after_s)} jobs left the frozen node. The median, p90 and slowest took {waits} s")


def run_rush(
    cluster: Cluster, judge: Judge, queries: list[Query], options: dict, freeze_after_s: float | None
) -> list[str]:
    apis = [node.api for node in cluster.nodes]
    asks = [Ask(0, Truth(query, judge.peer), options=options) for query in queries]
    before = counters(cluster)
    with metered([node.pid for node in cluster.nodes]) as usage, freezing_a_node(cluster, freeze_after_s):
        played, _ = play([Analyst([apis[n % len(apis)], apis[0]], [ask]) for n, ask in enumerate(asks)])
    added = counters(cluster) - before
    usable_s = [judge.score(it.recording, it.ask.truth, "all queries").usable_s for it in played]
    stats = [it.recording.events[-1].get("stats", {}) for it in played]
    verdicts = [f"{count:.0f} {name[len(VERDICTS) : -2]}" for name, count in added.items() if name.startswith(VERDICTS)]
    return [
        f"{usage.cpu_s:.1f}",
        f"{percentile(usable_s, 0.99):.1f}",
        f"{max(it.recording.waits_s[-1] for it in played):.1f}",
        *(str(sum(job.get(cost, 0) for job in stats)) for cost in ("partitions_rebuilt", "chunks_rerun")),
        f"{added['firstlight_jobs_taken_over_total']:.0f}",
        ", ".join(verdicts) or "-",
    ]


def parse_options() -> argparse.Namespace:
    parser = common_options(__doc__)
    add = parser.add_argument
    add("--rows", type=int, default=30_000_000, help="how many scans to generate (default: 30,000,000)")
    add("--nodes", type=int, nargs="+", default=[8, 25, 64], help="the clusters' sizes (default: 8 25 64)")
    add("--cores", type=int, default=4, help="how many cores all the nodes share (default: 4)")
    add("--analysts", type=int, default=80, help="(default: 80)")
    add("--reducers", type=int, help="of each job (default: the planner's choice)")
    add("--freeze-after", type=float, metavar="SECONDS", help="freeze a node this far into each rush")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    firstlight = Firstlight(options.binary.resolve())
    cores = last_cores(options.cores)
    job_options = {"reducers": options.reducers} if options.reducers else {}
    table = []
    SCRATCH.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch:
        tables = prepare_tables(firstlight, Path(scratch), options, options.layout)
        with Peer(tables) as peer:
            judge = Judge(peer)
            for nodes in options.nodes:
                folder = Path(scratch) / f"{nodes}-nodes"
                folder.mkdir()
                with ExitStack() as stack:
                    with pinned_to(cores):
                        cluster = stack.enter_context(running_cluster(firstlight, folder, options.store, nodes=nodes))
                    cluster.add_table("depots", tables["depots"].path)
                    add_with_sample(cluster, "scans", tables["scans"], options.sample, options.seed)
                    cluster.api.run(LATE_BY_DEPOT.sql)
                    # Every size of cluster is asked the same questions.
                    draws = random.Random(options.seed)
                    for rush in range(1, options.runs + 1):
                        queries = questions(draws, options.analysts)
                        cells = run_rush(cluster, judge, queries, job_options, options.freeze_after)
                        table.append([str(nodes), str(rush), *cells])

    print(
        f"{firstlight.path} on {len(cores)} cores; seed {options.seed}; the machine's load is {os.getloadavg()[0]:.1f}"
    )
    print_table(HEADER, table)
    cpu_s = [sum(float(row[2]) for row in table if row[0] == str(nodes)) for nodes in options.nodes]
    judge.conclude(
        [
            f"Reducers moved: {sum(int(row[5]) for row in table)}",
            f"CPU on {options.nodes[-1]} nodes: {cpu_s[-1] / cpu_s[0]:.2f} x that on {options.nodes[0]}",
        ]
    )


if __name__ == "__main__":
    main()
