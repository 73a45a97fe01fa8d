"""Ragged cuts against whole rounds, on real processes, with a node that is slow or that stops."""

from contextlib import nullcontext
from statistics import median

from bench.analysts import longest_gap_s
from bench.scoring import print_table
from bench.stage import common_options, set_stage
from harness.accuracy import Gate, Truth, first_with_intervals
from harness.events import final
from harness.strain import frozen, slowed
from harness.workload import LATE_BY_DEPOT, LATE_BY_REGION_DAY, TOP_CUSTOMERS

HARMS = {"none": lambda _: nullcontext(), "5x slow": lambda nodes: slowed(nodes, 5), "stopped": frozen}
HEADER = ["query", "a node is", "cuts", "usable s", "longest gap s", "exact s", "shuffle MB", "first", "first usable"]


def main() -> None:
    options = common_options(__doc__).parse_args()
    rows = []
    with set_stage(options) as stage:
        api, victims = stage.cluster.api, stage.cluster.nodes[-1:]
        for query, runs in ((LATE_BY_DEPOT, 1), (LATE_BY_REGION_DAY, 1), (TOP_CUSTOMERS, 0.2)):
            truth = Truth(query, stage.peer)
            for harm, strike in HARMS.items():
                seen = {False: [], True: []}
                for seed in range(round(options.runs * runs)):
                    for whole_rounds, recordings in seen.items():
                        while len(api.json("GET", "/v1/nodes")) < options.nodes:
                            pass
                        with strike(victims):
                            recordings.append(api.record(query.sql, seed=seed, whole_rounds=whole_rounds))
                        assert not stage.peer.run(query.sql).difference(final(recordings[-1].events)["rows"])
                for whole_rounds, recordings in seen.items():
                    rows.append([query.name, harm, "whole" if whole_rounds else "ragged", *cells(truth, recordings)])
                    print(*rows[-1], sep=" | ", flush=True)
    print_table(HEADER, rows, labels=3)


def cells(truth: Truth, recordings: list) -> list[str]:
    first, usable = Gate(), Gate()
    for recording in recordings:
        first.add(truth, first_with_intervals(recording.events))
        usable.add(truth, truth.first_usable(recording.events))
    figures = [
        [it.wait_s(truth.first_usable(it.events)) for it in recordings],
        [longest_gap_s(it) for it in recordings],
        [it.waits_s[-1] for it in recordings],
        [it.events[-1]["stats"]["shuffle_bytes"] / 1e6 for it in recordings],
    ]
    gates = [f"{100 * gate.held:.1f} / {100 * gate.wild:.1f}" for gate in (first, usable)]
    return [*(f"{median(some):.2f} ({max(some):.2f})" for some in figures), *gates]


if __name__ == "__main__":
    main()
