"""The fault test's checks can fail: they pass a correct hand-made record, and catch each corruption of it."""

from collections.abc import Callable

import pytest

from faults.chaos.checks import judge, kinds_still_needed
from faults.chaos.flow import TUMBLE
from faults.chaos.record import Batch, Exchange, Fault, Flow, Query, Record, Request
from support import data
from support.oracle import Oracle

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


def window(seq: int, kind: str = "window") -> dict:
    """One of the record's two windows. The first holds scan 1, and the second scans 2 and 3."""
    bounds = {"start": f"1970-01-01T00:00:0{seq - 1}Z", "end": f"1970-01-01T00:00:0{seq}Z"}
    if kind == "provisional":
        return {"type": kind, "windows": [bounds | {"rows": [{"n": 1}]}]}
    return {"type": kind, "seq": seq, "rows": [{"n": seq}], "digest": f"bytes of {seq}"} | bounds


def right_flow() -> Flow:
    """A correct stream record, whose clock is 1.5 s behind the wall clock."""

    def send(at: float, accepted: int, *rejected: int) -> Exchange:
        reply = {"accepted": accepted, "rejected": [{"line": line} for line in rejected]}
        return Exchange("sam", "send", "a", at, events=[(at + 0.1, reply)], status=200, closed=at + 0.1)

    lost = Exchange("sam", "send", "b", 0.0, status=503, closed=0.1)
    batches = [
        Batch("k1", [(1, 0.5), (2, 1.25), (3, 1.5)], [], [lost, send(0.2, 3)]),
        Batch("k4", [(4, 1.75), (5, 900.0)], ["bad"], [send(3.0, 2, 3)]),
    ]
    readings = [
        follow("ann", 1.5, [started("a"), window(1), window(2, "provisional")], after=0),
        follow("ann", 3.0, [started("b"), window(2)], after=1),
        follow("bob", 6.0, [started("b"), window(1), window(2), {"type": "stopped"}], after=0),
    ]
    timings = {1: "on_time", 2: "on_time", 3: "on_time", 4: "late", 5: "future"}
    table = [[n, at_s, f"D{n}", str(n / 4), timings[n]] for batch in batches for n, at_s in batch.scans]
    table_counts = [{"type": "final", "rows": [{"n": n, "ids": n}]} for n in (3, 5)]
    query = Query("tumbling", f"SELECT count(*) AS n FROM {TUMBLE}", 1, "w", readings)
    tally = {"on_time": 3, "late": 1, "future": 1, "rejected": 1}
    return Flow(1.5, batches, [query], table_counts, 5.0, table, ["bad"], tally)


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
        flow=right_flow(),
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


def stop_the_job(record: Record, **fields) -> Record:
    record.requests[0].exchanges[3].events[2] = (4.3, answer(3, "stopped") | {"reason": "cancelled"} | fields)
    record.jobs[0]["state"] = "stopped"
    return record


WRITTEN = {"_SUCCESS": "", "part-00000.jsonl": '{"n": 4, "total": 15.0}\n'}


def give_an_output(record: Record, *output_reads: tuple[float, dict | None]) -> Record:
    record.requests[0].options["output"] = "out"
    record.requests[0].output_reads += output_reads
    event(record, 3, 2)["rows"] = []
    return record


def reading(record: Record, exchange: int) -> Exchange:
    return record.flow.queries[0].exchanges[exchange]


def read(record: Record, exchange: int, index: int) -> dict:
    return reading(record, exchange).events[index][1]


def mark(record: Record, number: int, timing: str) -> None:
    record.flow.table[number - 1][-1] = timing


def miscount_a_window(record: Record, n: int) -> None:
    for exchange, index in ((1, 1), (2, 2)):
        read(record, exchange, index)["rows"] = [{"n": n}]


def leave_out_the_last_window(record: Record) -> None:
    del reading(record, 1).events[1], reading(record, 2).events[2]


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
        "reads_are_monotonic",
        lambda it: add(it, follow("eve", 3.5, [started("a"), answer(1)])),
    ),
    "estimates go on after a cancel": (
        "reads_are_monotonic",
        lambda it: add(it, Exchange("ann", "cancel", "a", 3.5, status=200, closed=3.6)),
    ),
    "one seq has two answers": ("one_history", lambda it: event(it, 2, 1)["rows"][0].update(total=6.5)),
    "a stop changes its estimate": ("one_history", lambda it: stop_the_job(it, row_count=0)),
    "a stop adds a warning": ("one_history", lambda it: stop_the_job(it, warnings=["The estimate was lost."])),
    "a stop's reason comes and goes": (
        "one_history",
        lambda it: add(stop_the_job(it), follow("eve", 5.0, [started("b"), answer(3, "stopped")])),
    ),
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
    "a spill is left": ("nothing_is_left", lambda it: it.leaks.append("a has 7.spill")),
    "a job runs on": ("nothing_hangs_or_crashes", lambda it: it.jobs[1].update(state="running")),
    "a fault comes after the end": ("faults_struck", lambda it: setattr(it.faults[0], "struck", 8.0)),
    "a partition drops nothing": ("faults_struck", lambda it: it.faults[0].effects.update(packets=0)),
    "an acknowledged record is lost": ("each_record_once", lambda it: it.flow.batches[1].scans.append((6, 1.0))),
    "a resent record is there twice": ("each_record_once", lambda it: it.flow.batches[0].scans.pop()),
    "a record is changed": ("each_record_once", lambda it: it.flow.table[0].__setitem__(2, "D0")),
    "a bad line is dropped": ("each_record_once", lambda it: it.flow.batches[1].bad.append("worse")),
    "a stream's counts are off": ("each_record_once", lambda it: it.flow.tally.update(late=0)),
    "a merge doubles rows for a while": ("each_record_once", lambda it: it.flow.table_counts[1]["rows"][0].update(n=8)),
    "a merge hides rows for a while": ("each_record_once", lambda it: it.flow.table_counts.reverse()),
    "a merge fails a query": ("each_record_once", lambda it: it.flow.table_counts.append({"type": "error"})),
    "a fault refuses a batch": (
        "replies_are_right",
        lambda it: setattr(it.flow.batches[0].exchanges[0], "status", 404),
    ),
    "a reply miscounts": (
        "replies_are_right",
        lambda it: it.flow.batches[0].exchanges[1].events[0][1].update(accepted=0),
    ),
    "a timely record is late": ("timings_are_fair", lambda it: mark(it, 3, "late")),
    "a timely record is future": ("timings_are_fair", lambda it: mark(it, 3, "future")),
    "a future record is on time": ("timings_are_fair", lambda it: mark(it, 5, "on_time")),
    "a window lacks a record": ("windows_are_right", lambda it: miscount_a_window(it, 1)),
    "a window holds a late record": ("windows_are_right", lambda it: miscount_a_window(it, 3)),
    "a window is left out": ("windows_are_right", leave_out_the_last_window),
    "an open window has too much": (
        "windows_are_right",
        lambda it: read(it, 0, 2)["windows"][0]["rows"][0].update(n=3),
    ),
    "a reread gives other bytes": ("windows_are_final", lambda it: read(it, 2, 1).update(digest="others")),
    "a reader misses a window": ("windows_come_in_order", lambda it: reading(it, 2).events.pop(1)),
    "a reader misses the last window": ("windows_come_in_order", lambda it: reading(it, 2).events.pop(2)),
    "a reader gets a window again": ("windows_come_in_order", lambda it: setattr(reading(it, 1), "after", 2)),
    "a final window opens again": ("windows_come_in_order", lambda it: read(it, 0, 2).update(window(1, "provisional"))),
    "a fast clock closes a window": ("no_window_is_early", lambda it: setattr(it.flow, "origin_s", 1.0)),
    "a fault ends a query": ("outlives_faults", lambda it: setattr(it.flow, "cancelled", 9.0)),
    "a query is forgotten": ("outlives_faults", lambda it: setattr(reading(it, 1), "status", 404)),
    "a fault comes after the last window": ("faults_struck_queries", lambda it: setattr(it.faults[0], "struck", 3.5)),
    "no batch is sent again": ("faults_struck_queries", lambda it: it.flow.batches[0].exchanges.pop(0)),
    "a window has one reader": ("faults_struck_queries", lambda it: setattr(reading(it, 2), "client", "ann")),
}


@pytest.fixture
def oracle(tmp_path) -> Oracle:
    rows = data.select(f"SELECT unnest({VALUES})::DOUBLE AS v")
    return Oracle({"t": data.write_parquet(tmp_path / "t.parquet", rows, block_rows=1)}, threads=1)


def test_a_correct_record_passes_also_once_saved(oracle, tmp_path):
    right_record().save(tmp_path / "record.json.gz")
    verdict = judge(Record.load(tmp_path / "record.json.gz"), oracle)
    assert verdict.problems == {}
    assert verdict.counts["estimates recomputed"] == 3
    assert judge(give_an_output(right_record(), (1.0, None), (5.0, WRITTEN)), oracle).problems == {}
    assert "one_history" not in judge(stop_the_job(right_record()), oracle).problems


@pytest.mark.parametrize("doctoring", DOCTORINGS)
def test_a_corrupted_record_fails_the_check_that_is_meant_for_it(oracle, doctoring):
    check, doctor = DOCTORINGS[doctoring]
    record = right_record()
    doctor(record)
    assert check in judge(record, oracle).problems


def test_a_run_that_lacks_a_mark_needs_the_fault_that_leaves_it_and_fails_without_it(oracle):
    record = right_record()
    assert kinds_still_needed(record) == set()
    record.faults[0].kind = "kill_all"
    event(record, 1, 0)["coordinator"] = "b"
    record.flow.batches[0].exchanges.pop(0)
    assert kinds_still_needed(record) == {"kill_coordinator", "kill_ingest_node"}
    assert judge(record, oracle).problems["faults_struck"] == [
        "the faults left no mark: no jobs that changed coordinator"
    ]
