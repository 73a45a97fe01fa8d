"""An open-loop load generator: submits a script of queries on schedule, whatever the cluster does.

The script is fixed beforehand and every latency counts from the query's scheduled time. A slow answer therefore delays
no later query and cannot hide the queue behind it (no coordinated omission).
"""

import math
import multiprocessing
import time
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor, wait
from contextlib import closing
from dataclasses import dataclass, field, replace
from http.client import HTTPException
from typing import Literal

from support.accuracy import Truth
from support.api import Api, RefusedError, lines_of
from support.events import ENDINGS, Recording, parse_event

# Time for every analyst to receive the start time and go back to sleep.
COUNTDOWN_S = 0.5
THREAD_START_S = 0.2
# The real clients turn to the next node after 1.5 or 2 s of silence.
FIRST_SILENCE_S = 2
# Unlike them, an analyst here abandons its request. So it soon waits longer, or a slow submit could never end.
BRIEF_TRIES = 3
SILENCE_S = 5
GIVE_UP_S = 600
RETRY_AFTER_S = 1
# A job that outlives its analyst's patience by this much is reported.
HUNG_AFTER_S = 40

Habit = Literal["waits", "stops", "vanishes"]
"""Whether the analyst waits for the exact answer, or cancels or disconnects once an estimate is usable."""


@dataclass(frozen=True)
class Ask:
    at_s: float
    truth: Truth
    habit: Habit = "waits"
    options: dict = field(default_factory=dict)
    patience_s: float = math.inf
    """After this long, the analyst cancels the job at its next event."""


@dataclass(frozen=True)
class Analyst:
    apis: list[Api]
    """The nodes to try, in turn."""
    asks: list[Ask]


@dataclass(frozen=True)
class Played:
    ask: Ask
    recording: Recording
    cancelled_s: float | None
    """When the cancel was sent, on the recording's clock."""
    submitted: float
    """When the ask was due, on the monotonic clock."""


class StartBarrier:
    """A barrier that holds every analyst until all are ready, and gives them a common start time."""

    def __init__(self, context, analysts: int, not_before: float):
        self._gathering = context.Barrier(analysts)
        self._start = context.Value("d", not_before)

    def wait(self) -> float:
        if self._gathering.wait() == 0:
            self._start.value = max(self._start.value, time.monotonic() + COUNTDOWN_S)
        self._gathering.wait()
        return self._start.value


# Only in the analysts' processes.
_starting_line: StartBarrier


def play(analysts: list[Analyst], not_before: float = 0) -> tuple[list[Played], float]:
    """Runs the script with a process for each analyst, so that none waits for the GIL. Also returns their CPU time.

    `not_before` is the earliest start, on the monotonic clock.
    """
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["bench.driver"])
    starting_line = StartBarrier(context, len(analysts), not_before)
    # This pool fails if one of its processes dies, where `multiprocessing.Pool` would wait for ever.
    with ProcessPoolExecutor(len(analysts), context, _take_place, (starting_line,)) as pool:
        parts = list(pool.map(_play_part, analysts))
    played = [
        Played(ask, *heard)
        for analyst, (part, _) in zip(analysts, parts, strict=True)
        for ask, heard in zip(analyst.asks, part, strict=True)
    ]
    return played, sum(cpu_s for _, cpu_s in parts)


def _take_place(starting_line: StartBarrier) -> None:
    global _starting_line
    _starting_line = starting_line


def _play_part(analyst: Analyst) -> tuple[list[tuple[Recording, float | None, float]], float]:
    start, cpu_before_s = _starting_line.wait(), time.process_time()
    conversations, held = [Conversation(analyst.apis, ask, start) for ask in analyst.asks], {}
    # An ask gets a thread only once it is due. A long script has more asks than the system allows threads.
    with ThreadPoolExecutor(max(1, len(conversations))) as threads:
        for conversation in sorted(conversations, key=lambda it: it.submitted):
            time.sleep(max(0.0, conversation.submitted - THREAD_START_S - time.monotonic()))
            held[conversation] = threads.submit(conversation.hold)
        _report_hung_jobs(held)
    return [held[conversation].result() for conversation in conversations], time.process_time() - cpu_before_s


def _report_hung_jobs(held: dict["Conversation", Future]) -> None:
    for conversation, holding in held.items():
        deadline = conversation.submitted + min(conversation.ask.patience_s, GIVE_UP_S) + HUNG_AFTER_S
        if wait([holding], max(0.0, deadline - time.monotonic())).not_done:
            lines = conversation.recording.lines
            print(f"A job has not ended: {[line[:200] for line in lines[:1] + lines[-1:]]}", flush=True)


class Conversation:
    """One query, from its submit to its end, failing over between nodes as needed."""

    def __init__(self, apis: list[Api], ask: Ask, start: float):
        self.apis = [Api(api.url, api.token, SILENCE_S) for api in apis]
        self.ask, self.submitted = ask, start + ask.at_s
        self.key = f"{self.submitted}-{multiprocessing.current_process().pid}-{id(self)}"
        self.recording = Recording([], [])
        self.is_satisfied = ask.habit == "waits"
        self.cancelled_s: float | None = None
        self.tries = 0

    def hold(self) -> tuple[Recording, float | None, float]:
        time.sleep(max(0.0, self.submitted - time.monotonic()))
        while not self._has_ended() and self._waited_s() < GIVE_UP_S:
            try:
                self._listen(self.apis[0])
            except RefusedError as refusal:
                if refusal.status == 429 and self.ask.patience_s < math.inf:
                    break
                if refusal.status == 429:
                    time.sleep(RETRY_AFTER_S)
                elif refusal.status != 503:
                    print(f"Refused with {refusal.status}: {refusal.body}\n  in {self.ask.truth.query.sql}")
                    break
            except (OSError, HTTPException):
                pass
            if not self._has_ended():
                self.apis.append(self.apis.pop(0))
                time.sleep(0.05)
        return self.recording, self.cancelled_s, self.submitted

    def _listen(self, api: Api) -> None:
        with self._open(api) as reply, closing(lines_of(reply)) as lines:
            for line in lines:
                if self.recording.lines and line.startswith(b'{"type":"started"'):
                    continue
                self.recording.waits_s.append(self._waited_s())
                self.recording.lines.append(line)
                if self._waited_s() > self.ask.patience_s and self.cancelled_s is None:
                    self.cancelled_s = self._waited_s()
                    api.cancel(parse_event(self.recording.lines[0])["job"])
                if self.is_satisfied or (event := parse_event(line))["type"] != "estimate":
                    continue
                self.is_satisfied = self.ask.truth.usable(event)
                if self.is_satisfied and self.ask.habit == "stops":
                    self.cancelled_s = self._waited_s()
                    api.cancel(event["job"])
                elif self.is_satisfied:
                    # The job outlives its client, which reconnects later to check the answer.
                    break
        if self.ask.habit == "vanishes" and self.is_satisfied and not self._has_ended():
            time.sleep(SILENCE_S)

    def _open(self, api: Api):
        self.tries += 1
        if self.tries <= BRIEF_TRIES:
            api = replace(api, silence_s=FIRST_SILENCE_S)
        if not self.recording.lines:
            request = {"sql": self.ask.truth.query.sql, **self.ask.options}
            return api.open("POST", "/v1/jobs?follow=true", request, {"Idempotency-Key": self.key})
        events = [parse_event(line) for line in self.recording.lines]
        seen = max((event.get("seq", 0) for event in events), default=0)
        return api.open("GET", f"/v1/jobs/{events[0]['job']}/events?after={seen}")

    def _has_ended(self) -> bool:
        return bool(self.recording.lines) and parse_event(self.recording.lines[-1])["type"] in ENDINGS

    def _waited_s(self) -> float:
        return time.monotonic() - self.submitted
