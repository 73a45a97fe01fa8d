"""DuckDB, as the judge of what an answer should have been: over a whole table, or over some of its blocks."""

import copy
import re
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from support.compare import Result
from support.tables import COMPRESSIONS, Table, Tables, read_text

STRETCH_ROWS = 1024
SETTINGS = "SET TimeZone = 'UTC'; SET enable_progress_bar = false"

Block = dict[str, str | int]
"""As in a receipt: `file` with `first_row` and `rows`, or for text with `start` and `end`."""


def extent(block: Block) -> tuple[int, int]:
    """Where a block starts and ends in its file: in rows, or for text in bytes."""
    if "rows" in block:
        return block["first_row"], block["first_row"] + block["rows"]
    return block["start"], block["end"]


class Oracle:
    def __init__(self, tables: Tables, threads: int | None = None):
        self.tables = tables
        self.db = duckdb.connect(config={"threads": threads} if threads else {})
        self.db.execute(SETTINGS)
        for name, table in tables.items():
            self.db.execute(f"CREATE VIEW {name} AS FROM {_reader(table, table.files())}")
        self._results: dict[str, Result] = {}

    def twin(self) -> "Oracle":
        """A copy of this oracle for use by another thread."""
        twin = copy.copy(self)
        twin.db = self.db.cursor().execute(SETTINGS)
        return twin

    def compute(self, sql: str) -> Result:
        """The query's result, computed without the cache."""
        relation = self.db.sql(sql)
        types = dict(zip(relation.columns, map(str, relation.types), strict=True))
        return Result(types, relation.to_arrow_table().to_pylist())

    def run(self, sql: str) -> Result:
        """The query's result. It is cached, so make a new oracle after changing a table's files."""
        if sql not in self._results:
            self._results[sql] = self.compute(sql)
        return self._results[sql]

    def run_over(self, sql: str, name: str, blocks: list[Block]) -> Result:
        """The query's result if that table held only these blocks."""
        with self._only(name, blocks) as source:
            return self._compute_with(sql, name, f"FROM {source}")

    def run_over_branches(self, sql: str, branches: list[tuple[str, list[Block]]]) -> Result:
        """The query's result if each branch of its union, from left to right, found only these blocks in its table."""
        done, words = "", set(re.findall(r"\w+", sql))
        for place, (name, blocks) in enumerate(branches):
            named = [column for column in self.db.sql(f"FROM {name}").columns if column in words]
            columns = ", ".join(named) if named and "SELECT *" not in done + sql else "*"
            with self._only(name, blocks) if blocks else nullcontext(f"{name} LIMIT 0") as source:
                self.db.execute(f"CREATE OR REPLACE TEMP TABLE branch_{place} AS SELECT {columns} FROM {source}")
            before, sql = re.split(rf"(?<=FROM |JOIN ){name}\b", sql, maxsplit=1)
            done += f"{before}branch_{place}"
        return self.compute(done + sql)

    def run_over_rows(self, sql: str, name: str, mask: pa.BooleanArray) -> Result:
        """The query's result if that table held only the rows that `mask` marks, in the order of its files."""
        table = self.tables[name]
        self.db.register("mask", pa.table({"_is_wanted": mask}))
        rows = f"{_reader(table, table.files())} POSITIONAL JOIN mask"
        return self._compute_with(sql, name, f"SELECT * EXCLUDE (_is_wanted) FROM {rows} WHERE _is_wanted")

    def file_sizes(self, name: str) -> dict[Path, int]:
        """Each file's size, in the unit of its blocks."""
        table = self.tables[name]
        if table.format == "parquet":
            return {file: pq.read_metadata(file).num_rows for file in table.files()}
        return {file: file.stat().st_size for file in table.files()}

    def _compute_with(self, sql: str, name: str, view: str) -> Result:
        self.db.execute(f"CREATE TEMP VIEW {name} AS {view}")
        try:
            return self.compute(sql)
        finally:
            self.db.execute(f"DROP VIEW temp.{name}")

    def _only(self, name: str, blocks: list[Block]) -> AbstractContextManager[str]:
        table = self.tables[name]
        extents = defaultdict(list)
        for block in blocks:
            extents[table.folder / block["file"]].append(extent(block))
        return (self._row_ranges if table.format == "parquet" else self._text_ranges)(table, extents)

    @contextmanager
    def _row_ranges(self, table: Table, extents: dict[Path, list]) -> Iterator[str]:
        # Each range is listed under every stretch of rows that it touches, so that a row is compared with only a few.
        covered = [
            {"_file": str(file), "_stretch": stretch, "_start": start, "_end": end}
            for file in table.files()
            for start, end in extents[file]
            for stretch in range(start // STRETCH_ROWS, end // STRETCH_ROWS + 1)
        ]
        self.db.register("covered", pa.Table.from_pylist(covered))
        yield f"""{_reader(table, table.files())} SEMI JOIN covered
            ON filename = _file AND file_row_number // {STRETCH_ROWS} = _stretch
            AND file_row_number >= _start AND file_row_number < _end"""
        self.db.unregister("covered")

    @contextmanager
    def _text_ranges(self, table: Table, extents: dict[Path, list]) -> Iterator[str]:
        with tempfile.TemporaryDirectory() as scratch:
            parts = []
            for file in table.files():
                text = read_text(file)
                header = text[: text.find(b"\n") + 1] if table.format == "csv" else b""
                # A compressed file cannot be entered in the middle, so it is one block.
                ranges = [(0, len(text))] if file.suffix in COMPRESSIONS and extents[file] else sorted(extents[file])
                part = Path(scratch, f"{file.relative_to(table.folder)}.{table.format}")
                part.parent.mkdir(parents=True, exist_ok=True)
                part.write_bytes(header + b"".join(text[max(start, len(header)) : end] for start, end in ranges))
                parts.append(part)
            yield _reader(table, parts)


def _reader(table: Table, files: list[Path]) -> str:
    """A table function that reads `files` as `table` is read."""
    arguments = [str([str(file) for file in files])]
    if table.schema:
        columns = (column.strip().split(" ", 1) for column in re.split(r",(?![^(]*\))", table.schema))
        arguments.append(f"columns = {dict(columns)}")
    if table.format == "csv":
        arguments.append("""header = true, delim = ',', quote = '"', escape = '"', parallel = false""")
        # Only a field with no quotes is NULL.
        arguments.append("allow_quoted_nulls = false")
    if table.format == "jsonl":
        return f"read_ndjson({', '.join(arguments)})"
    return f"read_{table.format}({', '.join(arguments)})"
