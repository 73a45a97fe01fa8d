"""A late rate over the same files as a folder, as Delta Lake and as Iceberg, and with their last days in a stream."""

import os
import shutil
import subprocess
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import deltalake
import duckdb
import pyarrow.parquet as pq

from bench.meter import metered
from bench.peer import Peer
from bench.scoring import Judge, print_table
from bench.stage import SCRATCH, add_with_sample, common_options, prepare_tables
from support import streams
from support.accuracy import Truth
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.lakes import Iceberg
from support.tables import Table
from support.workload import LATE_BY_DEPOT, Query

# By depot, as in the main job, a table of this size would outrun its sample.
QUESTION = Query("late_by_service", "estimate", ("service",), LATE_BY_DEPOT.sql.replace("depot", "service"))
QUERIES_A_RUN = 20
BY_BLOCKS = "continued_by_blocks"
LIVE_SCHEMA = "scan_time TIMESTAMP, promised_time TIMESTAMP, service VARCHAR, event VARCHAR"


def as_lakes(scans: Path, scratch: Path) -> dict[str, Path]:
    delta = shutil.copytree(scans, scratch / "delta", copy_function=os.link)
    deltalake.convert_to_deltalake(delta)
    files = sorted(map(str, scans.rglob("*.parquet")))
    iceberg = Iceberg(scratch, pq.read_schema(files[0]))
    iceberg.table.add_files(files)
    return {"delta": delta, "iceberg": Path(iceberg.table.metadata_location.removeprefix("file://"))}


def stream_last_days(cluster: Cluster, scans: Path) -> str:
    """Sends the last five days to the stream `live`, and returns when they start."""
    source = f"'{scans}/**/*.parquet'"
    [(start,)] = duckdb.sql(f"SELECT date_trunc('hour', max(scan_time) - INTERVAL 5 DAY) FROM {source}").fetchall()
    cluster.run("stream", "create", "live", schema=LIVE_SCHEMA, time="scan_time", lateness="1d", partitions=4)
    send = [cluster.firstlight.path, "stream", "send", "live", "--cluster", cluster.folder]
    with subprocess.Popen(send, stdin=subprocess.PIPE) as sender:
        rows = f"SELECT scan_time, promised_time, service, event FROM {source} WHERE scan_time >= '{start}'"
        pipe = f"'/dev/fd/{sender.stdin.fileno()}' (FORMAT json, USE_TMP_FILE false)"
        [(sent,)] = duckdb.execute(f"COPY ({rows}) TO {pipe}").fetchall()
    streams.wait_for_records(cluster, "live", sent)
    cluster.run("table", "wait", "live")
    return str(start)


def measure(cluster: Cluster, judge: Judge, name: str, **options) -> list[str]:
    sql = QUESTION.sql.replace("FROM scans", f"FROM {name}")
    with metered([node.pid for node in cluster.nodes]) as usage:
        recordings = [cluster.api.record(sql, until_error="5%", **options) for _ in range(QUERIES_A_RUN)]
    truth = Truth(QUESTION, judge.peer)
    # Every query has the same sampled rows, so their intervals are one draw, which the honesty gate cannot judge.
    for recording in recordings:
        judge.check(recording, QUESTION)
    usable = [(recording, truth.first_usable(recording.events)) for recording in recordings]
    wait_s = median(recording.wait_s(answer) for recording, answer in usable)
    coverage = median(answer["coverage"] for _, answer in usable)
    return [f"{wait_s:.3f}", f"{coverage:.1%}", f"{usage.cpu_s / QUERIES_A_RUN:.3f}"]


def main() -> None:
    parser = common_options(__doc__)
    parser.set_defaults(rows=100_000_000)
    options = parser.parse_args()
    firstlight, lines = Firstlight(options.binary.resolve()), []
    SCRATCH.mkdir(exist_ok=True)
    with TemporaryDirectory(prefix="bench-", dir=SCRATCH) as folder:
        scratch = Path(folder)
        tables = prepare_tables(firstlight, scratch, options)
        scans = tables["scans"].path
        paths = {"folder": scans, **as_lakes(scans, scratch), "continued": scans, BY_BLOCKS: scans}
        with Peer(tables) as peer, running_cluster(firstlight, scratch, options.store, nodes=options.nodes) as cluster:
            judge = Judge(peer)
            for name, path in paths.items():
                add_with_sample(
                    cluster, name, Table(path), "off" if name == BY_BLOCKS else options.sample, options.seed
                )
            cut_over = stream_last_days(cluster, scans)
            for name in ("continued", BY_BLOCKS):
                cluster.run("table", "add", name, scans, stream="live", cut_over=cut_over)
            for name in paths:
                measure(cluster, judge, name)
            for _ in range(options.runs):
                lines += [[name, *measure(cluster, judge, name)] for name in paths]
    print_table(["table", "usable, s", "read by then", "CPU s"], sorted(lines, key=lambda line: line[0]), labels=1)
    judge.conclude([])


if __name__ == "__main__":
    main()
