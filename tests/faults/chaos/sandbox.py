"""A private network, mount table and process table, in which a run may inject any fault.

Invariant: nothing made here has a name outside, so runs can share a machine; and the kernel takes it all away when
the run's first process ends, however it ends.
"""

import errno
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import count
from pathlib import Path

INSIDE = "CHAOS_SANDBOX"
BALLAST = "ballast"
SUBNET = "10.213.0"
CLIENTS_ADDRESS = f"{SUBNET}.1"


def enter() -> None:
    """Starts this program again in a sandbox, unless it is in one."""
    if INSIDE in os.environ:
        run("mount", "-t", "tmpfs", "names", "/run")
        run("ip", "link", "set", "lo", "up")
        return
    os.environ[INSIDE] = "root" if os.geteuid() == 0 else "user"
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    unshare += [] if is_root() else ["--map-root-user"]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        sys.exit("The fault test needs namespaces: run it as root, or allow unprivileged user namespaces.")
    # The first process must reap orphans, as a shell does.
    first = ["bash", "-c", '"$@"; exit', "sandbox", sys.executable, *sys.orig_argv[1:]]
    os.execvp("setpriv", ["setpriv", "--pdeathsig", "KILL", *unshare, *first])


def is_root() -> bool:
    """Whether the sandbox was made by root. The kernel lets no one else rewrite packets."""
    return os.environ[INSIDE] == "root"


def run(*words, given: str | None = None) -> str:
    done = subprocess.run(list(map(str, words)), input=given, capture_output=True, text=True)
    assert done.returncode == 0, f"{done.args} exited with {done.returncode}:\n{done.stderr}"
    return done.stdout


def mount_disk(folder: Path, size_mib: int) -> Path:
    """Mounts a separate file system that is small enough to be filled."""
    folder.mkdir(parents=True, exist_ok=True)
    run("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "disk", folder)
    return folder


def fill(disk: Path) -> None:
    """Fills the disk, and hard-links each file so that deleting it frees no space for a write."""
    ballast = disk / BALLAST
    ballast.mkdir(exist_ok=True)
    while free_bytes := shutil.disk_usage(disk).free:
        try:
            with (ballast / "filler").open("ab") as filler:
                os.posix_fallocate(filler.fileno(), filler.tell(), free_bytes)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
        for file in [Path(folder, name) for folder, _, names in os.walk(disk) for name in names]:
            with suppress(FileNotFoundError, FileExistsError):
                os.link(file, ballast / str(file.stat().st_ino))


def empty(folder: Path) -> None:
    for entry in folder.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


@dataclass(frozen=True)
class Host:
    name: str
    address: str

    def command(self, words: list) -> list[str]:
        """`words`, to be run on this host. The process keeps its id."""
        return ["nsenter", f"--net=/run/netns/{self.name}", *map(str, words)]


class Network:
    """Hosts on one bridge. The clients are on the bridge itself, and every packet of a host passes its rules."""

    def __init__(self):
        self._host_numbers, self._table_numbers = count(2), count()
        run("ip", "link", "add", "name", "hub", "up", "type", "bridge")
        run("ip", "address", "add", f"{CLIENTS_ADDRESS}/24", "dev", "hub")

    def add_host(self, name: str) -> Host:
        host = Host(name, f"{SUBNET}.{next(self._host_numbers)}")
        run("ip", "netns", "add", name)
        run("ip", "link", "add", "name", name, "up", "master", "hub", "type", "veth", "peer", "eth0", "netns", name)
        inside = f"address add {host.address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
        run("ip", "-netns", name, "-batch", "-", given=inside)
        return host

    @contextmanager
    def ruled_by(self, rules: list[str], effects: dict) -> Iterator[None]:
        """Applies nftables rules for a while, and notes in `effects` how many packets they counted."""
        table = f"fault{next(self._table_numbers)}"
        chain = "\n".join(["type filter hook prerouting priority 0", *rules])
        run("nft", "--file", "-", given=f"table bridge {table} {{\nchain packets {{\n{chain}\n}}\n}}\n")
        try:
            yield
        finally:
            listed = json.loads(run("nft", "--json", "list", "table", "bridge", table))["nftables"]
            steps = (step for entry in listed for step in entry.get("rule", {}).get("expr", []))
            effects["packets"] = sum(step["counter"]["packets"] for step in steps if "counter" in step)
            run("nft", "delete", "table", "bridge", table)


def drop(senders: Iterable[str], receivers: Iterable[str], only: str = "") -> str:
    """A rule that loses what some addresses send to others."""
    return f"ip saddr {{ {', '.join(senders)} }} ip daddr {{ {', '.join(receivers)} }} {only} counter drop"


def sever(some: list[str], others: list[str]) -> list[str]:
    return [drop(some, others), drop(others, some)]


def flip(port: int, byte: int, one_in: int) -> str:
    """A rule that flips one bit in some of a port's packets. Virtual links skip TCP's checksum, so the bit arrives."""
    field = f"@th,{8 * byte},8"
    chosen = f"ip length > {20 + byte} numgen random mod {one_in} == 0"
    return f"tcp dport {port} {chosen} counter {field} set {field} ^ {1 << byte % 8}"
