"""Estimates from blocks leave room for unread blocks that are unlike the rest, and still tighten.

The cases named `control` take the same steps on a table that is well mixed.
"""

import math
import os
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.binary import Firstlight
from support.cluster import Cluster
from support.pause_points import paced
from support.seeded_jobs import DRAG, ROWS, SEEDS, JobsGate, add, early, exact, misses, write
from support.slow_jobs import BY_DEPOT, write_table


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


@pytest.mark.parametrize("sorted_files", [1, 4, 7, 0], ids=["1_of_8", "4_of_8", "7_of_8", "control"])
def test_intervals_from_blocks_are_honest_when_only_some_files_are_sorted_by_the_key(cluster, tmp_path, sorted_files):
    """Some files have been compacted and sorted by depot, and the rest are as they arrived."""
    random = np.random.default_rng(8)
    for file in range(8):
        depot = (41 ** random.random(ROWS // 4)).astype("int32")
        folder = write(tmp_path / "t" / f"{file}.parquet", 4096, k=np.sort(depot) if file < sorted_files else depot)
    sql = f"SELECT k, count(*) AS n FROM t WHERE {DRAG} GROUP BY k"
    gate = JobsGate(exact(sql, t=folder))
    add(cluster, "t", folder, sample="off")
    for seed in SEEDS:
        gate.run(cluster, sql, seed)
    gate.check()


def write_burst(folder: Path, blocks: int) -> Path:
    """In so many blocks of 512, most scans are late, and have a cause that occurs nowhere else."""
    random, block = np.random.default_rng(9), np.arange(2 * ROWS) // 4096
    is_burst = (block >= 300) & (block < 300 + blocks) & (random.random(2 * ROWS) < 0.9)
    late = (is_burst | (random.random(2 * ROWS) < 0.02)).astype("int32")
    return write(folder / "0.parquet", 4096, k=np.where(is_burst, 1, 2 * random.integers(0, 3, 2 * ROWS)), late=late)


@pytest.mark.parametrize("way", ["sample_off", "sql_table"])
@pytest.mark.parametrize("blocks", [5, 0], ids=["burst", "control"])
def test_a_burst_between_the_blocks_that_were_read_does_not_leave_a_narrow_interval(cluster, tmp_path, blocks, way):
    """For 1% of the log nearly every scan is late, which raises the rate from 2.0% to 2.9%."""
    folder, sql = write_burst(tmp_path / "t", blocks), f"SELECT avg(late) AS late_rate FROM t WHERE {DRAG}"
    gate = JobsGate(exact(sql, t=folder))
    add(cluster, "t", folder, sample="off")
    for seed in SEEDS:
        if way == "sample_off":
            gate.run(cluster, sql, seed)
        else:
            events = Firstlight().events("sql", sql, table=f"t={folder}", seed=seed, every="10ms", until_error="5%")
            gate.add("stopped", [it for it in early(events) if it["type"] == "stopped"])
    gate.check()


def test_until_error_does_not_stop_without_a_group_that_is_confined_to_a_burst(cluster, tmp_path):
    """The group has 0.9% of the rows, and its key sorts among the others. 95% of stopped answers must have it."""
    add(cluster, "t", write_burst(tmp_path / "t", 5), sample="off")
    sql = f"SELECT k, count(*) AS n FROM t WHERE {DRAG} GROUP BY k"
    last = [cluster.api.run(sql, seed=seed, every="10ms", until_error="5%")[-1] for seed in SEEDS]
    lacking = [f"{it['coverage']:.0%}" for it in last if len(it["rows"]) < 4]
    assert len(lacking) <= 1, f"{len(lacking)} of {len(last)} runs stopped without the group, at {lacking}"


@pytest.mark.parametrize(
    ("groups", "index"), [(40, 0.5), (100, 0.5), (40, 2.5)], ids=["40_groups", "100_groups", "control"]
)
def test_intervals_from_blocks_are_honest_on_a_tail_with_no_mean(cluster, tmp_path, groups, index):
    """Sums of a Pareto tail of index 0.5, over eight tables."""
    sql, pooled = f"SELECT k, sum(v) AS total FROM t WHERE {DRAG} GROUP BY k", JobsGate({})
    for table in range(8):
        random = np.random.default_rng(table)
        values = (1 - random.random(ROWS)) ** (-1 / index)
        folder = write(tmp_path / str(table) / "0.parquet", 512, k=random.integers(0, groups, ROWS), v=values)
        pooled.truth = exact(sql, t=folder)
        add(cluster, "t", folder, sample="off")
        for seed in range(5):
            pooled.run(cluster, sql, 5 * table + seed, until_error=None)
    pooled.check()


@pytest.mark.parametrize("sorted_files", [pytest.param([3], id="one_of_eight"), pytest.param([], id="control")])
def test_intervals_hold_when_only_some_files_are_sorted_by_the_key(tmp_path, sorted_files):
    """Over twenty seeds, at least 90% of the 95% intervals must hold the exact value. Giving none is fair too."""
    table, held = write_table(tmp_path / "t", 8, sorted_files=sorted_files), []
    for seed in range(20):
        sql = BY_DEPOT.format(f"t WHERE {paced('id', 8)}")
        events = Firstlight().events("sql", sql, table=f"t={table}", seed=seed, every="20ms")
        exact = {row["depot"]: row for row in events[-1]["rows"]}
        for estimate in (event for event in events if event["type"] == "estimate"):
            for row, intervals in zip(estimate["rows"], estimate["intervals"], strict=True):
                held += [low <= exact[row["depot"]][name] <= high for name, (low, high) in intervals.items()]
    assert held or sorted_files
    assert sum(held) >= 0.9 * len(held), f"{sum(held) / len(held):.1%} of {len(held)} intervals held"


def test_a_sum_and_a_rate_of_a_well_mixed_table_tighten_and_stop(cluster, tmp_path):
    random = np.random.default_rng(13)
    columns = {"k": random.integers(0, 20, 2 * ROWS), "charge": random.uniform(10, 100, 2 * ROWS)}
    folder = write(tmp_path / "t" / "0.parquet", 1024, **columns)
    sql = f"SELECT sum(charge) AS total, avg((k = 0)::INT) AS rate FROM t WHERE {DRAG}"
    add(cluster, "t", folder, sample="off")
    stopped = cluster.api.run(sql, seed=1, every="10ms", until_error="5%")[-1]
    assert stopped["type"] == "stopped"
    assert stopped["coverage"] < 0.5
    assert max(misses(stopped, exact(sql.split("WHERE")[0], t=folder)))[0] <= 3


def test_a_group_with_one_odd_block_gets_no_narrow_interval(cluster, tmp_path):
    """One depot of 200 uploads a block of late scans. Pooled with the other depots, its misses would pass the gate."""
    random, block = np.random.default_rng(1), np.arange(ROWS) // 4096
    depot = np.where(block == 100, 7, random.integers(0, 200, ROWS))
    late = (random.random(ROWS) < np.where(block == 100, 0.95, 0.05)).astype("int32")
    folder = write(tmp_path / "t" / "0.parquet", 4096, k=depot, late=late)
    sql = f"SELECT k, count(*) AS n, avg(late) AS late_rate FROM t WHERE {DRAG} GROUP BY k"
    truth, far_off = exact(sql, t=folder), []
    add(cluster, "t", folder, sample="off")
    for seed in SEEDS[:10]:
        # Past 95% an unread block is itself as unlikely as an interval's miss.
        answers = [it for it in early(cluster.api.run(sql, seed=seed, every="10ms")) if it["coverage"] < 0.9]
        far_off += [words for answer in answers for miss, words in misses(answer, truth) if miss > 3]
    assert not far_off


def test_a_nan_in_an_unread_block_leaves_no_finite_interval(cluster, tmp_path):
    """Parquet's statistics leave a NaN out, so nothing shows it until its block is read."""
    random = np.random.default_rng(4)
    values = np.where(np.arange(ROWS) == 123_456, math.nan, random.random(ROWS))
    folder = write(tmp_path / "t" / "0.parquet", 2048, k=random.integers(0, 20, ROWS), v=values)
    sql = f"SELECT sum(v) AS total FROM t WHERE {DRAG}"
    add(cluster, "t", folder, sample="off")
    for seed in SEEDS[:10]:
        assert cluster.api.run(sql, seed=seed, every="10ms", until_error="20%")[-1]["type"] == "final"


@pytest.mark.parametrize("kind", ["float32", "float64"])
def test_a_nan_among_nulls_withholds_only_its_own_columns_intervals(cluster, tmp_path, kind):
    random = np.random.default_rng(4)
    clean = random.random(ROWS).astype(kind)
    holed = pa.array(np.where(np.arange(ROWS) == 123_456, math.nan, clean).astype(kind), mask=np.arange(ROWS) % 2 == 1)
    add(cluster, "t", write(tmp_path / "t" / "0.parquet", 2048, k=np.arange(ROWS) % 20, v=holed, w=clean), sample="off")
    sql = f"SELECT avg(v) AS v, sum(w) AS w FROM t WHERE {DRAG}"
    answers = [it for seed in SEEDS[:4] for it in early(cluster.api.run(sql, seed=seed, every="10ms"))]
    assert {name for answer in answers for cells in answer["intervals"] for name in cells} == {"w"}


def test_a_nan_in_a_table_with_too_many_floats_to_read_at_once_leaves_no_finite_interval(cluster, tmp_path):
    random = np.random.default_rng(4)
    values = np.where(np.arange(ROWS) == 123_456, math.nan, random.random(ROWS))
    others = {f"zero{number}": np.zeros(ROWS) for number in range((32 << 20) // ROWS + 1)}
    folder = write(tmp_path / "t" / "0.parquet", 2048, k=random.integers(0, 20, ROWS), v=values, **others)
    sql = f"SELECT sum(v) AS total FROM t WHERE {DRAG}"
    add(cluster, "t", folder, sample="off")
    for seed in SEEDS[:10]:
        assert cluster.api.run(sql, seed=seed, every="10ms", until_error="20%")[-1]["type"] == "final"


def write_floats(path: Path, writer: str = "pyarrow", kind: str = "float64") -> Path:
    """`v` has one NaN, and `w` has none. Both have zeros, whose sign a writer's bounds may hide."""
    random, row = np.random.default_rng(4), np.arange(ROWS)
    clean = np.where(row % 1000 == 0, 0, random.random(ROWS)).astype(kind)
    columns = {"k": random.integers(0, 20, ROWS), "v": np.where(row == 123_456, math.nan, clean).astype(kind)}
    folder = write(path, 2048, **columns, w=clean, part=row // 2048 % 8)
    if writer == "duckdb":
        with duckdb.connect(config={"threads": 1}) as db:
            db.register("floats", pq.read_table(path))
            db.sql(f"COPY floats TO '{path}' (ROW_GROUP_SIZE 2048)")
    return folder


def add_padding(folder: Path) -> None:
    """Adds a file of no rows and a hole of 8 GiB, beside which indexing may read too little to find a NaN."""
    path = folder / "padding.parquet"
    pq.write_table(pq.read_table(folder).slice(0, 0), path)
    content = path.read_bytes()
    footer_bytes = int.from_bytes(content[-8:-4], "little") + 8
    with path.open("wb") as file:
        file.write(content[:-footer_bytes])
        file.seek(8 << 30, os.SEEK_CUR)
        file.write(content[-footer_bytes:])


def columns_with_intervals(cluster: Cluster, columns: str, condition: str = "true", basis: str = "blocks") -> set[str]:
    """Over as many seeds as it takes to see ten estimates from the middle of the scan."""
    sql = f"SELECT count(*) AS n, {columns} FROM t WHERE {condition} AND {DRAG}"
    answers: list[dict] = []
    for seed in range(200):
        answers += early(cluster.api.run(sql, seed=seed, every="10ms"))
        if sum(answer["coverage"] > 0.4 for answer in answers) >= 10:
            break
    assert {answer["basis"] for answer in answers} == {basis}
    return {name for answer in answers for cells in answer["intervals"] for name in cells} - {"n"}


@pytest.mark.parametrize("kind", ["float32", "float64"])
@pytest.mark.parametrize("writer", ["pyarrow", "duckdb"])
def test_a_nan_leaves_no_interval_on_what_is_computed_from_it(cluster, tmp_path, writer, kind):
    add(cluster, "t", write_floats(tmp_path / "t" / "0.parquet", writer, kind), sample="off")
    formulas = ["1 / ({} + 1)", "exp(-{})", "sin({})", "{} % 2", "greatest(-{}, -1)"]
    sums = [f"sum({formula.format(name)}) AS {name}{at}" for at, formula in enumerate(formulas) for name in "vw"]
    found = columns_with_intervals(cluster, ", ".join(sums))
    assert found == {f"w{at}" for at in range(len(formulas))}


def test_floats_that_nothing_has_read_for_nans_get_no_interval(cluster, tmp_path):
    folder = write_floats(tmp_path / "t" / "0.parquet")
    add_padding(folder)
    add(cluster, "t", folder, sample="off")
    assert columns_with_intervals(cluster, "sum(v) AS v, sum(k) AS k") == {"k"}


def test_duckdbs_floats_get_intervals_without_being_read_for_nans(cluster, tmp_path):
    folder = write_floats(tmp_path / "t" / "0.parquet", "duckdb")
    add_padding(folder)
    add(cluster, "t", folder, sample="off")
    assert columns_with_intervals(cluster, "sum(v) AS v, sum(w) AS w") == {"w"}


@pytest.mark.parametrize(("condition", "basis"), [("true", "rows"), ("part = 4", "blocks")])
def test_a_samples_build_tells_which_floats_have_no_nan(cluster, tmp_path, condition, basis):
    """Indexing reads none of them. The NaN is in part 4, which is smaller than the sample's only level."""
    folder = write_floats(tmp_path / "t" / "0.parquet")
    add_padding(folder)
    add(cluster, "t", folder, sample="1/5")
    assert columns_with_intervals(cluster, "sum(v) AS v, sum(w) AS w", condition, basis) == {"w"}
