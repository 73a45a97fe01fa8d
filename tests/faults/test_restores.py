"""A backup of a running cluster's etcd is restored. The node must refuse to start, or must have every record."""

import re
import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from support.api import RefusedError
from support.etcd import Etcd, running_etcd
from support.machines import NO_REPLY, Nodes
from support.processes import wait_until
from support.scans import answer, create, deliver, status, tabled, within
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


def restore_both_stores_after_a_trim(tmp_path: Path, etcd: Etcd, nodes: Nodes) -> None:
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


def test_a_restore_of_etcd_together_with_the_shared_store_loses_no_record(tmp_path, etcd, nodes):
    restore_both_stores_after_a_trim(tmp_path, etcd, nodes)
    assert_refused_or_whole(nodes)


def test_a_log_that_is_ahead_of_the_stores_stops_the_start_until_its_loss_is_accepted(tmp_path, etcd, nodes):
    restore_both_stores_after_a_trim(tmp_path, etcd, nodes)
    assert nodes.start("a") is None
    refusal = (tmp_path / "a.log").read_text()
    assert "The stream scans is missing 1 of its log's messages" in refusal

    Path(re.search(r"create the empty file (\S+)", refusal)[1]).touch()
    api = nodes.start("a")
    wait_until(lambda: status(api)["warnings"], "the stream reports its loss")
    wait_until(lambda: answer(api, "SELECT count(*) AS n FROM scans_rejected") == [{"n": 1}], "the loss is noted")


def test_a_backup_of_both_stores_and_the_log_starts_as_it_was(tmp_path, etcd, nodes):
    api = nodes.start("a")
    create(api, partitions=1)
    deliver(api, [scan(0, time.time())], "0")
    wait_until(lambda: is_trimmed(tmp_path), "the log is trimmed")
    nodes.stop("a")
    etcd.control("snapshot", "save", tmp_path / "backup")
    backups = {it: shutil.copytree(it, it.with_suffix(".backup")) for it in (tmp_path / "store", tmp_path / "shared")}
    deliver(nodes.start("a"), [scan(1, time.time())], "1")
    crash(nodes)

    etcd.restore(tmp_path / "backup")
    for folder, backup in backups.items():
        shutil.rmtree(folder)
        backup.rename(folder)
    api = nodes.start("a")
    deliver(api, [scan(2, time.time())], "2")
    wait_until(lambda: tabled(api) == 2, "the record is in the table")
    assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": 0}, {"id": 2}]


@pytest.mark.parametrize("change", ["sent", "added_again", "dropped_and_added"])
def test_a_running_node_never_serves_an_older_version_of_a_table_than_it_has(tmp_path, etcd, nodes, change):
    """Old values come back under a later revision, and no heartbeat shows it."""

    def add(name: str, rows: str) -> None:
        (tmp_path / name).write_text(rows)
        api.json("PUT", "/v1/tables/scans", {"path": str(tmp_path / name), "sample": "off"})

    api, sql = nodes.start("a"), "SELECT count(*) AS n FROM scans"
    if change == "sent":
        create(api, partitions=1)
        deliver(api, [scan(0, time.time())], "0")
        wait_until(lambda: tabled(api) == 1, "the record is in the table")
    else:
        add("old.csv", "id\n0\n")
    block_heartbeats(tmp_path / "store")
    backup = etcd.entries()
    if change == "sent":
        deliver(api, [scan(1, time.time())], "1")
        wait_until(lambda: tabled(api) == 2, "the record is in the table")
    else:
        if change == "dropped_and_added":
            api.text("DELETE", "/v1/tables/scans")
        add("new.csv", "id\n0\n1\n")
    assert answer(api, sql) == [{"n": 2}]

    etcd.put(backup)
    with suppress(*NO_REPLY):
        assert isinstance(answer(api, sql), str)
    wait_until(lambda: nodes.running["a"].poll() is not None, "the node has exited")
    assert "gone back in time" in (tmp_path / "a.log").read_text()
