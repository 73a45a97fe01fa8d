"""Avro and a schema registry's framing, from a broker that wants OAuth and grants only what the documents ask for."""

import base64
import io
import json
import re
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from uuid import uuid4

import fastavro
from confluent_kafka.admin import (
    AclBinding,
    AclOperation,
    AclPermissionType,
    OffsetSpec,
    ResourcePatternType,
    ResourceType,
)

from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.kafka import Kafka, running_kafka
from support.live_stream import restart_every_node
from support.machines import away
from support.processes import wait_until
from support.streams import post, rows, status, wait_for_records

SCHEMA = "at TIMESTAMP, id BIGINT, charge DECIMAL(12,2), kg DOUBLE, dest STRUCT(country VARCHAR), note VARCHAR"
FIELDS = {
    "at": {"type": "long", "logicalType": "timestamp-millis"},
    "id": "int",
    "charge": {"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": 2},
    "kg": ["null", "double"],
    "dest": {"type": "record", "name": "Dest", "fields": [{"name": "country", "type": "string"}]},
    "note": ["null", "string", "long"],
}
FIRST = {"type": "record", "name": "Scan", "fields": [{"name": name, "type": it} for name, it in FIELDS.items()]}
SECOND = FIRST | {"fields": [{"name": "bay", "type": {"type": "array", "items": "int"}}, *FIRST["fields"]]}
AT = datetime(2024, 5, 6, 7, 8, 9, 123000, UTC)
TOKEN_LIFE_S = 6
SECURED = """
sasl.enabled.mechanisms=OAUTHBEARER
listener.name.sasl_plaintext.oauthbearer.sasl.jaas.config=\
org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required unsecuredLoginStringClaim_sub="broker";
listener.name.sasl_plaintext.oauthbearer.connections.max.reauth.ms=60000
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
super.users=User:ANONYMOUS
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
offsets.topic.replication.factor=1
"""


class Services(ThreadingHTTPServer):
    """An issuer of tokens, and a schema registry. Both want the login `firstlight:secret`."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url, self.schemas = f"http://127.0.0.1:{self.server_port}", {1: FIRST, 2: SECOND}
        self.tokens, self.outage_refusals, self.is_registry_down = 0, 0, False


class Handler(BaseHTTPRequestHandler):
    server: Services

    def do_POST(self) -> None:
        assert self.rfile.read(int(self.headers["Content-Length"])) == b"grant_type=client_credentials&scope=kafka"
        self.server.tokens += 1
        parts = [{"alg": "none"}, {"sub": "firstlight", "iat": time.time() - 1, "exp": time.time() + TOKEN_LIFE_S}]
        token = "".join(base64.urlsafe_b64encode(json.dumps(it).encode()).decode().rstrip("=") + "." for it in parts)
        self.reply(200, {"access_token": token, "expires_in": TOKEN_LIFE_S})

    def do_GET(self) -> None:
        schema = self.server.schemas.get(int(re.search(r"/schemas/ids/(\d+)", self.path)[1]))
        if self.server.is_registry_down:
            self.server.outage_refusals += 1
            self.reply(503, {})
        else:
            self.reply(*((200, {"schema": json.dumps(schema)}) if schema else (404, {"error_code": 40403})))

    def reply(self, code: int, body: dict) -> None:
        is_known = self.headers["Authorization"] == f"Basic {base64.b64encode(b'firstlight:secret').decode()}"
        self.send_response(code if is_known else 401)
        self.end_headers()
        self.wfile.write(json.dumps(body if is_known else {}).encode())

    def log_message(self, *_) -> None:
        pass


@contextmanager
def running_services() -> Iterator[Services]:
    with Services() as services:
        threading.Thread(target=services.serve_forever, daemon=True).start()
        yield services
        services.shutdown()


def avro(schema: dict, number: int, **more) -> bytes:
    record = {"at": AT, "id": number, "charge": Decimal("12.50"), "kg": 1.5, "dest": {"country": "SE"}, "note": None}
    fastavro.schemaless_writer(written := io.BytesIO(), schema, record | more)
    return written.getvalue()


def framed(schema_id: int, message: bytes) -> bytes:
    return b"\0" + schema_id.to_bytes(4) + message


def fill(kafka: Kafka, topic: str, messages: list[bytes]) -> None:
    producer = kafka.producer()
    for message in messages:
        producer.produce(topic, message)
    assert producer.flush() == 0


def create(cluster: Cluster, kafka: Kafka, name: str, messages: list[bytes], **options) -> None:
    kafka.create_topic(f"theirs.{name}", partitions=1, replicas=1)
    fill(kafka, f"theirs.{name}", messages)
    cluster.run("stream", "create", name, schema=SCHEMA, time="at", lateness="1h", topic=f"theirs.{name}", **options)


def grant(kafka: Kafka, prefix: str, *operations: str, kind: ResourceType = ResourceType.TOPIC) -> None:
    resource = kind, prefix, ResourcePatternType.PREFIXED, "User:firstlight", "*"
    admin = kafka.admin()
    rights = [AclBinding(*resource, AclOperation[it], AclPermissionType.ALLOW) for it in operations]
    for granting in admin.create_acls(rights).values():
        granting.result()


def test_real_messages_from_a_secured_broker(tmp_path):
    with (
        running_services() as services,
        running_kafka(tmp_path / "kafka", size=1, controllers=1, more_properties=SECURED) as kafka,
    ):
        grant(kafka, "theirs.", "READ")
        grant(kafka, "firstlight.", "CREATE", "READ", "WRITE", "DELETE")
        (properties := tmp_path / "kafka.properties").write_text(f"""
            security.protocol=SASL_PLAINTEXT
            sasl.mechanism=OAUTHBEARER
            sasl.oauthbearer.method=oidc
            sasl.oauthbearer.token.endpoint.url={services.url}/token
            sasl.oauthbearer.client.id=firstlight
            sasl.oauthbearer.client.secret=secret
            sasl.oauthbearer.scope=kafka
            schema.registry.url={services.url}
            schema.registry.basic.auth.user.info=firstlight:secret""")
        options = {"kafka": kafka.brokers[0].address_with_password, "kafka_properties": properties}
        with running_cluster(Firstlight(), tmp_path, nodes=1, threads=1, memory="512MiB", **options) as cluster:
            cluster.run("stream", "create", "ours", schema=SCHEMA, time="at", lateness="1h", partitions=1)
            json_may_have_a_registrys_header(cluster, kafka)
            avro_may_have_a_schema_of_its_own(cluster, kafka)
            issued = services.tokens
            wait_until(lambda: services.tokens > issued + 1, "the first tokens have expired")
            assert post(cluster.api, "ours", [{"at": AT.isoformat()}], "key")["accepted"] == 1
            avro_names_its_schema_in_the_registry(cluster, kafka, services)
            a_sink_logs_in_too(cluster, kafka)


def json_may_have_a_registrys_header(cluster: Cluster, kafka: Kafka) -> None:
    messages = [framed(7, b'{"at": 1714979289123, "id": 1}'), b'{"at": 1714979289123, "id": 2}', framed(7, b"no")]
    create(cluster, kafka, "framed", messages, epoch="ms", **{"from": "1h"})
    assert wait_for_records(cluster, "framed", 3)["rejected"] == 1
    assert ["cannot be read" in it for it in status(cluster, "framed")["warnings"]] == [True]
    assert rows(cluster, "SELECT at, sum(id) AS ids FROM framed GROUP BY at") == [
        {"at": "2024-05-06T07:08:09.123Z", "ids": 3}
    ]


def avro_may_have_a_schema_of_its_own(cluster: Cluster, kafka: Kafka) -> None:
    (file := cluster.folder.parent / "scan.avsc").write_text(json.dumps(FIRST))
    messages = [avro(FIRST, number) if number % 1000 else avro(FIRST, number)[:-3] for number in range(3000)]
    create(cluster, kafka, "bare", messages, avro_schema=file)
    assert wait_for_records(cluster, "bare", 3000)["rejected"] == 3
    assert rows(cluster, "SELECT sum(id) AS ids FROM bare") == [{"ids": sum(range(3000)) - 3000}]
    odd = {"at": FIELDS["at"], "note": {"type": "string", "logicalType": "uuid"}}
    odd["tags"] = {"type": "map", "values": ["null", "int"]}
    schema, key = FIRST | {"fields": [{"name": name, "type": it} for name, it in odd.items()]}, uuid4()
    file.write_text(json.dumps(schema))
    create(cluster, kafka, "odd", [avro(schema, 0, note=key, tags={"unset": None})], avro_schema=file)
    wait_for_records(cluster, "odd", 1)
    expected = [{"note": str(key), "kept": '{"tags":{"unset":null}}'}]
    assert rows(cluster, "SELECT note, _unknown_keys AS kept FROM odd") == expected
    file.write_text("{}")
    options = {"schema": SCHEMA, "time": "at", "lateness": "1h", "topic": "theirs.bare", "avro_schema": file}
    assert "cannot be used" in cluster.fail("stream", "create", "bad", **options)


def avro_names_its_schema_in_the_registry(cluster: Cluster, kafka: Kafka, services: Services) -> None:
    create(cluster, kafka, "scans", [], format="avro")
    good = [
        framed(1, avro(FIRST, 1, note="text")),
        framed(2, avro(SECOND, 2, bay=[4], note=5, kg=float("nan"))),
        framed(1, avro(FIRST, 3, kg=None)),
    ]
    bad = [framed(1, avro(FIRST, 4)[:5]), framed(1, avro(FIRST, 5) + b"!"), framed(3, avro(FIRST, 6)), b"{}"]
    # The table cannot be written, so these messages are parsed again after the restart.
    with away(cluster.store_folder / "streams" / status(cluster, "scans")["id"] / "table"):
        services.is_registry_down = True
        fill(kafka, "theirs.scans", [good[0], *bad[:2], good[1], *bad[2:], good[2]])
        wait_until(lambda: services.outage_refusals > 1, "the registry is asked again")
        assert sum(status(cluster, "scans")["records"].values()) == 0
        services.is_registry_down = False
        wait_until(lambda: sum(status(cluster, "scans")["records"].values()) == 7, "all are decided")
        services.schemas[3] = FIRST
        restart_every_node(cluster)
    fill(kafka, "theirs.scans", [framed(3, avro(FIRST, 7))])
    assert wait_for_records(cluster, "scans", 8)["rejected"] == 4
    sql = "SELECT id, lower(CAST(kg AS VARCHAR)) AS kg, note, _unknown_keys AS kept FROM scans ORDER BY id"
    expected = [[1, "1.5", "text", None], [2, "nan", "5", '{"bay":[4]}'], [3, None, None, None], [7, "1.5", None, None]]
    assert [list(it.values()) for it in rows(cluster, sql)] == expected
    alike = rows(cluster, "SELECT DISTINCT at, charge, dest.country AS country FROM scans")
    assert alike == [{"at": "2024-05-06T07:08:09.123Z", "charge": "12.50", "country": "SE"}]
    rejected = rows(cluster, "SELECT record, why FROM scans_rejected ORDER BY log_offset")
    assert [base64.b64decode(it["record"]) for it in rejected] == bad
    causes = ["no Avro record", "left over", "no Avro schema 3", "five bytes"]
    assert all(cause in it["why"] for cause, it in zip(causes, rejected, strict=True)), rejected


def a_sink_logs_in_too(cluster: Cluster, kafka: Kafka) -> None:
    grant(kafka, "windows", "READ", "WRITE")
    grant(kafka, "firstlight.sink.", "WRITE", kind=ResourceType.TRANSACTIONAL_ID)
    grant(kafka, "firstlight.sink.", "READ", kind=ResourceType.GROUP)
    kafka.create_topic("windows", partitions=1, replicas=1)
    cluster.run("stream", "alter", "ours", lateness="1s", idle="1s")
    job = cluster.api.submit("SELECT count(*) AS n FROM TUMBLE(ours, at, INTERVAL '1 second')", since="start")
    cluster.api.text("POST", "/v1/destinations", {"topic": "windows"})
    cluster.api.text("PUT", "/v1/sinks/out", {"query": job, "to": {"topic": "windows"}, "after": 0})
    wait_until(lambda: kafka.offsets(OffsetSpec.latest())["windows", 0] >= 2, "a window and its commit are written")
