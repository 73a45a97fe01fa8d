"""A job of about a minute loses one node of sixteen at 80%, or has it slowed tenfold. How much longer does it take?

The job is made long by a costly filter, so mapping a chunk again costs as much as it did the first time.
"""

from contextlib import ExitStack

from bench.limits.rig import LARGE_STATE, Rig, Run
from bench.scoring import print_table
from support.processes import kill
from support.throttling import slowed, wait_until_mapped

NODES = 16
SECONDS = 65
SMALL_STATE = "SELECT depot, count(*) AS n, sum(charge) AS revenue FROM scans GROUP BY depot"
FAULTS = ("none", "a node dies", "the coordinator dies", "a node is slowed")
TRIAL_FILTER_COST = 2


def _run(rig: Rig, sql: str, rows: float, filter_cost: int, fault: str) -> Run:
    with rig.cluster(nodes=NODES, threads=1, memory="1GiB") as cluster, ExitStack() as stack:
        victim = cluster.nodes[0 if "coordinator" in fault else 1]

        def meanwhile() -> None:
            if fault != "none":
                wait_until_mapped(cluster.nodes, 0.8 * rig.chunks(rows))
                kill(victim.pid) if "dies" in fault else stack.enter_context(slowed([victim], 10))

        return rig.run(cluster, sql, meanwhile, filter_cost)


def _filter_cost_for_a_minute(rig: Rig, sql: str, rows: float) -> int:
    plain, trial = (_run(rig, sql, rows, filter_cost, "none").seconds for filter_cost in (0, TRIAL_FILTER_COST))
    return max(0, round(TRIAL_FILTER_COST * (SECONDS - plain) / max(trial - plain, 0.1)))


def measure(rig: Rig) -> str:
    table, ratios = [], []
    for state, sql, rows in (("small", SMALL_STATE, rig.rows), ("large", LARGE_STATE, rig.rows / 2)):
        sql = rig.over_first(rows, sql)
        filter_cost = _filter_cost_for_a_minute(rig, sql, rows)
        runs = [_run(rig, sql, rows, filter_cost, fault) for fault in FAULTS]
        for fault, run in zip(FAULTS, runs, strict=True):
            ratios.append(run.seconds / runs[0].seconds)
            figures = [f"{run.seconds:.1f}", f"{run.longest_wait_s:.1f}", str(run.stats["chunks_rerun"])]
            table.append([state, fault, *figures, f"{ratios[-1]:.2f}"])
    print_table(["state", "at 80%", "s", "longest wait s", "chunks rerun", "against clean"], table, labels=2)
    return f"A job that loses one node of sixteen, against a clean run (at most 1.25), the worst: {max(ratios):.2f}"
