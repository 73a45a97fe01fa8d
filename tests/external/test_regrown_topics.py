"""A broker comes back without the end of a topic, and other messages take those offsets before a node can look."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.kafka import running_kafka
from support.machines import SMALL
from support.processes import wait_until
from support.scans import answer, create, deliver, status, tabled, within
from support.streams import reply_status, scan


@pytest.fixture
def kafka(tmp_path):
    with running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka:
        yield kafka


@pytest.fixture
def cluster(tmp_path, kafka):
    with running_cluster(Firstlight(), tmp_path, nodes=2, kafka=kafka.addresses, **SMALL) as cluster:
        yield cluster


def has_stopped(api) -> bool:
    return "stream has stopped" in str(status(api)["warnings"])


def test_running_nodes_notice_and_lose_no_batch_that_has_no_key(kafka, cluster):
    api, (broker,) = cluster.api, kafka.brokers
    create(api, partitions=1)
    deliver(api, [scan(0, time.time())], "0")
    (segment,) = (broker.folder / "data").glob("firstlight.scans.*/*.log")
    surviving_bytes = segment.stat().st_size
    deliver(api, [scan(1, time.time())], "1")
    wait_until(lambda: tabled(api) == 2, "the table has every record")
    broker.kill()
    os.truncate(segment, surviving_bytes)
    with ThreadPoolExecutor(20) as senders:
        replies = {it: senders.submit(reply_status, api, "scans", [scan(it, time.time())], None) for it in range(2, 22)}
        broker.start()
    acknowledged = {0, 1, 99} | {number for number, reply in replies.items() if reply.result() == 200}
    assert within(60, lambda: has_stopped(api))
    cluster.run("stream", "resume", "scans")
    deliver(api, [scan(99, time.time())], "99")
    assert within(60, lambda: acknowledged <= {it["id"] for it in answer(api, "SELECT id FROM scans")})


def test_new_messages_with_the_same_counts_and_times_are_not_taken_for_the_old(kafka, cluster):
    def produce(numbers: range) -> None:
        producer = kafka.producer(enable_idempotence=False)
        for number in numbers:
            producer.produce("theirs", json.dumps(scan(number, 1e9)))
        assert producer.flush() == 0

    api, (broker,) = cluster.api, kafka.brokers
    kafka.create_topic("theirs", partitions=1, replicas=1)
    produce(range(100))
    create(api, topic="theirs")
    wait_until(lambda: tabled(api) == 100, "the topic has been read")
    cluster.down()
    broker.kill()
    os.truncate(next((broker.folder / "data" / "theirs-0").glob("*.log")), 0)
    broker.start()
    wait_until(kafka.is_whole, "Kafka is up again")
    produce(range(100, 300))
    cluster.up()
    wait_until(lambda: has_stopped(api) or tabled(api) > 100, "the topic is read again")
    assert has_stopped(api)
