"""Runs many seeds on a cluster of its own, prints each wrong answer, and fails if there was one."""

import argparse
import sys
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path

from sql.fuzz import joins, windows
from sql.fuzz.grammar import expand
from sql.fuzz.judge import VERDICTS
from sql.fuzz.trial import run_seed
from support import column_cache
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import running_cluster


def main() -> int:
    parser = argparse.ArgumentParser(prog="make fuzz", description=__doc__)
    parser.add_argument("--first", type=int, default=100, help="the first seed")
    parser.add_argument("--seeds", type=int, default=20, help="how many seeds")
    parser.add_argument("--queries", type=int, default=200, help="how many queries for each")
    parser.add_argument("--nested", action="store_true", help="try the planner, with subqueries and reused names")
    parser.add_argument("--unions", action="store_true", help="try the planner, with unions of unlike branches")
    parser.add_argument("--rewritten", action="store_true", help="try ordered aggregates, pivots, JSON and time zones")
    parser.add_argument("--skips", action="store_true", help="try skipping blocks by times, subqueries and joins")
    writer = {"dest": "write_query", "action": "store_const"}
    parser.add_argument("--joins", const=joins.query, help="try the planner, with joins of many tables", **writer)
    parser.add_argument("--windows", const=windows.query, help="try window functions and their frames", **writer)
    clashes, groups, reused = (partial(expand, name=name) for name in ("clashing", "over groups", "reused"))
    parser.add_argument("--clashes", const=clashes, help="try the binder, with names that look alike", **writer)
    parser.add_argument("--groups", const=groups, help="try windows and grouping sets over groups", **writer)
    parser.add_argument("--reused", const=reused, help="try repeated WITH queries, guards and months", **writer)
    parser.add_argument("--cached", action="store_true", help="give the nodes enough memory for a cache of columns")
    parser.add_argument("--show", nargs="+", default=["wrong", "crashed"], choices=VERDICTS)
    parser.add_argument("--binary", type=Path, default=RELEASE_BUILD)
    parser.add_argument("--keep", type=Path, help="a new folder in which to leave each seed's tables")
    arguments = parser.parse_args()

    verdicts, memory = Counter(), column_cache.ROOMY if arguments.cached else "1GiB"
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_cluster(Firstlight(arguments.binary), Path(scratch), nodes=3, threads=2, memory=memory) as cluster,
    ):
        for seed in range(arguments.first, arguments.first + arguments.seeds):
            folder = Path(arguments.keep or scratch, str(seed))
            kinds = arguments.nested, arguments.unions, arguments.rewritten, arguments.skips
            for outcome in run_seed(cluster, folder, seed, arguments.queries, *kinds, arguments.write_query):
                verdicts[outcome.verdict] += 1
                if outcome.verdict in arguments.show:
                    print(f"seed {seed}, {outcome}", flush=True)
    print(dict(verdicts))
    return int(verdicts["wrong"] > 0)


sys.exit(main())
