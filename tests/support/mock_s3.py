"""A small S3 on loopback, for what SeaweedFS lacks: keys with empty names, regions, archives, and a role's credentials.

It lists and reads the bucket `data`, and checks the signature of each request.
"""

import hashlib
import hmac
import json
import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, quote, unquote, urlencode

from support.s3 import KEY, SECRET


class MockS3(ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.objects: dict[str, bytes] = {}
        self.region = "us-east-1"
        self.refusals: list[tuple[int, str]] = []
        """The status and the code with which to refuse the next reads."""
        self.gives_credentials = True
        self.refused_renewals = 0


class Handler(BaseHTTPRequestHandler):
    server: MockS3

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        if path.startswith("/latest/"):
            return self.give_credentials()
        parameters = dict(parse_qsl(query, keep_blank_values=True))
        if f"/{self.server.region}/s3/" not in self.headers["Authorization"]:
            return self.reply(301, b"", {"x-amz-bucket-region": self.server.region})
        if not self.headers["Authorization"].endswith(self.signature(path, parameters)):
            return self.refuse(403, "SignatureDoesNotMatch")
        if "list-type" in parameters:
            return self.list_keys(parameters.get("prefix", ""), "delimiter" in parameters)
        return self.read(unquote(path).removeprefix("/data/"))

    def do_HEAD(self) -> None:
        self.do_GET()

    def do_PUT(self) -> None:
        self.give_credentials()

    def signature(self, path: str, parameters: dict[str, str]) -> str:
        [(scope, names)] = re.findall(r"Credential=[^/]+/(\S+), SignedHeaders=(\S+),", self.headers["Authorization"])
        headers = "".join(f"{name}:{self.headers[name]}\n" for name in names.split(";"))
        query = urlencode(sorted(parameters.items()), quote_via=quote)
        request = "\n".join([self.command, path, query, headers, names, self.headers["x-amz-content-sha256"]])
        digest = hashlib.sha256(request.encode()).hexdigest()
        key = f"AWS4{SECRET}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{self.headers['x-amz-date']}\n{scope}\n{digest}"]:
            key = hmac.digest(key, part.encode(), "sha256")
        return key.hex()

    def list_keys(self, prefix: str, is_one_level: bool) -> None:
        entries = set()
        for key, content in self.server.objects.items():
            name, slash, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and slash and is_one_level:
                entries.add(f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>")
            elif key.startswith(prefix):
                version = "<LastModified>2026-01-01T00:00:00Z</LastModified><ETag>1</ETag>"
                entries.add(f"<Contents><Key>{key}</Key><Size>{len(content)}</Size>{version}</Contents>")
        self.reply(200, f"<ListBucketResult>{''.join(sorted(entries))}</ListBucketResult>".encode())

    def read(self, key: str) -> None:
        if key not in self.server.objects:
            return self.refuse(404, "NoSuchKey")
        if self.server.refusals:
            return self.refuse(*self.server.refusals.pop())
        content = self.server.objects[key]
        version = {"ETag": "1", "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
        if "Range" not in self.headers:
            return self.reply(200, content, version)
        first, last = (min(int(end), len(content) - 1) for end in re.findall(r"\d+", self.headers["Range"]))
        part = {"Content-Range": f"bytes {first}-{last}/{len(content)}"}
        return self.reply(206, content[first : last + 1], version | part)

    def give_credentials(self) -> None:
        """They expire so soon that a client wants new ones at once."""
        if not self.server.gives_credentials:
            self.server.refused_renewals += 1
            return self.refuse(403, "Away")
        expiry = (datetime.now(UTC) + timedelta(seconds=299)).isoformat()
        credentials = {"AccessKeyId": KEY, "SecretAccessKey": SECRET, "Token": "token", "Expiration": expiry}
        return self.reply(200, json.dumps(credentials).encode() if self.path.endswith("/role") else b"role")

    def refuse(self, status: int, code: str) -> None:
        self.reply(status, f"<Error><Code>{code}</Code></Error>".encode())

    def reply(self, status: int, body: bytes, headers: dict[str, str] | None = None) -> None:
        self.send_response_only(status)
        for name, value in {"Content-Length": str(len(body)), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)


@contextmanager
def running_mock_s3() -> Iterator[MockS3]:
    with MockS3() as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()
