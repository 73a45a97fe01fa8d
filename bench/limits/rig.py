"""What the limits benchmarks share: the table, a cluster for each measurement, and timed, checked jobs."""

import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from support.binary import Firstlight
from support.cluster import Cluster, Node, running_cluster
from support.events import Event, final
from support.oracle import Oracle
from support.tables import Tables

BLOCK_ROWS = 122_880
# Every row is a group, of about this size.
GROUP_BYTES = 28
LARGE_STATE = """
SELECT count(*) AS groups, max(n) AS most
FROM (SELECT shipment_id, scan_time, count(*) AS n FROM scans GROUP BY shipment_id, scan_time) AS g"""


@dataclass(frozen=True)
class Run:
    """A job that has reached its exact answer."""

    seconds: float
    estimates_s: list[float]
    coverages: list[float]
    stats: dict[str, int]

    @property
    def longest_wait_s(self) -> float:
        return max(later - earlier for earlier, later in pairwise([0, *self.estimates_s, self.seconds]))


class Rig:
    def __init__(self, firstlight: Firstlight, tables: Tables, scratch: Path):
        self.firstlight, self.tables, self.scratch = firstlight, tables, scratch
        self._oracle, self._oracle_turn = Oracle(tables), threading.Lock()
        (extent,) = self._oracle.run("SELECT count(*), min(scan_time), max(scan_time) FROM scans").rows
        self.rows, self._first, self._last = extent.values()

    @staticmethod
    def chunks(rows: float) -> float:
        """About how many chunks hold `rows`."""
        return rows / BLOCK_ROWS

    def over_first(self, rows: float, sql: str) -> str:
        """`sql` over about the first `rows` of the log. The other blocks are skipped unread."""
        if rows >= self.rows:
            return sql
        end = self._first + (self._last - self._first) * (rows / self.rows)
        return sql.replace("FROM scans", f"FROM (SELECT * FROM scans WHERE scan_time < TIMESTAMP '{end:%F %T}') AS s")

    @contextmanager
    def cluster(self, **options) -> Iterator[Cluster]:
        with (
            tempfile.TemporaryDirectory(dir=self.scratch) as folder,
            running_cluster(self.firstlight, Path(folder), **options) as cluster,
        ):
            cluster.add_tables(self.tables)
            yield cluster

    def expect(self, *queries: str) -> None:
        """Computes DuckDB's answer now, so that DuckDB does not run during a measurement."""
        with self._oracle_turn:
            for sql in queries:
                self._oracle.run(sql)

    def run(
        self, cluster: Cluster, sql: str, meanwhile: Callable[[], None] = lambda: None, filter_cost=0, **options
    ) -> Run:
        """Runs and checks a job. The first node coordinates and the last serves the client; `meanwhile` may harm any
        other.

        `filter_cost` adds an always-true filter whose cost grows with its value. The oracle's query omits that filter.
        """
        self.expect(sql)
        costly = f"WHERE levenshtein(repeat(CAST(shipment_id AS VARCHAR), {filter_cost}), 'firstlight') >= 0 GROUP BY"
        began = time.monotonic()
        job = cluster.api.submit(sql.replace("GROUP BY", costly, 1) if filter_cost else sql, **options)
        with ThreadPoolExecutor() as threads:
            seen = threads.submit(_timed_events, cluster.nodes[-1], job, began)
            meanwhile()
            seconds, last = seen.result()[-1]
        wrong = self._oracle.run(sql).difference(final([last])["rows"])
        assert not wrong, f"{sql}: {wrong}"
        estimates = [(at, event["coverage"]) for at, event in seen.result() if event["type"] == "estimate"]
        coverages = [coverage for _, coverage in estimates]
        assert all(earlier < later for earlier, later in pairwise(coverages)), "a refresh added no coverage"
        return Run(seconds, [at for at, _ in estimates], coverages, last["stats"])


def side_by_side(measure: Callable, cases: Iterable[tuple]) -> list:
    """Runs measurements concurrently. Only for those that need few cores each."""
    cases = list(cases)
    with ThreadPoolExecutor(len(cases)) as threads:
        return list(threads.map(lambda case: measure(*case), cases))


def _timed_events(node: Node, job: str, began: float) -> list[tuple[float, Event]]:
    return [(time.monotonic() - began, event) for event in node.api.watch(job)]
