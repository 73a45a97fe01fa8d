"""Prints this machine's statistics as JSON lines, twice a second, for `firstlight stream send`.

Usage: report.py NAME [PID]. With a PID, as where several nodes share a machine, they are of that process alone.
"""

import json
import os
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

PERIOD_S = 0.5
TICKS_A_SECOND, PAGE_MIB = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE") / 2**20


def of_machine() -> tuple[int, int, float]:
    """Busy ticks and major page faults so far, and the MiB in use."""
    user, nice, system = map(int, Path("/proc/stat").read_text().split()[1:4])
    lines = (Path("/proc/vmstat").read_text() + Path("/proc/meminfo").read_text()).splitlines()
    counts = {name: int(value) for name, value, *_ in map(str.split, lines)}
    return user + nice + system, counts["pgmajfault"], (counts["MemTotal:"] - counts["MemAvailable:"]) / 1024


def of_process(pid: str) -> tuple[int, int, float]:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return int(fields[11]) + int(fields[12]), int(fields[9]), int(fields[21]) * PAGE_MIB


def main(node: str, pid: str | None = None) -> None:
    def sample() -> tuple[float, int, int, float]:
        return time.monotonic(), *(of_process(pid) if pid else of_machine())

    last = sample()
    while True:
        time.sleep(PERIOD_S)
        (then, old_ticks, old_faults, _), (now, ticks, faults, memory) = last, (last := sample())
        values = {
            "cpu_percent": 100 * (ticks - old_ticks) / TICKS_A_SECOND / (now - then),
            "faults_a_second": (faults - old_faults) / (now - then),
            "memory_mib": memory,
        }
        for metric, value in values.items():
            record = {"taken": datetime.now(UTC).isoformat(), "node": node, "metric": metric, "value": value}
            print(json.dumps(record), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
