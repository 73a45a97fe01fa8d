"""The main job runs in a loop while its table's files are appended, compacted and expired, and nodes are killed."""

from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from faults.living import Analysts, answer_for, counts
from support import data
from support.cluster import running_cluster
from support.files import SMALL, folder_of, parquet
from support.processes import kill
from support.workload import LATE_BY_DEPOT

DAYS, FILES_A_DAY, FILE_ROWS = 5, 3, 8000


@dataclass
class State:
    """The right answer for one set of rows, and the span of time in which the folder may have held just those."""

    answer: Counter
    since: datetime
    until: datetime = datetime.max.replace(tzinfo=UTC)  # noqa: RUF009


class Log:
    """A folder of scans as its owner keeps it, with a record of what it held when."""

    def __init__(self, folder: Path, scans: pa.Table):
        self.folder, self.scans = folder, scans
        self.states = [State(Counter(), datetime.now(UTC))]
        self.pause = lambda: None

    def rows(self, day: int, part: int = 0, parts: int = FILES_A_DAY) -> pa.Table:
        return self.scans.slice((day * FILES_A_DAY + part) * FILE_ROWS, parts * FILE_ROWS)

    @contextmanager
    def changing_to(self, answer: Counter):
        self.states.append(State(answer, datetime.now(UTC)))
        yield
        self.states[-2].until = datetime.now(UTC)
        self.pause()

    def write(self, name: str, rows: pa.Table, answer: Counter) -> None:
        """Writes a file under its own name, and lets queries see half of it."""
        content = parquet(rows, row_group_size=1000)
        folder_of(self.folder, {name: content[: len(content) // 2]})
        self.pause()
        with self.changing_to(answer), (self.folder / name).open("ab") as file:
            file.write(content[len(content) // 2 :])

    def append(self, day: int) -> None:
        for part in range(FILES_A_DAY):
            rows = self.rows(day, part, 1)
            self.write(f"day={day}/part-{part}.parquet", rows, self.states[-1].answer + answer_for(rows))

    def compact(self, day: int) -> None:
        self.write(f"day={day}/compacted.parquet", self.rows(day).sort_by("depot"), self.states[-1].answer)
        for part in range(FILES_A_DAY):
            (self.folder / f"day={day}/part-{part}.parquet").unlink()
            self.pause()

    def expire(self, day: int) -> None:
        with self.changing_to(self.states[-1].answer - answer_for(self.rows(day))):
            (self.folder / f"day={day}/compacted.parquet").unlink()
            (self.folder / f"day={day}").rmdir()


@pytest.mark.parametrize("size", ["small", "large"])
def test_every_answer_is_right_for_the_version_that_it_names(firstlight, tmp_path, size):
    generated = data.write_reference(firstlight, tmp_path / "all", 2 * DAYS * FILES_A_DAY * FILE_ROWS, FILE_ROWS)
    log = Log(tmp_path / "scans", pq.read_table(generated["scans"].path, partitioning=None))
    log.append(0)
    # Empty files cost a listing as much as any others.
    folder_of(log.folder, {f"padding/{n}.csv": "" for n in range(1000 if size == "large" else 0)})

    with running_cluster(firstlight, tmp_path, nodes=3, **SMALL) as cluster:
        cluster.add_table(
            "scans", log.folder, sample="1/4", follow_removals=True, check_every="1s", overlaps="compaction"
        )
        with Analysts(cluster) as analysts:
            log.pause = analysts.await_an_answer
            for day in range(1, DAYS):
                log.append(day)
                # A compaction can be recognised only if its inputs have been seen.
                cluster.run("table", "wait", "scans")
                # The first node is the one that checks the table, and that clients ask first.
                if day < 3:
                    kill(cluster.nodes[day - 1].pid)
                log.compact(day - 1)
                cluster.up()
                if day >= 2:
                    log.expire(day - 2)
        cluster.run("table", "wait", "scans")
        last = cluster.sql(LATE_BY_DEPOT.sql)[-1]
        assert (counts(last["rows"]), last.get("warnings")) == (log.states[-1].answer, None)

    by_version = {}
    for submitted, as_of, answer, ended in analysts.runs:
        assert by_version.setdefault(as_of["version"], answer) == answer
        time = datetime.fromisoformat(as_of["time"])
        assert answer in [state.answer for state in log.states if state.until >= time and state.since <= ended], as_of
        assert size == "large" or time >= submitted
    assert len(by_version) >= DAYS
