"""Streams in three real Kafka brokers. They are costly to start, so this is one test with several parts."""

import json
import os
import signal
import time
from itertools import count

from confluent_kafka import TopicPartition
from confluent_kafka.admin import ConfigResource, NewPartitions

from support import streams
from support.cluster import Cluster, running_cluster
from support.kafka import PASSWORD, USER, Kafka, running_kafka
from support.processes import freeze, kill, wait_until
from support.streams import Sent, assert_tables_hold, scan, status, wait_for_records, wait_for_watermark, watermark_s
from support.windows import Follower, Judge, WindowOracle, bounds_of

SASL = f"security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nsasl.username={USER}\n"


def test_streams_in_kafka(firstlight, tmp_path):
    properties = tmp_path / "kafka.properties"
    properties.write_text(f"{SASL}sasl.password={PASSWORD}\n")
    with running_kafka(tmp_path / "kafka") as kafka:
        brokers = ",".join(broker.address_with_password for broker in kafka.brokers)
        options = {"nodes": 3, "threads": 2, "memory": "512MiB", "kafka": brokers, "kafka_properties": properties}
        with running_cluster(firstlight, tmp_path, **options) as cluster:
            an_existing_topic_is_read_as_its_transactions_say(cluster, kafka)
            offsets_that_expire_unread_stop_the_stream(cluster, kafka)
            no_window_closes_without_the_records_of_a_new_partition(cluster, kafka)
            producers_wrong_clocks_make_no_record_late_in_a_backlog(cluster, kafka)
            a_topic_that_is_deleted_and_created_again_stops_the_stream(cluster, kafka)
            streams.assert_a_key_has_one_body(cluster)
            records_count_once_while_brokers_and_nodes_fail(cluster, kafka)


def an_existing_topic_is_read_as_its_transactions_say(cluster: Cluster, kafka: Kafka) -> None:
    kafka.create_topic("theirs", partitions=2)
    producer, sent = kafka.producer(transactional_id="theirs"), Sent(bad_lines=["nonsense"])
    producer.init_transactions()

    def begin(numbers: range) -> list:
        producer.begin_transaction()
        scans = [scan(number, time.time()) for number in numbers]
        for it in scans:
            producer.produce("theirs", json.dumps(it), partition=it["id"] % 2)
        producer.flush()
        return scans

    sent.scans += begin(range(1000))
    producer.produce("theirs", "nonsense")
    producer.commit_transaction()
    begin(range(1000, 2000))
    producer.abort_transaction()
    open_scans = begin(range(2000, 3000))
    opened_s = time.time()

    create = {"schema": streams.SCHEMA, "time": "scan_time", "lateness": "1s", "idle": "1s", "cluster": cluster.urls}
    assert "no topic" in cluster.firstlight.fail("stream", "create", "theirs", topic="missing", **create)
    warnings = cluster.firstlight.attempt("stream", "create", "theirs", topic="theirs", **create).stderr
    assert "flush.messages" in warnings
    assert_tables_hold(cluster, "theirs", sent)
    assert watermark_s(cluster.api, "theirs") < opened_s - 1, "a partition with an open transaction was taken for idle"

    producer.commit_transaction()
    sent.scans += open_scans
    wait_until(lambda: sum(status(cluster, "theirs")["records"].values()) == 2001, "the commit is seen")
    # Records that were sequenced but are not yet in the table must be read from the topic again.
    for node in cluster.nodes:
        kill(node.pid)
    cluster.up()
    assert_tables_hold(cluster, "theirs", sent)
    assert wait_for_records(cluster, "theirs", 2001)["late"] == 0
    wait_for_watermark(cluster.api, "theirs")


def offsets_that_expire_unread_stop_the_stream(cluster: Cluster, kafka: Kafka) -> None:
    cluster.down()
    producer, admin = kafka.producer(), kafka.admin()
    producer.produce("theirs", json.dumps(scan(0, time.time())), partition=0)
    producer.flush()
    for deleting in admin.delete_records([TopicPartition("theirs", 0, -1)]).values():
        deleting.result()
    cluster.up()
    wait_until(lambda: "lost offset" in status(cluster, "theirs")["warnings"][-1], "the stream has stopped")
    admin.create_partitions([NewPartitions("theirs", 3)])["theirs"].result()
    wait_until(lambda: len(status(cluster, "theirs")["partitions"]) == 3, "the new partition is noticed")
    assert "lost offset" in status(cluster, "theirs")["warnings"][-1]
    cluster.run("stream", "drop", "theirs")


def no_window_closes_without_the_records_of_a_new_partition(cluster: Cluster, kafka: Kafka) -> None:
    kafka.create_topic("grown", partitions=1)
    options = {"schema": streams.SCHEMA, "time": "scan_time", "lateness": "1s", "topic": "grown"}
    cluster.run("stream", "create", "grown", **options)
    follower = Follower(
        cluster, cluster.api.submit("SELECT count(*) FROM TUMBLE(grown, scan_time, INTERVAL '1 second')")
    )
    admin = kafka.admin()
    admin.create_partitions([NewPartitions("grown", 2)])["grown"].result()
    wait_until(lambda: len(admin.list_topics("grown").topics["grown"].partitions) == 2, "the brokers know of it")
    producer, now_s = kafka.producer(), time.time()
    for partition in (1, 0):
        producer.produce("grown", json.dumps(scan(partition, now_s)), partition=partition)
        assert producer.flush() == 0
    wait_until(lambda: follower.ending or follower.lines, "the query ends, or publishes")
    assert follower.ending is None
    assert [list(row.values()) for row in json.loads(follower.lines[0])["rows"]] == [[2]]
    cluster.run("stream", "drop", "grown")


def producers_wrong_clocks_make_no_record_late_in_a_backlog(cluster: Cluster, kafka: Kafka) -> None:
    kafka.create_topic("skewed", partitions=1)
    producer, sent, numbers = kafka.producer(), Sent(), count()

    def produce(error_s: float = 0, stamp_error_s: float = 0) -> None:
        at_s = time.time() + error_s
        sent.scans.append(scan(next(numbers), at_s))
        producer.produce("skewed", json.dumps(sent.scans[-1]), timestamp=int((at_s + stamp_error_s) * 1000))
        assert producer.flush() == 0
        if time.time() < at_s + 1:
            sent.in_time.add(sent.scans[-1]["id"])

    # The fast producer is further ahead than even `--ahead` allows for.
    streams.create(cluster, "outage", "1s", topic="skewed", ahead="1s")
    job = cluster.api.submit("SELECT count(*) AS n FROM TUMBLE(outage, scan_time, INTERVAL '1 second')")
    cluster.down()
    began_s = time.time()
    while time.time() < began_s + 4:
        produce(error_s=4)
        produce()
        produce(stamp_error_s=-3600)
        time.sleep(0.1)
    cluster.up()
    streams.create(cluster, "history", "1s", topic="skewed")
    for name in ("outage", "history"):
        assert_tables_hold(cluster, name, sent)
        future = {row["id"] for row in streams.rows(cluster, f"SELECT id FROM {name} WHERE _timing = 'future'")}
        assert all(number % 3 == 0 for number in future), "a slow producer's stamp made a record future"

    on_time = {row["id"] for row in streams.rows(cluster, "SELECT id FROM outage WHERE _timing = 'on_time'")}
    expected = WindowOracle([it for it in sent.scans if it["id"] in on_time]).windows(1, 1)
    windows = Follower(cluster, job).until(expected[-1][1])
    assert [bounds_of(window) for window in windows] == expected
    assert sum(window["rows"][0]["n"] for window in windows) == len(on_time)

    # A partition that is never silent has no idle advance, and its watermark must move all the same.
    busy_since_s = time.time() + 1
    wait_until(lambda: produce() or watermark_s(cluster.api, "outage") > busy_since_s, "the watermark moves")
    for name in ("outage", "history"):
        cluster.run("stream", "drop", name)


def a_topic_that_is_deleted_and_created_again_stops_the_stream(cluster: Cluster, kafka: Kafka) -> None:
    def produce(numbers: range) -> list:
        producer, scans = kafka.producer(), [scan(number, time.time()) for number in numbers]
        for it in scans:
            producer.produce("reborn", json.dumps(it))
        assert producer.flush() == 0
        return scans

    kafka.create_topic("reborn", partitions=1)
    streams.create(cluster, "reborn", topic="reborn")
    streams.create(cluster, "ours", partitions=1)
    job = cluster.api.submit("SELECT count(*) FROM TUMBLE(reborn, scan_time, INTERVAL '1 hour')")
    sent = Sent(produce(range(1000)))
    assert_tables_hold(cluster, "reborn", sent)
    cluster.down()
    admin = kafka.admin()
    for topic in ("reborn", next(it for it in admin.list_topics().topics if it.startswith("firstlight.ours"))):
        admin.delete_topics([topic])[topic].result()
        wait_until(lambda topic=topic: topic not in admin.list_topics().topics, "it is gone")
        kafka.create_topic(topic, partitions=1)
    # The new topic has the offset at which the stream left off, so reading on from there would succeed.
    produce(range(1000, 3000))
    cluster.up()
    follower, why = Follower(cluster, job), "deleted and created again"
    wait_until(lambda: follower.ending or status(cluster, "reborn")["records"]["on_time"] > 1000, "it is read again")
    assert_tables_hold(cluster, "reborn", sent)
    assert why in follower.ending["message"]
    for name in ("reborn", "ours"):
        wait_until(lambda name=name: why in str(status(cluster, name)["warnings"]), f"{name} says why it stopped")
        cluster.run("stream", "drop", name)


def records_count_once_while_brokers_and_nodes_fail(cluster: Cluster, kafka: Kafka) -> None:
    streams.create(cluster, "scans", partitions=3)
    admin = kafka.admin()
    name, topic = wait_until(
        lambda: [it for it in admin.list_topics().topics.items() if it[0].startswith("firstlight.scans")], "it is there"
    )[0]
    assert [len(partition.replicas) for partition in topic.partitions.values()] == [3, 3, 3]
    (settings,) = (asking.result() for asking in admin.describe_configs([ConfigResource("topic", name)]).values())
    safe = {"min.insync.replicas": "2", "flush.messages": "1", "unclean.leader.election.enable": "false"}
    assert {key: settings[key].value for key in safe} == safe

    sql = streams.BY_DEPOT.format("TUMBLE(scans, scan_time, INTERVAL '1 second')")
    follower = Follower(cluster, cluster.api.submit(sql))
    with streams.sending(cluster, "scans", lateness_s=2) as sent:
        wait_for_watermark(cluster.api, "scans")
        freeze(kafka.brokers[0].process.pid)
        kill(cluster.nodes[1].pid)
        wait_for_watermark(cluster.api, "scans")
        os.kill(kafka.brokers[0].process.pid, signal.SIGCONT)
        cluster.up()
        wait_for_watermark(cluster.api, "scans")
        for broker in kafka.brokers:
            broker.kill()
        for broker in kafka.brokers:
            broker.start()
        wait_for_watermark(cluster.api, "scans")

        # A node that no broker accepts must not block its partition.
        kill(cluster.nodes[2].pid)
        cluster.options["kafka_properties"].write_text(f"{SASL}sasl.password=wrong\n")
        cluster.up()
        wait_for_watermark(cluster.api, "scans")
    Judge(cluster, "scans", sent).check(sql, 1, 1, follower)
