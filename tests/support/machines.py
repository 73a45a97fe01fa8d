"""Nodes that are started one by one, and what can go wrong with their machines: disks, mounts and clocks."""

import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path

import pytest

from faults.chaos.rigs import FAKETIME
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.processes import free_ports, wait_until

SMALL = {"threads": 1, "memory": "256MiB"}
TOKEN = "a-token-that-is-only-for-these-tests"
NO_REPLY = (OSError, HTTPException)


class Nodes:
    """Nodes that are started one by one, as a service manager starts them on separate machines."""

    def __init__(self, folder: Path, host: str = "127.0.0.1", **options):
        self.folder, self.host, self.running = folder, host, {}
        self.options = SMALL | {"cluster_dir": folder / "shared"} | options
        self.firstlight = Firstlight().with_variables(FIRSTLIGHT_TOKEN=TOKEN)

    def start(self, name: str, variables: dict | None = None, wrapper: Sequence = ()) -> Api | None:
        """The node's API once it is ready, or None if it refused to start."""
        (port,) = free_ports(1)
        options = self.options | {"name": name, "dir": self.folder / name, "listen": f"{self.host}:{port}"}
        command = [*wrapper, *self.firstlight.command("node", **options)]
        with (self.folder / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(command, env=self.firstlight.environment() | (variables or {}), stderr=log)
        self.running[name], api = process, Api(f"http://{self.host}:{port}", TOKEN, silence_s=30)

        def has_settled() -> bool:
            with suppress(RefusedError, *NO_REPLY):
                return api.text("GET", "/healthz") is not None
            return process.poll() is not None

        wait_until(has_settled, f"{name} is up, or has exited")
        return api if process.poll() is None else None

    def stop(self, *names: str) -> None:
        processes = [self.running.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal.SIGINT)
        for process in processes:
            with suppress(subprocess.TimeoutExpired):
                process.wait(10)
            process.kill()
            process.wait()

    def __enter__(self) -> "Nodes":
        return self

    def __exit__(self, *_) -> None:
        for process in self.running.values():
            process.kill()
            process.wait()


def flip_a_bit(file: Path, at: int) -> None:
    """As a bad disk does it: the file keeps its size and its times."""
    before, content = file.stat(), bytearray(file.read_bytes())
    content[at] ^= 0x10
    with file.open("r+b") as opened:
        opened.write(content)
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


@contextmanager
def away(folder: Path) -> Iterator[None]:
    """Makes every read and write below a folder fail for a while. It comes back unharmed."""
    aside = folder.with_name(folder.name + ".aside")
    folder.rename(aside)
    folder.touch()
    try:
        yield
    finally:
        folder.unlink()
        aside.rename(folder)


def run_in_sandbox(body: Callable[[Path, str], None], folder: Path, case: str) -> None:
    """Runs a module's function in a network and a mount table of its own, as the fault test runs."""
    program = f"""
import pathlib, sys
from faults.chaos import sandbox
sandbox.enter()
from {body.__module__} import {body.__name__} as body
body(pathlib.Path(sys.argv[1]), sys.argv[2])"""
    variables = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run([sys.executable, "-c", program, folder, case], env=variables, capture_output=True, text=True)
    if done.returncode:
        pytest.fail(done.stderr[-1500:], pytrace=False)


def wrong_clock(offset: str) -> dict[str, str]:
    return {"LD_PRELOAD": str(FAKETIME), "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def settable_clock(file: Path) -> tuple[dict[str, str], Callable[[int], None]]:
    """The variables for a node whose date can be moved while it runs, and the function that moves it."""

    def set_offset(seconds: int) -> None:
        file.with_suffix(".staged").write_text(f"{seconds:+}\n")
        file.with_suffix(".staged").rename(file)

    set_offset(0)
    variables = {"FAKETIME_TIMESTAMP_FILE": str(file), "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    return variables | {"LD_PRELOAD": str(FAKETIME)}, set_offset
