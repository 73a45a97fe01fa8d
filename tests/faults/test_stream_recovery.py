"""After the metadata store is lost, a new cluster takes over each stream with every acknowledged record once."""

import base64
import os
import shutil
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from support import streams
from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.etcd import Etcd, running_etcd
from support.kafka import running_kafka
from support.machines import SMALL, away
from support.processes import kill, wait_until
from support.scans import PER_SECOND, answer, create, deliver, status, windows
from support.streams import assert_tables_hold, reply_status, scan, wait_for_records

IDS = "SELECT id FROM scans ORDER BY id"


def start_anew(cluster: Cluster, etcd: Etcd | None = None) -> Path:
    """Follows the guide, with the nodes already dead. Returns the stream's folder in the new cluster."""
    old_store = cluster.store_folder
    if etcd:
        etcd.control("del", "--prefix", "")
    else:
        shutil.rmtree(cluster.folder / "shared" / "metadata")
    cluster.up()
    (new_store,) = set(old_store.parent.glob("cluster-*")) - {old_store}
    (folder,) = (old_store / "streams").rename(new_store / "streams").iterdir()
    shutil.rmtree(old_store)
    return folder


def test_a_streams_records_can_be_salvaged_once_each_after_etcd_is_lost(tmp_path):
    """The last record is only in the log."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        create(cluster.api, partitions=1)
        deliver(cluster.api, [scan(0, time.time())], "0")
        wait_for_records(cluster, "scans", 1)
        with away(next(cluster.store_folder.glob("streams/*/table"))):
            deliver(cluster.api, [scan(1, time.time())], "1")
            kill(cluster.nodes[0].pid)
        folder = start_anew(cluster)
        for _ in range(2):
            cluster.run("stream", "recover", "scans", folder.name)
        wait_for_records(cluster, "scans", 2)
        assert answer(cluster.api, IDS) == [{"id": 0}, {"id": 1}]


def test_a_recovered_stream_keeps_its_alterations_and_knows_what_has_expired(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        create(cluster.api, "1s", partitions=1, idle="1s", retention="1s")
        deliver(cluster.api, [scan(0, time.time())], "0")
        wait_for_records(cluster, "scans", 1)
        wait_until(lambda: answer(cluster.api, IDS) == [], "the record has expired")
        cluster.run("stream", "alter", "scans", retention="off", add_columns="bay INTEGER")
        deliver(cluster.api, [scan(1, time.time() + 2) | {"bay": 7}], "1")
        wait_until(lambda: not list(cluster.folder.glob("shared/log/*/0/messages/*")), "the log is trimmed")
        kill(cluster.nodes[0].pid)
        cluster.run("stream", "recover", "scans", start_anew(cluster).name)
        assert status(cluster.api)["definition"]["retention"] is None
        job = cluster.api.submit("SELECT id, bay FROM TUMBLE(scans, scan_time, INTERVAL '1 second')", since="start")
        published, error = windows(cluster.api, job, 1, 60)
        assert ([it["rows"] for it in published], error) == ([[{"id": 1, "bay": 7}]], None)


@pytest.mark.parametrize("log", ["embedded", "kafka"])
def test_a_recovery_loses_and_repeats_nothing_amid_merges_trims_and_crashes(tmp_path, log):
    with ExitStack() as stack:
        etcd = stack.enter_context(running_etcd(tmp_path / "etcd"))
        kafka = stack.enter_context(running_kafka(tmp_path / "kafka")) if log == "kafka" else None
        options = {"nodes": 2, "etcd": etcd.endpoints, "kafka": kafka and kafka.addresses} | SMALL
        cluster = stack.enter_context(running_cluster(Firstlight(), tmp_path, **options))
        create(cluster.api, partitions=2)

        def wait_for_checkpoints(serial: int) -> None:
            def is_past(partition: int) -> bool:
                names = cluster.store_folder.glob(f"streams/*/checkpoints/{partition}/*")
                return any(it.name.isdigit() and int(it.name) >= serial for it in names)

            wait_until(lambda: is_past(0) and is_past(1), "both partitions have a checkpoint")

        with streams.sending(cluster, "scans", 2) as sent:
            wait_for_checkpoints(1)
            kill(cluster.nodes[1].pid)
            cluster.up()
            # By then each partition has committed eight files, and merged them.
            wait_for_checkpoints(16)
            time.sleep(3)
        for node in cluster.nodes:
            kill(node.pid)

        folder = start_anew(cluster, etcd)
        cluster.run("stream", "recover", "scans", folder.name)
        kill(cluster.nodes[1].pid)
        cluster.up()
        sent.scans.append(last := scan(-1, time.time()))
        deliver(cluster.api, [last], "after")
        assert_tables_hold(cluster, "scans", sent)

        job = cluster.api.submit(PER_SECOND, since="start")
        (first,), _ = windows(cluster.api, job, 1, 60)
        within_it = f"scan_time >= TIMESTAMPTZ '{first['start']}' AND scan_time < TIMESTAMPTZ '{first['end']}'"
        counting = f"SELECT count(*) AS n FROM scans WHERE _timing = 'on_time' AND {within_it}"
        assert first["rows"] == answer(cluster.api, counting)


def test_a_recovery_needs_the_whole_folder_and_keeps_the_keys_of_trimmed_batches(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        create(cluster.api, "1h", partitions=1)
        batches = {str(number): [scan(number, time.time())] for number in range(70)}
        for key, batch in batches.items():
            deliver(cluster.api, batch, key)
            wait_until(lambda key=key: status(cluster.api)["records"]["on_time"] > int(key), "the batch is decided")
        wait_until(lambda: not list(cluster.folder.glob("shared/log/*/0/messages/*")), "the log is trimmed")
        deliver(cluster.api, batches["0"], "0")
        kill(cluster.nodes[0].pid)

        folder = start_anew(cluster)
        assert "other.definition" in cluster.fail("stream", "recover", "other", folder.name)
        for part in ("checkpoints", "decisions", "table"):
            aside = (folder / part).rename(tmp_path / part)
            assert f"there is no {folder / part}" in cluster.fail("stream", "recover", "scans", folder.name)
            aside.rename(folder / part)
        create(cluster.api)
        assert "another stream has the name" in cluster.fail("stream", "recover", "scans", folder.name)
        cluster.run("stream", "drop", "scans")
        cluster.run("stream", "recover", "scans", folder.name)

        for key, batch in batches.items():
            deliver(cluster.api, batch, key)
        assert reply_status(cluster.api, "scans", batches["1"], "0") == 409
        deliver(cluster.api, [scan(70, time.time())], "70")
        wait_for_records(cluster, "scans", 71)
        assert answer(cluster.api, IDS) == [{"id": number} for number in range(71)]

        cluster.run("stream", "drop", "scans")
        assert "has been dropped" in cluster.fail("stream", "recover", "scans", folder.name)


def test_a_large_stream_is_recovered_with_the_files_that_its_indexes_name(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        create(cluster.api, partitions=1)
        sent = 0
        while sent < 400_000 and not list(cluster.store_folder.glob("streams/*/table/*.index")):
            noise = [base64.b64encode(os.urandom(1500)).decode() for _ in range(2000)]
            deliver(cluster.api, [scan(0, time.time()) | {"depot": text} for text in noise], str(sent))
            sent += len(noise)
        wait_until(lambda: not list(cluster.folder.glob("shared/log/*/0/messages/*")), "the log is trimmed")
        kill(cluster.nodes[0].pid)

        folder = start_anew(cluster)
        # A name is PARTITION-SERIAL-EPOCH, so these files were written before the first index.
        indexed = min(int(it.name.split("-")[1]) for it in folder.glob("table/*.index"))
        files = [it for it in folder.glob("table/0-*.parquet") if int(it.name.split("-")[1]) < indexed]
        aside = [file.rename(tmp_path / file.name) for file in files]
        assert f"there is no {folder}/table/0-" in cluster.fail("stream", "recover", "scans", folder.name)
        for file in aside:
            shutil.copy(file, folder / "table")
        cluster.run("stream", "recover", "scans", folder.name)
        assert answer(cluster.api, "SELECT count(*) AS n FROM scans WHERE depot > ''") == [{"n": sent}]
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("new_windows", [0, 3])
def test_a_reader_that_resumes_by_name_skips_no_window_of_a_recovered_stream(tmp_path, new_windows):
    """A reader has had two windows of `busy` when the metadata is lost. It resumes once the new one has had some."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:

        def publish(count: int) -> None:
            job, now = cluster.api.submit(PER_SECOND, name="busy"), time.time()
            if count:
                deliver(cluster.api, [scan(number, now + number) for number in range(1, count + 1)], job)
                windows(cluster.api, job, count, seconds=60)

        create(cluster.api, "1s", partitions=1, idle="1s")
        publish(2)
        cluster.down()
        cluster.run("stream", "recover", "scans", start_anew(cluster).name)
        publish(new_windows)
        with (
            pytest.raises(RefusedError, match="has had only"),
            cluster.api.open("GET", "/v1/jobs/busy/events?after=2"),
        ):
            pass


def test_window_numbers_skip_at_each_recovery_and_at_no_other_time(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:

        def numbers_of_a_new_job() -> list[int]:
            job = cluster.api.submit(PER_SECOND, name="Busy", since="start")
            published, _ = windows(cluster.api, job, 600, seconds=120)
            cluster.api.cancel(job)
            return [window["seq"] for window in published]

        create(cluster.api, "1s", partitions=1, idle="1s")
        deliver(cluster.api, [scan(second, 1e9 + second) for second in range(600)], "all")
        assert numbers_of_a_new_job() == list(range(1, 601))
        kill(cluster.nodes[0].pid)
        cluster.up()
        assert numbers_of_a_new_job() == list(range(601, 1201))
        for first in (2001, 4001):
            cluster.down()
            folder = start_anew(cluster)
            for start in (first, first + 600):
                cluster.run("stream", "recover", "scans", folder.name)
                assert numbers_of_a_new_job() == list(range(start, start + 600))
