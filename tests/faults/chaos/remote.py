"""Loads a cluster of real machines while you inject faults, and checks what its clients saw.

Run it beside a new cluster's folder. Once it says that the load is on, inject faults. Note each as a line of
FOLDER/faults: `KIND STRUCK HEALED`, in Unix time. When all has healed, send it SIGTERM. It exits with 0 only if every
promise held. Any machine may stay lost but the first in `cluster.json`. It cannot see the nodes' disks and logs.
"""

import argparse
import signal
import sys
import threading
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

from pyarrow.fs import copy_files

from faults.chaos import checks, flow, load
from faults.chaos.clients import Client
from faults.chaos.record import Fault, Record
from faults.chaos.rigs import NO_REPLY, SILENCE_S, Node, Rig
from faults.chaos.run import HELD, Run
from support import data
from support.binary import Firstlight
from support.cluster import Cluster
from support.oracle import Oracle
from support.tables import Tables
from support.windows import bounds_of
from support.workload import LATE_BY_DEPOT

BLOCK_ROWS = 8192
# A wait that begins this soon after a fault has healed is attributed to that fault.
AFTERMATH_S = 15

DELIVERED = "FROM (SELECT *, service AS lane FROM month WHERE event = 'delivered') {}"
MAIN_JOB = load.Question("main", LATE_BY_DEPOT.sql.replace("FROM scans\nWHERE event = 'delivered'", DELIVERED))
OTHER_JOBS = [question for question in load.QUESTIONS + load.PIPELINES if not question.writes]
LOAD = {
    "main": lambda client: client.run_command(MAIN_JOB, receipt=True),
    "large": lambda client: client.run_command(load.LARGE_STATE, receipt=True),
    "hopper": lambda client: client.run_over_http(MAIN_JOB, receipt=True),
    "builder": lambda client: client.run_over_http(client.random.choice(OTHER_JOBS), receipt=True),
    "onlooker": Client.observe,
} | {f"another-sender{index}": flow.send for index in range(5)}

Wait = tuple[float, float]
"""When it began, and when it ended."""


class RemoteRig(Rig):
    def __init__(self, folder: Path):
        self.cluster = Cluster(Firstlight(), folder)
        self.cluster.look_up()
        self.firstlight, no_log = self.cluster.firstlight, Path("/dev/null")
        self.nodes = [Node(it.id, replace(it.api, silence_s=SILENCE_S), it.dir, no_log) for it in self.cluster.nodes]

    def start_the_dead(self) -> None:
        self.cluster.up()


class RemoteRun(Run):
    """A run with no nemesis. The nodes read the tables at `url`, and the oracle reads their copies in `folder`."""

    def __init__(self, rig: RemoteRig, folder: Path, url: str, rows: int, seed: int, filter_cost: int):
        self.rig, self.seed, self.filter_cost, self.record = rig, seed, filter_cost, Record()
        month = data.write_reference(rig.firstlight, folder / "month", rows, BLOCK_ROWS)["scans"]
        self.tables: Tables = load.damage(load.write_tables(folder)) | {"month": month}
        for name, table in self.tables.items():
            for file in table.files():
                copy_files(str(file), f"{url}/{name}/{file.relative_to(table.folder)}")
            rig.cluster.add_table(name, f"{url}/{name}", schema=table.schema)
        rig.lines = f"{url}/lines"
        threading.excepthook = lambda it: self.record.run_errors.append(f"{it.thread.name}: {it.exc_value!r}")

    def _held(self) -> list[str]:
        held = []
        for node in self.rig.nodes:
            with suppress(*NO_REPLY):
                held += [f"{node.name} has {it} {n}" for it, n in node.api.metrics().items() if n and HELD.match(it)]
        return held


def read_faults(file: Path, origin_s: float) -> list[Fault]:
    lines = map(str.split, file.read_text().splitlines())
    return [Fault(kind, float(struck) - origin_s, float(healed) - origin_s) for kind, struck, healed in lines]


def longest_waits(record: Record) -> Iterator[str]:
    """A table of the longest waits for each fault, as seen by the command, which fails over by itself."""
    stream, watcher = record.flow, record.flow.queries[0].exchanges[0]
    refreshes = ([it.exchanges[0].sent, *it.refreshes()] for it in record.requests if it.key.startswith("main-"))
    ends = ((bounds_of(event)[1].timestamp(), at) for at, event in watcher.events if event["type"] == "window")
    windows = ((end_s + flow.LATENESS_S - stream.origin_s, at) for end_s, at in ends)
    waits: dict[str, list[Wait]] = {
        "A refresh": [wait for times in refreshes for wait in pairwise(times)],
        "An acknowledgement": [(it.exchanges[0].sent, it.acknowledged) for it in stream.batches if it.acknowledged],
        # A stream's very first records are on time however old they are.
        "A window": [(due, at) for due, at in windows if due > watcher.sent],
    }

    def cause(began: float, ended: float) -> str:
        faults = (it for it in reversed(record.faults) if it.struck < ended and began < it.healed + AFTERMATH_S)
        return next((fault.kind for fault in faults), "none")

    yield f"| Fault | Lasted | {' | '.join(waits)} |"
    for fault in [Fault("none", 0, 0), *record.faults]:
        spans = ([wait[1] - wait[0] for wait in some if cause(*wait) == fault.kind] for some in waits.values())
        seconds = [fault.healed - fault.struck, *(max(some, default=0) for some in spans)]
        yield f"| {fault.kind} | {' | '.join(f'{it:.1f} s' for it in seconds)} |"


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m faults.chaos.remote", description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="the folder that `cluster up` was given")
    parser.add_argument("--tables", required=True, help="where to put the tables, such as s3://bucket/tables")
    parser.add_argument("--folder", type=Path, required=True, help="for the record, and the oracle's tables")
    parser.add_argument("--rows", type=int, default=10_000_000, help="of the main job's table")
    parser.add_argument(
        "--filter-cost", type=int, default=32, help="a job's cost grows as its square (default: for 32 cores)"
    )
    parser.add_argument("--seed", type=int, default=1)
    given, enough = parser.parse_args(), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: enough.set())

    rig = RemoteRig(given.cluster)
    run = RemoteRun(rig, given.folder / "tables", given.tables, given.rows, given.seed, given.filter_cost)
    try:
        with run.with_a_stream(), run.under_load(LOAD):
            print(f"The load is on {len(rig.nodes)} nodes.", flush=True)
            enough.wait()
    except (AssertionError, *NO_REPLY) as error:
        run.record.run_errors.append(str(error))
    try:
        run.record.faults = read_faults(given.folder / "faults", run.record.flow.origin_s)
        run.record_tables()
    finally:
        run.record.save(given.folder / "record.json.gz")

    print(*longest_waits(run.record), sep="\n", flush=True)
    verdict = checks.judge(run.record, Oracle(run.tables))
    print("FAILED" if verdict.problems else "Every promise held", *verdict.lines(), sep="\n")
    return 1 if verdict.problems else 0


if __name__ == "__main__":
    sys.exit(main())
