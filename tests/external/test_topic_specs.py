"""Avro's enums, times and unions are read, and a sink keeps to its topic's limit."""

import io
import uuid
from datetime import UTC, datetime

import fastavro
import pytest

from external.test_real_messages import fill, framed, running_services
from support.bugs import control
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL
from support.kafka import read_topic, running_kafka
from support.live_stream import SCHEMA, SECONDS, eventually, record, send
from support.streams import rows, wait_for_records


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    with running_kafka(tmp_path_factory.mktemp("kafka"), size=1, controllers=1) as kafka:
        yield kafka


@pytest.fixture(scope="module")
def registry():
    with running_services() as services:
        yield services


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, kafka, registry):
    folder = tmp_path_factory.mktemp("cluster")
    properties = folder / "kafka.properties"
    properties.write_text(f"schema.registry.url={registry.url}\nschema.registry.basic.auth.user.info=firstlight:secret")
    options = {"kafka": kafka.addresses, "kafka_properties": properties}
    with running_cluster(FIRSTLIGHT, folder, nodes=1, **SMALL, **options) as cluster:
        yield cluster


def scan_schema(depot="string", name: str = "Scan") -> dict:
    fields = {"at": {"type": "long", "logicalType": "timestamp-millis"}, "id": "int", "depot": depot}
    return {"type": "record", "name": name, "fields": [{"name": field, "type": it} for field, it in fields.items()]}


def depots(count: int) -> dict:
    return {"type": "enum", "name": "Depot", "symbols": [f"D{number}" for number in range(count)]}


def message(registry, schema, id: int, depot="D1") -> bytes:
    if schema not in registry.schemas.values():
        registry.schemas[len(registry.schemas) + 1] = schema
    fastavro.schemaless_writer(written := io.BytesIO(), schema, {"at": datetime.now(UTC), "id": id, "depot": depot})
    return framed(next(number for number, it in registry.schemas.items() if it == schema), written.getvalue())


def avro_stream(cluster, kafka, messages: list[bytes]) -> str:
    name = f"s{uuid.uuid4().hex[:8]}"
    kafka.create_topic(name, partitions=1, replicas=1)
    fill(kafka, name, messages)
    columns = "at TIMESTAMP, id BIGINT, depot VARCHAR"
    cluster.run("stream", "create", name, schema=columns, time="at", lateness="1h", topic=name, format="avro")
    return name


def ids_and_causes(cluster, name: str, messages: int) -> tuple[list[int], list[str]]:
    wait_for_records(cluster, name, messages)
    ids = [it["id"] for it in rows(cluster, f"SELECT id FROM {name} WHERE depot = 'D1' ORDER BY id")]
    return ids, [it["why"] for it in rows(cluster, f"SELECT why FROM {name}_rejected")]


@pytest.mark.parametrize("symbols", [control(3), 50])
def test_avro_with_an_enum_is_read_from_a_quiet_topic(cluster, kafka, registry, symbols):
    name = avro_stream(cluster, kafka, [])
    for id in range(3):
        fill(kafka, name, [message(registry, scan_schema(depots(symbols)), id)])
        wait_for_records(cluster, name, id + 1)
    assert ids_and_causes(cluster, name, 3) == ([0, 1, 2], [])


@pytest.mark.parametrize("symbols", [control(3), 250])
def test_a_damaged_avro_message_takes_no_neighbour_with_it(cluster, kafka, registry, symbols):
    messages = [message(registry, scan_schema(depots(symbols)), id) for id in range(1000)]
    messages[500] = messages[500][:-2]
    ids, causes = ids_and_causes(cluster, avro_stream(cluster, kafka, messages), 1000)
    assert (len(ids), len(causes)) == (999, 1)


@pytest.mark.parametrize("milliseconds", [control(0), 2**63 - 1])
def test_an_avro_time_is_never_stored_as_an_error_message(cluster, kafka, registry, milliseconds):
    schema = scan_schema(scan_schema()["fields"][0]["type"])
    name = avro_stream(cluster, kafka, [message(registry, schema, 1, depot=milliseconds)])
    wait_for_records(cluster, name, 1)
    kept = rows(cluster, f"SELECT depot AS text FROM {name} UNION ALL SELECT record FROM {name}_rejected")
    assert ["ERROR" in it["text"] for it in kept] == [False], kept


@pytest.mark.parametrize("is_union", [control(False), True])
def test_a_topic_may_have_a_union_of_records_as_its_schema(cluster, kafka, registry, is_union):
    schema = [scan_schema(), scan_schema("long", "Pickup")] if is_union else scan_schema()
    name = avro_stream(cluster, kafka, [message(registry, schema, id) for id in range(3)])
    assert ids_and_causes(cluster, name, 3) == ([0, 1, 2], [])


@pytest.mark.parametrize("limit", [control(1_000_000), 100_000])
@pytest.mark.parametrize(("windows", "groups"), [(1, 3000), (60, 60)], ids=["one window", "a backlog"])
def test_a_sink_keeps_within_its_topics_limit(cluster, kafka, limit, windows, groups):
    """No row has 100 bytes. In the backlog, no window has 10,000."""
    topic = f"out{uuid.uuid4().hex[:8]}"
    kafka.create_topic(topic, 1, replicas=1, config={"max.message.bytes": str(limit)})
    cluster.run("stream", "create", "s", schema=SCHEMA, time="ts", lateness="1s", partitions=1)
    try:
        for second in range(windows):
            send(cluster, *(record(1_000_000_000 + second, code=uuid.uuid4().hex) for _ in range(groups)))
        job = cluster.api.submit(f"SELECT code, count(*) AS n FROM {SECONDS} GROUP BY code", since="start")
        send(cluster, record(1_000_000_005 + windows))
        assert eventually(lambda: rows(cluster, f"SELECT count(*) AS n FROM windows_{job}")[0]["n"] >= windows * groups)
        cluster.run("sink", "allow", topic=topic)
        cluster.run("sink", "create", topic, query=job, topic=topic)

        def sink() -> dict:
            return cluster.api.json("GET", f"/v1/sinks/{topic}")

        assert eventually(lambda: sink()["delivered"] >= windows, 30), sink()["error"]
        assert eventually(lambda: len(read_topic(kafka.addresses, topic)) >= windows)
    finally:
        cluster.firstlight.attempt("sink", "drop", topic, cluster=cluster.urls)
        cluster.api.text("DELETE", "/v1/streams/s")
