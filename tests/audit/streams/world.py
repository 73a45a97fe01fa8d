"""The system under audit: node processes, the stores behind them, and the firewall between them all.

Everything is on the loopback of a network namespace of the audit's own. Each node and broker runs with a group id
of its own, by which the firewall knows who opened a connection.
"""

import os
import secrets
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

from support import column_cache
from support.etcd import running_etcd
from support.kafka import running_kafka
from support.processes import free_ports
from support.s3 import running_s3

FIRST_GROUP = 5000


def in_group(group: int, command: list) -> list:
    return ["setpriv", "--regid", str(group), "--clear-groups", *command]


def wrong_clock(seconds: int) -> dict[str, str]:
    """The variables that put a process's date ahead by this much."""
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return {
        "LD_PRELOAD": str(library),
        "FAKETIME": f"{seconds:+}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }


def children(name: str) -> list[int]:
    pids = [int(pid) for task in Path("/proc/self/task").iterdir() for pid in (task / "children").read_text().split()]
    return [pid for pid in pids if Path(f"/proc/{pid}/comm").read_text().strip() == name]


@dataclass(eq=False)
class Process:
    """A node, an etcd member, a broker or the S3 server."""

    name: str
    command: list
    log: Path
    ports: list[int]
    group: int = 0
    folder: Path | None = None
    environment: dict | None = None
    pid: int | None = None  # None while it is meant to be down
    started: float = 0
    handles: list = field(default_factory=list)

    def start(self) -> None:
        if self.pid is None:
            with self.log.open("ab") as log:
                self.handles.append(
                    subprocess.Popen(
                        self.command,
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        env=self.environment,
                        cwd=self.log.parent,
                    )
                )
            self.pid, self.started = self.handles[-1].pid, time.time()

    def send_signal(self, number: int) -> None:
        if self.pid:
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def kill(self, number: int = signal.SIGKILL, patience: float = 90) -> bool:
        """Whether it ended within its patience. It is dead afterwards in any case."""
        pid, self.pid = self.pid, None
        deadline = time.time() + patience
        with suppress(ProcessLookupError, ChildProcessError):
            if pid:
                os.kill(pid, number)
                while os.waitpid(pid, os.WNOHANG)[0] == 0:
                    if time.time() > deadline:
                        os.kill(pid, signal.SIGKILL)
                    time.sleep(0.02)
        return time.time() <= deadline

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.ports[0]}"


@dataclass
class BrokerHost:
    group: int
    address = "127.0.0.1"

    def command(self, words: list) -> list:
        return in_group(self.group, words)


class World(ExitStack):
    def __init__(self, binary: Path, folder: Path, given, note):
        """`given` has the command's options."""
        super().__init__()
        self.folder, self.setup, self.given, self.note = folder, given.setup, given, note
        self.logs = folder / "logs"
        # The first is the one that nodes run, or are changing to.
        self.builds = [given.upgrade_from.resolve(), binary] if given.upgrade_from else [binary]
        self.token = secrets.token_hex(16)
        self.environment = {k: v for k, v in os.environ.items() if not k.startswith("FIRSTLIGHT_")}
        self.environment["FIRSTLIGHT_TOKEN"] = self.token
        self.nodes, self.etcd, self.brokers, self.store, self.kafka, self.s3 = [], [], [], [], None, None

    def start(self) -> None:
        self.folder.mkdir(parents=True)
        self.logs.mkdir()  # The nodes' logs get a file system of their own, so that it can be made full.
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", self.logs], check=True)
        self.callback(lambda: [shutil.copy(node.log, self.folder) for node in self.nodes])
        self.firewall([])  # before any connection is opened, so that each is marked
        options = self.mount_shared_folder() if self.setup == "embedded" else self.start_services()
        for number in range(self.given.nodes):
            name, ports, group = f"node-{number}", free_ports(3), FIRST_GROUP + number
            command = [
                self.builds[0],
                "node",
                "--name",
                name,
                "--dir",
                self.folder / name,
                "--threads",
                "2",
                "--memory",
                column_cache.ROOMY if self.given.cached else "512MiB",
            ]
            for option, port in zip(("--listen", "--exchange-listen", "--postgres-listen"), ports, strict=True):
                command += [option, f"127.0.0.1:{port}"]
            log = self.logs / f"{name}.log"
            self.nodes.append(
                Process(
                    name, in_group(group, command + options), log, ports, group, self.folder / name, self.environment
                )
            )
        if self.given.wrong_clock:
            self.nodes[-1].environment = self.environment | wrong_clock(self.given.wrong_clock)
        self.callback(lambda: [it.kill() for it in self.nodes + self.etcd + self.brokers + self.store])
        for node in self.nodes:
            node.start()
        assert self.wait_ready(), "the nodes did not start"
        threading.Thread(target=self.supervise, daemon=True).start()

    def mount_shared_folder(self) -> list:
        """The embedded stores get a file system of their own, so that it can be made full."""
        (self.folder / "shared").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", self.folder / "shared"], check=True)
        return ["--cluster-dir", self.folder / "shared"]

    def start_services(self) -> list:
        etcd = self.enter_context(running_etcd(self.folder / "etcd", size=3))
        for number, member in enumerate(etcd.members):
            port = int(member.url.rsplit(":", 1)[1])
            self.etcd.append(Process(f"etcd-{number}", member.process.args, member.log, [port], pid=member.process.pid))
        hosts = [BrokerHost(FIRST_GROUP + 100 + number) for number in range(3)]
        self.kafka = self.enter_context(running_kafka(self.folder / "kafka", heap="384m", hosts=hosts))
        for number, (broker, host) in enumerate(zip(self.kafka.brokers, hosts, strict=True)):
            listeners = next(
                it for it in (broker.folder / "properties").read_text().splitlines() if it.startswith("listeners=")
            )
            ports = [int(it.rsplit(":", 1)[1]) for it in listeners.split(",")]
            self.brokers.append(
                Process(
                    f"broker-{number}",
                    broker.process.args,
                    broker.folder / "log",
                    ports,
                    host.group,
                    pid=broker.process.pid,
                )
            )
        self.s3 = self.enter_context(running_s3(self.folder / "s3"))
        (pid,) = children("weed")
        command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
        self.store.append(Process("s3", command, self.folder / "s3" / "log", [self.s3.tls_port], pid=pid))
        self.environment |= self.s3.variables
        return ["--etcd", etcd.endpoints, "--kafka", self.kafka.addresses, "--store", f"{self.s3.url}/firstlight"]

    def supervise(self) -> None:
        """Notes each node that ends by itself, and starts it again as an operator's supervisor would."""
        while True:
            time.sleep(0.3)
            for node in self.nodes:
                if (pid := node.pid) and (code := node.handles[-1].poll()) is not None and node.pid == pid:
                    self.note(
                        "death",
                        node=node.name,
                        code=code,
                        started=node.started,
                        log=node.log.read_text(errors="replace")[-1500:],
                    )
                    node.pid = None
                    node.start()

    def is_ready(self, node: Process) -> bool:
        try:
            return urllib.request.urlopen(f"http://{node.address}/readyz", timeout=2).status == 200
        except OSError:
            return False

    def wait_ready(self, patience: float = 120) -> bool:
        deadline = time.time() + patience
        while not all(map(self.is_ready, self.nodes)):
            if time.time() > deadline:
                return False
            time.sleep(0.2)
        return True

    def restart(self, node: Process, folder: str = "intact") -> None:
        """`folder` is intact, empty, or old: as it was when the node was last restarted."""
        old, now = node.folder.with_suffix(".old"), node.folder.with_suffix(".now")
        if node.pid is None and node.folder.exists():
            shutil.copytree(node.folder, now, dirs_exist_ok=True, ignore_dangling_symlinks=True)
            if folder != "intact":
                shutil.rmtree(node.folder)
            if folder == "old" and old.exists():
                old.rename(node.folder)
            shutil.rmtree(old, ignore_errors=True)
            now.rename(old)
        node.start()

    def firewall(self, cuts: list[tuple[Process, Process]]) -> None:
        """Drops every packet, in both directions, of the connections that the first of a pair opens to the second."""
        groups = [FIRST_GROUP + n for n in (*range(self.given.nodes), 100, 101, 102)]
        rules = [f"ct state new meta skgid {group} ct mark set {group}" for group in groups]
        rules += [
            f"ct mark {a.group} meta l4proto tcp ct original proto-dst {port} drop" for a, b in cuts for port in b.ports
        ]
        chain = "\n".join(["type filter hook output priority 0;", *rules])
        script = f"table inet audit\ndelete table inet audit\ntable inet audit {{\nchain out {{\n{chain}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def run(self, *words) -> str:
        urls = ",".join(f"http://{node.address}" for node in self.nodes)
        done = subprocess.run(
            [self.builds[0], *map(str, words), "--cluster", urls],
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=200,
        )
        assert done.returncode == 0, f"{words}: {done.stderr}"
        return done.stdout
