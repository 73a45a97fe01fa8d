"""Clusters for hostile requests. Their nodes have 512 MiB, and a watchdog that stands in for the kernel kills one that
passes twice that."""

import json
import os
import resource
import shutil
import signal
import socket
import struct
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from http.client import HTTPException
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import processes
from support.api import Api, RefusedError
from support.binary import RELEASE_BUILD, Firstlight, flags
from support.cluster import Cluster
from support.etcd import running_etcd
from support.processes import is_running, send_signal

CEILING_MIB = 1024


def resident_mib(pid: int) -> int:
    try:
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize() >> 20
    except OSError:
        return 0


def family_mib(pid: int) -> int:
    """A process and its descendants, as a container's limit counts them."""
    children = []
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                children += (task / "children").read_text().split()
    return resident_mib(pid) + sum(family_mib(int(child)) for child in children)


def folder_mib(folder: Path) -> float:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                total += os.stat(os.path.join(parent, name)).st_size
    return total / (1 << 20)


def happens(condition, within_s: float) -> bool:
    deadline = time.monotonic() + within_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Guarded(Cluster):
    """A cluster whose nodes are killed when they pass the ceiling."""

    def __init__(self, folder: Path, node_options: tuple[str, ...] = (), binary: Path = RELEASE_BUILD, **options):
        super().__init__(Firstlight(binary), folder, node_options, **options)
        self.measure, self.ceilings, self.killed, self.is_watched = resident_mib, {}, {}, True

    def up(self) -> None:
        self.firstlight.run("cluster", "up", *flags(dir=self.folder, **self.options), *self.node_options)
        self.look_up()

    def watch(self) -> None:
        while self.is_watched:
            for node in self.nodes:
                is_over = self.measure(node.pid) > self.ceilings.get(node.pid, CEILING_MIB)
                if is_over and node.pid not in self.killed and is_running(node.pid):
                    self.killed[node.pid] = node.id
                    send_signal(node.pid, signal.SIGKILL)
            time.sleep(0.005)

    def user(self, name: str, role: str = "analyst", node: int = 0) -> Api:
        token = self.api.json("POST", "/v1/tokens", {"user": name, "role": role})["token"]
        return replace(self.nodes[node].api, token=token, silence_s=30)

    def dead(self) -> list[str]:
        return [node.id for node in self.nodes if not is_running(node.pid)]

    def cpu_s(self) -> float:
        return sum(processes.cpu_s(node.pid) for node in self.nodes if is_running(node.pid))

    def is_idle(self) -> bool:
        before = self.cpu_s()
        time.sleep(1.5)
        return self.cpu_s() - before < 0.15

    def assert_unharmed(self, within_s: float = 30) -> None:
        """Lets the nodes finish what they are doing, since a query may go on after its client has had an error."""
        time.sleep(1)
        happens(self.is_idle, within_s)
        assert not self.killed, f"{sorted(self.killed.values())} passed twice their --memory"
        assert not self.dead(), f"{self.dead()} died"

    def add_scans(self, rows: int = 20_000) -> None:
        path = self.folder.parent / "scans.parquet"
        depots = [f"D{row % 500:03}" for row in range(rows)]
        pq.write_table(pa.table({"id": range(rows), "depot": depots}), path, row_group_size=50_000)
        self.add_table("scans", path)

    def add_stream(self, columns: str) -> None:
        definition = {"schema": f"t TIMESTAMP, {columns}", "time": "t", "lateness": "1s", "partitions": 1}
        self.api.json("PUT", "/v1/streams/s", definition)


@contextmanager
def guarded(tmp_path: Path, etcd: bool = False, binary: Path = RELEASE_BUILD, **options) -> Iterator[Guarded]:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    options = {"nodes": 1, "threads": 2, "memory": "512MiB", "disk": "1GiB"} | options
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path, ignore_errors=True)
        if etcd:
            options["etcd"] = stack.enter_context(running_etcd(tmp_path / "etcd")).endpoints
        cluster = Guarded(tmp_path / "cluster", binary=binary, **options)
        threading.Thread(target=cluster.watch, daemon=True).start()
        try:
            cluster.up()
            yield cluster
        finally:
            # A wedged node would not drain.
            for node in cluster.nodes:
                send_signal(node.pid, signal.SIGKILL)
            cluster.firstlight.attempt("cluster", "down", dir=cluster.folder)
            cluster.is_watched = False


def ending(api: Api, sql: str, within_s: float = 20, **options) -> str:
    """The type of a query's last event, or `refused`, `broken` or `late`. Rows are thrown away as they come."""
    deadline, last, line = time.monotonic() + within_s, "broken", b""
    try:
        with replace(api, silence_s=within_s).open("POST", "/v1/jobs?follow=true", {"sql": sql, **options}) as reply:
            while piece := reply.read1(1 << 20):
                *ends, rest = piece.split(b"\n")
                for end in ends:
                    last, line = (line + end).lstrip().split(b'"', 4)[3].decode(), b""
                line = (line + rest).lstrip()[:40]
                if time.monotonic() > deadline:
                    return "late"
    except RefusedError:
        return "refused"
    except TimeoutError:
        return "late"
    except (OSError, HTTPException):
        return "broken"
    return last


def request_unread(api: Api, method: str, path: str, body: bytes | dict = b"") -> socket.socket:
    """Sends a request, and reads nothing of the reply."""
    address, body = urlsplit(api.url), body if isinstance(body, bytes) else json.dumps(body).encode()
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.settimeout(30)
    connection.connect((address.hostname, address.port))
    head = f"{method} {path} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n"
    connection.sendall(f"{head}Authorization: Bearer {api.token}\r\n\r\n".encode() + body)
    return connection


class Postgres:
    """A session that speaks the wire protocol by hand."""

    def __init__(self, cluster: Cluster, api: Api, timeout_s: float = 60):
        address = urlsplit(cluster.nodes[0].postgres)
        self.socket = socket.create_connection((address.hostname, address.port), timeout=timeout_s)
        self.replies = self.socket.makefile("rb")
        self.send(b"", struct.pack("!I", 3 << 16) + b"user\0anyone\0\0")
        self.read()
        self.send(b"p", api.token.encode() + b"\0")
        self.until_ready()

    def send(self, kind: bytes, body: bytes = b"") -> None:
        self.socket.sendall(kind + struct.pack("!I", len(body) + 4) + body)

    def read(self) -> bytes:
        head = self.replies.read(5)
        if len(head) < 5:
            raise ConnectionError("the node hung up")
        left = struct.unpack("!I", head[1:])[0] - 4
        while left and (piece := self.replies.read(min(left, 1 << 20))):
            left -= len(piece)
        return head[:1]

    def until_ready(self) -> list[bytes]:
        return list(iter(self.read, b"Z"))

    def query(self, sql: str) -> list[bytes]:
        self.send(b"Q", sql.encode() + b"\0")
        return self.until_ready()

    def parse(self, name: str, sql: str, *types: int) -> None:
        self.send(b"P", f"{name}\0{sql}\0".encode() + struct.pack(f"!H{len(types)}I", len(types), *types))

    def close(self) -> None:
        self.replies.close()
        self.socket.close()


def cases(**by_name):
    return pytest.mark.parametrize("case", by_name.values(), ids=by_name.keys())
