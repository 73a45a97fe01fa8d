"""A small result, an estimate and a million rows, through the command, HTTP, Python and the PostgreSQL port.

Each is timed from the request until the client has a data frame, or for the command and HTTP all the bytes.
"""

import csv
import json
import time
from collections import defaultdict
from statistics import median

import adbc_driver_postgresql.dbapi
import connectorx
import duckdb
import pandas as pd
import psycopg

import firstlight
from bench.scoring import print_table
from bench.stage import common_options, set_stage
from support.workload import LATE_BY_DEPOT

LARGE_ROWS = 1_000_000
LARGE = "SELECT scan_time, shipment_id, depot, service, weight_kg, customer_id FROM scans WHERE scan_time < '{}'"
SMALL = "SELECT region, count(*) AS n FROM depots GROUP BY region"
#: Quick questions are asked this many times as often, since a millisecond matters to them.
QUICK_REPEATS = 10


def as_frame(result: pd.DataFrame | str | list[bytes]) -> pd.DataFrame:
    if isinstance(result, str):
        return pd.DataFrame(csv.DictReader(result.splitlines()))
    return pd.DataFrame(json.loads(result[-1])["rows"]) if isinstance(result, list) else result


def main() -> None:
    options = common_options(__doc__).parse_args()
    with set_stage(options) as stage:
        cluster, peer = stage.cluster, duckdb.connect()
        for name, table in stage.tables.items():
            peer.read_parquet(list(map(str, table.files()))).create_view(name)
        db = firstlight.connect(cluster.api.url, cluster.api.token)
        url = cluster.nodes[0].postgres.replace("admin@", f"admin:{cluster.api.token}@")
        ((until,),) = peer.sql(f"SELECT scan_time FROM scans ORDER BY 1 LIMIT 1 OFFSET {LARGE_ROWS}").fetchall()
        # Each question has its `until_error`, a column to check, and a number of runs.
        questions = {
            "small": (SMALL, None, "n", QUICK_REPEATS * options.runs),
            "estimate": (LATE_BY_DEPOT.sql, "10%", "depot", QUICK_REPEATS * options.runs),
            "large": (LARGE.format(until), None, "shipment_id", options.runs),
        }
        with (
            psycopg.connect(url, autocommit=True) as session,
            adbc_driver_postgresql.dbapi.connect(url) as arrow_session,
        ):
            interfaces = {
                "DuckDB, exact": lambda sql, _: peer.sql(sql).df(),
                "HTTP, as JSON": lambda sql, error: cluster.api.record(sql, until_error=error).lines,
                "command, as CSV": lambda sql, error: cluster.run("sql", sql, format="csv", until_error=error),
                "Python": lambda sql, error: db.sql(sql, until_error=error).wait().to_pandas(),
                "psycopg": lambda sql, _: pd.DataFrame(
                    (rows := session.execute(sql)).fetchall(), columns=[it.name for it in rows.description]
                ),
                "ADBC, exact": lambda sql, _: pd.read_sql_query(sql, arrow_session, dtype_backend="pyarrow"),
                "connectorx, exact": lambda sql, _: connectorx.read_sql(url, sql, return_type="arrow").to_pandas(),
            }
            took_ms = defaultdict(list)
            for question, (sql, error, checked, runs) in questions.items():
                session.execute(f"SET firstlight.until_error = '{error or 'off'}'")
                wanted = sorted(map(str, peer.sql(sql).df()[checked]))
                for _ in range(runs):
                    for name, ask in interfaces.items():
                        began = time.perf_counter()
                        result = ask(sql, error)
                        took_ms[name, question].append(1000 * (time.perf_counter() - began))
                        assert sorted(map(str, as_frame(result)[checked])) == wanted, (name, question)
                        del result

    def figures(times: list[float]) -> str:
        return f"{median(times):.0f} ({min(times):.0f} to {max(times):.0f})"

    rows = [[name, *(figures(took_ms[name, question]) for question in questions)] for name in interfaces]
    print_table(["Median ms (range)", *questions], rows)


if __name__ == "__main__":
    main()
