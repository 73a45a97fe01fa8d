"""What it costs a long job with large state when its coordinator, which also reduces, drains, dies or freezes."""

import os
import signal
import time
from itertools import pairwise

from bench.scoring import print_table
from bench.stage import Stage, common_options, set_stage
from support.processes import is_running, kill, wait_until

# The condition is always true. It only makes the job long.
SQL = """SELECT customer_id, sum(charge) AS revenue FROM scans
WHERE levenshtein(repeat(CAST(scan_time AS VARCHAR), 3), repeat(depot, 25)) >= 0
GROUP BY customer_id ORDER BY revenue DESC LIMIT 100"""
BEFORE_S, AFTER_S = 8, 10
SIGNALS = {"nothing": signal.SIGCONT, "drains": signal.SIGTERM, "dies": signal.SIGKILL, "freezes": signal.SIGSTOP}


def measure(stage: Stage, fault_signal: signal.Signals) -> list[str]:
    cluster, began = stage.cluster, time.monotonic()
    victim, other = cluster.nodes[:2]
    job, refreshes, statuses = victim.api.submit(SQL, reducers=len(cluster.nodes)), [], 0
    for event in other.api.watch(job):
        now = time.monotonic()
        statuses += event.get("state") == "recovering"
        if event["type"] == "estimate" and now > began + BEFORE_S:
            if not refreshes:
                os.kill(victim.pid, fault_signal)
            refreshes.append(now)
            if now > refreshes[0] + AFTER_S:
                break
    assert event["type"] == "estimate", "the job ended too soon: give more --rows"
    other.api.cancel(job)
    if fault_signal == signal.SIGTERM:
        wait_until(lambda: not is_running(victim.pid), "it has left")
    kill(victim.pid)
    cluster.up()
    gap_s = max(later - earlier for earlier, later in pairwise(refreshes))
    return [f"{gap_s:.1f}", str(statuses), str(event["stats"]["chunks_rerun"])]


def main() -> None:
    options = common_options(__doc__).parse_args()
    with set_stage(options) as stage:
        table = [
            [name, *measure(stage, fault_signal)] for name, fault_signal in SIGNALS.items() for _ in range(options.runs)
        ]
    print_table(["the node", "longest gap, s", "recoveries told", "chunks mapped again"], table)


if __name__ == "__main__":
    main()
