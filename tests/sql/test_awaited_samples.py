"""A new table's sample comes soon for the queries that wait: with a larger share, and its newest files first."""

import os

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import data
from support.cluster import running_cluster
from support.pause_points import held_in_scan
from support.processes import wait_until

SECONDS = 'firstlight_compute_seconds_total{{class="{}"}}'


@pytest.mark.parametrize(("asked", "kind"), [("t", "awaitedsample"), ("other", "upkeep")])
def test_only_a_query_of_the_same_table_raises_a_builds_class(firstlight, tmp_path, asked, kind):
    path = tmp_path / "t.parquet"
    data.write_parquet(path, data.select("SELECT i AS id FROM range(400000) r(i)"), 4000)
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1) as cluster:
        cluster.add_table(asked, path, sample="off")
        with held_in_scan(50) as comment:
            job = cluster.api.submit(f"SELECT sum(id) AS ids FROM {asked} {comment}")
            wait_until(lambda: cluster.api.metrics()["firstlight_chunks_mapped_total"] > 0, "the query is running")
            cluster.add_table("t", path, sample="1/4")
            cluster.run("table", "wait", "t")
        assert list(cluster.api.watch(job))[-1]["rows"] == [{"ids": sum(range(400_000))}]
        metrics = cluster.api.metrics()
        assert [it for it in ("awaitedsample", "upkeep") if metrics[SECONDS.format(it)] > 0] == [kind]

        cluster.add_table("t", path, sample="1/8")
        cluster.run("table", "wait", "t")
        assert cluster.api.metrics()[SECONDS.format("upkeep")] > metrics[SECONDS.format("upkeep")]


def test_a_large_tables_first_sample_is_built_in_parts_from_its_last_files(firstlight, tmp_path):
    folder, rows = tmp_path / "t", 70_000
    file = tmp_path / "day.parquet"
    blobs = pa.FixedSizeBinaryArray.from_buffers(pa.binary(1000), rows, [None, pa.py_buffer(os.urandom(1000 * rows))])
    day_rows = pa.table({"id": range(rows), "blob": blobs.cast(pa.binary())})
    pq.write_table(day_rows, file, row_group_size=10_000, compression="none", use_dictionary=False)
    for day in range(16):
        (folder / f"day={day}").mkdir(parents=True)
        os.link(file, folder / f"day={day}" / "a.parquet")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1) as cluster:
        cluster.add_table("t", folder, sample="1/100", overlaps="append")
        cluster.run("table", "wait", "t")
        builds = sorted(cluster.api.json("GET", "/v1/jobs"), key=lambda job: job["submitted"])
        events = cluster.api.run("SELECT count(*) AS n, sum(id) AS ids FROM t", receipt=True)
        assert events[-1]["rows"] == [{"n": 16 * rows, "ids": 16 * sum(range(rows))}]
        days = {build["job"]: set() for build in builds}
        for path in events[0]["plan"]["sample"]:
            sources = pq.read_table(path, columns=["_file"])["_file"].to_pylist()
            days[path.split("/")[-2]] |= {int(source.split("/")[0].removeprefix("day=")) for source in sources}
        assert list(days.values()) == [set(range(12, 16)), set(range(8, 12)), set(range(8))]
