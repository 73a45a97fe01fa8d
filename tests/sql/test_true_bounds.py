"""The bound on what an unread row could add is never too narrow, and is not lost as a table grows."""

import numpy as np
import pyarrow as pa
import pytest

from support import data
from support.cluster import Cluster
from support.seeded_jobs import DRAG, ROWS, add, early, misses, write


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


def worst_miss(cluster: Cluster, call: str) -> float:
    """By how many half-widths the worst interval of `call` misses. It is zero if there is none."""
    truth = {None: cluster.api.run(f"SELECT {call} AS x FROM t")[-1]["rows"][0]}
    answers = early(cluster.api.run(f"SELECT {call} AS x FROM t WHERE {DRAG}", every="10ms", until_error="50%"))
    assert answers
    return max((miss for answer in answers for miss, _ in misses(answer, truth)), default=0)


@pytest.mark.parametrize(
    "call",
    [
        "avg(date_part('day', scan_time - promised_time))",
        "sum(nanvl(1 / weight, refund))",
        "sum(coalesce(nullif(1, (weight > 0.5)::INT) * 1000000, 1))",
        "sum(CASE WHEN (1 / (weight + 1.9))::DECIMAL(1, 0) > 0.9 THEN 1000000 ELSE 1 END)",
    ],
    ids=["days_of_a_delay", "function_of_a_null", "nullif_of_a_constant", "rounding_cast"],
)
def test_three_rare_rows_do_not_leave_a_narrow_interval(cluster, tmp_path, call):
    random, is_rare = np.random.default_rng(1), np.isin(np.arange(ROWS), [1000, 200_000, 400_000])
    promised = 1_796_083_200 + np.arange(ROWS)
    folder = write(
        tmp_path / "t" / "0.parquet",
        k=random.integers(0, 5, ROWS),
        weight=np.where(is_rare, 1e-6, random.uniform(1, 10, ROWS)),
        refund=pa.nulls(ROWS, pa.float64()),
        promised_time=promised.astype("datetime64[s]"),
        scan_time=np.where(is_rare, 0, promised + random.integers(0, 200_000, ROWS)).astype("datetime64[s]"),
    )
    add(cluster, "t", folder, sample_seed=1)
    assert worst_miss(cluster, call) <= 3


def test_a_giant_value_that_a_crowded_block_cannot_offer_is_still_allowed_for(cluster, tmp_path):
    """A compressed file offers only so many rows as extreme. It has a giant before that limit, and one after."""
    random, row = np.random.default_rng(2), np.arange(ROWS)
    values = np.where(row > ROWS // 2, 10, 1) * random.uniform(1, 2, ROWS)
    values[[100_000, ROWS - 100]] = 1e7
    text = data.as_csv(pa.table({"k": row % 5, "v": values.round(2)}))
    add(cluster, "t", data.write_text(tmp_path / "t.csv.gz", text), sample_seed=1)
    assert worst_miss(cluster, "sum(v)") <= 3


def test_tiny_files_that_extend_a_sample_of_text_do_not_end_its_intervals(cluster, tmp_path):
    """None of such a file's rows may be drawn, and then its build writes nothing."""
    random = np.random.default_rng(3)
    for file, rows in enumerate([ROWS // 2, 1, 1, 1, 1]):
        table = pa.table({"k": random.integers(0, 5, rows), "v": random.uniform(10, 100, rows)})
        data.write_text(tmp_path / "t" / f"{file}.csv", data.as_csv(table))
        add(cluster, "t", tmp_path / "t", sample_seed=1)
    sql = f"SELECT sum(v), sum(v::FLOAT) AS narrow FROM t WHERE {DRAG}"
    assert cluster.api.run(sql, every="10ms", until_error="20%")[-1]["type"] == "stopped"
