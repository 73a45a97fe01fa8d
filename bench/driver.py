"""An open-loop load generator: submits a script of queries on schedule, whatever the cluster does.

The script is fixed beforehand and every latency counts from the query's scheduled time. A slow answer therefore delays
no later query and cannot hide the queue behind it (no coordinated omission).
"""

import math
import multiprocessing
import time
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor, wait
from contextlib import closing
from dataclasses import dataclass, field, replace
from http.client import HTTPException, HTTPResponse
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
# A user who leaves waits this long for the cancelled job's last event.
LEAVING_S = 10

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
    watch_s: float = 0
    """How long an analyst who stops goes on watching after a usable estimate."""
    leave_at_s: float = math.inf
    """When the user cancels the job, or gives up submitting it, on the clock of `at_s`."""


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


def play(analysts: list[Analyst], not_before: float = 0, processes: int | None = None) -> tuple[list[Played], float]:
    """Runs the script with a process for each analyst, so that none waits for the GIL. Also returns their CPU time.

    `not_before` is the earliest start, on the monotonic clock. Thousands of analysts must share fewer `processes`.
    """
    size = math.ceil(len(analysts) / (processes or len(analysts)))
    teams = [analysts[first : first + size] for first in range(0, len(analysts), size)]
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["bench.driver"])
    starting_line = StartBarrier(context, len(teams), not_before)
    # This pool fails if one of its processes dies, where `multiprocessing.Pool` would wait for ever.
    with ProcessPoolExecutor(len(teams), context, _take_place, (starting_line,)) as pool:
        parts = list(pool.map(_play_part, teams))
    played = [
        Played(ask, *heard)
        for team, (part, _) in zip(teams, parts, strict=True)
        for ask, heard in zip((ask for analyst in team for ask in analyst.asks), part, strict=True)
    ]
    return played, sum(cpu_s for _, cpu_s in parts)


def _take_place(starting_line: StartBarrier) -> None:
    global _starting_line
    _starting_line = starting_line


def _play_part(team: list[Analyst]) -> tuple[list[tuple[Recording, float | None, float]], float]:
    start, cpu_before_s = _starting_line.wait(), time.process_time()
    conversations, held = [Conversation(analyst.apis, ask, start) for analyst in team for ask in analyst.asks], {}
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


@dataclass(frozen=True)
class _TickingReply:
    """Calls `tick` before each read. A node sends a space twice a second, so it is called while a job is silent too."""

    reply: HTTPResponse
    tick: Callable[[], None]

    def read1(self, size: int) -> bytes:
        self.tick()
        return self.reply.read1(size)


class Conversation:
    """One query, from its submit to its end, failing over between nodes as needed."""

    def __init__(self, apis: list[Api], ask: Ask, start: float):
        self.apis = [Api(api.url, api.token, SILENCE_S) for api in apis]
        self.ask, self.submitted = ask, start + ask.at_s
        self.key = f"{self.submitted}-{multiprocessing.current_process().pid}-{id(self)}"
        self.recording = Recording([], [])
        self.is_satisfied = ask.habit == "waits"
        self.cancelled_s: float | None = None
        self.cancel_due_s = ask.leave_at_s - ask.at_s
        self.give_up_s = min(GIVE_UP_S, self.cancel_due_s + LEAVING_S)
        self.tries = 0

    def hold(self) -> tuple[Recording, float | None, float]:
        time.sleep(max(0.0, self.submitted - time.monotonic()))
        while not self._has_ended() and self._waited_s() < self.give_up_s:
            if not self.recording.lines and self._waited_s() > self.cancel_due_s:
                break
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
        with self._open(api) as reply, closing(lines_of(_TickingReply(reply, lambda: self._tick(api)))) as lines:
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
                    self.cancel_due_s = min(self.cancel_due_s, self._waited_s() + self.ask.watch_s)
                    self._tick(api)
                elif self.is_satisfied:
                    # The job outlives its client, which reconnects later to check the answer.
                    break
        if self.ask.habit == "vanishes" and self.is_satisfied and not self._has_ended():
            time.sleep(SILENCE_S)

    def _tick(self, api: Api) -> None:
        """Cancels the job once that is due. A cancel that fails is sent again, through the next node."""
        if self._waited_s() > self.ask.leave_at_s - self.ask.at_s + LEAVING_S:
            raise TimeoutError("the user has left")
        if self._waited_s() >= self.cancel_due_s and self.recording.lines and not self._has_ended():
            self.cancelled_s = self.cancelled_s or self._waited_s()
            api.cancel(parse_event(self.recording.lines[0])["job"])
            self.cancel_due_s = math.inf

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
