"""The checks of a plan with a kept sample can fail: each is shown a right record made by hand, then a doctored one."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import data
from support.oracle import Oracle
from support.promises import check_job
from support.tables import Table

SQL = "SELECT count(*) AS n, sum(v) AS total FROM t"
# Each set of these rows has its own total. In CSV, each takes four bytes.
VALUES = [100 + 2**i for i in range(8)]
SAMPLED = [1, 6]
# The sample's copies are wrong on purpose: the checks must take values from the table.
WRONG_VALUES = [0, 0]


def answer(kind: str, seq: int, cut: list[int], rows: list[int]) -> dict:
    plain = [{"n": len(rows), "total": sum(VALUES[row] for row in rows)}]
    event = {"type": kind, "job": "j", "seq": seq, "coverage": len(rows) / 8, "row_count": 1, "rows": plain}
    return event | {"receipt": {"cut": cut, "rows": plain}}


class Job:
    """Two blocks of four rows. The sample has one row of each, and each of those is a block."""

    def __init__(self, folder, suffix: str):
        self.file, self.sample_file, rows = f"t.{suffix}", folder / "sample.parquet", pa.table({"v": VALUES})
        if suffix == "parquet":
            table = data.write_parquet(folder / self.file, rows, block_rows=4)
            own, self.positions = [{"file": self.file, "first_row": first, "rows": 4} for first in (0, 4)], SAMPLED
        else:
            table = Table(data.write_text(folder / self.file, data.as_csv(rows)), "v BIGINT")
            own = [{"file": self.file, "start": start, "end": end} for start, end in [(0, 18), (18, 34)]]
            self.positions = [0 + 1, 18 + 2]
        self.write_sample(self.positions)
        sampled = [{"sample": 0, "first_row": first, "rows": 1} for first in (0, 1)]
        maps = [[[sampled[0]], [own[1]]], [[sampled[1]], [own[0]]]]
        self.plan = {"table": "t", "sample": [str(self.sample_file)], "skipped": [], "maps": maps}
        self.events = [
            {"type": "started", "job": "j", "columns": [{"name": "n"}, {"name": "total"}], "plan": self.plan},
            answer("estimate", 1, [1, 0], [1]),
            answer("estimate", 2, [2, 1], [1, 6, 4, 5, 7]),
            answer("final", 3, [2, 2], list(range(8))),
        ]
        self.oracle = Oracle({"t": table})

    def write_sample(self, positions: list[int], file: str | None = None) -> None:
        pq.write_table(
            pa.table({"v": WRONG_VALUES, "_file": [file or self.file] * 2, "_row": positions}), self.sample_file
        )

    def claim(self, rows: list[int]) -> None:
        """Makes the second estimate's receipt the result over these rows."""
        self.events[2]["receipt"] = answer("estimate", 2, [2, 1], rows)["receipt"]


@pytest.fixture(params=["parquet", "csv"])
def job(request, tmp_path) -> Job:
    return Job(tmp_path, request.param)


def test_a_right_record_passes(job):
    verdict = check_job(job.events, SQL, job.oracle)
    assert (verdict.problems, verdict.recomputed) == ([], 2)


DAMAGE = {
    "a sampled row counted twice": ("not the result over its cut", lambda job: job.claim([1, 6, 4, 5, 6, 7])),
    "a sampled row dropped": ("not the result over its cut", lambda job: job.claim([1, 4, 5, 7])),
    "another row named": ("not the result over its cut", lambda job: job.write_sample([2, job.positions[1]])),
    "coverage with the copies": ("not its cut's share", lambda job: job.events[2].update(coverage=6 / 8)),
    "a row named twice": ("holds a row twice", lambda job: job.write_sample([1, 1])),
    "a row past the end": ("not in the table", lambda job: job.write_sample([1, 22])),
    "another file named": ("not in the table", lambda job: job.write_sample(job.positions, "other")),
    "a block left out": ("overlap in the sample", lambda job: job.plan["maps"][1].pop(0)),
    "a block listed twice": ("overlap in the sample", lambda job: job.plan["skipped"].extend(job.plan["maps"][0][0])),
    "an unlisted file": ("does not list", lambda job: job.plan["maps"][0][0][0].update(sample=1)),
    "no list": ("lists no sample", lambda job: job.plan.pop("sample")),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_broken_promise_is_caught(job, damage):
    complaint, doctor = DAMAGE[damage]
    doctor(job)
    assert complaint in "\n".join(check_job(job.events, SQL, job.oracle).problems)
