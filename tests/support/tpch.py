"""TPC-H: its tables, from `tpchgen-cli`, and its queries."""

import subprocess
import sys
from pathlib import Path

from support.tables import Table, Tables

TABLES = ("customer", "lineitem", "nation", "orders", "part", "partsupp", "region", "supplier")
NUMBERS = range(1, 23)


def write_tables(folder: Path, scale: float, block_bytes: str = "8MB") -> Tables:
    """Generates the tables, keeping any files that are already in `folder`."""
    generator = Path(sys.executable).with_name("tpchgen-cli")
    options = ["--scale-factor", str(scale), "--row-group-bytes", block_bytes, "--output-dir", str(folder)]
    subprocess.run([generator, "parquet", "--quiet", *options], check=True)
    return {name: Table(folder / f"{name}.parquet") for name in TABLES}


def query(number: int, scale: float) -> str:
    _heading, text = Path(__file__).with_suffix(".sql").read_text().split("\n", 1)
    return text.split(";")[number - 1].strip().format(fraction=f"{0.0001 / scale:.10f}")
