"""A read-only S3 server on loopback, which serves one real Parquet file under any number of names.

Each copy's times are shifted past those of the one before, in its pages and in its footer. So the table is a log of
any length, and every answer can be calculated from the one file.
"""

import asyncio
import multiprocessing
import re
import socket
import struct
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from contextlib import contextmanager
from urllib.parse import parse_qsl, urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

PAGE_KEYS = 1000
PROCESSES = 2
PREFIX = "scans/"
URL = f"s3://mock/{PREFIX}"


class ShiftedFile:
    """`rows` as Parquet. Its times are stored plain, so that a copy's can be patched as it is read."""

    def __init__(self, rows: pa.Table, groups: int, period_us: int):
        times = [field.name for field in rows.schema if pa.types.is_timestamp(field.type)]
        rows = rows.cast(pa.schema(field.with_nullable(field.name not in times) for field in rows.schema))
        sink, group_rows = pa.BufferOutputStream(), len(rows) // groups
        pq.write_table(
            rows,
            sink,
            row_group_size=group_rows,
            use_dictionary=[field.name for field in rows.schema if field.name not in [*times, "shipment_id"]],
            compression={name: "none" if name in times else "zstd" for name in rows.column_names},
            data_page_size=1 << 30,
            max_rows_per_page=group_rows,
            store_decimal_as_integer=True,
        )
        self.content, self.period_us = sink.getvalue().to_pybytes(), period_us
        footer = pq.read_metadata(pa.BufferReader(self.content))
        self.footer_start = len(self.content) - 8 - footer.serialized_size
        self.pages, bounds = [], set()
        for group in map(footer.row_group, range(footer.num_row_groups)):
            for chunk in (group.column(rows.column_names.index(name)) for name in times):
                end = chunk.data_page_offset + chunk.total_compressed_size
                self.pages.append((end - 8 * group.num_rows, end))
                bounds |= {chunk.statistics.min_raw, chunk.statistics.max_raw}
        # Thrift puts a bound's length before it.
        pattern = re.compile(b"|".join(re.escape(struct.pack("<bq", 8, bound)) for bound in bounds))
        starts = [found.start() + 1 for found in pattern.finditer(self.content[self.footer_start :])]
        self.bound_bytes = (np.array(starts)[:, None] + np.arange(8)).ravel()

    def read(self, copy: int, start: int, end: int) -> bytearray:
        shift, content, patches = copy * self.period_us, bytearray(self.content[start:end]), []
        for first, last in self.pages[bisect_right(self.pages, start, key=lambda page: page[1]) :]:
            if first < end:
                patches.append((first, np.frombuffer(self.content, "<i8", (last - first) // 8, first) + shift))
        if end > self.footer_start:
            footer = np.frombuffer(self.content, np.uint8, offset=self.footer_start).copy()
            footer[self.bound_bytes] = (footer[self.bound_bytes].view("<i8") + shift).view(np.uint8)
            patches.append((self.footer_start, footer))
        for first, patch in patches:
            wanted = patch.tobytes()[max(start - first, 0) : end - first]
            content[max(first - start, 0) : max(first - start, 0) + len(wanted)] = wanted
        return content


def key_of(copy: int) -> str:
    return f"{PREFIX}{copy:07}.parquet"


class MockStore:
    def __init__(self, file: ShiftedFile, copies: int):
        self.file, self.listener = file, socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.endpoint = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.copies, self.listings = multiprocessing.Value("q", copies), multiprocessing.Value("q", 0)

    def _page(self, query: dict[str, str]) -> bytes:
        with self.listings.get_lock():
            self.listings.value += 1
        copies, prefix = range(self.copies.value), query.get("prefix", "")
        after = max(prefix, query.get("continuation-token", ""), query.get("start-after", ""))
        listed = copies[bisect_right(copies, after, key=key_of) : bisect_left(copies, prefix + "~", key=key_of)]
        facts = f"<Size>{len(self.file.content)}</Size><LastModified>2026-12-01T00:00:00Z</LastModified>"
        keys = [key_of(copy) for copy in listed[:PAGE_KEYS]]
        contents = "".join(f'<Contents><Key>{key}</Key><ETag>"1"</ETag>{facts}</Contents>' for key in keys)
        more = f"<NextContinuationToken>{keys[-1]}</NextContinuationToken>" if len(listed) > PAGE_KEYS else ""
        return f"<ListBucketResult>{contents}{more}</ListBucketResult>".encode()

    def _reply(self, request: str) -> bytes:
        method, target, _ = request.split(" ", 2)
        url, size, headers = urlsplit(target), len(self.file.content), ""
        name = re.fullmatch(rf"/mock/{PREFIX}(\d+)\.parquet", url.path)
        span = re.search(r"\r\nrange: bytes=(\d+)-(\d+)", request, re.IGNORECASE)
        status, body = "404 Not Found", b""
        if "list-type" in url.query:
            status, body = "200 OK", self._page(dict(parse_qsl(url.query)))
        elif method == "GET" and name and span:
            status, body = "206 Partial Content", bytes(self.file.read(int(name[1]), int(span[1]), int(span[2]) + 1))
            headers = f'Content-Range: bytes {span[1]}-{span[2]}/{size}\r\nETag: "1"\r\n'
            headers += "Last-Modified: Tue, 01 Dec 2026 00:00:00 GMT\r\n"
        return f"HTTP/1.1 {status}\r\nContent-Length: {len(body)}\r\n{headers}\r\n".encode() + body

    async def _converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while True:
                writer.write(self._reply((await reader.readuntil(b"\r\n\r\n")).decode()))
                await writer.drain()
        except (asyncio.IncompleteReadError, ConnectionError):
            writer.close()

    async def serve(self) -> None:
        await (await asyncio.start_server(self._converse, sock=self.listener)).serve_forever()


@contextmanager
def running_mock_store(file: ShiftedFile, copies: int) -> Iterator[MockStore]:
    store, context = MockStore(file, copies), multiprocessing.get_context("fork")
    servers = [context.Process(target=lambda: asyncio.run(store.serve())) for _ in range(PROCESSES)]
    for server in servers:
        server.start()
    try:
        yield store
    finally:
        for server in servers:
            server.kill()
            server.join()
        store.listener.close()
