"""Measures the resources that some processes use during a block of code."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from support.processes import cpu_s, peak_memory_bytes, reset_peak_memory


@dataclass
class Usage:
    cpu_s: float = 0.0
    peak_memory_bytes: int = 0
    """The sum of each process's own peak, with whatever it still held from earlier work."""


@contextmanager
def metered(pids: list[int]) -> Iterator[Usage]:
    """The usage is filled in when the block ends."""
    for pid in pids:
        reset_peak_memory(pid)
    usage, cpu_before_s = Usage(), sum(map(cpu_s, pids))
    yield usage
    usage.cpu_s = sum(map(cpu_s, pids)) - cpu_before_s
    usage.peak_memory_bytes = sum(map(peak_memory_bytes, pids))
