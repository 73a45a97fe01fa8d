"""Times everyday requests on a small table and a large one. It uses the binary of the checkout whose `tests` are on the
path, so one copy of it can compare two builds."""

import argparse
import itertools
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import duckdb

from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.events import final
from support.scans import create
from support.streams import scan

FILES = 20
QUERIES = {
    "group": "SELECT depot, count(*), avg(kg) FROM parcels GROUP BY depot",
    "staged outer join": "SELECT count(*), sum(b.kg) FROM parcels a LEFT JOIN parcels b ON a.parent = b.id",
    "window used twice": """WITH w AS (SELECT depot, sum(kg) OVER (PARTITION BY depot) AS v FROM parcels)
        SELECT count(*) FROM w WHERE v >= (SELECT avg(v) FROM w)""",
    "text beside a decimal": "SELECT count(*) FROM parcels WHERE declared > 12.5",
    "create table": "CREATE OR REPLACE TABLE kept AS SELECT id, depot, kg FROM parcels",
    "read a saved table": "SELECT depot, sum(kg) FROM kept GROUP BY depot",
}


def write_parcels(folder: Path, rows: int) -> None:
    folder.mkdir()
    for file in range(FILES):
        duckdb.sql(f"""COPY (
            SELECT i AS id, 'D' || hash(i, 1) % 300 AS depot, hash(i, 2) % 4000 / 100 AS kg,
                   (hash(i, 3) % 400 / 10)::VARCHAR AS declared, CASE WHEN i % 3 > 0 THEN i // 2 END AS parent
            FROM range({file * rows // FILES}, {(file + 1) * rows // FILES}) AS r(i)
        ) TO '{folder}/{file}.parquet'""")


def requests(cluster: Cluster, folder: Path, rows: int) -> dict[str, Callable[[], object]]:
    keys = itertools.count()
    (folder / "lines").mkdir()
    for file in range(5 * FILES):
        (folder / "lines" / f"{file}.txt").write_text("a b\n" * (rows // 1000))

    def ask(sql: str) -> None:
        final(cluster.api.run(sql))

    def ingest() -> None:
        body = "\n".join([json.dumps(scan(0, time.time()))] * (rows // 2000)).encode()
        for key in itertools.islice(keys, 50):
            cluster.api.json("POST", "/v1/streams/scans/records", body, {"Idempotency-Key": str(key)})

    return {
        "add a table": partial(cluster.add_table, "again", folder / "parcels", reset=True),
        "stop at 5%": partial(cluster.api.run, QUERIES["group"], until_error="5%"),
        **{name: partial(ask, sql) for name, sql in QUERIES.items()},
        "program": partial(cluster.run, "mapreduce", input=folder / "lines", mapper="wc -l", reducer="wc -l"),
        "50 keyed batches": ingest,
    }


def median_ms(request: Callable[[], object]) -> float:
    times = []
    for _ in range(5):
        began = time.perf_counter()
        request()
        times.append(1000 * (time.perf_counter() - began))
    return statistics.median(times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[100_000, 20_000_000])
    for rows in parser.parse_args().rows:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            write_parcels(folder / "parcels", rows)
            with running_cluster(Firstlight(), folder, nodes=4, threads=4, memory="4GiB") as cluster:
                cluster.add_table("parcels", folder / "parcels", sample=None)
                cluster.run("table", "wait", "parcels")
                create(cluster.api)
                for what, request in requests(cluster, folder, rows).items():
                    print(f"{rows:>10} {what:<22} {median_ms(request):7.0f} ms", flush=True)


if __name__ == "__main__":
    main()
