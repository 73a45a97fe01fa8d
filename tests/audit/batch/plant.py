"""Shows that the checker can fail: corrupts the record of one good job in many ways, each of which must be caught."""

import copy
from pathlib import Path

from .check import check


def events(lines: list[dict], kind: str) -> list[dict]:
    return [line["event"] for line in lines if line["kind"] == "event" and line["event"]["type"] == kind]


def same_seq(lines: list[dict], index: int) -> list[dict]:
    """Every reader's copy of one estimate, so that readers still agree."""
    estimates = events(lines, "estimate")
    seq = sorted({event["seq"] for event in estimates})[index]
    return [event for event in estimates if event["seq"] == seq]


def lose_a_record(lines):
    for final in events(lines, "final"):
        final["rows"][3]["n"] -= 1


def count_a_record_twice_in_an_estimate(lines):
    for estimate in same_seq(lines, 1):
        estimate["receipt"]["rows"][0]["n"] += 1


def claim_a_chunk_that_was_not_read(lines):
    maps = events(lines, "started")[0]["plan"]["maps"]
    for cut in (estimate["receipt"]["cut"] for estimate in same_seq(lines, 0)):
        cut[next(i for i, chunks in enumerate(maps) if cut[i] < len(chunks))] += 1


def overstate_coverage(lines):
    for estimate in same_seq(lines, 1):
        estimate["coverage"] += 0.0001


def leave_a_block_out_of_the_plan(lines):
    for started in events(lines, "started"):
        next(chunks for chunks in started["plan"]["maps"] if chunks)[-1][0]["rows"] -= 1


def send_an_older_estimate_again(lines):
    older = next(line for line in lines if line.get("event") is same_seq(lines, 0)[0])
    at = next(i for i, line in enumerate(lines) if line.get("event", {}).get("type") == "final")
    lines.insert(at, older | {"t": lines[at]["t"]})


def give_a_new_reader_an_old_estimate(lines):
    older = next(line for line in lines if line.get("event") is same_seq(lines, 0)[0])
    lines.append(older | {"reader": "new", "since": lines[-1]["t"], "t": lines[-1]["t"]})


def give_another_reader_another_final(lines):
    events(lines, "final")[-1]["rows"].reverse()


def delay(lines, first: int, seconds: float):
    for line in [line for line in lines if line["kind"] == "event" and "seq" in line["event"]]:
        line["t"] += seconds * (line["event"]["seq"] >= same_seq(lines, first)[0]["seq"])


def delay_the_first_answer(lines):
    delay(lines, 0, 25)


def delay_a_refresh(lines):
    delay(lines, 1, 15)


def start_two_jobs_for_one_key(lines):
    submit = next(line for line in lines if line.get("what") == "submit" and line["status"] == 200)
    lines.append(submit | {"reply": {"job": "another"}})


def forget_the_job_in_a_restart(lines):
    lines[:] = [line for line in lines if line.get("reader") != "last"]


def fail_the_job(lines):
    for final in events(lines, "final"):
        final |= {"type": "error", "message": "etcd is away"}


def shrink_the_intervals(lines):
    for estimate in events(lines, "estimate"):
        for cells, row in zip(estimate["intervals"], estimate["rows"], strict=True):
            cells |= {name: [row[name] - 1e-3 * estimate["seq"], row[name]] for name in cells}


def freeze_the_intervals(lines):
    first, last = same_seq(lines, 1), same_seq(lines, -1)
    for estimates, coverage in ((first, 0.2), (last, 0.9)):
        for estimate in estimates:
            estimate |= {"basis": "rows", "coverage": coverage} | {
                name: first[0][name] for name in ("rows", "intervals")
            }
    for estimate in events(lines, "estimate"):
        if not any(estimate is kept for kept in first + last):
            estimate["basis"] = "blocks"


def show_half_an_output(lines):
    op = next(line["op"] for line in lines if line["kind"] == "ask")
    lines.append({"kind": "output", "t": 1, "op": op, "when": "meanwhile", "files": {"part-00000": 1}})


def let_a_node_die(lines):
    lines.append({"kind": "died", "t": 1, "node": "n0", "code": -6})


def rank_by_the_wrong_column(lines):
    ending = {"type": "final", "rows": [{"id": 121}, {"id": 484}, {"id": 126}]}
    lines.append(
        {"kind": "statement", "t": 1, "name": "hidden_columns", "options": {}, "columns": ["id"], "ending": ending}
    )


def outgrow_the_budget(lines):
    lines.append({"kind": "memory", "t": 1, "node": "n0", "pid": 1, "share": 1.3})


def refuse_a_good_submit(lines):
    submit = next(line for line in lines if line.get("what") == "submit")
    lines.append(submit | {"status": 400, "reply": {"message": "There is no table named churn"}})


def queue(lines, place: int, early_s: float):
    at = next(i for i, line in enumerate(lines) if line.get("event") is same_seq(lines, 0)[0])
    client = next(line["client"] for line in lines if line["kind"] == "ask")
    at = next(
        i for i in range(at, len(lines)) if lines[i].get("reader") == client and "seq" in lines[i].get("event", {})
    )
    status = {"type": "status", "state": "queued", "place": place}
    lines.insert(at, lines[at] | {"t": lines[at]["t"] - early_s, "event": status})


def queue_with_no_place(lines):
    queue(lines, 0, 0)


def starve_a_queued_job(lines):
    queue(lines, 1, 7)


CORRUPTIONS = {
    refuse_a_good_submit: "P33",
    queue_with_no_place: "P93",
    starve_a_queued_job: "P109",
    lose_a_record: "P4",
    count_a_record_twice_in_an_estimate: "P5 receipt",
    claim_a_chunk_that_was_not_read: "P5 receipt",
    overstate_coverage: "P3 ",
    leave_a_block_out_of_the_plan: "P5 plan",
    send_an_older_estimate_again: "P6",
    give_a_new_reader_an_old_estimate: "P19",
    give_another_reader_another_final: "P20",
    delay_the_first_answer: "P1 ",
    delay_a_refresh: "P2 ",
    start_two_jobs_for_one_key: "P21",
    forget_the_job_in_a_restart: "P16",
    fail_the_job: "P23",
    shrink_the_intervals: "P31",
    freeze_the_intervals: "P89",
    show_half_an_output: "P27",
    let_a_node_die: "P38",
    rank_by_the_wrong_column: "P4 sort_keys",
    outgrow_the_budget: "P38 memory",
}


def broken(out: Path, lines: list[dict]) -> set[str]:
    return {promise for promise, verdicts in check(out, lines).items() if any(v is not None for v in verdicts)}


def plant(out: Path, lines: list[dict]) -> bool:
    # The faults' own notes are left out, so that no outage excuses a planted delay.
    shared = ("run", "reply", "growing", "grown", "end")
    for ask in (line for line in lines if line["kind"] == "ask" and line["via"] == "http"):
        if ask["query"] in ("by_depot", "filtered") and ask["body"]["receipt"] and "output" not in ask["body"]:
            good = [x for x in lines if x.get("op") == ask["op"] or (x.get("op") is None and x["kind"] in shared)]
            is_long = events(good, "final") and len({event["seq"] for event in events(good, "estimate")}) >= 4
            if is_long and not {name for name in broken(out, good) if not name.startswith(("P22", "P37", "P38"))}:
                break
    else:
        print("There is no good job with four estimates to corrupt: run for longer.")
        return False
    before, missed = broken(out, good), 0
    for corrupt, promise in CORRUPTIONS.items():
        corrupt(bad := copy.deepcopy(good))
        caught = sorted(broken(out, bad) - before)
        is_caught = any(name.startswith(promise) for name in caught)
        missed += not is_caught
        print(f"{'caught' if is_caught else 'MISSED'}  {corrupt.__name__:<40}{'; '.join(caught)}")
    return not missed
