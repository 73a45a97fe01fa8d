"""Makes one machine's share of the day's table, and its part of the oracle."""

from pathlib import Path

import duckdb

from bench.scale.ids import scattered_id
from bench.scale.oracle import write_partials
from bench.scale.workload import Workload
from support.binary import Firstlight

BLOCK_ROWS = 122_880


def write_share(firstlight: Firstlight, rows: int, seed: int, data: Path, share: int = 0, shares: int = 1) -> None:
    """Writes scans/ and depots/ in `data`. The scans are `compacted`, but with ids that have no locality."""
    firstlight.run("generate", rows=rows, seed=seed, layout="compacted", share=f"{share}/{shares}", out=data)
    if share:
        # Only the first share comes with the depots, which are the same for any rows.
        firstlight.run("generate", rows=1, out=data / "one-row")
        (data / "one-row" / "depots").rename(data / "depots")
    db = _connect(data)
    for file in sorted((data / "scans").iterdir()):
        generated = file.rename(data / "generated.parquet")
        scans = f"SELECT * REPLACE ({scattered_id(rows)} AS shipment_id) FROM '{generated}'"
        db.execute(f"COPY ({scans}) TO '{file}' (COMPRESSION zstd, ROW_GROUP_SIZE {BLOCK_ROWS})")
        generated.unlink()


def answer_share(workload: Workload, data: Path, out: Path) -> None:
    write_partials(workload.statements(), data, out, _connect(data))


def _connect(data: Path) -> duckdb.DuckDBPyConnection:
    db = duckdb.connect(config={"temp_directory": str(data / "spills")})
    db.execute("SET enable_progress_bar = false")
    return db
