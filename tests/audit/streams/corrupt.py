"""Plants one error at a time in a record, and demands that the check meant for it fails more often than before."""

import json
from pathlib import Path

import pyarrow as pa

from .check import Checker, Record

PLANTS = []


def breaks(promise: str):
    return lambda plant: PLANTS.append((promise, plant))


def edit_table(record: Record, edit, names=("scans.before", "scans.after")) -> None:
    for name in names:
        table = record.tables[name]
        record.tables[name] = pa.Table.from_pylist(edit(table.to_pylist()), table.schema)


def timely_id(record: Record) -> int:
    """The first record of the run, which has a key and was acknowledged before any fault."""
    return record["batch"][0]["rows"][0][0]


def window(record: Record, name: str, seq: int = 5) -> dict:
    job = next(it["job"] for it in record["submit"] if it["name"] == name)
    return next(
        it
        for it in record["text"]
        if (it["event"]["type"], it["event"].get("job"), it["event"].get("seq")) == ("window", job, seq)
    )


def sights(record: Record, text: dict) -> list[dict]:
    return [it for it in record["event"] if it["digest"] == text["digest"]]


@breaks("P104 a webhook gets each window, with one key and body")
def a_webhook_misses_a_window(record):
    sink = next(it for it in record["sink"] if it["to"] == "flaky")
    sink["messages"] = [it for it in sink["messages"] if not it[0].endswith("-5")]


def side_windows(record: Record, when: str) -> list[dict]:
    return next(it["windows"] for it in record["side_windows"] if it["when"] == when)


@breaks("P114 a sink that was down skips nothing")
def a_sink_comes_back_without_its_first_window(record):
    sink = next(it for it in record["sink"] if it["to"] == "down")
    sink["messages"] = [it for it in sink["messages"] if not it[0].endswith("-1")]


@breaks("P114 an alert's sink gets just the windows with rows")
def a_false_alert_is_sent(record):
    quiet = next(it for it in side_windows(record, "silence") if not it["rows"])
    next(it for it in record["sink"] if it["to"] == "alert")["messages"].append(["key", json.dumps(quiet)])


@breaks("P116 no empty window is skipped")
def an_empty_window_is_skipped(record):
    windows = side_windows(record, "silence")
    first = next(at for at, it in enumerate(windows) if not it["rows"])
    windows.remove(next(it for it in windows[first:] if it["rows"]))


@breaks("P116 just the empty windows alert")
def a_silence_raises_no_alert(record):
    next(it for it in side_windows(record, "silence") if it["rows"])["rows"] = []


@breaks("P117 earlier windows count once")
def a_running_total_starts_afresh(record):
    side_windows(record, "totals")[-1]["rows"][0]["total"] = 0


@breaks("P118 a record has the columns of its time")
def a_node_misses_a_new_column(record):
    record["feed_table"][0]["rows"][0]["bay0"] = None


@breaks("P105 no fault refuses an alteration")
def an_alteration_is_refused(record):
    record["altered"][0]["status"] = 500


@breaks("P105 an alteration that was answered stays")
def a_restart_loses_the_lateness(record):
    record["settled"][-1]["reply"]["definition"]["lateness"] = "9s"


@breaks("P105 the table has just its columns, and nulls in the added ones")
def the_table_has_a_stray_column(record):
    for name in ("scans.before", "scans.after"):
        record.tables[name] = record.tables[name].append_column("stray", record.tables[name]["v"])


@breaks("P122 a job starts again by itself")
def a_query_must_be_submitted_again_with_no_upgrade(record):
    record["resubmitted"].append({"sql": "FROM scans", "began": 0, "t": 1})


@breaks("P43 no window closes early")
def a_longer_lateness_is_ignored(record):
    for it in record["altered"]:
        it["change"]["lateness"] = "60s"


@breaks("P106 retention takes nothing from a window")
def an_expiring_record_never_appears(record):
    send = next(it for it in record["side_send"] if it["stream"] == "expiring" and it["status"] == 200)
    record["side_send"].append(send | {"ids": [-1], "dated": send["t"]})


@breaks("P119 a resumption says what was lost")
def a_resumption_is_silent(record):
    record["resumed"][0]["lost"] = []


@breaks("P119 no record is in the table twice")
def a_resumption_doubles_a_record(record):
    rows = record["halting_table"][0]["rows"]
    rows.append(rows[0])


@breaks("P119 a resumed stream keeps and takes records")
def a_resumed_stream_drops_a_record(record):
    last = [it["id"] for it in record["halting_send"] if it["is_safe"] and it["is_stored"]][-1]
    table = record["halting_table"][0]
    table["rows"] = [it for it in table["rows"] if it["id"] != last]


@breaks("P119 each loss is among the rejected, once")
def a_loss_is_not_noted(record):
    record["halting_table"][0]["notes"].remove(record["resumed"][0]["lost"][0])


def halted_queries(record: Record) -> list[dict]:
    return [it for it in record["side_windows"] if it["when"].startswith("halting") and it["windows"]]


@breaks("P119 a halt ends its queries, and says why")
def a_query_outlives_a_halt(record):
    halted_queries(record)[0]["ending"] = None


@breaks("P119 no query reads across counted losses")
def a_query_reads_across_a_break(record):
    record["resumed"][0]["lost"][0] += ". The table lacks 1"
    halted_queries(record)[-1]["windows"][0]["rows"].append({"id": 1})


@breaks("P119 windows agree with a resumed table")
def a_window_counts_a_record_again(record):
    safe = {it["id"] for it in record["halting_send"] if it["is_safe"]}
    windows = (window for it in halted_queries(record) for window in it["windows"])
    next(it for it in windows if any(row["id"] in safe for row in it["rows"]))["rows"] *= 2


@breaks("P8 no acknowledged record is lost")
def a_record_is_lost(record):
    edit_table(record, lambda rows: [it for it in rows if it["id"] != timely_id(record)])


@breaks("P8 no record counts twice, or unsent")
def a_record_is_doubled(record):
    edit_table(record, lambda rows: rows + [it for it in rows if it["id"] == timely_id(record)])


@breaks("P8 the table has the values that were sent")
def a_value_is_changed(record):
    edit_table(record, lambda rows: [it | {"v": 5000} if it["id"] == timely_id(record) else it for it in rows])


@breaks("P16 the table outlives a restart with empty folders")
def a_restart_loses_a_record(record):
    edit_table(record, lambda rows: [it for it in rows if it["id"] != timely_id(record)], ["scans.after"])


@breaks("P43 no record acknowledged in time is late")
def a_timely_record_is_late(record):
    edit_table(record, lambda rows: [it | {"_timing": "late"} if it["id"] == timely_id(record) else it for it in rows])


@breaks("P41 a reused key gets 409 and does not count")
def a_reused_key_is_accepted(record):
    send = next(it for it in record["send"] if it["status"] == 409)
    send |= {"status": 200, "reply": '{"accepted": 3, "rejected": []}'}


@breaks("P44 a window equals DuckDB's")
def a_window_counts_one_too_many(record):
    window(record, "joined")["event"]["rows"][0]["n"] += 1


@breaks("P7 every reader gets the same window")
def one_reader_gets_other_bytes(record):
    text = window(record, "program")
    record["text"].append(text | {"digest": "other"})
    sights(record, text)[-1]["digest"] = "other"


@breaks("P45 a reader gets every window after its last")
def one_reader_skips_a_window(record):
    record["event"].remove(sights(record, window(record, "keys"))[-1])


@breaks("P44 no window is left out")
def the_last_window_is_never_published(record):
    job = window(record, "top")["event"]["job"]
    last = window(
        record,
        "top",
        max(
            it["event"]["seq"] for it in record["text"] if it["event"]["type"] == "window" and it["event"]["job"] == job
        ),
    )
    record["event"] = [it for it in record["event"] if it["digest"] != last["digest"]]


@breaks("P43 no window closes early")
def a_window_comes_early(record):
    sights(record, window(record, "batches"))[0]["t"] -= 300


@breaks("P49 the table's counts never go back")
def a_count_goes_back(record):
    [it for it in record["look"] if it["what"] == "count"][-1]["rows"][0][0] = 1


@breaks("P46 a provisional holds whole batches of its window")
def a_provisional_has_half_a_batch(record):
    job = window(record, "batches")["event"]["job"]
    event = next(it["event"] for it in record["text"] if it["event"].get("job") == job and it["event"].get("windows"))
    for row in event["windows"][0]["rows"]:
        row["n"] -= 1


@breaks("P47 a continuous job outlives every outage")
def a_query_has_failed(record):
    record["job"][0]["reply"]["state"] = "failed"


@breaks("P38 no node logs a panic")
def a_node_panics(record):
    record["log"][0]["panics"].append("thread 'main' panicked")


def main(out: Path) -> int:
    before, missed = Checker(Record(out)).judge().broken, 0
    for promise, plant in PLANTS:
        plant(record := Record(out))
        is_found = len(Checker(record).judge().broken[promise]) > len(before[promise])
        missed += not is_found
        print(f"{plant.__name__:<44}{'found' if is_found else 'MISSED':<8}{promise}", flush=True)
    return 1 if missed else 0
