"""Starts three nodes on a stopped cluster of format 4, kills and freezes them as they upgrade it, and reads it all.

    PYTHONPATH=tests .venv/bin/python -m audit.migration --seed 1 --rounds 5

What must carry over is judged by the checks of `test_upgrades.py`. The exit code is 1 if any round failed.
"""

import argparse
import shutil
import signal
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from faults import test_upgrades as checks
from faults.stopped_cluster import unpacked
from support.machines import Nodes

NAMES, WAVES = ("a", "b", "c"), 3


def strike_starting_nodes(nodes: Nodes, old_format: set[str], random: Random) -> None:
    """The migration of so small a cluster is short, so the first wave comes within moments of the format's change."""
    nodes.running.clear()
    with ThreadPoolExecutor() as pool:
        starts = [pool.submit(nodes.start, name) for name in NAMES]
        while len(nodes.running) < len(NAMES) or checks.stored_format(nodes.folder) == old_format:
            assert not all(start.done() for start in starts), "no node raised the format"
            time.sleep(0.001)
        for process in random.sample(list(nodes.running.values()), len(NAMES)):
            time.sleep(0.001 * 200 ** random.random())
            process.send_signal(random.choice([signal.SIGKILL, signal.SIGSTOP]))
        for process in nodes.running.values():
            process.kill()
            process.wait()


def run_round(folder: Path, random: Random) -> int:
    """Gives how many waves struck before the migration was complete."""
    with unpacked("0d75ffb4", folder) as (nodes, _, told):
        old_format, early, logs = checks.stored_format(folder), 0, [folder / f"{name}.log" for name in NAMES]
        for _ in range(WAVES):
            strike_starting_nodes(nodes, old_format, random)
            early += not any("format 7 is complete" in log.read_text() for log in logs)
        with ThreadPoolExecutor() as pool:
            apis = list(pool.map(nodes.start, NAMES))
        checks.check_tables(random.choice(apis), told, sampled_again="csv_parcels")
        checks.check_tokens(random.choice(apis), told)
        checks.check_ended_jobs(random.choice(apis), told)
        checks.check_stream(random.choice(apis), told, time_as_text="%Y-%m-%dT%H:%M:%S")
        for log in logs:
            checks.assert_nothing_is_unreadable(log)
        return early


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=5)
    given, failed = parser.parse_args(), 0
    for seed in range(given.seed, given.seed + given.rounds):
        folder = Path(tempfile.mkdtemp(prefix="firstlight-migration-"))
        try:
            early = run_round(folder, Random(seed))
            print(f"Seed {seed}: P101 held, and {early} of {WAVES} waves struck an unfinished migration", flush=True)
            shutil.rmtree(folder)
        except Exception:
            failed += 1
            print(f"Seed {seed}: P101 was BROKEN. The logs are in {folder}.\n{traceback.format_exc()}", flush=True)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
