"""Tables made from arrays, and the judging of many seeded jobs on them, for tests of what intervals leave room for."""

import math
import time
from collections import defaultdict
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from support.cluster import Cluster
from support.pause_points import paced

SEEDS = range(20)
ROWS = 1 << 20
DRAG = paced("k")


def write(path: Path, block_rows: int = 8192, **columns) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path, row_group_size=block_rows, compression="zstd")
    return path.parent


def add(cluster: Cluster, name: str, folder: Path, **options) -> None:
    """Adds a table, and waits until the build of its sample has ended."""
    table, deadline = cluster.api.json("PUT", f"/v1/tables/{name}", {"path": str(folder), **options}), time.time() + 120
    while table["sample"] and table["sample"]["state"] == "building":
        assert time.time() < deadline, table["sample"]
        time.sleep(0.02)
        table = cluster.api.json("GET", f"/v1/tables/{name}")


def exact(sql: str, **folders: Path) -> dict:
    """DuckDB's rows, by their column `k` if they have one."""
    with duckdb.connect(config={"threads": 2}) as db:
        for name, folder in folders.items():
            db.sql(f"CREATE VIEW {name} AS FROM read_parquet('{folder}/*.parquet', hive_partitioning = false)")
        return {row.get("k"): row for row in db.sql(sql).to_arrow_table().to_pylist()}


def early(events: list[dict]) -> list[dict]:
    assert events[-1]["type"] in ("final", "stopped"), events[-1]
    return [event for event in events if event["type"] in ("estimate", "stopped")]


def widths(estimate: dict) -> dict[tuple, float]:
    cells = zip(estimate["rows"], estimate["intervals"], strict=True)
    return {(row["k"], name): high - low for row, of_row in cells for name, (low, high) in of_row.items()}


def misses(answer: dict, truth: dict) -> list[tuple[float, str]]:
    """For each interval, how many half-widths its middle is from the exact value, and the same in words."""
    found = []
    for row, intervals in zip(answer["rows"], answer.get("intervals") or [], strict=False):
        for name, ends in intervals.items():
            (low, high), value = map(float, ends), float(truth[row.get("k")][name])
            miss = abs(value - (low + high) / 2) / ((high - low) / 2 + 1e-9 * abs(high) + 1e-300)
            said = f"{answer['type']} at {answer['coverage']:.0%}, from {answer['basis']}, usable {answer['usable']}"
            words = f"{said}: {name} of {row.get('k')} in [{low:.6g}, {high:.6g}], but it is {value:.6g}"
            found.append((math.inf if math.isnan(miss) else miss, words))
    return found


class JobsGate:
    """The honesty gate on four kinds of answer: at least 90% of the intervals hold, and at most 1% are far off.

    Under 200 intervals are too few to judge the first of those, so they need only meet the second."""

    def __init__(self, truth: dict):
        self.truth, self.by_kind = truth, defaultdict(list)

    def run(self, cluster: Cluster, sql: str, seed: int, until_error: str | None = "5%") -> None:
        stated = [it for it in early(cluster.api.run(sql, seed=seed, every="10ms")) if any(it.get("intervals") or [])]
        self.add("first", stated[:1])
        self.add("first usable", [it for it in stated if it["usable"]][:1])
        self.add("later", stated[1:])
        if until_error:
            events = cluster.api.run(sql, seed=seed, every="10ms", until_error=until_error)
            self.add("stopped", [it for it in early(events) if it["type"] == "stopped"])

    def add(self, kind: str, answers: list[dict]) -> None:
        for answer in answers:
            self.by_kind[kind] += misses(answer, self.truth)

    def check(self) -> None:
        lines, is_honest = [], True
        for kind, found in filter(lambda it: it[1], self.by_kind.items()):
            held, wild = (np.mean([test(miss) for miss, _ in found]) for test in (lambda x: x <= 1, lambda x: x > 3))
            is_honest &= wild <= 0.01 and (held >= 0.9 or len(found) < 200)
            lines.append(f"{kind}: {held:.1%} held, {wild:.1%} far off, of {len(found)}. Worst: {max(found)[1]}")
        print("\n".join(lines))
        assert is_honest, "\n".join(lines)
