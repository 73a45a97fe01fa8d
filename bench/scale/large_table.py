"""What a table's size costs: 30 TB in a mock S3 on one machine, and the same rows in ever smaller blocks."""

import argparse
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing
from datetime import datetime, timedelta
from pathlib import Path
from statistics import median

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from bench.scale.mock_store import URL, MockStore, ShiftedFile, running_mock_store
from bench.scoring import print_table
from bench.stage import SCRATCH, add_data_options
from support.api import Api, RefusedError, lines_of
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.events import final, parse_event
from support.processes import cpu_s, memory_bytes, peak_memory_bytes
from support.s3 import variables
from support.workload import LATE_BY_DEPOT, STORM_WEEK, TOP_CUSTOMERS

GROUPS = 64
START = datetime(2026, 12, 1)
MONTH = timedelta(days=30)
FEW_BLOCKS = 8000
QUERIES = {query.name: query.sql for query in (LATE_BY_DEPOT, STORM_WEEK, TOP_CUSTOMERS)} | {
    "by day": "SELECT date_trunc('day', scan_time) AS day, sum(charge) AS revenue FROM scans GROUP BY 1",
    "one depot": "SELECT service, count(*) AS n FROM scans WHERE depot = 'D007' GROUP BY 1",
    "large charges": "SELECT count(*) AS n FROM scans WHERE charge > 1000",
}


def generated(firstlight: Firstlight, scratch: Path, rows: int, seed: int) -> pa.Table:
    firstlight.run("generate", rows=rows, out=scratch / "generated", seed=seed)
    return pq.read_table(scratch / "generated" / "scans")


def squeezed(rows: pa.Table, period: timedelta) -> pa.Table:
    """The same scans within the first `period` of the month, each as late or as early as it was."""
    period_us = period // timedelta(microseconds=1)
    offsets = pc.divide(pc.multiply(pa.arange(0, len(rows)), period_us), len(rows)).cast(pa.duration("us"))
    scanned = pc.add(pa.scalar(START, pa.timestamp("us")), offsets)
    promised = pc.add(scanned, pc.subtract(rows["promised_time"], rows["scan_time"]))
    return pa.table(
        {name: rows[name] for name in rows.column_names} | {"scan_time": scanned, "promised_time": promised}
    )


def nodes_cpu_s(cluster: Cluster) -> float:
    return sum(cpu_s(node.pid) for node in cluster.nodes)


def first_estimate(cluster: Cluster, sql: str) -> tuple[float, float, float]:
    """The seconds to `started` and to the first estimate, and the nodes' CPU seconds until then."""
    began, before_s = time.monotonic(), nodes_cpu_s(cluster)
    request = {"sql": sql, "until_error": "5%"}
    with cluster.api.open("POST", "/v1/jobs?follow=true", request) as reply, closing(lines_of(reply)) as lines:
        job, started_s = parse_event(next(lines))["job"], time.monotonic() - began
        answer = parse_event(next(lines))
        outcome = started_s, time.monotonic() - began, nodes_cpu_s(cluster) - before_s
        assert answer["type"] != "error", answer
        cluster.api.cancel(job)
    time.sleep(0.3)
    return outcome


def time_queries(cluster: Cluster, runs: int) -> None:
    table = []
    for name, sql in QUERIES.items():
        try:
            columns = zip(*(first_estimate(cluster, sql) for _ in range(runs)), strict=True)
            table.append([name, *(f"{median(it):.3f} ({min(it):.3f} to {max(it):.3f})" for it in columns)])
        except RefusedError as refusal:
            table.append([name, f"refused: {refusal.body[:60]}", "", ""])
    print_table(["Seconds", "To `started`", "To a first estimate", "Nodes' CPU"], table)


def index_bytes(cluster: Cluster) -> int:
    return sum(path.stat().st_size for path in cluster.store_folder.glob("index*/*/*"))


def megabytes(sizes: list[int]) -> str:
    return ", ".join(f"{size / 1e6:,.2f}" for size in sizes) + " MB"


class Lookup:
    """An exact query of two files from the middle of the table."""

    def __init__(self, rows: pa.Table, period: timedelta, files: int):
        start = START + files // 2 * period
        self.sql = f"""SELECT count(*) AS n, sum(scanner_id) AS ids FROM scans WHERE depot < 'D050'
                       AND scan_time >= TIMESTAMP '{start}' AND scan_time < TIMESTAMP '{start + 2 * period}'"""
        wanted = rows.filter(pc.field("depot") < "D050")
        self.answer = [{"n": 2 * len(wanted), "ids": 2 * pc.sum(wanted["scanner_id"]).as_py()}]

    def time(self, api: Api) -> float:
        recording = api.record(self.sql)
        assert final(recording.events)["rows"] == self.answer
        return recording.waits_s[-1]


def add_one_file(cluster: Cluster, store: MockStore, lookup: Lookup) -> None:
    def misses() -> float:
        return sum(node.api.metrics().get("firstlight_decoded_misses_total", 0) for node in cluster.nodes)

    api = cluster.nodes[-1].api
    usual_s = [lookup.time(api) for _ in range(20)][5:]
    stored, missed, waits_s = index_bytes(cluster), misses(), []
    began, before_s = time.monotonic(), nodes_cpu_s(cluster)
    store.copies.value += 1
    with ThreadPoolExecutor(1) as threads:
        taken_in = threads.submit(cluster.run, "table", "wait", "scans")
        while not taken_in.done():
            waits_s.append(lookup.time(api))
        taken_in.result()
    print(
        f"One new file: {time.monotonic() - began:.1f} s, and {nodes_cpu_s(cluster) - before_s:.1f} CPU-s with lookups"
    )
    waits_s += [lookup.time(api) for _ in range(10)]
    assert api.json("GET", "/v1/tables/scans")["files"] == store.copies.value
    print(f"  It adds {megabytes([index_bytes(cluster) - stored])} of index; {misses() - missed:.0f} columns were lost")
    print(f"  The slowest lookup: {max(waits_s):.3f} s of {len(waits_s)}; before, {max(usual_s):.3f} s")


def size(firstlight: Firstlight, scratch: Path, options: argparse.Namespace) -> None:
    """Full-size files of 64 row groups, each sorted by depot, with no sample."""
    period = MONTH / options.files
    rows = squeezed(generated(firstlight, scratch, options.rows or GROUPS * 122_880, options.seed), period)
    file = ShiftedFile(rows.sort_by("depot"), GROUPS, period // timedelta(microseconds=1))
    lookup = Lookup(rows, period, options.files)
    print(f"{options.files:,} files, {options.files * GROUPS:,} blocks, {options.files * len(rows):,} rows")
    with running_mock_store(file, options.files) as store:
        firstlight = firstlight.with_variables(**variables(store.endpoint))
        with cluster_for(firstlight, scratch, options) as cluster:
            began = time.monotonic()
            cluster.add_table("scans", URL, check_every="1h")
            print(f"`table add`: {time.monotonic() - began:.0f} s, {nodes_cpu_s(cluster):.0f} CPU-s", end="; ")
            print(f"peaks of {megabytes([peak_memory_bytes(node.pid) for node in cluster.nodes])}")
            print(f"The stored index: {megabytes([index_bytes(cluster)])}")
            cluster.down()
            began = time.monotonic()
            cluster.up()
            print(f"A restart: {time.monotonic() - began:.1f} s", end="; ")
            for node in cluster.nodes:
                node.api.run("SELECT * FROM scans LIMIT 0")
            print(f"{time.monotonic() - began:.1f} s until every node has answered")
            print(f"Then resident: {megabytes([memory_bytes(node.pid, 'VmRSS') for node in cluster.nodes])}")
            add_one_file(cluster, store, lookup)
            listings = store.listings.value
            time_queries(cluster, options.runs)
            print(f"Listings for those queries: {store.listings.value - listings}")
            print(f"Peaks since the restart: {megabytes([peak_memory_bytes(node.pid) for node in cluster.nodes])}")


def blocks(firstlight: Firstlight, scratch: Path, options: argparse.Namespace) -> None:
    """The same rows in few blocks and in many, as links to one local file, with a sample."""
    times, rows = options.blocks // FEW_BLOCKS, options.rows or 256_000_000
    piece = generated(firstlight, scratch, rows // (times * FEW_BLOCKS) * GROUPS, options.seed)
    for count, content in ((FEW_BLOCKS, pa.concat_tables([piece] * times)), (times * FEW_BLOCKS, piece)):
        folder = scratch / str(count) / "scans"
        folder.mkdir(parents=True)
        pq.write_table(content, folder / "0.parquet", row_group_size=len(content) // GROUPS)
        for number in range(1, count // GROUPS):
            os.link(folder / "0.parquet", folder / f"{number}.parquet")
        with cluster_for(firstlight, folder.parent, options) as cluster:
            cluster.add_table("scans", folder, sample="1/28", sample_seed=options.seed, check_every="1h")
            cluster.run("table", "wait", "scans")
            print(f"{count:,} blocks: {nodes_cpu_s(cluster):.0f} CPU-s to add, {megabytes([index_bytes(cluster)])}")
            cluster.down()
            cluster.up()
            time_queries(cluster, options.runs)
            answer = final(cluster.api.run("SELECT sum(charge) AS charged FROM scans"))["rows"]
            assert float(answer[0]["charged"]) == float(pc.sum(content["charge"]).as_py() * (count // GROUPS))


def cluster_for(firstlight: Firstlight, folder: Path, options: argparse.Namespace) -> AbstractContextManager[Cluster]:
    return running_cluster(firstlight, folder, nodes=options.nodes, threads=2, memory="8GiB", disk="1GiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_data_options(parser)
    add = parser.add_argument
    add("what", nargs="?", choices=["size", "blocks"], help="(default: both)")
    add("--files", type=int, default=250_000, help="for `size` (default: 250,000)")
    add("--blocks", type=int, default=2_000_000, help="for `blocks` (default: 2 million)")
    add("--nodes", type=int, default=2, help="how many nodes of two threads share this machine (default: 2)")
    add("--runs", type=int, default=5, help="how often each query is run (default: 5)")
    options = parser.parse_args()
    SCRATCH.mkdir(exist_ok=True)
    for measure in (size, blocks):
        if options.what in (None, measure.__name__):
            print(f"\n{measure.__doc__} The machine's load is {os.getloadavg()[0]:.1f}.", flush=True)
            with tempfile.TemporaryDirectory(prefix="bench-", dir=options.data or SCRATCH) as scratch:
                measure(Firstlight(options.binary.resolve()), Path(scratch), options)


if __name__ == "__main__":
    main()
