"""The nodes that a client knows of, and the loop that gets one of them to answer.

Invariant: every request can be repeated, so any failure short of a refusal means asking another node. A slow request
is not abandoned: another node is asked as well, and the first reply wins. So a frozen node costs little, and a busy one
is not made to start again.
"""

import json
import os
import random
import ssl
import threading
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import TYPE_CHECKING, Any
from urllib.parse import quote, urlsplit

if TYPE_CHECKING:
    from firstlight.engine import Engine

Place = str | os.PathLike[str]
Json = dict[str, Any]

#: A node with nothing to say still sends a space twice a second. After this long, it is frozen or cut off.
SILENCE_S = 2.0

#: How old the list of nodes may be when a job or a batch is sent.
MEMBERS_FRESH_S = 60.0


class FirstlightError(Exception):
    """A request was refused, a job failed, or no node could be reached."""


class UnavailableError(FirstlightError):
    """No node could serve a request in time. It may or may not have taken effect."""


@dataclass(frozen=True)
class Patience:
    """How long to wait before another node is asked as well; while none accepts a connection; and in all."""

    hedge_s: float
    unreachable_s: float
    total_s: float


#: For what a node answers at once.
BRIEF = Patience(1, 3, 15)
#: For what it answers once it has planned a job.
PLANNING = Patience(2, 30, 120)
#: For work that is too heavy to start twice.
INDEXING = Patience(3600, 3, 3600)
#: For a job that exists, or records with nowhere else to go: long enough for every node to restart.
RESTART = Patience(1, 150, 150)


@dataclass(frozen=True)
class Request:
    """What can be sent to any node, any number of times. If it `follows`, the reply is read as it comes."""

    method: str
    path: str
    body: bytes | None = None
    key: str | None = None
    follows: bool = False
    accept: str = "*/*"


def route(*segments: str) -> str:
    return "/".join(["/v1", *(quote(segment, safe="") for segment in segments)])


class Reply:
    """One node's reply to one try."""

    def __init__(self, url: str, connection: HTTPConnection, request: Request, token: str, timeout_s: float) -> None:
        self.url, self._connection = url, connection
        headers = {"Authorization": f"Bearer {token}", "Accept": request.accept}
        headers |= {"Idempotency-Key": request.key} if request.key else {}
        socket = connection.sock
        socket.settimeout(timeout_s)
        # A node may refuse a body without reading it all. Its reply then says why.
        with suppress(BrokenPipeError, ConnectionResetError):
            connection.request(request.method, urlsplit(url).path + request.path, request.body, headers)
        self._response = connection.getresponse()
        self.status = self._response.status
        if request.follows and self.status == 200:
            socket.settimeout(SILENCE_S)
        else:
            self.text = self._response.read().decode(errors="replace")
            self.close()

    def events(self) -> Iterator[Json]:
        """Until the connection ends, breaks or falls silent. What a dying node left half written is left out."""
        with suppress(OSError, HTTPException, ValueError):
            while (line := self._response.readline()).endswith(b"\n"):
                yield json.loads(line)

    def body(self) -> bytes | None:
        """All of it, or `None` if the connection breaks or falls silent first."""
        with suppress(OSError, HTTPException):
            return self._response.read()
        return None

    def refusal(self) -> str:
        with suppress(ValueError, KeyError, TypeError):
            return str(json.loads(self.text)["message"])
        return f"{self.url} replied {self.status} {self.text}"

    def close(self) -> None:
        self._response.close()
        self._connection.close()


class _UnreachableError(Exception):
    """The request never left."""


class Nodes:
    """Threads may share it. It holds a local `engine`, so that a query keeps that alive when its `Cluster` is gone."""

    def __init__(self, urls: list[str], token: str, ca: Place | None, engine: "Engine | None" = None) -> None:
        for url in urls:
            if urlsplit(url).scheme not in ("http", "https") or not urlsplit(url).hostname:
                raise FirstlightError(f"{url!r} is neither a cluster's folder nor a URL like http://127.0.0.1:7401")
        self._queue, self._token, self._ca, self.engine = urls, token.strip(), ca, engine
        self._lock = threading.Lock()
        self._learned_at = -MEMBERS_FRESH_S

    def __repr__(self) -> str:
        return ",".join(self._queue)

    def has_ended(self) -> bool:
        """A cluster may always come back. A local engine does not."""
        return self.engine is not None and self.engine.has_ended()

    def learn(self) -> None:
        """Asks who the members are, so as to fail over to them."""
        members = [member["url"].rstrip("/") for member in self.fetch(Request("GET", route("nodes")), BRIEF)]
        # The clients of a dead node should not all turn to the same one.
        random.shuffle(members)
        with self._lock:
            # A token that was entrusted to TLS never travels without it.
            schemes = {urlsplit(url).scheme for url in self._queue}
            self._queue += [url for url in members if url not in self._queue and urlsplit(url).scheme in schemes]
            self._learned_at = time.monotonic()

    def learn_aside(self) -> None:
        """The same if it is due, without making anyone wait. If it fails, the nodes known so far will have to do."""

        def learn() -> None:
            with suppress(FirstlightError):
                self.learn()

        if time.monotonic() - self._learned_at > MEMBERS_FRESH_S:
            self._learned_at = time.monotonic()
            threading.Thread(target=learn, daemon=True).start()

    def demote(self, url: str) -> None:
        """Sends a node to the back of the queue."""
        with self._lock:
            self._queue = sorted(self._queue, key=lambda queued: queued == url)

    def fetch(self, request: Request, patience: Patience) -> Any:
        return json.loads(self.send(request, patience).text)

    def send(self, request: Request, patience: Patience) -> Reply:
        """The first reply that is a success."""
        began = reached_at = time.monotonic()
        tries: dict[Future[Reply], str] = {}
        trouble, failures = "none replied", 0
        try:
            while time.monotonic() - began < patience.total_s:
                if self.has_ended():
                    raise FirstlightError("the local engine has ended. `connect()` starts another")
                if url := next((url for url in self._queue if url not in tries.values()), None):
                    tries[self._start_try(url, request, patience)] = url
                done, _ = wait(tries, patience.hedge_s, FIRST_COMPLETED)
                if url and not done:
                    self.demote(url)
                for finished in done:
                    url = tries.pop(finished)
                    try:
                        reply = finished.result()
                        if reply.status < 300:
                            return reply
                        if reply.status < 500 and reply.status != 429:
                            raise FirstlightError(reply.refusal())
                        trouble, reached_at = f"{url}: {reply.refusal()}", time.monotonic()
                    except (OSError, HTTPException) as error:
                        trouble, reached_at = f"{url}: {error!r}", time.monotonic()
                    except _UnreachableError as error:
                        trouble = f"{url}: {error}"
                    self.demote(url)
                    failures += 1
                    if failures % len(self._queue) == 0:
                        if not tries and time.monotonic() - reached_at > patience.unreachable_s:
                            raise _unavailable(trouble)
                        time.sleep(random.uniform(0.1, 0.3))
            raise _unavailable(trouble)
        finally:
            for loser in tries:
                loser.add_done_callback(_discard)

    def _start_try(self, url: str, request: Request, patience: Patience) -> Future[Reply]:
        """On a daemon thread, and not a pool's: Python must be able to exit while a frozen node holds it."""
        outcome: Future[Reply] = Future()

        def run() -> None:
            try:
                outcome.set_result(self._try(url, request, patience))
            except Exception as error:
                outcome.set_exception(error)

        threading.Thread(target=run, daemon=True).start()
        return outcome

    def _try(self, url: str, request: Request, patience: Patience) -> Reply:
        scheme, host = urlsplit(url)[:2]
        # These go straight to the node: the token is not for any proxy that the environment names.
        connection = HTTPSConnection(host, context=self._trust) if scheme == "https" else HTTPConnection(host)
        connection.timeout = 5 * SILENCE_S
        try:
            connection.connect()
        except ssl.SSLCertVerificationError as error:
            raise FirstlightError(f"{error}; give `ca` the cluster's secrets/ca.pem") from None
        except OSError as error:
            raise _UnreachableError(error) from None
        try:
            return Reply(url, connection, request, self._token, patience.total_s)
        except Exception:
            connection.close()
            raise

    @cached_property
    def _trust(self) -> ssl.SSLContext:
        try:
            return ssl.create_default_context(cafile=self._ca)
        except OSError as error:
            raise FirstlightError(f"could not read the authority in {self._ca}: {error}") from None


def _discard(late: Future[Reply]) -> None:
    if not late.exception():
        late.result().close()


def _unavailable(trouble: str) -> UnavailableError:
    return UnavailableError(f"no node could serve the request ({trouble}). Check that the cluster is up, and its URL")
