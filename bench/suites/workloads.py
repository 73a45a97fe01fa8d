"""Each suite's tables and queries. Files that are already in the folder are kept."""

import json
import os
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from bench.stage import SCRATCH
from support import tpch
from support.binary import Firstlight
from support.tables import Table, Tables
from support.workload import reference_tables

Workload = tuple[Tables, dict[str, str]]
SCANS_AT_SCALE_1 = 6_000_000

BY_TIME = "PARTITION BY shipment_id ORDER BY scan_time, event, depot"
WINDOWS = {
    "latest": """SELECT event, count(*) AS n FROM (SELECT event, row_number() OVER
        (PARTITION BY shipment_id ORDER BY scan_time DESC, event) AS place FROM scans)
        WHERE place = 1 GROUP BY event""",
    "dwell": f"""SELECT event, avg(epoch(gap)) AS gap_s
        FROM (SELECT event, lead(scan_time) OVER ({BY_TIME}) - scan_time AS gap FROM scans) GROUP BY event""",
    "moves": f"""SELECT before, event, count(*) AS n
        FROM (SELECT event, lag(event) OVER ({BY_TIME}) AS before FROM scans) GROUP BY ALL""",
    "origin": f"""SELECT origin, count(*) AS n
        FROM (SELECT first_value(depot) OVER ({BY_TIME}) AS origin FROM scans) GROUP BY origin""",
    "length": """SELECT scans, count(*) AS n
        FROM (SELECT count(*) OVER (PARTITION BY shipment_id) AS scans FROM scans) GROUP BY scans""",
    "so_far": f"""SELECT highest, count(*) AS n
        FROM (SELECT max(scanner_id) OVER ({BY_TIME}) AS highest FROM scans) GROUP BY highest""",
}


def _tpch(_: Firstlight, folder: Path, scale: float) -> Workload:
    return tpch.write_tables(folder, scale), {str(number): tpch.query(number, scale) for number in tpch.NUMBERS}


def _tpcds(_: Firstlight, folder: Path, scale: float) -> Workload:
    queries = folder / "queries.json"
    if not queries.exists():
        command = [sys.executable, Path(__file__).with_name("write_tpcds.py"), folder, str(scale)]
        subprocess.run(command, env=os.environ | {"PYTHONPATH": str(SCRATCH / "tpcds")}, check=True)
    return {file.stem: Table(file) for file in folder.glob("*.parquet")}, json.loads(queries.read_text())


def _windows(firstlight: Firstlight, folder: Path, scale: float) -> Workload:
    if not (folder / "depots").exists():
        firstlight.run("generate", rows=int(scale * SCANS_AT_SCALE_1), out=folder)
    return reference_tables(folder), WINDOWS


SUITES: dict[str, Callable[[Firstlight, Path, float], Workload]] = {"tpch": _tpch, "tpcds": _tpcds, "windows": _windows}
