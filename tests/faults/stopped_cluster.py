"""Has one build fill a cluster with every kind of record, stops it, and packs what it stored for `test_upgrades.py`.

    cd tests && python -m faults.stopped_cluster BINARY COMMIT

The tables and the shared store are in S3, whose objects keep their addresses and ETags when they are unpacked. A local
file would have another path and inode, and so would count as changed.
"""

import base64
import json
import shutil
import sys
import tarfile
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from support.api import Api
from support.machines import Nodes
from support.processes import wait_until
from support.s3 import S3, running_s3
from support.scans import answer, create, deliver, tabled, windows
from support.streams import scan

ROWS, FIRST_S, TABLED, LOGGED, SENT = 6000, 1_700_000_000, 75, 85, 130
SAMPLED = ("parquet_parcels", "csv_parcels", "scans")
TOTALS = "SELECT count(*) AS n, sum(kg) AS kg FROM {}"
#: Its text is too long for the metadata store, and so is its answer.
LONG = f"SELECT id, repeat('x', 100) AS filler FROM parquet_parcels ORDER BY id -- {'.' * 9000}"
TUMBLE = "TUMBLE(scans, scan_time, INTERVAL '10 seconds')"
BUSY = f"SELECT count(*) AS n, sum(id) AS ids, sum(doors) AS doors FROM {TUMBLE} JOIN depots USING (depot)"
STAMPS = f"SELECT scan_time::VARCHAR AS stamp, count(*) AS n FROM {TUMBLE} WHERE id % 10 = 0 GROUP BY ALL"


def archive_of(commit: str) -> Path:
    return Path(__file__).with_name(f"stopped_by_{commit}.tar.xz")


def send(api: Api, numbers: range) -> None:
    for number in numbers:
        deliver(api, [scan(number, FIRST_S + number)], str(number))


def send_the_rest(api: Api) -> None:
    send(api, range(LOGGED, SENT))
    wait_until(lambda: tabled(api) == SENT + 1, "the records are in the table")


@contextmanager
def cluster_in(folder: Path) -> Iterator[tuple[Nodes, S3]]:
    with running_s3(folder / "s3") as s3, Nodes(folder, store=f"{s3.url}/kept/store", retention="100years") as nodes:
        nodes.firstlight = nodes.firstlight.with_variables(**s3.variables)
        yield nodes, s3


@contextmanager
def unpacked(commit: str, folder: Path) -> Iterator[tuple[Nodes, S3, dict]]:
    """The stopped cluster, and what its own build told clients."""
    shutil.unpack_archive(archive_of(commit), folder)
    with cluster_in(folder) as (nodes, s3):
        for file in filter(Path.is_file, (folder / "kept").rglob("*")):
            s3.write(str(file.relative_to(folder)), file.read_bytes())
        yield nodes, s3, json.loads((folder / "told.json").read_text())


def add_tables(api: Api, s3: S3) -> None:
    parcels = pa.table({"id": range(ROWS), "kg": [number * number % 31 for number in range(ROWS)]})
    for kind, write in [("parquet", pyarrow.parquet.write_table), ("csv", pyarrow.csv.write_csv)]:
        for first in range(0, ROWS, ROWS // 3):
            write(parcels.slice(first, ROWS // 3), file := pa.BufferOutputStream())
            s3.write(f"kept/{kind}/{first}.{kind}", file.getvalue())
        api.json("PUT", f"/v1/tables/{kind}_parcels", {"path": f"{s3.url}/kept/{kind}", "sample": "1/8"})
    s3.write("kept/depots.csv", b"depot;doors\n" + b"".join(b"D%d;%d\n" % (n, n) for n in range(7)))
    api.json(
        "PUT", "/v1/tables/depots", {"path": f"{s3.url}/kept/depots.csv", "csv": {"delimiter": ";"}, "sample": "off"}
    )


def fill_stream(api: Api) -> None:
    create(api, "1s", partitions=2, idle="100years", history="100years")
    api.submit(BUSY, name="busy", since="start")
    api.submit(STAMPS, name="stamps", since="start")
    deliver(api, ["not a record"], "rejected")
    # A decision for each batch, so that some are in pages, and no longer in their heads.
    for number in range(TABLED):
        send(api, range(number, number + 1))
        wait_until(lambda n=number: api.json("GET", "/v1/streams/scans")["records"]["on_time"] > n, "it is decided")
    wait_until(lambda: tabled(api) == TABLED + 1, "the records are in the table")
    api.json("POST", "/v1/tables/scans/sample")


def end_jobs(api: Api, s3: S3) -> dict[str, str]:
    commands = {"steps": [{"mapper": "sh map.sh", "reducer": "cat"}]}
    program = {"input": {"lines": f"{s3.url}/kept/depots.csv"}, "code": {"commands": commands}}
    files = {"map.sh": base64.b64encode(b"tr ';' '\\t'").decode()}
    jobs = {
        "small": api.submit(TOTALS.format("csv_parcels"), idempotency_key="small"),
        "long": api.submit(LONG),
        "union": api.submit(TOTALS.format("(SELECT kg FROM parquet_parcels UNION ALL SELECT id FROM scans)")),
        "receipt": api.submit("SELECT sum(id) AS ids FROM scans", receipt=True),
        "failed": api.submit("SELECT sum(CAST(depot AS INT)) FROM scans"),
        "program": api.json("POST", "/v1/jobs", {"program": program, "files": files})["job"],
        "cancelled": api.submit(f"SELECT count(*) FROM {TUMBLE}"),
    }
    api.cancel(jobs["cancelled"])
    return jobs


def fill(api: Api, s3: S3) -> dict:
    add_tables(api, s3)
    fill_stream(api)
    for name in SAMPLED:
        path = f"/v1/tables/{name}"
        wait_until(lambda path=path: api.json("GET", path)["sample"]["state"] == "ready", f"{name} has a sample")
    tokens = {user: api.json("POST", "/v1/tokens", {"user": user, "role": "analyst"}) for user in ("ana", "gone")}
    api.text("DELETE", f"/v1/tokens/{tokens['gone']['id']}")
    jobs = end_jobs(api, s3)
    told = {"tokens": tokens, "jobs": jobs, "endings": {kind: list(api.watch(job))[-1] for kind, job in jobs.items()}}
    told |= {"windows": windows(api, "busy", 6)[0], "tables": api.json("GET", "/v1/tables")}
    told |= {"plan": next(api.watch(jobs["receipt"]))["plan"], "stamps": windows(api, "stamps", 6)[0]}
    assert answer(api, "SELECT count(*) > 5 AS some FROM busy") == [{"some": True}]
    # The node stops before these reach the table.
    send(api, range(TABLED, LOGGED))
    return told


def copy_objects(s3: S3, folder: Path) -> None:
    for path in s3.list("kept"):
        (folder / "kept" / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / "kept" / path).write_bytes(s3.read(f"kept/{path}"))


def pack(commit: str, folder: Path, told: dict) -> None:
    (folder / "told.json").write_text(json.dumps(told))
    with tarfile.open(archive_of(commit), "w:xz") as archive:
        for name in ("shared", "kept", "told.json"):
            archive.add(folder / name, name)


def make_archive(binary: Path, commit: str, folder: Path) -> None:
    with cluster_in(folder) as (nodes, s3):
        nodes.firstlight = replace(nodes.firstlight, path=binary)
        told = fill(nodes.start("a"), s3)
        nodes.stop("a")
        copy_objects(s3, folder)
    pack(commit, folder, told)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_archive(Path(sys.argv[1]), sys.argv[2], Path(scratch))
