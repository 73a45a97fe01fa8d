"""Replays one file: DuckDB runs the statements that make its tables, and both engines run each SELECT over them."""

import multiprocessing
import re
import sys
import tempfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPException
from multiprocessing.connection import Connection
from pathlib import Path
from threading import Timer

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from sql.fuzz.judge import BUGS
from sql.suites.records import Statement, statements
from sql.suites.values import read_json, same_rows
from support.api import Api, RefusedError

ROWS_MAX = 20_000
DUCKDB_TIMEOUT_S = 3
STALLED_S = 60
PROCESSES = multiprocessing.get_context("forkserver")
PROCESSES.set_forkserver_preload([__name__])
# The suites copy to and from files, which they must not do here.
SANDBOX = {"threads": 1, "memory_limit": "1GiB", "enable_external_access": False}
ORDERED = re.compile(r"\bORDER\s+BY\b(?:[^()]|\([^()]*\))*$", re.IGNORECASE)
TABLES = "SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema()"
# Python cannot hold all of DuckDB's values, such as a date in the year 10000.
UNREADABLE = (duckdb.Error, pa.ArrowException, OSError, OverflowError, ValueError)

VERDICTS = {
    "agreed": "the same rows",
    "refused": "Firstlight gave an error",
    "unjudged": "DuckDB cannot bind it, or its answer is too large or changes with the order of the tables' rows",
    "lenient": "Firstlight answered, where DuckDB found a value out of range or malformed",
    "differed": "other rows, or another order",
    "broke": "Firstlight panicked, gave an internal error, or did not answer",
}


@dataclass(frozen=True)
class Outcome:
    line: int
    sql: str
    verdict: str
    got: str = ""
    expected: str = ""


@dataclass(frozen=True)
class Choice:
    """Which of a file's SELECTs to run, and how."""

    one_in: int = 1
    lines: frozenset[int] | None = None
    small_rows: int | None = None

    def includes(self, statement: Statement) -> bool:
        is_sampled = zlib.crc32(statement.sql.encode()) % self.one_in == 0
        return is_sampled and (self.lines is None or statement.line in self.lines)


def replay_in_subprocess(file: Path, api: Api, choice: Choice) -> list[Outcome]:
    """Replays a file in a process of its own, because some files crash DuckDB. The outcomes until then are kept."""
    receiver, sender = PROCESSES.Pipe(duplex=False)
    process, outcomes = PROCESSES.Process(target=_send_outcomes, args=(sender, file, api, choice)), []
    with sender:
        process.start()
    with receiver, suppress(EOFError):
        while receiver.poll(STALLED_S):
            outcomes.append(receiver.recv())
        process.kill()
    process.join()
    if process.exitcode:
        print(f"{file}: its process crashed or stalled after {len(outcomes)} SELECTs", file=sys.stderr)
    return outcomes


def _send_outcomes(sender: Connection, file: Path, api: Api, choice: Choice) -> None:
    with tempfile.TemporaryDirectory() as folder:
        for outcome in replay(file, api, Path(folder), choice):
            sender.send(outcome)


def replay(file: Path, api: Api, folder: Path, choice: Choice) -> Iterator[Outcome]:
    """The outcome of each chosen SELECT. The cluster's tables are replaced, so it must serve nobody else."""
    script = [it for it in statements(file) if not it.is_select or choice.includes(it)]
    while script and not script[-1].is_select:
        script.pop()
    if not script:
        return
    database = Database(api, folder)
    for statement in script:
        if statement.is_select:
            database.export_tables_of(statement.sql)
            verdict, *details = database.judge(statement.sql, choice.small_rows)
            yield Outcome(statement.line, statement.sql, verdict, *(str(detail)[:600] for detail in details))
        else:
            database.set_up(statement.sql)


class Database:
    """The tables of one file, in the DuckDB that made them, in Firstlight, and in two oracles.

    The oracles see only the exported rows, so the file's settings, macros and collations are hidden from both engines.
    The second has each table's rows reversed, to show whether an answer depends on their order.
    """

    def __init__(self, api: Api, folder: Path):
        self.api, self.folder = api, folder
        self.maker, self.oracle, self.reversed_oracle = (duckdb.connect(config=SANDBOX) for _ in range(3))
        for connection in (self.maker, self.oracle, self.reversed_oracle):
            connection.execute("SET TimeZone = 'UTC'")
        self.exported: dict[str, pa.Table] = {}
        self.stale: set[str] | None = None
        """Tables that may have changed since they were exported. None if they have not been listed since a change."""

    def set_up(self, sql: str) -> None:
        self.stale = None
        if not re.match(r"(SET|PRAGMA)\b.*(threads|memory|verif|debug|profil)", sql, re.IGNORECASE):
            with suppress(*UNREADABLE), _timeout(self.maker):
                self.maker.execute(sql)

    def export_tables_of(self, sql: str) -> None:
        if self.stale is None:
            self.stale = set(self.exported)
            with suppress(duckdb.Error):
                self.stale |= {name.lower() for (name,) in self.maker.execute(TABLES).fetchall()}
        for name in self.stale & set(re.findall(r"\w+", sql.lower())):
            self.stale.remove(name)
            try:
                self._export(name)
            except (*UNREADABLE, RefusedError):
                # Firstlight may have an older table of this name. Without one, the oracles will not judge its answer.
                self.exported.pop(name, None)
                for oracle in (self.oracle, self.reversed_oracle):
                    oracle.execute(f'DROP TABLE IF EXISTS "{name}"')

    def _export(self, name: str) -> None:
        table = _fetch(self.maker, f'FROM "{name}"')
        if name in self.exported and table.equals(self.exported[name]):
            return
        file = self.folder / f"{len(list(self.folder.iterdir()))}.parquet"
        pq.write_table(table, file, row_group_size=table.num_rows // 3 + 1)
        self.api.json("PUT", f"/v1/tables/{name}", {"path": str(file)})
        for oracle, order in ((self.oracle, "ASC"), (self.reversed_oracle, "DESC")):
            oracle.register("_rows", table.append_column("_number", pa.array(range(table.num_rows), pa.int64())))
            oracle.execute(
                f'CREATE OR REPLACE TABLE "{name}" AS SELECT * EXCLUDE _number FROM _rows ORDER BY _number {order}'
            )
        self.exported[name] = table

    def judge(self, sql: str, small_rows: int | None) -> tuple:
        """One of `VERDICTS`, then what Firstlight gave and what DuckDB did."""
        try:
            events = self.api.run(sql, small_rows=small_rows)
        except RefusedError as refusal:
            events = [{"type": "error", "message": refusal.body}]
        except (OSError, HTTPException) as error:
            return "broke", repr(error)
        if events[-1]["type"] == "error":
            return "broke" if BUGS.search(events[-1]["message"]) else "refused", events[-1]["message"]
        if events[-1]["type"] != "final":
            return "broke", events[-1]
        types = [column["type"] for column in events[0]["columns"]]
        got = [list(map(read_json, row.values(), types)) for row in events[-1]["rows"]]

        ordered = bool(ORDERED.search(sql))
        try:
            expected = _rows(self.oracle, sql)
            if same_rows(got, expected, ordered) or (ordered and self._agrees_but_for_ties(sql, got, len(types))):
                return ("agreed",)
            if not same_rows(_rows(self.reversed_oracle, sql), expected, ordered):
                return "unjudged", got, "depends on the order of the rows"
        except (duckdb.DataError, duckdb.InvalidInputException) as error:
            return "lenient", got, error
        except UNREADABLE as error:
            return "unjudged", got, error
        return "differed", got, expected

    def _agrees_but_for_ties(self, sql: str, got: list[list], columns: int) -> bool:
        """Compares again with DuckDB breaking the ties of an `ORDER BY` as Firstlight does: by the columns from the
        left.
        """
        with suppress(duckdb.Error):
            untied = sql.rstrip(";") + "".join(f", {column + 1}" for column in range(columns))
            return same_rows(got, _rows(self.oracle, untied), ordered=True)
        return False


def _fetch(connection: duckdb.DuckDBPyConnection, sql: str) -> pa.Table:
    with _timeout(connection):
        table = connection.sql(sql).limit(ROWS_MAX + 1).to_arrow_table()
    if table.num_rows > ROWS_MAX:
        raise OverflowError(f"over {ROWS_MAX} rows")
    return table


def _rows(connection: duckdb.DuckDBPyConnection, sql: str) -> list[list]:
    return [list(row) for row in zip(*(column.to_pylist() for column in _fetch(connection, sql).columns), strict=True)]


@contextmanager
def _timeout(connection: duckdb.DuckDBPyConnection) -> Iterator[None]:
    timer = Timer(DUCKDB_TIMEOUT_S, connection.interrupt)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
