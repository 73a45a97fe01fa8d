"""Each node's peak resident memory against its `--memory`, with ten times that much state, of each shape."""

import os
from concurrent.futures import ThreadPoolExecutor

from bench.limits.rig import GROUP_BYTES, LARGE_STATE, Rig, side_by_side
from bench.scoring import print_table
from support.processes import cpu_s, peak_memory_bytes
from support.throttling import total, wait_until_freed

TOP_K = """
SELECT shipment_id, scan_time, sum(charge) AS charged FROM scans
GROUP BY shipment_id, scan_time ORDER BY charged DESC, shipment_id, scan_time LIMIT 100"""
DISTINCT = "SELECT count(DISTINCT scan_time) AS moments FROM scans"
DISTINCT_BY_GROUP = "SELECT depot, count(DISTINCT scan_time) AS moments FROM scans GROUP BY depot"
LARGE_RESULT = "SELECT customer_id, count(*) AS n, sum(charge) AS revenue FROM scans GROUP BY customer_id"

# Each query, with the bytes of state that a row adds.
SHAPES = {
    "many groups": [(LARGE_STATE, GROUP_BYTES)],
    "top k": [(TOP_K, 56)],
    "distinct": [(DISTINCT, 12)],
    "distinct by group": [(DISTINCT_BY_GROUP, 24)],
    "four jobs": [(LARGE_STATE, GROUP_BYTES), (TOP_K, 56)] * 2,
    "large result": [(LARGE_RESULT, 0.15)],
}
# Nodes, MiB and shape. Those of one list run side by side. An exact answer is held whole, so it needs a larger budget.
CASES = [
    [(2, 1024 if shape == "large result" else 128, shape) for shape in SHAPES],
    [(2, 512, "four jobs")],
    [(1, 2048, "many groups")],
]


def _measure(rig: Rig, nodes: int, budget_mib: int, shape: str) -> tuple[float, list[str]]:
    budget_bytes, jobs = budget_mib << 20, SHAPES[shape]
    rows = [min(rig.rows, 10 * nodes * budget_bytes / len(jobs) / row_bytes) for _, row_bytes in jobs]
    state_bytes = sum(count * row_bytes for count, (_, row_bytes) in zip(rows, jobs, strict=True))
    queries = [rig.over_first(count, sql) for count, (sql, _) in zip(rows, jobs, strict=True)]
    rig.expect(*queries)
    threads = max(1, len(os.sched_getaffinity(0)) // nodes)
    with rig.cluster(nodes=nodes, threads=threads, memory=budget_bytes) as cluster, ThreadPoolExecutor() as clients:
        runs = list(clients.map(lambda sql: rig.run(cluster, sql), queries))
        ratio = max(peak_memory_bytes(node.pid) for node in cluster.nodes) / budget_bytes
        wait_until_freed(cluster)
        return ratio, [
            shape,
            str(budget_mib),
            f"{state_bytes / nodes / budget_bytes:.1f}",
            f"{total(cluster.nodes, 'spilled_bytes') / 1e6:,.0f}",
            f"{max(run.seconds for run in runs):.1f}",
            f"{sum(cpu_s(node.pid) for node in cluster.nodes):.0f}",
            f"{ratio:.2f}",
        ]


def measure(rig: Rig) -> str:
    results = [result for line in CASES for result in side_by_side(_measure, [(rig, *case) for case in line])]
    header = ["state", "budget MiB", "state / budget", "spilled MB", "s", "CPU s", "peak / budget"]
    print_table(header, [cells for _, cells in results])
    return f"Peak resident memory against --memory (at most 1.25), the worst: {max(results)[0]:.2f}"
