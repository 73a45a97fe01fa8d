"""Analysts who run the main job again and again, on a table that changes under them."""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import duckdb
import pyarrow as pa

from support.cluster import Cluster
from support.processes import wait_until
from support.workload import LATE_BY_DEPOT


def counts(rows: list[dict]) -> Counter:
    delivered = Counter({(row["depot"], "delivered"): row["n"] for row in rows})
    return delivered + Counter({(row["depot"], "late"): round(row["n"] * row["late_rate"]) for row in rows})


def answer_for(scans: pa.Table) -> Counter:
    with duckdb.connect(config={"threads": 1}) as oracle:
        oracle.register("scans", scans)
        return counts(pa.table(oracle.sql(LATE_BY_DEPOT.sql)).to_pylist())


class Analysts:
    """Three of them ask until the block is left. Each query must end with an exact answer."""

    def __init__(self, cluster: Cluster):
        self.runs: list[tuple[datetime, dict, Counter, datetime]] = []
        """When each query was submitted, its `as_of`, its answer, and when it ended."""
        self._cluster, self._is_over, self._pool = cluster, threading.Event(), ThreadPoolExecutor()

    def __enter__(self):
        self._asking = [self._pool.submit(self._ask) for _ in range(3)]
        return self

    def __exit__(self, *_) -> None:
        self._is_over.set()
        self._pool.shutdown()
        for analyst in self._asking:
            analyst.result()

    def await_an_answer(self) -> None:
        count = len(self.runs)
        wait_until(lambda: len(self.runs) > count or any(it.done() for it in self._asking), "a query has ended")

    def _ask(self) -> None:
        while not self._is_over.is_set():
            submitted, events = datetime.now(UTC), self._cluster.sql(LATE_BY_DEPOT.sql, every="10ms")
            ended, started = datetime.now(UTC), [event for event in events if event["type"] == "started"][-1]
            assert (events[-1]["type"], events[-1]["job"]) == ("final", started["job"])
            self.runs.append((submitted, started["as_of"]["scans"], counts(events[-1]["rows"]), ended))
