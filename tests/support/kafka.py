"""Three real Kafka brokers, from the jars that `scripts/install-kafka` fetches."""

import base64
import subprocess
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic, OffsetSpec

from support.processes import free_ports, wait_until

JARS = Path(__file__).resolve().parents[2] / ".cache" / "kafka"
USER, PASSWORD = "firstlight", "a password"
QUIET = {"log_level": 0}

# Failures are noticed in 3 s, not 9, so that tests can afford more of them.
PROPERTIES = f"""
controller.listener.names=CONTROLLER
inter.broker.listener.name=PLAINTEXT
sasl.enabled.mechanisms=PLAIN
listener.name.sasl_plaintext.plain.sasl.jaas.config=\
org.apache.kafka.common.security.plain.PlainLoginModule required user_{USER}="{PASSWORD}";
broker.session.timeout.ms=3000
broker.heartbeat.interval.ms=500
offsets.topic.num.partitions=1
transaction.state.log.num.partitions=1
log.segment.delete.delay.ms=1000
log.cleaner.dedupe.buffer.size=2097152
"""


@dataclass
class Broker:
    folder: Path
    address: str
    address_with_password: str
    java: list[str]
    process: subprocess.Popen | None = None

    @property
    def host(self) -> str:
        return self.address.split(":")[0]

    def start(self) -> None:
        self.process = self.run("kafka.Kafka", self.folder / "properties")

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def run(self, *words) -> subprocess.Popen:
        with (self.folder / "log").open("ab") as log:
            return subprocess.Popen([*self.java, "-cp", f"{JARS}/*", *words], stdout=log, stderr=log)


@dataclass(frozen=True)
class Kafka:
    brokers: list[Broker]

    @property
    def addresses(self) -> str:
        return ",".join(broker.address for broker in self.brokers)

    def admin(self) -> AdminClient:
        return AdminClient({"bootstrap.servers": self.addresses} | QUIET)

    def producer(self, **settings) -> Producer:
        """An ordinary producer. An underscore in a setting's name is a dot."""
        settings = {name.replace("_", "."): value for name, value in settings.items()}
        return Producer({"bootstrap.servers": self.addresses, "enable.idempotence": True} | QUIET | settings)

    def create_topic(self, name: str, partitions: int, replicas: int = 3, config: dict[str, str] | None = None) -> None:
        with self.admin() as admin:
            admin.create_topics([NewTopic(name, partitions, replicas, config=config or {})])[name].result()
        wait_until(self.is_whole, f"every broker has {name}")

    def offsets(self, which: OffsetSpec) -> dict[tuple[str, int], int]:
        """The offsets, by topic and partition."""
        with self.admin() as admin:
            topics = admin.list_topics().topics
            asked = {TopicPartition(name, number): which for name, it in topics.items() for number in it.partitions}
            return {(it.topic, it.partition): found.result().offset for it, found in admin.list_offsets(asked).items()}

    def is_whole(self) -> bool:
        """Whether every broker is up, and has caught up."""
        for broker in self.brokers:
            assert broker.process.poll() is None, f"a broker has exited:\n{(broker.folder / 'log').read_text()[-3000:]}"
        try:
            with self.admin() as admin:
                found = admin.list_topics(timeout=2)
        except KafkaException:
            return False
        partitions = [partition for topic in found.topics.values() for partition in topic.partitions.values()]
        return len(found.brokers) == len(self.brokers) and all(len(it.isrs) == len(it.replicas) for it in partitions)


def read_topic(addresses: str, topic: str, isolation: str = "read_committed") -> list[tuple[str, bytes]]:
    """The keys and values in a topic's first partition."""
    settings = {"group.id": "tests", "enable.auto.commit": False, "enable.partition.eof": True}
    consumer = Consumer({"bootstrap.servers": addresses, "isolation.level": isolation} | settings | QUIET)
    consumer.assign([TopicPartition(topic, 0, 0)])
    found = []
    while (message := consumer.poll(60)) is not None and not message.error():
        found.append((message.key().decode(), message.value()))
    consumer.close()
    assert message is not None
    assert message.error().code() == KafkaError._PARTITION_EOF
    return found


@contextmanager
def running_kafka(
    folder: Path,
    heap: str = "512m",
    warms_up: bool = False,
    hosts: Sequence = (),
    size: int = 3,
    controllers: int = 3,
    more_properties: str = "",
    own_sessions: bool = False,
) -> Iterator[Kafka]:
    """`warms_up` is for benchmarks: the brokers then take longer to start, and get faster.

    They are on loopback, unless there are three `hosts` of the fault test's network. The first brokers are also the
    `controllers`. `own_sessions` is as for `running_etcd`.
    """
    assert JARS.exists(), "there is no Kafka to test with: run `scripts/install-kafka`"
    ports = [f"{hosts[n % 3].address if hosts else '127.0.0.1'}:{port}" for n, port in enumerate(free_ports(9))]
    voters = ",".join(f"{number}@{address}" for number, address in enumerate(ports[6 : 6 + controllers]))
    java = ["java", f"-Xmx{heap}", *([] if warms_up else ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"])]
    javas = [host.command(java) for host in hosts] or [["setsid"] * own_sessions + java] * 3
    kafka = Kafka([Broker(folder / f"broker{n}", ports[n], ports[3 + n], javas[n]) for n in range(size)])
    cluster = base64.b64encode(uuid.uuid4().bytes, b"AB").decode().rstrip("=")

    def prepare(number: int, broker: Broker) -> None:
        broker.folder.mkdir(parents=True)
        clients = f"PLAINTEXT://{broker.address},SASL_PLAINTEXT://{broker.address_with_password}"
        own = {
            "node.id": number,
            "process.roles": "broker,controller" if number < controllers else "broker",
            "controller.quorum.voters": voters,
            "listeners": clients + f",CONTROLLER://{ports[6 + number]}" * (number < controllers),
            "advertised.listeners": clients,
            "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT",
            "log.dirs": broker.folder / "data",
            "offsets.topic.replication.factor": size,
            "transaction.state.log.replication.factor": size,
            "transaction.state.log.min.isr": min(size, 2),
        }
        properties = broker.folder / "properties"
        properties.write_text(
            PROPERTIES + more_properties + "".join(f"{name}={value}\n" for name, value in own.items())
        )
        formatting = broker.run("kafka.tools.StorageTool", "format", "-t", cluster, "-c", properties)
        assert formatting.wait() == 0, (broker.folder / "log").read_text()
        broker.start()

    try:
        with ThreadPoolExecutor() as threads:
            list(threads.map(prepare, range(size), kafka.brokers))
        wait_until(kafka.is_whole, "Kafka is up")
        yield kafka
    finally:
        for broker in kafka.brokers:
            broker.kill()
