"""Clients that follow a job in the background, and time its answers."""

import itertools
import json
import queue
import threading
import time
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise

from support.api import Api, lines_of
from support.binary import Firstlight
from support.cluster import Cluster

FIRST_ESTIMATE_S, REFRESH_S = 20, 10


class TimedClient(threading.Thread):
    """Submits a job and follows it, reconnecting as the command does. It keeps each event's time, but not its rows."""

    def __init__(self, api: Api, sql: str | None = None, **options):
        super().__init__(daemon=True)
        self.api, self.body = api, ({"sql": sql} if sql else {}) | options
        self.events: list[tuple[float, dict]] = []
        self.job = self.ending = self.error = None
        self.began = time.monotonic()
        self.start()

    def run(self) -> None:
        self.read("POST", "/v1/jobs?follow=true", self.body)
        while self.job and not self.ending and self.age() < 900 and not isinstance(self.error, ConnectionRefusedError):
            time.sleep(0.2)
            after = max(event.get("seq", 0) for _, event in self.events)
            self.read("GET", f"/v1/jobs/{self.job}/events?after={after}")

    def read(self, *request) -> None:
        try:
            with self.api.open(*request) as reply:
                for line in lines_of(reply):
                    at, event = self.age(), json.loads(line)
                    event = {key: event[key] for key in event if key not in ("rows", "intervals")}
                    event["message"] = event.get("message", "")[:300]
                    self.events.append((at, event))
                    self.job = self.job or event.get("job")
                    if event["type"] in ("final", "stopped", "error"):
                        self.ending = event
        except Exception as error:
            self.error = error

    def age(self) -> float:
        return time.monotonic() - self.began

    def answer_times(self) -> list[float]:
        return [at for at, event in self.events if event["type"] in ("estimate", "final")]

    def waits(self) -> list[float]:
        """The wait for each answer, and for the one that is still awaited."""
        times = [0, *self.answer_times(), *([] if self.ending else [self.age()])]
        return [round(later - earlier, 1) for earlier, later in pairwise(times)]

    def await_answers(self, count: int, within_s: float) -> bool:
        deadline = time.monotonic() + within_s
        while len(self.answer_times()) < count and self.is_alive() and time.monotonic() < deadline:
            time.sleep(0.02)
        return len(self.answer_times()) >= count


def as_user(cluster: Cluster, user: str, node: int = 0, role: str = "analyst") -> Api:
    token = cluster.api.json("POST", "/v1/tokens", {"user": user, "role": role})["token"]
    return replace(cluster.nodes[node].api, token=token)


class CommandClient:
    """A running `sql`, `mapreduce` or `watch`, whose answers can be awaited."""

    def __init__(self, firstlight: Firstlight, *words, **options):
        self.process, self.events = firstlight.start(*words, format="jsonl", **options), queue.Queue()
        threading.Thread(target=lambda: [*map(self.events.put, map(json.loads, self.process.stdout))]).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def next(self, seconds: float, kinds=("estimate", "final", "stopped", "error")) -> dict | None:
        deadline = time.monotonic() + seconds
        with suppress(queue.Empty):
            while True:
                if (event := self.events.get(timeout=max(0, deadline - time.monotonic())))["type"] in kinds:
                    return event
        return None

    def waits(self, count: int) -> list[float]:
        """The seconds before each of the next answers."""
        times = [time.monotonic()]
        for _ in range(count):
            answer = self.next(60)
            assert answer, "no answer for a minute"
            assert answer["type"] in ("estimate", "final"), answer
            times.append(time.monotonic())
            if answer["type"] == "final":
                break
        return [round(after - before, 1) for before, after in itertools.pairwise(times)]
