"""A job's events, as a client sees them."""

import json
from dataclasses import dataclass
from functools import cached_property
from typing import Any

Event = dict[str, Any]
Row = dict[str, Any]

ENDINGS = ("final", "stopped", "error")


def parse_event(line: str | bytes) -> Event:
    """Parses an event strictly: Python's parser accepts a bare NaN, which is not JSON and breaks other clients."""

    def refuse(word: str):
        raise ValueError(f"{word} is not JSON")

    return json.loads(line, parse_constant=refuse)


def parse_events(text: str) -> list[Event]:
    return [parse_event(line) for line in text.split("\n") if line]


def answers(events: list[Event]) -> list[Event]:
    return [event for event in events if event["type"] in ("estimate", "stopped", "final")]


def estimates(events: list[Event]) -> list[Event]:
    return [event for event in events if event["type"] == "estimate"]


def final(events: list[Event]) -> Event:
    """The exact answer of a job that must have reached it."""
    assert events[-1]["type"] == "final", f"the job ended with {str(events[-1])[:2000]}"
    return events[-1]


@dataclass
class Recording:
    """What one client received, and how long after its submit. Parsing waits until the timing is over."""

    waits_s: list[float]
    lines: list[bytes]

    @cached_property
    def events(self) -> list[Event]:
        return [parse_event(line) for line in self.lines]

    def wait_s(self, event: Event | None) -> float:
        """The latency of one of these events, or infinity if it never came."""
        return next((wait for wait, seen in zip(self.waits_s, self.events, strict=True) if seen is event), float("inf"))
