"""The CPU for exact answers, beside DuckDB and ClickHouse: one engine at a time, on the same cores and files.

Firstlight gives early answers too. Where it cannot cache the table it is compared with the peers on Parquet, and
otherwise with their best on any storage. The default rows need about 9 GB of disk and 24 GB of memory.
"""

import argparse
import os
import resource
import sys
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

from bench.orders import write_orders
from bench.peers.engines import ClickHouse, DuckDB
from bench.peers.measure import AFTER_LARGE_JOB, BLOCKING_RUSH, FIRST_READ, MAIN, RUSH, Runs, Setting
from bench.scoring import print_table
from bench.stage import SCRATCH, add_data_options, prepare_tables
from support.binary import Firstlight
from support.oracle import Oracle


def check_answers(oracle: Runs, others: list[Runs]) -> None:
    expected = dict(oracle.answers)
    problems = [
        f"{runs.label}: {difference}\n  in {query.sql}"
        for runs in others
        for query, answer in runs.answers
        if (difference := expected[query].difference(answer.rows, ordered=query.kind == "topk"))
    ]
    checked = sum(len(runs.answers) for runs in others)
    print(f"\nChecked {checked} answers against {oracle.label}: {len(problems)} problems", *problems, sep="\n")
    if problems:
        sys.exit("The timings are void.")


def print_costs(engines: list[Runs], names: list[str], rows: int) -> None:
    def cell(cpu_s: list[float]) -> str:
        ns = [seconds * 1e9 / rows for seconds in cpu_s]
        return f"{median(ns):.1f} ({max(ns):.1f})" if ns else ""

    lines = [[runs.label, *(cell(runs.cpu_s[name]) for name in names)] for runs in engines]
    print_table(["CPU ns a row: median (worst)", *names], lines)


def main() -> None:
    parser, cores = argparse.ArgumentParser(description=__doc__), sorted(os.sched_getaffinity(0))
    add_data_options(parser)
    parser.add_argument("--cores", type=int, default=min(16, len(cores)), help="for each engine (default: up to 16)")
    parser.add_argument("--runs", type=int, default=3, help="how often each single query is run (default: 3)")
    parser.add_argument("--table", choices=("scans", "orders"), default="scans", help="to query (default: scans)")
    parser.set_defaults(rows=150_000_000)
    options = parser.parse_args()
    # ClickHouse opens every file for each of the queries in a rush.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    SCRATCH.mkdir(exist_ok=True)
    with TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch:
        load = os.getloadavg()[0]
        if options.table == "scans":
            tables = prepare_tables(Firstlight(options.binary.resolve()), Path(scratch), options, "compacted")
        else:
            tables = {"orders": write_orders((options.data or Path(scratch)) / "orders", options.rows, options.seed)}
        rows = sum(Oracle(tables).file_sizes(options.table).values())
        print(f"{rows:,} rows; {options.cores} cores; seed {options.seed}; the load before the start was {load:.1f}")
        os.sched_setaffinity(0, cores[: options.cores])
        setting = Setting(options, tables, Path(scratch))
        (warm, cache_bytes), cold = setting.warm(), setting.cold()
        cramped, diskless = setting.cramped(has_disk=True), setting.cramped(has_disk=False)
        on_parquet = [setting.peer(kind, is_native=False) for kind in (DuckDB, ClickHouse)]
        peers = on_parquet + [setting.peer(kind, is_native=True) for kind in (DuckDB, ClickHouse)]

    def over_best(ours: list[float], name: str, rivals: list[Runs]) -> str:
        return f"{median(ours) / min(median(rival.cpu_s[name]) for rival in rivals):.2f}"

    print_costs([warm, cramped, diskless, cold, *peers], [MAIN, RUSH, *(it.name for it in setting.large_state)], rows)
    check_answers(peers[0], [warm, cramped, diskless, cold, *peers[1:]])
    figures = [
        [f"{RUSH}, warm", over_best(warm.cpu_s[RUSH], RUSH, peers), "0.4"],
        [f"{RUSH}, on 4 GiB", over_best(cramped.cpu_s[RUSH], RUSH, on_parquet), "0.25"],
        [f"{RUSH}, on 4 GiB and no disk", over_best(diskless.cpu_s[RUSH], RUSH, on_parquet), ""],
        [f"{RUSH}, over --blocking", over_best(warm.cpu_s[RUSH], BLOCKING_RUSH, [warm]), "1.15"],
        [f"{FIRST_READ}, on 1 GiB", over_best(cold.cpu_s[FIRST_READ], MAIN, on_parquet), "0.9"],
        [f"{MAIN}, later reads, on 1 GiB", over_best(cold.cpu_s[MAIN], MAIN, on_parquet), "0.9"],
        [f"{MAIN}, warm", over_best(warm.cpu_s[MAIN], MAIN, peers), "0.25"],
        *([it.name, over_best(warm.cpu_s[it.name], it.name, peers), "0.6"] for it in setting.large_state),
        ["The cache's bytes a row", f"{cache_bytes / rows:.1f}", "18"],
    ]
    if setting.large_state:
        figures.append([f"{AFTER_LARGE_JOB}, over warm", over_best(warm.cpu_s[AFTER_LARGE_JOB], MAIN, [warm]), "1.2"])
    print_table(["CPU over the best peer's", "measured", "goal"], figures)


if __name__ == "__main__":
    main()
