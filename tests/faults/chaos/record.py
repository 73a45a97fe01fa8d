"""All that the clients sent and got, and the faults, on one clock. The checks read nothing else but the tables.

Invariant: a request's `sent` is no later than its sending, and an event's time no earlier than its arrival. So if an
event's time is before a request's, that answer really had been seen when the request was made.
"""

import gzip
import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from support.events import ENDINGS, Event

now = time.monotonic

LATEST_WATCHED = 60

Files = dict[str, str]
"""The text of a folder's files, by name."""


@dataclass
class Exchange:
    """One HTTP request, or one run of the command, which may make many."""

    client: str
    verb: Literal["submit", "follow", "cancel", "command", "send"]
    node: str | None
    sent: float
    after: int | None = None
    job: str | None = None
    """The job that the reply named."""
    events: list[tuple[float, Event]] = field(default_factory=list)
    status: int | None = None
    """HTTP's status, or the command's exit code. None if there was no reply."""
    trouble: str | None = None
    closed: float | None = None


@dataclass
class Request:
    """One logical request to run a query, with all of its retries and replies."""

    key: str
    """Its Idempotency-Key. It is in its SQL too, as a comment, so that its jobs can be told in the cluster's list."""
    question: str
    plain_sql: str
    options: dict
    cause: str | None = None
    exchanges: list[Exchange] = field(default_factory=list)
    output_reads: list[tuple[float, Files | None]] = field(default_factory=list)
    """The contents of the job's output, each time that they had changed or a client had seen the job end.
    Each time is taken before the read."""
    is_awaited: bool = True
    """Whether the client that sent it is still waiting for its end."""

    def look_at_output(self, only_if_changed: bool = False) -> None:
        if "output" in self.options:
            at, folder = now(), Path(self.options["output"])
            files = {file.name: file.read_text() for file in folder.iterdir()} if folder.exists() else None
            if not (only_if_changed and self.output_reads and self.output_reads[-1][1] == files):
                self.output_reads.append((at, files))

    def timeline(self) -> list[tuple[float, Event]]:
        return _in_order(self.exchanges)

    def latest(self, *types: str) -> Event | None:
        return next((event for _, event in reversed(self.timeline()) if event["type"] in types), None)

    @property
    def job(self) -> str | None:
        return next((it.job for it in list(self.exchanges) if it.job), None)

    @property
    def has_ended(self) -> bool:
        commands = (it for it in list(self.exchanges) if it.verb == "command")
        return any(it.closed for it in commands) or self.latest(*ENDINGS) is not None

    def refreshes(self) -> list[float]:
        """The times at which an answer came with more coverage than any before it, or the job ended."""
        times, most = [], 0.0
        for at, event in self.timeline():
            if event["type"] in ENDINGS:
                return [*times, at]
            if event["type"] == "estimate" and event["coverage"] > most:
                times, most = [*times, at], event["coverage"]
        return times


@dataclass
class Batch:
    """Records that are sent together, under one key, however often."""

    key: str
    scans: list[tuple[int, float]]
    """Each record's id and date, which determine the rest of it."""
    bad: list[str]
    """Malformed lines, which are sent after the records."""
    exchanges: list[Exchange] = field(default_factory=list)

    @property
    def acknowledged(self) -> float | None:
        return min((at for it in self.exchanges for at, _ in it.events), default=None)


@dataclass
class Query:
    """A continuous query. Each window among its events has been given a `digest` of its bytes."""

    name: str
    sql: str
    size_s: float
    job: str | None = None
    exchanges: list[Exchange] = field(default_factory=list)
    latest: dict[str, Event] = field(default_factory=dict)
    """The last window that each reader got."""

    def timeline(self) -> list[tuple[float, Event]]:
        return _in_order(self.exchanges)


@dataclass
class Flow:
    """Everything that was sent to a stream, and everything that was read from it."""

    origin_s: float = field(default_factory=lambda: time.time() - now())
    batches: list[Batch] = field(default_factory=list)
    queries: list[Query] = field(default_factory=list)
    table_counts: list[Event] = field(default_factory=list)
    """How each count of the stream's table ended, one after another."""
    cancelled: float | None = None
    table: list[list] = field(default_factory=list)
    """At the end: each row's id, date, depot, charge and timing."""
    rejected: list[str] = field(default_factory=list)
    tally: dict[str, int] = field(default_factory=dict)
    """The stream's own counts, at the end."""
    sampled_counts: list[list] = field(default_factory=list)
    """Whether a count of the table used its sample, and then a count from before it, that one, and one from after."""

    def date_s(self, at: float) -> float:
        return self.origin_s + at


@dataclass
class Fault:
    kind: str
    struck: float
    healed: float | None = None
    victims: list[str] = field(default_factory=list)
    effects: dict = field(default_factory=dict)
    """The fault's observed effects, such as how many packets it dropped."""
    is_repeat: bool = False
    """Whether this fault was injected only because an earlier one of its kind missed."""


@dataclass
class Record:
    requests: list[Request] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    jobs: list[dict] = field(default_factory=list)
    """The cluster's own list of jobs, at the end."""
    leaks: list[str] = field(default_factory=list)
    """What the nodes still held when every job had long ended."""
    run_errors: list[str] = field(default_factory=list)
    """Waits that never ended, and nodes that panicked or ended by themselves."""
    noticed: dict[str, int] = field(default_factory=dict)
    """For each sort of damage, how often the nodes' logs report it."""
    flow: Flow | None = None

    def watched(self) -> list[Request]:
        """The latest requests, and every older one that is still awaited."""
        requests = list(self.requests)
        return [it for it in requests[:-LATEST_WATCHED] if it.is_awaited] + requests[-LATEST_WATCHED:]

    def save(self, file: Path) -> None:
        with gzip.open(file, "wt", compresslevel=1) as output:
            output.write(json.dumps(self, default=vars))

    @staticmethod
    def load(file: Path) -> "Record":
        saved = json.loads(gzip.decompress(file.read_bytes()))

        def revive(kind: type, saved: list[dict]) -> list:
            return [kind(**it | {"exchanges": [Exchange(**each) for each in it["exchanges"]]}) for it in saved]

        if flow := saved["flow"]:
            flow = Flow(**flow | {"batches": revive(Batch, flow["batches"]), "queries": revive(Query, flow["queries"])})
        faults = [Fault(**it) for it in saved["faults"]]
        return Record(**saved | {"requests": revive(Request, saved["requests"]), "faults": faults, "flow": flow})


def _in_order(exchanges: list[Exchange]) -> list[tuple[float, Event]]:
    return sorted((timed for it in list(exchanges) for timed in list(it.events)), key=lambda timed: timed[0])
