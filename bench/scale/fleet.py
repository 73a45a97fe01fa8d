"""Shows where the time goes: it times jobs alone, then plays a day, and checks every exact answer.

Without `--url` it starts a cluster on this machine. With it, the cluster must hold the table that `bench.scale.roles`
loads. This module injects no faults: the operator may, and `--start` and `--faults` then line the day up with them.
"""

import argparse
import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

from bench.analysts import add_day_options, day_of
from bench.scale.day import play_day
from bench.scale.day_report import report_day
from bench.scale.lone import JOBS, time_lone_jobs
from bench.scale.running import Fleet
from bench.scale.scores import dump, score_all
from bench.scale.shares import answer_share, write_share
from bench.scale.usage import Usage
from bench.scale.workload import Workload
from bench.stage import SCRATCH
from support.api import Api
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import STORES, running_cluster
from support.processes import free_ports, last_cores, pinned_to, raise_open_file_limit

USUAL_PARTS = ["usable", "exact", "top-k", "grouping", "day"]
# Jobs are short on one machine, so its counters are read more often.
LOCAL_PERIOD_S = 0.1


@contextmanager
def local_fleet(options: argparse.Namespace) -> Iterator[Fleet]:
    firstlight, workload = Firstlight(options.binary.resolve()), Workload.of(options.seed)
    options.scratch.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bench-", dir=options.scratch)))
        data = (options.data or scratch).resolve() / f"day-{options.rows}-{options.seed}"
        if not data.exists():
            print(f"Generating {options.rows:,} rows in {data}", flush=True)
            data.parent.mkdir(parents=True, exist_ok=True)
            unfinished = Path(tempfile.mkdtemp(dir=data.parent))
            write_share(firstlight, options.rows, options.seed, unfinished)
            answer_share(workload, unfinished, unfinished / "partials" / "0")
            unfinished.rename(data)
        with pinned_to(last_cores(options.cores) if options.cores else os.sched_getaffinity(0)):
            size = {"nodes": options.nodes, "memory": options.memory}
            cluster = stack.enter_context(running_cluster(firstlight, scratch, options.store, **size))
            address = f"127.0.0.1:{free_ports(1)[0]}"
            command = [sys.executable, "-m", "bench.scale.watch", f"--listen={address}", f"--period={LOCAL_PERIOD_S}"]
            command += [f"{node.pid}={node.api.url}" for node in cluster.nodes]
            watcher = stack.enter_context(subprocess.Popen(command, env=cluster.firstlight.environment()))
            stack.callback(watcher.kill)
        # The stream's sender reads it.
        os.environ["FIRSTLIGHT_TOKEN"] = cluster.api.token
        cluster.add_table("depots", data / "depots")
        cluster.add_table("scans", data / "scans", sample=None, sample_seed=options.seed, follow_removals=True)
        cluster.run("table", "wait", "scans")
        print(f"{firstlight.path}; this machine's load is {os.getloadavg()[0]:.1f}")
        yield Fleet(cluster.api, workload, data / "partials", [f"http://{address}"], options.comment)


def running_fleet(options: argparse.Namespace) -> Fleet:
    api = Api(options.url, os.environ["FIRSTLIGHT_TOKEN"])
    watchers = [] if options.unwatched else None
    return Fleet(api, Workload.of(options.seed), options.partials, watchers, options.comment)


def parse_options(arguments: list[str] | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("parts", nargs="*", metavar="PART", help=f"of {', '.join(JOBS)} and day (default: all but wide)")
    add("--seed", type=int, help="of the data and the questions (default: a fresh one)")
    add("--binary", type=Path, default=RELEASE_BUILD, help="runs a local cluster, and generates scans")
    add("--start", type=float, default=0, help="the Unix time at which the day or job begins (default: at once)")
    add("--patience", type=float, default=120, help="the seconds after which a lone job is cancelled (default: 120)")
    add("--comment", default="", help="goes before each lone job's query, such as a pause point to strike at")
    add("--dump", type=Path, help="a file for each job's waits, when it was sent, and when each event came")

    add = parser.add_argument_group("a cluster on this machine").add_argument
    add("--rows", type=int, default=120_000_000, help="(default: 120,000,000)")
    add("--data", type=Path, help="a folder in which the table is kept, for runs with the same --rows and --seed")
    add("--scratch", type=Path, default=SCRATCH, help="where the cluster's folders go (default: .cache)")
    add("--nodes", type=int, default=4, help="(default: 4)")
    add("--cores", type=int, help="that the nodes share; the users may use all (default: all)")
    add("--memory", help="of each node (default: its share of the machine's)")
    add("--store", choices=STORES, default="embedded", help="where the metadata is kept (default: embedded)")

    add = parser.add_argument_group("a running cluster").add_argument
    add("--url", help="any node's; the token is read from FIRSTLIGHT_TOKEN")
    add("--partials", type=Path, help="a folder that holds a folder of the oracle's partial results for each machine")
    add("--etcd", type=lambda urls: urls.split(","), default=[], help="the members' URLs, to report their load")
    add("--unwatched", action="store_true", help="the machines do not run bench.scale.watch")

    group = parser.add_argument_group("the day")
    add_day_options(group, seconds=120, rushes=2, heavy=4)
    add = group.add_argument
    add("--day-seed", type=int, help="of the users' times and habits (default: --seed)")
    add("--dashboards", type=int, default=20, help="each is a user who repeats one query (default: 20)")
    add("--dashboard-period", type=float, default=60, help="the seconds between a dashboard's asks (default: 60)")
    add("--stream", type=int, default=0, help="scans a second into a continuous query, such as 200000 (default: none)")
    add("--partitions", type=int, default=32, help="of the stream's log (default: 32)")
    add("--windows", type=int, nargs="+", default=[5], help="a continuous query for each length, in s (default: 5)")
    add("--gain", type=int, default=0, help="the rows of a file that comes every 20 s (default: none)")
    add("--grace", type=float, default=30, help="the seconds after the day at which all is cancelled (default: 30)")
    add("--faults", type=float, nargs="+", default=[], help="the seconds into the day at which the operator strikes")
    add("--habit", choices=["stops", "waits"], help="what every analyst does with an estimate (default: a mix)")
    add("--every", help="every job's refresh period, such as 5s (default: the cluster's)")
    add("--own-seeds", action="store_true", help="each analyst insists on a sample of their own")

    options = parser.parse_args(arguments)
    options.parts = options.parts or USUAL_PARTS
    if unknown := set(options.parts) - {*JOBS, "day"}:
        parser.error(f"there is no part called {unknown.pop()}")
    if options.url and (options.seed is None or not options.partials):
        parser.error("--url needs the --seed and the --partials with which its table was loaded")
    options.seed = random.randrange(2**31) if options.seed is None else options.seed
    options.day_seed = options.seed if options.day_seed is None else options.day_seed
    return options


def main(arguments: list[str] | None = None) -> None:
    options = parse_options(arguments)
    raise_open_file_limit()
    scores, figures = [], []
    with nullcontext(running_fleet(options)) if options.url else local_fleet(options) as fleet:
        print(f"{len(fleet.apis)} nodes; seed {options.seed}", flush=True)
        if lone := [part for part in options.parts if part != "day"]:
            scores += time_lone_jobs(fleet, lone, options.start, options.patience)
        if "day" in options.parts:
            day = day_of(options)
            print(f"\n{day.analysts} analysts and {options.dashboards} dashboards, for {day.length_s:g} s", flush=True)
            played = play_day(fleet, options)
            usage, of_day = Usage.fetch(fleet.watchers, played.start), score_all(fleet, played.jobs)
            figures = report_day(day, played, of_day, usage, fleet.limits(usage), options.faults)
            scores += of_day
    if options.dump:
        dump(scores, options.dump)
    print(f"\n{sum(it.ending == 'final' for it in scores)} exact answers were compared with DuckDB's.")
    fleet.judge.conclude(figures)


if __name__ == "__main__":
    main()
