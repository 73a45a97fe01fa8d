"""The fault test's checks can fail: they pass a right record made by hand, and catch each way of doctoring it."""

from collections.abc import Callable

import pytest

from chaos.checks import judge
from chaos.record import Exchange, Fault, Record, Request
from harness import data
from harness.oracle import Oracle

SQL = "SELECT count(*) AS n, sum(v) AS total FROM t"
BLOCKS = [{"file": "t.parquet", "first_row": row, "rows": 1} for row in range(4)]
VALUES = [1.0, 2.0, 4.0, 8.0]


def started(coordinator: str) -> dict:
    plan = {"table": "t", "skipped": [], "maps": [[[block] for block in BLOCKS]]}
    columns = [{"name": "n"}, {"name": "total"}]
    return {"type": "started", "job": "j", "coordinator": coordinator, "columns": columns, "plan": plan}


def answer(seq: int, kind: str = "estimate") -> dict:
    total, stats = sum(VALUES[:seq]), {"chunks_rerun": 1, "partitions_rebuilt": 1}
    event = {"type": kind, "job": "j", "seq": seq, "coverage": seq / 4, "row_count": 1, "stats": stats}
    event["rows"] = [{"n": 4, "total": total * 4 / seq}]
    return event if kind == "final" else event | {"receipt": {"cut": [seq], "rows": [{"n": seq, "total": total}]}}


def follow(client: str, sent: float, events: list[dict], after: int | None = None) -> Exchange:
    timed = [(sent + 0.1 * (index + 1), event) for index, event in enumerate(events)]
    return Exchange(client, "follow", "a", sent, after, events=timed, status=200, closed=sent + 1)


def right_record() -> Record:
    exchanges = [
        Exchange("ann", "submit", "a", 0.0, job="j", status=200, closed=0.1),
        follow("ann", 1.0, [started("a"), answer(1), answer(2)]),
        follow("bob", 3.0, [started("b"), answer(2)]),
        follow("ann", 4.0, [started("b"), answer(3), answer(4, "final")], after=2),
    ]
    doomed = Exchange("cy", "command", None, 0.0, job="d", status=1, trouble="cannot read x.parquet", closed=1.0)
    return Record(
        [Request("ann-0", "sum", SQL, {}, None, exchanges), Request("cy-0", "doomed", SQL, {}, "x.parquet", [doomed])],
        [Fault("kill_coordinator", 2.0, 2.5, ["a"], {"packets": 1})],
        [{"job": "j", "sql": "… -- ann-0", "state": "finished"}, {"job": "d", "sql": "… -- cy-0", "state": "failed"}],
    )


def event(record: Record, exchange: int, index: int) -> dict:
    return record.requests[0].exchanges[exchange].events[index][1]


def add(record: Record, exchange: Exchange) -> None:
    record.requests[0].exchanges.append(exchange)


def add_a_job_one_bit_off(record: Record) -> None:
    final = answer(4, "final") | {"rows": [{"n": 4, "total": 15.000000000000002}]}
    record.requests.append(Request("di-0", "sum", SQL, {}, None, [follow("di", 9.0, [started("a"), final])]))


def fail_the_job(record: Record) -> None:
    record.requests[0].exchanges[3].events[2] = (4.3, {"type": "error", "message": "a node died"})
    record.jobs[0]["state"] = "failed"


def stop_the_job(record: Record) -> None:
    record.requests[0].exchanges[3].events[2] = (4.3, answer(3, "stopped"))
    record.jobs[0]["state"] = "stopped"


WRITTEN = {"_SUCCESS": "", "part-00000.jsonl": '{"n": 4, "total": 15.0}\n'}


def give_an_output(record: Record, *sightings: tuple[float, dict | None]) -> Record:
    record.requests[0].options["output"] = "out"
    record.requests[0].sightings += sightings
    event(record, 3, 2)["rows"] = []
    return record


DOCTORINGS: dict[str, tuple[str, Callable[[Record], object]]] = {
    "a final lacks a chunk": ("answers_are_right", lambda it: event(it, 3, 2)["rows"][0].update(total=7.0)),
    "an estimate has a chunk twice": (
        "answers_are_right",
        lambda it: event(it, 3, 1)["receipt"]["rows"][0].update(n=4, total=11.0),
    ),
    "an estimate overstates its coverage": ("answers_are_right", lambda it: event(it, 3, 1).update(coverage=0.8)),
    "a client goes back on reconnecting": (
        "never_backward",
        lambda it: it.requests[0].exchanges.insert(2, follow("ann", 2.5, [started("a"), answer(1)])),
    ),
    "`after` is ignored": ("never_backward", lambda it: setattr(it.requests[0].exchanges[2], "after", 2)),
    "a newcomer hears a deposed coordinator": (
        "readers_floor",
        lambda it: add(it, follow("eve", 3.5, [started("a"), answer(1)])),
    ),
    "estimates go on after a cancel": (
        "readers_floor",
        lambda it: add(it, Exchange("ann", "cancel", "a", 3.5, status=200, closed=3.6)),
    ),
    "one seq has two answers": ("one_history", lambda it: event(it, 2, 1)["rows"][0].update(total=6.5)),
    "a job ends twice": ("one_history", lambda it: add(it, follow("eve", 4.0, [started("a"), answer(3, "stopped")]))),
    "a retry names another job": (
        "one_job_for_each_key",
        lambda it: add(it, Exchange("ann", "submit", "b", 0.0, job="k", status=200)),
    ),
    "a retry starts a job unseen": (
        "one_job_for_each_key",
        lambda it: it.jobs.append({"job": "k", "sql": "… -- ann-0", "state": "finished"}),
    ),
    "an accepted job is lost": ("one_job_for_each_key", lambda it: it.jobs.pop(0)),
    "a job never ends": ("ends_as_it_should", lambda it: it.requests[0].exchanges[3].events.pop()),
    "a fault fails a job": ("ends_as_it_should", fail_the_job),
    "a job stops unasked": ("ends_as_it_should", stop_the_job),
    "an error hides its cause": ("ends_as_it_should", lambda it: setattr(it.requests[1].exchanges[0], "trouble", "no")),
    "a float depends on the faults": ("same_bits", add_a_job_one_bit_off),
    "an output lacks a chunk": (
        "answers_are_right",
        lambda it: give_an_output(it, (5.0, WRITTEN | {"part-00000.jsonl": '{"n": 4, "total": 7.0}'})),
    ),
    "an output shows in part": ("whole_output", lambda it: give_an_output(it, (4.0, {"_SUCCESS": ""}), (5.0, WRITTEN))),
    "an output comes late": ("whole_output", lambda it: give_an_output(it, (4.4, None), (5.0, WRITTEN))),
    "a failed job leaves an output": ("whole_output", lambda it: fail_the_job(give_an_output(it, (5.0, WRITTEN)))),
    "a spill is left": ("nothing_is_left", lambda it: it.leftovers.append("a has 7.spill")),
    "a job runs on": ("nothing_hangs_or_crashes", lambda it: it.jobs[1].update(state="running")),
    "a fault comes after the end": ("faults_struck", lambda it: setattr(it.faults[0], "struck", 8.0)),
    "a partition drops nothing": ("faults_struck", lambda it: it.faults[0].effects.update(packets=0)),
}


@pytest.fixture
def oracle(tmp_path) -> Oracle:
    rows = data.select(f"SELECT unnest({VALUES})::DOUBLE AS v")
    return Oracle({"t": data.write_parquet(tmp_path / "t.parquet", rows, block_rows=1)}, threads=1)


def test_a_right_record_passes_also_once_saved(oracle, tmp_path):
    right_record().save(tmp_path / "record.json.gz")
    verdict = judge(Record.load(tmp_path / "record.json.gz"), oracle)
    assert verdict.problems == {}
    assert verdict.counts["estimates recomputed"] == 3
    assert judge(give_an_output(right_record(), (1.0, None), (5.0, WRITTEN)), oracle).problems == {}


@pytest.mark.parametrize("doctoring", DOCTORINGS)
def test_a_doctored_record_fails_the_check_that_is_meant_for_it(oracle, doctoring):
    check, doctor = DOCTORINGS[doctoring]
    record = right_record()
    doctor(record)
    assert check in judge(record, oracle).problems
