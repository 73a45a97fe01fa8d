"""An expression that wraps around within its margin gets no interval from the values at the margin's ends."""

import numpy as np

from support.seeded_jobs import DRAG, ROWS, add, early, write

WRAPPING = {
    "remainder": "count(*) % 1000",
    "spelled_out": "count(*) - 1000 * (count(*) // 1000)",
    "sine": "sin(sum(v))",
    "beside_a_large_number": "1e10 + count(*) % 1000",
    "of_two_calls": "(count(*) + sum(v)) % 1000",
}


def test_intervals_of_remainders_and_sines_hold_or_are_left_out(cluster_on, tmp_path):
    cluster, random = cluster_on("embedded"), np.random.default_rng(1)
    table = write(tmp_path / "t" / "0.parquet", k=random.integers(0, 5, ROWS), v=random.uniform(1, 10, ROWS))
    add(cluster, "t", table, sample_seed=1)
    columns = ", ".join(f"{formula} AS {name}" for name, formula in WRAPPING.items())
    sql = f"SELECT k, count(*) AS n, round(sum(v) / count(*), 2) AS mean, {columns} FROM t WHERE {DRAG} GROUP BY k"
    answers = [it for it in early(cluster.api.run(sql, every="10ms")) if it.get("intervals")]
    # The count's own interval spans several periods here, so the exact value could be anywhere in its range.
    cells = [it for answer in answers for it in answer["intervals"] if "n" in it and it["n"][1] - it["n"][0] > 3000]
    assert any("mean" in cell for cell in cells)
    assert not [cell for cell in cells if cell.keys() & WRAPPING.keys()]


def test_the_remainder_of_a_median_has_no_interval(cluster_on, tmp_path):
    cluster, random = cluster_on("embedded"), np.random.default_rng(1)
    table = write(tmp_path / "t" / "0.parquet", k=random.integers(0, 20, ROWS), v=random.integers(0, 100_000, ROWS))
    add(cluster, "medians", table, sample_seed=1)
    sql = f"SELECT k, median(v) AS m, median(v) % 60 AS remainder FROM medians WHERE {DRAG} GROUP BY k"
    answers = [it for it in early(cluster.api.run(sql, seed=1, every="10ms")) if it.get("intervals")]
    cells = [it for answer in answers for it in answer["intervals"] if "m" in it and it["m"][1] - it["m"][0] > 180]
    assert cells
    assert not [cell for cell in cells if "remainder" in cell]
