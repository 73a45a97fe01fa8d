"""A real etcd, on loopback."""

import json
import shutil
import subprocess
from base64 import b64decode, b64encode
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from support.api import Api, RefusedError
from support.processes import free_ports, wait_until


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

    def control(self, *words) -> str:
        """The output of an `etcdctl` command."""
        command = ["etcdctl", "--endpoints", self.members[0].url, *words]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def stored_keys(self) -> list[str]:
        return self.control("get", "--prefix", "--keys-only", "").split()

    def entries(self) -> dict[bytes, bytes]:
        """The value of every key that has no lease."""
        found = json.loads(self.control("get", "--prefix", "", "--write-out=json"))["kvs"]
        return {b64decode(it["key"]): b64decode(it.get("value", "")) for it in found if "lease" not in it}

    def put(self, entries: dict[bytes, bytes]) -> None:
        """Writes them all in one transaction."""
        puts = [{"key": b64encode(key).decode(), "value": b64encode(value).decode()} for key, value in entries.items()]
        Api(self.members[0].url, None).json("POST", "/v3/kv/txn", {"success": [{"request_put": it} for it in puts]})

    def restore(self, snapshot: Path) -> None:
        """Puts a snapshot in place of the only member's data, as an operator would."""
        (member,) = self.members
        member.process.kill()
        member.process.wait()
        options = dict(zip(member.process.args[1::2], member.process.args[2::2], strict=True))
        shutil.rmtree(options["--data-dir"])
        kept = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
        self.control("snapshot", "restore", snapshot, *(f"{option}={options[option]}" for option in kept))
        with member.log.open("ab") as output:
            process = subprocess.Popen(member.process.args, stdout=output, stderr=output)
        self.members[0] = replace(member, process=process)
        wait_until(self.members[0].is_healthy, "the restored etcd is healthy")


@contextmanager
def running_etcd(folder: Path, size: int = 1, host: str = "127.0.0.1", own_sessions: bool = False) -> Iterator[Etcd]:
    """Linux shares processor time among sessions, and each node has its own. `own_sessions` gives each member one."""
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
                process = subprocess.Popen(command, stdout=output, stderr=output, start_new_session=own_sessions)
            members.append(Member(client_url, process, log))
        wait_until(lambda: all(member.is_healthy() for member in members), "etcd is healthy")
        yield Etcd(members)
    finally:
        for member in members:
            member.process.kill()
            member.process.wait()
