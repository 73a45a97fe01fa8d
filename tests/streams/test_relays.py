"""In a cluster of more than eight nodes, one node reads a stream's records in etcd for all the others."""

import time

import pytest

from support import streams
from support.cluster import running_cluster
from support.processes import kill

NODES = 10


@pytest.fixture
def cluster(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, "etcd", nodes=NODES, threads=1, memory="256MiB") as cluster:
        yield cluster


def test_a_relayed_batch_sees_every_change_that_came_before_it_and_outlives_the_relays(cluster):
    def send_to_each(first_id: int, **columns) -> set[int]:
        scans = [streams.scan(first_id + place, time.time()) | columns for place in range(len(cluster.nodes))]
        pairs = zip(cluster.nodes, scans, strict=True)
        return {streams.reply_status(node.api, "scans", [scan], str(scan["id"])) for node, scan in pairs}

    streams.create(cluster, "scans", "10m")
    assert send_to_each(0) == {200}
    cluster.run("stream", "drop", "scans")
    assert send_to_each(100) == {404}
    streams.create(cluster, "scans", "10m")
    assert send_to_each(200) == {200}
    cluster.run("stream", "alter", "scans", add_columns="van INTEGER")
    assert send_to_each(300, van=7) == {200}

    while len(cluster.nodes) > 2:
        kill(cluster.nodes.pop().pid)
    assert send_to_each(400, van=7) == {200}
    streams.wait_for_records(cluster, "scans", 2 * NODES + 2)
    expected = [(it, None) for it in range(200, 200 + NODES)] + [(it, 7) for it in [*range(300, 300 + NODES), 400, 401]]
    assert [(it["id"], it["van"]) for it in streams.rows(cluster, "SELECT id, van FROM scans ORDER BY id")] == expected
