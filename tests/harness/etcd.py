"""A real etcd, on loopback."""

import json
import subprocess
from base64 import b64encode
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.api import Api, RefusedError
from harness.processes import free_ports, wait_until


@dataclass(frozen=True)
class Member:
    url: str
    process: subprocess.Popen
    log: Path

    def is_healthy(self) -> bool:
        assert self.process.poll() is None, f"etcd has exited:\n{self.log.read_text()}"
        try:
            return json.loads(Api(self.url, None).text("GET", "/health"))["health"] == "true"
        except (OSError, RefusedError):
            return False


@dataclass(frozen=True)
class Etcd:
    members: list[Member]

    @property
    def endpoints(self) -> str:
        return ",".join(member.url for member in self.members)

    def key_count(self) -> int:
        everything = b64encode(b"\0").decode()
        request = {"key": everything, "range_end": everything, "count_only": True}
        return int(Api(self.members[0].url, None).json("POST", "/v3/kv/range", request).get("count", 0))


@contextmanager
def running_etcd(folder: Path, size: int = 1, host: str = "127.0.0.1") -> Iterator[Etcd]:
    folder.mkdir(parents=True, exist_ok=True)
    urls = [f"http://{host}:{port}" for port in free_ports(2 * size)]
    client_urls, peer_urls = urls[:size], urls[size:]
    peers = ",".join(f"etcd{index}={url}" for index, url in enumerate(peer_urls))
    members = []
    try:
        for index, (client_url, peer_url) in enumerate(zip(client_urls, peer_urls, strict=True)):
            name = f"etcd{index}"
            command = ["etcd", "--name", name, "--data-dir", folder / name, "--initial-cluster", peers]
            command += ["--listen-client-urls", client_url, "--advertise-client-urls", client_url]
            command += ["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url]
            log = folder / f"{name}.log"
            with log.open("ab") as output:
                members.append(Member(client_url, subprocess.Popen(command, stdout=output, stderr=output), log))
        wait_until(lambda: all(member.is_healthy() for member in members), "etcd is healthy")
        yield Etcd(members)
    finally:
        for member in members:
            member.process.kill()
            member.process.wait()
