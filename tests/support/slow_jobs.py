"""Small tables, and filters that make a job over them as slow as a test needs."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from support import data

COSTLY = "levenshtein(repeat(CAST(id AS VARCHAR), 60), repeat(lane, 60)) >= 0"
"""Always true, and takes about 0.1 ms a row."""


SMALL = {"threads": 2, "memory": "768MiB"}


BY_DEPOT = "SELECT depot, count(*) AS n, sum(cents) AS cents FROM {} GROUP BY depot ORDER BY depot"


def slow(hashes: int) -> str:
    """A filter that passes every row, and takes about a quarter of a microsecond for each hash."""
    depths = [min(20, hashes - done) for done in range(0, hashes, 20)]
    return " AND ".join(f"length({'md5(' * n}CAST(id + {i} AS VARCHAR){')' * n}) = 32" for i, n in enumerate(depths))


def write_table(folder: Path, files: int, rows: int = 150_000, sorted_files=()) -> Path:
    folder.mkdir()
    random = np.random.default_rng(1)
    for n in range(files):
        depot, cents = random.integers(0, 200, rows), random.integers(1, 2000, rows)
        columns = {"id": np.arange(rows) + n * rows, "depot": np.sort(depot) if n in sorted_files else depot}
        pq.write_table(pa.table(columns | {"cents": cents}), folder / f"{n}.parquet", row_group_size=8192)
    return folder


def write_lines(folder: Path, files: int) -> Path:
    folder.mkdir()
    for n in range(files):
        (folder / f"{n}.txt").write_text(f"{n}\n")
    return folder


def write_query(folder: Path, sql: str, block_rows: int, files: int = 2) -> Path:
    return data.write_parquet_folder(folder, data.select(sql), block_rows, files).path
