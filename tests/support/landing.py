"""Lands Parquet files in a folder, and asks how a query of it ends."""

from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from support.api import RefusedError


def write(folder: Path, name: str, rows: pa.Table, **options) -> None:
    """Writes a file as the documents advise: under a hidden name, which is then changed."""
    (folder / name).parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(rows, folder / ".writing", **options)
    (folder / ".writing").rename(folder / name)


def ending(cluster, sql: str, **options) -> dict:
    """A job's last event. A refused submit is given as an error."""
    try:
        return cluster.api.run(sql, **options)[-1]
    except RefusedError as refusal:
        return {"type": "error", "message": refusal.body}


def exact(cluster, sql: str) -> list[dict]:
    last = ending(cluster, sql)
    assert last["type"] == "final", last
    return last["rows"]
