"""Warm queries while the object store is overloaded, or away.

A real S3 server holds the tables and the shared store, behind a proxy that serves a fixed number of requests a second,
in order of arrival. All through each scenario, analysts ask about columns that every node has cached: by turns for an
estimate within 10%, and for the exact answer. They do not wait for each other, so a slow cluster gets no relief.
"""

import argparse
import logging
import math
import os
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from itertools import count
from pathlib import Path
from threading import Event

from bench.scoring import percentile, print_table
from bench.stage import SCRATCH
from support import data
from support.api import Api, RefusedError
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import Cluster, running_cluster
from support.events import parse_event
from support.flaky_proxy import FlakyProxy, running_flaky_proxy
from support.processes import raise_open_file_limit
from support.s3 import running_s3, variables

BLOCK_ROWS = 500
LONG_BLOCKS, WIDE_BLOCKS, WIDE_COLUMNS = 3000, 100, 64
WARM_SQL = "SELECT lane, sum(warm) AS total FROM warm GROUP BY lane"
WARM_BLOCKS = 400
WARM_PER_SECOND = 1
CALM_S, SETTLING_S = 10, 10
PATIENCE_S = 150
"""A client leaves after this long, and its job counts as failed."""


@dataclass(frozen=True)
class Job:
    kind: str
    sent: float
    ended: float
    error: str | None


@dataclass
class Rig:
    cluster: Cluster
    proxy: FlakyProxy
    clients: ThreadPoolExecutor
    turns: Iterator[int] = field(default_factory=count)

    def ask(self, kind: str, sql: str, expected: int | None = None, **options) -> Future[Job]:
        """Runs a job at the next node. `expected` is the sum of its exact answer's `total`."""
        api = replace(self.cluster.nodes[next(self.turns) % len(self.cluster.nodes)].api, silence_s=PATIENCE_S)

        def run() -> Job:
            sent = time.monotonic()
            try:
                last = last_event(api, sql, options, sent + PATIENCE_S)
            except (RefusedError, OSError) as refusal:
                last = {"type": "error", "message": repr(refusal)}
            if last["type"] == "final" and expected is not None:
                assert sum(int(row["total"]) for row in last["rows"]) == expected, f"a wrong answer to {sql}"
            error = None if last["type"] in ("final", "stopped") else last.get("message", "the events broke off")
            return Job(kind, sent, time.monotonic(), error)

        return self.clients.submit(run)

    def ask_for_sum(self, table: str, column: str, blocks: int, kind: str = "cold") -> Future[Job]:
        return self.ask(kind, f"SELECT sum({column}) AS total FROM {table}", total_of(blocks))

    @contextmanager
    def warm_queries(self) -> Iterator[list[Future[Job]]]:
        jobs, stop = [], Event()

        def arrive() -> None:
            while not stop.wait(1 / WARM_PER_SECOND):
                kind, options = ("exact", {}) if len(jobs) % 2 else ("estimate", {"until_error": "10%"})
                jobs.append(self.ask(kind, WARM_SQL, total_of(WARM_BLOCKS), **options))

        arrivals = self.clients.submit(arrive)
        try:
            yield jobs
        finally:
            stop.set()
            arrivals.result()


def last_event(api: Api, sql: str, options: dict, deadline: float) -> dict:
    received = b""
    with api.open("POST", "/v1/jobs?follow=true", {"sql": sql, **options}) as reply:
        while piece := reply.read1():
            received += piece
            if time.monotonic() > deadline:
                return {"type": "error", "message": f"no answer within {PATIENCE_S} s"}
    return parse_event(received.strip().rpartition(b"\n")[2])


def total_of(blocks: int) -> int:
    """Every column of values holds the numbers 0 to 99, equally often."""
    return blocks * BLOCK_ROWS // 100 * sum(range(100))


def purpose_of(request: str) -> str:
    signs = {
        ".parquet": "reads",
        "checkpoints": "for checkpoints",
        "results": "for results",
        "heartbeats": "heartbeats",
    }
    return next((purpose for sign, purpose in signs.items() if sign in request), "listings and others")


def cold_column(rig: Rig, _: argparse.Namespace) -> tuple[list[Job], int]:
    """One query on a column that no node has read."""
    job = rig.ask_for_sum("long", "cold", LONG_BLOCKS).result()
    return [job], 0 if job.error else LONG_BLOCKS


def fourfold(rig: Rig, options: argparse.Namespace) -> tuple[list[Job], int]:
    """Queries on unread columns arrive four times as fast as the store can serve them."""
    jobs = []
    for column in range(1, WIDE_COLUMNS):
        jobs.append(rig.ask_for_sum("wide", f"c{column}", WIDE_BLOCKS))
        time.sleep(WIDE_BLOCKS / (4 * options.capacity))
    jobs = [job.result() for job in jobs]
    return jobs, WIDE_BLOCKS * sum(not job.error for job in jobs)


def away(rig: Rig, options: argparse.Namespace) -> tuple[list[Job], int]:
    """The store refuses every request with 503, and one cold query waits for it."""
    rig.proxy.chances = {"fail": 1}
    job = rig.ask_for_sum("wide", "c1", WIDE_BLOCKS)
    time.sleep(options.away_s)
    rig.proxy.chances = {}
    return [job.result()], 0


SCENARIOS = {scenario.__name__: scenario for scenario in (cold_column, fourfold, away)}


def measure(rig: Rig, scenario, options: argparse.Namespace) -> None:
    """Runs a scenario among warm queries. It returns its own jobs, and how many reads those that finished needed."""
    with rig.warm_queries() as warm:
        time.sleep(CALM_S)
        rig.proxy.requests.clear()
        began = time.monotonic()
        cold, useful_reads = scenario(rig, options)
        ended, requests = time.monotonic(), Counter(map(purpose_of, rig.proxy.requests.copy().elements()))
        time.sleep(SETTLING_S + CALM_S)
    jobs = cold + [job.result() for job in warm]
    phases = {
        "before": (-math.inf, began),
        "during": (began, ended),
        f"first {SETTLING_S} s after": (ended, ended + SETTLING_S),
        "later": (ended + SETTLING_S, math.inf),
    }
    rows = []
    for kind in ("estimate", "exact", "cold"):
        for phase, (start, end) in phases.items():
            if sent := [job for job in jobs if job.kind == kind and start <= job.sent < end]:
                waits = [math.inf if job.error else job.ended - job.sent for job in sent]
                failed = sum(bool(job.error) for job in sent)
                rows.append(
                    [kind, phase, str(len(sent)), str(failed), *(f"{percentile(waits, it):.2f}" for it in (0.5, 1))]
                )
    print_table(["Query", "Sent", "Jobs", "Failed", "Median s", "Slowest s"], rows, labels=2)
    print(f"It lasted {ended - began:.0f} s, in which the store got {requests.total():,} requests:", end=" ")
    print(*(f"{times:,} {purpose}" for purpose, times in requests.most_common()), sep=", ")
    if useful_reads:
        print(
            f"Reads that finished jobs needed: {useful_reads / (ended - began) / options.capacity:.0%} of its capacity."
        )
    for error, times in Counter(job.error[:60] for job in jobs if job.error).most_common(3):
        print(f"{times} times: {error}")


@contextmanager
def running_rig(firstlight: Firstlight, scratch: Path, options: argparse.Namespace) -> Iterator[Rig]:
    def values(name: str, step: int) -> str:
        return f"(i * 7 + {step}) % 100 AS {name}"

    tables = {
        "warm": (WARM_BLOCKS, f"hash(i) % 20 AS lane, {values('warm', 0)}"),
        "long": (LONG_BLOCKS, f"{values('c0', 0)}, {values('cold', 1)}"),
        "wide": (WIDE_BLOCKS, ", ".join(values(f"c{column}", column) for column in range(WIDE_COLUMNS))),
    }
    with running_s3(scratch / "s3") as s3, running_flaky_proxy(s3.port) as proxy, ThreadPoolExecutor(512) as clients:
        firstlight = firstlight.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        nodes = {"nodes": options.nodes, "threads": 1, "memory": "512MiB"}
        with running_cluster(firstlight, scratch, shared_store=f"{s3.url}/store", **nodes) as cluster:
            rig = Rig(cluster, proxy, clients)
            for name, (blocks, columns) in tables.items():
                rows = data.select(f"SELECT {columns} FROM range({blocks * BLOCK_ROWS}) AS r(i)")
                # Two files, so that the cached tail of each holds only its footer.
                for file in data.write_parquet_folder(scratch / name, rows, BLOCK_ROWS, files=2).files():
                    s3.write(f"{name}/{file.name}", file.read_bytes())
                cluster.add_table(name, f"{s3.url}/{name}")
            # Each node plans a query on each table once, and so has its index and its footers.
            for sql in (WARM_SQL, "SELECT sum(c0) FROM long", "SELECT sum(c0) FROM wide"):
                for node in cluster.nodes:
                    node.api.run(sql)
            proxy.per_second = options.capacity
            yield rig


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", nargs="?", choices=SCENARIOS, help="(default: each in turn)")
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to measure (default: this checkout's)")
    add("--nodes", type=int, default=16, help="how many nodes of one thread share this machine (default: 16)")
    add("--capacity", type=float, default=100, help="the requests that the store serves a second (default: 100)")
    add("--away-s", type=float, default=60, help="how long the store is away (default: 60)")
    options = parser.parse_args()
    raise_open_file_limit()
    # A build with no gate opens more connections than the proxy can accept, and each would be logged.
    logging.getLogger("asyncio").disabled = True
    SCRATCH.mkdir(exist_ok=True)
    for name, scenario in SCENARIOS.items():
        if options.scenario in (None, name):
            print(f"\n{scenario.__doc__} The machine's load is {os.getloadavg()[0]:.1f}.", flush=True)
            with (
                tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch,
                running_rig(Firstlight(options.binary.resolve()), Path(scratch), options) as rig,
            ):
                measure(rig, scenario, options)


if __name__ == "__main__":
    main()
