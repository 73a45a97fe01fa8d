"""Writes the tables and queries of TPC-DS into a folder. It needs the packages of `scripts/install-tpcds`."""

import json
import sys
from importlib.resources import files
from pathlib import Path

import duckdb


def main(folder: Path, scale: float) -> None:
    extension = next(Path(str(files("duckdb_extension_tpcds"))).rglob("*.duckdb_extension"))
    db = duckdb.connect()
    db.execute(f"SET enable_progress_bar = false; LOAD '{extension}'; CALL dsdgen(sf = {scale})")
    for (table,) in db.execute("SHOW TABLES").fetchall():
        db.execute(f"COPY {table} TO '{folder / table}.parquet'")
    queries = db.execute("SELECT query_nr, query FROM tpcds_queries()").fetchall()
    (folder / "queries.json").write_text(json.dumps(dict(queries)))


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]))
