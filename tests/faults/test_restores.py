"""A backup of a running cluster's etcd is restored. The node must refuse to start, or must have every record."""

import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from support.api import RefusedError
from support.bugs import known_bug
from support.etcd import Etcd, running_etcd
from support.machines import Nodes
from support.processes import wait_until
from support.scans import answer, create, deliver, tabled, within
from support.streams import scan


@pytest.fixture
def etcd(tmp_path) -> Iterator[Etcd]:
    with running_etcd(tmp_path / "etcd") as etcd:
        yield etcd


@pytest.fixture
def nodes(tmp_path, etcd) -> Iterator[Nodes]:
    with Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "store") as nodes:
        yield nodes


def block_heartbeats(store: Path) -> list[Path]:
    """Puts folders in the way of the next markers. That stretches the second in which a backup still passes."""
    markers = wait_until(lambda: next(store.glob("cluster-*/heartbeats"), None), "there has been a heartbeat")
    last = wait_until(lambda: [int(it.name) for it in markers.iterdir() if it.name.isdigit()], "there is a marker")
    folders = [markers / f"{count:020}" for count in range(max(last) + 1, max(last) + 500)]
    for folder in folders:
        with suppress(FileExistsError):
            folder.mkdir()
    return folders


def crash(nodes: Nodes) -> None:
    nodes.running["a"].kill()
    nodes.running["a"].wait()


def is_trimmed(folder: Path) -> bool:
    return not list(folder.glob("shared/log/*/0/messages/*"))


def assert_refused_or_whole(nodes: Nodes) -> None:
    if api := nodes.start("a"):
        sql = "SELECT id FROM scans"
        assert within(15, lambda: answer(api, sql) == [{"id": 0}]), answer(api, sql)
    else:
        assert "gone back in time" in (nodes.folder / "a.log").read_text()


def test_no_log_is_trimmed_before_a_heartbeat_rules_out_the_backups_that_need_it(tmp_path, etcd, nodes):
    api = nodes.start("a")
    create(api, partitions=1)
    blocked = block_heartbeats(tmp_path / "store")
    etcd.control("snapshot", "save", tmp_path / "backup")
    deliver(api, [scan(0, time.time())], "0")
    assert within(60, lambda: tabled(api) == 1)
    within(13, lambda: is_trimmed(tmp_path))
    crash(nodes)

    for folder in filter(Path.is_dir, blocked):
        folder.rmdir()
    etcd.restore(tmp_path / "backup")
    assert_refused_or_whole(nodes)


def test_no_stream_is_said_to_be_created_before_a_heartbeat_rules_out_the_backups_that_lack_it(tmp_path, etcd, nodes):
    api = nodes.start("a")
    blocked = block_heartbeats(tmp_path / "store")
    etcd.control("snapshot", "save", tmp_path / "backup")
    with pytest.raises(RefusedError):
        create(api, partitions=1)
    for folder in filter(Path.is_dir, blocked):
        folder.rmdir()
    create(api, partitions=1)
    deliver(api, [scan(0, time.time())], "0")
    crash(nodes)

    etcd.restore(tmp_path / "backup")
    assert_refused_or_whole(nodes)


@known_bug("streams-restore-of-both-stores")
def test_a_restore_of_etcd_together_with_the_shared_store_loses_no_record(tmp_path, etcd, nodes):
    api, store = nodes.start("a"), tmp_path / "store"
    create(api, partitions=1)
    nodes.stop("a")
    etcd.control("snapshot", "save", tmp_path / "backup")
    backup = shutil.copytree(store, tmp_path / "store_backup")
    deliver(nodes.start("a"), [scan(0, time.time())], "0")
    wait_until(lambda: is_trimmed(tmp_path), "the log is trimmed")
    crash(nodes)

    etcd.restore(tmp_path / "backup")
    shutil.rmtree(store)
    backup.rename(store)
    assert_refused_or_whole(nodes)
