"""DuckDB as both baseline and oracle. It runs in its own process, so that its CPU and memory are measured apart."""

import multiprocessing
import os
import time
from concurrent.futures import ProcessPoolExecutor

from bench.meter import Usage, metered
from support.compare import Result
from support.oracle import Oracle
from support.tables import Tables

# Only in the peer's process.
_oracle: Oracle


class Peer:
    def __init__(self, tables: Tables):
        self._process = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), _open, (tables,))
        self._results: dict[str, Result] = {}

    def __enter__(self) -> "Peer":
        return self

    def __exit__(self, *_) -> None:
        self._process.shutdown()

    def time(self, sql: str) -> tuple[float, Usage]:
        """Runs a query afresh. Returns the seconds to its answer, and what it used."""
        self._results[sql], seconds, usage = self._process.submit(_time, sql).result()
        return seconds, usage

    def run(self, sql: str) -> Result:
        """The same interface as `Oracle.run`, so that the peer can check answers."""
        if sql not in self._results:
            self.time(sql)
        return self._results[sql]


def _open(tables: Tables) -> None:
    global _oracle
    _oracle = Oracle(tables)


def _time(sql: str) -> tuple[Result, float, Usage]:
    with metered([os.getpid()]) as usage:
        started = time.monotonic()
        result = _oracle.compute(sql)
        seconds = time.monotonic() - started
    return result, seconds, usage
