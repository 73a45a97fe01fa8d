"""Answers that must be right, or else refused."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.api import RefusedError

SMALL = {"nodes": 1, "threads": 2, "memory": "1GiB"}
REFUSED = "refused"
LIBC = ctypes.CDLL(None)


def trigger(name: str):
    return pytest.mark.parametrize("triggered", [False, True], ids=["control", name])


def answer(cluster, sql: str):
    """The exact rows, or `REFUSED`."""
    try:
        last = cluster.api.run(sql)[-1]
    except RefusedError:
        return REFUSED
    return [tuple(row.values()) for row in last["rows"]] if last["type"] == "final" else REFUSED


def assert_right(found, right, may_refuse: bool) -> None:
    assert found == right or (may_refuse and found == REFUSED), f"{found}, where {right} is right"


def in_a_thread(work):
    """What a thread gives up, it gives up only for itself and for the processes that it starts."""
    with ThreadPoolExecutor(1) as thread:
        return thread.submit(work).result()
