"""The clusters under test: hosts on a network with a three-member etcd, or one machine with the embedded store."""

import atexit
import json
import os
import secrets
import signal
import subprocess
import sysconfig
from abc import ABC, abstractmethod
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path

from faults.chaos import sandbox
from faults.chaos.sandbox import Host, Network
from support import processes
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, cluster_folder_in
from support.folders import found_below
from support.kafka import Kafka, running_kafka

NODES = 5
CLIENT_PORT, EXCHANGE_PORT = 7401, 7402
ETCD_CLIENT_PORT, ETCD_PEER_PORT = 2379, 2380
DISK_MIB = 384
FAKETIME = Path("/usr/lib", sysconfig.get_config_var("MULTIARCH") or "", "faketime/libfaketimeMT.so.1")

# An idle node sends a space twice a second as a keep-alive, so one that is silent for this long is unreachable.
SILENCE_S = 2.5
NO_REPLY = (OSError, HTTPException, RefusedError)


@dataclass(eq=False)
class Node:
    name: str
    api: Api
    dir: Path
    log: Path
    host: Host | None = None
    pid: int | None = None
    """None from when the test kills the node until it restarts it."""

    def signal(self, number: signal.Signals) -> None:
        os.kill(self.pid, number)

    def members(self) -> dict[str, int]:
        """Each member's incarnation, as this node sees it."""
        try:
            return {member["id"]: member["incarnation"] for member in self.api.json("GET", "/v1/nodes")}
        except NO_REPLY:
            return {}


class Rig(ABC):
    firstlight: Firstlight
    nodes: list[Node]
    store: Path
    lines: Path
    """What users' programs read."""
    outputs: Path
    """Where jobs may write."""
    kafka: Kafka | None = None

    @abstractmethod
    def start_the_dead(self) -> None: ...

    @property
    def urls(self) -> list[str]:
        return [node.api.url for node in self.nodes]

    def keeps_leases(self) -> bool:
        """Whether the metadata store is in a state to let a lease run out."""
        return True

    def node(self, name: str) -> Node:
        return next(node for node in self.nodes if node.name == name)

    def kill(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.signal(signal.SIGKILL)
        for node in nodes:
            processes.kill(node.pid)
            node.pid = None

    def wait_until_healthy(self) -> None:
        self.wait_for_nodes()
        if self.kafka:
            processes.wait_until(self.kafka.is_whole, "every broker has caught up")

    def wait_for_nodes(self) -> None:
        def is_whole() -> bool:
            for node in self.nodes:
                assert processes.is_running(node.pid), f"{node.name} ended by itself: see {node.log}"
            first, *others = (node.members() for node in self.nodes)
            return len(first) == len(self.nodes) and all(other == first for other in others)

        processes.wait_until(is_whole, "every node sees every other")

    @property
    def store_folder(self) -> Path:
        return cluster_folder_in(self.store)


class EmbeddedRig(Rig):
    """What `firstlight cluster up` starts, which always has a log. `options` are that command's."""

    def __init__(self, firstlight: Firstlight, folder: Path, _has_log: bool, **options):
        self.store = sandbox.mount_disk(folder / "store", DISK_MIB)
        self.cluster = Cluster(firstlight, folder / "cluster", nodes=NODES, store=self.store, **options)
        self.cluster.up()
        self.firstlight = self.cluster.firstlight
        self.nodes = [
            Node(it.id, Api(it.api.url, it.api.token, SILENCE_S), it.dir, self._log_of(it.id), pid=it.pid)
            for it in self.cluster.nodes
        ]

    def start_the_dead(self) -> None:
        self.cluster.up()
        for node, started in zip(self.nodes, self.cluster.nodes, strict=True):
            assert node.pid in (None, started.pid), f"{node.name} ended by itself: see {node.log}"
            node.pid = started.pid

    def _log_of(self, name: str) -> Path:
        return found_below(self.cluster.folder, f"{name}.log")[0]


class NetworkedRig(Rig):
    """A cluster in which each node has its own host, disk and wall clock. `options` are those of `firstlight node`."""

    def __init__(self, firstlight: Firstlight, folder: Path, has_log: bool, **options):
        assert FAKETIME.exists(), f"there is no {FAKETIME}: install libfaketime"
        token = secrets.token_hex(16)
        self.firstlight, self.options = firstlight.with_variables(FIRSTLIGHT_TOKEN=token), options
        self._waits = folder / "waits.so"
        sandbox.run("cc", "-shared", "-fPIC", Path(__file__).with_name("waits.c"), "-o", self._waits)
        self.network = Network()
        self.etcd = Etcd(self.network, folder)
        if has_log:
            held, hosts = ExitStack(), [self.network.add_host(f"broker{index}") for index in range(3)]
            self.kafka = held.enter_context(running_kafka(folder / "kafka", hosts=hosts))
            atexit.register(held.close)
            self.options |= {"kafka": self.kafka.addresses}
        self.store = sandbox.mount_disk(folder / "store", DISK_MIB)
        self.nodes = []
        for name in (f"node{index}" for index in range(NODES)):
            host, disk = self.network.add_host(name), sandbox.mount_disk(folder / name, DISK_MIB)
            api = Api(f"http://{host.address}:{CLIENT_PORT}", token, SILENCE_S)
            self.nodes.append(Node(name, api, disk, folder / f"{name}.log", host))
            self.set_clock(self.nodes[-1], 0)
        self.start_the_dead()
        self.wait_until_healthy()

    def start_the_dead(self) -> None:
        for node in (node for node in self.nodes if node.pid is None):
            command = self.firstlight.command(
                "node",
                name=node.name,
                dir=node.dir,
                listen=f"{node.host.address}:{CLIENT_PORT}",
                exchange_listen=f"{node.host.address}:{EXCHANGE_PORT}",
                etcd=",".join(map(self.etcd.url, self.etcd.hosts)),
                store=self.store,
                allow_plain_text=True,
                **self.options,
            )
            # Only the wall clock is faked. The monotonic clock cannot be set; pausing the node is what makes it jump.
            fake_clock = {
                "LD_PRELOAD": f"{FAKETIME} {self._waits}",
                "FAKETIME_TIMESTAMP_FILE": str(node.log.with_suffix(".clock")),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
            node.pid = _spawn(node.host.command(command), node.log, self.firstlight.environment() | fake_clock)

    def keeps_leases(self) -> bool:
        return 2 * len(self.etcd.pids) > len(self.etcd.hosts)

    def set_clock(self, node: Node, offset_s: int) -> None:
        staged = node.log.with_suffix(".staged")
        staged.write_text(f"{offset_s:+}\n")
        staged.rename(node.log.with_suffix(".clock"))


class Etcd:
    """Three members with default timing. Their data is in memory, so that a busy disk adds no faults of its own."""

    def __init__(self, network: Network, folder: Path):
        self.folder, self.data = folder, sandbox.mount_disk(folder / "etcd", 4096)
        self.hosts = [network.add_host(f"etcd{index}") for index in range(3)]
        self.pids: dict[Host, int] = {}
        self.start_the_dead()
        self.leader()

    def url(self, host: Host) -> str:
        return f"http://{host.address}:{ETCD_CLIENT_PORT}"

    def start_the_dead(self) -> None:
        peer_urls = {host: f"http://{host.address}:{ETCD_PEER_PORT}" for host in self.hosts}
        for host in (host for host in self.hosts if host not in self.pids):
            command = ["etcd", "--name", host.name, "--data-dir", self.data / host.name]
            command += ["--initial-cluster", ",".join(f"{it.name}={url}" for it, url in peer_urls.items())]
            command += ["--listen-client-urls", self.url(host), "--advertise-client-urls", self.url(host)]
            command += ["--listen-peer-urls", peer_urls[host], "--initial-advertise-peer-urls", peer_urls[host]]
            self.pids[host] = _spawn(host.command(command), self.folder / f"{host.name}.log", dict(os.environ))

    def kill(self, host: Host) -> None:
        processes.kill(self.pids.pop(host))

    def wait_for_quorum(self) -> None:
        def serves(host: Host) -> bool:
            with suppress(*NO_REPLY):
                return bool(Api(self.url(host), None, 0.25).text("POST", "/v3/kv/range", {"key": "AA=="}))
            return False

        processes.wait_until(lambda: any(map(serves, self.hosts)), "etcd has a quorum")

    def leader(self) -> Host:
        """The leader, once all three members agree on one."""

        def agreed() -> Host | None:
            try:
                apis = {host: Api(self.url(host), None, SILENCE_S) for host in self.hosts}
                views = {host: api.json("POST", "/v3/maintenance/status", {}) for host, api in apis.items()}
            except (*NO_REPLY, json.JSONDecodeError):
                return None
            leaders = {view.get("leader") for view in views.values()}
            return next((host for host, view in views.items() if {view["header"]["member_id"]} == leaders), None)

        return processes.wait_until(agreed, "etcd has a leader")


def _spawn(command: list[str], log: Path, environment: dict[str, str]) -> int:
    with log.open("ab") as output:
        return subprocess.Popen(command, env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output).pid
