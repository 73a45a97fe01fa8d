"""Streams in a Kafka that deletes no topics."""

import time

from support.kafka import running_kafka
from support.machines import Nodes
from support.scans import create, deliver, tabled, within
from support.streams import scan


def test_a_dropped_streams_name_is_given_again_once_its_topic_takes_no_more(tmp_path):
    with (
        running_kafka(
            tmp_path / "kafka", size=1, controllers=1, more_properties="delete.topic.enable=false\n"
        ) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):
        api = nodes.start("a")
        create(api, "1h", partitions=1)
        (former,) = (name for name in kafka.admin().list_topics().topics if name.startswith("firstlight."))
        api.text("DELETE", "/v1/streams/scans")
        create(api, "1h", partitions=1)
        deliver(api, [scan(0, time.time())], "0")
        assert within(60, lambda: tabled(api) == 1)

        producer, errors = kafka.producer(), []
        producer.produce(former, b"stale", on_delivery=lambda error, _: errors.append(error and error.name()))
        producer.flush()
        assert errors == ["MSG_SIZE_TOO_LARGE"]
