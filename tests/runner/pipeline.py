"""`make test`: runs the Makefile's stages, side by side where the machine has room, and ends with a summary.

A stage runs even if another has failed, unless it needs what that one makes. This file uses only the standard library,
since one of its stages installs the rest.
"""

import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

LOGS = Path("target/test-logs")
OVERLAP_FROM_CORES = 16
GIB_PER_WORKER = 2
#: The first stages make these, so no later one tries again.
PREREQUISITES = ("rust-tools", "python-tools", "web-tools", "test-tools", "binary")
NAMES_A_FAILURE = re.compile(r"(FAILED|ERROR) tests/|---- .* stdout ----|error(\[\w+\])?: |Failed: |.*NOT caught")


@dataclass(frozen=True)
class Stage:
    name: str
    make: Sequence[str]
    after: Sequence[str] = ()
    """The stages that must have ended, with any result."""
    needs: Sequence[str] = ()
    """The stages that must have passed."""
    cores: Sequence[int] = ()
    """Empty for all."""
    gives_way: bool = False
    """Whether it takes only the CPU time that the other stages leave."""


def lane(name: str, workers: int, after: Sequence[str], cores: Sequence[int] = ()) -> Stage:
    options = f"--quiet --lane={name} --record-durations={LOGS / name}.tsv"
    make = ["test-lane", f"WORKERS={max(1, workers)}", f"LANE_OPTIONS={options}"]
    return Stage(name, make, ["tools", *after], needs=["build"], cores=cores)


def stages(cores: list[int], memory_gib: int) -> list[Stage]:
    """Three phases: all that compiles, the tests that compute, and the tests that need quiet cores. The tests that
    mostly sleep have a few cores of their own during the second. A small machine runs one stage at a time."""
    overlaps = len(cores) >= OVERLAP_FROM_CORES
    if overlaps:
        waiting, computing = cores[: len(cores) // 8], cores[len(cores) // 8 :]
        heavy, measured = cores[: len(cores) // 6 * 4], cores[len(cores) // 6 * 4 :]
    else:
        waiting = computing = heavy = measured = cores
    workers_max = max(2, min(32, memory_gib // GIB_PER_WORKER))
    # Cargo locks its folder, so Clippy needs one of its own to run beside the build.
    clippy = ["clippy", "CARGO_TARGET_DIR=target/clippy"] if overlaps else ["clippy"]
    compiling = ["clippy", "lint", "break-rules"]
    busy = [*compiling, "rust", "computing", "waiting"]
    return [
        # Debian's packages come first, since apt may replace a compiler.
        Stage("packages", ["packages"]),
        Stage("compile", ["build-with-tests"], after=["packages"]),
        Stage("build", ["build"], after=["compile"]),
        Stage("tools", ["tools"], after=["packages"]),
        Stage("clippy", clippy, after=["packages"], gives_way=True),
        Stage("lint", ["lint-sources"], after=["tools"], gives_way=True),
        Stage("break-rules", ["break-rules"], after=["packages"], gives_way=True),
        Stage("rust", ["test-rust"], after=["tools", "build"], needs=["compile"], cores=computing),
        lane("computing", min(workers_max, max(2, len(computing) * 3 // 4)), [], computing),
        lane("waiting", min(workers_max, 6 * len(waiting)), [], waiting),
        lane("heavy", len(heavy) // 4, busy, heavy),
        lane("measured", len(measured) // 2, busy, measured),
    ]


class Run:
    """A stage that has started. It writes to a file, since a server that it leaves behind would hold a pipe open."""

    def __init__(self, stage: Stage) -> None:
        self.name, self.log = stage.name, LOGS / f"{stage.name}.log"
        command = ["make", "--no-print-directory", *(f"--old-file={it}" for it in PREREQUISITES), *stage.make]
        if stage.cores:
            command = ["taskset", "--cpu-list", ",".join(map(str, stage.cores)), *command]
        if stage.gives_way:
            command = ["nice", *command]
        with self.log.open("wb") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.began = self.ended = time.monotonic()
        self.shown_bytes = 0

    def poll(self) -> str | None:
        """Prints the stage's new lines, and returns its result once it has ended."""
        status, self.ended = self.process.poll(), time.monotonic()
        with self.log.open("rb") as log:
            log.seek(self.shown_bytes)
            for line in log:
                if status is None and not line.endswith(b"\n"):
                    break
                self.shown_bytes += len(line)
                print(f"[{self.name}] {line.decode(errors='replace').rstrip()}", flush=True)
        if status is None:
            return None
        return "FAILED" if status else "passed"

    def failures(self) -> list[str]:
        lines = self.log.read_text(errors="replace").splitlines()
        return [line[:240] for line in lines if NAMES_A_FAILURE.match(line)][:40] or lines[-10:]

    def skips(self) -> list[str]:
        return [line for line in self.log.read_text(errors="replace").splitlines() if line.startswith("SKIPPED [")]


def minutes(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def run_all(stages: list[Stage], at_once: int) -> tuple[dict[str, str], dict[str, Run]]:
    results: dict[str, str] = {}
    runs: dict[str, Run] = {}
    while len(results) < len(stages):
        time.sleep(0.2)
        for stage in (stage for stage in stages if stage.name not in results):
            if run := runs.get(stage.name):
                if result := run.poll():
                    results[stage.name] = result
                    print(f"[{stage.name}] {result} in {minutes(run.ended - run.began)}", flush=True)
            elif any(results.get(name, "passed") != "passed" for name in stage.needs):
                results[stage.name] = "not run"
            elif results.keys() >= {*stage.after, *stage.needs} and len(runs.keys() - results.keys()) < at_once:
                runs[stage.name] = Run(stage)
    return results, runs


def main() -> int:
    cores, began = sorted(os.sched_getaffinity(0)), time.monotonic()
    planned = stages(cores, os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 30)
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir(parents=True)
    results, runs = run_all(planned, at_once=len(planned) if len(cores) >= OVERLAP_FROM_CORES else 1)

    failed = [run for run in runs.values() if results[run.name] == "FAILED"]
    for run in failed:
        print(f"\n{run.name} failed. Its whole output is in {run.log}.", *run.failures(), sep="\n    ")
    if skips := [line for run in runs.values() for line in run.skips()]:
        print("\nThis machine could not run these tests, so what they guard is unchecked:", *skips, sep="\n    ")
    print(f"\n{'stage':<14}{'result':<9}{'began':>7}{'took':>7}")
    for stage in planned:
        run = runs.get(stage.name)
        times = f"{minutes(run.began - began):>7}{minutes(run.ended - run.began):>7}" if run else ""
        print(f"{stage.name:<14}{results[stage.name]:<9}{times}")
    print(f"make test {'FAILED' if failed else 'passed'} in {minutes(time.monotonic() - began)}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
