"""A job that was running when its cluster was stopped goes on in the place to which the cluster is moved."""

import time

from support.binary import Firstlight
from support.cluster import running_cluster
from support.machines import SMALL
from support.scans import answer, create, deliver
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
        job = cluster.api.submit(SLOW, small_rows=1000)
        cluster.down()
        cluster.folder = cluster.folder.rename(tmp_path / "moved")
        cluster.up()
        *_, last = cluster.api.watch(job)
        assert last.get("rows", last) == [{"n": ROWS, "digits": 32 * ROWS}]

        cluster.run("table", "wait", "scans")
        assert answer(cluster.api, "SELECT sum(id) AS ids FROM scans") == [{"ids": sum(range(ROWS))}]
