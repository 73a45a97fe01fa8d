"""Streams in three real Kafka brokers. They are costly to start, so this is one test with several parts."""

import json
import os
import signal
import time

from confluent_kafka import TopicPartition
from confluent_kafka.admin import ConfigResource, NewPartitions

from harness import streams
from harness.cluster import Cluster, running_cluster
from harness.kafka import PASSWORD, USER, Kafka, running_kafka
from harness.processes import kill, wait_until
from harness.streams import Sent, assert_tables_hold, scan, settle, status, wait_for_watermark, watermark_s
from harness.windows import Follower, Judge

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
    # What was decided but is not yet in the table has to be read from the topic again.
    for node in cluster.nodes:
        kill(node.pid)
    cluster.up()
    assert_tables_hold(cluster, "theirs", sent)
    assert settle(cluster, "theirs", 2001)["late"] == 0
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
    wait_until(lambda: "only 2 are read" in str(status(cluster, "theirs")["warnings"]), "the new partition is noticed")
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
    assert follower.lines == []
    assert "only 1 are read" in follower.ending["message"]
    cluster.run("stream", "drop", "grown")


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
        os.kill(kafka.brokers[0].process.pid, signal.SIGSTOP)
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

        # A member that no broker lets in must not hold up its partition.
        kill(cluster.nodes[2].pid)
        cluster.options["kafka_properties"].write_text(f"{SASL}sasl.password=wrong\n")
        cluster.up()
        wait_for_watermark(cluster.api, "scans")
    Judge(cluster, "scans", sent).check(sql, 1, 1, follower)
