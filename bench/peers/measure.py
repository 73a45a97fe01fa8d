"""Runs the workloads on one engine at a time, and keeps each run's CPU time and answers."""

import argparse
import multiprocessing
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from bench.orders import LATE_BY_SHOP, order_questions
from bench.peers.engines import ANALYSTS, ClickHouse, DuckDB, Engine, FirstlightNode
from bench.questions import questions
from bench.stage import add_with_sample
from support.binary import Firstlight
from support.cluster import running_cluster
from support.compare import Result
from support.processes import peak_memory_bytes
from support.tables import Tables
from support.workload import CUSTOMERS_BY_DEPOT, LATE_BY_DEPOT, TOP_CUSTOMERS, TRANSIT_BY_SERVICE, Query

LARGE_STATE = (TOP_CUSTOMERS, CUSTOMERS_BY_DEPOT, TRANSIT_BY_SERVICE)
MAIN, RUSH, BLOCKING_RUSH = "The main query", f"{ANALYSTS} queries", f"{ANALYSTS} queries, --blocking"
FIRST_READ, AFTER_LARGE_JOB = f"{MAIN}, first read", f"{MAIN}, after a large job"
# The default for a huge table.
SAMPLE = "1/28"
EVERY_COLUMN = {
    "scans": """SELECT event, depot, service, max(scan_time), max(shipment_id), max(customer_id), max(promised_time),
        max(weight_kg), max(charge), max(scanner_id) FROM scans GROUP BY event, depot, service""",
    "orders": """SELECT channel, outcome, max(shop), max(category), max(courier), max(due), max(delivered), max(price),
        max(km), max(items) FROM orders GROUP BY channel, outcome""",
}


@dataclass
class Runs:
    """What one engine did, in one configuration."""

    label: str
    cpu_s: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    answers: list[tuple[Query, Result]] = field(default_factory=list)

    def measure(self, engine: Engine, name: str, queries: list[Query], times: int = 1) -> None:
        """Runs all of `queries` at once, so many times."""
        for _ in range(times):
            cpu_before_s, started = engine.cpu_s(), time.monotonic()
            with ThreadPoolExecutor(len(queries)) as analysts:
                self.answers += zip(queries, analysts.map(engine.run, [it.sql for it in queries]), strict=True)
            cpu_s, wall_s = engine.cpu_s() - cpu_before_s, time.monotonic() - started
            self.cpu_s[name].append(cpu_s)
            print(f"{self.label:22}{name:34}{cpu_s:8.2f} CPU s{wall_s:8.2f} s", flush=True)


@dataclass(frozen=True)
class Setting:
    options: argparse.Namespace
    tables: Tables
    scratch: Path

    @property
    def main(self) -> Query:
        return LATE_BY_DEPOT if self.options.table == "scans" else LATE_BY_SHOP

    @property
    def large_state(self) -> tuple[Query, ...]:
        return LARGE_STATE if self.options.table == "scans" else ()

    def peer(self, kind: type[DuckDB | ClickHouse], is_native: bool) -> Runs:
        with (
            TemporaryDirectory(dir=self.scratch) as folder,
            ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process,
        ):
            return process.submit(self._peer_in_this_process, kind, is_native, Path(folder)).result()

    def warm(self) -> tuple[Runs, float]:
        """With room to cache the whole table. Also returns the bytes that it takes there."""
        runs, times = Runs("Firstlight, 20 GiB"), self.options.runs
        with self._node("20GiB") as node:
            # A column may be kept only on its second read.
            for _ in range(2):
                node.run(EVERY_COLUMN[self.options.table])
            cache_bytes = node.cluster.api.metrics()["firstlight_decoded_bytes"]
            runs.measure(node, MAIN, [self.main], times)
            for _ in range(times):
                runs.measure(node, RUSH, self._rush())
                runs.measure(FirstlightNode(node.cluster, blocking=True), BLOCKING_RUSH, self._rush())
            for query in self.large_state * times:
                runs.measure(node, query.name, [query])
                if query == TRANSIT_BY_SERVICE:
                    runs.measure(node, AFTER_LARGE_JOB, [self.main])
        return runs, cache_bytes

    def cramped(self, has_disk: bool) -> Runs:
        """With the memory for each row that a node of 96 GiB has for 75 GB of Parquet, given the default rows."""
        runs = Runs("Firstlight, 4 GiB" if has_disk else "The same, no disk")
        with self._node("4GiB", () if has_disk else ("--cache", "0")) as node:
            runs.measure(node, RUSH, self._rush())
        return runs

    def cold(self) -> Runs:
        """With next to no memory for a cache. Later reads may still find columns on the node's disk."""
        runs = Runs("Firstlight, 1 GiB")
        with self._node("1GiB") as node:
            runs.measure(node, FIRST_READ, [self.main])
            runs.measure(node, MAIN, [self.main], self.options.runs)
        return runs

    def _rush(self) -> list[Query]:
        draw = questions if self.options.table == "scans" else order_questions
        return draw(Random(self.options.seed), ANALYSTS)

    def _peer_in_this_process(self, kind: type[DuckDB | ClickHouse], is_native: bool, folder: Path) -> Runs:
        runs = Runs(f"{kind.__name__}, {'native' if is_native else 'Parquet'}")
        engine = kind(self.tables, self.options.cores, folder, is_native)
        engine.run(self.main.sql)
        runs.measure(engine, MAIN, [self.main], self.options.runs)
        runs.measure(engine, RUSH, self._rush())
        for query in self.large_state:
            runs.measure(engine, query.name, [query], self.options.runs)
        return runs

    @contextmanager
    def _node(self, memory: str, node_options: tuple[str, ...] = ()) -> Iterator[FirstlightNode]:
        build, sizes = Firstlight(self.options.binary.resolve()), {"threads": self.options.cores, "memory": memory}
        with (
            TemporaryDirectory(dir=self.scratch) as folder,
            running_cluster(build, Path(folder), nodes=1, node_options=node_options, **sizes) as cluster,
        ):
            for name, table in self.tables.items():
                add_with_sample(cluster, name, table, "off" if name == "depots" else SAMPLE, self.options.seed)
            yield FirstlightNode(cluster)
            print(f"The node of {memory} peaked at {peak_memory_bytes(cluster.nodes[0].pid) / 2**30:.2f} GiB")
