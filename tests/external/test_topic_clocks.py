"""Wrong clocks around a stream that reads an existing topic."""

import json
import time

from confluent_kafka.admin import NewTopic

from support.kafka import running_kafka
from support.machines import Nodes, wrong_clock
from support.processes import wait_until
from support.scans import answer, create, tabled
from support.streams import scan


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
