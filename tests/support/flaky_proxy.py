"""A proxy in front of an HTTP server, that delays, queues, fails, stalls and cuts its requests."""

import asyncio
import random
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

REQUEST = re.compile(rb"(GET|HEAD|PUT|POST|DELETE) /\S* HTTP/1\.1\r\n")
REFUSALS = {
    fate: b"HTTP/1.1 %s\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % status
    for fate, status in {"fail": b"503 Slow Down", "conflict": b"409 Conflict", "forbidden": b"403 Forbidden"}.items()
}
REFUSALS["hollow"] = b'HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n<?xml version="1.0" encoding="UTF-8"?>\n'


@dataclass
class FlakyProxy:
    """The proxy and the faults that it injects. Its fields may be changed at any time."""

    port: int = 0
    delay_s: float = 0
    """The delay before every request."""
    per_second: float | None = None
    """The server's capacity. Requests are served in order of arrival, even those whose client has gone."""
    busy_until: float = 0
    chances: dict[str, float] = field(default_factory=dict)
    """The probability of each fault: `fail` with 503, `conflict` with 409, `forbidden` with 403, `stall` for ever, be
    `cut` short, or get a `hollow` 200 for which nothing is done."""
    strikes: re.Pattern = re.compile(b"")
    """Faults hit only the requests whose start matches this pattern."""
    outcomes: Counter = field(default_factory=Counter)
    requests: Counter = field(default_factory=Counter)
    """The requests so far, by their first line."""
    rng: random.Random = field(default_factory=lambda: random.Random(1))

    def draw(self, request: bytes) -> str:
        self.requests[request.partition(b"\r")[0].decode()] += 1
        chances = self.chances if self.strikes.match(request) else {}
        [fate] = self.rng.choices([*chances, "pass"], [*chances.values(), 1 - sum(chances.values())])
        self.outcomes[fate] += 1
        return fate

    def queueing_s(self) -> float:
        """Gives a request its place in the queue, and says how long it will wait."""
        if not self.per_second:
            return 0
        now = time.monotonic()
        self.busy_until = max(self.busy_until, now) + 1 / self.per_second
        return self.busy_until - now

    async def serve(self, server_port: int, client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        server, to_server = await asyncio.open_connection("127.0.0.1", server_port, limit=1 << 20)
        fate = "pass"

        async def ask() -> None:
            nonlocal fate
            while piece := await client.read(1 << 20):
                if REQUEST.match(piece):
                    fate = self.draw(piece)
                    await asyncio.sleep(self.delay_s + self.queueing_s())
                if fate in REFUSALS:
                    return to_client.write(REFUSALS[fate])
                if fate != "stall":
                    to_server.write(piece)
                    await to_server.drain()

        async def answer() -> None:
            while piece := await server.read(1 << 20):
                if fate == "cut":
                    return to_client.write(piece[:-1])
                to_client.write(piece)
                await to_client.drain()

        directions = [asyncio.create_task(ask()), asyncio.create_task(answer())]
        try:
            await asyncio.wait(directions, return_when=asyncio.FIRST_COMPLETED)
        finally:
            to_server.close()
            to_client.close()
            for direction in directions:
                direction.cancel()
            await asyncio.gather(*directions, return_exceptions=True)


@contextmanager
def running_flaky_proxy(server_port: int) -> Iterator[FlakyProxy]:
    proxy, is_up, stop = FlakyProxy(), threading.Event(), threading.Event()

    async def serve(client, to_client) -> None:
        with suppress(OSError, asyncio.CancelledError):
            await proxy.serve(server_port, client, to_client)

    async def run() -> None:
        listener = await asyncio.start_server(serve, "127.0.0.1", 0, backlog=4096)
        proxy.port = listener.sockets[0].getsockname()[1]
        is_up.set()
        await asyncio.to_thread(stop.wait)
        listener.close()

    thread = threading.Thread(target=asyncio.run, args=[run()])
    thread.start()
    is_up.wait()
    try:
        yield proxy
    finally:
        stop.set()
        thread.join()
