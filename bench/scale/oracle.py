"""DuckDB as the oracle for a table that no one machine could read.

Each machine runs this module on the files that it generated, and keeps partial aggregates. `Merger` adds those up.
A machine needs nothing but this file, DuckDB and the list that `fleet questions` prints.
"""

import argparse
import json
import re
from dataclasses import dataclass
from pathlib import Path

import duckdb

CALL = re.compile(r"\b(count|sum|avg|stddev_samp)\(([^()]*)\)( FILTER \([^()]*\))?")
CLAUSES = re.compile(r"SELECT (.*?) (FROM scans.*?)(?: GROUP BY (.*?))?( ORDER BY .*)?")
# The busiest customers and scanners have the lowest numbers. Should a top row lie beyond this, its check would fail.
TOP_KEY_MAX = 6000
FIRST_ROWS = re.compile(r"SELECT [\w, ]+ FROM scans WHERE .*( ORDER BY [\d, ]+ LIMIT \d+)")
SCANS_BY_SHIPMENT = re.compile(r"SELECT scans, count\(\*\) AS n FROM \(.* (FROM scans .*) GROUP BY shipment_id\) .*")
# The generator multiplies a shipment's number by a step, modulo a prime. This undoes that, for any id below the prime.
ID_STEP, ID_PRIME = 48_271, 999_999_999_989
SHIPMENT_NUMBER = (
    f"(shipment_id + shipment_id % {ID_STEP} * {pow(-ID_PRIME, -1, ID_STEP)} % {ID_STEP} * {ID_PRIME}) // {ID_STEP}"
)


@dataclass(frozen=True)
class SplitQuery:
    """A query split in two: the partial query for each machine, and the merge over `partials`."""

    partial: str
    merge: str

    @staticmethod
    def of(sql: str) -> "SplitQuery":
        if lookup := FIRST_ROWS.fullmatch(sql):
            return SplitQuery(sql, f"SELECT * FROM partials{lookup[1]}")
        if heavy := SCANS_BY_SHIPMENT.fullmatch(sql):
            return SplitQuery._of_scans_by_shipment(heavy[1])
        return SplitQuery._of_aggregation(sql)

    @staticmethod
    def _of_scans_by_shipment(source: str) -> "SplitQuery":
        """A shipment's scans are on several machines, and there are too many shipments to gather.

        So a machine keeps only where the count of scans changes from one shipment's number to the next (a difference
        array). That is exact for any rows, and short for these, since a file holds runs of consecutive shipments.
        """
        partial = f"""SELECT number + after AS number, sum(1 - 2 * after)::BIGINT AS change
            FROM (SELECT {SHIPMENT_NUMBER} AS number {source}), (VALUES (0), (1)) AS ends(after)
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


class Merger:
    """`folder` has a folder for each machine, in which this module wrote the partial aggregates of `queries`."""

    def __init__(self, folder: Path, queries: list[str]):
        self._folder, self._partials = folder, [SplitQuery.of(sql).partial for sql in queries]

    def run(self, sql: str) -> duckdb.DuckDBPyRelation:
        halves = SplitQuery.of(sql)
        files = self._folder / "*" / f"{self._partials.index(halves.partial)}.parquet"
        return duckdb.cursor().sql(f"WITH partials AS (FROM '{files}') {halves.merge}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("questions", type=Path, help="what `fleet questions` printed")
    parser.add_argument("--data", type=Path, required=True, help="a folder with this machine's scans/, and depots/")
    parser.add_argument("--out", type=Path, required=True, help="the folder to write")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    duckdb.execute("SET enable_progress_bar = false")
    for name in ("scans", "depots"):
        duckdb.execute(f"CREATE VIEW {name} AS FROM '{options.data / name}/*.parquet'")
    for number, sql in enumerate(json.loads(options.questions.read_text())):
        duckdb.execute(f"COPY ({SplitQuery.of(sql).partial}) TO '{options.out}/{number}.parquet' (COMPRESSION zstd)")


if __name__ == "__main__":
    main()
