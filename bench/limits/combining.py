"""Lost combining: what `top_customers` shuffles with early answers, against `--blocking`, at 15 maps a node."""

import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from bench.limits.rig import Rig, Run
from bench.scoring import print_table
from support.cluster import Cluster
from support.workload import LATE_BY_DEPOT, TOP_CUSTOMERS

NODES = (4, 16)
SHARES_OF_THE_TABLE = (1, 1 / 5, 1 / 25)
COMPETING_JOBS = 2
REFRESHES = 40


@contextmanager
def competing_jobs(cluster: Cluster) -> Iterator[None]:
    """Runs competing jobs back to back for the duration of the `with` block."""
    over = threading.Event()

    def keep_busy() -> None:
        while not over.is_set():
            cluster.api.run(LATE_BY_DEPOT.sql, blocking=True)

    with ThreadPoolExecutor() as threads:
        running = [threads.submit(keep_busy) for _ in range(COMPETING_JOBS)]
        try:
            yield
        finally:
            over.set()
        for rival in running:
            rival.result()


def slowed_run(rig: Rig, cluster: Cluster, sql: str, alone: Run) -> Run:
    """The period is shortened until the job has refreshed often enough, or could refresh no faster."""
    every_ms = alone.seconds * 1000 / REFRESHES / 2
    with competing_jobs(cluster):
        while True:
            run = rig.run(cluster, sql, every=f"{max(10, round(every_ms))}ms")
            if len(run.coverages) >= REFRESHES or every_ms <= 10:
                return run
            every_ms /= 4


def measure(rig: Rig) -> str:
    rows, ratios = [], []
    for nodes in NODES:
        with rig.cluster(nodes=nodes, threads=max(1, len(os.sched_getaffinity(0)) // nodes)) as cluster:
            for share in SHARES_OF_THE_TABLE:
                sql = rig.over_first(rig.rows * share, TOP_CUSTOMERS.sql)
                blocking, alone = rig.run(cluster, sql, blocking=True), rig.run(cluster, sql)
                blocking_bytes = blocking.stats["shuffle_bytes"]
                cells = [str(nodes), f"{rig.rows * share:,.0f}", f"{blocking_bytes / 1e6:,.0f}"]
                for run in (alone, slowed_run(rig, cluster, sql, alone)):
                    ratios.append(run.stats["shuffle_bytes"] / blocking_bytes)
                    cells += [str(len(run.coverages)), f"{ratios[-1]:.2f}"]
                rows.append(cells)
    print_table(["nodes", "rows", "blocking MB", "refreshes alone", "ratio", "under load", "ratio"], rows, labels=0)
    return f"Shuffled with early answers, against --blocking (at most 1.25), the worst: {max(ratios):.2f}"
