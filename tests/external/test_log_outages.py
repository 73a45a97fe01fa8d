"""A log that is away, slow, or led by a deposed broker. A case named `control` leaves out the trigger."""

import base64
import json
import os
import signal
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path

import pytest
from confluent_kafka import KafkaException
from confluent_kafka.admin import NewTopic

from faults.chaos import sandbox
from support import streams
from support.binary import Firstlight
from support.cluster import running_cluster
from support.kafka import Kafka, running_kafka
from support.machines import SMALL, Nodes, away, run_in_sandbox
from support.processes import freeze, wait_until
from support.scans import PER_SECOND, answer, create, deliver, status, tabled, windows, within
from support.streams import post, scan


@pytest.mark.parametrize(
    "fault", ["one_partition_unreachable", "one_partition_unwritable", "one_kafka_broker_frozen", "control"]
)
def test_a_load_of_old_records_survives_an_outage_of_a_few_seconds(tmp_path, fault):
    """`stream send` loads old records in order and never pauses, but one partition makes it wait for eight seconds.
    That is not an idle stream, so every record must still be on time, and be in its window."""
    with ExitStack() as stack:
        kafka = stack.enter_context(running_kafka(tmp_path / "kafka")) if "kafka" in fault else None
        options = SMALL | {"nodes": 2, "kafka": kafka and kafka.addresses}
        cluster = stack.enter_context(running_cluster(Firstlight(), tmp_path, **options))
        streams.create(cluster, "scans", "10s", idle="5s")
        job = cluster.api.submit(PER_SECOND.replace("1 second", "1 hour"))
        command = cluster.firstlight.command("stream", "send", "scans", cluster=cluster.urls)
        sender = subprocess.Popen(command, env=cluster.firstlight.environment(), stdin=subprocess.PIPE, text=True)
        stack.callback(sender.kill)
        hour_s = (time.time() // 3600 - 48) * 3600

        def feed() -> None:
            with suppress(BrokenPipeError), sender.stdin:
                for number in range(1000):
                    print(json.dumps(scan(number, hour_s + number)), file=sender.stdin, flush=True)
                    time.sleep(0.02)

        threading.Thread(target=feed, daemon=True).start()
        assert within(30, lambda: status(cluster.api)["records"]["on_time"] >= 100)
        if folder := {"one_partition_unreachable": "0", "one_partition_unwritable": "0/drafts"}.get(fault):
            with away(next(cluster.folder.glob(f"shared/log/*/{folder}"))):
                time.sleep(8)
        elif kafka:
            freeze(kafka.brokers[0].process.pid)
            time.sleep(8)
            kafka.brokers[0].process.send_signal(signal.SIGCONT)
        assert sender.wait(90) == 0
        assert within(30, lambda: tabled(cluster.api) == 1000)
        published, _ = windows(cluster.api, job, 1)
        assert [window["rows"] for window in published] == [[{"n": 1000}]], status(cluster.api)["records"]


@pytest.mark.parametrize("harm", ["late_records", "stopped_for_good"])
def test_a_deposed_kafka_leader_harms_no_stream_on_an_existing_topic(tmp_path, harm):
    """A network fault leaves a node with only a deposed leader, while the other brokers go on. After it has healed,
    every record that Kafka acknowledged in time must be in the table and on time, and the stream must be running."""
    run_in_sandbox(beside_a_deposed_leader, tmp_path, harm)


def beside_a_deposed_leader(folder: Path, harm: str) -> None:
    network = sandbox.Network()
    hosts, home = [network.add_host(f"broker{number}") for number in range(3)], network.add_host("node")
    with running_kafka(folder / "kafka", hosts=hosts) as kafka, ExitStack() as stack:
        kafka.create_topic("theirs", partitions=1)
        leader = kafka.brokers[kafka.admin().list_topics().topics["theirs"].partitions[0].leader]
        others = [broker for broker in kafka.brokers if broker is not leader]
        options = {"kafka": kafka.addresses, "allow_plain_text": True}
        nodes = stack.enter_context(Nodes(folder, host=home.address, **options))
        api = nodes.start("a", wrapper=home.command([]))
        create(api, "5s", topic="theirs")
        in_time, acknowledged, numbers = set(), set(), count()

        def produce(seconds: float) -> None:
            """Through a new producer, which asks only the brokers that stay together."""
            producer, until = Kafka(others).producer(message_timeout_ms=4000), time.time() + seconds
            while (at_s := time.time()) < until:
                number = next(numbers)

                def delivered(error, _, number=number, at_s=at_s) -> None:
                    acknowledged.update([number] * (error is None))
                    in_time.update([number] * (error is None and time.time() < at_s + 5))

                producer.produce("theirs", json.dumps(scan(number, at_s)), on_delivery=delivered)
                producer.flush(5)
                time.sleep(0.2)

        def has_new_leader() -> bool:
            with suppress(KafkaException):
                found = Kafka(others).admin().list_topics(timeout=3).topics["theirs"].partitions[0].leader
                return found >= 0 and kafka.brokers[found] is not leader

        produce(2)
        brokers = [broker.host for broker in others]
        from_brokers, from_node = sandbox.sever([leader.host], brokers), sandbox.sever([home.address], brokers)
        if harm == "late_records":
            with network.ruled_by(from_brokers + from_node, {}):
                wait_until(has_new_leader, "the other brokers have elected a leader")
                produce(12)
        else:
            with network.ruled_by(from_brokers, {}):
                wait_until(has_new_leader, "the other brokers have elected a leader")
                produce(2)
                with network.ruled_by(sandbox.sever([home.address], [leader.host]), {}):
                    wait_until(lambda: tabled(api) >= len(acknowledged), "the node has read from the new leader")
                nodes.stop("a")
                with network.ruled_by(from_node, {}):
                    api = nodes.start("a", wrapper=home.command([]))
                    within(15, lambda: "stopped" in str(status(api)["warnings"]))
            wait_until(kafka.is_whole, "Kafka has healed")
            produce(2)
        within(30, lambda: tabled(api) >= len(acknowledged))
        stops = [warning for warning in status(api)["warnings"] if "stopped" in warning]
        timings = {row["id"]: row["_timing"] for row in answer(api, "SELECT id, _timing FROM scans")}
        assert (stops, acknowledged - set(timings)) == ([], set()), stops
        found = Counter(timings[number] for number in in_time)
        assert harm != "late_records" or found == {"on_time": len(in_time)}, f"of those acknowledged in time: {found}"


def test_a_deposed_kafka_leader_is_not_believed_because_a_follower_is_cut_off_with_it(tmp_path):
    """Two replicas of three, and the node, are cut off from the controller, which elects the third."""
    run_in_sandbox(beside_a_deposed_leader_and_its_follower, tmp_path, "")


def beside_a_deposed_leader_and_its_follower(folder: Path, _case: str) -> None:
    network = sandbox.Network()
    hosts, home = [network.add_host(f"broker{number}") for number in range(3)], network.add_host("node")
    with (
        running_kafka(folder / "kafka", hosts=hosts, controllers=1) as kafka,
        Nodes(folder, host=home.address, kafka=kafka.addresses, allow_plain_text=True) as nodes,
    ):
        admin, third = kafka.admin(), Kafka(kafka.brokers[:1])
        admin.create_topics([NewTopic("theirs", 1, replica_assignment=[[1, 2, 0]])])["theirs"].result()
        wait_until(kafka.is_whole, "every broker has the topic")
        api = nodes.start("a", wrapper=home.command([]))
        create(api, "1s", topic="theirs", idle="1s")

        def produce(brokers: Kafka, number: int) -> None:
            producer = brokers.producer()
            producer.produce("theirs", json.dumps(scan(number, time.time())))
            assert producer.flush(60) == 0

        def is_third_alone() -> bool:
            with suppress(KafkaException):
                return third.admin().list_topics(timeout=3).topics["theirs"].partitions[0].isrs == [0]

        produce(kafka, 0)
        streams.wait_for_watermark(api, "scans")
        wait_until(kafka.is_whole, "every replica is in sync")
        cut_off = [home.address, *(broker.host for broker in kafka.brokers[1:])]
        with network.ruled_by(sandbox.sever(cut_off, [kafka.brokers[0].host]), {}):
            wait_until(is_third_alone, "the third broker leads")
            produce(third, 1)
            sent_s = time.time()
            assert not within(6, lambda: streams.watermark_s(api, "scans") > sent_s), "it passed an unread record"
        assert within(90, lambda: tabled(api) == 2)
        assert answer(api, "SELECT _timing FROM scans WHERE id = 1") == [{"_timing": "on_time"}]


@pytest.mark.parametrize("rate", ["30mbit", pytest.param("300mbit", id="control")])
def test_a_large_batch_is_read_from_kafka_over_a_slow_link(tmp_path, rate):
    """A batch of 12 MB takes a little over three seconds to come from the broker. It was acknowledged, so it must
    reach the table, and not be fetched again and again for ever."""
    run_in_sandbox(behind_a_slow_link, tmp_path, rate)


def behind_a_slow_link(folder: Path, rate: str) -> None:
    network = sandbox.Network()
    hosts, home = [network.add_host(f"broker{number}") for number in range(3)], network.add_host("node")
    with (
        running_kafka(folder / "kafka", hosts=hosts) as kafka,
        Nodes(folder, home.address, kafka=kafka.addresses, allow_plain_text=True, memory="512MiB") as nodes,
    ):
        api = nodes.start("a", wrapper=home.command([]))
        create(api, partitions=1)
        deliver(api, [scan(0, time.time())], "0")
        sandbox.run("tc", "qdisc", "add", "dev", "node", "root", "tbf", "rate", rate, "burst", "64k", "latency", "50ms")
        noise = [base64.b64encode(os.urandom(560_000)).decode() for _ in range(16)]
        assert post(api, "scans", [scan(1, time.time()) | {"depot": text} for text in noise])["accepted"] == 16
        assert within(30, lambda: tabled(api) == 17), status(api)["partitions"]


def test_a_large_batch_is_written_to_kafka_over_a_slow_link(tmp_path):
    run_in_sandbox(before_a_slow_link, tmp_path, "5mbit")


def before_a_slow_link(folder: Path, rate: str) -> None:
    broker = sandbox.Network().add_host("broker")
    with (
        running_kafka(folder / "kafka", hosts=[broker] * 3, size=1, controllers=1) as kafka,
        Nodes(folder, kafka=kafka.addresses, allow_plain_text=True, memory="512MiB") as nodes,
    ):
        api = nodes.start("a")
        create(api, partitions=1)
        limit = ["tbf", "rate", rate, "burst", "64k", "latency", "50ms"]
        sandbox.run("tc", "qdisc", "add", "dev", "broker", "root", *limit)
        batch = [scan(1, time.time()) | {"depot": base64.b64encode(os.urandom(560_000)).decode()} for _ in range(16)]
        assert post(api, "scans", batch)["accepted"] == 16


@pytest.mark.parametrize("brokers", [3, pytest.param(1, id="control")])
def test_a_stream_that_is_created_while_one_broker_is_up_has_a_replica_on_every_broker(tmp_path, brokers):
    with running_kafka(tmp_path / "kafka", size=brokers, controllers=1) as kafka:
        for broker in kafka.brokers[1:]:
            broker.kill()
        survivor = Kafka(kafka.brokers[:1])
        wait_until(survivor.is_whole, "only one broker is visible")
        with running_cluster(Firstlight(), tmp_path, nodes=1, kafka=survivor.addresses, **SMALL) as cluster:
            create(cluster.api, partitions=1)
            # The broker makes its own topic once the sequencer's reader has connected.
            (topic,) = (it for it in survivor.admin().list_topics().topics.values() if it.topic != "__consumer_offsets")
            assert len(topic.partitions[0].replicas) == brokers
            assert bool(status(cluster.api)["warnings"]) == (brokers == 1)
            for broker in kafka.brokers[1:]:
                broker.start()
            deliver(cluster.api, [scan(0, time.time())], "0")
