"""The checks can fail: each is shown a right record made by hand, and then that record with one thing wrong."""

import copy

import pytest

from support import data
from support.accuracy import Gate, Truth
from support.oracle import Oracle
from support.promises import check_job
from support.tables import Table
from support.workload import Query

SQL = "SELECT k, count(*) AS n, sum(v) AS total FROM t GROUP BY k"
ROWS = "SELECT i % 2 AS k, i::DOUBLE AS v FROM range(8) AS r(i)"


def answer(kind: str, seq: int, cut: list[int], totals: list[float]) -> dict:
    blocks = sum(cut)
    plain = [{"k": k, "n": blocks, "total": total} for k, total in enumerate(totals)]
    event = {"type": kind, "job": "j", "seq": seq, "coverage": blocks / 4, "row_count": 2, "rows": plain}
    if kind == "final":
        return event
    scaled = [{"k": row["k"], "n": 4, "total": row["total"] * 4 / blocks} for row in plain]
    return event | {"rows": scaled, "intervals": [{"n": [3, 5]}] * 2, "receipt": {"cut": cut, "rows": plain}}


def right_record(blocks: list[dict]) -> list[dict]:
    plan = {"table": "t", "skipped": [], "maps": [[[blocks[2]], [blocks[0]]], [[blocks[1]], [blocks[3]]]]}
    return [
        {"type": "started", "job": "j", "columns": [{"name": name} for name in ("k", "n", "total")], "plan": plan},
        answer("estimate", 1, [1, 0], [4.0, 5.0]),
        answer("estimate", 2, [2, 1], [6.0, 9.0]),
        answer("final", 3, [2, 2], [12.0, 16.0]),
    ]


@pytest.fixture(params=["parquet", "csv"])
def job(request, tmp_path) -> tuple[list[dict], Oracle]:
    rows = data.select(ROWS)
    if request.param == "parquet":
        table = data.write_parquet(tmp_path / "t.parquet", rows, block_rows=2)
        blocks = [{"file": "t.parquet", "first_row": first, "rows": 2} for first in (0, 2, 4, 6)]
    else:
        table = Table(data.write_text(tmp_path / "t.csv", data.as_csv(rows)), "k BIGINT, v DOUBLE")
        blocks = [
            {"file": "t.csv", "start": start, "end": end} for start, end in [(0, 16), (16, 28), (28, 40), (40, 52)]
        ]
    events = copy.deepcopy(right_record(blocks))
    if request.param == "csv":
        events[1]["coverage"], events[2]["coverage"] = 12 / 52, 40 / 52
    return events, Oracle({"t": table})


def test_a_correct_record_passes(job):
    verdict = check_job(job[0], SQL, job[1])
    assert (verdict.problems, verdict.recomputed) == ([], 2)


DAMAGE = {
    "the exact answer is wrong": lambda e: e[3]["rows"][0].update(total=12.000001),
    "were expected": lambda e: e[3].update(rows=e[3]["rows"][:1], row_count=1),
    "was not expected": lambda e: e[3]["rows"][1].update(e[3]["rows"][0]),
    "did not end": lambda e: e.pop(),
    "the job failed": lambda e: e.append({"type": "error", "message": "no"}),
    "went backward": lambda e: e.insert(1, e.pop(2)),
    "is a repeat": lambda e: e.insert(1, e[1]),
    "not its cut's share": lambda e: e[1].update(coverage=0.3),
    "left the cut": lambda e: e[2]["receipt"].update(cut=[0, 2]),
    "no cut of this plan": lambda e: e[2]["receipt"].update(cut=[3, 0]),
    "not the result over its cut": lambda e: e[2]["receipt"]["rows"][0].update(n=4),
    "scaled up": lambda e: e[1].update(rows=e[1]["receipt"]["rows"], intervals=[{"n": [0, 2]}] * 2),
    "outside its own interval": lambda e: e[1]["rows"][0].update(n=6),
    "a gap or an overlap": lambda e: e[0]["plan"]["maps"][1].pop(),
    "an overlap": lambda e: e[0]["plan"]["skipped"].extend(e[0]["plan"]["maps"][0][0]),
}


@pytest.mark.parametrize("complaint", DAMAGE)
def test_a_broken_promise_is_caught(job, complaint):
    events, oracle = job
    DAMAGE[complaint](events)
    assert complaint in "\n".join(check_job(events, SQL, oracle).problems)


def estimate(error: float = 0, half_width: float = 10, groups: range = range(10)) -> dict:
    """An estimate of ten groups that have a thousand rows each, so that the tolerance is 50."""
    middle = 1000 + error
    rows = [{"k": k, "n": middle} for k in groups]
    return {
        "type": "estimate",
        "rows": rows,
        "intervals": [{"n": [middle - half_width, middle + half_width]} for _ in rows],
    }


@pytest.fixture
def truth() -> Truth:
    sql = "SELECT i % 10 AS k, count(*) AS n FROM range(10000) AS r(i) GROUP BY k"
    return Truth(Query("even", "estimate", ("k",), sql), Oracle({}))


def test_what_is_usable(truth):
    assert truth.usable(estimate(error=49, half_width=49))
    assert not truth.usable(estimate(error=51))
    assert not truth.usable(estimate(half_width=51))
    assert not truth.usable(estimate(groups=range(9)))
    assert not truth.usable(estimate(groups=range(11)))
    assert not truth.usable(estimate() | {"intervals": None})


def test_a_top_k_must_show_the_top():
    sql = "SELECT k, (1000 - k // 10 * 500)::INT AS n FROM range(20) AS r(k) ORDER BY n DESC, k LIMIT 10"
    truth = Truth(Query("top", "topk", ("k",), sql), Oracle({}))
    assert truth.usable(estimate(groups=range(1, 11)))
    assert not truth.usable(estimate(groups=range(2, 12)))
    assert not truth.usable(estimate(groups=range(9)))


def test_the_wait_ends_at_a_usable_answer_that_only_usable_ones_follow(truth):
    events = [estimate(), estimate(error=60), estimate(), estimate()]
    assert truth.first_usable(events) is events[2]
    assert truth.first_usable([*events, {"type": "error"}]) is None


@pytest.mark.parametrize(("error", "runs", "honest"), [(11, 1, True), (11, 3, False), (31, 1, False)])
def test_the_honesty_gate(truth, error, runs, honest):
    gate = Gate()
    for run in range(20):
        assert not gate.conclusive
        gate.add(truth, estimate(error if run < runs else 9))
    assert gate.conclusive
    assert gate.honest == honest


def test_the_honesty_gate_sees_one_wrong_group_among_hundreds():
    gate = Gate(runs=[[0.5] * 199 + [40.0]] * 20)
    assert gate.honest
    gate.wild_runs["depot 7", "late_rate"] = 20
    assert not gate.honest
