"""Senders to an existing topic. They write to Kafka themselves, some in transactions that commit or abort."""

import queue
import random
import re
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import NewPartitions, NewTopic

from .clients import PARTITIONS, Clients

TOPIC = "theirs"
STORED, ABORTED, UNSURE = 200, 429, 0


class TopicClients(Clients):
    def create_topic(self) -> None:
        """An odd seed leaves the timestamps to the producers, and an even one to the brokers."""
        settings = {
            "min.insync.replicas": "2",
            "message.timestamp.type": "CreateTime" if self.seed % 2 else "LogAppendTime",
        }
        admin = self.world.kafka.admin()
        admin.create_topics([NewTopic(TOPIC, PARTITIONS, 3, config=settings)])[TOPIC].result()
        self.plain, self.transactional = self.world.kafka.producer(message_timeout_ms=10_000), queue.Queue()
        for _ in range(2):
            self.transactional.put(None)
        self.partitions = PARTITIONS
        time.sleep(3)

    def add_partition(self) -> None:
        admin = self.world.kafka.admin()
        with suppress(KafkaException):
            admin.create_partitions([NewPartitions(TOPIC, self.partitions + 1)], request_timeout=10)[TOPIC].result()
        with suppress(KafkaException):
            # A producer refuses a partition that it has not heard of.
            known = len(self.plain.list_topics(TOPIC, timeout=10).topics[TOPIC].partitions)
            self.partitions = max(self.partitions, known)

    def note_topic(self) -> None:
        """What the topic itself holds. Even an idempotent producer may write a message twice, after a timeout."""
        settings = {"bootstrap.servers": self.world.kafka.addresses, "group.id": "audit", "enable.auto.commit": False}
        consumer = Consumer(settings | {"isolation.level": "read_committed", "enable.partition.eof": True})
        consumer.assign([TopicPartition(TOPIC, number, 0) for number in range(self.partitions)])
        ids, ended = [], set()
        while len(ended) < self.partitions and time.time() < self.give_up:
            for message in consumer.consume(10_000, 1):
                if not message.error():
                    ids.append(int(re.search(rb'id"[:,](\d+)', message.value())[1]))
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    ended.add(message.partition())
        self.note("topic", ids=ids)

    def batch(self, rng, key, *arguments, **options) -> dict:
        return super().batch(rng, False, *arguments, **options)

    def send_once(self, batch: dict, node) -> int:
        began, lines, partition = time.time(), batch["body"].split(b"\n"), random.randrange(self.partitions)
        status = (
            self.in_transaction(lines, partition)
            if random.random() < 0.1 and self.transactional.qsize()
            else self.produce(lines, partition)
        )
        self.note("send", batch=batch["number"], node=None, began=began, status=status, reply=None)
        return status

    def produce(self, lines: list[bytes], partition: int) -> int:
        errors, producer = [], self.plain
        try:
            for line in lines:
                producer.produce(TOPIC, line, partition=partition, on_delivery=lambda error, _: errors.append(error))
            deadline = time.time() + 30
            while len(errors) < len(lines) and time.time() < deadline:
                producer.poll(0.02)
        except (KafkaException, SystemError):
            self.plain = self.world.kafka.producer(message_timeout_ms=10_000)
        return STORED if len(errors) == len(lines) and not any(errors) else UNSURE

    def in_transaction(self, lines: list[bytes], partition: int) -> int:
        producer, commits = self.transactional.get(), random.random() < 0.7
        try:
            if producer is None:
                producer = self.world.kafka.producer(
                    transactional_id=f"sender-{next(self.numbers)}", transaction_timeout_ms=10_000
                )
                producer.init_transactions(10)
            if partition >= PARTITIONS:
                producer.list_topics(TOPIC, timeout=5)
            producer.begin_transaction()
            for line in lines:
                producer.produce(TOPIC, line, partition=partition)
            producer.flush(5)
            time.sleep(random.choice([0, 0, 0, 0, 1, 5]))
            producer.commit_transaction(10) if commits else producer.abort_transaction(10)
            return STORED if commits else ABORTED
        except KafkaException:
            producer = None
            return UNSURE if commits else ABORTED
        finally:
            self.transactional.put(producer)
