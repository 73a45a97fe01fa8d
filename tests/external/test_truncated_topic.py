"""An existing topic that loses its end, as in an unclean election or a power cut, and then grows again."""

import json
import os
import time

from support.kafka import running_kafka
from support.machines import Nodes
from support.processes import wait_until
from support.scans import answer, create, status, tabled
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
