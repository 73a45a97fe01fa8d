"""A stream or an alert on an existing topic starts where it was told to."""

import json
import time
import uuid

import pytest

from support import streams
from support.kafka import running_kafka
from support.live_stream import eventually, record, stream
from support.watching import ALERT, count, events, seconds_of


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    with running_kafka(tmp_path_factory.mktemp("kafka"), size=1, controllers=1) as kafka:
        yield kafka


def new_topic(kafka) -> str:
    topic = f"t{uuid.uuid4().hex[:8]}"
    kafka.create_topic(topic, 1, 1)
    return topic


def produce(kafka, topic, *records, producer=None) -> None:
    producer = kafka.producer() if producer is None else producer
    for it in records:
        producer.produce(topic, json.dumps(it).encode())
    assert producer.flush(30) == 0


@pytest.mark.parametrize("case", ["open_transaction", "control"])
def test_from_a_time_skips_no_committed_message(tmp_path, kafka, case):
    topic, producer = (
        new_topic(kafka),
        kafka.producer(transactional_id=uuid.uuid4().hex, transaction_timeout_ms=300_000),
    )
    producer.init_transactions()
    producer.begin_transaction()
    produce(kafka, topic, *[record(time.time(), id) for id in range(100)], producer=producer)
    # These come from another producer, in no transaction, and are acknowledged.
    produce(kafka, topic, *[record(time.time(), id) for id in range(100, 200)])
    if case == "control":
        producer.commit_transaction()
    with stream(tmp_path, "1m", {"kafka": kafka.addresses}, topic=topic, **{"from": "1h"}) as cluster:
        if case == "open_transaction":
            producer.commit_transaction()
        produce(kafka, topic, record(time.time(), 200))
        assert eventually(lambda: streams.rows(cluster, "FROM s WHERE id = 200"))
        assert (count(cluster), count(cluster, "s_rejected")) == (201, 0)


@pytest.mark.parametrize("case", ["before_the_first_record", "control"])
def test_an_alert_that_is_submitted_again_after_a_halt_has_real_windows(tmp_path, kafka, case):
    topic, began, sql = new_topic(kafka), time.time(), ALERT.format("2 seconds")
    with stream(tmp_path, "1s", {"kafka": kafka.addresses}, topic=topic, idle="1s") as cluster:
        if case == "control":
            produce(kafka, topic, record(time.time()))
            streams.wait_for_watermark(cluster.api, "s")
        first, admin = cluster.api.submit(sql, name="silence"), kafka.admin()
        admin.delete_topics([topic])[topic].result()
        eventually(lambda: topic not in admin.list_topics(timeout=5).topics)
        kafka.create_topic(topic, 1, 1)
        assert eventually(lambda: cluster.api.json("GET", f"/v1/jobs/{first}")["state"] == "failed", 60)
        cluster.run("stream", "resume", "s")
        again = cluster.api.submit(sql, name="silence")
        for _ in range(10):
            produce(kafka, topic, record(time.time()))
            time.sleep(0.3)
        start = events(cluster, again, 20, until=bool)[0]["start"]
        cluster.api.cancel(again)
        assert not start.startswith("-"), start
        assert seconds_of(start) > began - 10, start
