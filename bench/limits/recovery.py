"""Recovery fan-in: a node dies at 80% of a job with 6,000 maps and 200 reducers. What is rebuilt, and from where?"""

from bench.limits.loss import SMALL_STATE
from bench.limits.rig import LARGE_STATE, Rig
from bench.scoring import print_table
from support.processes import cpu_s, kill
from support.throttling import total, wait_until_mapped
from support.workload import TOP_CUSTOMERS

NODES, MAPS, REDUCERS = 16, 6000, 200
STATES = {"small": (SMALL_STATE, 1), "customers": (TOP_CUSTOMERS.sql, 1), "large": (LARGE_STATE, 1 / 2)}
HEADER = [
    "state",
    "clean s",
    "CPU s",
    "checkpoint MB",
    "with a death s",
    "longest wait s",
    "rebuilt",
    "fetches",
    "rerun",
]


def _measure(rig: Rig, state: str) -> tuple[float, list[str]]:
    sql, share = STATES[state]
    sql, chunks = rig.over_first(rig.rows * share, sql), rig.chunks(rig.rows * share)
    with rig.cluster(nodes=NODES, threads=1, memory="2GiB") as cluster:
        clean = rig.run(cluster, sql, maps=MAPS, reducers=REDUCERS)
        spent_s = sum(cpu_s(node.pid) for node in cluster.nodes)
        checkpoint_bytes, mapped = total(cluster.nodes, "checkpoint_bytes"), total(cluster.nodes, "chunks_mapped")

        def meanwhile() -> None:
            wait_until_mapped(cluster.nodes, mapped + 0.8 * chunks)
            kill(cluster.nodes[1].pid)

        struck = rig.run(cluster, sql, meanwhile, maps=MAPS, reducers=REDUCERS)
    rerun = struck.stats["chunks_rerun"] / chunks
    return rerun, [
        *(state, f"{clean.seconds:.1f}", f"{spent_s:.0f}", f"{checkpoint_bytes / 1e6:,.0f}"),
        *(f"{struck.seconds:.1f}", f"{struck.longest_wait_s:.1f}"),
        *(str(struck.stats["partitions_rebuilt"]), str(struck.stats["recovery_fetches"]), f"{rerun:.1%}"),
    ]


def measure(rig: Rig) -> str:
    results = [_measure(rig, state) for state in STATES]
    print_table(HEADER, [cells for _, cells in results])
    return (
        f"Chunks mapped again when one node of sixteen dies at 80% (its share is 5%), the worst: {max(results)[0]:.1%}"
    )
