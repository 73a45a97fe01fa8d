"""Slows and freezes nodes, and reads how far a job has got from their metrics."""

import signal
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from support.cluster import Cluster, Node
from support.processes import freeze, send_signal, wait_until

# Far below a heartbeat, so that a slowed node is never taken for a dead one.
PERIOD_S = 0.1


def _signal(nodes: Iterable[Node], number: int) -> None:
    for node in nodes:
        send_signal(node.pid, number)


@contextmanager
def frozen(nodes: list[Node]) -> Iterator[None]:
    freeze(*(node.pid for node in nodes))
    try:
        yield
    finally:
        _signal(nodes, signal.SIGCONT)


@contextmanager
def slowed(nodes: list[Node], times: float) -> Iterator[None]:
    """Lets the nodes run for one part in `times`. If this process is late to stop them, they stay stopped longer."""
    over = threading.Event()

    def stop_and_resume() -> None:
        woken = time.monotonic()
        while times > 1 and not over.is_set():
            time.sleep(PERIOD_S / times)
            # Not `freeze`, whose wait would change the rhythm.
            _signal(nodes, signal.SIGSTOP)
            over.wait((time.monotonic() - woken) * (times - 1))
            woken = time.monotonic()
            _signal(nodes, signal.SIGCONT)

    thread = threading.Thread(target=stop_and_resume)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def total(nodes: Iterable[Node], metric: str) -> float:
    """The sum of every sample whose name starts with `firstlight_` and then `metric`."""
    samples = (sample for node in nodes for sample in node.api.metrics().items())
    return sum(value for name, value in samples if name.startswith(f"firstlight_{metric}"))


def wait_until_mapped(nodes: list[Node], chunks: float) -> None:
    """Waits until the nodes together have mapped the given number of chunks since they started."""
    wait_until(lambda: total(nodes, "chunks_mapped") >= chunks, f"{chunks:.0f} chunks are mapped")


def wait_until_freed(cluster: Cluster) -> None:
    """Waits until no node holds any state or spill."""
    wait_until(lambda: total(cluster.nodes, "state_bytes") == 0, "all state is freed")
    wait_until(lambda: not any(any((node.dir / "spills").iterdir()) for node in cluster.nodes), "no spill is left")
