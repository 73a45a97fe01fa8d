"""A node under more than it can take: many senders, idle and slow sockets, and a metadata store that pauses."""

import asyncio
import json
import os
import re
import signal
import socket
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, closing
from dataclasses import replace
from http.client import HTTPConnection
from itertools import count
from urllib.parse import urlsplit

import pytest

from support import streams
from support.api import Api, RefusedError
from support.cluster import Cluster, running_cluster
from support.etcd import Etcd, running_etcd
from support.processes import TIMEOUT_S, freeze, raise_open_file_limit, wait_until
from support.streams import post, rows, scan, wait_for_records

MIB = 1 << 20
RECORDS = "/v1/streams/scans/records"


@pytest.fixture
def one_node(firstlight, tmp_path) -> Iterator[Cluster]:
    """A single node that buffers at most 16 MiB of batches."""
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory="512MiB") as cluster:
        streams.create(cluster, "scans")
        yield cluster


@pytest.fixture
def etcd(tmp_path) -> Iterator[Etcd]:
    with running_etcd(tmp_path / "etcd") as etcd:
        yield etcd


@pytest.fixture
def on_etcd(firstlight, tmp_path, etcd) -> Iterator[Cluster]:
    """Three nodes, each of which holds up to 512 small batches at once."""
    with running_cluster(firstlight, tmp_path, nodes=3, threads=2, memory="4GiB", etcd=etcd.endpoints) as cluster:
        streams.create(cluster, "scans", lateness="1h")
        yield cluster


@pytest.fixture
def sockets() -> Iterator[ExitStack]:
    raise_open_file_limit()
    with ExitStack() as stack:
        yield stack


def new_user(cluster: Cluster, name: str, role: str) -> Api:
    token = cluster.api.json("POST", "/v1/tokens", {"user": name, "role": role})["token"]
    return replace(cluster.api, token=token, silence_s=TIMEOUT_S / 2)


def stall(sockets: ExitStack, api: Api, path: str, announced_bytes: int, sent_bytes: int) -> HTTPConnection:
    """Sends the start of a request's body, and then nothing."""
    connection = sockets.enter_context(closing(api.connect()))
    headers = {"Authorization": f"Bearer {api.token}", "Content-Length": str(announced_bytes)}
    connection.request("POST", path, b" " * sent_bytes, headers)
    return connection


def wait_until_held(api: Api, held_bytes: int) -> None:
    wait_until(lambda: api.metrics()["firstlight_ingest_bytes"] == held_bytes, f"batches hold {held_bytes} bytes")


def test_overload_is_refused_at_16_mib_and_not_queued(one_node, sockets):
    for _ in range(15):
        stall(sockets, one_node.api, RECORDS, MIB + 1, MIB)
    wait_until_held(one_node.api, 15 * MIB)
    post(one_node.api, "scans", [" " * MIB])
    with pytest.raises(RefusedError, match="429"):
        post(one_node.api, "scans", [" " * (MIB + 1)])

    stall(sockets, one_node.api, RECORDS, MIB + 1, MIB)
    wait_until_held(one_node.api, 16 * MIB)
    with pytest.raises(RefusedError, match="429"):
        post(one_node.api, "scans", [])

    sockets.close()
    wait_until_held(one_node.api, 0)
    post(one_node.api, "scans", [" " * (16 * MIB)])
    with pytest.raises(RefusedError, match="413"):
        post(one_node.api, "scans", [" " * (16 * MIB + 1)])


def test_idle_sockets_keep_no_batch_out_even_of_the_same_token(one_node, sockets):
    for _ in range(200):
        stall(sockets, one_node.api, RECORDS, 16 * MIB, 1)
    # The node takes connections in order, so it has seen theirs once it has answered this.
    one_node.api.metrics()
    assert post(one_node.api, "scans", [scan(0, time.time()), " " * (15 * MIB)])["accepted"] == 1


def test_a_user_whose_slow_batches_fill_the_node_loses_one_to_another_user(one_node, sockets):
    slow, other = new_user(one_node, "slow", "ingest"), new_user(one_node, "other", "ingest")
    stalled = [stall(sockets, slow, RECORDS, 4 * MIB + 1, 4 * MIB) for _ in range(4)]
    wait_until_held(one_node.api, 16 * MIB)
    assert post(other, "scans", [scan(0, time.time())])["accepted"] == 1

    def finish(connection: HTTPConnection) -> int:
        connection.send(b" ")
        return connection.getresponse().status

    assert Counter(map(finish, stalled)) == {200: 3, 429: 1}


@pytest.mark.parametrize("sent_bytes", [1, 2 * MIB - 1], ids=["idle", "nearly sent"])
def test_an_analysts_stalled_submits_keep_no_large_submit_out(one_node, sockets, sent_bytes):
    slow, other = new_user(one_node, "slow", "analyst"), new_user(one_node, "other", "analyst")
    for _ in range(140):
        stall(sockets, slow, "/v1/jobs", 2 * MIB, sent_bytes)
    body = json.dumps({"sql": "SELECT 1"}).encode().ljust(2 * MIB)
    assert other.json("POST", "/v1/jobs", body)["job"]


def test_one_user_may_keep_only_half_of_the_connections(one_node, sockets):
    greedy, url = new_user(one_node, "greedy", "ingest"), urlsplit(one_node.api.url)
    request = f"GET /v1/me HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {greedy.token}\r\n\r\n".encode()

    def connect_and_stay() -> int:
        connection = sockets.enter_context(socket.create_connection((url.hostname, url.port)))
        connection.sendall(request)
        return int(connection.recv(1024).split()[1])

    assert Counter(connect_and_stay() for _ in range(8200)) == {200: 8192, 429: 8}
    assert post(one_node.api, "scans", [scan(0, time.time())])["accepted"] == 1


def etcd_reads(etcd: Etcd) -> int:
    metrics = Api(etcd.members[0].url, None).text("GET", "/metrics")
    return int(float(re.search(r'^grpc_server_started_total\{grpc_method="Range".* (\S+)$', metrics, re.M)[1]))


class Senders:
    """Concurrent senders, each sending small batches in turn and retrying each until it is acknowledged."""

    PAUSE_S, REQUEST_TIMEOUT_S = 1, 10

    def __init__(self, cluster: Cluster):
        self.cluster, self.numbers, self.is_stopping = cluster, count(), False
        self.acknowledged: list[int] = []
        self.replies: Counter[int | None] = Counter()

    async def send(self, index: int, of: int) -> None:
        api = self.cluster.nodes[index % len(self.cluster.nodes)].api
        await asyncio.sleep(self.PAUSE_S * index / of)
        while not self.is_stopping:
            record = scan(next(self.numbers), time.time())
            while await self.try_once(api, record) != 200:
                await asyncio.sleep(self.PAUSE_S)
            self.acknowledged.append(record["id"])
            await asyncio.sleep(self.PAUSE_S)

    async def try_once(self, api: Api, record: dict) -> int | None:
        url, body, status = urlsplit(api.url), json.dumps(record), None
        head = f"POST {RECORDS} HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {api.token}\r\n"
        head += f"Idempotency-Key: {record['id']}\r\nContent-Length: {len(body)}\r\nConnection: close\r\n\r\n"
        try:
            async with asyncio.timeout(self.REQUEST_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(url.hostname, url.port)
                with closing(writer):
                    writer.write((head + body).encode())
                    status = int((await reader.read()).split()[1])
        except (OSError, IndexError):
            pass
        self.replies[status] += 1
        assert status in (None, 200, 429, 503)
        return status

    async def wait_for(self, batches: int) -> None:
        """Until so many more have been acknowledged."""
        target, deadline = len(self.acknowledged) + batches, time.monotonic() + TIMEOUT_S
        while len(self.acknowledged) < target:
            assert time.monotonic() < deadline, f"ingest has stalled: {self.replies}"
            await asyncio.sleep(0.1)


def test_ingest_recovers_from_a_pause_of_etcd_while_2400_senders_retry(on_etcd, etcd):
    raise_open_file_limit()
    senders, etcd_pid = Senders(on_etcd), etcd.members[0].process.pid

    async def story() -> tuple[int, int]:
        async with asyncio.TaskGroup() as tasks:
            for index in range(2400):
                tasks.create_task(senders.send(index, of=2400))
            await senders.wait_for(1000)
            freeze(etcd_pid)
            try:
                await asyncio.sleep(15)
            finally:
                os.kill(etcd_pid, signal.SIGCONT)
            await senders.wait_for(2400)
            reads, batches = await asyncio.to_thread(etcd_reads, etcd), len(senders.acknowledged)
            await senders.wait_for(2400)
            reads, batches = await asyncio.to_thread(etcd_reads, etcd) - reads, len(senders.acknowledged) - batches
            senders.is_stopping = True
        return reads, batches

    reads, batches = asyncio.run(story())
    print(f"{reads} reads of etcd for {batches} batches; replies: {senders.replies}")
    assert reads < batches, "batches are read for one by one"
    wait_for_records(on_etcd, "scans", len(senders.acknowledged))
    assert sorted(row["id"] for row in rows(on_etcd, "SELECT id FROM scans")) == sorted(senders.acknowledged)


def test_no_node_takes_a_batch_for_a_stream_that_was_dropped_or_replaced_at_another(on_etcd):
    here, there, path = on_etcd.nodes[0].api, on_etcd.nodes[1].api, "/v1/streams/scans"
    definition = {"schema": streams.SCHEMA, "time": "scan_time", "lateness": "1h"}
    post(there, "scans", [scan(0, time.time())])
    here.text("DELETE", path)
    with pytest.raises(RefusedError, match="404"):
        post(there, "scans", [scan(1, time.time())])

    here.json("PUT", path, definition)
    post(there, "scans", [scan(2, time.time())])
    # The new stream is created while the drop is still under way, as another administrator might.
    with closing(here.connect()) as dropping:
        dropping.request("DELETE", path, headers={"Authorization": f"Bearer {here.token}"})
        wait_until(lambda: not here.json("GET", "/v1/streams"), "the name is free")
        here.json("PUT", path, definition)
        post(there, "scans", [scan(3, time.time())])
        assert dropping.getresponse().status == 204
    wait_for_records(on_etcd, "scans", 1)
    assert rows(on_etcd, "SELECT id FROM scans") == [{"id": 3}]
