"""Kept samples where the table, the shared store or both are on a real S3 server."""

from collections.abc import Iterator

import pytest

from support import data
from support.cluster import running_cluster
from support.oracle import Oracle
from support.promises import assert_promises_kept
from support.s3 import S3, running_s3, variables

SQL = "SELECT lane, count(*) AS n, sum(id) AS ids FROM t WHERE id > 30000 GROUP BY lane"


@pytest.fixture(scope="module")
def s3(tmp_path_factory) -> Iterator[S3]:
    with running_s3(tmp_path_factory.mktemp("s3")) as s3:
        yield s3


@pytest.mark.parametrize("on_s3", ["table", "store", "table and store"])
def test_a_sample_is_built_and_read(firstlight, s3, tmp_path, on_s3):
    rows = data.select("SELECT i AS id, i // 50000 AS lane FROM range(200000) AS r(i)")
    table, home = data.write_parquet_folder(tmp_path / "t", rows, block_rows=5000), on_s3.replace(" ", "-")
    for file in table.files():
        s3.write(f"{home}/t/{file.name}", file.read_bytes())
    firstlight = firstlight.with_variables(**variables(f"http://127.0.0.1:{s3.port}"))
    store = f"{s3.url}/{home}/store" if "store" in on_s3 else None
    with running_cluster(firstlight, tmp_path, shared_store=store, nodes=3, threads=1) as cluster:
        cluster.add_table("t", f"{s3.url}/{home}/t" if "table" in on_s3 else table.path, sample="1/4")
        cluster.run("table", "wait", "t")
        events = cluster.api.run(SQL, receipt=True, every="10ms")

    files = events[0]["plan"]["sample"]
    if store:
        # The oracle reads only local files.
        copies = [tmp_path / f"{place}.parquet" for place in range(len(files))]
        for copy, url in zip(copies, files, strict=True):
            copy.write_bytes(s3.read(url.removeprefix(f"{s3.url}/")))
        files[:] = map(str, copies)
    assert_promises_kept(events, SQL, Oracle({"t": table}, threads=2))
