"""Takes every measurement on one layout."""

import argparse
import math
import time
from collections import defaultdict
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from bench.layouts.ideal import ideal_share
from bench.layouts.plot import Curve
from bench.rush import Questions, Rush, draw_questions, run_rush
from bench.scoring import Judge, Outcome, percentile
from bench.stage import Stage, add_with_sample
from support.accuracy import GOOD_SHARE, Truth
from support.events import Recording, answers
from support.promises import blocks_in, weight
from support.workload import LATE_BY_DEPOT, REFERENCE_QUERIES, Query

QUERIES = [query for query in REFERENCE_QUERIES if query.kind != "exact"]
UNSAMPLED = "unsampled_scans"
EVERY_COLUMN = Query(
    "every_column",
    "exact",
    (),
    """SELECT max(scan_time) AS latest, max(shipment_id % 1000) AS shipment, max(length(event)) AS event,
           max(length(depot)) AS depot, sum(customer_id) AS customers, max(length(service)) AS service,
           max(promised_time) AS promised, avg(weight_kg) AS kg, sum(charge) AS revenue, sum(scanner_id) AS scanners
    FROM scans""",
)


@dataclass
class QueryFigures:
    ideal_share: float
    outcomes: list[Outcome] = field(default_factory=list)
    rows_until_usable: list[float] = field(default_factory=list)
    duckdb_s: list[float] = field(default_factory=list)
    with_sample_s: list[float] = field(default_factory=list)
    without_sample_s: list[float] = field(default_factory=list)


@dataclass
class Figures:
    """All that was measured on one layout. What concerns the sample stays empty if there is none."""

    rows: int
    table_bytes: int
    judge: Judge
    queries: dict[Query, QueryFigures]
    rushes: list[Rush] = field(default_factory=list)
    curves: list[Curve] = field(default_factory=list)
    stops_are_whole: dict[str, list[bool]] = field(default_factory=lambda: defaultdict(list))
    """For each query and each answer at which `--until-error` stopped, whether it had every scored group."""
    every_column_s: float = math.nan
    making_sample_s: list[float] = field(default_factory=list)
    sample_bytes: int = 0
    sample_rows: int = 0


def measure_layout(stage: Stage, baseline: Stage | None, options: argparse.Namespace) -> tuple[Figures, Figures | None]:
    """The figures of `stage`, and of `baseline` if there is one. The two take turns, and get the same rushes.

    Both have their tables with no sample. Each run of `stage` draws a new one, unless `options.sample` is off.
    """
    scans, has_sample = stage.tables["scans"], options.sample != "off"
    figures, baseline_figures = _no_figures(stage), baseline and _no_figures(baseline)
    truths, for_rushes = [Truth(query, stage.peer) for query in QUERIES], Random(options.seed)
    if has_sample:
        # This comes first, while few columns are in the nodes' caches: making a sample has to decode them all too.
        figures.every_column_s = _exact_s(stage, figures.judge, EVERY_COLUMN, "scans", blocking=True)
        stage.cluster.add_table(UNSAMPLED, scans.path)

    for run in range(max(options.seeds, options.runs)):
        print(f"Run {run + 1}", flush=True)
        is_timed = run < options.runs
        asked = draw_questions(for_rushes, stage.peer, options.analysts) if is_timed and options.analysts else None
        if baseline and is_timed:
            for truth in truths:
                _stop_early(baseline, baseline_figures, truth, options.until_error)
                _run_to_the_end(baseline, baseline_figures, truth, run)
            _rush(baseline, baseline_figures, asked)
        if has_sample:
            figures.making_sample_s.append(_draw_new_sample(stage, options.sample))
        for truth in truths:
            _stop_early(stage, figures, truth, options.until_error)
            _run_to_the_end(stage, figures, truth, run)
            if is_timed:
                _time_exact_answers(stage, figures, truth.query, has_sample)
        _rush(stage, figures, asked)

    if has_sample:
        plan = _plan(stage, LATE_BY_DEPOT.sql)
        figures.sample_bytes = sum(Path(file).stat().st_size for file in plan.get("sample", []))
        figures.sample_rows = _sample_rows(blocks_in(plan) + plan["skipped"])
    return figures, baseline_figures


def _no_figures(stage: Stage) -> Figures:
    return Figures(
        rows=stage.peer.run("SELECT count(*) AS n FROM scans").rows[0]["n"],
        table_bytes=sum(file.stat().st_size for file in stage.tables["scans"].files()),
        judge=Judge(stage.peer),
        queries={query: QueryFigures(ideal_share(query, stage.peer)) for query in QUERIES},
    )


def _draw_new_sample(stage: Stage, share: str) -> float:
    """Returns the seconds that it took."""
    former_files = _plan(stage, LATE_BY_DEPOT.sql).get("sample", [])
    began = time.monotonic()
    add_with_sample(stage.cluster, "scans", stage.tables["scans"], share, seed=stage.random.randrange(2**31))
    seconds = time.monotonic() - began
    # The cluster would keep them for a day, for the receipts of ended jobs, and twenty samples fill a disk.
    for file in former_files:
        Path(file).unlink()
    return seconds


def _rush(stage: Stage, figures: Figures, asked: Questions | None) -> None:
    if asked:
        figures.rushes.append(run_rush(stage, figures.judge, asked, "waits", own_seeds=False))


def _stop_early(stage: Stage, figures: Figures, truth: Truth, until_error: str) -> None:
    query = truth.query
    recording = stage.cluster.api.record(query.sql, until_error=until_error, seed=stage.random.randrange(2**53))
    figures.judge.check(recording, query)
    if (last := recording.events[-1])["type"] == "stopped":
        figures.judge.gates[f"{query.name}, stopped"].add(truth, last)
        if truth.scored:
            figures.stops_are_whole[query.name].append(truth.has_every_scored_group(last))


def _run_to_the_end(stage: Stage, figures: Figures, truth: Truth, run: int) -> None:
    query, api = truth.query, stage.cluster.nodes[run % len(stage.cluster.nodes)].api
    recording = api.record(query.sql, seed=stage.random.randrange(2**53))
    outcome = figures.judge.score(recording, truth, query.name)
    figures.queries[query].outcomes.append(outcome)
    rows = outcome.usable_coverage * _rows_to_read(_plan(stage, query.sql))
    figures.queries[query].rows_until_usable.append(math.inf if math.isnan(rows) else rows)
    if query == LATE_BY_DEPOT:
        figures.curves.append(_errors_against_time(recording, truth))


def _time_exact_answers(stage: Stage, figures: Figures, query: Query, has_sample: bool) -> None:
    found = figures.queries[query]
    found.duckdb_s.append(stage.peer.time(query.sql)[0])
    if has_sample:
        for table, times_s in ((UNSAMPLED, found.without_sample_s), ("scans", found.with_sample_s)):
            # Each is timed straight after a run of its own, so that both find the caches equally warm.
            _exact_s(stage, figures.judge, query, table)
            times_s.append(_exact_s(stage, figures.judge, query, table))


def _exact_s(stage: Stage, judge: Judge, query: Query, table: str, **options) -> float:
    recording = stage.cluster.api.record(query.sql.replace("FROM scans", f"FROM {table}"), **options)
    judge.check(recording, query)
    return recording.waits_s[-1]


def _plan(stage: Stage, sql: str) -> dict:
    """From a job of its own, since receipts would slow one that is timed."""
    api = stage.cluster.api
    job = api.submit(sql, receipt=True)
    with closing(api.watch(job)) as events:
        started = next(events)
        api.cancel(job)
        for _ in events:
            pass
    return started["plan"]


def _rows_to_read(plan: dict) -> float:
    """What a coverage is a share of. The table's own blocks leave out the rows that were sampled."""
    needed, everything = blocks_in(plan), blocks_in(plan) + plan["skipped"]
    sampled_share = _sample_rows(everything) / (weight(everything) - _sample_rows(everything))
    return _sample_rows(needed) + (weight(needed) - _sample_rows(needed)) * (1 - sampled_share)


def _sample_rows(blocks: list[dict]) -> int:
    return weight([block for block in blocks if "sample" in block])


def _errors_against_time(recording: Recording, truth: Truth) -> Curve:
    seen = answers(recording.events)
    return [(recording.wait_s(answer), percentile(list(truth.errors(answer)), GOOD_SHARE)) for answer in seen]
