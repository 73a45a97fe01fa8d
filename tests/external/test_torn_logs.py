"""A log that loses its end and grows again loses no acknowledged record in silence."""

import json
import os
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from support import streams
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.kafka import running_kafka
from support.machines import SMALL
from support.processes import kill, wait_until
from support.scans import answer, create, deliver, status, tabled, within
from support.storage_faults import exchange, ids, send_one
from support.streams import scan


@pytest.fixture
def cluster(tmp_path) -> Iterator[Cluster]:
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


def has_stopped(api) -> bool:
    return any(it["halted"] for it in status(api)["partitions"])


def send_to_a_log_that_has_lost_its_end(cluster: Cluster, first: int) -> list[int]:
    """Starts the cluster, and sends ten batches at once, as senders that have been waiting do. Gives those
    that got 200."""
    api = cluster.api

    def is_acknowledged(number: int) -> bool:
        while True:
            with suppress(ConnectionError):
                return streams.reply_status(api, "scans", batches[number], str(number)) == 200
            time.sleep(0.005)

    batches = {number: [scan(number, time.time())] for number in range(first, first + 10)}
    with ThreadPoolExecutor(10) as senders:
        replies = senders.map(is_acknowledged, batches)
        cluster.up()
        return [number for number, is_200 in zip(batches, replies, strict=True) if is_200]


def assert_none_is_lost(cluster: Cluster, acknowledged: list[int]) -> None:
    api = cluster.api
    time.sleep(5)
    stopped = has_stopped(api)
    said = cluster.run("stream", "resume", "scans")
    deliver(api, [scan(999, time.time())], "999")
    assert within(40, lambda: 999 in ids(api))
    lost = sorted(set(acknowledged) - set(ids(api)))
    assert not lost, f"got 200 and are lost: {lost}; stopped: {stopped}; {said}; {answer(api, 'FROM scans_rejected')}"


@pytest.mark.parametrize("case", ["old_log", "control"])
def test_a_batch_that_gets_200_from_a_log_that_has_gone_back_is_not_lost(cluster, tmp_path, case):
    api, log = cluster.api, cluster.folder / "shared" / "log"
    create(api, partitions=1)
    send_one(api, 0)
    cluster.down()
    shutil.copytree(log, tmp_path / "copy")
    cluster.up()
    for number in (1, 2, 3):
        send_one(api, number)
    wait_until(lambda: tabled(api) == 4, "the table has every record")
    kill(cluster.nodes[0].pid)
    if case == "old_log":
        exchange(tmp_path / "copy", log)
    assert_none_is_lost(cluster, [0, 1, 2, 3, *send_to_a_log_that_has_lost_its_end(cluster, 10)])


@pytest.mark.parametrize("case", ["torn_segment", "control"])
def test_a_batch_that_gets_200_from_a_broker_that_has_lost_its_end_is_not_lost(tmp_path, case):
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        running_cluster(Firstlight(), tmp_path, nodes=1, kafka=kafka.addresses, **SMALL) as cluster,
    ):
        api, (broker,) = cluster.api, kafka.brokers
        create(api, partitions=1)
        for number in range(4):
            send_one(api, number)
        wait_until(lambda: tabled(api) == 4, "the table has every record")
        kill(cluster.nodes[0].pid)
        broker.kill()
        (segment,) = (broker.folder / "data").glob("firstlight.scans.*/*.log")
        if case == "torn_segment":
            os.truncate(segment, segment.stat().st_size - 1)
        broker.start()
        wait_until(kafka.is_whole, "Kafka is up again")
        assert_none_is_lost(cluster, [0, 1, 2, 3, *send_to_a_log_that_has_lost_its_end(cluster, 10)])


@pytest.mark.parametrize("policy", ["compact", "delete"], ids=["compacted", "control"])
def test_an_existing_topic_that_is_cut_short_and_grows_again_is_read_whole_or_stops(tmp_path, policy):
    def produce(numbers: range) -> None:
        producer = kafka.producer(enable_idempotence=False)
        for number in numbers:
            producer.produce("theirs", json.dumps(scan(number, time.time())), key=str(number))
        assert producer.flush() == 0

    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        running_cluster(Firstlight(), tmp_path, nodes=1, kafka=kafka.addresses, **SMALL) as cluster,
    ):
        api, (broker,) = cluster.api, kafka.brokers
        kafka.create_topic("theirs", 1, 1, {"cleanup.policy": policy})
        produce(range(100))
        (segment,) = (broker.folder / "data" / "theirs-0").glob("*.log")
        surviving_bytes = segment.stat().st_size
        produce(range(100, 200))
        create(api, topic="theirs", idle="1s")
        wait_until(lambda: tabled(api) == 200, "the topic has been read")
        cluster.down()
        broker.kill()
        os.truncate(segment, surviving_bytes)
        broker.start()
        wait_until(kafka.is_whole, "Kafka is up again")
        produce(range(200, 500))
        cluster.up()
        wait_until(lambda: has_stopped(api) or 499 in ids(api), "the topic is read again")
        assert has_stopped(api) or len(ids(api)) == 500


@pytest.mark.parametrize("case", ["torn_segment", "control"])
def test_running_nodes_lose_no_batch_when_their_broker_comes_back_without_its_end(tmp_path, case):
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        running_cluster(Firstlight(), tmp_path, nodes=2, kafka=kafka.addresses, **SMALL) as cluster,
        ThreadPoolExecutor(4) as senders,
    ):
        api, (broker,) = cluster.api, kafka.brokers
        create(api, partitions=1)
        for number in range(4):
            send_one(api, number)
        wait_until(lambda: tabled(api) == 4, "the table has every record")
        broker.kill()
        (segment,) = (broker.folder / "data").glob("firstlight.scans.*/*.log")
        if case == "torn_segment":
            os.truncate(segment, segment.stat().st_size - 1)
        replies = {
            it: senders.submit(streams.reply_status, api, "scans", [scan(it, time.time())], str(it))
            for it in range(10, 14)
        }
        broker.start()
        assert_none_is_lost(
            cluster, [0, 1, 2, 3, *(number for number, reply in replies.items() if reply.result() == 200)]
        )
