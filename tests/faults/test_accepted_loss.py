"""Once the loss that an old copy of the shared store means has been accepted, the rest of a stream must be usable."""

import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest

from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.machines import SMALL, Nodes, flip_a_bit
from support.processes import wait_until
from support.scans import answer, create, deliver, status, within
from support.streams import scan, wait_for_records

IDS = "SELECT id FROM scans ORDER BY id"
NOTES = "SELECT * FROM scans_rejected"
MERGED_AT = 8
"""So many small files are merged into one."""


@pytest.fixture
def cluster(tmp_path) -> Iterator[Cluster]:
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


def store_record(cluster: Cluster, number: int) -> None:
    """Puts a record in a file of its own. Records are numbered from 0."""
    deliver(cluster.api, [scan(number, time.time())], str(number))
    wait_for_records(cluster, "scans", number + 1)


def files(cluster: Cluster) -> set[Path]:
    return set(cluster.store_folder.glob("streams/*/table/0-*.parquet"))


def back_up(cluster: Cluster, tmp_path: Path) -> Path:
    cluster.down()
    backup = shutil.copytree(cluster.store_folder, tmp_path / "backup")
    cluster.up()
    return backup


def restore_and_accept(cluster: Cluster, backup: Path, keeps_decisions: bool = True) -> None:
    """A lost page of decisions stops the stream, and when one is written depends on timing. So those may be kept."""
    store = cluster.store_folder

    def heartbeats(folder: Path) -> list[int]:
        return [int(marker.name) for marker in folder.glob("heartbeats/*") if marker.name.isdigit()]

    backed_up = max(heartbeats(backup), default=0)
    wait_until(lambda: min(heartbeats(store), default=0) > backed_up + 1, "the backup is known to be old")
    cluster.down()
    for decisions in store.glob("streams/*/decisions") if keeps_decisions else []:
        shutil.copytree(decisions, backup / decisions.relative_to(store), dirs_exist_ok=True)
    shutil.rmtree(store)
    backup.rename(store)
    refusal = cluster.firstlight.fail("cluster", "up", dir=cluster.folder)
    Path(re.findall(r"create the empty file (\S+\d)", refusal)[-1]).touch()
    cluster.up()


def merge_the_first_file_away(cluster: Cluster) -> None:
    for number in range(1, MERGED_AT):
        store_record(cluster, number)
    wait_until(lambda: len(files(cluster)) > MERGED_AT, "the files have been merged")


def test_a_stream_goes_on_without_what_an_old_store_lacks_and_drops_nothing_later(cluster, tmp_path):
    create(cluster.api, "1h", partitions=1, idle="1h")
    store_record(cluster, 0)
    [first] = files(cluster)
    backup = back_up(cluster, tmp_path)
    store_record(cluster, 1)
    restore_and_accept(cluster, backup)

    store_record(cluster, 2)
    assert answer(cluster.api, IDS) == [{"id": 0}, {"id": 2}]
    assert "scans" in cluster.run("table", "list")
    [note] = answer(cluster.api, NOTES)
    assert "lost 1 of its records" in str(note)

    # Nobody has accepted the loss of this file, which a new table writer finds missing.
    cluster.down()
    hidden = first.rename(tmp_path / "hidden")
    cluster.up()
    store_record(cluster, 3)
    assert first.name in answer(cluster.api, IDS)
    hidden.rename(first)
    assert answer(cluster.api, IDS) == [{"id": 0}, {"id": 2}, {"id": 3}]
    assert answer(cluster.api, NOTES) == [note]


def test_a_stream_that_is_newer_than_an_accepted_store_goes_on(cluster, tmp_path):
    backup = back_up(cluster, tmp_path)
    create(cluster.api, "1h", partitions=1, idle="1h")
    store_record(cluster, 0)
    restore_and_accept(cluster, backup)
    store_record(cluster, 1)
    assert answer(cluster.api, IDS) == [{"id": 1}]


def test_an_old_stores_file_that_was_merged_away_is_read_again_though_the_stream_stops(cluster, tmp_path):
    create(cluster.api, "1h", partitions=1, idle="1h")
    store_record(cluster, 0)
    [first] = files(cluster)

    def is_checkpointed() -> bool:
        checkpoints = (it for it in cluster.store_folder.glob("streams/*/checkpoints/0/*") if it.name.isdigit())
        try:
            return any(first.name.encode() in checkpoint.read_bytes() for checkpoint in checkpoints)
        except FileNotFoundError:
            return False

    wait_until(is_checkpointed, "a checkpoint names the file")
    backup = back_up(cluster, tmp_path)
    merge_the_first_file_away(cluster)
    records = MERGED_AT
    while not any(cluster.store_folder.glob("streams/*/decisions/0/*.copy")):
        deliver(cluster.api, [scan(records, time.time())], str(records))
        records += 1
        time.sleep(0.2)
    # The head keeps a full page until the next decision.
    wait_for_records(cluster, "scans", records)
    store_record(cluster, records)
    restore_and_accept(cluster, backup, keeps_decisions=False)

    assert within(30, lambda: "its table can still be queried" in str(status(cluster.api)["warnings"]))
    assert within(30, lambda: answer(cluster.api, IDS) == [{"id": 0}])
    assert f"lost {records} of its records" in str(answer(cluster.api, NOTES))


def test_an_old_stores_file_that_is_newer_than_its_checkpoint_is_read_again(cluster, tmp_path):
    create(cluster.api, "1h", partitions=1, idle="1h")
    store_record(cluster, 0)
    backup = back_up(cluster, tmp_path)
    # As it nearly always is, the cluster was stopped before the first checkpoint.
    shutil.rmtree(next(backup.glob("streams/*")) / "checkpoints", ignore_errors=True)
    merge_the_first_file_away(cluster)
    restore_and_accept(cluster, backup)
    store_record(cluster, MERGED_AT)
    assert answer(cluster.api, IDS) == [{"id": 0}, {"id": MERGED_AT}]


def test_an_old_stores_unlisted_files_give_each_record_once_though_one_is_doubled_and_one_is_torn(cluster, tmp_path):
    create(cluster.api, "1h", partitions=1, idle="1h")
    written: list[Path] = []
    for number in range(3):
        store_record(cluster, number)
        written += files(cluster) - set(written)
    backup = back_up(cluster, tmp_path)
    shutil.rmtree(next(backup.glob("streams/*")) / "checkpoints", ignore_errors=True)
    doubled, torn, _ = (backup / file.relative_to(cluster.store_folder) for file in written)
    # A writer that was replaced may have stored the same rows, and never committed them.
    shutil.copy(doubled, doubled.with_name("0-0-0.parquet"))
    torn.write_bytes(torn.read_bytes()[:100])
    for number in range(3, MERGED_AT):
        store_record(cluster, number)
    wait_until(lambda: len(files(cluster)) > MERGED_AT, "the files have been merged")
    restore_and_accept(cluster, backup)
    store_record(cluster, MERGED_AT)
    assert answer(cluster.api, IDS) == [{"id": 0}, {"id": 2}, {"id": MERGED_AT}]
    assert f"lost {MERGED_AT - 2} of its records" in str(answer(cluster.api, NOTES))


def test_an_old_stores_unlisted_file_is_left_out_if_its_rows_are_damaged(cluster, tmp_path):
    create(cluster.api, "1h", partitions=1, idle="1h")
    store_record(cluster, 0)
    [first] = files(cluster)
    backup = back_up(cluster, tmp_path)
    shutil.rmtree(next(backup.glob("streams/*")) / "checkpoints", ignore_errors=True)
    flip_a_bit(backup / first.relative_to(cluster.store_folder), 10)
    merge_the_first_file_away(cluster)
    restore_and_accept(cluster, backup)
    store_record(cluster, MERGED_AT)
    assert answer(cluster.api, "SELECT id FROM scans WHERE scan_time IS NOT NULL") == [{"id": MERGED_AT}]


@pytest.mark.parametrize(
    "accept_together",
    [True, pytest.param(False, id="control")],
)
def test_two_nodes_that_accept_one_loss_do_not_take_the_metadata_store_for_restored(tmp_path, accept_together):
    """Both nodes count the loss, and the second count lands while the first node is writing a heartbeat."""
    library, store, backup = tmp_path / "held_renames.so", tmp_path / "shared" / "store", tmp_path / "backup"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("held_renames.c"), "-o", library], check=True)

    def hold(name: str, folder: str) -> Path:
        (tmp_path / f"holds-{name}").mkdir(exist_ok=True)
        (file := tmp_path / f"holds-{name}" / folder).touch()
        return file

    def wait_at(file: Path) -> None:
        wait_until(file.with_suffix(".waiting").exists, f"a write waits at {file}")

    with ThreadPoolExecutor(2) as threads, Nodes(tmp_path) as nodes:

        def start(name: str) -> Future:
            variables = {"LD_PRELOAD": str(library), "HOLDS": str(tmp_path / f"holds-{name}")}
            return threads.submit(nodes.start, name, variables)

        nodes.start("a")
        wait_until(lambda: any(store.glob("*/heartbeats/0*")), "the store has a heartbeat")
        shutil.copytree(store, backup, ignore=shutil.ignore_patterns("0*"))
        wait_until(lambda: any(int(it.name[:20]) > 3 for it in store.glob("*/heartbeats/0*")), "the backup is old")
        nodes.stop("a")
        shutil.rmtree(store)
        backup.rename(store)
        assert nodes.start("a") is None
        Path(re.findall(r"create the empty file (\S+\d)", (tmp_path / "a.log").read_text())[-1]).touch()

        marker, second_count = hold("a", "heartbeats"), hold("b", "cluster")
        first = start("a")
        wait_at(marker)
        if accept_together:
            second = start("b")
            wait_at(second_count)
        heartbeat = hold("a", "cluster")
        marker.unlink()
        wait_at(heartbeat)
        second_count.unlink()
        if not accept_together:
            second = start("b")
        assert first.result()
        assert second.result()
        heartbeat.unlink()
        assert not within(4, lambda: any(node.poll() is not None for node in nodes.running.values()))
