"""A job of about a minute loses one node of sixteen at 80%, or has it slowed tenfold. How much longer does it take?

The job is made long by letting every node run for only part of the time, so recovering is slowed as much as working.
"""

from contextlib import ExitStack

from bench.limits.rig import LARGE_STATE, Rig, Run, side_by_side
from bench.scoring import print_table
from harness.processes import kill
from harness.strain import slowed, wait_until_mapped

NODES = 16
SECONDS = 65
# The filter is always true. It gives a job with 500 groups enough to do.
SMALL_STATE = """
SELECT depot, count(*) AS n, sum(charge) AS revenue FROM scans
WHERE length(CAST(scan_time AS VARCHAR)) > 0 GROUP BY depot"""
FAULTS = ("none", "a node dies", "the coordinator dies", "a node is slowed")


def _run(rig: Rig, sql: str, rows: float, times: float, fault: str) -> Run:
    with rig.cluster(nodes=NODES, threads=1, memory="1GiB") as cluster, ExitStack() as stack:
        victim = cluster.nodes[0 if "coordinator" in fault else 1]
        stack.enter_context(slowed([node for node in cluster.nodes if node is not victim], times))
        victims_pace = stack.enter_context(ExitStack())
        victims_pace.enter_context(slowed([victim], times))

        def meanwhile() -> None:
            if fault == "none":
                return
            wait_until_mapped(cluster.nodes, 0.8 * rig.chunks(rows))
            victims_pace.close()
            kill(victim.pid) if "dies" in fault else victims_pace.enter_context(slowed([victim], 10 * times))

        return rig.run(cluster, sql, meanwhile)


def measure(rig: Rig) -> str:
    table, ratios = [], []
    for state, sql, rows in (("small", SMALL_STATE, rig.rows), ("large", LARGE_STATE, rig.rows / 2)):
        sql = rig.over_first(rows, sql)
        times = max(1, SECONDS / _run(rig, sql, rows, 1, "none").seconds)
        runs = side_by_side(_run, [(rig, sql, rows, times, fault) for fault in FAULTS])
        for fault, run in zip(FAULTS, runs, strict=True):
            ratios.append(run.seconds / runs[0].seconds)
            figures = [f"{run.seconds:.1f}", f"{run.longest_wait_s:.1f}", str(run.stats["chunks_rerun"])]
            table.append([state, fault, *figures, f"{ratios[-1]:.2f}"])
    print_table(["state", "at 80%", "s", "longest wait s", "chunks rerun", "against clean"], table, labels=2)
    return f"A job that loses one node of sixteen, against a clean run (at most 1.25), the worst: {max(ratios):.2f}"
