"""Writes tables for tests. Small blocks give a job many chunks from little data."""

import csv
import io
import json
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from support.binary import Firstlight
from support.tables import COMPRESSIONS, Table, Tables
from support.workload import reference_tables


def select(sql: str) -> pa.Table:
    """Rows made by DuckDB, which in `sql` has `unit(i, salt)`: a number in (0, 1) that is fixed by its arguments."""
    with duckdb.connect(config={"threads": 2}) as db:
        db.execute(
            "CREATE MACRO unit(i, salt) AS (hash(hash(i::BIGINT * 64 + salt) // 4) % 1000000007 + 0.5) / 1000000007"
        )
        return db.sql(sql).to_arrow_table()


def write_parquet(file: Path, rows: pa.Table, block_rows: int) -> Table:
    file.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(rows, file, row_group_size=block_rows, compression="zstd", store_decimal_as_integer=True)
    return Table(file)


def write_parquet_folder(folder: Path, rows: pa.Table, block_rows: int, files: int = 4) -> Table:
    """Splits `rows` among files, keeping their order."""
    file_rows = -(-len(rows) // files)
    for index in range(files):
        write_parquet(folder / f"part-{index:05}.parquet", rows.slice(index * file_rows, file_rows), block_rows)
    return Table(folder)


def write_reference(firstlight: Firstlight, folder: Path, rows: int, block_rows: int, seed: int = 1) -> Tables:
    """What `firstlight generate` makes, cut into smaller blocks."""
    firstlight.run("generate", rows=rows, out=folder, seed=seed)
    tables = reference_tables(folder)
    for file in tables["scans"].files():
        write_parquet(file, pq.read_table(file), block_rows)
    return tables


def as_csv(rows: pa.Table, line_end: str = "\n") -> bytes:
    """The rows as CSV with a header. NULL is an empty field."""
    text = io.StringIO()
    writer = csv.writer(text, lineterminator=line_end)
    writer.writerow(rows.column_names)
    writer.writerows(row.values() for row in rows.to_pylist())
    return text.getvalue().encode()


def as_json_lines(rows: pa.Table) -> bytes:
    return "".join(json.dumps(row, default=str, ensure_ascii=False) + "\n" for row in rows.to_pylist()).encode()


def write_text(file: Path, text: bytes) -> Path:
    """Writes a text file, compressed as its name implies."""
    file.parent.mkdir(parents=True, exist_ok=True)
    with pa.output_stream(file, compression=COMPRESSIONS.get(file.suffix)) as stream:
        stream.write(text)
    return file
