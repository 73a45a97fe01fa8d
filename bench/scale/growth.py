"""Adds files to the table during a day, and checks that each answer about them holds the files that it must."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from datetime import datetime, timedelta
from decimal import Decimal
from itertools import cycle
from math import inf
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event

import duckdb
from pyarrow.fs import FileSystem

from bench.questions import LOG_START
from bench.scale.workload import GAINS_START
from support.api import Api
from support.binary import Firstlight
from support.events import ENDINGS
from support.windows import REQUEST_ERRORS

FILE_PERIOD_S = 20
QUERY_PERIOD_S = 5
TRIES_MAX = 100
# A node that is frozen or cut off is left after this long.
SILENCE_S = 30
# The nodes' clocks are taken to be this close to ours.
CLOCK_ERROR_S = 1
NEW_SCANS = f"SELECT count(*) AS n, sum(charge) AS charged FROM scans WHERE scan_time >= TIMESTAMP '{GAINS_START}'"


@dataclass
class NewFile:
    path: Path
    begun_s: float = inf
    stored_s: float = inf
    seen_s: float = inf


class Growth:
    """`files` files of `rows` scans each, which differ only in their times."""

    def __init__(self, firstlight: Firstlight, apis: list[Api], scratch: Path, files: int, rows: int):
        self._apis, self._rows, self.problems = cycle([replace(api, silence_s=SILENCE_S) for api in apis]), rows, []
        table = apis[0].json("GET", "/v1/tables/scans")
        assert table["source"]["follow_removals"], "add the table with --follow-removals, or give --gain 0"
        self._store, self._folder = FileSystem.from_uri(table["path"])
        firstlight.run("generate", rows=rows, layout="compacted", out=scratch)
        db, model = duckdb.connect(), f"'{scratch}/scans/*.parquet'"
        [(self._charged,)] = db.sql(f"SELECT sum(charge) FROM {model}").fetchall()
        self._files = [NewFile(scratch / f"gained-{number:03}.parquet") for number in range(files)]
        for number, file in enumerate(self._files):
            later = f"scan_time + INTERVAL {(GAINS_START - LOG_START + number * timedelta(days=30)).days} DAYS"
            db.execute(f"COPY (SELECT * REPLACE ({later} AS scan_time) FROM {model}) TO '{file.path}' (CODEC zstd)")

    def add_files(self, start: float, over: Event) -> None:
        for number, file in enumerate(self._files):
            if over.wait(start + number * FILE_PERIOD_S - time.monotonic()):
                return
            file.begun_s = time.time()
            with self._store.open_output_stream(f"{self._folder}/{file.path.name}") as stream:
                stream.write(file.path.read_bytes())
            file.stored_s = time.time()

    def keep_asking(self, over: Event) -> None:
        while not over.wait(QUERY_PERIOD_S):
            with suppress(*REQUEST_ERRORS):
                self._ask()

    def _ask(self) -> None:
        events = next(self._apis).run(NEW_SCANS)
        if not events or events[-1]["type"] not in ENDINGS:
            raise ConnectionError("the node ended its reply early")
        started, ending = events[0], events[-1]
        if ending["type"] != "final":
            return self.problems.append(f"a query of the new files ended with {ending}")
        [row], current_s = ending["rows"], datetime.fromisoformat(started["as_of"]["scans"]["time"]).timestamp()
        least = sum(file.stored_s < current_s - CLOCK_ERROR_S for file in self._files)
        most = sum(file.begun_s < inf for file in self._files)
        held, charged = int(row["n"]) // self._rows, Decimal(str(row["charged"] or 0))
        if not least <= held <= most or (int(row["n"]), charged) != (held * self._rows, held * self._charged):
            self.problems.append(f"{row} is not the sum of {least} to {most} new files")
        for file in self._files[:held]:
            file.seen_s = min(file.seen_s, time.time())

    def end(self) -> None:
        """Checks the table with all the files, and then takes them away, which leaves it as it was."""
        stored = [file for file in self._files if file.begun_s < inf]
        waits_s = [f"{file.seen_s - file.stored_s:.0f} s" for file in stored if file.seen_s < inf]
        print(f"The table gained {len(stored)} files. Those that were in an answer by the end, after:", *waits_s)
        _until_a_node_answers(self._catch_up)
        _until_a_node_answers(self._ask)
        for file in stored:
            self._store.delete_file(f"{self._folder}/{file.path.name}")
        _until_a_node_answers(self._catch_up)

    def _catch_up(self) -> None:
        next(self._apis).text("POST", "/v1/tables/scans/sample")


def _until_a_node_answers(request: Callable[[], None]) -> None:
    """The operator may have killed some nodes."""
    for _ in range(TRIES_MAX - 1):
        with suppress(*REQUEST_ERRORS):
            return request()
    request()


@contextmanager
def growth_for(firstlight: Firstlight, apis: list[Api], seconds: float, rows: int) -> Iterator[Growth]:
    with TemporaryDirectory() as scratch:
        growth = Growth(firstlight, apis, Path(scratch), int(seconds // FILE_PERIOD_S) or 1, rows)
        try:
            yield growth
        finally:
            growth.end()


@contextmanager
def growing(growth: Growth, start: float) -> Iterator[None]:
    """Adds a file in each period from `start`, on the monotonic clock, and asks about them, until the block is left."""
    over = Event()
    with ThreadPoolExecutor(2) as threads:
        runs = [threads.submit(growth.add_files, start, over), threads.submit(growth.keep_asking, over)]
        try:
            yield
        finally:
            over.set()
    for run in runs:
        run.result()
