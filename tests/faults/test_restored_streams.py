"""A restore of both stores hides neither a stream, nor a column, nor a window's number from after the backup."""

import json
import re
from contextlib import ExitStack
from pathlib import Path

import pytest
from confluent_kafka import TopicPartition

from faults.test_recovery_steps import (
    FIRST_IDS,
    accept_the_loss_and_resume,
    back_up_both_stores,
    is_refused_at_the_start,
    restore_both_stores,
    send_seconds,
    wait_for_trim,
)
from support.binary import Firstlight
from support.bugs import known_bug
from support.cluster import running_cluster
from support.files import SMALL
from support.kafka import running_kafka
from support.machines import away
from support.operating import LONG_AGO, copy
from support.processes import kill, wait_until
from support.scans import answer, create, deliver, status, tabled, windows
from support.streams import scan


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.mark.parametrize("log", ["embedded", "kafka"])
def test_no_node_starts_on_stores_that_lack_a_newer_stream(tmp_path, log):
    with ExitStack() as stack:
        options = dict(SMALL)
        if log == "kafka":
            options["kafka"] = stack.enter_context(running_kafka(tmp_path / "kafka", size=1, controllers=1)).addresses
        cluster = stack.enter_context(running_cluster(Firstlight(), tmp_path, nodes=1, **options))
        back_up_both_stores(cluster, tmp_path / "backup")
        create(cluster.api, "1s", partitions=1)
        send_seconds(cluster.api, range(2), 0)
        restore_both_stores(cluster, tmp_path / "backup")
        refusal = cluster.firstlight.fail("cluster", "up", dir=cluster.folder)
        assert "The stream scans was created after the backup" in refusal
        Path(re.findall(r"create the empty file (\S+-[0-9a-f]{16})\b", refusal)[-1]).touch()
        assert not is_refused_at_the_start(cluster)


def test_a_column_that_was_added_after_the_backup_comes_back_with_its_values(cluster, tmp_path):
    create(cluster.api, "1s", partitions=1)
    back_up_both_stores(cluster, tmp_path / "backup")
    columns = '"Bay No" INTEGER, price DECIMAL(9,2), tags VARCHAR[], box STRUCT(w DOUBLE), due TIMESTAMP'
    cluster.run("stream", "alter", "scans", add_columns=columns)
    altered = status(cluster.api)["columns"]
    # Without a checkpoint, the log is not trimmed.
    (folder,) = cluster.store_folder.glob("streams/*")
    (folder / "checkpoints").mkdir(exist_ok=True)
    with away(folder / "checkpoints"):
        deliver(cluster.api, [scan(1, LONG_AGO) | {"Bay No": 7}], "1")
        kill(cluster.nodes[0].pid)
    for part in ("metadata", "store"):
        (cluster.folder / "shared" / part).rename(tmp_path / f"newer {part}")
        copy(tmp_path / "backup" / part, cluster.folder / "shared" / part)
    cluster.up()
    wait_until(lambda: tabled(cluster.api) == 1, "the record is in the table")
    assert answer(cluster.api, 'SELECT "Bay No" AS bay FROM scans') == [{"bay": 7}]
    assert status(cluster.api)["columns"] == altered


@pytest.mark.parametrize("log", ["answering", "silent"])
def test_a_name_that_is_newer_than_the_backup_uses_no_number_twice(cluster, tmp_path, log):
    create(cluster.api, "1s", partitions=1)
    back_up_both_stores(cluster, tmp_path / "backup")
    cluster.api.submit(FIRST_IDS, name="busy", since="start")
    send_seconds(cluster.api, range(5), 0)
    last = windows(cluster.api, "busy", 3)[0][-1]["seq"]
    wait_for_trim(cluster)
    restore_both_stores(cluster, tmp_path / "backup")
    if log == "silent":
        with away(cluster.folder / "shared" / "log"):
            cluster.up()
        wait_until(lambda: status(cluster.api)["partitions"][0]["halted"], "the stream has halted")
        cluster.run("stream", "resume", "scans")
    else:
        accept_the_loss_and_resume(cluster)
    send_seconds(cluster.api, range(10, 15), 100)
    job = cluster.api.submit(FIRST_IDS, name="busy")
    send_seconds(cluster.api, range(15, 25), 100)
    (window,), _ = windows(cluster.api, job, 1)
    assert window["seq"] > last, f"the number {window['seq']} was used before"


@known_bug("windows-numbers-reused-over-an-expired-topic", match="was used before")
def test_a_topic_that_has_expired_since_the_backup_stops_its_stream_and_no_number_is_used_twice(tmp_path):
    def produce(seconds: range) -> None:
        producer = kafka.producer()
        for second in seconds:
            producer.produce("theirs", json.dumps(scan(second, LONG_AGO + second)))
        assert producer.flush() == 0

    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        running_cluster(Firstlight(), tmp_path, nodes=1, kafka=kafka.addresses, **SMALL) as cluster,
    ):
        kafka.create_topic("theirs", partitions=1, replicas=1)
        create(cluster.api, "1s", topic="theirs")
        produce(range(3))
        wait_until(lambda: tabled(cluster.api) == 3, "the topic has been read")
        back_up_both_stores(cluster, tmp_path / "backup")
        cluster.api.submit(FIRST_IDS, name="busy", since="start")
        produce(range(3, 8))
        last = windows(cluster.api, "busy", 5)[0][-1]["seq"]
        restore_both_stores(cluster, tmp_path / "backup")
        admin = kafka.admin()
        for deletion in admin.delete_records([TopicPartition("theirs", 0, 8)]).values():
            deletion.result()
        cluster.up()
        wait_until(lambda: status(cluster.api)["partitions"][0]["halted"], "the stream has halted")
        cluster.run("stream", "resume", "scans")
        job = cluster.api.submit(FIRST_IDS, name="busy")
        produce(range(10, 25))
        (window,), _ = windows(cluster.api, job, 1)
        assert window["seq"] > last, f"the number {window['seq']} was used before"


def test_a_stream_whose_own_topic_is_gone_says_so(tmp_path):
    """So it is after a restore from before its drop."""
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        running_cluster(Firstlight(), tmp_path, nodes=1, kafka=kafka.addresses, **SMALL) as cluster,
    ):
        create(cluster.api, "1s", partitions=1)
        topic, admin = f"firstlight.scans.{status(cluster.api)['id']}", kafka.admin()
        cluster.down()
        admin.delete_topics([topic])[topic].result()
        cluster.up()
        wait_until(lambda: "has been deleted" in str(status(cluster.api)["warnings"]), "the stream warns of it")
