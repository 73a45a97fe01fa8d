"""What a slow store costs, with a cold cache and a warm one; and what a table of very many files costs."""

import argparse
import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from statistics import median

import pyarrow.parquet as pq

from bench.peer import Peer
from bench.scoring import Judge, print_table
from bench.stage import SCRATCH, add_data_options, prepare_tables
from support.accuracy import Truth
from support.api import lines_of
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.data import write_parquet
from support.events import parse_event
from support.flaky_proxy import running_flaky_proxy
from support.processes import cpu_s, peak_memory_bytes
from support.s3 import running_s3, variables
from support.workload import LATE_BY_DEPOT, LATE_BY_REGION_DAY, STORM_WEEK

FEW_FILES = 200


def spread(seconds: list[float]) -> str:
    return f"{median(seconds) * 1000:.0f} ms ({min(seconds) * 1000:.0f} to {max(seconds) * 1000:.0f})"


def latency(firstlight: Firstlight, scratch: Path, options: argparse.Namespace) -> None:
    """The main job on local files, and on an S3 server behind a proxy that delays every request."""
    tables = prepare_tables(firstlight, scratch, options)
    with Peer(tables) as peer, running_s3(scratch / "s3") as s3, running_flaky_proxy(s3.port) as proxy:
        for file in tables["scans"].files():
            s3.write(f"scans/{file.name}", file.read_bytes())
        judge, truth = Judge(peer), Truth(LATE_BY_DEPOT, peer)
        firstlight = firstlight.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        proxy.delay_s, results = options.delay_ms / 1000, {}
        # A budget this small keeps no decoded columns, which would hide the reading.
        with running_cluster(firstlight, scratch, nodes=options.nodes, threads=2, memory="1GiB") as cluster:
            for _ in range(options.runs):
                cluster.down()
                for node in cluster.nodes:
                    shutil.rmtree(node.dir)
                cluster.up()
                places = {"local files": tables["scans"].path} | dict.fromkeys(["cold", "warm"], f"{s3.url}/scans")
                for name, place in places.items():
                    cluster.add_table("scans", place)
                    before_s = sum(cpu_s(node.pid) for node in cluster.nodes)
                    outcome = judge.score(cluster.api.record(LATE_BY_DEPOT.sql), truth, name)
                    used_s = sum(cpu_s(node.pid) for node in cluster.nodes) - before_s
                    results.setdefault(name, []).append([outcome.first_s, outcome.usable_s, outcome.exact_s, used_s])
        rows = [[name, *map(spread, zip(*runs, strict=True))] for name, runs in results.items()]
        print_table(["Reading", "First estimate", "Usable", "Exact", "Nodes' CPU"], rows)
        judge.conclude([])


def files(firstlight: Firstlight, scratch: Path, options: argparse.Namespace) -> None:
    """Compares two tables of similar one-block files, ordered by time."""
    tables = prepare_tables(firstlight, scratch, options)
    scans = pq.read_table(tables["scans"].path)
    file_rows = len(scans) // (options.files if options.tiny else FEW_FILES)

    def write(table: str, number: int, first_row: int) -> Path:
        path = scratch / table / str(number // 1000) / f"{number}.parquet"
        return write_parquet(path, scans.slice(first_row, file_rows), file_rows).path

    few = [write("few", number, number * (len(scans) // FEW_FILES)) for number in range(FEW_FILES)]
    if options.tiny:
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda number: write("many", number, number * file_rows), range(options.files)))
    else:
        # Hard links. Blocks that straddle midnight are then a thousand times as common as in a real log.
        (scratch / "many").mkdir()
        for number in range(options.files):
            os.link(few[number * FEW_FILES // options.files], scratch / "many" / f"{number}.parquet")

    with running_cluster(firstlight, scratch, nodes=options.nodes, threads=2, memory="1GiB") as cluster:
        cluster.add_tables({"depots": tables["depots"]})
        for name in ("few", "many"):
            print(f"Indexed {name} in {timed_add(cluster, name, scratch):.2f} s", end="; ")
            shutil.copy(few[-1], scratch / name / "new.parquet")
            print(f"refreshed it, with one more file, in {timed_add(cluster, name, scratch):.2f} s")
        print(f"A node's peak memory: {max(peak_memory_bytes(node.pid) for node in cluster.nodes) >> 20} MiB")
        time.sleep(1)
        table = []
        for query in (LATE_BY_DEPOT, LATE_BY_REGION_DAY, STORM_WEEK):
            sqls = [query.sql.replace("FROM scans", f"FROM {name}") for name in ("few", "many")]
            runs = [[first_estimate_s(cluster, sql) for sql in sqls] for _ in range(options.runs)]
            few, many = zip(*runs, strict=True)
            first = f"{few[0] * 1000:.0f} and {many[0] * 1000:.0f} ms"
            table.append([query.name, spread(few), spread(many), f"{median(many) / median(few):.2f}", first])
        print_table(["First estimate", f"{FEW_FILES} files", f"{options.files:,} files", "Ratio", "First runs"], table)


def timed_add(cluster: Cluster, name: str, scratch: Path) -> float:
    began = time.monotonic()
    cluster.add_table(name, scratch / name)
    return time.monotonic() - began


def first_estimate_s(cluster: Cluster, sql: str) -> float:
    began = time.monotonic()
    with cluster.api.open("POST", "/v1/jobs?follow=true", {"sql": sql}) as reply, closing(lines_of(reply)) as lines:
        job = parse_event(next(lines))["job"]
        answer = next(lines)
        wait_s = time.monotonic() - began
        assert parse_event(answer)["type"] in ("estimate", "final"), answer
        cluster.api.cancel(job)
    time.sleep(0.1)
    return wait_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_data_options(parser)
    add = parser.add_argument
    add("what", nargs="?", choices=["latency", "files"], help="(default: both)")
    add("--nodes", type=int, default=4, help="how many nodes of two threads share this machine (default: 4)")
    add("--runs", type=int, default=9, help="how often each measurement is made (default: 9)")
    add("--delay-ms", type=float, default=30, help="the store's latency (default: 30)")
    add("--files", type=int, default=200_000, help="in the larger table (default: 200,000)")
    add("--tiny", action="store_true", help="files of about 120 rows that all differ, in place of links to full blocks")
    options = parser.parse_args()
    SCRATCH.mkdir(exist_ok=True)
    for measure, rows in ((latency, 100_000_000), (files, FEW_FILES * 122_880)):
        if options.what in (None, measure.__name__):
            print(f"\n{measure.__doc__} The machine's load is {os.getloadavg()[0]:.1f}.", flush=True)
            with tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch:
                sized = argparse.Namespace(**vars(options) | {"rows": options.rows or rows})
                measure(Firstlight(options.binary.resolve()), Path(scratch), sized)


if __name__ == "__main__":
    main()
