"""The machines of a run and their folders, as the `FLEET_` variables describe them, and the programs started there."""

import gzip
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from support import s3
from support.api import Api
from support.windows import REQUEST_ERRORS

VARIABLES = """
FLEET_ETCD, FLEET_STORES, FLEET_NODES  the machines of each role, with spaces between; any other is the client
FLEET_ME         this machine's name, as it is in those
FLEET_BIND       the address to listen on (default: 0.0.0.0)
FLEET_PROGRAMS   a folder with etcd.gz, weed.gz, and firstlight-BUILD.gz for each build
FLEET_BUILDS     the builds' names, with spaces between; the first generates the table
FLEET_DIR        a folder for data
FLEET_LOGS       a folder for logs and results
FLEET_ROWS, FLEET_SEED  of the table
FLEET_NODE_OPTIONS      more options for each node, such as --memory 2.5GiB
FIRSTLIGHT_TOKEN        the administrator's
"""
# Each build has its own etcd and ports, since a build may store what an older one refuses. So has the store.
STORE = "store"
ETCD_PORT, NODE_PORT, PORTS_APART = 2379, 7401, 10
# Of hundreds of machines, a few may have been lost.
NEARLY_ALL = 0.97


@dataclass(frozen=True)
class Site:
    etcd: list[str]
    stores: list[str]
    nodes: list[str]
    builds: list[str]
    me: str
    bind: str
    programs: Path
    dir: Path
    logs: Path
    rows: int
    seed: int

    @staticmethod
    def from_environment() -> "Site":
        def variable(name: str) -> str:
            return os.environ.get(f"FLEET_{name}") or sys.exit(f"FLEET_{name} is not set. These are needed:{VARIABLES}")

        lists = [variable(name).split() for name in ("ETCD", "STORES", "NODES", "BUILDS")]
        folders = [Path(variable(name)).resolve() for name in ("PROGRAMS", "DIR", "LOGS")]
        for folder in folders[1:]:
            folder.mkdir(parents=True, exist_ok=True)
        bind = os.environ.get("FLEET_BIND", "0.0.0.0")
        return Site(*lists, variable("ME"), bind, *folders, int(variable("ROWS")), int(variable("SEED")))

    @property
    def role(self) -> str:
        roles = {"etcd": self.etcd, "store": self.stores, "node": self.nodes}
        return next((role for role, machines in roles.items() if self.me in machines), "client")

    def program(self, name: str) -> Path:
        """Programs travel compressed, and a machine unpacks only those that it runs."""
        packed = self.programs / f"{name}.gz"
        program = self.dir / "programs" / f"{packed.stat().st_size}-{packed.stat().st_mtime_ns}" / name
        if not program.exists():
            program.parent.mkdir(parents=True, exist_ok=True)
            with gzip.open(packed) as source, program.with_suffix(".part").open("wb") as target:
                shutil.copyfileobj(source, target, 1 << 20)
            program.with_suffix(".part").rename(program).chmod(0o755)
        return program

    def binary(self, build: str) -> Path:
        return self.program(f"firstlight-{build}")

    def etcd_port(self, user: str) -> int:
        """`user` is a build, or `STORE`."""
        return ETCD_PORT + PORTS_APART * [*self.builds, STORE].index(user)

    def etcd_urls(self, user: str) -> str:
        return ",".join(f"http://{host}:{self.etcd_port(user)}" for host in self.etcd)

    def node_port(self, build: str) -> int:
        return NODE_PORT + PORTS_APART * self.builds.index(build)

    def node_url(self, build: str, host: str) -> str:
        return f"http://{host}:{self.node_port(build)}"

    @property
    def gateway(self) -> str:
        """The store's machine that this one uses."""
        return self.stores[self.nodes.index(self.me) % len(self.stores) if self.role == "node" else 0]

    @property
    def store_variables(self) -> dict[str, str]:
        return s3.variables(f"http://{self.gateway}:{s3.S3_PORT}")

    @property
    def store_master(self) -> Api:
        return Api(f"http://{self.stores[0]}:{s3.MASTER_PORT}", None, 120)

    def start(self, name: str, command: list, variables: dict[str, str] | None = None) -> int:
        """Starts a program that outlives this one, in place of any of that name. Returns its process id."""
        self.stop(name)
        with (self.logs / f"{name}.log").open("ab") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            environment = os.environ | (variables or {})
            words = list(map(str, command))
            process = subprocess.Popen(words, cwd=self.dir, env=environment, start_new_session=True, **streams)
        (self.dir / f"{name}.pid").write_text(str(process.pid))
        return process.pid

    def started(self) -> list[str]:
        return [file.stem for file in self.dir.glob("*.pid")]

    def pid(self, name: str) -> int | None:
        """None if the program has ended. Its folder tells it from a later process with the same id."""
        with suppress(OSError):
            pid = int((self.dir / f"{name}.pid").read_text())
            return pid if Path(f"/proc/{pid}/cwd").readlink() == self.dir else None
        return None

    def stop(self, name: str) -> None:
        if pid := self.pid(name):
            os.killpg(pid, signal.SIGKILL)
            wait_for(f"{name} to end", lambda: not self.pid(name))
        (self.dir / f"{name}.pid").unlink(missing_ok=True)


def wait_for(what: str, attempt: Callable[[], object], seconds: float = 90) -> None:
    """Repeats `attempt` until it gives something true. Machines are paid for while they wait, so this soon gives up."""
    deadline, failure, pause_s = time.monotonic() + seconds, "", 0.05
    while time.monotonic() < deadline:
        try:
            if attempt():
                return
        except REQUEST_ERRORS as error:
            failure = f" The last error: {error}"
        time.sleep(pause_s := min(1, 2 * pause_s))
    sys.exit(f"Waited {seconds:g} s in vain for {what}.{failure}")


def wait_for_nearly_all(what: str, count: Callable[[], int], total: int, seconds: float, stragglers_s: float) -> None:
    """Waits until `count` gives `total`, or until `stragglers_s` after it gave nearly that."""
    wait_for(what, lambda: count() >= NEARLY_ALL * total, seconds)
    deadline = time.monotonic() + stragglers_s
    wait_for(what, lambda: count() >= total or time.monotonic() > deadline, stragglers_s + seconds)
