"""The machines: each node in its own network namespace, with etcd and an S3 server on a bridge between them.

It must run in network, mount and process namespaces of its own, which `enter_namespaces` arranges.
"""

import http.client
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from pyarrow import fs

from support import processes, s3

PROJECT = Path(__file__).resolve().parents[3]
BINARY = PROJECT / "target" / "release" / "firstlight"
CLIENTS, ETCD, STORE = "10.7.0.1", "10.7.0.2", "10.7.0.3"
HTTP_PORT, EXCHANGE_PORT, POSTGRES_PORT = 7401, 7402, 7403


def enter_namespaces() -> None:
    """Runs this program again where its rules touch nothing else, and where all that it starts dies with it."""
    if os.getpid() != 1:
        user = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        private = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *user, *private, *sys.orig_argv])


def sh(command: str, text: str | None = None) -> None:
    subprocess.run(command, shell=True, check=True, input=text, text=True)


def until(condition, seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def answers(host: str, port: int, path: str) -> bool:
    connection = http.client.HTTPConnection(host, port, timeout=2)
    try:
        connection.request("GET", path)
        return connection.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()


class Process:
    """A server that can be killed, paused and started again. `wanted` is false if we ended it."""

    def __init__(self, name: str, command: list, log: Path, environment: dict | None = None):
        self.name, self.command, self.log, self.environment = name, [str(word) for word in command], log, environment
        self.process, self.wanted = None, False

    def start(self) -> None:
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.environment
            )
        self.wanted = True

    def kill(self) -> None:
        self.wanted = False
        self.process.kill()
        self.process.wait()

    def signal(self, number: signal.Signals) -> None:
        self.process.send_signal(number)


class Node(Process):
    """The embedded stores serve loopback only, so with them nodes share one network, which cannot be cut."""

    def __init__(self, index: int, lab: "Lab", options: list):
        name, self.host = f"n{index}", f"{'127.0.0' if lab.embedded else '10.7.0'}.{10 + index}"
        self.url, self.dir = f"http://{self.host}:{HTTP_PORT}", lab.work / name
        command = [lab.builds[0], "node", "--name", name, "--dir", self.dir, "--allow-plain-text"]
        command += ["--listen", f"{self.host}:{HTTP_PORT}", "--exchange-listen", f"{self.host}:{EXCHANGE_PORT}"]
        command += ["--postgres-listen", f"{self.host}:{POSTGRES_PORT}", *options]
        if not lab.embedded:
            command = ["nsenter", f"--net=/run/netns/{name}", *command]
            sh(f"""ip netns add {name}; ip link add v{name} type veth peer name eth0 netns {name}
                ip link set v{name} master hub up; ip -n {name} addr add {self.host}/24 dev eth0
                ip -n {name} link set eth0 up; ip -n {name} link set lo up""")
        super().__init__(name, command, lab.logs / f"{name}.log", lab.environment)

    def is_ready(self) -> bool:
        return answers(self.host, HTTP_PORT, "/readyz")

    def deafen(self, hosts: list[str]) -> None:
        """From now on drops all packets from just these hosts."""
        rule = f"ip saddr {{ {', '.join(hosts)} }} drop;" if hosts else ""
        rules = f"flush ruleset\ntable ip cut {{ chain input {{ type filter hook input priority 0; {rule} }}; }}\n"
        sh(f"nsenter --net=/run/netns/{self.name} nft -f -", rules)

    def copy_folder(self, to: Path) -> None:
        """A backup of the folder, taken while the node runs, so files may vanish under it."""
        shutil.rmtree(to, ignore_errors=True)
        with suppress(shutil.Error, OSError):
            shutil.copytree(self.dir, to)


class Lab:
    def __init__(self, work: Path, logs: Path, nodes: int, embedded: bool, memory: str, earlier: Path | None):
        self.builds = (
            [earlier.resolve(), BINARY] if earlier else [BINARY]
        )  # Nodes run the first, or are changing to it.
        self.work, self.logs, self.embedded, self.token = work, logs, embedded, secrets.token_hex(16)
        self.outputs, self.etcd, self.store, self.s3 = work / "outputs", [], None, None
        for folder in (self.outputs, logs):
            folder.mkdir(parents=True, exist_ok=True)
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith(("FIRSTLIGHT_", "AWS_"))}
        self.environment["FIRSTLIGHT_TOKEN"] = self.token
        sh("mount -t tmpfs none /run; ip link set lo up; ip link add hub type bridge; ip link set hub up")
        sh("ip link set hub address 02:00:00:00:00:01")
        for host in (CLIENTS, ETCD, STORE):
            sh(f"ip addr add {host}/24 dev hub")
        options = ["--threads", 1, "--memory", memory, "--allow-output", self.outputs]
        options += ["--cluster-dir", work / "shared"] if embedded else self._start_etcd() + self._start_s3()
        self.nodes = [Node(index, self, options) for index in range(nodes)]
        for node in self.nodes:
            node.start()
        assert until(lambda: all(node.is_ready() for node in self.nodes), 90), f"no cluster: see {logs}"

    def _start_etcd(self) -> list:
        peers = ",".join(f"e{i}=http://{ETCD}:{2480 + i}" for i in range(3))
        for i in range(3):
            client, peer = f"http://{ETCD}:{2379 + i}", f"http://{ETCD}:{2480 + i}"
            command = ["etcd", "--name", f"e{i}", "--data-dir", self.work / f"e{i}", "--initial-cluster", peers]
            command += ["--listen-client-urls", client, "--advertise-client-urls", client]
            command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
            self.etcd.append(Process(f"e{i}", command, self.logs / f"etcd{i}.txt"))
            self.etcd[-1].start()
        assert until(self.etcd_is_healthy, 60), "etcd did not start"
        return ["--etcd", ",".join(f"http://{ETCD}:{2379 + i}" for i in range(3))]

    def etcd_is_healthy(self) -> bool:
        return all(answers(ETCD, 2379 + i, "/health") for i in range(3))

    def etcd_leader(self) -> Process:
        for i, member in enumerate(self.etcd):
            connection = http.client.HTTPConnection(ETCD, 2379 + i, timeout=5)
            connection.request("GET", "/metrics")
            if b"\netcd_server_is_leader 1" in connection.getresponse().read():
                return member
        return self.etcd[0]

    def _start_s3(self) -> list:
        # The server names sockets in /tmp after its ports, so those must differ between runs.
        names = [f"{service}.{port}" for service in s3.SERVICES for port in ("port", "port.grpc")]
        ports = dict(zip(names, processes.free_ports(len(names)), strict=True))
        self.store = s3.start(s3.WEED, self.work / "s3", STORE, ports | {"master.peers": "none"})
        self.environment |= s3.variables(f"http://{STORE}:{ports['s3.port']}")
        endpoint = {"scheme": "http", "endpoint_override": f"{STORE}:{ports['s3.port']}", "region": "us-east-1"}
        self.s3 = fs.S3FileSystem(access_key=s3.KEY, secret_key=s3.SECRET, allow_bucket_creation=True, **endpoint)

        def takes_writes() -> bool:
            with suppress(OSError):
                self.s3.create_dir("data")
                with self.s3.open_output_stream("data/ready") as stream:
                    stream.write(bytes(1 << 16))
                return True
            return False

        assert until(takes_writes, 90), "the S3 server did not start"
        return ["--store", "s3://data/store", "--allow-output", "s3://data/outputs"]

    def open(self, url: str) -> tuple[fs.FileSystem, str]:
        """The file system and the path within it, for a path as nodes write it."""
        return (self.s3, url.removeprefix("s3://")) if url.startswith("s3://") else (fs.LocalFileSystem(), url)

    def files(self, url: str) -> dict[str, int]:
        """The size of each file at any depth, by its path below `url`."""
        system, path = self.open(url)
        found = system.get_file_info(fs.FileSelector(path, allow_not_found=True, recursive=True))
        return {file.path.removeprefix(path + "/"): file.size for file in found if file.is_file}

    @property
    def store_url(self) -> str:
        return str(self.work / "shared" / "store") if self.embedded else "s3://data/store"

    def partition(self, side: list[Node], others: list[Node], hosts: tuple = ()) -> None:
        """Cuts `side` off from `others` in both directions, and from the services at `hosts`."""
        for node in side:
            node.deafen([other.host for other in others] + list(hosts))
        for node in others:
            node.deafen([other.host for other in side])
        if hosts:
            pairs = ", ".join(f"{node.host} . {host}" for node in side for host in hosts)
            rule = f"type filter hook input priority 0; ip saddr . ip daddr {{ {pairs} }} drop;"
            sh("nft -f -", f"table ip cut {{ chain input {{ {rule} }}; }}\n")

    def mend_network(self) -> None:
        sh("nft flush ruleset")
        for node in [] if self.embedded else self.nodes:
            node.deafen([])

    def stop(self) -> None:
        for server in self.nodes + self.etcd:
            server.kill()
        if self.store:
            self.store.kill()
            self.store.wait()
