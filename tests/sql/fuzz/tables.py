"""Random tables of awkward values, in many small blocks. All have the same columns."""

import json
import math
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq

from support.tables import Table, Tables

FORMATS = ("parquet", "csv", "parquet", "jsonl")
WORDS = [
    "",
    " ",
    "a",
    "A",
    "ab",
    "abc",
    "b",
    "a%",
    "a_c",
    " pad ",
    "é",
    "日本",
    'q"q',
    "x,y",
    "12",
    "-7",
    "1.5",
    "2\nl",
]
BIG = [0, 1, -1, 2**31, -(2**31) - 1, 2**53 + 1, 2**53, 2**62, 2**63 - 1, -(2**63)]
HUGE = [0.0, -0.0, 0.1, 5e-324, 1e-300, 1e19, -1e19, 2.0**53, 2.0**63, 1.7976931348623157e308, -1e308, math.nan]
SPECIAL = [math.nan, -math.nan, math.inf, -math.inf, -0.0, 0.0]
WIDE = ["0", "0.000001", "-0.5", "2.5", "123456789012345678.654321", "-99999999999999999999.999999"]
# Around the Unix epoch, a leap day, the end of a year, and a change of the clocks.
TIMES = [datetime(1969, 12, 29), datetime(2024, 2, 26), datetime(2026, 12, 28), datetime(2026, 3, 26)]


def _time(rng: Random, at: float) -> datetime:
    part = rng.choice([timedelta(), timedelta(seconds=rng.randrange(86_400)), timedelta(days=rng.random())])
    return TIMES[int(at * len(TIMES))] + timedelta(days=rng.randrange(7)) + part


# Each column's types, and a value of it `at` some share of the way through the table. Those that use `at` are
# clustered, so that filters on them skip blocks. Ordinary floats are eighths, which DuckDB too sums exactly.
COLUMNS = {
    "k": ("INTEGER", pa.int32(), lambda rng, at: rng.randint(-3, 6)),
    "m": ("SMALLINT", pa.int16(), lambda rng, at: int(at * 20) - 5 + rng.randrange(2)),
    "big": ("BIGINT", pa.int64(), lambda rng, at: rng.choice(BIG)),
    "f": ("DOUBLE", pa.float64(), lambda rng, at: rng.choice(SPECIAL + [n / 8 for n in range(-20, 40)])),
    "g": ("DOUBLE", pa.float64(), lambda rng, at: (int(at * 80) - 20 + rng.randrange(4)) / 8),
    "huge": ("DOUBLE", pa.float64(), lambda rng, at: rng.choice(HUGE)),
    "r": ("FLOAT", pa.float32(), lambda rng, at: rng.choice(SPECIAL + [n / 4 for n in range(-10, 20)])),
    "d": ("DECIMAL(9,2)", pa.decimal128(9, 2), lambda rng, at: Decimal(int(at * 90) + rng.randint(-30, 0)) / 20),
    "wide": ("DECIMAL(28,6)", pa.decimal128(28, 6), lambda rng, at: Decimal(rng.choice(WIDE))),
    "s": ("VARCHAR", pa.string(), lambda rng, at: rng.choice(WORDS)),
    "p": ("VARCHAR", pa.string(), lambda rng, at: "abcd"[int(at * 4)] + rng.choice(WORDS)),
    "b": ("BOOLEAN", pa.bool_(), lambda rng, at: rng.random() < at),
    "dt": ("DATE", pa.date32(), lambda rng, at: _time(rng, at).date()),
    "ts": ("TIMESTAMP", pa.timestamp("us"), _time),
    "tz": ("TIMESTAMPTZ", pa.timestamp("us", "Asia/Kolkata"), lambda rng, at: _time(rng, at).replace(tzinfo=UTC)),
}
SCHEMA = pa.schema([("id", pa.int64()), *((name, column[1]) for name, column in COLUMNS.items())])
SQL_SCHEMA = ", ".join(["id BIGINT", *(f"{name} {column[0]}" for name, column in COLUMNS.items())])


def write_tables(folder: Path, seed: int) -> Tables:
    """`t` is the largest. `v` is tiny, and may be empty. In each, `id` is unique and never NULL."""
    rng = Random(f"tables {seed}")
    sizes = {"t": rng.randint(300, 700), "u": rng.randint(30, 120), "v": rng.choice([0, 1, 4, 9])}
    formats = {"t": FORMATS[seed % len(FORMATS)], "u": rng.choice(FORMATS), "v": "parquet"}
    return {name: _write(folder / name, _rows(rng, size), formats[name], rng) for name, size in sizes.items()}


def _rows(rng: Random, count: int) -> pa.Table:
    columns = {"id": list(range(count))}
    for name, (_, _, draw) in COLUMNS.items():
        # A stretch of NULLs gives blocks that hold nothing else.
        nulls, gap = rng.choice([0, 0.05, 0.05, 0.4]), rng.uniform(0, 2)
        places = (row / count for row in range(count))
        columns[name] = [None if rng.random() < nulls or gap < at < gap + 0.1 else draw(rng, at) for at in places]
    return pa.table(columns, SCHEMA)


def _write(folder: Path, rows: pa.Table, extension: str, rng: Random) -> Table:
    folder.mkdir(parents=True)
    file_rows = rng.randint(100, 300) if extension == "parquet" else rng.randint(10, 40)
    for start in range(0, max(len(rows), 1), file_rows):
        part, file = rows.slice(start, file_rows), folder / f"{start:04}.{extension}"
        if extension == "parquet":
            dictionary_columns = rng.choice([["s"], ["s", "p", "k"], []])
            pq.write_table(part, file, row_group_size=rng.choice([7, 20, 60]), use_dictionary=dictionary_columns)
        elif extension == "csv":
            records = (",".join(map(_csv_field, row.values())) for row in part.to_pylist())
            file.write_text("\n".join([",".join(SCHEMA.names), *records, ""]))
        else:
            records = ({name: _json_value(value) for name, value in row.items()} for row in part.to_pylist())
            file.write_text("".join(json.dumps(record) + "\n" for record in records))
    return Table(folder, None if extension == "parquet" else SQL_SCHEMA)


def _csv_field(value) -> str:
    if isinstance(value, str):
        return '"' + value.replace('"', '""') + '"'
    return "" if value is None else str(value)


def _json_value(value):
    is_text = isinstance(value, date | Decimal) or (isinstance(value, float) and not math.isfinite(value))
    return str(value) if is_text else value
