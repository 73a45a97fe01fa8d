"""One reducer of twenty is frozen or slowed a hundredfold: how fast the others map, and whether other jobs go on."""

import time
from collections.abc import Callable
from contextlib import ExitStack, nullcontext

from bench.limits.rig import LARGE_STATE, Rig
from bench.scoring import print_table
from support.throttling import frozen, slowed, total, wait_until_mapped
from support.workload import LATE_BY_DEPOT

NODES = 20
THROTTLES = {"none": lambda _: nullcontext(), "frozen": frozen, "slowed": lambda nodes: slowed(nodes, 100)}


def _measure(rig: Rig, throttle: Callable) -> tuple[float, list[str]]:
    rows = rig.rows / 2
    sql, other_sql = rig.over_first(rows, LARGE_STATE), rig.over_first(rig.rows / 100, LATE_BY_DEPOT.sql)
    rig.expect(sql, other_sql)
    with rig.cluster(nodes=NODES, threads=1, memory="1GiB") as cluster, ExitStack() as throttles:
        victim = cluster.nodes[1]
        healthy = [node for node in cluster.nodes if node is not victim]
        chunks = rig.chunks(rows) * len(healthy) / NODES
        pace, other = [], []

        def meanwhile() -> None:
            wait_until_mapped(healthy, 0.1 * chunks)
            throttles.enter_context(throttle([victim]))
            began, before = time.monotonic(), total(healthy, "chunks_mapped")
            wait_until_mapped(healthy, 0.7 * chunks)
            pace.append((total(healthy, "chunks_mapped") - before) / (time.monotonic() - began))
            other.append(rig.run(cluster, other_sql))

        run = rig.run(cluster, sql, meanwhile, reducers=NODES)
    stats = [str(run.stats[name]) for name in ("partitions_rebuilt", "chunks_rerun")]
    return pace[0], [f"{pace[0]:.0f}", f"{run.seconds:.1f}", *stats, f"{other[0].seconds:.1f}"]


def measure(rig: Rig) -> str:
    results = {name: _measure(rig, throttle) for name, throttle in THROTTLES.items()}
    header = ["one node is", "others' chunks/s", "job s", "partitions moved", "chunks rerun", "another job s"]
    print_table(header, [[name, *cells] for name, (_, cells) in results.items()])
    kept = min(results[name][0] for name in ("frozen", "slowed")) / results["none"][0]
    return f"Mapping's pace with 5% of reducers frozen or slowed (at least 0.80), the worst: {kept:.2f}"
