"""A real Ray cluster, whose machines are raylets at addresses of their own."""

import os
import secrets
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from support.processes import free_ports, is_running, wait_until

RAY = Path(sys.executable).with_name("ray")

# How long a raylet outlives its head. It is a minute, unless it is set.
HEAD_TIMEOUT_S = 15


class Ray:
    def __init__(self, folder: Path, head: str):
        self.folder, self.head, self.address = folder, head, f"{head}:{free_ports(1)[0]}"
        # What a client of this Ray needs in its environment.
        self.variables = {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": secrets.token_hex(32)}
        self.machines: dict[str, subprocess.Popen] = {}

    def start_head(self) -> None:
        """Starts the head. It offers no cores, so no Firstlight node is placed on it."""
        port = self.address.split(":")[1]
        self._start(
            self.head,
            "--head",
            f"--port={port}",
            f"--temp-dir={self.folder}",
            "--include-dashboard=false",
            "--num-cpus=0",
        )

    def join(self, host: str, within: Sequence[str] = ()) -> None:
        """Starts a raylet. `within` is a command prefix that runs it on that host."""
        self._start(host, f"--address={self.address}", "--num-cpus=1", within=within)

    def _start(self, host: str, *options: str, within: Sequence[str] = ()) -> None:
        command = [*within, RAY, "start", "--block", f"--node-ip-address={host}", "--disable-usage-stats", *options]
        command += [
            f"--memory={1 << 30}",
            f"--object-store-memory={400 << 20}",
            "--min-worker-port=0",
            "--max-worker-port=0",
        ]
        command += ["--dashboard-agent-listen-port=0"]
        variables = {"RAY_gcs_rpc_server_reconnect_timeout_s": str(HEAD_TIMEOUT_S), "PYTHONUNBUFFERED": "1"}
        # This machine's memory is not the test's to manage.
        variables["RAY_memory_monitor_refresh_ms"] = "0"
        log = self.folder / f"{host}.log"
        with log.open("wb") as output:
            process = subprocess.Popen(
                command,
                stdout=output,
                stderr=output,
                env=os.environ | self.variables | variables,
                start_new_session=True,
            )
        self.machines[host] = process
        wait_until(lambda: "runtime started" in log.read_text() or process.poll() is not None, f"Ray runs at {host}")
        assert process.poll() is None, log.read_text()

    def daemon(self, host: str, name: str) -> int:
        """The pid of a machine's `raylet` or `gcs_server`."""
        (pid,) = (
            pid for pid in descendants(self.machines[host].pid) if Path(f"/proc/{pid}/comm").read_text().strip() == name
        )
        return pid

    def destroy(self, host: str) -> None:
        """Kills every process that descends from Ray on a machine."""
        process = self.machines.pop(host)
        for pid in [process.pid, *descendants(process.pid)]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        process.wait()

    def free_cores(self) -> float:
        code = f"import ray; ray.init({self.address!r}); print(ray.available_resources().get('CPU', 0))"
        output = subprocess.check_output([sys.executable, "-c", code], env=os.environ | self.variables)
        return float(output.split()[-1])

    def await_exit(self, pid: int) -> None:
        wait_until(lambda: not is_running(pid), f"Ray's process {pid} has exited")


def descendants(pid: int) -> list[int]:
    parents = {}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            parents[int(stat.parent.name)] = int(stat.read_text().rsplit(")", 1)[1].split()[1])
    found = [pid]
    for ancestor in found:
        found += [child for child, parent in parents.items() if parent == ancestor]
    return found[1:]


@contextmanager
def running_ray(*hosts: str, head: str = "127.0.0.2") -> Iterator[Ray]:
    # Ray's sockets need a short path.
    with tempfile.TemporaryDirectory(prefix="ray", ignore_cleanup_errors=True) as folder:
        ray = Ray(Path(folder), head)
        try:
            ray.start_head()
            for host in hosts:
                ray.join(host)
            yield ray
        finally:
            for host in list(ray.machines):
                ray.destroy(host)
