"""DuckDB as the oracle for a table that no one machine could read.

Each machine computes partial results over the files that it generated, and `Merger` adds those up.
"""

import hashlib
import re
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb

from bench.scale.ids import number_of
from bench.scale.workload import LOOKED_UP, SMALL_DEPOTS

CALL = re.compile(r"\b(count|sum|avg|stddev_samp)\(([^()]*)\)( FILTER \([^()]*\))?")
CLAUSES = re.compile(r"SELECT (.*?) (FROM scans.*?)(?: GROUP BY (.*?))?( ORDER BY .*)?")
# The busiest customers and scanners have the lowest numbers. Should a top row lie beyond this, its check would fail.
TOP_KEY_MAX = 6000
LOOKUP = re.compile(r".* WHERE customer_id = \d+ .*")
CUSTOMERS_AT_DEPOT = re.compile(r".*count\(DISTINCT customer_id\).* WHERE depot = .*")
SCANS_BY_SHIPMENT = re.compile(r"SELECT scans, count\(\*\) AS n FROM \(.* (FROM scans .*) GROUP BY shipment_id\) .*")
SHIPMENTS = re.compile(r"SELECT count\(DISTINCT shipment_id\) AS shipments (FROM scans .*)")


@dataclass(frozen=True)
class SplitQuery:
    """A query split in two: the partial query for each machine, and the merge over `partials`."""

    partial: str
    merge: str

    @staticmethod
    def of(sql: str) -> "SplitQuery":
        if LOOKUP.fullmatch(sql):
            customers = f"customer_id BETWEEN {LOOKED_UP[0]} AND {LOOKED_UP[-1]}"
            return SplitQuery._over_rows(sql, "customer_id, shipment_id, scan_time, charge", customers)
        if CUSTOMERS_AT_DEPOT.fullmatch(sql):
            return SplitQuery._over_rows(sql, "depot, service, customer_id, scan_time", f"depot >= '{SMALL_DEPOTS[0]}'")
        if distinct := SHIPMENTS.fullmatch(sql):
            whole = SplitQuery._of_scans_by_shipment(distinct[1])
            return SplitQuery(whole.partial, f"SELECT coalesce(sum(n), 0)::BIGINT AS shipments FROM ({whole.merge})")
        if heavy := SCANS_BY_SHIPMENT.fullmatch(sql):
            return SplitQuery._of_scans_by_shipment(heavy[1])
        return SplitQuery._of_aggregation(sql)

    @staticmethod
    def _over_rows(sql: str, columns: str, condition: str) -> "SplitQuery":
        """For queries that match so few rows that those can be gathered, once for all the queries of a kind."""
        return SplitQuery(f"SELECT {columns} FROM scans WHERE {condition}", sql.replace("FROM scans", "FROM partials"))

    @staticmethod
    def _of_scans_by_shipment(source: str) -> "SplitQuery":
        """A shipment's scans are on several machines, and there are too many shipments to gather.

        So a machine keeps only where the count of scans changes from one shipment's number to the next (a difference
        array). That is exact for any rows, and short for these, since a file holds runs of consecutive shipments.
        """
        partial = f"""SELECT number + after AS number, sum(1 - 2 * after)::BIGINT AS change
            FROM (SELECT {number_of("shipment_id")} AS number {source}), (VALUES (0), (1)) AS ends(after)
            GROUP BY 1 HAVING change <> 0"""
        runs = """SELECT sum(sum(change)) OVER (ORDER BY number) AS scans,
            lead(number) OVER (ORDER BY number) - number AS n FROM partials GROUP BY number"""
        merge = f"SELECT scans::BIGINT AS scans, sum(n)::BIGINT AS n FROM ({runs}) WHERE scans > 0 GROUP BY 1"
        return SplitQuery(partial, merge)

    @staticmethod
    def _of_aggregation(sql: str) -> "SplitQuery":
        """The query's keys must come first, in the order of the GROUP BY."""
        selected, source, grouping, order = CLAUSES.fullmatch(" ".join(sql.split())).groups()
        columns, sums = _split(selected), []
        keys = columns[: len(_split(grouping))] if grouping else []
        names = [key.split()[-1] for key in keys]

        def total(call: str) -> str:
            sums.append(f"{call} AS p{len(sums)}")
            return f"sum(p{len(sums) - 1})"

        def merged(call: re.Match) -> str:
            function, argument, only = call[1], call[2], call[3] or ""
            if function == "count":
                return f"CAST({total(call[0])} AS BIGINT)"
            if function == "sum":
                return total(call[0])
            n, first = total(f"count({argument}){only}"), total(f"sum({argument}){only}")
            if function == "avg":
                return f"(CAST({first} AS DOUBLE) / {n})"
            second = total(f"sum({argument} * {argument}){only}")
            return f"sqrt(({second} - {first} * {first} / {n}) / ({n} - 1))"

        finals = [CALL.sub(merged, column) for column in columns[len(keys) :]]
        if order:
            source += f" {'AND' if ' WHERE ' in source else 'WHERE'} {grouping} <= {TOP_KEY_MAX}"
        partial = f"SELECT {', '.join(keys + sums)} {source} GROUP BY ALL"
        grouped = f" GROUP BY {', '.join(names)}" if names else ""
        return SplitQuery(partial, f"SELECT {', '.join(names + finals)} FROM partials{grouped}{order or ''}")


def _split(text: str) -> list[str]:
    return re.split(r", (?![^(]*\))", text)


def _file_name(partial: str) -> str:
    return f"{hashlib.sha256(partial.encode()).hexdigest()[:16]}.parquet"


def write_partials(statements: list[str], data: Path, out: Path, db: duckdb.DuckDBPyConnection) -> None:
    """`data` has one machine's scans/, and depots/."""
    out.mkdir(parents=True, exist_ok=True)
    for name in ("scans", "depots"):
        db.execute(f"CREATE OR REPLACE VIEW {name} AS FROM '{data / name}/*.parquet'")
    for partial in {SplitQuery.of(sql).partial for sql in statements}:
        db.execute(f"COPY ({partial}) TO '{out / _file_name(partial)}' (COMPRESSION zstd)")


def join_partials(machines: Path, out: Path) -> None:
    """Makes one folder of partial results from those in `machines`, since hundreds of small files are slow to read."""
    out.mkdir(parents=True, exist_ok=True)
    db, names = duckdb.connect(), [file.name for file in next(machines.iterdir()).iterdir()]
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda it: db.cursor().execute(f"COPY (FROM '{machines}/*/{it}') TO '{out / it}'"), names))


class Merger:
    """`folder` has a folder of partial results for each machine."""

    def __init__(self, folder: Path):
        self._folder, self._db = folder, duckdb.connect()

    def run(self, sql: str) -> duckdb.DuckDBPyRelation:
        halves = SplitQuery.of(sql)
        files = self._folder / "*" / _file_name(halves.partial)
        return self._db.cursor().sql(f"WITH partials AS (FROM '{files}') {halves.merge}")
