"""Injects faults into a cluster under load and checks what its clients saw. Exits with 0 only if all promises held."""

import argparse
import math
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from contextlib import nullcontext
from pathlib import Path

from faults.chaos import checks, samples, sandbox, unions
from faults.chaos.faults import KINDS
from faults.chaos.record import Record
from faults.chaos.rigs import NO_REPLY
from faults.chaos.run import MIXED_LOAD, RIGS, SMALL_MEMORY, Run
from support import column_cache
from support.oracle import Oracle


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m faults.chaos", description=__doc__)
    parser.add_argument("--store", choices=RIGS, default="etcd")
    parser.add_argument("--stream", action="store_true", help="add senders and continuous queries; with etcd, Kafka")
    parser.add_argument("--samples", action="store_true", help="add clients that query, rebuild and extend samples")
    parser.add_argument("--unions", action="store_true", help="add clients whose jobs sample several branches")
    parser.add_argument("--cached", action="store_true", help="give nodes memory for a cache of columns; none spills")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=0, help="at least so many in all (default: each kind once)")
    parser.add_argument(
        "--seconds", type=float, default=math.inf, help="stop striking then: the run is judged whole, but cannot pass"
    )
    parser.add_argument("--kinds", nargs="+", choices=KINDS, metavar="KIND", help=f"only these of: {', '.join(KINDS)}")
    parser.add_argument(
        "--clusters",
        type=int,
        default=1,
        help="side by side, with the next seeds, on two cores each, or four with Kafka",
    )
    parser.add_argument("--folder", type=Path, help="for the record and the logs (default: kept only on failure)")
    arguments = parser.parse_args()
    if arguments.folder and arguments.clusters == 1:
        sandbox.enter()
        return run_one(arguments)
    return run_many(arguments)


def run_many(arguments: argparse.Namespace) -> int:
    folder = arguments.folder or Path(tempfile.mkdtemp(prefix="firstlight-chaos-"))
    cores, runs = sorted(os.sched_getaffinity(0)), []
    width = 4 if arguments.stream and arguments.store == "etcd" else 2
    for index in range(arguments.clusters):
        seed, faults = arguments.seed + index, -(-arguments.faults // arguments.clusters)
        share = ",".join(str(cores[(width * index + offset) % len(cores)]) for offset in range(width))
        command = ["taskset", "--cpu-list", share, sys.executable, "-m", "faults.chaos", "--store", arguments.store]
        command += ["--seed", str(seed), "--faults", str(faults), "--folder", folder / f"seed{seed}"]
        command += ["--seconds", str(arguments.seconds)]
        command += [f"--{flag}" for flag in ("stream", "samples", "unions", "cached") if getattr(arguments, flag)]
        runs.append(subprocess.Popen(command + (["--kinds", *arguments.kinds] if arguments.kinds else [])))
    failed = [run for run in runs if run.wait() != 0]
    if not failed and not arguments.folder:
        shutil.rmtree(folder)
    return 1 if failed else 0


def run_one(arguments: argparse.Namespace) -> int:
    folder, has_hosts = arguments.folder.resolve(), arguments.store == "etcd"
    # A fault aimed at a commit must not wait long for the clients' threads to release the GIL.
    sys.setswitchinterval(0.0005)
    memory = column_cache.ROOMY if arguments.cached else SMALL_MEMORY
    run = Run(folder, arguments.store, arguments.seed, has_stream=arguments.stream, memory=memory)
    cache_hits = column_cache.HitWatcher([node.api for node in run.rig.nodes]) if arguments.cached else None
    kinds = [KINDS[name] for name in arguments.kinds] if arguments.kinds else run.kinds()
    activities = MIXED_LOAD | (samples.prepare(run, folder) if arguments.samples else {})
    activities |= unions.ACTIVITIES if arguments.unions else {}
    try:
        with run.with_a_stream() if arguments.stream else nullcontext(), run.under_load(activities):
            run.nemesis.inject_faults(kinds, arguments.faults, may_double=has_hosts, seconds=arguments.seconds)
        if {"hosts", "spills"} <= run.offers and not arguments.kinds:
            run.ask_with_full_disks([node.dir for node in run.rig.nodes])
        if arguments.faults and not arguments.kinds:
            run.ask_with_full_disks([run.rig.store])
        run.record_tables()
    except (AssertionError, *NO_REPLY) as error:
        run.record.run_errors.append(str(error))
        run.record_tables()
    finally:
        run.record.save(folder / "record.json.gz")
    if run.record.run_errors:
        # After a failed wait, clients may still be adding to the record, so its saved copy is judged.
        run.record = Record.load(folder / "record.json.gz")

    verdict = checks.judge(run.record, Oracle(run.tables, threads=len(os.sched_getaffinity(0))))
    if arguments.samples and (problems := list(samples.problems_of(run.record))):
        verdict.problems["samples_are_used"] = problems
    if arguments.unions and (problems := list(unions.problems_of(run.record))):
        verdict.problems["unions_are_struck"] = problems
    if cache_hits and not cache_hits.most:
        verdict.problems["the_cache_is_used"] = ["no node took a column from its cache"]
    if run.nemesis.ran_out_of_time:
        verdict.problems["the_run_is_complete"] = [f"its time ran out after {len(run.record.faults)} faults"]
    lines = [f"Seed {arguments.seed}, {arguments.store}: {'FAILED' if verdict.problems else 'every promise held'}"]
    lines += ["  " + ", ".join(f"{n} {kind}" for kind, n in Counter(it.kind for it in run.record.faults).items())]
    if has_hosts and not sandbox.is_root():
        lines += ["  No bits were flipped on the wire: only root may rewrite packets."]
    lines += verdict.lines()
    if verdict.problems:
        lines += [f"  The record and the logs are in {folder}. FIRSTLIGHT_LOG=debug makes nodes say more."]
    print("\n".join(lines), flush=True)
    return 1 if verdict.problems else 0


if __name__ == "__main__":
    sys.exit(main())
