"""A NaN in a table in S3, which Parquet's bounds leave out, leaves no finite interval."""

import math

import numpy as np

from support.cluster import running_cluster
from support.s3 import running_s3
from support.seeded_jobs import DRAG, ROWS, early, write


def test_a_nan_in_a_remote_table_withholds_only_its_own_columns_intervals(firstlight, tmp_path):
    row, clean = np.arange(ROWS), np.random.default_rng(4).random(ROWS)
    file = tmp_path / "t" / "0.parquet"
    write(file, 4096, k=row % 20, v=np.where(row == 123_456, math.nan, clean), w=clean)
    sql = f"SELECT sum(v) AS v, sum(w) AS w FROM t WHERE {DRAG.replace('6', '40')}"
    with (
        running_s3(tmp_path) as s3,
        running_cluster(firstlight.with_variables(**s3.variables), tmp_path, nodes=1) as it,
    ):
        s3.write("t/0.parquet", file.read_bytes())
        it.add_table("t", f"{s3.url}/t", sample="off")
        answers = [answer for seed in range(6) for answer in early(it.api.run(sql, seed=seed, every="10ms"))]
    assert {name for answer in answers for cells in answer["intervals"] for name in cells} == {"w"}
