"""Sinks that write to a topic of a real Kafka."""

import json
import os
import signal

import pytest
from confluent_kafka.admin import AdminClient

from support import scans
from support.api import RefusedError
from support.etcd import running_etcd
from support.kafka import read_topic, running_kafka
from support.live_stream import SECONDS, record, send, stream
from support.processes import freeze, kill, wait_until
from support.refusable import trigger

FIRST_S = 1_000_000_000
COUNT = f"SELECT count(*) AS n FROM {SECONDS}"


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    with running_kafka(tmp_path_factory.mktemp("kafka"), size=1, controllers=1) as kafka:
        yield kafka


def create(cluster, kafka, topic: str, query: str) -> dict:
    kafka.create_topic(topic, 2, replicas=1)
    cluster.run("sink", "allow", topic=topic)
    cluster.run("sink", "create", "out", query=query, topic=topic)
    return cluster.api.json("GET", "/v1/sinks/out")


def await_delivered(api, seq: int) -> None:
    wait_until(lambda: api.json("GET", "/v1/sinks/out")["delivered"] >= seq, f"window {seq} is delivered")


def committed(kafka, topic: str, count: int) -> list[tuple[str, dict]]:
    """A commit is acknowledged a moment before readers see it."""
    wait_until(lambda: len(read_topic(kafka.addresses, topic)) >= count, "readers see the last transaction")
    return [(key, json.loads(value)) for key, value in read_topic(kafka.addresses, topic)]


def send_seconds(api, seconds: range) -> None:
    """Closes all the windows before the last few of `seconds`."""
    for second in seconds:
        body = json.dumps(record(FIRST_S + second)).encode()
        wait_until(lambda body=body, second=second: is_taken(api, body, str(second)), "the record is taken")


def is_taken(api, body: bytes, key: str) -> bool:
    try:
        return api.json("POST", "/v1/streams/s/records", body, {"Idempotency-Key": key})["accepted"] == 1
    except RefusedError as refusal:
        if refusal.status != 503:
            raise
        return False


def test_each_window_is_committed_once_whatever_becomes_of_the_sender(tmp_path, kafka):
    options = {"nodes": 3, "threads": 1, "kafka": kafka.addresses}
    with stream(tmp_path, "1s", options, partitions=1) as cluster:
        cluster.api.submit(COUNT, name="counts", since="start")
        sink = create(cluster, kafka, "counts", "counts")
        sender, other, _ = sorted(cluster.nodes, key=lambda node: node.id != sink["node"])
        send_seconds(other.api, range(8))
        await_delivered(other.api, 4)

        # A frozen sender wakes with its session, behind the one that replaced it.
        freeze(sender.pid)
        send_seconds(other.api, range(8, 16))
        await_delivered(other.api, 12)
        os.kill(sender.pid, signal.SIGCONT)
        send_seconds(other.api, range(16, 24))
        await_delivered(other.api, 20)

        kill(sender.pid)
        send_seconds(other.api, range(24, 32))
        await_delivered(other.api, 28)
        published, _ = scans.windows(other.api, "counts", 28)
        found = committed(kafka, "counts", 28)
        assert found[:28] == [(f"{it['job']}-{it['seq']}", it) for it in published]
        assert [window["seq"] for _, window in found] == list(range(1, len(found) + 1))


def test_a_commit_that_the_cursor_missed_is_not_made_again(tmp_path, kafka):
    """Putting the cursor back leaves what a crash between the commit and the cursor's write would."""
    with running_etcd(tmp_path / "etcd") as etcd:
        options = {"nodes": 1, "kafka": kafka.addresses, "etcd": etcd.endpoints}
        with stream(tmp_path, "1s", options, partitions=1) as cluster:
            cluster.api.submit(COUNT, name="counts", since="start")
            create(cluster, kafka, "missed", "counts")
            (key,) = (key.encode() for key in etcd.stored_keys() if "/sink_cursors/" in key)
            at_the_start = etcd.entries()[key]
            send_seconds(cluster.api, range(8))
            await_delivered(cluster.api, 4)
            kill(cluster.nodes[0].pid)
            etcd.put({key: at_the_start})
            cluster.up()
            send_seconds(cluster.api, range(8, 16))
            await_delivered(cluster.api, 12)
            found = committed(kafka, "missed", 12)
            assert [window["seq"] for _, window in found] == list(range(1, len(found) + 1))


def test_a_large_window_is_several_messages_and_a_missing_topic_is_refused(tmp_path, kafka):
    with stream(tmp_path, "1s", {"nodes": 1, "kafka": kafka.addresses}, partitions=1, idle="1s") as cluster:
        send(cluster, *(record(FIRST_S, id, "x" * 1000) for id in range(3000)))
        job = cluster.api.submit(f"SELECT id, code FROM {SECONDS} ORDER BY id", since="start")
        cluster.run("sink", "allow", topic="*")
        assert "shows no topic absent" in cluster.fail("sink", "create", "out", query=job, topic="absent")
        assert "not for sinks" in cluster.fail("sink", "create", "out", query=job, topic="firstlight.s.1")
        create(cluster, kafka, "large", job)
        await_delivered(cluster.api, 1)
        found = committed(kafka, "large", 6)
        assert [(key, it["part"], it["parts"]) for key, it in found] == [
            (f"{job}-1-{part}", part, 6) for part in range(1, 7)
        ]
        assert [row["id"] for _, it in found for row in it["rows"]] == list(range(3000))


@trigger("offset-forgotten")
def test_no_window_is_committed_twice_though_kafka_forgets_the_offset(tmp_path, kafka, triggered):
    """The cursor is put back as by a crash after a commit. Deleting the group stands for a week's wait."""
    topic = f"forgotten-{triggered}"
    with running_etcd(tmp_path / "etcd") as etcd:
        options = {"nodes": 1, "kafka": kafka.addresses, "etcd": etcd.endpoints}
        with stream(tmp_path, "1s", options, partitions=1) as cluster:
            cluster.api.submit(COUNT, name="counts", since="start")
            create(cluster, kafka, topic, "counts")
            (key,) = (key.encode() for key in etcd.stored_keys() if "/sink_cursors/" in key)
            at_the_start = etcd.entries()[key]
            send_seconds(cluster.api, range(8))
            # These are all the closed windows, so no transaction is open at the stop.
            await_delivered(cluster.api, 6)
            committed(kafka, topic, 6)
            cluster.down()
            etcd.put({key: at_the_start})
            admin = AdminClient({"bootstrap.servers": kafka.addresses})
            for group in admin.list_consumer_groups().result().valid if triggered else []:
                admin.delete_consumer_groups([group.group_id])[group.group_id].result()
            cluster.up()
            send_seconds(cluster.api, range(8, 16))
            await_delivered(cluster.api, 12)
            numbers = [window["seq"] for _, window in committed(kafka, topic, 12)]
            assert numbers == list(range(1, len(numbers) + 1)), f"the topic has {numbers}"
