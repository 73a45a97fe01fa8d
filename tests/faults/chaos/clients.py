"""The fault test's clients. They record what happens and check nothing.

The command fails over by itself, and would hide a node's stale answer. The HTTP clients hide nothing: they move from
node to node, often without saying what they have seen, and send each submit more than once.
"""

import json
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from copy import deepcopy
from itertools import count
from random import Random
from threading import Event as Flag

from faults.chaos.load import Question
from faults.chaos.record import Batch, Exchange, Query, Record, Request, now
from faults.chaos.rigs import NO_REPLY, Node, Rig
from support.api import RefusedError
from support.events import ENDINGS, parse_event

RETRY_PAUSE_S = 0.1
CANCELLED_SHARE = 0.15


class Client:
    def __init__(self, name: str, rig: Rig, record: Record, random: Random, filter_cost: int):
        self.name, self.rig, self.record, self.random, self.filter_cost = name, rig, record, random, filter_cost
        self._numbers = count()

    def keep(self, activity: Callable[["Client"], None], enough: Flag) -> None:
        while not enough.is_set():
            activity(self)

    def run_command(self, question: Question, **options) -> Request:
        """Runs `firstlight sql`, which is told of only some of the nodes."""
        request, work = self._begin(question, options)
        urls = ",".join(self.random.sample(self.rig.urls, k=len(self.rig.urls) - 1))
        exchange = Exchange(self.name, "command", None, now())
        request.exchanges.append(exchange)
        with self.rig.firstlight.start("sql", work["sql"], cluster=urls, format="jsonl", **request.options) as command:
            for event in map(parse_event, command.stdout):
                exchange.job = exchange.job or event.get("job")
                exchange.events.append((now(), event))
            exchange.trouble = command.stderr.read() or None
        exchange.status, exchange.closed = command.returncode, now()
        request.is_awaited = False
        return request

    def run_over_http(self, question: Question, may_cancel: bool = True, **options) -> Request:
        request, work = self._begin(question, options)
        refused = False
        while not request.job and not refused:
            with ThreadPoolExecutor() as pool:
                nodes = self.random.sample(self.rig.nodes, k=2)
                tries = list(pool.map(lambda node: self._submit(request, work, node), nodes))
            refused = any(it.status and 400 <= it.status < 500 for it in tries)

        wants_cancel = may_cancel and self.random.random() < CANCELLED_SHARE
        cancel_at, last_seq = self.random.random(), None
        while not refused:
            after = self.random.choice([last_seq, None])
            events = [event for _, event in self._follow(request, after, self.random.randint(1, 4)).events]
            if events and events[-1]["type"] in ENDINGS:
                break
            for estimate in (event for event in events if event["type"] == "estimate"):
                last_seq = estimate["seq"]
                if wants_cancel and estimate["coverage"] > cancel_at:
                    wants_cancel = self._cancel(request).status != 200
        # A retry may come at any time, even after the end.
        self._submit(request, work, self.random.choice(self.rig.nodes))
        request.is_awaited = False
        return request

    def observe(self) -> None:
        """Attaches to someone else's job, running or long over, for one answer."""
        known = [request for request in list(self.record.requests) if request.job]
        running = [request for request in known[-20:] if not request.has_ended and not request.options.get("blocking")]
        ended = [request for request in known[-20:] if request.latest(*ENDINGS)]
        if chosen := self.random.choice([running, running, running, ended]):
            self._follow(self.random.choice(chosen), None, 1)
        time.sleep(2 * RETRY_PAUSE_S)

    def look_at_outputs(self) -> None:
        """Polls the output folders, like a program that waits for one to appear and knows nothing of jobs."""
        for request in (it for it in self.record.watched() if "output" in it.options and not it.has_ended):
            request.look_at_output(only_if_changed=True)
        time.sleep(RETRY_PAUSE_S / 5)

    def _begin(self, question: Question, options: dict) -> tuple[Request, dict]:
        key = f"{self.name}-{next(self._numbers)}"
        options = options | ({"output": str(self.rig.outputs / key)} if question.writes else {})
        request = Request(key, question.name, question.plain_sql, question.options | options, question.cause)
        self.record.requests.append(request)
        if not question.steps and not question.submission:
            return request, {"sql": f"{question.sql(self.filter_cost)} -- {key}"}
        over_lines = {"input": {"lines": str(self.rig.lines)}, "code": {"commands": {"steps": list(question.steps)}}}
        work = deepcopy(question.submission or {"program": over_lines})
        work["program"]["code"]["commands"]["steps"][-1]["reducer"] += f" # -- {key}"
        return request, work

    def _submit(self, request: Request, work: dict, node: Node) -> Exchange:
        with self.exchange(request, "submit", node) as exchange:
            reply = node.api.text("POST", "/v1/jobs", work | request.options, {"Idempotency-Key": request.key})
            exchange.job, exchange.status = json.loads(reply)["job"], 200
        return exchange

    def _follow(self, request: Request, after: int | None, estimates: int) -> Exchange:
        """Reads from some node, and disconnects after a given number of estimates."""
        node = self.random.choice(self.rig.nodes)
        with self.exchange(request, "follow", node) as exchange:
            exchange.after = after
            for event in node.api.watch(request.job, after):
                exchange.events.append((now(), event))
                exchange.status = 200
                if event["type"] in ENDINGS:
                    request.look_at_output()
                estimates -= event["type"] == "estimate"
                if estimates == 0:
                    break
        return exchange

    def _cancel(self, request: Request) -> Exchange:
        node = self.random.choice(self.rig.nodes)
        with self.exchange(request, "cancel", node) as exchange:
            node.api.cancel(request.job)
            exchange.status = 200
        return exchange

    @contextmanager
    def exchange(self, request: Request | Batch | Query, verb: str, node: Node) -> Iterator[Exchange]:
        exchange = Exchange(self.name, verb, node.name, now())
        request.exchanges.append(exchange)
        try:
            yield exchange
        except NO_REPLY as error:
            exchange.trouble = repr(error)
            if isinstance(error, RefusedError):
                exchange.status = error.status
        exchange.closed = now()
        if exchange.trouble:
            time.sleep(RETRY_PAUSE_S)
