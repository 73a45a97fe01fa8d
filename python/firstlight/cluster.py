"""Runs jobs on a cluster, through whichever of its nodes answers.

Invariant: however many tries it takes, one call starts one job, and each answer that it gives is newer than the last.
"""

import base64
import json
import os
import shlex
import ssl
import sys
import time
import uuid
from collections.abc import Generator, Iterable, Iterator, Sequence
from dataclasses import asdict, dataclass
from datetime import datetime
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from firstlight.job import PACKAGE, Job, Pair, decode_key

#: A node with nothing to say still sends a space twice a second. A submit may have a large input to list.
SILENCE_S, SUBMIT_S = 3, 60

#: How long to go on trying while no node answers.
OUTAGE_S = 30

Place = str | os.PathLike[str]


class FirstlightError(Exception):
    """A request was refused, a job failed, or no node could be reached."""


@dataclass(frozen=True)
class Table:
    """A table of the cluster's catalog, as a job's input. Naming only the columns that are needed saves time."""

    name: str
    columns: Sequence[str] | None = None


@dataclass(frozen=True)
class Windows:
    """A stream's windows, as a job's input: each `size` long, such as "1m". With a `slide`, they overlap."""

    stream: str
    size: str
    slide: str | None = None
    columns: Sequence[str] | None = None


@dataclass(frozen=True)
class Window:
    """A job's result over one window. It is final."""

    job: str
    seq: int
    start: datetime
    end: datetime
    pairs: list[Pair]
    counters: dict[str, dict[str, int]]


@dataclass(frozen=True)
class Answer:
    """A job's result over the share of its input that `coverage` gives. Nothing in it is scaled up."""

    job: str
    exact: bool
    coverage: float
    #: The first 10,000 pairs of an early answer; all those of an exact one, unless they went to an output.
    pairs: list[Pair]
    pair_count: int
    counters: dict[str, dict[str, int]]


class Cluster:
    """`urls` is any node's, or several with commas between, or the folder that was given to `cluster up`.

    `ca` is the file of an authority to trust in place of the system's: the cluster's `secrets/ca.pem`.
    The defaults are `FIRSTLIGHT_CLUSTER`, `FIRSTLIGHT_TOKEN` and `FIRSTLIGHT_CA`.
    """

    def __init__(self, urls: Place | None = None, token: str | None = None, ca: Place | None = None):
        named = os.fspath(urls or os.environ.get("FIRSTLIGHT_CLUSTER", ""))
        if not named:
            raise FirstlightError("which cluster? Give its URL, or set FIRSTLIGHT_CLUSTER")
        token = token or os.environ.get("FIRSTLIGHT_TOKEN", "")
        if os.path.isdir(named):
            described = json.loads(Path(named, "cluster.json").read_text())
            named, token = ",".join(node["url"] for node in described["nodes"]), token or described["token"]
            ca = ca or described.get("ca")
        self._urls = [url.strip().rstrip("/") for url in named.split(",")]
        self._token = token
        trust = ssl.create_default_context(cafile=ca or os.environ.get("FIRSTLIGHT_CA"))
        # The token is for the nodes, and not for any proxy that the environment names.
        self._opener = build_opener(ProxyHandler({}), HTTPSHandler(context=trust))

    def run(self, job: Job, input: Place | Table, **options: Any) -> Answer:
        """The exact answer, with no time spent on early ones."""
        (answer,) = self.answers(job, input, blocking=True, **options)
        return answer

    def answers(
        self,
        job: Job,
        input: Place | Table,
        *,
        output: Place | None = None,
        files: Iterable[Place] = (),
        python: str | None = None,
        timeout: str = "2m",
        **options: Any,
    ) -> Generator[Answer, None, None]:
        """Early answers, and last the exact one. Closing the generator before that stops the job.

        `input` is a path, whose lines are read, or a table. `output` is a new folder for `part-*` files. `files` are
        put in the functions' working folder, from which they can be imported too. `python` is the nodes' interpreter:
        by default this one, if they have it, and else `python3`. `options` are those of `docs/api.md`.
        """
        options["output"] = output and os.path.abspath(output)
        name = self._submit(job, _program(job, input, python, timeout), files, options)
        try:
            yield from map(_answer, self._follow(name))
        except (GeneratorExit, KeyboardInterrupt):
            self.cancel(name)
            raise

    def windows(
        self,
        job: Job,
        input: Windows,
        *,
        files: Iterable[Place] = (),
        python: str | None = None,
        timeout: str = "2m",
        **options: Any,
    ) -> Iterator[Window]:
        """Starts a job that runs over each window until it is cancelled, whether or not anyone reads these.

        The arguments are those of `answers`. Among the `options` are `name` and `since`.
        """
        return map(_window, self._follow(self._submit(job, _program(job, input, python, timeout), files, options)))

    def cancel(self, job: str) -> None:
        """Stops the job that has this id or name."""
        self._send("DELETE", f"/v1/jobs/{job}", SUBMIT_S).close()

    def log(self, job: str) -> str:
        """What a job's functions have printed."""
        with self._send("GET", f"/v1/jobs/{job}/log", SUBMIT_S) as reply:
            return reply.read().decode(errors="replace")

    def _submit(self, job: Job, program: dict[str, Any], files: Iterable[Place], options: dict[str, Any]) -> str:
        sent = job.files() | {Path(path).name: Path(path).read_bytes() for path in files}
        encoded = {name: base64.b64encode(content).decode() for name, content in sent.items()}
        body = json.dumps(options | {"program": program, "files": encoded})
        with self._send("POST", "/v1/jobs", SUBMIT_S, body.encode()) as reply:
            return json.load(reply)["job"]

    def _follow(self, job: str) -> Generator[dict[str, Any], None, None]:
        seq = 0
        while True:
            for event in self._events(job, seq):
                if event["type"] in ("error", "stopped"):
                    raise FirstlightError(event.get("message", f"job {job} was cancelled"))
                if event["type"] == "final":
                    yield event
                    return
                if event["type"] in ("estimate", "window") and event["seq"] > seq:
                    seq = event["seq"]
                    yield event
            self._pass_over_node()

    def _events(self, job: str, after: int) -> Generator[dict[str, Any], None, None]:
        """The events that one connection gives, until it breaks."""
        with self._send("GET", f"/v1/jobs/{job}/events?after={after}", SILENCE_S) as reply:
            try:
                yield from (json.loads(line) for line in reply if line.endswith(b"\n"))
            except (OSError, HTTPException):
                return

    def _send(self, method: str, path: str, timeout_s: float, body: bytes | None = None) -> HTTPResponse:
        headers = {"Authorization": f"Bearer {self._token}", "Idempotency-Key": uuid.uuid4().hex}
        deadline, last = time.monotonic() + OUTAGE_S, self._urls[-1]
        while True:
            try:
                return self._opener.open(Request(self._urls[0] + path, body, headers, method=method), timeout=timeout_s)
            except (OSError, HTTPException) as error:
                if isinstance(error, HTTPError) and error.code < 500 and error.code != 429:
                    raise FirstlightError(_message(error)) from None
                if isinstance(getattr(error, "reason", None), ssl.SSLCertVerificationError):
                    raise FirstlightError(f"{error.reason}; give `ca` the cluster's secrets/ca.pem") from None
                if self._urls[0] == last and time.monotonic() > deadline:
                    raise FirstlightError(f"no node of the cluster could serve the request ({error})") from error
            self._pass_over_node()

    def _pass_over_node(self) -> None:
        self._urls.append(self._urls.pop(0))
        time.sleep(0.05)


def _program(job: Job, input: Place | Table | Windows, python: str | None, timeout: str) -> dict[str, Any]:
    if isinstance(input, Table):
        source, kind = {"table": {"name": input.name, "columns": input.columns}}, "table"
    elif isinstance(input, Windows):
        source, kind = {"windows": asdict(input)}, "table"
    else:
        source, kind = {"lines": os.path.abspath(input)}, "lines"
    interpreter = shlex.quote(python) if python else f'"$(command -v {shlex.quote(sys.executable)} || echo python3)"'

    def command(step: int, role: str) -> str:
        return f"exec {interpreter} -m firstlight.worker {step} {role} {'pairs' if step or role != 'map' else kind}"

    steps = [
        {
            "mapper": command(at, "map"),
            "combiner": step.combine and command(at, "combine"),
            "reducer": command(at, "reduce"),
        }
        for at, step in enumerate(job.steps())
    ]
    commands = {"steps": steps, "environment": {"PYTHONPATH": PACKAGE}, "timeout": timeout, "resident": True}
    return {"input": source, "code": {"commands": commands}}


def _answer(event: dict[str, Any]) -> Answer:
    exact = event["type"] == "final"
    return Answer(event["job"], exact, event["coverage"], _pairs(event), event["row_count"], event.get("counters", {}))


def _window(event: dict[str, Any]) -> Window:
    start, end = (datetime.fromisoformat(event[edge].replace("Z", "+00:00")) for edge in ("start", "end"))
    return Window(event["job"], event["seq"], start, end, _pairs(event), event.get("counters", {}))


def _pairs(event: dict[str, Any]) -> list[Pair]:
    return [(decode_key(row["key"]), json.loads(row["value"])) for row in event["rows"]]


def _message(refusal: HTTPError) -> str:
    text = refusal.read().decode(errors="replace")
    return json.loads(text)["message"] if text.startswith("{") else text
