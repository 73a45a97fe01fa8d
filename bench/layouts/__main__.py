"""How soon an estimate is usable, what the table's sample costs, and the honesty gate, on each layout in turn.

Progress and each layout's details go to standard error, and the summary to standard output.
"""

import argparse
import sys
from contextlib import nullcontext, redirect_stdout
from pathlib import Path
from statistics import median

from bench.layouts.measure import Figures, measure_layout
from bench.layouts.plot import add_to_plot
from bench.layouts.report import print_details, print_summary, verdict
from bench.stage import common_options, second_stage, set_stage
from support.accuracy import GATE_RUNS
from support.workload import LATE_BY_DEPOT, LAYOUTS


def parse_options() -> argparse.Namespace:
    parser = common_options(__doc__)
    add = parser.add_argument
    add("--layout", nargs="+", choices=LAYOUTS, default=LAYOUTS, help="how the scans are stored (default: all five)")
    add("--data", type=Path, help="keeps each layout's data in DATA/LAYOUT, to reuse (default: deletes it after use)")
    add("--seeds", type=int, default=GATE_RUNS, help=f"runs, each with a new sample (default: the gate's {GATE_RUNS})")
    add("--analysts", type=int, default=80, help="how many queries a rush has, or 0 for no rush (default: 80)")
    add("--until-error", default="5%", help="where the jobs that test stopping stop (default: 5%%)")
    add("--against", type=Path, metavar="BINARY", help="an older build that takes turns with this one, with no sample")
    add("--plot", type=Path, metavar="SVG", help="adds error against time to this plot, and to its points in .json")
    add("--label", help="of this series in the plot (default: whether there is a sample)")
    options = parser.parse_args()
    options.label = options.label or ("no sample" if options.sample == "off" else "with a sample")
    return options


def run_layout(layout: str, options: argparse.Namespace) -> Figures:
    print(f"\n{layout}")
    chosen = {"layout": layout, "data": options.data and options.data / layout, "sample": "off"}
    with (
        set_stage(argparse.Namespace(**vars(options) | chosen)) as stage,
        second_stage(stage, options.against, options) if options.against else nullcontext() as baseline,
    ):
        figures, baseline_figures = measure_layout(stage, baseline, options)
    series = {"the older build": baseline_figures} if baseline_figures else {}
    for label, found in (series | {options.label: figures}).items():
        print(f"\n{layout}, {label}")
        print_details(found)
        if options.plot:
            duckdb_s = median(figures.queries[LATE_BY_DEPOT].duckdb_s)
            add_to_plot(options.plot, label, layout, found.curves, duckdb_s)
    return figures


def main() -> None:
    options = parse_options()
    with redirect_stdout(sys.stderr):
        results = {layout: run_layout(layout, options) for layout in options.layout}
    verdicts = {layout: verdict(figures, options.seeds >= GATE_RUNS) for layout, figures in results.items()}
    rows = " or ".join(sorted({f"{figures.rows:,}" for figures in results.values()}))
    print(f"{rows} rows; sample {options.sample}; seed {options.seed}; {options.seeds} seeds")
    print_summary(results, verdicts)
    if void := [layout for layout, word in verdicts.items() if word.isupper()]:
        sys.exit(f"The timings are void on {', '.join(void)}.")


if __name__ == "__main__":
    main()
