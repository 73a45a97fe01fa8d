"""Runs TPC-H on four nodes and checks each answer against DuckDB's: undisturbed, and then with a node killed."""

import argparse
import os
import random
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from bench.stage import SCRATCH
from support import tpch
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import Cluster, running_cluster
from support.compare import Result
from support.events import parse_event, parse_events
from support.oracle import Oracle
from support.processes import kill


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to check (default: this checkout's)")
    add("--scale", type=float, default=10, help="about 0.4 GB of files for each unit (default: 10)")
    add("--data", type=Path, help="a folder of tables to reuse; those that it lacks are made and kept")
    add("--queries", type=int, nargs="+", default=tpch.NUMBERS, help="which to run (default: all)")
    add("--threads", type=int, help="for each node (default: a quarter of the machine's)")
    add("--memory", default="2GiB", help="for each node (default: 2GiB)")
    add("--seed", type=int, default=random.randrange(2**31), help="of the kills (default: a fresh one)")
    options = parser.parse_args()

    SCRATCH.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="tpch-", dir=SCRATCH) as scratch:
        tables = tpch.write_tables(options.data or Path(scratch, "data"), options.scale)
        firstlight, sizes = Firstlight(options.binary.resolve()), {"threads": options.threads, "memory": options.memory}
        with running_cluster(firstlight, Path(scratch), "etcd", nodes=4, **sizes) as cluster:
            cluster.add_tables(tables)
            print(f"Scale {options.scale:g}; seed {options.seed}; the machine's load was {os.getloadavg()[0]:.0f}")
            print("query stages  DuckDB s  undisturbed s  with a kill s  verdict", flush=True)
            oracle, chance = Oracle(tables), random.Random(options.seed)
            passed = [_check(number, options.scale, cluster, oracle, chance) for number in options.queries]
    sys.exit(0 if all(passed) else 1)


def _check(number: int, scale: float, cluster: Cluster, oracle: Oracle, chance: random.Random) -> bool:
    sql, started = tpch.query(number, scale), time.monotonic()
    expected = oracle.run(sql)
    oracle_s = time.monotonic() - started
    stages = cluster.run("explain", sql).count("\nStage ")
    undisturbed = _run(cluster, sql, expected)
    # The node is killed at a random moment, or at the very start if the job has ended by then.
    for delay_s in (undisturbed.running_s * chance.uniform(0.1, 0.6), 0):
        struck = _run(cluster, sql, expected, (delay_s, chance.choice(cluster.nodes).pid))
        cluster.up()
        if struck.problem or not struck.escaped:
            break
    problem = undisturbed.problem or struck.problem or (struck.escaped and "equal, but it ended before any kill")
    times = f"{oracle_s:9.1f} {undisturbed.took_s:14.1f} {struck.took_s:14.1f}"
    print(f"{number:5} {stages:6} {times}  {problem or 'equal'}", flush=True)
    return not problem


@dataclass(frozen=True)
class Run:
    took_s: float
    running_s: float
    """The part of the job's time after its `started` event."""
    escaped: bool
    """Whether the job ended before the kill."""
    problem: str | None


def _run(cluster: Cluster, sql: str, expected: Result, kill_after: tuple[float, int] | None = None) -> Run:
    """Runs one query. `kill_after` says how long after the job's start to kill which process."""
    submitted, escaped = time.monotonic(), False
    with cluster.firstlight.start("sql", sql, cluster=cluster.urls, format="jsonl") as client:
        first, started = client.stdout.readline(), time.monotonic()
        if kill_after and first:
            time.sleep(kill_after[0])
            job = parse_event(first).get("job")
            escaped = any(it["job"] == job and it["state"] != "running" for it in cluster.api.json("GET", "/v1/jobs"))
            kill(kill_after[1])
        events, errors = parse_events(client.stdout.read()), client.stderr.read()
    ended = time.monotonic()
    if events and events[-1]["type"] == "final":
        problem = expected.difference(events[-1]["rows"], ordered=True)
    else:
        problem = f"failed: {errors.strip() or events[-1:]}"
    return Run(ended - submitted, ended - started, escaped, problem)


if __name__ == "__main__":
    main()
