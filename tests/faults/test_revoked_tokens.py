"""A token that was revoked while a node was cut off from etcd changes nothing there when the link heals."""

import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import replace

import pytest

from support.api import Api, RefusedError
from support.etcd import running_etcd
from support.machines import Nodes
from support.scans import PER_SECOND, create

ADMINISTRATOR = {"user": "mallory", "role": "administrator"}
#: A node's watch now and then reconnects before a request arrives, so each test heals the link this many times.
HEALS = 8


class Link:
    """A TCP proxy that, while it is down, closes every connection."""

    def __init__(self, port: int):
        self.listener, self.is_up, self.sockets = socket.create_server(("127.0.0.1", 0)), True, []
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=[port], daemon=True).start()

    def cut(self) -> None:
        self.is_up = False
        while self.sockets:
            with suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)

    def _accept(self, port: int) -> None:
        with suppress(OSError):
            while near := self.listener.accept()[0]:
                if not self.is_up:
                    near.close()
                    continue
                far = socket.create_connection(("127.0.0.1", port))
                self.sockets += [near, far]
                for pair in ((near, far), (far, near)):
                    threading.Thread(target=self._pump, args=pair, daemon=True).start()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


@pytest.fixture
def pair(tmp_path):
    """A healthy node, another, and the other's link to etcd."""
    with running_etcd(tmp_path / "etcd") as etcd, Nodes(tmp_path, etcd=etcd.endpoints) as nodes:
        healthy, link = nodes.start("a"), Link(int(etcd.endpoints.rsplit(":", 1)[1]))
        nodes.options["etcd"] = link.url
        with link.listener:
            yield healthy, nodes.start("b"), link


def revoke_during_a_cut(healthy: Api, link: Link, token_id: str, heal: int) -> None:
    link.cut()
    healthy.json("DELETE", f"/v1/tokens/{token_id}")
    time.sleep(1.5 + 0.03 * heal)
    link.is_up = True


def test_a_request_whose_body_comes_as_the_link_heals_makes_no_token(pair):
    (healthy, other, link), body = pair, json.dumps(ADMINISTRATOR).encode()
    for heal in range(HEALS):
        made = healthy.json("POST", "/v1/tokens", ADMINISTRATOR)
        before = len(healthy.json("GET", "/v1/tokens"))
        time.sleep(1.5)
        headers = {"Authorization": f"Bearer {made['token']}", "Content-Length": str(len(body))}
        with ExitStack() as stack:
            held = [stack.enter_context(closing(other.connect())) for _ in range(12)]
            for connection in held:
                connection.request("POST", "/v1/tokens", headers=headers)
            time.sleep(0.3)
            revoke_during_a_cut(healthy, link, made["id"], heal)
            for connection in held:
                with suppress(OSError):
                    connection.send(body)
                time.sleep(0.01)
            time.sleep(0.5)
        assert len(healthy.json("GET", "/v1/tokens")) == before


def test_a_revoked_administrator_cancels_no_query_of_another_user(pair):
    healthy, other, link = pair
    create(healthy)
    job = healthy.submit(PER_SECOND)

    def cancel(api: Api) -> None:
        while True:
            try:
                return api.cancel(job)
            except RefusedError as refusal:
                if refusal.status != 503:
                    return None

    for heal in range(HEALS):
        made = healthy.json("POST", "/v1/tokens", ADMINISTRATOR)
        time.sleep(1.5)
        revoke_during_a_cut(healthy, link, made["id"], heal)
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(cancel, [replace(other, token=made["token"])] * 8))
        time.sleep(0.5)
        assert {it["job"]: it["state"] for it in healthy.json("GET", "/v1/jobs")}[job] == "running"
