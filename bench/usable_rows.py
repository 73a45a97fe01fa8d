"""How many rows analysts' questions read until their estimates are usable, each alone and with no options."""

import re

from bench.questions import questions
from bench.scoring import Judge, percentile
from bench.stage import common_options, set_stage
from support.accuracy import Truth

SLOWEST_SHOWN = 3


def main() -> None:
    parser = common_options(__doc__)
    parser.add_argument("--questions", type=int, default=200, help="how many are asked (default: 200)")
    options = parser.parse_args()
    with set_stage(options) as stage:
        judge, found = Judge(stage.peer), []
        for query in questions(stage.random, options.questions):
            outcome = judge.score(stage.cluster.api.record(query.sql), Truth(query, stage.peer), "all queries")
            needed = int(re.search(r"\((\d+) rows\)", stage.cluster.run("explain", query.sql))[1])
            found.append((outcome.usable_coverage * needed / 1e6, outcome.usable_coverage, query.sql))
            print(f"{query.name}: {found[-1][0]:.1f} of {needed / 1e6:.0f} million rows", flush=True)
        for millions, coverage, sql in sorted(found)[-SLOWEST_SHOWN:]:
            print(f"Slowest: {millions:.0f} million rows, at {coverage:.1%}: {sql}")
        rows = [millions for millions, *_ in found]
        quantiles = ", ".join(f"p{share} {percentile(rows, share / 100):.1f}" for share in (50, 90, 99, 100))
        only_exact = sum(coverage == 1 for _, coverage, _ in found)
        judge.conclude(
            [f"Million rows until usable: {quantiles}; usable only when exact: {only_exact} of {len(found)}"]
        )


if __name__ == "__main__":
    main()
