"""Runs many seeds on clusters of its own, prints each query that did harm, and fails if there was one."""

import argparse
import sys
import tempfile
from collections import Counter
from pathlib import Path

from faults.abuse.grammar import Grammar, PlanningGrammar
from faults.abuse.trial import small_cluster, try_query
from support.binary import RELEASE_BUILD, Firstlight
from support.workload import reference_tables


def grammars_of(seed: int) -> list[type[Grammar]]:
    """Every seed draws a query that is costly to run. Every third also draws one that is costly to plan."""
    return [Grammar, PlanningGrammar] if seed % 3 == 2 else [Grammar]


def main() -> int:
    parser = argparse.ArgumentParser(prog="make fuzz-abuse", description=__doc__)
    parser.add_argument("--first", type=int, default=100, help="the first seed")
    parser.add_argument("--seeds", type=int, default=200, help="how many seeds, each of which is one or two queries")
    parser.add_argument("--rows", type=int, default=12_000_000, help="the size of the table")
    parser.add_argument("--all", action="store_true", help="print the queries that did no harm too")
    parser.add_argument("--binary", type=Path, default=RELEASE_BUILD)
    arguments = parser.parse_args()

    firstlight, endings = Firstlight(arguments.binary), Counter()
    seeds = range(arguments.first, arguments.first + arguments.seeds)
    trials = [(seed, grammar) for seed in seeds for grammar in grammars_of(seed)]
    with tempfile.TemporaryDirectory() as data:
        firstlight.run("generate", rows=arguments.rows, out=data, seed=1)
        # A cluster that was harmed is replaced.
        while trials:
            with (
                tempfile.TemporaryDirectory() as scratch,
                small_cluster(firstlight, Path(scratch), reference_tables(Path(data))) as cluster,
            ):
                is_sound = True
                while trials and is_sound:
                    seed, grammar = trials.pop(0)
                    sql, options = grammar(seed).query()
                    outcome = try_query(cluster, sql, **options)
                    is_sound = not outcome.harms
                    endings[outcome.ending if is_sound else "harmful"] += 1
                    if arguments.all or not is_sound:
                        print(f"seed {seed} of {grammar.__name__} {options}, {outcome}", flush=True)
    print(dict(endings))
    return int(endings["harmful"] > 0)


sys.exit(main())
