"""What an existing topic held before its stream was created."""

import json
import time

from support.bugs import known_bug
from support.kafka import running_kafka
from support.machines import Nodes
from support.scans import create, status, tabled, windows, within
from support.streams import scan

MESSAGES_OF_EACH = 150_000
"""More than a chunk holds, so the watermark may move between the two producers."""


@known_bug("streams-fast-producer-in-history")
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
