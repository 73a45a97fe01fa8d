"""Runs the SELECTs of each `*.test` file in a checkout of DuckDB's `test/sql` or of SQLite's sqllogictest.

From `tests/`: `python -m sql.suites CHECKOUT report.jsonl`. The report has a line for each SELECT that was run.
"""

import argparse
import json
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import asdict, replace
from pathlib import Path

from sql.suites.replay import VERDICTS, Choice, replay_in_subprocess
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import running_cluster

SILENCE_S = 30
# A cluster keeps its ended jobs and the tables of earlier files, so each serves only so many files.
FILES_PER_CLUSTER = 40


def parse_arguments() -> argparse.Namespace:
    verdicts = "\n".join(f"  {verdict}: {meaning}" for verdict, meaning in VERDICTS.items())
    parser = argparse.ArgumentParser(
        prog="python -m sql.suites",
        description=__doc__,
        epilog=f"verdicts:\n{verdicts}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("checkout", type=Path)
    parser.add_argument("report", type=Path)
    parser.add_argument("--one-in", type=int, default=1, help="run only this share of the SELECTs, chosen by hash")
    parser.add_argument("--only", type=Path, help="run only the SELECTs in these lines of an earlier report")
    parser.add_argument("--small-rows", type=int, help="with 1, even these small tables are joined in stages")
    parser.add_argument("--workers", type=int, default=4, help="how many files to run at once")
    parser.add_argument("--binary", type=Path, default=RELEASE_BUILD)
    return parser.parse_args()


def run_files(files: list[tuple[Path, Choice]], binary: Path) -> list[dict]:
    outcomes = []
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_cluster(Firstlight(binary), Path(scratch), nodes=1, threads=2, memory="1GiB") as cluster,
    ):
        for file, choice in files:
            found = replay_in_subprocess(file, replace(cluster.api, silence_s=SILENCE_S), choice)
            outcomes += [{"file": str(file), **asdict(outcome)} for outcome in found]
            if any(outcome.verdict == "broke" for outcome in found):
                cluster.up()
    return outcomes


def main() -> int:
    arguments = parse_arguments()
    choice = Choice(arguments.one_in, small_rows=arguments.small_rows)
    if arguments.only:
        lines = defaultdict(set)
        for outcome in map(json.loads, arguments.only.read_text().splitlines()):
            lines[Path(outcome["file"])].add(outcome["line"])
        files = [(file, replace(choice, lines=frozenset(chosen))) for file, chosen in lines.items()]
    else:
        files = [(file, choice) for file in sorted(arguments.checkout.rglob("*.test"))]

    # Each batch takes files from all over the suite, so the batches are about equally long.
    batch_count = max(arguments.workers, len(files) // FILES_PER_CLUSTER)
    batches = [files[first::batch_count] for first in range(batch_count)]
    verdicts = Counter()
    with arguments.report.open("w") as report, ThreadPoolExecutor(arguments.workers) as pool:
        for done in as_completed(pool.submit(run_files, batch, arguments.binary) for batch in batches):
            verdicts.update(outcome["verdict"] for outcome in done.result())
            report.writelines(json.dumps(outcome) + "\n" for outcome in done.result())
            report.flush()
    print(dict(verdicts))
    return int(verdicts["differed"] + verdicts["broke"] > 0)


sys.exit(main())
