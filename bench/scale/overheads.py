"""What jobs cost beside their rows, on many one-thread nodes: in processor time, packets and balance."""

import argparse
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from random import Random
from statistics import mean

from bench.peer import Peer
from bench.questions import questions
from bench.stage import SCRATCH, add_data_options, add_with_sample, prepare_tables
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.events import final
from support.throttling import slowed

CASES = ["narrow", "wide", "one-url", "crowd", "straggler"]


def cpu_s(pid: int) -> float:
    """A process's own clock has the id that `clock_getcpuclockid` would give."""
    return time.clock_gettime(~pid << 3 | 2)


def packets(cluster: Cluster) -> int:
    """The data segments that the nodes have sent on the connections that are open now."""
    sockets = subprocess.run(["ss", "-tinpOH"], check=True, capture_output=True, text=True).stdout.splitlines()
    own = (line for line in sockets if any(f"pid={node.pid}," in line for node in cluster.nodes))
    return sum(int(count) for line in own for count in re.findall(r"data_segs_out:(\d+)", line))


@contextmanager
def measured(cluster: Cluster, name: str, jobs: int) -> Iterator[None]:
    sent = packets(cluster)
    before, began = [cpu_s(node.pid) for node in cluster.nodes], time.monotonic()
    yield
    seconds = time.monotonic() - began
    used = [cpu_s(node.pid) - earlier for node, earlier in zip(cluster.nodes, before, strict=True)]
    print(
        f"{name:10} {jobs:3} jobs in {seconds:5.2f} s; a job: {1000 * sum(used) / jobs:6.0f} CPU-ms, "
        f"{(packets(cluster) - sent) / jobs:5.0f} packets; the busiest node: {max(used) / mean(used):.1f} x the mean",
        flush=True,
    )


def run(cluster: Cluster, peer: Peer, case: str, random: Random) -> None:
    def exactly(jobs: int, at_once: int, condition: str) -> None:
        texts = [f"SELECT count(*) + {number} AS n FROM scans WHERE {condition}" for number in range(jobs)]
        with measured(cluster, case, jobs), ThreadPoolExecutor(at_once) as threads:
            answers = [final(events)["rows"][0]["n"] for events in threads.map(cluster.api.run, texts)]
        first = peer.run(texts[0]).rows[0]["n"]
        assert answers == list(range(first, first + jobs)), "an answer is wrong"

    costly = "levenshtein(depot || customer_id::VARCHAR, service) > 6"
    match case:
        case "narrow":
            exactly(15, 1, "scan_time < TIMESTAMP '1990-01-01 00:00:00'")
        case "wide":
            exactly(15, 1, "customer_id % 7 = 1")
        case "crowd":
            exactly(4, 4, costly)
        case "straggler":
            with slowed(cluster.nodes[-1:], 8):
                exactly(3, 1, costly)
        case "one-url":
            asked = [query.sql for query in questions(random, 80)]
            with measured(cluster, case, len(asked)), ThreadPoolExecutor(len(asked)) as threads:
                endings = list(threads.map(lambda sql: cluster.api.run(sql, until_error="10%")[-1]["type"], asked))
            assert set(endings) <= {"final", "stopped"}, endings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_data_options(parser)
    parser.set_defaults(rows=30_000_000)
    parser.add_argument("--nodes", type=int, default=24, help="(default: 24)")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES, help="(default: all)")
    options = parser.parse_args()
    firstlight = Firstlight(options.binary.resolve())
    SCRATCH.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch:
        tables = prepare_tables(firstlight, Path(scratch), options)
        sizes = {"nodes": options.nodes, "threads": 1, "memory": "512MiB"}
        with Peer(tables) as peer, running_cluster(firstlight, Path(scratch), "etcd", **sizes) as cluster:
            cluster.add_table("depots", tables["depots"].path)
            add_with_sample(cluster, "scans", tables["scans"], "default", options.seed)
            cluster.api.run("SELECT max(depot), max(service), sum(customer_id) FROM scans")
            for case in options.cases:
                run(cluster, peer, case, Random(options.seed))


if __name__ == "__main__":
    main()
