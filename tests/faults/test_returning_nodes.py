"""A node is frozen, so that the operator cannot stop it, and wakes once the cluster has gone on without it."""

import re
import signal
import time
from contextlib import suppress
from dataclasses import replace

import pytest

from support.api import RefusedError
from support.bugs import known_bug
from support.etcd import running_etcd
from support.machines import NO_REPLY, Nodes
from support.processes import freeze, wait_until
from support.s3 import S3, running_s3
from support.scans import answer, create, deliver, status, tabled, within
from support.streams import scan


def move_streams(s3: S3, old: str, new: str) -> None:
    for path in s3.list(f"{old}/streams"):
        s3.write(f"{new}/streams/{path}", s3.read(f"{old}/streams/{path}"))
        s3.delete(f"{old}/streams/{path}")


def cluster_folders(s3: S3) -> set[str]:
    return {"store/" + path.split("/")[0] for path in s3.list("store")}


@pytest.mark.parametrize("fate", ["SIGKILL", "SIGCONT"])
def test_a_node_of_a_lost_cluster_takes_no_records_of_a_recovered_stream(tmp_path, fate):
    """The steps are the guide's, on an etcd whose keys are deleted."""
    with (
        running_etcd(tmp_path / "etcd") as etcd,
        running_s3(tmp_path / "s3") as s3,
        Nodes(tmp_path, etcd=etcd.endpoints, store=f"{s3.url}/store") as nodes,
    ):
        api, old_api = nodes.start("a", s3.variables), nodes.start("frozen", s3.variables)
        frozen = nodes.running["frozen"]
        create(api, "1h", partitions=1)
        stream, (old,) = status(api)["id"], cluster_folders(s3)
        freeze(frozen.pid)
        nodes.stop("a")

        etcd.control("del", "--prefix", "")
        api = nodes.start("a", s3.variables)
        (new,) = cluster_folders(s3) - {old}
        move_streams(s3, old, new)
        api.json("PUT", f"/v1/streams/scans/recovery/{stream}")
        for path in s3.list(old):
            s3.delete(f"{old}/{path}")

        # While the other node is restarted, one that has woken sequences the stream.
        nodes.stop("a")
        frozen.send_signal(signal.Signals[fate])
        batch, is_acknowledged = [scan(0, time.time())], False
        while frozen.poll() is None and not is_acknowledged:
            with suppress(RefusedError, *NO_REPLY):
                deliver(old_api, batch, "0")
                is_acknowledged = True
                within(60, lambda: tabled(old_api) == 1)
        frozen.kill()
        api = nodes.start("a", s3.variables)
        # A batch that got no reply may have been logged, so its sender repeats it.
        if not is_acknowledged:
            deliver(api, batch, "0")
        within(60, lambda: tabled(api) == 1)
        assert answer(api, "SELECT id FROM scans") == [{"id": 0}]


@pytest.mark.parametrize("fate", ["SIGKILL", "SIGCONT"])
def test_a_node_that_slept_through_an_upgrade_keeps_no_new_node_out(tmp_path, fate):
    """The new build is this one, with another digest."""
    with Nodes(tmp_path) as nodes:
        old_api, frozen, new = nodes.start("frozen"), nodes.running["frozen"], tmp_path / "firstlight"
        digest = re.search(r'"build":"(\w+)"', (tmp_path / "frozen.log").read_text())[1].encode()
        new.write_bytes(nodes.firstlight.path.read_bytes().replace(digest, digest[::-1]))
        new.chmod(0o755)
        freeze(frozen.pid)
        nodes.firstlight = replace(nodes.firstlight, path=new)
        assert nodes.start("a")

        def is_ready() -> bool:
            with suppress(RefusedError, *NO_REPLY):
                return old_api.text("GET", "/readyz") is not None
            return False

        frozen.send_signal(signal.Signals[fate])
        within(30, lambda: frozen.poll() is not None or is_ready())
        is_started = nodes.start("b")
        new.unlink()
        assert is_started, (tmp_path / "b.log").read_text()


@known_bug("jobs-old-build-wakes-and-rejoins", raises=AssertionError, match="has rejoined")
def test_a_node_that_slept_through_a_change_of_format_does_not_rejoin(tmp_path):
    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints) as nodes:

        def has_lease() -> bool:
            return any("/nodes/" in key for key in etcd.stored_keys())

        nodes.start("frozen")
        freeze((frozen := nodes.running["frozen"]).pid)
        wait_until(lambda: not has_lease(), "its lease has expired")
        (key,) = (key.encode() for key in etcd.stored_keys() if key.endswith("/format"))
        etcd.put({key: bytes([200, 200])})
        frozen.send_signal(signal.SIGCONT)
        wait_until(lambda: frozen.poll() is not None or has_lease(), "it has woken")
        assert frozen.poll() is not None, "it has rejoined"
