"""A start of a new release that fails on a port leaves the cluster open to the old one."""

import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest

from support.binary import Firstlight
from support.bugs import control, known_bug, repeated
from support.cluster import running_cluster
from support.etcd import running_etcd
from support.machines import SMALL

OLD_FORMAT = bytes([5, 5])


@known_bug("upgrade-failed-start-closes-the-cluster", match="the old release is shut out")
@pytest.mark.parametrize("taken", [1, control(2)])
@repeated(3)
def test_a_cluster_up_that_fails_on_a_port_keeps_the_format(tmp_path, taken):
    with (
        running_etcd(tmp_path / "etcd") as etcd,
        running_cluster(Firstlight(), tmp_path, etcd=etcd.endpoints, nodes=2, **SMALL) as cluster,
        ExitStack() as listeners,
    ):
        cluster.down()
        (key,) = (key.encode() for key in etcd.stored_keys() if key.endswith("/format"))
        etcd.put({key: OLD_FORMAT})
        for node in cluster.nodes[:taken]:
            listeners.enter_context(socket.create_server(("127.0.0.1", urlsplit(node.api.url).port)))

        assert "another program listens" in Firstlight().fail("cluster", "up", dir=cluster.folder, **cluster.options)
        assert etcd.entries()[key] == OLD_FORMAT, "the old release is shut out"
