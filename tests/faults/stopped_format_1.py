"""Has `03708d3`, which wrote format 1, fill a cluster, and packs it for `test_first_format.py`.

    cd tests && python -m faults.stopped_format_1 BINARY

That build has no samples and no options for CSV, and its API says less, so `stopped_cluster.py` cannot drive all of it.
"""

import json
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet

from faults.stopped_cluster import (
    BUSY,
    LOGGED,
    ROWS,
    TABLED,
    TUMBLE,
    cluster_in,
    copy_objects,
    end_jobs,
    pack,
    send,
)
from support.api import Api
from support.processes import wait_until
from support.s3 import S3
from support.scans import create, deliver, status, tabled, windows

COMMIT = "03708d3"
KINDS = """SELECT 1.50::DECIMAL(6,2) AS d, 0.1::DOUBLE AS f, true AS b, DATE '2026-01-02' AS day, NULL::INT AS nothing,
    TIMESTAMP '2026-01-02 03:04:05.678' AS t, [1, NULL] AS list, named_struct('a', 'x') AS struct FROM depots LIMIT 1"""


def add_tables(api: Api, s3: S3) -> None:
    parcels = pa.table({"id": range(ROWS), "kg": [number * number % 31 for number in range(ROWS)]})
    pyarrow.parquet.write_table(parcels, file := pa.BufferOutputStream())
    s3.write("kept/parquet/0.parquet", file.getvalue())
    lines = "".join(f"{row['id']},{row['kg']}\n" for row in parcels.to_pylist())
    s3.write("kept/csv/0.csv", f"id,kg\n{lines}bad,line\n".encode())
    s3.write("kept/depots.csv", b"depot;doors\n" + b"".join(b"D%d;%d\n" % (n, n) for n in range(7)))
    text = {"schema": "id BIGINT, kg SMALLINT", "skip_bad_records": True}
    for name, path, options in [
        ("parquet_parcels", "parquet", {}),
        ("csv_parcels", "csv", text),
        ("depots", "depots.csv", {}),
    ]:
        api.json("PUT", f"/v1/tables/{name}", {"path": f"{s3.url}/kept/{path}"} | options)


def send_and_decide(api: Api, numbers: range) -> None:
    """A decision for each batch, so that some are in pages, and no longer in their heads."""
    for number in numbers:
        send(api, range(number, number + 1))
        wait_until(lambda n=number: status(api)["records"]["on_time"] > n, "it is decided")


def fill_before_a_restart(api: Api, s3: S3) -> dict[str, str]:
    add_tables(api, s3)
    create(api, "1s", partitions=2, idle="100years", history="100years")
    api.submit(BUSY, name="busy", since="start")
    api.submit(f"SELECT max(id) AS last FROM {TUMBLE}", name="ended", since="start")
    deliver(api, ["not a record"], "rejected")
    send_and_decide(api, range(TABLED // 2))
    assert len(windows(api, "busy", 2)[0]) == len(windows(api, "ended", 2)[0]) == 2
    api.cancel("ended")
    jobs = {
        "kinds": api.submit(KINDS),
        "large": api.submit("SELECT id, doors FROM parquet_parcels, depots ORDER BY 1, 2"),
        # Today's planner refuses this, so the types of its answer must be inferred.
        "refused": api.submit("SELECT arrow_cast(doors, 'Int32') AS n, depot FROM depots ORDER BY 1"),
    }
    for job in jobs.values():
        assert list(api.watch(job))[-1]["type"] == "final"
    return jobs


def fill(api: Api, s3: S3, jobs: dict[str, str]) -> dict:
    send_and_decide(api, range(TABLED // 2, TABLED))
    wait_until(lambda: tabled(api) == TABLED + 1, "the records are in the table")
    tokens = {user: api.json("POST", "/v1/tokens", {"user": user, "role": "analyst"}) for user in ("ana", "gone")}
    api.text("DELETE", f"/v1/tokens/{tokens['gone']['id']}")
    jobs |= end_jobs(api, s3)
    told = {"tokens": tokens, "jobs": jobs, "endings": {kind: list(api.watch(job))[-1] for kind, job in jobs.items()}}
    told |= {"columns": {kind: next(api.watch(job)).get("columns") for kind, job in jobs.items()}}
    told |= {"windows": windows(api, "busy", 6)[0], "ended": windows(api, "ended", 99, 2)[0]}
    told |= {"tables": api.json("GET", "/v1/tables")}
    # The node stops before these reach the table, and before the last are decided.
    send_and_decide(api, range(TABLED, TABLED + 2))
    send(api, range(TABLED + 2, LOGGED))
    return told | {"status": status(api)}


def make_archive(binary: Path, folder: Path) -> None:
    with cluster_in(folder) as (nodes, s3):
        nodes.firstlight = replace(nodes.firstlight, path=binary)
        jobs = fill_before_a_restart(nodes.start("a"), s3)
        # So the windows have been published in two epochs.
        nodes.stop("a")
        told = fill(nodes.start("a"), s3, jobs)
        nodes.running["a"].kill()
        nodes.stop("a")
        copy_objects(s3, folder)
    print(json.dumps(told["status"]))
    pack(COMMIT, folder, told)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_archive(Path(sys.argv[1]), Path(scratch))
