"""What an existing topic held before its stream was created."""

import json
import time

from confluent_kafka.admin import NewPartitions

from support.events import final
from support.kafka import running_kafka
from support.machines import Nodes
from support.scans import answer, create, status, tabled, windows, within
from support.streams import scan, watermark_s

MESSAGES_OF_EACH = 150_000
"""More than a chunk holds, so the watermark may move between the two producers."""


def test_a_fast_producer_makes_no_record_of_a_topics_history_late(tmp_path):
    """Two hours ago, a producer was an hour fast. The one that came after it had the right time."""
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):
        kafka.create_topic("theirs", partitions=1, replicas=1)
        producer, then_s = kafka.producer(queue_buffering_max_messages=MESSAGES_OF_EACH), time.time() - 7200
        for at_s in (then_s + 3600, then_s):
            record = json.dumps(scan(0, at_s))
            for _ in range(MESSAGES_OF_EACH):
                producer.produce("theirs", record, timestamp=int(at_s * 1000))
            assert producer.flush() == 0
        api = nodes.start("a")
        create(api, topic="theirs", idle="1s")
        assert within(120, lambda: tabled(api) == 2 * MESSAGES_OF_EACH)
        assert status(api)["records"]["late"] == 0
        job = api.submit("SELECT count(*) AS n FROM TUMBLE(scans, scan_time, INTERVAL '1 minute')", since="start")
        assert [window["rows"] for window in windows(api, job, 2, 60)[0]] == [[{"n": MESSAGES_OF_EACH}]] * 2


def test_a_topic_of_old_records_keeps_unknown_keys_waits_out_a_pause_and_tells_of_its_halt(tmp_path):
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):

        def load(numbers: range) -> None:
            for number in numbers:
                record = scan(number, 1e9 + 60 * number) | ({"bay": [number]} if number % 50 == 0 else {})
                producer.produce("theirs", json.dumps(record), partition=0)
            assert producer.flush() == 0

        kafka.create_topic("theirs", partitions=2, replicas=1)
        producer, api = kafka.producer(), nodes.start("a")
        load(range(50))
        create(api, "1s", topic="theirs")
        assert within(60, lambda: watermark_s(api, "scans") >= 1e9 + 60 * 49 - 1)
        load(range(50, 100))
        assert within(60, lambda: tabled(api) == 100 and watermark_s(api, "scans") >= 1e9 + 60 * 99 - 1)
        assert (status(api)["records"]["on_time"], status(api)["unknown_keys"]) == (100, ["bay"])
        kept = answer(api, "SELECT _unknown_keys AS kept FROM scans WHERE _unknown_keys IS NOT NULL ORDER BY id")
        assert kept == [{"kept": '{"bay":[0]}'}, {"kept": '{"bay":[50]}'}]

        admin = kafka.admin()
        admin.create_partitions([NewPartitions("theirs", 3)])["theirs"].result()
        assert within(60, lambda: len(status(api)["partitions"]) == 3)
        producer = kafka.producer()
        producer.produce("theirs", json.dumps(scan(100, 1e9 + 60 * 100)), partition=2)
        assert producer.flush() == 0
        assert within(60, lambda: tabled(api) == 101)
        counted = final(api.run("SELECT count(*) AS n FROM scans WHERE _timing = 'on_time'"))
        assert (counted["rows"], counted.get("warnings")) == ([{"n": 101}], None)
