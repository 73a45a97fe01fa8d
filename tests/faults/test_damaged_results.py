"""Damage to a stored result or index is reported as what it is, and is not retried as if a connection had failed."""

from pathlib import Path

import numpy as np
import pytest

from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, folder_of, parquet
from support.folders import found_below

ROWS = 1 << 20


def flip_a_bit(file: Path, share: float) -> None:
    content = bytearray(file.read_bytes())
    content[int(share * len(content))] ^= 1
    file.write_bytes(content)


def largest_below(folder: Path, *prefixes: str) -> Path:
    files = (it for prefix in prefixes for it in found_below(folder, f"{prefix}/*/*") if it.is_file())
    return max(files, key=lambda it: it.stat().st_size)


@pytest.mark.parametrize("share", [0, 0.9], ids=["start", "midst"])
def test_a_damaged_large_result_is_named_until_it_is_restored(tmp_path, share):
    table = folder_of(tmp_path / "t", {"a.parquet": parquet({"id": np.random.default_rng(1).permutation(ROWS)})})
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=2, **SMALL) as cluster:
        cluster.add_table("t", table)
        job = cluster.sql("SELECT id FROM t ORDER BY id")[0]["job"]
        flip_a_bit(stored := largest_below(cluster.folder, "rows", "results"), share)
        assert f"the result of job {job} is damaged" in cluster.fail("watch", job, format="jsonl")
        flip_a_bit(stored, share)
        assert len(cluster.firstlight.events("watch", job, cluster=cluster.urls)[-1]["rows"]) == ROWS


def test_a_damaged_index_is_named_and_adding_the_table_again_mends_it(tmp_path):
    table, sql = folder_of(tmp_path / "t", {"a.parquet": parquet({"id": [1, 2]})}), "SELECT sum(id) AS n FROM t"
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("t", table)
        cluster.down()
        flip_a_bit(largest_below(cluster.folder, "indexes"), 0.5)
        # Otherwise the same index would be made again.
        (table / "a.parquet").rename(table / "b.parquet")
        cluster.up()
        assert "the index of table t is damaged" in cluster.fail("sql", sql)
        cluster.add_table("t", table)
        assert cluster.sql(sql)[-1]["rows"] == [{"n": 3}]
