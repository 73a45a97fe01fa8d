"""A webhook on loopback that writes down what it is sent."""

import json
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


@dataclass(frozen=True)
class Post:
    path: str
    key: str
    body: bytes
    status: int


@dataclass
class Webhook:
    url: str = ""
    posts: list[Post] = field(default_factory=list)
    #: Gives the status for a path. A redirect leads to `/elsewhere`.
    answer: Callable[[str], int] = lambda _path: 200

    def taken(self, path: str) -> list[dict]:
        """The windows that got a 200 at this path, each once, in the order in which they first came."""
        bodies = dict.fromkeys(post.body for post in self.posts if (post.path, post.status) == (path, 200))
        return [json.loads(body) for body in bodies]


@contextmanager
def running_webhook(port: int = 0) -> Iterator[Webhook]:
    webhook = Webhook()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            length = int(self.headers.get("Content-Length", 0))
            if len(body := self.rfile.read(length)) < length:
                return
            status = webhook.answer(self.path)
            webhook.posts.append(Post(self.path, self.headers.get("Idempotency-Key", ""), body, status))
            with suppress(OSError):
                self.send_response(status)
                self.send_header("Location", f"{webhook.url}/elsewhere")
                self.send_header("Content-Length", "0")
                self.end_headers()

        def do_GET(self) -> None:
            self.do_POST()

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        webhook.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield webhook
        finally:
            server.shutdown()
