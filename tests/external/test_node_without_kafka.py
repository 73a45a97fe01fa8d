"""A node that was not given the cluster's Kafka does no harm to its streams."""

import time

import pytest

from support import streams
from support.etcd import running_etcd
from support.kafka import running_kafka
from support.machines import Nodes
from support.scans import PER_SECOND, create, deliver, windows, within


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    with running_kafka(tmp_path_factory.mktemp("kafka"), size=1, controllers=1) as kafka:
        yield kafka


@pytest.mark.parametrize("case", ["without", "control"])
def test_a_continuous_query_outlives_the_start_of_a_node_that_has_no_kafka(kafka, tmp_path, case):
    """`deploy/node.toml` has no `kafka`. Such a node may refuse to start, or take no part in streams."""
    with (
        running_etcd(tmp_path / "etcd") as etcd,
        Nodes(tmp_path, cluster_dir=None, etcd=etcd.endpoints, store=tmp_path / "store") as nodes,
    ):
        nodes.options["kafka"] = kafka.addresses
        api = nodes.start("a")
        create(api, partitions=4)
        job = api.submit(PER_SECOND, since="start")
        deliver(api, [streams.scan(0, time.time())], "0")
        if case == "without":
            del nodes.options["kafka"]
        nodes.start("b")
        # A query's reducers spread to a new node after ten quiet seconds.
        within(15, lambda: api.json("GET", f"/v1/jobs/{job}")["state"] != "running")
        deliver(api, [streams.scan(1, time.time() + 3)], "1")
        nodes.stop("b")
        found, error = windows(api, job, 2, 60)
        assert error is None, error
        assert len(found) == 2
