"""A NaN in a table in S3, which Parquet's bounds leave out, leaves no finite interval."""

import math

import numpy as np

from support.cluster import running_cluster
from support.flaky_proxy import running_flaky_proxy
from support.s3 import running_s3, variables
from support.seeded_jobs import DRAG, ROWS, early, write


def test_a_nan_in_a_remote_table_withholds_only_its_own_columns_intervals(firstlight, tmp_path):
    row, clean = np.arange(ROWS), np.random.default_rng(4).random(ROWS)
    file = tmp_path / "t" / "0.parquet"
    write(file, k=row % 20, v=np.where(row == 123_456, math.nan, clean), w=clean)
    with (
        running_s3(tmp_path) as s3,
        running_cluster(firstlight.with_variables(**s3.variables), tmp_path, nodes=1) as it,
    ):
        s3.write("t/0.parquet", file.read_bytes())
        found: set[str] = set()
        # On a busy machine, indexing may run out of time for the floats, or a job may give too few estimates.
        for attempt in range(20):
            it.add_table(f"t{attempt}", f"{s3.url}/t", sample="off")
            sql = f"SELECT sum(v) AS v, sum(w) AS w FROM t{attempt} WHERE {DRAG}"
            answers = early(it.api.run(sql, seed=attempt, every="10ms"))
            found |= {name for answer in answers for cells in answer["intervals"] for name in cells}
            if found and attempt >= 5:
                break
    assert found == {"w"}


def test_indexing_gives_up_reading_floats_from_a_slow_store(firstlight, tmp_path):
    """At this store's pace, its 4,096 chunks of floats would take 100 s."""
    file = tmp_path / "t" / "0.parquet"
    write(file, 256, v=np.random.default_rng(4).random(ROWS))
    with running_s3(tmp_path) as s3, running_flaky_proxy(s3.port) as proxy:
        s3.write("t/0.parquet", file.read_bytes())
        proxy.per_second = 40
        through_proxy = firstlight.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(through_proxy, tmp_path, nodes=1) as it:
            it.add_table("t", f"{s3.url}/t", sample="off")
        assert 0 < sum(".parquet" in line for line in proxy.requests.elements()) < 1000
