"""Times each query of a suite to its exact answer, by turns with DuckDB on as many threads, and checks every answer."""

import argparse
import os
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from statistics import geometric_mean

from bench.meter import metered
from bench.stage import SCRATCH
from bench.suites.workloads import SUITES
from support.api import RefusedError
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import Cluster, running_cluster
from support.compare import Result
from support.oracle import Oracle

# The kernel counts CPU time in ticks of this length.
TICK_S = 0.01


@dataclass(frozen=True, order=True)
class Cost:
    wall_s: float
    cpu_s: float


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--suite", choices=SUITES, default="tpch", help="(default: tpch)")
    add("--binary", type=Path, nargs="+", default=[RELEASE_BUILD], help="the builds (default: this checkout's)")
    add("--scale", type=float, default=5, help="about 0.3 GB of files for each unit (default: 5)")
    add("--data", type=Path, help="a folder of tables to reuse; if it has none, they are made and kept")
    add("--queries", nargs="+", help="which to run (default: all)")
    add("--nodes", type=int, default=2, help="(default: 2)")
    add("--threads", type=int, default=12, help="of DuckDB, and of all the nodes together (default: 12)")
    add("--runs", type=int, default=2, help="of each query, of which the fastest counts (default: 2)")
    options = parser.parse_args()

    SCRATCH.mkdir(exist_ok=True)
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="suites-", dir=SCRATCH)))
        builds, folder = [Firstlight(binary.resolve()) for binary in options.binary], options.data or scratch / "data"
        folder.mkdir(parents=True, exist_ok=True)
        tables, queries = SUITES[options.suite](builds[0], folder, options.scale)
        size, clusters = {"nodes": options.nodes, "threads": options.threads // options.nodes, "memory": "8GiB"}, []
        for number, build in enumerate(builds):
            clusters.append(stack.enter_context(running_cluster(build, scratch / str(number), **size)))
            clusters[-1].add_tables(tables)
        print(f"{options.suite} at scale {options.scale:g}; the machine's load was {os.getloadavg()[0]:.0f}")
        print("query; seconds and CPU-seconds of DuckDB; the same of each build, with its time over DuckDB's")
        oracle = Oracle(tables, options.threads)
        outcomes = {it: _race(it, queries[it], oracle, clusters, options.runs) for it in options.queries or queries}
    right = {name: costs for name, costs in outcomes.items() if costs}
    print(f"{len(right)} of {len(outcomes)} answers were right. Over DuckDB's, those took:")
    for number, binary in enumerate(options.binary if right else [], 1):
        print(binary)
        _summarise("time", {name: costs[number].wall_s / costs[0].wall_s for name, costs in right.items()})
        _summarise("CPU", {name: costs[number].cpu_s / costs[0].cpu_s for name, costs in right.items()})
    sys.exit(0 if len(right) == len(outcomes) else 1)


def _race(name: str, sql: str, oracle: Oracle, clusters: list[Cluster], runs: int) -> list[Cost] | None:
    """The least cost of DuckDB, and then of each cluster. It is `None` if any answer was wrong."""
    rounds = []
    for _ in range(runs):
        with metered([os.getpid()]) as usage:
            started = time.monotonic()
            relation = oracle.db.sql(sql)
            table, wall_s = relation.to_arrow_table(), time.monotonic() - started
        # Columns are compared by position, since the engines name expressions differently.
        places = [str(place) for place in range(table.num_columns)]
        types = dict(zip(places, map(str, relation.types), strict=True))
        expected = Result(types, table.rename_columns(places).to_pylist())
        outcomes = [_run(cluster, sql, expected) for cluster in clusters]
        if problems := [outcome for outcome in outcomes if isinstance(outcome, str)]:
            print(f"{name:>6}  {problems[0]}", flush=True)
            return None
        rounds.append([Cost(wall_s, max(usage.cpu_s, TICK_S)), *outcomes])
    peer, *ours = map(min, zip(*rounds, strict=True))
    cells = (f" | {it.wall_s:6.3f} {it.cpu_s:6.2f} {it.wall_s / peer.wall_s:5.1f}" for it in ours)
    print(f"{name:>6} {peer.wall_s:6.3f} {peer.cpu_s:6.2f}{''.join(cells)}", flush=True)
    return [peer, *ours]


def _run(cluster: Cluster, sql: str, expected: Result) -> Cost | str:
    """What the query cost, or else what was wrong."""
    try:
        with metered([node.pid for node in cluster.nodes]) as usage:
            recording = cluster.api.record(sql)
    except RefusedError as refusal:
        return f"refused: {refusal}"
    last = recording.events[-1]
    if last["type"] != "final":
        return f"failed: {last}"
    rows = [dict(zip(expected.types, row.values(), strict=True)) for row in last["rows"]]
    return expected.difference(rows) or Cost(recording.waits_s[-1], max(usage.cpu_s, TICK_S))


def _summarise(measure: str, ratios: dict[str, float]) -> None:
    worst = ", ".join(f"{name}: {ratios[name]:.1f}" for name in sorted(ratios, key=lambda it: -ratios[it])[:8])
    mean, over = geometric_mean(ratios.values()), sum(ratio > 4 for ratio in ratios.values())
    print(f"  {mean:.2f} times the {measure} (geometric mean), and {over} over 4 times. The worst: {worst}")


if __name__ == "__main__":
    main()
