"""One job's events, as one stream over as many connections as it takes.

Invariant: each estimate that passes has a higher `seq` and coverage than the last, the answer that ends the job never
has less, and each window passes once, whichever nodes they came from. Reading may be interrupted, and taken up again.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import closing
from io import IOBase

from firstlight.nodes import PLANNING, RESTART, SILENCE_S, Json, Nodes, Reply, Request, Result, UnavailableError, route


class Events:
    """The events of one job, with failover between nodes.

    `opening` is a submit, or a request for a job's events. Windows up to number `after` are skipped.
    """

    def __init__(self, nodes: Nodes, opening: Request, after: int = 0) -> None:
        self._nodes, self._opening = nodes, opening
        self._seq, self._coverage = after, -1.0
        self._reply: Reply | None = None
        self._lines: Iterator[Json] = iter(())
        self._job: str | None = None
        self._connected_at = 0.0
        self._failing_since: float | None = None
        #: The nodes that have been lost, or turned to as the coordinator, since the last answer.
        self._tried: set[str] = set()
        self.started = self._next()
        self._job = self.started.get("job")

    def __del__(self) -> None:
        self.close()

    def next(self) -> Json:
        """The next answer, window, status or error."""
        while not self._admit(event := self._next()):
            pass
        self._failing_since = None
        return event

    def close(self) -> None:
        """Drops the connection. `next` would make another."""
        if self._reply:
            self._reply.close()
        self._reply = None

    def _admit(self, event: Json) -> bool:
        match event["type"]:
            case "status" | "error":
                return True
            case "window":
                is_new = event["seq"] > self._seq
            case "estimate":
                is_new = event["seq"] > self._seq and event["coverage"] > self._coverage
            case "final" | "stopped":
                # The `seq` of a continuous job's last event counts cuts, which is not comparable to a window's.
                is_new = "stream" in self.started or (event["seq"] >= self._seq and event["coverage"] >= self._coverage)
            case _:
                return False
        if is_new:
            self._seq, self._coverage = event["seq"], event.get("coverage", self._coverage)
            self._tried.clear()
        return bool(is_new)

    def _next(self) -> Json:
        while True:
            reply = self._reply or self._connect()
            if event := next(self._lines, None):
                if not self._turns_to_coordinator(event, reply.url):
                    return event
                self.close()
                continue
            self.close()
            self._tried.add(reply.url)
            self._nodes.demote(reply.url)
            self._note_loss(reply.url)

    def _turns_to_coordinator(self, event: Json, url: str) -> bool:
        """A node that has failed may be one of many that are cut off from the job, so the rest are not waited for."""
        if not (event["type"] == "started" and self._job and self._tried):
            return False
        coordinator = self._nodes.url_of(event.get("coordinator", ""))
        if coordinator is None or coordinator == url or coordinator in self._tried:
            return False
        self._tried.add(coordinator)
        self._nodes.promote(coordinator)
        return True

    def _note_loss(self, url: str) -> None:
        """Records a lost connection, and gives up if nodes keep accepting connections only to drop them."""
        now = time.monotonic()
        if self._failing_since is None or now - self._connected_at > 2 * SILENCE_S:
            self._failing_since = now
        elif now - self._failing_since > RESTART.total_s:
            self._failing_since = None
            raise UnavailableError(f"no node keeps a connection open for job {self._job}; the last was {url}")
        else:
            time.sleep(0.1)

    def _connect(self) -> Reply:
        self._nodes.follow_members()
        if self._job:
            self._reply = self._nodes.send(events_of(self._job, self._seq), RESTART)
        else:
            self._reply = self._nodes.send(self._opening, PLANNING)
        self._lines, self._connected_at = self._reply.events(), time.monotonic()
        return self._reply


def events_of(job: str, after: int) -> Request:
    return Request("GET", f"{route('jobs', job, 'events')}?after={after}&omit_large=true", follows=True)


def fetch_result(nodes: Nodes, job: str, accept: str, read: Callable[[IOBase], Result | None]) -> Result:
    """What `read` makes of an ended job's Arrow stream. If a node fails halfway, another is asked for all of it.

    A proxy may pass on a cut reply as a whole one, so only `read` can tell: it gives `None` if rows are missing.
    """
    request = Request("GET", route("jobs", job, "result"), follows=True, accept=accept)
    failing_since = None
    while True:
        with closing(nodes.send(request, RESTART)) as reply:
            if (result := reply.read_with(read)) is not None:
                return result
        failing_since = failing_since or time.monotonic()
        if time.monotonic() - failing_since > RESTART.total_s:
            raise UnavailableError(f"no node could send all the result of job {job}; the last was {reply.url}")
        nodes.demote(reply.url)
        time.sleep(0.1)
