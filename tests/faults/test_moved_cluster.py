"""A job that was running when its cluster was stopped goes on in the place to which the cluster is moved."""

import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.machines import SMALL
from support.pause_points import held_in_scan
from support.scans import PER_SECOND, answer, create, deliver, windows
from support.streams import scan, wait_for_records

SLOW = f"SELECT count(*) AS n, sum(length({'md5(' * 30}depot || id{')' * 30})) AS digits FROM scans"
ROWS = 300_000


def test_a_running_query_of_a_sampled_stream_outlives_a_move(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        create(cluster.api, "1h")
        for first in range(0, ROWS, 10_000):
            deliver(cluster.api, [scan(first + n, time.time()) for n in range(10_000)], str(first))
        wait_for_records(cluster, "scans", ROWS)
        cluster.run("table", "wait", "scans")
        with held_in_scan(50) as pause:
            job = cluster.api.submit(f"{SLOW} {pause}", small_rows=1000)
            cluster.down()
        cluster.folder = cluster.folder.rename(tmp_path / "moved")
        cluster.up()
        *_, last = cluster.api.watch(job)
        assert last.get("rows", last) == [{"n": ROWS, "digits": 32 * ROWS}]

        cluster.run("table", "wait", "scans")
        assert answer(cluster.api, "SELECT sum(id) AS ids FROM scans") == [{"ids": sum(range(ROWS))}]


@pytest.mark.parametrize("place", ["cluster", "moved"])
def test_a_running_query_of_a_table_of_windows_outlives_a_move(tmp_path, place):
    pq.write_table(pa.table({"id": range(ROWS)}), tmp_path / "numbers.parquet")
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("numbers", tmp_path / "numbers.parquet")
        create(cluster.api, "1m", idle="1s")
        cluster.api.submit(PER_SECOND, name="busy", since="start")
        deliver(cluster.api, [scan(0, time.time() - 3600)], "0")
        assert windows(cluster.api, "busy", 1, 60)[0]
        digits = f"length({'md5(' * 30}(n + id)::VARCHAR{')' * 30})"
        with held_in_scan(50) as pause:
            job = cluster.api.submit(f"SELECT sum({digits}) AS digits FROM numbers, busy {pause}", small_rows=1000)
            cluster.down()
        cluster.folder = cluster.folder.rename(tmp_path / place)
        cluster.up()
        *_, last = cluster.api.watch(job)
        assert last.get("rows", last) == [{"digits": 32 * ROWS}], last.get("message")
