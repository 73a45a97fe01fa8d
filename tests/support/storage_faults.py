"""Publishes a stream's windows one at a time, and reads what its table holds."""

import ctypes
import time
from pathlib import Path

from support.scans import answer, deliver, within
from support.streams import scan


def ids(api) -> list[int] | str:
    found = answer(api, "SELECT id FROM scans ORDER BY id")
    return found if isinstance(found, str) else [it["id"] for it in found]


def state(api, job: str) -> str:
    return api.json("GET", f"/v1/jobs/{job}")["state"]


def send_one(api, number: int) -> None:
    """A record that is on time, and has a window of its own."""
    deliver(api, [scan(number, time.time() + 1)], str(number))


def publish(api, job: str, number: int) -> None:
    """Publishes the job's window of this number, from 1 on."""
    send_one(api, number)
    assert within(40, lambda: api.json("GET", f"/v1/jobs/{job}")["windows"] == number)


def exchange(one: Path, other: Path) -> None:
    """Swaps two folders in one step, as a mount does."""
    at_cwd, rename_exchange = -100, 2
    assert ctypes.CDLL(None).renameat2(at_cwd, bytes(one), at_cwd, bytes(other), rename_exchange) == 0
