"""A topic's history may change from brokers' to producers' timestamps."""

import json
import time

from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from support import scans
from support.kafka import running_kafka
from support.machines import Nodes
from support.refusable import trigger
from support.streams import scan


@trigger("once-the-brokers")
def test_a_history_is_surveyed_past_a_brokers_timestamp(tmp_path, triggered):
    """The topic's first message has the broker's timestamp. Then the topic takes producers', and one is an
    hour fast."""
    each, kind = 150_000, "message.timestamp.type"
    with (
        running_kafka(tmp_path / "kafka", size=1, controllers=1) as kafka,
        Nodes(tmp_path, kafka=kafka.addresses) as nodes,
    ):
        kafka.create_topic("theirs", 1, 1, config={kind: "LogAppendTime" if triggered else "CreateTime"})
        producer, admin = kafka.producer(queue_buffering_max_messages=each), kafka.admin()
        then_s = time.time() - 7200
        producer.produce("theirs", json.dumps(scan(0, then_s)), timestamp=int(then_s * 1000))
        assert producer.flush() == 0
        change = ConfigEntry(kind, "CreateTime", incremental_operation=AlterConfigOpType.SET)
        [changed] = admin.incremental_alter_configs(
            [ConfigResource("topic", "theirs", incremental_configs=[change])]
        ).values()
        changed.result()
        time.sleep(2)
        for at_s in (then_s + 3600, then_s):
            line = json.dumps(scan(0, at_s))
            for _ in range(each):
                producer.produce("theirs", line, timestamp=int(at_s * 1000))
            assert producer.flush() == 0
        scans.create(api := nodes.start("a"), "5s", topic="theirs")
        assert scans.within(120, lambda: scans.tabled(api) == 2 * each + 1)
        assert scans.status(api)["records"]["late"] == 0
