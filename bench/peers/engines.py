"""The three engines behind one interface. The peers are embedded, so each needs a process of its own."""

import json
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Protocol

from bench.stage import SCRATCH
from support.cluster import Cluster
from support.compare import Result
from support.events import parse_event
from support.oracle import Oracle
from support.processes import cpu_s
from support.tables import Tables

ANALYSTS = 80


class Engine(Protocol):
    def run(self, sql: str) -> Result:
        """The exact answer. Only DuckDB's has types. Many threads may call this at once."""

    def cpu_s(self) -> float:
        return time.process_time()


class FirstlightNode(Engine):
    def __init__(self, cluster: Cluster, blocking: bool = False):
        self.cluster, self.blocking = cluster, blocking

    def run(self, sql: str) -> Result:
        last = parse_event(self.cluster.api.record(sql, blocking=self.blocking).lines[-1])
        assert last["type"] == "final", last
        return Result({}, last["rows"])

    def cpu_s(self) -> float:
        return cpu_s(self.cluster.nodes[0].pid)


class DuckDB(Engine):
    def __init__(self, tables: Tables, threads: int, folder: Path, is_native: bool):
        self.oracle = Oracle(tables, threads)
        db = self.oracle.db
        db.execute(f"SET GLOBAL parquet_metadata_cache = true; SET temp_directory = '{folder}/spills'")
        if is_native:
            db.execute(f"ATTACH '{folder}/native.db'")
            for name in tables:
                db.execute(f"CREATE TABLE native.{name} AS FROM {name}")
                db.execute(f"CREATE OR REPLACE VIEW {name} AS FROM native.{name}")
            db.execute("CHECKPOINT native")

    def run(self, sql: str) -> Result:
        return self.oracle.twin().compute(sql)


class ClickHouse(Engine):
    SCANS = """scan_time DateTime64(6, 'UTC'), shipment_id Int64, event {text}, depot {text}, customer_id Int32,
        service {text}, promised_time DateTime64(6, 'UTC'), weight_kg Nullable(Float64), charge Decimal(12, 2),
        scanner_id Int32"""
    ORDERS = """day Date, shop {text}, channel {text}, category {text}, courier Nullable(Int32), due Date,
        delivered Nullable(Date), price Nullable(Decimal(12, 2)), km Nullable(Float64), items Nullable(Int32),
        outcome {text}"""
    # The condition cache would remember a repeated query's filter. The rest write values as Firstlight's API does.
    SETTINGS = """use_query_condition_cache = 0, session_timezone = 'UTC', date_time_output_format = 'iso',
        output_format_json_quote_64bit_integers = 0, output_format_json_quote_decimals = 1,
        output_format_json_quote_denormals = 1"""

    def __init__(self, tables: Tables, threads: int, folder: Path, is_native: bool):
        sys.path.append(str(SCRATCH / "chdb"))
        import chdb

        self.idle = [chdb.connect(str(folder / "db")) for _ in range(ANALYSTS)]
        for connection in self.idle:
            connection.query(f"SET max_threads = {threads}, {self.SETTINGS}")
        if "scans" in tables:
            self.run(f"""CREATE TABLE depots (depot LowCardinality(String), region LowCardinality(String), is_hub Bool)
                ENGINE = Memory AS SELECT depot, region, is_hub FROM file('{tables["depots"].path}/*.parquet')""")
            name, columns, text, layout = "scans", self.SCANS, "String", "toDate(scan_time) ORDER BY (depot, scan_time)"
        else:
            name, columns, text, layout = "orders", self.ORDERS, "Nullable(String)", "toYYYYMM(day) ORDER BY day"

        def rows_of(files: Path) -> str:
            return f"SELECT * FROM file('{files}', Parquet, $${columns.format(text=text)}$$)"

        if not is_native:
            files = tables[name].path / ("*.parquet" if name == "scans" else "*/*.parquet")
            self.run(f"CREATE VIEW {name} AS {rows_of(files)}")
            return
        native = columns.format(text=f"LowCardinality({text})")
        self.run(f"CREATE TABLE {name} ({native}) ENGINE = MergeTree PARTITION BY {layout}")
        # Merges would be charged to the queries. The parts are written large, so that none is needed.
        self.run(f"SYSTEM STOP MERGES {name}")
        large = "min_insert_block_size_rows = 1e7, min_insert_block_size_bytes = 0, max_insert_threads = 1"
        inserts = [f"INSERT INTO {name} {rows_of(it)} SETTINGS {large}" for it in tables[name].files()]
        with ThreadPoolExecutor(min(threads, ANALYSTS)) as loaders:
            list(loaders.map(self.run, inserts))

    def run(self, sql: str) -> Result:
        # In ClickHouse a literal with a point is a float, and a date's week is a date.
        sql = re.sub(r"price \* ([\d.]+)", r"price * toDecimal64('\1', 2)", sql)
        sql = sql.replace("date_trunc('week', due) AS", "toString(date_trunc('week', due)) || 'T00:00:00Z' AS")
        connection = self.idle.pop()
        try:
            reply = connection.query(sql.replace("count(*) FILTER", "count() FILTER"), "JSONEachRow")
            return Result({}, [json.loads(line) for line in reply.bytes().splitlines()])
        finally:
            self.idle.append(connection)
