"""Acknowledged records outlast a full disk, a missing mount, a long outage, a backup and a restore."""

import base64
import bisect
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest

from faults.chaos import sandbox
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.etcd import running_etcd
from support.machines import SMALL, Nodes, away, run_in_sandbox
from support.processes import freeze, kill, wait_until
from support.scans import PER_SECOND, answer, create, deliver, status, tabled, windows, within
from support.streams import post, scan


@pytest.mark.parametrize("node_log", ["on_the_full_disk", "control"])
def test_a_stream_carries_on_once_a_full_disk_has_room_again(tmp_path, node_log):
    """A cluster's disk is full for eight seconds, and its node's log is on that disk, where `cluster up` puts it.
    Afterwards an acknowledged record must reach the table, and its window must be published."""
    run_in_sandbox(on_a_disk_that_fills, tmp_path, node_log)


def on_a_disk_that_fills(folder: Path, node_log: str) -> None:
    disk = sandbox.mount_disk(folder / "disk", 32)
    log = disk / "cluster" / "logs" / "node0.log"
    if node_log == "control":
        log.parent.mkdir(parents=True)
        log.symlink_to(folder / "elsewhere.log")
    with running_cluster(Firstlight(), disk, nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, "1s", partitions=1)
        job = api.submit(PER_SECOND)
        post(api, "scans", [scan(0, time.time() + 1)])
        assert len(windows(api, job, 1)[0]) == 1
        # The log's last block would have room for a few more lines.
        with log.open("ab") as padded:
            padded.write(b"\n" * (-log.stat().st_size % 4096))
        sandbox.fill(disk)
        time.sleep(8)
        shutil.rmtree(disk / sandbox.BALLAST)

        time.sleep(2)
        # If the node has exited, it is started again, as a supervisor would start it.
        cluster.up()
        assert post(api, "scans", [scan(1, time.time() + 1)])["accepted"] == 1
        within(20, lambda: tabled(api) == 2)
        found = {"tabled": tabled(api), "windows": len(windows(api, job, 2, 10)[0])}
        assert found == {"tabled": 2, "windows": 2}, f"{found}; /readyz: {api.text('GET', '/readyz')}"


@pytest.mark.parametrize("store", ["unmounted", "control"])
def test_a_node_whose_shared_store_is_not_mounted_loses_no_acknowledged_record(tmp_path, store):
    """One node comes back from a reboot before its shared folder is mounted, so its `--store` is an empty local folder.
    It must refuse to start, or at least must not move records from the log to where no other node can see them."""
    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "mnt") as nodes:
        api, _ = nodes.start("a"), nodes.start("b")
        create(api, partitions=2)
        deliver(api, [scan(0, time.time())], "0")
        assert within(30, lambda: tabled(api) == 1)

        nodes.stop("b")
        # In a mount namespace of its own, the same path leads to an empty folder.
        (local := tmp_path / "local_disk").mkdir()
        seen = local if store == "unmounted" else tmp_path / "mnt"
        mount = f'mount --bind "{seen}" "{tmp_path}/mnt" && exec "$@"'
        nodes.start(
            "b", wrapper=["unshare", "--mount", *["--map-root-user"] * (os.geteuid() > 0), "sh", "-c", mount, "-"]
        )
        for number in range(1, 40):
            deliver(api, [scan(number, time.time())], str(number))
            time.sleep(0.05)
        within(30, lambda: tabled(api) == 40 and not list(tmp_path.glob("shared/log/*/*/messages/*")))
        nodes.stop("b")
        nodes.start("b")

        within(20, lambda: tabled(api) == 40)
        in_log = len(list(tmp_path.glob("shared/log/*/*/messages/*")))
        assert answer(api, "SELECT count(*) AS n FROM scans") == [{"n": 40}], f"the log holds {in_log} batches"


def test_a_store_that_is_unmounted_under_a_running_node_takes_no_record_and_ends_no_query(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api, store = cluster.api, cluster.store_folder.parent
        create(api, "1s", partitions=1)
        job = api.submit(PER_SECOND)
        deliver(api, [scan(0, time.time() + 30)], "0")
        assert within(60, lambda: tabled(api) == 1)

        mounted = store.rename(tmp_path / "elsewhere")
        store.mkdir()
        post(api, "scans", [scan(1, time.time() + 30)])
        assert not within(5, lambda: tabled(api) == 2), "the table took a file that only this node can see"
        shutil.rmtree(store)
        mounted.rename(store)

        assert within(60, lambda: tabled(api) == 2)
        assert answer(api, "SELECT count(*) AS n FROM scans") == [{"n": 2}]
        assert api.json("GET", f"/v1/jobs/{job}")["state"] == "running"


@pytest.mark.parametrize("when", ["between_heartbeats", "in_a_heartbeat", "in_two_heartbeats"])
def test_an_old_copy_of_the_store_that_is_mounted_under_a_running_node_takes_no_record(tmp_path, when):
    """`in_a_heartbeat` stands in for a heartbeat that checks the real store, and then writes to the copy. For
    `in_two_heartbeats`, folders block every other marker, so the last two counts have not been seen marked."""
    with Nodes(tmp_path) as nodes:
        api, store = nodes.start("a"), tmp_path / "shared" / "store"
        create(api, partitions=1)
        nodes.stop("a")
        backup = shutil.copytree(store, tmp_path / "backup")

        def last_heartbeat(folder: Path) -> int:
            markers = (it for it in folder.glob("*/heartbeats/*") if it.name.isdigit() and not it.is_dir())
            return max([0, *(int(it.name) for it in markers)])

        if when == "in_two_heartbeats":
            for count in range(last_heartbeat(backup) + 1, 1000, 2):
                (next(store.glob("cluster-*")) / "heartbeats" / f"{count:020}").mkdir(parents=True)
        api, node = nodes.start("a"), nodes.running["a"]

        def freeze_between_heartbeats() -> Path | None:
            """The last heartbeat's marker. The next heartbeat begins at least a second after that was written."""
            freeze(node.pid)
            marker = next(store.glob(f"*/heartbeats/{last_heartbeat(store):020}"))
            if time.time() - marker.stat().st_ctime < 0.9:
                return marker
            return node.send_signal(signal.SIGCONT)

        wait_until(lambda: last_heartbeat(store) > last_heartbeat(backup) + 2, "the backup is old")
        marker = wait_until(freeze_between_heartbeats, "no heartbeat is under way")
        mounted = store.rename(tmp_path / "elsewhere")
        backup.rename(store)
        if when != "between_heartbeats":
            marker.parent.mkdir(exist_ok=True)
            marker.touch()
        if when == "in_two_heartbeats":
            marker.with_name(f"{int(marker.name) - 1:020}").touch()
        node.send_signal(signal.SIGCONT)
        post(api, "scans", [scan(0, time.time() - 3600), scan(1, time.time())])
        wait_until(
            lambda: tabled(api) or "gone back in time" in (tmp_path / "a.log").read_text(), "a commit has been tried"
        )
        assert tabled(api) == 0, "the copy took records"
        store.rename(backup)
        mounted.rename(store)

        assert within(60, lambda: tabled(api) == 2)
        assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": 0}, {"id": 1}]


@pytest.mark.parametrize(
    "is_swapped",
    [True, pytest.param(False, id="control")],
)
def test_a_stream_goes_on_once_the_real_store_is_back_in_place_of_an_old_copy(tmp_path, is_swapped):
    """The sequencer's node dies while the copy is mounted. The copy lacks a page that its successor needs."""
    with Nodes(tmp_path) as nodes:
        api, store, backup = nodes.start("a"), tmp_path / "shared" / "store", tmp_path / "backup"
        create(api, partitions=1)
        nodes.stop("a")
        shutil.copytree(store, backup)
        apis, sent = {name: nodes.start(name) for name in "ab"}, 0
        api = apis["a"]
        while not list(store.glob("*/streams/*/decisions/0/*1")):
            deliver(api, [scan(sent, time.time())], str(sent))
            sent += 1
        wait_until(lambda: tabled(api) == sent, "the table has every record")
        first = wait_until(lambda: status(api)["partitions"][0]["sequencer"], "the partition has a sequencer")
        (successor,) = apis.keys() - {first}
        api = apis[successor]
        freeze(nodes.running[first].pid)
        if is_swapped:
            store.rename(tmp_path / "elsewhere")
            backup.rename(store)
        nodes.running[first].kill()
        within(15, lambda: status(api)["partitions"][0]["sequencer"] == successor)
        time.sleep(1)
        if is_swapped:
            store.rename(backup)
            (tmp_path / "elsewhere").rename(store)

        deliver(api, [scan(sent, time.time())], str(sent))
        assert within(60, lambda: tabled(api) == sent + 1)


def test_no_node_starts_on_an_old_copy_of_the_shared_store_until_it_is_told_to(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        store = cluster.store_folder
        cluster.down()
        backup = shutil.copytree(store, tmp_path / "backup")
        cluster.up()
        time.sleep(2)
        cluster.down()
        shutil.rmtree(store)
        backup.rename(store)

        refusal = cluster.firstlight.fail("cluster", "up", dir=cluster.folder)
        assert "the shared store has gone back in time" in refusal
        Path(re.search(r"create the empty file (\S+)", refusal)[1]).touch()
        cluster.up()


@pytest.mark.parametrize("outage_s", [30, pytest.param(2, id="control")])
def test_a_streams_table_carries_on_after_a_long_outage(tmp_path, monkeypatch, outage_s):
    """Each retry of a table writer makes its manifest longer, until etcd refuses it for good. Records must reach the
    table once the outage is over. etcd's limit is lowered from 1.5 MiB to 10 KiB, so that this takes seconds."""
    monkeypatch.setenv("ETCD_MAX_REQUEST_BYTES", str(10 << 10))
    with running_cluster(Firstlight(), tmp_path, store="etcd", nodes=1, **SMALL) as cluster:
        api = cluster.api
        create(api, partitions=1)
        with away(next(cluster.store_folder.glob("streams/*/table"))):
            deliver(api, [scan(0, time.time())], "0")
            assert within(20, lambda: sum(status(api)["records"].values()) == 1)
            kill(cluster.nodes[0].pid)
        with away(next(cluster.folder.glob("shared/log/*"))):
            cluster.up()
            time.sleep(outage_s)
        cluster.down()
        cluster.up()
        deliver(api, [scan(1, time.time())], "1")
        within(15, lambda: tabled(api) == 2)
        assert answer(api, "SELECT count(*) AS n FROM scans") == [{"n": 2}], f"warnings: {status(api)['warnings']}"


def test_a_streams_table_carries_on_after_days_in_which_no_file_could_be_deleted(tmp_path, monkeypatch):
    """The test stands in for those days: it fills the manifest with files that await deletion, to what etcd takes."""
    limit = 400 << 10
    monkeypatch.setenv("ETCD_MAX_REQUEST_BYTES", str(limit))
    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        create(nodes.start("a"), partitions=1)
        key = wait_until(lambda: next((it for it in etcd.stored_keys() if "manifests/" in it), None), "it is claimed")
        nodes.stop("a")

        def varint(number: int) -> bytes:
            return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)

        def put(padding: int) -> bool:
            """In postcard, a manifest with no records, and 15,000 files that have just been merged away."""
            names = [b"0-%d-0.parquet" % (n % 100) for n in range(14_999)] + [b"x" * padding]
            retired = b"".join(b"\0" + varint(len(name)) + name + varint(2 * now_us) for name in names)
            value = base64.b64encode(before_retired + varint(len(names)) + retired).decode()
            with suppress(RefusedError):
                return bool(gateway.json("POST", "/v3/kv/put", request | {"value": value}))
            return False

        gateway, request = Api(etcd.members[0].url, None), {"key": base64.b64encode(key.encode()).decode()}
        stored = base64.b64decode(gateway.json("POST", "/v3/kv/range", request)["kvs"][0]["value"])
        # Before the first name come the list's length, a table and the name's length.
        before_retired, now_us = stored[: re.search(rb"0-\d+-\d+\.parquet", stored).start() - 3], time.time_ns() // 1000
        assert put(bisect.bisect(range(limit), False, key=lambda padding: not put(padding)) - 1)

        api = nodes.start("a")
        deliver(api, [scan(0, time.time() + 30)], "0")
        assert within(60, lambda: tabled(api) == 1)


@pytest.mark.parametrize("backup", ["restored_from_tar", "moved", "control"])
def test_a_large_stream_survives_a_backup_or_a_move_of_its_stopped_cluster(tmp_path, backup):
    """A stopped cluster's folder is restored from a tar file, or is renamed. A stream of a few hundred megabytes must
    still be readable, as a small one is."""
    cluster = Cluster(Firstlight(), tmp_path / "cluster", nodes=1, threads=2, memory="1GiB")
    try:
        cluster.up()
        api, sent = cluster.api, 0
        create(api, partitions=1)
        while sent < 400_000 and not list(cluster.store_folder.glob("streams/*/table/*.index")):
            noise = [base64.b64encode(os.urandom(1500)).decode() for _ in range(4000)]
            deliver(api, [scan(0, time.time()) | {"depot": text} for text in noise], str(sent))
            sent += len(noise)
        assert within(60, lambda: tabled(api) == sent)
        counting = "SELECT count(*) AS n FROM scans WHERE id = 0"
        assert answer(api, counting) == [{"n": sent}]
        cluster.down()

        if backup == "moved":
            cluster.folder = cluster.folder.rename(tmp_path / "moved")
        elif backup == "restored_from_tar":
            shutil.rmtree(cluster.nodes[0].dir)
            subprocess.run(
                "tar cf backup.tar cluster && rm -r cluster && tar xf backup.tar", shell=True, cwd=tmp_path, check=True
            )
        cluster.up()
        assert answer(api, counting) == [{"n": sent}]
    finally:
        cluster.down()
        shutil.rmtree(tmp_path)


def test_a_restore_of_etcd_that_loses_under_a_second_does_not_change_a_published_window(tmp_path):
    """A window is published just after etcd's backup, and the node dies before its next heartbeat. On the restored
    etcd the node must refuse to start, or must show the same window."""
    with (
        running_etcd(tmp_path / "etcd") as etcd,
        running_cluster(Firstlight(), tmp_path, nodes=1, etcd=etcd.endpoints, **SMALL) as cluster,
    ):
        api = cluster.api
        create(api, "0s", partitions=1, idle="0s")
        job = api.submit(PER_SECOND.replace("1 second", "100 milliseconds"))

        def wait_for_a_heartbeat() -> None:
            def last() -> str:
                return max(file.name for file in cluster.store_folder.glob("heartbeats/*") if file.name.isdigit())

            before = last()
            wait_until(lambda: last() > before, "there is a heartbeat")

        time.sleep(2)
        wait_for_a_heartbeat()
        time.sleep(0.6)
        at_s = time.time() + 0.05
        post(api, "scans", [scan(0, at_s)])
        wait_for_a_heartbeat()
        etcd.control("snapshot", "save", tmp_path / "backup")
        published, _ = windows(api, job, 1)
        post(api, "scans", [scan(1, at_s)])
        kill(cluster.nodes[0].pid)

        etcd.restore(tmp_path / "backup")
        if cluster.firstlight.attempt("cluster", "up", dir=cluster.folder).returncode == 0:
            assert windows(api, job, 1)[0] == published


def test_a_node_that_spells_the_store_otherwise_founds_no_second_cluster(tmp_path):
    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "mnt") as nodes:
        assert nodes.start("a")
        (tmp_path / "alias").symlink_to("mnt")
        nodes.options["store"] = tmp_path / "alias"
        assert nodes.start("b") is None
        assert f"call the store {tmp_path}/mnt" in (tmp_path / "b.log").read_text()


def test_a_sender_whose_batch_does_not_fit_on_the_logs_disk_is_not_taken_to_be_silent(tmp_path):
    run_in_sandbox(on_a_log_with_little_room, tmp_path, "")


def on_a_log_with_little_room(folder: Path, _case: str) -> None:
    disk = sandbox.mount_disk(folder / "disk", 2)
    (folder / "cluster" / "shared").mkdir(parents=True)
    (folder / "cluster" / "shared" / "log").symlink_to(disk)
    (disk / "ballast").write_bytes(bytes(1900 << 10))
    with running_cluster(Firstlight(), folder, nodes=1, **SMALL) as cluster:
        api, old_s = cluster.api, time.time() - 7200
        create(api, partitions=1, idle="10s")
        large = [scan(1, old_s + 1) | {"depot": base64.b64encode(os.urandom(400 << 10)).decode()}]
        deliver(api, [scan(0, old_s)], "0")
        for _ in range(15):
            with pytest.raises(RefusedError):
                post(api, "scans", large, "1")
            time.sleep(1)
        (disk / "ballast").unlink()
        deliver(api, large, "1")
        assert within(60, lambda: tabled(api) == 2)
        assert status(api)["records"]["late"] == 0
