"""A newcomer's first try: `firstlight sql --table`, with no sample and a cold cache. When is the main job usable?"""

import argparse
import resource
import tempfile
import time
from pathlib import Path

from bench.peer import Peer
from bench.stage import SCRATCH, add_data_options, prepare_tables
from support.accuracy import Gate, Truth
from support.binary import Firstlight
from support.events import Recording, final
from support.workload import LATE_BY_DEPOT, LAYOUTS


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def record(firstlight: Firstlight, sql: str, **options: object) -> Recording:
    started, recording = time.monotonic(), Recording([], [])
    with firstlight.start("sql", sql, format="jsonl", **options) as command:
        for line in command.stdout:
            recording.waits_s.append(time.monotonic() - started)
            recording.lines.append(line)
    return recording


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_data_options(parser)
    parser.add_argument("--layout", choices=LAYOUTS, help="how the scans are stored (default: in_order)")
    parser.add_argument("--runs", type=int, default=3, help="how often the query is run (default: 3)")
    options = parser.parse_args()
    firstlight, gate, sql = Firstlight(options.binary.resolve()), Gate(), LATE_BY_DEPOT.sql
    SCRATCH.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch:
        tables = prepare_tables(firstlight, Path(scratch), options, options.layout)
        with Peer(tables) as peer:
            truth, exact = Truth(LATE_BY_DEPOT, peer), peer.run(sql)
        for run in range(options.runs):
            for blocking in (False, True):
                before_s = children_cpu_s()
                table = f"scans={tables['scans'].path}"
                recording = record(firstlight, sql, table=table, seed=options.seed + run, blocking=blocking)
                assert not exact.difference(final(recording.events)["rows"])
                usable = truth.first_usable(recording.events)
                gate.add(truth, usable)
                start = (
                    "Blocking"
                    if blocking
                    else f"Usable at {usable['coverage']:.1%}, in {recording.wait_s(usable):.2f} s"
                )
                print(f"{start}; exact in {recording.waits_s[-1]:.2f} s and {children_cpu_s() - before_s:.1f} CPU s")
    print(f"Usable estimates: {gate}")


if __name__ == "__main__":
    main()
