"""An existing topic that loses its end, as in an unclean election or a power cut, and then grows again."""

import json
import os
import time
from contextlib import suppress
from pathlib import Path

import pytest
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource, OffsetSpec

from support.kafka import PROPERTIES, Kafka, running_kafka
from support.machines import Nodes
from support.processes import wait_until
from support.scans import answer, create, status, tabled, within
from support.streams import scan


def test_a_topic_that_is_cut_short_and_grows_again_is_read_whole_or_stops_its_stream(tmp_path):
    def produce(numbers: range) -> None:
        producer = kafka.producer(enable_idempotence=False)
        for number in numbers:
            producer.produce("theirs", json.dumps(scan(number, time.time())))
        assert producer.flush() == 0

    def has_stopped() -> bool:
        return "stream has stopped" in str(status(api)["warnings"])

    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):
        (broker,) = kafka.brokers
        kafka.create_topic("theirs", partitions=1, replicas=1)
        produce(range(100))
        (segment,) = (broker.folder / "data" / "theirs-0").glob("*.log")
        surviving_bytes = segment.stat().st_size
        produce(range(100, 200))
        api = nodes.start("a")
        create(api, topic="theirs", idle="1s")
        wait_until(lambda: tabled(api) == 200, "the topic has been read")
        nodes.stop("a")

        broker.kill()
        os.truncate(segment, surviving_bytes)
        broker.start()
        wait_until(kafka.is_whole, "Kafka is up again")
        produce(range(200, 500))
        api = nodes.start("a")
        wait_until(lambda: has_stopped() or answer(api, "SELECT id FROM scans WHERE id = 499"), "it is read again")
        assert has_stopped() or answer(api, "SELECT count(*) AS n FROM scans") == [{"n": 500}]


def send(producer, numbers: range) -> None:
    for number in numbers:
        producer.produce("theirs", json.dumps(scan(number, time.time())), key=str(number % 10))
    assert producer.flush() == 0


def configure(kafka: Kafka, settings: dict[str, str]) -> None:
    entries = [ConfigEntry(*it, incremental_operation=AlterConfigOpType.SET) for it in settings.items()]
    admin, topic = kafka.admin(), ConfigResource("topic", "theirs", incremental_configs=entries)
    admin.incremental_alter_configs([topic])[topic].result()


def stops_before(api, number: int) -> bool:
    """Waits until the stream has stopped, or has that record."""

    def has_stopped() -> bool:
        return "stream has stopped" in str(status(api)["warnings"])

    wait_until(lambda: has_stopped() or answer(api, f"SELECT id FROM scans WHERE id = {number}"), "it is read again")
    return has_stopped()


@pytest.fixture
def read_topic(tmp_path, monkeypatch):
    """One broker and one node, whose stream has read the 100 messages of the topic's only segment."""
    alone = "transaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1\nlog.cleaner.backoff.ms=500\n"
    monkeypatch.setattr("support.kafka.PROPERTIES", PROPERTIES + alone)
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):
        kafka.create_topic("theirs", partitions=1, replicas=1)
        send(kafka.producer(enable_idempotence=False), range(100))
        api = nodes.start("a")
        create(api, topic="theirs", idle="1s")
        wait_until(lambda: tabled(api) == 100, "the topic has been read")
        (segment,) = (kafka.brokers[0].folder / "data" / "theirs-0").glob("*.log")
        yield kafka, nodes, api, segment


def compact_once(kafka: Kafka, segment: Path, newer: range) -> None:
    """Compacts `segment` under these `newer` records, and then turns compaction off."""
    whole_bytes = segment.stat().st_size
    configure(kafka, {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0.01"})

    def is_compacted() -> bool:
        send(kafka.producer(), newer)
        with suppress(FileNotFoundError):
            return segment.stat().st_size < whole_bytes / 2
        return False

    wait_until(is_compacted, "the first segment has been compacted")
    configure(kafka, {"cleanup.policy": "delete"})


def test_a_topic_that_is_no_longer_compacted_does_not_stop_its_stream(read_topic):
    kafka, nodes, _, segment = read_topic
    nodes.stop("a")
    compact_once(kafka, segment, range(100, 101))
    send(kafka.producer(), range(200, 300))
    assert not stops_before(nodes.start("a"), 299)


def test_a_stream_on_a_compacted_topic_goes_on_while_a_file_of_its_table_is_missing(read_topic):
    kafka, nodes, _, segment = read_topic
    nodes.stop("a")
    compact_once(kafka, segment, range(100, 101))
    configure(kafka, {"cleanup.policy": "compact"})
    for file in nodes.folder.glob("shared/store/*/streams/*/table/0-*.parquet"):
        file.unlink()
    api = nodes.start("a")
    assert within(20, lambda: sum(status(api)["records"].values()) > 100)


def replace_every_key(kafka: Kafka, segment: Path) -> None:
    """The new messages are in a segment that is closed before the first cleaning."""
    configure(kafka, {"segment.ms": "1"})
    send(kafka.producer(), range(100, 110))
    send(kafka.producer(), range(110, 111))
    compact_once(kafka, segment, range(110, 111))


def test_a_topic_whose_last_chunk_was_all_compacted_away_does_not_stop_its_stream(read_topic):
    kafka, nodes, _, segment = read_topic
    nodes.stop("a")
    replace_every_key(kafka, segment)
    send(kafka.producer(), range(200, 300))
    assert not stops_before(nodes.start("a"), 299)


def test_a_survivor_of_an_earlier_chunk_excuses_a_last_chunk_that_was_compacted_away(read_topic):
    kafka, nodes, api, segment = read_topic
    (producer := kafka.producer()).produce("theirs", json.dumps(scan(1000, time.time())), key="survivor")
    assert producer.flush() == 0
    wait_until(lambda: tabled(api) == 101, "the survivor has a chunk of its own")
    send(producer, range(1010, 1020))
    wait_until(lambda: tabled(api) == 111, "the last chunk has been read")
    nodes.stop("a")
    replace_every_key(kafka, segment)
    send(kafka.producer(), range(200, 300))
    assert not stops_before(nodes.start("a"), 299)


@pytest.mark.parametrize("committed", [0, 50])
def test_a_topic_that_grows_again_with_fewer_records_is_not_taken_for_compacted(read_topic, committed):
    """An aborted transaction takes the rest of the offsets that were read."""
    kafka, nodes, _, segment = read_topic
    nodes.stop("a")
    (broker,) = kafka.brokers
    broker.kill()
    os.truncate(segment, 0)
    broker.start()
    wait_until(kafka.is_whole, "Kafka is up again")
    send(kafka.producer(enable_idempotence=False), range(100, 100 + committed))
    producer = kafka.producer(transactional_id="aborts")
    producer.init_transactions()
    producer.begin_transaction()
    send(producer, range(200, 300))
    producer.abort_transaction()
    send(kafka.producer(enable_idempotence=False), range(300, 301))
    assert stops_before(nodes.start("a"), 300)


def test_a_topic_that_loses_an_aborted_transaction_is_read_whole_or_stops_its_stream(read_topic):
    kafka, nodes, api, segment = read_topic
    surviving_bytes, producer = segment.stat().st_size, kafka.producer(transactional_id="aborts")
    producer.init_transactions()
    producer.begin_transaction()
    send(producer, range(100, 200))
    producer.abort_transaction()
    wait_until(lambda: kafka.offsets(OffsetSpec.latest())["theirs", 0] == 201, "the abort has been logged")
    wait_until(lambda: status(api)["partitions"][0]["lag_messages"] == 0, "the transaction has been passed over")
    nodes.stop("a")

    (broker,) = kafka.brokers
    broker.kill()
    os.truncate(segment, surviving_bytes)
    broker.start()
    wait_until(kafka.is_whole, "Kafka is up again")
    send(kafka.producer(enable_idempotence=False), range(200, 500))
    api = nodes.start("a")
    assert stops_before(api, 499) or answer(api, "SELECT count(*) AS n FROM scans") == [{"n": 400}]


@pytest.mark.parametrize("is_lost", [True, pytest.param(False, id="control")])
def test_a_topic_that_loses_its_only_transaction_is_read_whole_or_stops_its_stream(tmp_path, monkeypatch, is_lost):
    """The transaction was aborted, so the stream has had no record."""
    alone = "transaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1\n"
    monkeypatch.setattr("support.kafka.PROPERTIES", PROPERTIES + alone)
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):
        kafka.create_topic("theirs", partitions=1, replicas=1)
        producer = kafka.producer(transactional_id="aborts")
        producer.init_transactions()
        producer.begin_transaction()
        send(producer, range(100))
        producer.abort_transaction()
        wait_until(lambda: kafka.offsets(OffsetSpec.latest())["theirs", 0] == 101, "the abort has been logged")
        api = nodes.start("a")
        create(api, topic="theirs", idle="1s")
        wait_until(lambda: status(api)["partitions"][0]["lag_messages"] == 0, "the transaction has been passed over")
        nodes.stop("a")

        (broker,) = kafka.brokers
        broker.kill()
        if is_lost:
            (segment,) = (broker.folder / "data" / "theirs-0").glob("*.log")
            os.truncate(segment, 0)
        broker.start()
        wait_until(kafka.is_whole, "Kafka is up again")
        send(kafka.producer(enable_idempotence=False), range(200, 500))
        api = nodes.start("a")
        assert stops_before(api, 499) or answer(api, "SELECT count(*) AS n FROM scans") == [{"n": 300}]


@pytest.mark.parametrize("is_lost", [True, pytest.param(False, id="control")])
def test_a_topic_whose_records_have_expired_is_still_checked_for_a_lost_transaction(read_topic, is_lost):
    kafka, nodes, api, segment = read_topic
    surviving_bytes, producer = segment.stat().st_size, kafka.producer(transactional_id="aborts")
    producer.init_transactions()
    producer.begin_transaction()
    send(producer, range(100, 200))
    producer.abort_transaction()
    wait_until(lambda: kafka.offsets(OffsetSpec.latest())["theirs", 0] == 201, "the abort has been logged")
    wait_until(lambda: status(api)["partitions"][0]["lag_messages"] == 0, "the transaction has been passed over")
    nodes.stop("a")

    if is_lost:
        (broker,) = kafka.brokers
        broker.kill()
        os.truncate(segment, surviving_bytes)
        broker.start()
        wait_until(kafka.is_whole, "Kafka is up again")
    send(kafka.producer(enable_idempotence=False), range(200, 500))
    admin = kafka.admin()
    (deletion,) = admin.delete_records([TopicPartition("theirs", 0, 150)]).values()
    deletion.result()
    assert stops_before(nodes.start("a"), 499) == is_lost
