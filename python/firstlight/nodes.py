"""The nodes that a client knows of, and the loop that gets one of them to answer.

Invariant: every request is idempotent, so any failure short of a refusal is retried at another node. A slow request
is hedged: another node is asked as well, and the first reply wins. So a frozen node costs little, and a busy one
is not made to start again.
"""

import json
import os
import random
import socket
import ssl
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from io import IOBase
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import quote, urlsplit

from firstlight.display import escaped

if TYPE_CHECKING:
    from firstlight.engine import Engine

Location = str | os.PathLike[str]
Json = dict[str, Any]
Result = TypeVar("Result")

#: An idle stream carries a keepalive twice a second. After this much silence, its node is frozen or cut off.
SILENCE_S = 2.0

#: A node that is doing unhedged work is probed, and may fail to answer for this long.
PROBE_SILENCE_S = 10.0

#: How often a client asks who the members are.
MEMBERS_PERIOD_S = 5.0

#: How many nodes are asked at once whether they are up, while a sender gets no reply.
NODES_CHECKED = 16

#: How every node words the end of a 413. The body's form proves nothing, since gateways send `{"message": …}` too.
TOO_LARGE_ENDING = " at a time"


class FirstlightError(Exception):
    """A request was refused, a job failed, or no node could be reached."""

    def __str__(self) -> str:
        return escaped(super().__str__())


class UnavailableError(FirstlightError):
    """No node could serve a request in time. It may or may not have taken effect."""


class SilentError(UnavailableError):
    """The node that had a probed request has stopped answering. It may yet carry the request out."""


class TooLargeError(FirstlightError):
    """The request is larger than any node takes."""


class ConflictError(FirstlightError):
    """The request contradicts an earlier one, as by having its key and another body."""


class ExpiredError(UnavailableError):
    """The cluster may have forgotten the request's key. An earlier try may have taken effect."""


@dataclass(frozen=True)
class Expiry:
    """When the cluster may forget a key."""

    #: By the cluster's clock. A node refuses the request from then on.
    cluster_s: int
    #: By this machine's wall clock, which runs on in sleep. A proxy may hide the other from the node.
    local_s: float


@dataclass(frozen=True)
class Timeouts:
    """How long to wait: before hedging at another node, while no node accepts a connection, and in all."""

    hedge_s: float
    unreachable_s: float
    total_s: float


#: For requests that a node answers at once.
BRIEF = Timeouts(1, 3, 15)
#: For requests that a node answers once it has planned a job.
PLANNING = Timeouts(2, 30, 120)
#: For a check of a table, which may index many files. One node does that, however many are asked.
CATCHING_UP = Timeouts(2, 30, 3600)
#: For work that is too heavy to start twice.
INDEXING = Timeouts(3600, 3, 3600)
#: For a change to whatever has a name. A frozen node would make a hedged copy of it when it woke, so each try goes
#: alone, to a node that has just responded.
UNHEDGED = Timeouts(120, 3, 120)
#: For following a running job, and for sending records: long enough for every node to restart.
RESTART = Timeouts(1, 150, 150)


@dataclass(frozen=True)
class Request:
    """An idempotent request, which any node can serve. If it `follows`, the reply is streamed."""

    method: str
    path: str
    body: bytes | None = None
    key: str | None = None
    follows: bool = False
    accept: str = "*/*"
    expiry: Expiry | None = None
    #: The id of the stream that a batch is for. A later stream of the same name refuses it.
    stream_id: str | None = None
    #: Whether its node is probed meanwhile, and given up on with a `SilentError`.
    is_probed: bool = False

    @property
    def is_part_of_send(self) -> bool:
        """Whether this is a batch, or the request for the time that comes before one."""
        return self.path.startswith("/v1/streams/") and self.path.endswith(("/records", "/columns"))


def route(*segments: str) -> str:
    return "/".join(["/v1", *(quote(segment, safe="") for segment in segments)])


class Reply:
    """One node's reply to one try."""

    def __init__(self, url: str, connection: HTTPConnection, request: Request, token: str, timeout_s: float) -> None:
        self.url, self._connection = url, connection
        headers = {"Authorization": f"Bearer {token}", "Accept": request.accept}
        headers |= {"Idempotency-Key": request.key} if request.key else {}
        headers |= {"Firstlight-Expires": str(request.expiry.cluster_s)} if request.expiry else {}
        headers |= {"Firstlight-Stream": request.stream_id} if request.stream_id else {}
        opened = connection.sock
        opened.settimeout(timeout_s)
        # A node may refuse a body without reading it all. Its reply then says why.
        with suppress(ConnectionError):
            connection.request(request.method, urlsplit(url).path + request.path, request.body, headers)
        self._response = connection.getresponse()
        self.status = self._response.status
        if request.follows and self.status == 200:
            opened.settimeout(SILENCE_S)
        else:
            self.text = self._response.read().decode(errors="replace")
            self.close()

    def events(self) -> Iterator[Json]:
        """Yields events until the connection ends, breaks or falls silent. A half-written last line is dropped."""
        with suppress(OSError, HTTPException, ValueError):
            while (line := self._response.readline()).endswith(b"\n"):
                yield json.loads(line)

    def read_with(self, read: Callable[[IOBase], Result | None]) -> Result | None:
        """What `read` makes of the body as it arrives, or `None` if the connection breaks or falls silent first."""
        with suppress(OSError, HTTPException):
            return read(self._response)
        return None

    def cluster_time_s(self) -> int:
        """The cluster's time, in a reply that has it. If a proxy has removed it, this machine's clock stands in."""
        return int(self._response.getheader("Firstlight-Time") or time.time())

    def retry_after_s(self) -> float:
        """How long a busy node has asked to be left alone. A date there, which only a proxy would send, is ignored."""
        asked = self._response.getheader("Retry-After", "")
        return int(asked) if self.status == 429 and asked.isdecimal() else 0

    def stream_id(self) -> str | None:
        return self._response.getheader("Firstlight-Stream")

    def message(self) -> str | None:
        """Why the request was refused, unless the reply is in another form than a node's."""
        with suppress(ValueError, KeyError, TypeError):
            return str(json.loads(self.text)["message"])
        return None

    def refusal(self) -> str:
        return self.message() or f"{self.url} replied {self.status} {self.text}"

    def close(self) -> None:
        self._response.close()
        self._connection.close()


class _UnreachableError(Exception):
    """No connection could be made, so the request was never sent."""


class _Try(Future[Reply]):
    """One attempt at one node."""

    is_abandoned = False
    opened: socket.socket | None = None

    def abandon(self) -> None:
        """Hangs up, so that a frozen node that wakes finds nobody waiting, and drops the request."""
        self.is_abandoned = True
        if self.opened:
            # Below any TLS, whose state belongs to the attempt's own thread.
            with suppress(OSError):
                socket.socket.shutdown(self.opened, socket.SHUT_RDWR)
        self.add_done_callback(_discard)


class Nodes:
    """The known nodes, in the order in which they are tried. Threads may share one instance.

    It holds the local `engine`, if any, so that a query keeps the engine alive after its `Cluster` is gone.
    """

    def __init__(self, urls: list[str], token: str, ca: Location | None, engine: "Engine | None" = None) -> None:
        for url in urls:
            if urlsplit(url).scheme not in ("http", "https") or not urlsplit(url).hostname:
                raise FirstlightError(f"{url!r} is neither a cluster's folder nor a URL like http://127.0.0.1:7401")
        self._queue, self._given = urls, set(urls)
        self._named: dict[str, str] = {}
        self._token = token.strip()
        self._ca = ca
        self.engine = engine
        self._lock = threading.Lock()
        self._refresher: threading.Thread | None = None

    def __repr__(self) -> str:
        return ",".join(self._queue)

    def has_ended(self) -> bool:
        """Whether a local engine has exited. Retrying is then pointless, whereas a cluster may come back."""
        return self.engine is not None and self.engine.has_ended()

    def refresh_members(self) -> None:
        """Asks who the members are, so as to fail over to them."""
        self._named = {it["id"]: it["url"].rstrip("/") for it in self.fetch(Request("GET", route("nodes")), BRIEF)}
        members = list(self._named.values())
        # The clients of a dead node should not all turn to the same one.
        random.shuffle(members)
        with self._lock:
            # Members with another scheme are ignored, so a token that was sent over TLS never travels without it.
            schemes = {urlsplit(url).scheme for url in self._queue}
            self._queue += [url for url in members if url not in self._queue and urlsplit(url).scheme in schemes]
            # A node that has left may come back, but a long line of them must not hold up the members.
            current = self._given.union(members)
            self._queue = sorted(self._queue, key=lambda url: url not in current)

    def follow_members(self) -> None:
        """Keeps the list of nodes current from now on, so that the client outlives the nodes that it first knew."""
        with self._lock:
            # A forked process has none of its parent's threads.
            if not (self.engine or (self._refresher and self._refresher.is_alive())):
                self._refresher = threading.Thread(target=_refresh_while_in_use, args=[weakref.ref(self)], daemon=True)
                self._refresher.start()

    def stop_following_members(self) -> None:
        self._refresher = None

    def url_of(self, name: str) -> str | None:
        """The URL of the member that has this name, if it is one that the client may use."""
        url = self._named.get(name)
        return url if url in self._queue else None

    def promote(self, url: str) -> None:
        """Brings a node to the front of the queue."""
        with self._lock:
            self._queue = sorted(self._queue, key=lambda queued: queued != url)

    def demote(self, url: str) -> None:
        """Sends a node to the back of the queue."""
        with self._lock:
            self._queue = sorted(self._queue, key=lambda queued: queued == url)

    def fetch(self, request: Request, timeouts: Timeouts) -> Any:
        return json.loads(self.send(request, timeouts).text)

    def send(self, request: Request, timeouts: Timeouts) -> Reply:
        """Sends a request, with hedging and failover, and returns the first successful reply."""
        began = reached_at = time.monotonic()
        tries: dict[_Try, str] = {}
        last_error, failures, asked_s = "none replied", 0, 0.0
        try:
            while time.monotonic() - began < timeouts.total_s:
                if self.has_ended():
                    raise FirstlightError("the local engine has ended. `connect()` starts another")
                if request.expiry and time.time() > request.expiry.local_s:
                    raise ExpiredError(f"no node confirmed the request in time ({last_error})")
                url = next((url for url in self._queue if url not in tries.values()), None)
                if timeouts is UNHEDGED:
                    url = None if tries else self.send(Request("GET", route("nodes")), BRIEF).url
                if url:
                    tries[started := self._start_try(url, request, timeouts)] = url
                    if request.is_probed:
                        self._probe_until_done(started, url)
                wait(tries, timeouts.hedge_s, FIRST_COMPLETED)
                done = [attempt for attempt in tries if attempt.done()]
                if url and not done:
                    self.demote(url)
                    if request.is_part_of_send:
                        self._promote_some_that_are_up([url for url in self._queue if url not in tries.values()])
                for finished in done:
                    url = tries.pop(finished)
                    try:
                        reply = finished.result()
                        if reply.status < 300:
                            return reply
                        # A proxy's limit says nothing of another try, which may have gone to a node and been stored.
                        if reply.status == 413 and (reply.message() or "").endswith(TOO_LARGE_ENDING):
                            raise TooLargeError(reply.refusal())
                        if reply.status == 409 and request.expiry:
                            raise ConflictError(reply.refusal())
                        if reply.status == 410 and request.expiry:
                            raise ExpiredError(reply.refusal())
                        if reply.status < 500 and reply.status != 429:
                            raise FirstlightError(reply.refusal())
                        last_error, reached_at = f"{url}: {reply.refusal()}", time.monotonic()
                        left_s = began + timeouts.total_s - reached_at
                        asked_s = max(asked_s, min(reply.retry_after_s(), left_s))
                    except (OSError, HTTPException) as error:
                        last_error, reached_at = f"{url}: {error!r}", time.monotonic()
                    except _UnreachableError as error:
                        last_error = f"{url}: {error}"
                    self.demote(url)
                    failures += 1
                    # Back off, with jitter, each time that every node has failed once.
                    if failures % len(self._queue) == 0:
                        if not tries and time.monotonic() - reached_at > timeouts.unreachable_s:
                            raise _unavailable(last_error)
                        # A sender that paused for long would seem silent to its stream.
                        time.sleep(random.uniform(0.1, 0.3) + (0 if request.is_part_of_send else asked_s))
                        asked_s = 0
            raise _unavailable(last_error)
        finally:
            for loser in tries:
                loser.abandon()

    def _probe_until_done(self, attempt: _Try, url: str) -> None:
        """Waits for an attempt. Raises if its node falls silent, and there is another to turn to."""
        heard = time.monotonic()
        while not wait([attempt], SILENCE_S).done:
            probe = self._start_try(url, Request("GET", route("nodes")), BRIEF)
            wait([attempt, probe], PROBE_SILENCE_S, FIRST_COMPLETED)
            if attempt.done() or (probe.done() and not probe.exception()):
                heard = time.monotonic()
            probe.abandon()
            if time.monotonic() - heard > PROBE_SILENCE_S and len(self._queue) > 1:
                self.demote(url)
                raise SilentError(f"{url} has stopped answering")

    def _start_try(self, url: str, request: Request, timeouts: Timeouts) -> _Try:
        """Starts one attempt on a daemon thread. A pool's thread, held by a frozen node, would block exit."""
        outcome = _Try()

        def run() -> None:
            try:
                outcome.set_result(self._try(outcome, url, request, timeouts))
            except Exception as error:
                outcome.set_exception(error)

        threading.Thread(target=run, daemon=True).start()
        return outcome

    def _try(self, attempt: _Try, url: str, request: Request, timeouts: Timeouts) -> Reply:
        scheme, host = urlsplit(url)[:2]
        # `http.client` ignores proxies that the environment names, so the token goes only to the node.
        connection = HTTPSConnection(host, context=self._tls_context) if scheme == "https" else HTTPConnection(host)
        connection.timeout = 5 * SILENCE_S
        try:
            connection.connect()
        except ssl.SSLCertVerificationError as error:
            raise FirstlightError(f"{error}; give `ca` the cluster's secrets/ca.pem") from None
        except OSError as error:
            raise _UnreachableError(error) from None
        attempt.opened = connection.sock
        try:
            if attempt.is_abandoned:
                raise _UnreachableError("another node has replied")
            return Reply(url, connection, request, self._token, timeouts.total_s)
        except Exception:
            connection.close()
            raise

    def _promote_some_that_are_up(self, idle: list[str]) -> None:
        """Finds nodes for a batch's later tries, in the background. The first that is `idle` gets the next try anyway.

        A sender that spent a second on each frozen node would seem silent to its stream, and to send the batch to many
        at once would swamp a slow link.
        """

        def promote_if_up(url: str, check: Future[Reply]) -> None:
            if not check.exception() and check.result().status == 200:
                self.promote(url)

        later = idle[1:]
        for url in random.sample(later, min(len(later), NODES_CHECKED) if len(later) > 1 else 0):
            self._start_try(url, Request("GET", "/healthz"), BRIEF).add_done_callback(partial(promote_if_up, url))

    @cached_property
    def _tls_context(self) -> ssl.SSLContext:
        try:
            return ssl.create_default_context(cafile=self._ca)
        except OSError as error:
            raise FirstlightError(f"could not read the authority in {self._ca}: {error}") from None


def _refresh_while_in_use(reference: "weakref.ref[Nodes]") -> None:
    while True:
        time.sleep(MEMBERS_PERIOD_S)
        if not (nodes := reference()) or nodes._refresher is not threading.current_thread():
            return
        # On failure, the known nodes stay in use.
        with suppress(FirstlightError):
            nodes.refresh_members()
        del nodes


def _discard(late: Future[Reply]) -> None:
    if not late.exception():
        late.result().close()


def _unavailable(last_error: str) -> UnavailableError:
    return UnavailableError(
        f"no node could serve the request ({last_error}). Check that the cluster is up, and its URL"
    )
