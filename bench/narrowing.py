"""How intervals narrow after the sample, how soon that makes estimates usable, and what it adds to exact answers' CPU.

Jobs pause for a cut after each twentieth of their chunks, so only the figures of CPU depend on the machine.
"""

from itertools import chain
from statistics import mean, median

from bench.meter import metered
from bench.questions import questions
from bench.scoring import Judge
from bench.stage import common_options, set_stage
from support.accuracy import Gate, Truth
from support.events import Event, estimates
from support.pause_points import between_cuts
from support.workload import Query

QUESTIONS = 20
COVERAGES = (0.5, 0.9)
#: The first estimate with this coverage has all of a sample of 1/28.
AFTER_SAMPLE = 0.035


def widths(query: Query, estimate: Event) -> dict[tuple, float]:
    cells = zip(estimate["rows"], estimate["intervals"], strict=True)
    return {
        (*(row[key] for key in query.keys), name): float(high) - float(low)
        for row, intervals in cells
        for name, (low, high) in intervals.items()
    }


def main() -> None:
    parser = common_options(__doc__)
    parser.add_argument("--neediest-first", action="store_true", help="read the smallest groups' blocks first")
    given = parser.parse_args()
    order = {"neediest_first": True} if given.neediest_first else {}
    with set_stage(given) as stage:
        api, judge, gate = stage.cluster.api, Judge(stage.peer), Gate()
        asked = questions(stage.random, QUESTIONS)
        ratios: dict[float, list[list[float]]] = {coverage: [] for coverage in COVERAGES}
        usable_at = []
        for query in asked:
            recording = api.record(f"{query.sql} {between_cuts(20)}", every="10ms", **order)
            truth = Truth(query, stage.peer)
            usable_at.append(judge.score(recording, truth, "all queries").usable_coverage)
            later = [it for it in estimates(recording.events) if it["coverage"] >= AFTER_SAMPLE]
            for coverage, found in ratios.items():
                if near := next((it for it in later if abs(it["coverage"] - coverage) < 0.03), None):
                    before, after = widths(query, later[0]), widths(query, near)
                    found.append([after[cell] / width for cell, width in before.items() if width and cell in after])
                    gate.add(truth, near)
        for coverage, found in ratios.items():
            of_cells, of_questions = median(chain(*found)), median(median(cells) for cells in found if cells)
            figures = f"the median cell's {of_cells:.2f}, the median question's {of_questions:.2f}"
            print(f"Width with {coverage:.0%} read, against that with {AFTER_SAMPLE:.1%}: {figures}")
        print(f"Those estimates: {gate}")
        print(f"Usable at: mean {mean(usable_at):.0%};", *(f"{it:.0%}" for it in sorted(usable_at)))
        for blocking in (False, True) * given.runs:
            with metered(stage.node_pids) as usage:
                for query in asked:
                    api.run(query.sql, blocking=blocking, **order)
            print(f"CPU s to the exact answers{', blocking' if blocking else ''}: {usage.cpu_s:.2f}")
        judge.conclude([])


if __name__ == "__main__":
    main()
