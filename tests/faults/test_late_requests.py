"""A request must not take effect once its call has returned, or its token has been revoked."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

import pytest

import firstlight
from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.machines import SMALL
from support.processes import freeze, wait_until
from support.scans import PER_SECOND, answer, create, deliver, tabled
from support.streams import scan


@pytest.fixture
def cluster(tmp_path) -> Iterator[Cluster]:
    with running_cluster(Firstlight(), tmp_path, nodes=2, **SMALL) as cluster:
        yield cluster


@contextmanager
def client_of_a_frozen_node(cluster: Cluster) -> Iterator[firstlight.Cluster]:
    """The client's first node is frozen meanwhile, and then has time to run whatever it was sent."""
    with firstlight.connect(cluster.urls, cluster.api.token) as db:
        freeze(cluster.nodes[0].pid)
        try:
            yield db
        finally:
            os.kill(cluster.nodes[0].pid, signal.SIGCONT)
        time.sleep(3)


def test_a_table_that_is_added_after_a_drop_stays(cluster, tmp_path):
    (path := tmp_path / "rates.csv").write_text("n\n1\n")
    cluster.add_table("rates", path)
    with client_of_a_frozen_node(cluster) as db:
        db.drop_table("rates")
        db.add_table("rates", path, sample="off")
    assert answer(cluster.nodes[1].api, "SELECT count(*) AS n FROM rates") == [{"n": 1}]


def test_a_query_that_takes_the_name_of_a_cancelled_one_goes_on(cluster):
    api = cluster.nodes[1].api
    create(api)
    api.submit(PER_SECOND, name="busy")
    with client_of_a_frozen_node(cluster) as db:
        db.cancel("busy")
        successor = api.submit(PER_SECOND, name="busy")
    assert {job["job"]: job["state"] for job in api.json("GET", "/v1/jobs")}[successor] == "running"


def test_a_dropped_stream_stays_dropped(cluster):
    api = cluster.nodes[1].api
    with client_of_a_frozen_node(cluster) as db:
        db.create_stream("scans", "t TIMESTAMP", time="t", lateness="1s")
        api.text("DELETE", "/v1/streams/scans")
    assert api.json("GET", "/v1/streams") == []


def test_a_stream_that_is_made_again_does_not_get_the_old_ones_batch(cluster):
    api = cluster.nodes[1].api
    create(api, partitions=1)
    with client_of_a_frozen_node(cluster) as db:
        db.send("scans", [scan(0, time.time())])
        api.text("DELETE", "/v1/streams/scans")
        create(api, partitions=1)
    deliver(api, [scan(1, time.time())], "new")
    wait_until(lambda: tabled(api) >= 1, "a record is in the table")
    assert answer(api, "SELECT id FROM scans") == [{"id": 1}]


def test_a_revoked_token_makes_no_token_at_a_node_that_has_not_heard_yet(cluster):
    """A node's watch lags: for a moment here, and until it reconnects after an outage."""
    first, second = (node.api for node in cluster.nodes)
    grant = {"user": "mallory", "role": "administrator"}
    tokens = [first.json("POST", "/v1/tokens", grant) for _ in range(10)]
    time.sleep(1)
    for made in tokens:
        first.json("DELETE", f"/v1/tokens/{made['id']}")
        with pytest.raises(RefusedError, match="revoked"):
            replace(second, token=made["token"]).json("POST", "/v1/tokens", grant)
