"""A client of one node's HTTP API. It never retries or fails over, so that a test sees just what the node did."""

import json
import ssl
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection
from urllib.parse import urlsplit

import pyarrow as pa

from support.events import Event, Recording, parse_event

READ_BYTES = 1 << 20
ARROW_STREAM = "application/vnd.apache.arrow.stream"


class RefusedError(Exception):
    """A reply that was not a success."""

    def __init__(self, status: int, body: str):
        super().__init__(status, body)
        self.status, self.body = status, body


@dataclass(frozen=True)
class Api:
    url: str
    token: str | None
    silence_s: float | None = None
    """A request fails if no byte arrives for this long."""
    trust: ssl.SSLContext | None = None
    """For an https:// URL."""

    def connect(self) -> HTTPConnection:
        address = urlsplit(self.url).netloc
        if self.trust:
            return HTTPSConnection(address, timeout=self.silence_s, context=self.trust)
        return HTTPConnection(address, timeout=self.silence_s)

    @contextmanager
    def open(self, method: str, path: str, body=None, headers: dict | None = None) -> Iterator[HTTPResponse]:
        """Sends a request and yields its reply as soon as that begins. Leaving the block disconnects."""
        headers = {"Content-Type": "application/json"} | (headers or {})
        if self.token is not None:
            headers["Authorization"] = f"Bearer {self.token}"
        with closing(self.connect()) as connection:
            connection.request(method, path, body if isinstance(body, bytes | None) else json.dumps(body), headers)
            with connection.getresponse() as reply:
                if reply.status >= 300:
                    raise RefusedError(reply.status, reply.read().decode())
                yield reply

    def text(self, method: str, path: str, body=None, headers: dict | None = None) -> str:
        with self.open(method, path, body, headers) as reply:
            return reply.read().decode()

    def json(self, method: str, path: str, body=None, headers: dict | None = None):
        return json.loads(self.text(method, path, body, headers))

    def submit(self, sql: str, *, idempotency_key: str | None = None, **options) -> str:
        headers = {"Idempotency-Key": idempotency_key} if idempotency_key else None
        return self.json("POST", "/v1/jobs", {"sql": sql, **options}, headers)["job"]

    def cancel(self, job: str) -> None:
        self.text("DELETE", f"/v1/jobs/{job}")

    def watch(self, job: str, after: int | None = None) -> Iterator[Event]:
        """A job's events, as they come."""
        with self.open("GET", f"/v1/jobs/{job}/events" + ("" if after is None else f"?after={after}")) as reply:
            yield from map(parse_event, lines_of(reply))

    def run(self, sql: str, **options) -> list[Event]:
        """All the events of a new job."""
        return self.record(sql, **options).events

    def record(self, sql: str, **options) -> Recording:
        """Runs a job, and notes when each event arrived."""
        submitted, recording = time.monotonic(), Recording([], [])
        with self.open("POST", "/v1/jobs?follow=true", {"sql": sql, **options}) as reply:
            for line in lines_of(reply):
                recording.waits_s.append(time.monotonic() - submitted)
                recording.lines.append(line)
        return recording

    def result(self, job: str) -> pa.Table:
        """An ended job's rows."""
        with self.open("GET", f"/v1/jobs/{job}/result", headers={"Accept": ARROW_STREAM}) as reply:
            assert reply.getheader("Content-Type") == ARROW_STREAM
            return pa.ipc.open_stream(reply.read()).read_all()

    def metrics(self) -> dict[str, float]:
        """Each sample of `/metrics`, by its name and labels."""
        samples = (line for line in self.text("GET", "/metrics").splitlines() if line and not line.startswith("#"))
        return {name: float(value) for name, value in (sample.rsplit(" ", 1) for sample in samples)}


def lines_of(reply: HTTPResponse) -> Iterator[bytes]:
    """Yields each line as soon as it is complete. Blank lines, which are keep-alives, are dropped."""
    pieces = []
    while piece := reply.read1(READ_BYTES):
        *ends, rest = piece.split(b"\n")
        for end in ends:
            if line := b"".join([*pieces, end]):
                yield line
            pieces = []
        pieces.append(rest)
    assert not b"".join(pieces).strip(), "the events ended in the middle of a line"
