"""Holds the events of a random query against DuckDB, which runs in a child process since random SQL can crash it.

Invariant: a query on which DuckDB dies is reported as `crashed`, and never as `agreed`.
"""

import multiprocessing
import re
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass
from typing import Self

import duckdb

from support.compare import Result
from support.events import Event
from support.oracle import Oracle
from support.promises import check_job
from support.tables import Tables

# An error that says any of this is a bug, not a refusal.
BUGS = re.compile("panic|crashed|internal error|bug in", re.IGNORECASE)
EXACT_NUMBER = re.compile(r"DECIMAL.*\)$|INTEGER$|.*INT$")
# A covariance that is exactly zero is only nearly so to DuckDB.
ROUNDING_AT_ZERO = 1e-12
VERDICTS = ("agreed", "unjudged", "crashed", "refused", "wrong")
"""From best to worst. `unjudged`: DuckDB has no answer. `crashed`: DuckDB died. `refused`: by Firstlight alone."""


@dataclass(frozen=True)
class Verdict:
    verdict: str
    detail: str = ""


class ValueOracle(Oracle):
    """Judges a number by its value, and not by whether it is called an integer or a decimal."""

    def __init__(self, tables: Tables):
        super().__init__(tables, threads=1)
        # Some of its shortcuts take a file's bounds to include NaN.
        self.db.execute("PRAGMA disable_optimizer")

    def compute(self, sql: str) -> Result:
        result = super().compute(sql.replace("CAST(/* guarded */", "TRY_CAST("))
        types = {name: "HUGEINT" if EXACT_NUMBER.match(it) else it for name, it in result.types.items()}
        return Result(types, result.rows, ROUNDING_AT_ZERO)


class Judge:
    def __init__(self, tables: Tables, time_zone: str = "UTC") -> None:
        self._setting = tables, time_zone
        self._child = self._start_child()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._child.shutdown()

    def judge(self, sql: str, events: list[Event]) -> Verdict:
        failure = events[-1]["message"] if events[-1]["type"] == "error" else None
        if failure and BUGS.search(failure):
            return Verdict("wrong", failure)
        try:
            return self._child.submit(_compare, sql, events, failure).result()
        except BrokenProcessPool:
            self._child = self._start_child()
            return Verdict("crashed", "DuckDB's process died on this query")

    def _start_child(self) -> ProcessPoolExecutor:
        # A fork would copy the locks of the test's other threads.
        return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), _open_oracle, self._setting)


_oracle: Oracle
"""Set only in the child."""


def _open_oracle(tables: Tables, time_zone: str) -> None:
    global _oracle
    _oracle = ValueOracle(tables)
    _oracle.db.execute(f"SET TimeZone = '{time_zone}'")


def _compare(sql: str, events: list[Event], failure: str | None) -> Verdict:
    try:
        _oracle.run(sql)
    except duckdb.Error as error:
        return Verdict("unjudged", f"{'both' if failure else 'only'} {error}")
    if failure:
        return Verdict("refused", failure)
    problems = check_job(events, sql, _oracle, recompute_at_most=2).problems
    return Verdict("wrong", "; ".join(problems)) if problems else Verdict("agreed")
