"""A job that stops early has first decided which groups its `ORDER BY` and `LIMIT` show."""

import numpy as np
import pytest

from support.seeded_jobs import DRAG, ROWS, add, exact, write


@pytest.mark.parametrize(
    "ranking",
    [
        pytest.param("sum(v) DESC LIMIT 3", id="control"),
        pytest.param("region DESC, sum(v) DESC LIMIT 3", id="second_key"),
        pytest.param("sum(v) DESC LIMIT 3 OFFSET 17", id="last_page"),
        pytest.param("sum(v) DESC OFFSET 17", id="offset_alone"),
    ],
)
def test_a_job_does_not_stop_with_rows_that_noise_has_picked(cluster_on, tmp_path, ranking):
    """Charges and refunds nearly cancel, so a sample knows each group's count well, and nothing of its sum's rank."""
    cluster, random = cluster_on("embedded"), np.random.default_rng(1)
    groups = random.integers(0, 20, ROWS)
    table = write(tmp_path / "t" / "0.parquet", k=groups, region=groups % 2, v=random.integers(-1000, 1001, ROWS))
    add(cluster, "charges", table, sample_seed=1)
    sql = f"SELECT region, k, count(*) AS n FROM charges WHERE {DRAG} GROUP BY region, k ORDER BY {ranking}"
    last = cluster.api.run(sql, seed=1, every="10ms", until_error="10%")[-1]
    assert last.get("undecided") or {row["k"] for row in last["rows"]} == exact(sql, charges=table).keys()


@pytest.mark.parametrize(
    "order",
    [
        pytest.param("ORDER BY total DESC", id="control"),
        pytest.param("", id="bare"),
    ],
)
def test_a_job_does_not_stop_with_rows_that_noise_has_numbered(cluster_on, tmp_path, order):
    cluster, random = cluster_on("embedded"), np.random.default_rng(1)
    table = write(tmp_path / "t" / "0.parquet", k=random.integers(0, 20, ROWS), v=random.integers(-1000, 1001, ROWS))
    add(cluster, "charges", table, sample_seed=1)
    ranked = f"SELECT k, count(*) AS n, sum(v) AS total FROM charges WHERE {DRAG} GROUP BY k ORDER BY total DESC"
    sql = f"SELECT k, n FROM ({ranked}) QUALIFY row_number() OVER ({order}) <= 3"
    last = cluster.api.run(sql, seed=1, every="10ms", until_error="10%")[-1]
    assert last.get("undecided") or {row["k"] for row in last["rows"]} == exact(sql, charges=table).keys()


@pytest.mark.parametrize(
    "order",
    [
        pytest.param("ORDER BY total DESC", id="control"),
        pytest.param("", id="bare"),
    ],
)
def test_a_job_does_not_stop_with_the_first_rows_that_noise_has_numbered(cluster_on, tmp_path, order):
    cluster, random = cluster_on("embedded"), np.random.default_rng(1)
    table = write(tmp_path / "t" / "0.parquet", k=random.integers(0, 20, ROWS), v=random.integers(-1000, 1001, ROWS))
    add(cluster, "charges", table, sample_seed=1)
    ranked = f"SELECT k, count(*) AS n, sum(v) AS total FROM charges WHERE {DRAG} GROUP BY k ORDER BY total DESC"
    sql = f"SELECT k, n FROM ({ranked}) ORDER BY row_number() OVER ({order}) LIMIT 3"
    last = cluster.api.run(sql, seed=1, every="10ms", until_error="10%")[-1]
    assert last.get("undecided") or {row["k"] for row in last["rows"]} == exact(sql, charges=table).keys()
