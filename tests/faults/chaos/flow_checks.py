"""Checks a stream's record against promises 4 and 5. Each check yields the violations of its promise."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from decimal import Decimal

from faults.chaos.flow import AHEAD_S, LATENESS_S, SLIDE_S, STAMP, scan
from faults.chaos.record import Flow, Query, Record
from support.events import Event
from support.windows import WindowOracle, bounds_of

# The nodes' clock is read through the network, and the test's is not.
CLOCK_SLACK_S = 0.001


def each_record_once(flow: Flow) -> Iterator[str]:
    """Promise 4: at every read, the tables hold what was acknowledged, unchanged and once, and nothing else."""
    sent = Counter(_as_in_table(*it) for batch in flow.batches if batch.acknowledged is not None for it in batch.scans)
    held = Counter((number, at_s, depot, charge and Decimal(charge)) for number, at_s, depot, charge, _ in flow.table)
    sent.update(line for batch in flow.batches if batch.acknowledged is not None for line in batch.bad)
    held.update(flow.rejected)
    yield from (f"{it} was acknowledged, but is not in the tables" for it in sent - held)
    yield from (f"{it} is in the tables {held[it]} times, not {sent[it]}" for it in held - sent)
    tally = Counter(row[-1] for row in flow.table) + Counter(rejected=len(flow.rejected))
    if Counter(flow.tally) != tally:
        yield f"the stream counts {flow.tally}, but its tables hold {dict(tally)}"
    most = 0
    for census in flow.table_counts:
        if census["type"] != "final":
            yield f"a query of the stream's table failed: {census}"
            continue
        (row,) = census["rows"]
        if row["n"] != row["ids"] or row["n"] < most:
            yield f"the table had {row['n']} rows with {row['ids']} ids, when it had already had {most}"
        most = max(most, row["n"])


def replies_are_right(flow: Flow) -> Iterator[str]:
    """A fault may cost a sender a 429 or a 503, but no refusal. A repeat gets the same reply."""
    for batch in flow.batches:
        for exchange in batch.exchanges:
            if exchange.status not in (None, 200, 429, 503):
                yield f"{exchange.node} refused {batch.key}: {exchange.trouble}"
            for _, reply in exchange.events:
                bad_lines = [len(batch.scans) + 1 + index for index in range(len(batch.bad))]
                if (reply["accepted"], [it["line"] for it in reply["rejected"]]) != (len(batch.scans), bad_lines):
                    yield f"{exchange.node} replied {reply} to {batch.key}"


def timings_are_fair(flow: Flow) -> Iterator[str]:
    """No record acknowledged within the allowed lateness is marked late. Only those too far ahead are marked future."""
    timings = {row[0]: row[-1] for row in flow.table}
    for batch in (batch for batch in flow.batches if batch.acknowledged is not None):
        sent_s, acknowledged_s = flow.date_s(batch.exchanges[0].sent), flow.date_s(batch.acknowledged)
        for number, at_s in batch.scans:
            timing = timings.get(number)
            if timing == "late" and at_s >= acknowledged_s - LATENESS_S:
                yield f"scan {number} is late, though it was acknowledged {acknowledged_s - at_s:.3f} s after its time"
            if at_s > acknowledged_s + AHEAD_S if timing != "future" else at_s <= sent_s + AHEAD_S:
                yield f"scan {number} is {timing}, though it was dated {at_s - sent_s:.3f} s after its sending"


def windows_are_right(query: Query, window_oracle: WindowOracle) -> Iterator[str]:
    """Promise 5: each window is DuckDB's over what was sent, and none is missing or extra.

    An open one holds no more.
    """
    windows = {event["seq"]: event for _, event in _windows(query)}
    found, expected = [bounds_of(windows[seq]) for seq in sorted(windows)], window_oracle.windows(SLIDE_S, query.size_s)
    if found != expected:
        odd = sorted(f"{start:%T}" for start, _ in {*found} ^ {*expected})
        yield f"it has {len(found)} windows where {len(expected)} were expected; missing or extra: {odd[:10]}"
    for seq, window in windows.items():
        rows = [row for row in window["rows"] if row.get("key") != STAMP]
        if difference := window_oracle.result(query.sql, *bounds_of(window)).difference(rows):
            yield f"window {seq}: {difference}"
    totals = {window["start"]: _total(window) for window in windows.values()}
    for early in (it for _, event in query.timeline() if event["type"] == "provisional" for it in event["windows"]):
        if _total(early) > totals.get(early["start"], 0):
            yield f"the open window from {early['start']} held {_total(early)} records, more than it did in the end"


def windows_are_final(query: Query, _: Flow) -> Iterator[str]:
    """Promise 4: every reader, at any time and through any node, gets the same bytes."""
    versions = defaultdict(set)
    for _at, window in _windows(query):
        versions[window["seq"]].add(window["digest"])
    yield from (f"window {seq} came in {len(found)} versions" for seq, found in versions.items() if len(found) > 1)


def windows_come_in_order(query: Query, _: Flow) -> Iterator[str]:
    """A reader gets every window after `after`, with no gap or repeat, and never a final window as open again."""
    starts = {window["start"]: window["seq"] for _at, window in _windows(query)}
    for exchange in query.exchanges:
        last = exchange.after
        for _at, event in exchange.events:
            if event["type"] == "window":
                if event["seq"] != last + 1:
                    yield f"{exchange.client} got window {event['seq']} after {last}, from {exchange.node}"
                last = event["seq"]
            elif event["type"] == "provisional" and any(
                starts.get(it["start"], last + 1) <= last for it in event["windows"]
            ):
                yield f"{exchange.client} was shown window {last} or an earlier one as open, by {exchange.node}"
            elif event["type"] == "stopped" and last != len(starts):
                yield f"{exchange.client} was told of the end after window {last} of {len(starts)}"


def no_window_is_early(query: Query, flow: Flow) -> Iterator[str]:
    """Whatever any node's clock says, a window waits out the lateness."""
    for at, window in _windows(query):
        if (early_s := bounds_of(window)[1].timestamp() + LATENESS_S - flow.date_s(at)) > CLOCK_SLACK_S:
            yield f"window {window['seq']} was shown {early_s:.3f} s before its lateness had passed"


def outlives_faults(query: Query, flow: Flow) -> Iterator[str]:
    """A continuous query, and the command that watches it, run until it is cancelled. No reader is refused."""
    for at, event in query.timeline():
        if event["type"] in ("error", "final") or (event["type"] == "stopped" and at < (flow.cancelled or at + 1)):
            yield f"it ended: {event}"
    for exchange in query.exchanges:
        if exchange.status if exchange.verb == "command" else 400 <= (exchange.status or 0) < 500:
            yield f"{exchange.client} was turned away: {exchange.trouble}"


def faults_struck_queries(record: Record) -> Iterator[str]:
    """Checks the test itself: every query ran, and records were sent, from before each fault until after it."""
    flow, faults = record.flow, [fault for fault in record.faults if fault.healed]
    spans = {query.name: [at for at, _ in _windows(query) if at < (flow.cancelled or at + 1)] for query in flow.queries}
    spans["the sending"] = [batch.acknowledged for batch in flow.batches if batch.acknowledged is not None]
    for name, times in spans.items():
        first, last = min(times, default=0), max(times, default=0)
        yield from (f"{it.kind} did not strike in the midst of {name}" for it in faults if not first < it.struck < last)
    counts = count(flow)
    for sign in ("batches sent again", "late records", "future records", "queries that changed coordinator"):
        if not counts[sign]:
            yield f"the faults left no mark: no {sign}"
    for query in flow.queries:
        readers = Counter(seq for seq, _ in {(it["seq"], exchange.client) for exchange, it in _readings(query)})
        if min(readers.values(), default=0) < 2:
            yield f"a window of {query.name} had fewer than two readers"


def problems_of(record: Record) -> dict[str, list[str]]:
    flow = record.flow
    problems = defaultdict(list, {faults_struck_queries.__name__: list(faults_struck_queries(record))})
    for query in flow.queries:
        for check in (windows_are_final, windows_come_in_order, no_window_is_early, outlives_faults):
            problems[check.__name__] += [f"{query.name}: {problem}" for problem in check(query, flow)]
    problems[replies_are_right.__name__] += replies_are_right(flow)
    # A run that timed out has already reported that, and has no tables to check.
    if flow.tally or not record.run_errors:
        for check in (each_record_once, timings_are_fair):
            problems[check.__name__] += check(flow)
        # The table is trusted only for which records it marks as late or future.
        marked = {row[0] for row in flow.table if row[-1] != "on_time"}
        sent = (it for batch in flow.batches if batch.acknowledged is not None for it in batch.scans)
        window_oracle = WindowOracle([scan(number, at_s) for number, at_s in sent if number not in marked])
        for query in flow.queries:
            problems[windows_are_right.__name__] += [
                f"{query.name}: {it}" for it in windows_are_right(query, window_oracle)
            ]
    return problems


def count(flow: Flow) -> Counter:
    counts = Counter({"records acknowledged": sum(len(it.scans) + len(it.bad) for it in flow.batches)})
    counts.update({f"{timing} records": flow.tally.get(timing, 0) for timing in ("late", "future", "rejected")})
    counts["batches sent again"] = sum(len(batch.exchanges) > 1 for batch in flow.batches)
    counts["counts of the table"] = len(flow.table_counts)
    for query in flow.queries:
        coordinators = {event["coordinator"] for _, event in query.timeline() if event["type"] == "started"}
        counts["queries that changed coordinator"] += len(coordinators) > 1
        counts["windows"] += len({window["seq"] for _, window in _windows(query)})
        counts["windows received"] += len(_windows(query))
    return counts


def _windows(query: Query) -> list[tuple[float, Event]]:
    return [(at, event) for at, event in query.timeline() if event["type"] == "window"]


def _readings(query: Query) -> list[tuple]:
    return [(exchange, it) for exchange in query.exchanges for _, it in exchange.events if it["type"] == "window"]


def _total(window: Event) -> int:
    return sum(int(row.get("n", row.get("value"))) for row in window["rows"] if row.get("key") != STAMP)


def _as_in_table(number: int, at_s: float) -> tuple:
    sent = scan(number, at_s)
    return number, at_s, sent["depot"], sent["charge"] and Decimal(sent["charge"])
