"""A query that works without a sample works with one."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import data
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.events import estimates
from support.seeded_jobs import add, write


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


@pytest.mark.parametrize("sample", [None, "off"], ids=["default_sample", "control"])
def test_a_sample_of_wide_rows_does_not_make_a_query_run_out_of_memory(tmp_path, sample):
    """The table's row groups hold 6 MB of documents each. The sample's must not be too large for a node."""
    rows, padding, folder = 80_000, '{"key":"value"},' * 1875, tmp_path / "t"
    folder.mkdir()
    with pq.ParquetWriter(folder / "0.parquet", pa.schema({"doc": pa.string()}), compression="zstd") as writer:
        for first in range(0, rows, 200):
            writer.write_table(pa.table({"doc": [f"{row:06}{padding}" for row in range(first, first + 200)]}))
    with running_cluster(Firstlight(), tmp_path, nodes=2, threads=2, memory="512MiB") as cluster:
        add(cluster, "t", folder, sample=sample)
        last = cluster.api.run("SELECT sum(length(doc)) AS letters FROM t")[-1]
    assert last["type"] == "final", last
    assert int(last["rows"][0]["letters"]) == rows * (6 + len(padding))


@pytest.mark.parametrize("sample_by", ["day", None], ids=["by_key", "control"])
def test_rows_of_a_skipped_block_that_is_wholly_in_the_sample_cannot_fail_a_query(cluster, tmp_path, sample_by):
    """The filter rules out the files whose codes are not numbers. The sample must not bring them back."""
    for day in range(40):
        folder = write(tmp_path / "t" / f"{day}.parquet", day=[day] * 20, code=["n/a" if day < 20 else "7"] * 20)
    sql = "SELECT count(*) AS n FROM t WHERE code::INT > 0 AND code LIKE '7%'"
    add(cluster, "t", folder, sample="off")
    assert cluster.api.run(sql)[-1]["rows"] == [{"n": 400}]
    add(cluster, "t", folder, sample="1/4", sample_seed=1, sample_by=sample_by)
    last = cluster.api.run(sql)[-1]
    assert last.get("rows") == [{"n": 400}], last


def test_the_coverage_of_a_small_text_table_follows_its_sampled_rows(cluster, tmp_path):
    """Half of 24 rows is drawn, which by chance may be 8 or 16."""
    rows = data.select("SELECT 100 + i AS id FROM range(24) r(i)")
    file = data.write_text(tmp_path / "t" / "0.jsonl", data.as_json_lines(rows))
    sql = "SELECT count(*) AS n FROM t WHERE levenshtein(repeat(id::VARCHAR, 700), repeat('x', 2000)) >= 0"
    seen = []
    for seed in range(12):
        add(cluster, "t", file, sample="1/2", sample_seed=seed)
        seen += estimates(cluster.api.run(sql, every="10ms", receipt=True, maps=1))
    assert seen
    assert [it["coverage"] for it in seen] == pytest.approx(
        [it["receipt"]["rows"][0]["n"] / 24 for it in seen], abs=0.02
    )
