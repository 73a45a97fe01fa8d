"""Hundreds of node processes on one machine: what an idle one costs, and a wide job through the death of a reducer."""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

from bench.limits.rig import Rig
from bench.scoring import print_table
from bench.stage import SCRATCH, add_data_options, prepare_tables
from support.binary import Firstlight
from support.cluster import Cluster
from support.etcd import running_etcd
from support.processes import cpu_s, kill, memory_bytes
from support.throttling import total, wait_until_mapped
from support.workload import LATE_BY_DEPOT

MAPS, REDUCERS = 6000, 200
# Its 50,000 keys are in nearly every parcel. Two million would not fit in a 200th of most machines.
WIDE = """
SELECT scanner_id, count(*) AS n, sum(charge) AS revenue FROM scans
GROUP BY scanner_id ORDER BY n DESC, scanner_id LIMIT 100"""
IDLE_S = 10
REFRESH_LIMIT_S = 10
HEADER = ["job", "first estimate s", "longest wait s", "exact s", "CPU s", "shuffle MB", "rebuilt", "chunks rerun"]


def print_idle_cost(cluster: Cluster, when: str) -> None:
    pids = [node.pid for node in cluster.nodes]
    before_s = sum(map(cpu_s, pids))
    time.sleep(IDLE_S)
    share = (sum(map(cpu_s, pids)) - before_s) / IDLE_S / len(pids)
    resident, own = (max(memory_bytes(pid, kind) for pid in pids) / 1e6 for kind in ("VmRSS", "RssAnon"))
    print(f"Idle {when}: {share:.2%} of a core a node; at most {resident:.0f} MB resident, {own:.0f} MB of it not code")


def measure(rig: Rig, cluster: Cluster) -> float:
    """Returns the longest wait for a refresh."""
    rows, waits_s, living = [], [], list(cluster.nodes)

    def time_job(name: str, sql: str, meanwhile=lambda: None, **options) -> None:
        rig.expect(sql)
        before_s = {node.pid: cpu_s(node.pid) for node in living}
        run = rig.run(cluster, sql, meanwhile, **options)
        spent_s = sum(cpu_s(node.pid) - before_s[node.pid] for node in living)
        waits_s.append(run.longest_wait_s)
        seconds = [f"{it:.1f}" for it in (run.estimates_s[0], run.longest_wait_s, run.seconds, spent_s)]
        costs = [str(run.stats[cost]) for cost in ("partitions_rebuilt", "chunks_rerun")]
        rows.append([name, *seconds, f"{run.stats['shuffle_bytes'] / 1e6:,.0f}", *costs])

    def strike() -> None:
        victim = living.pop(1)
        wait_until_mapped([victim], mapped_before + 0.8 * rig.chunks(rig.rows) / len(cluster.nodes))
        kill(victim.pid)

    print_idle_cost(cluster, "at the start")
    time_job("the main job", LATE_BY_DEPOT.sql)
    time_job("wide", WIDE, maps=MAPS, reducers=REDUCERS)
    print_idle_cost(cluster, "after two jobs")
    mapped_before = total(cluster.nodes[1:2], "chunks_mapped")
    time_job("wide, with a death", WIDE, strike, maps=MAPS, reducers=REDUCERS)
    print_table(HEADER, rows)
    return max(waits_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_data_options(parser)
    parser.add_argument("--nodes", type=int, default=200, help="(default: 200)")
    options = parser.parse_args()
    firstlight = Firstlight(options.binary.resolve())
    SCRATCH.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch:
        rig = Rig(firstlight, prepare_tables(firstlight, Path(scratch), options), Path(scratch))
        cores, load = len(os.sched_getaffinity(0)), os.getloadavg()[0]
        print(f"{rig.rows:,} rows; {options.nodes} nodes on {cores} cores, whose load was {load:.1f}", flush=True)
        with running_etcd(Path(scratch) / "etcd") as etcd:
            # etcd is meant to have machines of its own. As one process among hundreds, it would hardly run.
            os.nice(15)
            with rig.cluster(nodes=options.nodes, threads=1, memory="256MiB", etcd=etcd.endpoints) as cluster:
                longest_s = measure(rig, cluster)
    print(f"\nEvery answer was exact. The longest wait for a refresh: {longest_s:.1f} s")
    sys.exit(longest_s > REFRESH_LIMIT_S)


if __name__ == "__main__":
    main()
