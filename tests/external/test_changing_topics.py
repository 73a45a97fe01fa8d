"""An existing topic grows, expires and is replaced. A broker is costly to start, so each test has several parts."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from itertools import count
from pathlib import Path

from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewPartitions

from support import streams
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.events import final
from support.kafka import Kafka, running_kafka
from support.live_stream import restart_every_node
from support.processes import wait_until
from support.streams import Sent, assert_tables_hold, rows, scan, status, wait_for_records
from support.windows import Follower, WindowOracle, bounds_of

LONE_BROKER = "transaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1\n"


@contextmanager
def broker_and_cluster(folder: Path, nodes: int) -> Iterator[tuple[Kafka, Cluster]]:
    with (
        running_kafka(folder / "kafka", size=1, controllers=1, more_properties=LONE_BROKER) as kafka,
        running_cluster(
            Firstlight(), folder, nodes=nodes, threads=1, memory="512MiB", kafka=kafka.addresses
        ) as cluster,
    ):
        yield kafka, cluster


def produce(kafka: Kafka, topic: str, scans: list[dict], **options) -> list[dict]:
    producer = kafka.producer()
    for it in scans:
        producer.produce(topic, json.dumps(it), **options)
    assert producer.flush() == 0
    return scans


def expire(kafka: Kafka, topic: str, offset: int) -> None:
    admin = kafka.admin()
    for deleting in admin.delete_records([TopicPartition(topic, 0, offset)]).values():
        deleting.result()


def ids(cluster: Cluster, name: str) -> list[int]:
    return [it["id"] for it in rows(cluster, f"SELECT id FROM {name} ORDER BY id")]


def test_a_query_follows_its_stream_into_new_partitions_and_new_columns(tmp_path):
    with broker_and_cluster(tmp_path, nodes=2) as (kafka, cluster):
        kafka.create_topic("theirs", partitions=1, replicas=1)
        streams.create(cluster, "scans", "2s", topic="theirs", idle="1s")
        sql = streams.BY_DEPOT.format("TUMBLE(scans, scan_time, INTERVAL '1 second')")
        follower, sent, numbers, admin = Follower(cluster, cluster.api.submit(sql)), Sent(), count(), kafka.admin()

        def send(partitions: int, seconds: float, **more) -> None:
            wait_until(
                lambda: len(admin.list_topics("theirs").topics["theirs"].partitions) == partitions, "it has grown"
            )
            producer, until = kafka.producer(), time.time() + seconds
            while (at := time.time()) < until:
                scans = [scan(next(numbers), at) for _ in range(partitions)]
                for partition, it in enumerate(scans):
                    producer.produce("theirs", json.dumps(it | more), partition=partition)
                assert producer.flush() == 0
                sent.scans += scans
                sent.in_time.update(it["id"] for it in scans if time.time() < at + 2)
                time.sleep(0.05)

        send(1, 3, bay="no number")
        wait_until(lambda: status(cluster, "scans")["records"]["on_time"] == len(sent.scans), "all are decided")
        # These records would now be rejected. A replay of their chunks must take them all the same.
        cluster.run("stream", "alter", "scans", add_columns="bay INTEGER")
        before = len(sent.scans)
        admin.create_partitions([NewPartitions("theirs", 3)])["theirs"].result()
        send(3, 3, bay=1)
        cluster.down()
        admin.create_partitions([NewPartitions("theirs", 4)])["theirs"].result()
        send(4, 1, bay=1)
        cluster.up()
        send(4, 1, bay=1)
        restart_every_node(cluster)

        assert_tables_hold(cluster, "scans", sent)
        assert rows(cluster, "SELECT sum(bay) AS n FROM scans") == [{"n": len(sent.scans) - before}]
        late = {it["id"] for it in rows(cluster, "SELECT id FROM scans WHERE _timing <> 'on_time'")}
        oracle = WindowOracle([it for it in sent.scans if it["id"] not in late])
        expected = oracle.windows(1, 1)
        for reader in (follower, Follower(cluster, cluster.api.submit(sql, since="start"))):
            published = reader.until(expected[-1][1])
            assert [bounds_of(it) for it in published] == expected
            for window in published:
                assert oracle.result(sql, *bounds_of(window)).difference(window["rows"]) is None


def test_a_stream_starts_where_it_is_told_and_outlives_its_topics_history(tmp_path):
    with broker_and_cluster(tmp_path, nodes=1) as (kafka, cluster):
        kafka.create_topic("theirs", partitions=2, replicas=1)
        now = time.time()
        for number, age_s in enumerate([7200, 1800, 60]):
            produce(kafka, "theirs", [scan(number, now - age_s)], partition=0, timestamp=int((now - age_s) * 1000))
        time_given = datetime.fromtimestamp(now - 600, UTC).isoformat()
        starts = {"latest": ("latest", [9]), "ago": ("1h", [1, 2, 9]), "dated": (time_given, [2, 9])}
        for name, (start, _) in starts.items():
            streams.create(cluster, name, topic="theirs", **{"from": start})
        produce(kafka, "theirs", [scan(9, time.time())], partition=1)
        for name, (_, expected) in starts.items():
            wait_for_records(cluster, name, len(expected))
            assert ids(cluster, name) == expected
            cluster.run("stream", "drop", name)

        # An open transaction keeps the stream in the middle of its history, which then expires.
        kafka.create_topic("old", partitions=1, replicas=1)
        produce(kafka, "old", [scan(0, now)])
        producer = kafka.producer(transactional_id="open")
        producer.init_transactions()
        producer.begin_transaction()
        producer.produce("old", json.dumps(scan(1, now)))
        producer.flush()
        produce(kafka, "old", [scan(2, now), scan(3, now)])
        streams.create(cluster, "old", topic="old")
        wait_for_records(cluster, "old", 1)
        cluster.down()
        producer.commit_transaction()
        expire(kafka, "old", 3)
        cluster.up()
        wait_for_records(cluster, "old", 3)
        assert ids(cluster, "old") == [0, 3]
        assert "offsets 1 to 2" in rows(cluster, "SELECT why FROM old_rejected")[0]["why"]
        assert "2 offsets that were older" in str(status(cluster, "old")["warnings"])


def test_a_stream_that_has_stopped_says_so_and_can_be_resumed(tmp_path):
    def gauge(name: str) -> float | None:
        return cluster.api.metrics().get(f'firstlight_stream_{name}{{stream="scans",partition="0"}}')

    def warnings() -> str:
        return str(final(cluster.sql("SELECT count(*) FROM scans")).get("warnings"))

    with broker_and_cluster(tmp_path, nodes=1) as (kafka, cluster):
        kafka.create_topic("theirs", partitions=1, replicas=1)
        streams.create(cluster, "scans", "1s", topic="theirs", idle="1s")
        sql = "SELECT id FROM TUMBLE(scans, scan_time, INTERVAL '1 second')"
        follower = Follower(cluster, cluster.api.submit(sql, name="each"))
        produce(kafka, "theirs", [scan(0, time.time() + 1)])
        wait_for_records(cluster, "scans", 1)
        wait_until(lambda: follower.lines, "its window is published")
        cluster.down()
        produce(kafka, "theirs", [scan(number, time.time() + 1) for number in (1, 2, 3)])
        expire(kafka, "theirs", 3)
        cluster.up()
        wait_until(lambda: gauge("halted") == 1 and gauge("lag_messages") == 1 and follower.ending, "it has stopped")
        assert gauge("lag_seconds") >= 5
        assert "stream resume" in warnings()

        said = cluster.run("stream", "resume", "scans")
        assert ("stopped at offset 1" in said, "goes on at offset 3" in said, warnings()) == (True, True, "None")
        again = Follower(cluster, cluster.api.submit(sql, name="each"))
        wait_until(lambda: again.lines or again.ending, "the query goes on")
        assert [(it["seq"], it["rows"]) for it in map(json.loads, again.lines[:1])] == [(2, [{"id": 3}])], again.ending
        wait_for_records(cluster, "scans", 3)

        cluster.down()
        admin = kafka.admin()
        admin.delete_topics(["theirs"])["theirs"].result()
        wait_until(lambda: "theirs" not in admin.list_topics().topics, "it is gone")
        kafka.create_topic("theirs", partitions=2, replicas=1)
        for partition in (0, 1):
            produce(kafka, "theirs", [scan(10 + partition, time.time())], partition=partition)
        cluster.up()
        wait_until(lambda: status(cluster, "scans")["partitions"][0]["halted"], "it has stopped again")
        assert "deleted and created again" in cluster.run("stream", "resume", "scans")
        wait_for_records(cluster, "scans", 6)
        assert ids(cluster, "scans") == [0, 3, 10, 11]
        wait_until(lambda: gauge("halted") == 0, "the gauge has fallen")
