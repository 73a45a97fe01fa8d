"""Runs one benchmark by name, after installing the servers that it needs. With no name, lists them."""

import runpy
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

SCRIPTS = Path(__file__).resolve().parents[1] / "scripts"
SERVERS = ("install-test-tools",)


@dataclass(frozen=True)
class Benchmark:
    module: str
    summary: str
    installers: tuple[str, ...] = ()


BENCHMARKS = {
    "rush": Benchmark("rush", "80 different queries sent at once: the number that matters most"),
    "day": Benchmark("scale.fleet", "where the time goes: jobs alone, then a day of up to 8,000 users, on any cluster"),
    "cost": Benchmark("cost", "the CPU for each row behind a usable estimate and an exact answer, on two tables"),
    "reuse": Benchmark("reuse", "what reuse saves repeats and a dashboard, and what it costs other queries"),
    "reference": Benchmark("reference", "each reference query alone, beside DuckDB"),
    "peers": Benchmark("peers", "the CPU for exact answers, beside DuckDB and ClickHouse", ("install-clickhouse",)),
    "layouts": Benchmark("layouts", "the wait, the cost of a sample and the honesty gate, on each of five layouts"),
    "narrowing": Benchmark("narrowing", "how intervals narrow after the sample, and what that costs exact answers"),
    "usable-rows": Benchmark("usable_rows", "the rows that 200 questions read until their estimates are usable"),
    "first-try": Benchmark("first_try", "when `sql --table`, with no sample, has a usable estimate of the main job"),
    "ids": Benchmark("ids", "distinct counts, self-joins, windows and lookups by id, from the samples of ids"),
    "analysts": Benchmark("analysts", "80 analysts who think, ask, stop and rush, beside heavy jobs"),
    "lookups": Benchmark("lookups", "exact lookups of one customer, beside a rush and four heavy jobs"),
    "saturation": Benchmark("saturation", "arrivals at one, two and four times what the cluster can finish"),
    "everyday": Benchmark("everyday", "queries, saved tables, a program and ingest, on a small table and a large one"),
    "interfaces": Benchmark("interfaces", "a small result, an estimate and a million rows, through each interface"),
    "suites": Benchmark("suites", "TPC-H, TPC-DS and windows by shipment, beside DuckDB", ("install-tpcds",)),
    "tpch": Benchmark("tpch", "TPC-H at scale 10, and again with a node killed in each query"),
    "limits": Benchmark("limits", "memory, backpressure, recovery and combining"),
    "outage": Benchmark("outage", "the wait for a usable estimate while a node dies or freezes"),
    "leaving": Benchmark("leaving", "the refreshes of a long job while a node drains"),
    "faults": Benchmark("faults", "the longest wait for a refresh around each kind of fault", SERVERS),
    "calm": Benchmark("scale.calm", "a rush on 8 to 64 nodes that share four cores: its CPU, and its false alarms"),
    "overheads": Benchmark("scale.overheads", "what jobs cost beside their rows, on 24 one-thread nodes", SERVERS),
    "crowd": Benchmark("scale.crowd", "6,000 maps and 200 reducers on 200 local nodes, through a kill", SERVERS),
    "etcd": Benchmark("scale.etcd_overload", "what 150 local nodes ask of etcd, and how it recovers", SERVERS),
    "large-table": Benchmark("scale.large_table", "30 TB in a mock S3: its index, its plans, and one new file"),
    "large-lakes": Benchmark("scale.large_lakes", "250,000 files as a folder, as Delta Lake and as Iceberg"),
    "stores": Benchmark("stores", "a slow object store, cold and warm, and a table of 200,000 files", SERVERS),
    "lakes": Benchmark("lakes", "a usable estimate on Delta Lake, on Iceberg, and on history with a live stream"),
    "overload": Benchmark("overload", "warm queries while the object store is overloaded, or away", SERVERS),
    "windows": Benchmark("streams.live", "200,000 scans a second through Kafka, and the delay of windows", SERVERS),
    "soak": Benchmark("streams.soak", "a million scans a second for 20 minutes, beside 80 analysts", SERVERS),
    "flink": Benchmark("streams.drain", "a backlog in Kafka, by turns with Flink", (*SERVERS, "install-flink")),
}


def main() -> None:
    name = sys.argv.pop(1) if len(sys.argv) > 1 else None
    if name not in BENCHMARKS:
        print("make bench NAME=...")
        for known, benchmark in BENCHMARKS.items():
            print(f"  {known:10} {benchmark.summary}")
        sys.exit(f"There is no benchmark called {name}." if name else 0)
    benchmark = BENCHMARKS[name]
    for installer in benchmark.installers:
        subprocess.run([SCRIPTS / installer], check=True)
    runpy.run_module(f"bench.{benchmark.module}", run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
