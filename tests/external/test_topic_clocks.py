"""Wrong clocks around a stream that reads an existing topic."""

import json
import subprocess
import time
from datetime import datetime
from pathlib import Path

import pytest
from confluent_kafka.admin import NewTopic

from faults.chaos.rigs import FAKETIME
from support.kafka import PROPERTIES, running_kafka
from support.machines import Nodes, wrong_clock
from support.processes import wait_until
from support.scans import answer, create, status, tabled
from support.streams import scan, watermark_s


def test_a_broker_with_a_slow_clock_makes_no_record_future(tmp_path, monkeypatch):
    for name, value in (wrong_clock("-5m") | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}).items():
        monkeypatch.setenv(name, value)
    with running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka:
        monkeypatch.undo()
        admin = kafka.admin()
        topic = NewTopic("theirs", 1, 1, config={"message.timestamp.type": "LogAppendTime"})
        admin.create_topics([topic])["theirs"].result()
        wait_until(kafka.is_whole, "the topic is there")
        with Nodes(tmp_path, kafka=kafka.addresses) as nodes:
            api = nodes.start("a")
            create(api, "1h", topic="theirs")
            producer = kafka.producer()
            for number, ahead_s in enumerate([0, 30, 3600]):
                producer.produce("theirs", json.dumps(scan(number, time.time() + ahead_s)))
            assert producer.flush() == 0
            wait_until(lambda: tabled(api) == 3, "the table has every record")
            found = answer(api, "SELECT _timing FROM scans ORDER BY id")
            assert [row["_timing"] for row in found] == ["on_time", "on_time", "future"]


def test_a_broker_with_a_slow_clock_does_not_hold_the_watermark_of_a_busy_stream(tmp_path, monkeypatch):
    for name, value in (wrong_clock("-5m") | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}).items():
        monkeypatch.setenv(name, value)
    with running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka:
        monkeypatch.undo()
        admin = kafka.admin()
        topic = NewTopic("theirs", 1, 1, config={"message.timestamp.type": "LogAppendTime"})
        admin.create_topics([topic])["theirs"].result()
        wait_until(kafka.is_whole, "the topic is there")
        producer, began_s = kafka.producer(), time.time()

        def send() -> None:
            producer.produce("theirs", json.dumps(scan(0, time.time())))
            assert producer.flush() == 0

        def has_watermark_moved() -> bool:
            send()
            watermark = status(api)["watermark"]
            return watermark is not None and datetime.fromisoformat(watermark).timestamp() > began_s

        for _ in range(10):
            send()
        with Nodes(tmp_path, kafka=kafka.addresses) as nodes:
            api = nodes.start("a")
            create(api, "2s", topic="theirs", ahead="1s", idle="1h")
            wait_until(has_watermark_moved, "the watermark has passed the backlog")
            assert status(api)["records"]["future"] == 0


@pytest.mark.parametrize(
    "offset",
    [
        pytest.param("-5m"),
        pytest.param("+0", id="control"),
    ],
)
def test_a_broker_with_a_slow_clock_does_not_hold_the_watermark_under_long_transactions(tmp_path, monkeypatch, offset):
    """Two producers take turns, so that a transaction is always open. Each is committed in the end."""
    for name, value in (wrong_clock(offset) | {"FAKETIME_FORCE_MONOTONIC_FIX": "0"}).items():
        monkeypatch.setenv(name, value)
    alone = "transaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1\n"
    monkeypatch.setattr("support.kafka.PROPERTIES", PROPERTIES + alone)
    with running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka:
        monkeypatch.undo()
        admin = kafka.admin()
        topic = NewTopic("theirs", 1, 1, config={"message.timestamp.type": "LogAppendTime"})
        admin.create_topics([topic])["theirs"].result()
        wait_until(kafka.is_whole, "the topic is there")
        current, following = (kafka.producer(transactional_id=name) for name in "ab")
        current.init_transactions(), following.init_transactions()

        def send(producer) -> None:
            producer.produce("theirs", json.dumps(scan(0, time.time())))
            assert producer.flush() == 0

        with Nodes(tmp_path, kafka=kafka.addresses) as nodes:
            api = nodes.start("a")
            current.begin_transaction()
            send(current)
            create(api, "2s", topic="theirs", ahead="1s")
            began_s = time.time()
            for _ in range(4):
                for _ in range(50):
                    send(current)
                    time.sleep(0.2)
                following.begin_transaction()
                send(following)
                current.commit_transaction()
                current, following = following, current
            assert watermark_s(api, "scans") > began_s + 12, status(api)["records"]


def test_a_stream_that_is_created_at_a_fast_node_trusts_no_producer_from_then_on(tmp_path):
    """In a backlog, a fast producer fills a chunk, and a record with the right time follows."""
    waits = tmp_path / "waits.so"
    source = Path(__file__).parents[1] / "faults" / "chaos" / "waits.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", waits], check=True)
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):
        kafka.create_topic("theirs", partitions=1, replicas=1)
        nodes.start("a"), nodes.start("b")
        fast = nodes.start("c", wrong_clock("+2h") | {"LD_PRELOAD": f"{FAKETIME} {waits}"})
        create(fast, "3s", topic="theirs", ahead="1s")
        nodes.stop("a", "b", "c")

        producer, fast_s = kafka.producer(), time.time() + 8
        for number in range(20):
            padded = json.dumps(scan(number, fast_s)) + " " * 900_000
            producer.produce("theirs", padded, timestamp=int(fast_s * 1000))
        producer.produce("theirs", json.dumps(scan(20, time.time())))
        assert producer.flush() == 0
        time.sleep(max(0, fast_s - time.time()))

        api, _ = nodes.start("a"), nodes.start("b")
        wait_until(lambda: tabled(api) == 21, "the table has every record")
        assert status(api)["records"]["on_time"] == 21


@pytest.mark.parametrize("is_misdated", [True, pytest.param(False, id="control")])
def test_misdated_records_in_a_backlog_with_brokers_timestamps_make_no_other_late(tmp_path, is_misdated):
    """Records reach the topic in order, a minute after their time. In their midst, some are dated 8 s after arrival."""
    with running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka:
        topic = NewTopic("theirs", 1, 1, config={"message.timestamp.type": "LogAppendTime"})
        admin = kafka.admin()
        admin.create_topics([topic])["theirs"].result()
        wait_until(kafka.is_whole, "the topic is there")
        producer = kafka.producer()
        for count, ahead_s, padding in [(20, -60, 0), (40, 8 if is_misdated else -60, 900_000), (20, -60, 0)]:
            for _ in range(count):
                producer.produce("theirs", json.dumps(scan(0, time.time() + ahead_s)) + " " * padding)
            assert producer.flush() == 0
        time.sleep(8 * is_misdated)
        with Nodes(tmp_path, kafka=kafka.addresses) as nodes:
            api = nodes.start("a")
            create(api, "10s", topic="theirs", ahead="1s")
            wait_until(lambda: tabled(api) == 80, "the table has every record")
            assert status(api)["records"]["late"] == 0
