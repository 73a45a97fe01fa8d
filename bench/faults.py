"""The longest wait for a refresh around each kind of fault. Only an answer with more coverage is a refresh.

Two analysts use the command, with its default options, on five nodes and a three-member etcd: one has small state,
and one a reducer on every node. Each fault lasts longer than the limit, so that healing cannot hide a slow recovery.
Where no job can go on until it has healed, the wait is counted from then.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

from faults.chaos import checks, load, sandbox
from faults.chaos.clients import Client
from faults.chaos.faults import KINDS, Kind
from faults.chaos.record import Fault, Record, Request
from faults.chaos.run import SMALL_MEMORY, Run
from support.oracle import Oracle

LIMIT_S, AIM_S = 10, 5
FAULT_S = 11
CALM_S = 2
# A job lasts for tens of seconds.
FILTER_COST = 40
ANALYSTS = {"small": load.SMALL_STATE, "large": load.LARGE_STATE}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m bench.faults", description=__doc__)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, metavar="KIND", help=f"only these of: {', '.join(KINDS)}")
    parser.add_argument("--runs", type=int, default=1, help="how often each kind strikes (default: 1)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--folder", type=Path, help="keep the record and the logs here")
    parser.add_argument("--spills", action="store_true", help=f"only the faults of spills, with {SMALL_MEMORY} a node")
    arguments = parser.parse_args()
    if arguments.folder:
        sandbox.enter()
        return measure(arguments)
    # With the default memory nothing spills, so those faults get a cluster of their own.
    with tempfile.TemporaryDirectory(prefix="firstlight-faults-") as scratch:
        command = [sys.executable, *sys.orig_argv[1:], "--folder"]
        parts = [[f"{scratch}/first"]] + ([] if arguments.spills else [[f"{scratch}/spills", "--spills"]])
        return max([subprocess.run(command + part).returncode for part in parts])


def measure(arguments: argparse.Namespace) -> int:
    memory = {"memory": SMALL_MEMORY} if arguments.spills else {}
    run = Run(arguments.folder.resolve(), "etcd", arguments.seed, FILTER_COST, **memory)
    kinds = [kind for kind in run.kinds() if ("spills" in kind.needs) == arguments.spills]
    kinds = [kind for kind in kinds if kind.name in (arguments.kinds or KINDS)]
    if not kinds:
        return 0
    cores, machine_load = len(os.sched_getaffinity(0)), os.getloadavg()[0]
    print(f"Memory: {memory.get('memory', 'default')}; {cores} cores, whose load was {machine_load:.1f}")
    print(f"{'Longest wait, in seconds':28}{'small state':>12}{'large state':>12}", flush=True)

    # The command names a job's coordinator only once, so an observer tracks changes for the faults to target.
    activities = {name: lambda client, it=question: client.run_command(it) for name, question in ANALYSTS.items()}
    worst_s = 0.0
    with run.under_load(activities | {"onlooker": Client.observe}):
        time.sleep(2 * CALM_S)
        for kind in kinds:
            faults = []
            for _ in range(arguments.runs):
                faults.append(run.nemesis.strike(kind, FAULT_S))
                time.sleep(CALM_S)
            waits_s = [max(longest_wait_s(run.record, name, kind, fault) for fault in faults) for name in ANALYSTS]
            worst_s = max(worst_s, *waits_s)
            notes = ["from the healing"] * kind.stops_everything
            notes += ["OVER THE LIMIT"] if max(waits_s) > LIMIT_S else ["over the aim"] * (max(waits_s) > AIM_S)
            print(f"{kind.name:28}{waits_s[0]:12.1f}{waits_s[1]:12.1f}  {', '.join(notes)}", flush=True)
    run.record_tables()
    run.record.save(arguments.folder / "record.json.gz")

    problems = checks.judge(run.record, Oracle(run.tables)).problems
    problems.pop(checks.faults_struck.__name__, None)
    print(f"The worst was {worst_s:.1f} s. The limit is {LIMIT_S} s, and the aim {AIM_S} s.")
    print(*(f"VOID, by {check}: {found[0]}" for check, found in problems.items()), sep="\n")
    return 1 if problems else 0


def longest_wait_s(record: Record, analyst: str, kind: Kind, fault: Fault) -> float:
    """The longest wait that overlaps the fault or the quiet time after it. A job's first wait starts at its submit."""
    start = fault.healed if kind.stops_everything else 0
    waits = (wait for request in list(record.requests) for wait in _waits(request, analyst))
    around = (wait for wait in waits if wait[1] > fault.struck and wait[0] < fault.healed + CALM_S)
    return max((end - max(begin, start) for begin, end in around), default=0.0)


def _waits(request: Request, analyst: str) -> list[tuple[float, float]]:
    """The gaps between refreshes, which are all that the command prints. An unfinished wait counts up to now."""
    waits = []
    for command in (it for it in list(request.exchanges) if it.client == analyst):
        refreshes = [at for at, event in list(command.events) if "coverage" in event]
        waits += pairwise([command.sent, *refreshes, command.closed or time.monotonic()])
    return waits


if __name__ == "__main__":
    sys.exit(main())
