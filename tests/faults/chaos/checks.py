"""Checks a record against the promises of docs/guarantees.md. Each check yields the violations of its promise."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from faults.chaos import flow_checks
from faults.chaos.record import Exchange, Fault, Record, Request
from support import promises
from support.events import ENDINGS, Event, answers
from support.oracle import Oracle

# The type of the last event that a client should get, for each state in the cluster's job list.
STATES = {"final": "finished", "stopped": "stopped", "error": "failed"}
UNCHECKED = "The store has not confirmed that the tables' files are unchanged"
STRUCK_SHARE = 0.9
# Marks that a run must show, each with a fault that is aimed at leaving it. Others leave it only by chance: when every
# node restarts, for one, a job's next coordinator may have the name of its last.
MARKS = {
    "chunks_rerun": "kill_reducer",
    "partitions_rebuilt": "kill_reducer",
    "jobs that changed coordinator": "kill_coordinator",
}
STREAM_MARKS = {
    "batches sent again": "kill_ingest_node",
    "queries that changed coordinator": "pause_window_coordinator",
}
JUDGES = 4
SHOWN_PROBLEMS = 10


@dataclass(frozen=True)
class Verdict:
    problems: dict[str, list[str]]
    """Violations, by the name of the check. A check that found nothing is left out."""
    counts: Counter

    def lines(self) -> Iterator[str]:
        yield "  " + ", ".join(f"{count:,} {what}" for what, count in self.counts.items())
        for check, problems in self.problems.items():
            yield f"  {check}: {len(problems)} problems"
            yield from (f"    {it[:600]}" for it in problems[:SHOWN_PROBLEMS])


def judge(record: Record, oracle: Oracle) -> Verdict:
    problems, counts = defaultdict(list), _count(record)
    # Recomputing is most of a short run's time after its last fault, and one small query cannot keep many cores busy.
    with ThreadPoolExecutor(JUDGES) as judges:
        verdicts = list(judges.map(lambda request: answers_are_right(request, oracle.twin()), record.requests))
    for request, verdict in zip(record.requests, verdicts, strict=True):
        name = f"{request.key} (job {request.job}, {request.question})"
        for check in (
            never_backward,
            reads_are_monotonic,
            one_history,
            one_job_for_each_key,
            ends_as_it_should,
            whole_output,
        ):
            problems[check.__name__] += [f"{name}: {problem}" for problem in check(request, record)]
        problems["answers_are_right"] += [f"{name}: {problem}" for problem in verdict.problems]
        counts["estimates recomputed"] += verdict.recomputed
    for check in (same_bits, nothing_is_left, nothing_hangs_or_crashes, faults_struck):
        problems[check.__name__] += check(record)
    if record.flow:
        problems |= flow_checks.problems_of(record)
        counts.update(flow_checks.count(record.flow))
    return Verdict({check: found for check, found in problems.items() if found}, counts)


def answers_are_right(request: Request, oracle: Oracle) -> promises.Verdict:
    """Promises 1 and 2, for every answer that any client got: DuckDB's result over the table, or over the cut."""
    started, ending = request.latest("started"), request.latest(*ENDINGS)
    if request.cause or not started or not ending or ending["type"] == "error":
        return promises.Verdict([], 0)
    estimates = {event["seq"]: event for _, event in request.timeline() if event["type"] == "estimate"}
    if "plan" in started:
        # A program's input is named by its path.
        started = started | {"plan": started["plan"] | {"table": Path(started["plan"]["table"]).name}}
    history = [started, *(estimates[seq] for seq in sorted(estimates)), _with_rows(ending, request)]
    return promises.check_job(history, request.plain_sql, oracle, recompute_at_most=len(history))


def never_backward(request: Request, _: Record) -> Iterator[str]:
    """Promise 3, for each client over all its connections. Only a request with no `after` may get a repeat."""
    last_by_client: dict[str, Event] = {}
    for exchange in request.exchanges:
        must_exceed = exchange.after
        for answer in _answers_of(exchange):
            last = last_by_client.get(exchange.client, answer)
            if answer["seq"] < last["seq"] or answer["coverage"] < last["coverage"]:
                yield f"{exchange.client} got answer {answer['seq']} after {last['seq']}, from {exchange.node}"
            elif answer["type"] == "estimate" and must_exceed is not None and answer["seq"] <= must_exceed:
                yield f"{exchange.client} got answer {answer['seq']} again, from {exchange.node}"
            last_by_client[exchange.client], must_exceed = answer, answer["seq"]


def reads_are_monotonic(request: Request, _: Record) -> Iterator[str]:
    """Rule 6, monotonic reads: a new reader gets nothing older than anyone has seen, and no estimate after the end."""
    timeline = request.timeline()
    for exchange in request.exchanges:
        seen = [event for at, event in timeline if at < exchange.sent]
        floor = max((answer["seq"] for answer in answers(seen)), default=0)
        was_over = any(event["type"] in ENDINGS for event in seen) or any(
            it.verb == "cancel" and it.status == 200 and it.closed < exchange.sent for it in request.exchanges
        )
        for answer in _answers_of(exchange):
            if answer["seq"] < floor:
                yield f"{exchange.node} gave answer {answer['seq']} when {floor} had been seen"
            elif was_over and answer["type"] == "estimate":
                yield f"{exchange.node} gave estimate {answer['seq']} when the job was known to have ended"


def one_history(request: Request, _: Record) -> Iterator[str]:
    """Every client, through every node and coordinator, gets one plan, one answer for each `seq`, and one ending."""
    versions = defaultdict(set)
    for _at, event in request.timeline():
        if event["type"] == "started":
            versions["the plan"].add(_spelling(event, "coordinator"))
        if "seq" in event:
            versions[f"answer {event['seq']}"].add(_spelling(_without_ending(event), "type", "stats"))
        if event["type"] in ENDINGS:
            versions["the ending"].add(_spelling(event))
    yield from (f"{what} came in {len(found)} versions" for what, found in versions.items() if len(found) > 1)
    for exchange in request.exchanges:
        types = [event["type"] for _, event in exchange.events]
        if types and (types[0] not in ("started", "error") or "started" in types[1:] or set(types[:-1]) & {*ENDINGS}):
            yield f"a stream's events came out of order: {types}"


def one_job_for_each_key(request: Request, record: Record) -> Iterator[str]:
    named = {exchange.job for exchange in request.exchanges if exchange.job}
    listed = {job["job"] for job in record.jobs if job["sql"].endswith(f"-- {request.key}")}
    if len(named | listed) > 1:
        yield f"it became the jobs {sorted(named | listed)}"
    elif named - listed:
        yield "it was accepted, but the cluster does not list it"


def ends_as_it_should(request: Request, record: Record) -> Iterator[str]:
    """Faults cost only time. A job that cannot succeed fails, with its cause. Only a client stops a job."""
    refusals = [it.trouble for it in request.exchanges if it.verb != "command" and 400 <= (it.status or 0) < 500]
    commands = [it for it in request.exchanges if it.verb == "command"]
    errors = [event["message"] for _, event in request.timeline() if event["type"] == "error"]
    errors += refusals + [it.trouble or "" for it in commands if it.status]
    ending = request.latest(*ENDINGS)
    if not request.job and commands and any(_no_node_was_up(fault, commands[0]) for fault in record.faults):
        return
    if not ending and not errors:
        yield "it did not end"
    elif request.cause:
        if not errors and ending["type"] == "final":
            yield "it cannot succeed, and yet did"
        yield from (f"its error does not name the cause: {it}" for it in errors if not re.search(request.cause, it))
    else:
        yield from (f"it failed: {error}" for error in dict.fromkeys(errors))

    was_cancelled = any(exchange.verb == "cancel" for exchange in request.exchanges)
    if ending and ending["type"] == "stopped" and not was_cancelled and "until_error" not in request.options:
        yield "it stopped, though no one asked it to"
    for job in (job for job in record.jobs if job["job"] == request.job):
        if ending and job["state"] != STATES[ending["type"]]:
            yield f"a client got `{ending['type']}`, but the cluster lists it as {job['state']}"


def whole_output(request: Request, _: Record) -> Iterator[str]:
    """An output appears all at once, before anyone is told `final`, and never changes. No other ending leaves one."""
    told = min((at for at, event in request.timeline() if event["type"] == "final"), default=None)
    found = [files for _, files in request.output_reads if files is not None]
    if found and told is None:
        yield "it has an output, but did not finish"
    if any("_SUCCESS" not in files or files != found[0] for files in found):
        yield f"its output was seen in part, or changed: {[sorted(files) for files in found]}"
    if told is not None and any(at > told and files is None for at, files in request.output_reads):
        yield "its output was not there after a client was told `final`"


def same_bits(record: Record) -> Iterator[str]:
    """A query's exact answer is the same to the last bit of its floats, whatever faults the job suffered."""
    versions = defaultdict(set)
    for request in record.requests:
        if final := request.latest("final"):
            versions[request.plain_sql].add(frozenset(map(_spelling, _with_rows(final, request)["rows"])))
    yield from (f"{len(found)} exact answers to: {sql}" for sql, found in versions.items() if len(found) > 1)


def nothing_is_left(record: Record) -> Iterator[str]:
    yield from record.leaks


def nothing_hangs_or_crashes(record: Record) -> Iterator[str]:
    yield from record.run_errors
    yield from (f"job {job['job']} is still running" for job in record.jobs if job["state"] == "running")


def faults_struck(record: Record) -> Iterator[str]:
    """Checks the test itself: a job may end just before a fault, but nearly every fault must hit a running job."""
    landed = [fault for fault in record.faults if jobs_struck_by(fault, record) and _had_effect(fault)]
    for kind in {fault.kind for fault in record.faults} - {fault.kind for fault in landed}:
        yield f"no {kind} struck a running job"
    firsts, firsts_landed = (sum(not fault.is_repeat for fault in faults) for faults in (record.faults, landed))
    if firsts_landed < max(1, STRUCK_SHARE * firsts):
        yield f"only {firsts_landed} of {firsts} faults struck a running job"
    counts = _count(record)
    for sign in MARKS:
        if not counts[sign]:
            yield f"the faults left no mark: no {sign}"


def kinds_still_needed(record: Record) -> set[str]:
    """The kinds of fault that have only missed so far, and those that are aimed at a mark which the record lacks."""
    landed = {fault.kind for fault in record.faults if not _was_aimed_badly(fault, record)}
    counts, marks = _count(record), MARKS
    if record.flow:
        counts, marks = counts + flow_checks.count(record.flow), marks | STREAM_MARKS
    return {fault.kind for fault in record.faults} - landed | {kind for sign, kind in marks.items() if not counts[sign]}


def _was_aimed_badly(fault: Fault, record: Record) -> bool:
    """Whether the fault found no job, or cut an unused link. Any other lack of effect may be the system's doing."""
    return not jobs_struck_by(fault, record) or fault.effects.get("packets") == 0


def jobs_struck_by(fault: Fault, record: Record) -> list[Request]:
    """The jobs that a client had seen start, and had not yet seen end, when the fault was injected."""

    def was_running(request: Request) -> bool:
        before = {event["type"] for it in request.exchanges for at, event in it.events if at < fault.struck}
        gave_up = any(it.verb == "command" and it.closed and it.closed < fault.struck for it in request.exchanges)
        return "started" in before and not before & {*ENDINGS} and not gave_up

    return [it for it in record.requests if it.exchanges and it.exchanges[0].sent < fault.struck and was_running(it)]


def _with_rows(ending: Event, request: Request) -> Event:
    """The job's last event with its output read back in as rows: JSON lines for SQL, pairs for a program."""
    if "output" not in request.options or ending["type"] != "final":
        return ending
    files = next((files for _, files in request.output_reads if files), {})
    lines = [(name, line) for name in sorted(files) if name.startswith("part-") for line in files[name].splitlines()]
    pair = lambda line: dict(zip(("key", "value"), line.split("\t"), strict=False))  # noqa: E731
    return ending | {"rows": [json.loads(line) if name.endswith(".jsonl") else pair(line) for name, line in lines]}


def _without_ending(event: Event) -> Event:
    """A `stopped` repeats the last estimate, and adds why the job ended and whether its files were checked by then."""
    if event["type"] != "stopped":
        return event
    warnings = [it for it in event.get("warnings", []) if not it.startswith(UNCHECKED)]
    rest = {name: value for name, value in event.items() if name not in ("reason", "warnings")}
    return rest | {"warnings": warnings} if warnings else rest


def _had_effect(fault: Fault) -> bool:
    return all(fault.effects.values())


def _no_node_was_up(fault: Fault, command: Exchange) -> bool:
    """The command gives up on a cluster that it has never reached, as it should if its URLs are wrong."""
    is_wide = fault.kind in ("kill_all", "kill_several", "restart_beside_a_deposed_broker")
    return is_wide and fault.struck - 1 < command.sent < fault.healed and "no node" in (command.trouble or "")


def _answers_of(exchange: Exchange) -> list[Event]:
    return answers([event for _, event in exchange.events])


def _spelling(event: Event, *leaving_out: str) -> str:
    return json.dumps({name: value for name, value in event.items() if name not in leaving_out}, sort_keys=True)


def _count(record: Record) -> Counter:
    counts = Counter(faults=len(record.faults), jobs=len(record.jobs))
    counts.update(f"jobs {job['state']}" for job in record.jobs)
    counts.update({f"{damage} logged": count for damage, count in record.noticed.items()})
    for request in record.requests:
        events = [event for _, event in request.timeline()]
        counts.update({"requests sent": len(request.exchanges), "answers received": len(answers(events))})
        counts["outputs read"] += any(files for _, files in request.output_reads)
        coordinators = {event["coordinator"] for event in events if event["type"] == "started"}
        counts["jobs that changed coordinator"] += len(coordinators) > 1
        for last in answers(events)[-1:]:
            counts.update({name: last["stats"][name] for name in ("chunks_rerun", "partitions_rebuilt")})
    return counts
