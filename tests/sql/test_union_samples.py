"""A union of sampled tables is estimated from all their samples, whatever the shares of those."""

import shutil
from pathlib import Path

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.events import estimates, final
from support.oracle import Oracle
from support.pause_points import paced
from support.promises import assert_promises_kept
from support.tables import Table, Tables
from support.workload import Query

DRAG = paced("id")
BOTH = f"(SELECT * FROM old WHERE {DRAG} AND id >= 123456 UNION ALL SELECT * FROM new WHERE {DRAG} AND id < 2150000) u"
BY_DEPOT = f"SELECT depot, count(*) AS n, sum(kg)::BIGINT AS kg, avg(kg) AS mean FROM {BOTH} GROUP BY depot"


def parcels(first: int, rows: int, kg: int):
    """Their weights have a heavy tail, so that the samples have extreme rows."""
    return data.select(
        f"""SELECT i AS id, floor(8 * unit(i, 0))::INT AS depot, floor({kg} / (unit(i, 1) + 1e-6) ^ 0.7)::INT AS kg
            FROM range({first}, {first + rows}) r(i)"""
    )


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        rows = {"old": parcels(0, 1_600_000, 10), "new": parcels(1_600_000, 600_000, 90)}
        rows["depots"] = data.select("SELECT (i % 7)::INT AS code, (i % 3)::INT AS region FROM range(30) r(i)")
        return {name: data.write_parquet_folder(folder / name, it, 20_000) for name, it in rows.items()}

    return made_once("sampled-branches", write)


@pytest.mark.parametrize("shares", [("1/3", "1/3"), ("1/3", "1/5"), ("1/40", "1/2")], ids=str)
def test_every_row_counts_once(cluster_on, tables, shares):
    cluster, oracle = cluster_on("embedded"), Oracle(tables, threads=2)
    for seed, (name, share) in enumerate(zip(tables, [*shares, "off"], strict=True)):
        cluster.add_sampled_table(name, tables[name], share, seed)
    joined = f"SELECT region, sum(id)::BIGINT AS ids FROM {BOTH} JOIN depots ON code = depot GROUP BY region"
    median = f"SELECT depot, median(kg) AS kg FROM {BOTH} GROUP BY depot"
    totals = " UNION ALL ".join(f"SELECT count(*) AS n FROM {name} WHERE {DRAG} AND kg > 99" for name in ("old", "new"))
    for sql in (BY_DEPOT, joined, median, totals):
        events = cluster.api.run(sql, every="10ms")
        assert_promises_kept(events, sql.replace(DRAG, "true"), oracle)
        assert first_with_intervals(events)["basis"] == "rows"


def test_files_that_a_sample_lacks_are_read_first(cluster_on, tables, tmp_path):
    cluster, new = cluster_on("embedded"), Table(shutil.copytree(tables["new"].path, tmp_path / "new"))
    cluster.add_sampled_table("old", tables["old"], "1/9", 1)
    cluster.add_sampled_table("new", new, "1/4", 2)
    data.write_parquet_folder(new.path / "more", data.select("SELECT 7::BIGINT AS id, 99 AS depot, 5 AS kg"), 1)
    events = cluster.api.run(BY_DEPOT, every="10ms")
    assert_promises_kept(events, BY_DEPOT.replace(DRAG, "true"), Oracle(tables | {"new": new}, threads=2))
    for answer in (first_with_intervals(events), estimates(events)[-1], final(events)):
        assert {"depot": 99, "n": 1, "kg": 5, "mean": 5} in answer["rows"]


def test_the_intervals_are_honest(cluster_on, tables):
    cluster, gate = cluster_on("embedded"), Gate()
    query = Query("both", "estimate", ("depot",), BY_DEPOT.replace(DRAG, "true"))
    truth = Truth(query, Oracle(tables, threads=2))
    for run in range(GATE_RUNS):
        cluster.add_sampled_table("old", tables["old"], "1/90", 2 * run)
        cluster.add_sampled_table("new", tables["new"], "1/25", 2 * run + 1)
        gate.add(truth, first_with_intervals(cluster.api.run(BY_DEPOT, every="10ms", until_error="90%")))
    print(gate)
    assert gate.conclusive
    assert gate.honest, str(gate)
