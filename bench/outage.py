"""The wait for a good estimate of the main job, while analysts keep asking and one node dies or freezes.

Each analyst uses the command, which is told of every node, and stops at its first estimate within 10%.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from bench.scoring import percentile, print_table
from bench.stage import Stage, common_options, set_stage
from support.workload import LATE_BY_DEPOT

ANALYSTS = 16
BEFORE_S, AFTER_S = 2, 5
SIGNALS = {"nothing": signal.SIGCONT, "dies": signal.SIGKILL, "freezes": signal.SIGSTOP}


def waits_s(stage: Stage, fault_signal: signal.Signals) -> list[float]:
    """The waits of the jobs that had not ended before the fault."""
    cluster, strike_at = stage.cluster, time.monotonic() + BEFORE_S

    def ask(_analyst: int) -> list[float]:
        waits = []
        while (sent := time.monotonic()) < strike_at + AFTER_S:
            urls = ",".join(node.api.url for node in stage.random.sample(cluster.nodes, len(cluster.nodes)))
            cluster.firstlight.events("sql", LATE_BY_DEPOT.sql, cluster=urls, until_error="10%")
            waits += [ended - sent] if (ended := time.monotonic()) > strike_at else []
        return waits

    victim = stage.random.choice(cluster.nodes).pid
    with ThreadPoolExecutor(ANALYSTS) as analysts:
        asking = analysts.map(ask, range(ANALYSTS))
        time.sleep(BEFORE_S)
        os.kill(victim, fault_signal)
        waits = [wait for waits in asking for wait in waits]
    if fault_signal == signal.SIGSTOP:
        os.kill(victim, signal.SIGCONT)
    cluster.up()
    return waits


def main() -> None:
    options, table = common_options(__doc__).parse_args(), []
    with set_stage(options) as stage:
        for name, fault_signal in SIGNALS.items():
            waits = [wait for _ in range(options.runs) for wait in waits_s(stage, fault_signal)]
            table.append([name, str(len(waits)), *(f"{percentile(waits, share):.2f}" for share in (0.5, 0.9, 0.99, 1))])
    print_table(["one node", "jobs", "median s", "p90", "p99", "slowest"], table)


if __name__ == "__main__":
    main()
