"""Judges a record against the promises. It knows only what the clients sent and got back, and DuckDB."""

import json
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from .alerts import judge_alerts
from .changes import judge_changes, least_lateness_s
from .halts import judge_halts
from .queries import QUERIES
from .side_streams import judge_side_streams
from .sinks import judge_sinks

IDS_IN_BATCH = 10_000
UNSURE, AGAIN = (0, 503), (-1, 0, 429, 503)
SPARED = (
    "kill_node pause_node drain_node cut_node cut_from_etcd cut_from_kafka cut_from_store cut_from_peers cut_one_way"
)
SPARED += " kill_etcd_member pause_etcd_member kill_broker pause_broker cut_broker"


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


class Record(defaultdict):
    """The entries of record.jsonl by their kind, and the tables as they were dumped at the end."""

    def __init__(self, out: Path):
        super().__init__(list)
        for line in (out / "record.jsonl").open():
            if line.endswith("\n"):
                entry = json.loads(line)
                self[entry["kind"]].append(entry)
        self.tables = {path.stem: pq.read_table(path) for path in out.glob("*.parquet")}


@dataclass
class Verdicts:
    checked: Counter = field(default_factory=Counter)
    broken: dict = field(default_factory=lambda: defaultdict(list))

    def __call__(self, promise: str, holds, *evidence, count: int = 1) -> bool:
        self.checked[promise] += count
        if not holds:
            self.broken[promise].append(evidence)
        return bool(holds)


class Checker:
    def __init__(self, record: Record):
        self.record, self.expect, self.run = record, Verdicts(), record["run"][0]
        self.by_http = (
            self.run["setup"] != "topic"
        )  # In an existing topic, each record is a message, and a batch means nothing.
        self.batches = {it["batch"]: it for it in record["batch"]}
        self.sends = defaultdict(list)
        for send in record["send"]:
            self.sends[send["batch"]].append(send)
        self.acked = {
            n: min(times)
            for n, sends in self.sends.items()
            if (times := [it["t"] for it in sends if it["status"] == 200])
        }
        # Two readers may note the same text at once. The first copy counts, since errors are planted in that one.
        texts = {it["digest"]: it["event"] for it in reversed(record["text"])}
        self.events = [it | {"event": texts[it["digest"]]} for it in record["event"]]
        self.windows = defaultdict(dict)  # by job and seq, the first sight of each
        for it in self.events:
            if it["event"]["type"] == "window":
                self.windows[it["event"]["job"]].setdefault(it["event"]["seq"], it)
        self.submits = {it["job"]: it for it in record["submit"] if it["job"]}

    def judge(self) -> Verdicts:
        self.nothing_hangs_or_crashes()
        self.windows_are_final_and_in_order()
        self.watermarks_and_counts_only_grow()
        for it in self.record["cache"]:
            self.expect("P0 the cache of columns was used", it["hits"], it)
        judge_side_streams(self.record, self.expect)
        judge_changes(self.record, self.expect)
        judge_halts(self.record, self.expect)
        judge_alerts(self.record, self.expect)
        judge_sinks(self.record, self.windows, self.expect)
        if self.expect(
            "P22 the run reaches its end",
            len(self.record.tables) == 4 and self.record["finished"],
            list(self.record.tables),
        ):
            self.load()
            if self.by_http:
                self.replies_are_right()
            self.each_record_once()
            self.timings_are_fair()
            self.the_table_only_grows()
            self.windows_are_right()
            self.provisionals_are_cuts()
            if "late_records" not in self.run["without"]:
                self.late_records_add_up()
        return self.expect

    def load(self) -> None:
        """`sent` is the senders' record, `stored` the last table, and `counted` what was sent of its on_time rows."""
        self.db = db = duckdb.connect(config={"threads": 2})
        rows = [(*row, n) for n, batch in self.batches.items() for row in batch["rows"]]
        db.register("rows", pa.table(list(zip(*rows, strict=True)), ["id", "ms", "k", "v", "batch"]))
        db.register("regions", pa.table(list(zip(*self.run["regions"], strict=True)), ["k", "region", "factor"]))
        db.execute("CREATE VIEW rates AS FROM regions; CREATE VIEW tariffs AS FROM regions")
        for when in ("before", "after"):
            db.register(when, self.record.tables[f"scans.{when}"])
        db.execute("""CREATE TABLE sent AS FROM rows;
            CREATE TABLE stored AS SELECT id, epoch_ms(ts) AS ms, k, v, batch, _timing FROM "after";
            CREATE TABLE counted AS SELECT sent.* FROM stored JOIN sent USING (id) WHERE _timing = 'on_time'""")
        self.copies = Counter(dict(self.sql("SELECT id, count(*) FROM stored GROUP BY id")))
        for row in self.record.tables["scans_rejected.after"].to_pylist():
            id = int(re.search(r'id"[:,](\d+)', row["record"])[1])
            self.copies[id] += 1
            if self.by_http:
                self.expect("P42 a rejected record keeps its line", row["line"] == id % IDS_IN_BATCH, row)

    def sql(self, text: str) -> list[tuple]:
        return self.db.execute(text).fetchall()

    def copies_of(self, number: int) -> set[int]:
        batch = self.batches[number]
        return {
            self.copies[id]
            for id in [row[0] for row in batch["rows"]] + [number * IDS_IN_BATCH + line for line in batch["bad"]]
        }

    def is_atom(self, number: int) -> bool:
        """Whether all that the table will ever hold of this batch comes in one piece."""
        return self.by_http and bool(self.batches[number]["key"] or len(self.sends[number]) == 1)

    def nothing_hangs_or_crashes(self) -> None:
        expect, record = self.expect, self.record
        expect("P38 no node dies unbidden", True, count=sum(it["kind"] == "log" for it in record["log"]))
        for it in record["death"]:
            expect("P38 no node dies unbidden", False, it["node"], it["code"], it["t"], it["log"][-600:], count=0)
        for it in record["log"]:
            expect("P38 no node logs a panic", not it["panics"], it["node"], it["panics"][:2], count=it["lines"])
        for it in record["drain"]:
            expect("P39 a drain takes at most 75 s", it["in_time"], it)
        for it in record["healed"]:
            expect("P39 every node is ready once faults heal", it["ready"], it)
        for it in record["settled"]:
            expect("P48 an idle stream's watermark moves on", it["settled"], it)
        expect(
            "P23 no fault fails a batch query",
            True,
            count=len(record["look"] + record["dump"] + record["window_table"]),
        )
        for it in record["query_failed"]:
            expect("P23 no fault fails a batch query", False, it)
        for it in record["client_error"]:
            expect("P33 every reply can be parsed", False, it)
        for it in record["refused"] + record["attach"] + record["status"] + record["sample"]:
            is_reused = it.get("handle") == "relay" and it["status"] == 409
            promise = (
                "P50 windows_JOB is a table"
                if "no table named windows_" in it.get("text", "")
                else "P33 a fault gives no final refusal"
            )
            expect(promise, it["status"] in (200, *AGAIN) or is_reused, it)
        for it in record["sample"]:
            if it["status"] == 200:
                expect("P37 the stream's sample survives faults", it["reply"]["state"] != "failed", it)
        for it in record["job"]:
            expect(
                "P47 a continuous job outlives every outage",
                it["status"] == 200 and it["reply"]["state"] == "running",
                it["job"],
                it["reply"] and it["reply"].get("error"),
            )
        cancelled = {it["job"]: it["t"] for it in reversed(record["cancel"])}
        for it in self.events:
            if it["event"]["type"] in ("error", "final", "stopped"):
                is_bidden = it["event"]["type"] == "stopped" and cancelled.get(it["event"]["job"], it["t"]) < it["t"]
                expect("P47 it ends only by a cancel", is_bidden, it["reader"], it["event"])
                if is_bidden and "stopped_reason" not in self.run["without"]:
                    expect("P64 stopped says why", it["event"].get("reason") == "cancelled", it["reader"], it["event"])
        firsts = {job: [it["t"] for it in windows.values()] for job, windows in self.windows.items()}
        for fault in record["fault"]:
            if fault["fault"] in SPARED.split() and not fault["also"] and fault["lasted"] - fault["struck"] >= 25:
                for job, submit in self.submits.items():
                    if submit["name"] in ("batches", "keys", "top", "joined", "program"):
                        during = [t for t in firsts.get(job, []) if fault["struck"] + 8 < t < fault["lasted"]]
                        expect("P24 windows go on while one process is away", during, submit["name"], fault)

    def replies_are_right(self) -> None:
        expect, by_key = self.expect, defaultdict(list)
        for number, sends in self.sends.items():
            batch = self.batches[number]
            by_key[batch["key"] or number].append(number)
            for send in sends:
                expect("P33 a fault gives no final refusal", send["status"] in (200, 409, *AGAIN), send)
                if send["status"] == 200:
                    reply = json.loads(send["reply"])
                    is_right = (
                        reply["accepted"] == len(batch["rows"])
                        and [it["line"] for it in reply["rejected"]] == batch["bad"]
                    )
                    expect("P42 accepted and rejected are right", is_right, send)
        for key, numbers in by_key.items():
            counted = [n for n in numbers if self.copies_of(n) != {0}]
            refused = [n for n in numbers if any(it["status"] == 409 for it in self.sends[n])]
            if len(numbers) > 1 or refused:
                is_right = (
                    len(counted) == 1
                    and counted[0] not in refused
                    and all(n in counted for n in numbers if n in self.acked)
                )
                expect("P41 a reused key gets 409 and does not count", is_right, key, numbers, counted, refused)

    def each_record_once(self) -> None:
        expect = self.expect
        for number, batch in self.batches.items():
            statuses, copies = [it["status"] for it in self.sends[number]], self.copies_of(number)
            least, most = statuses.count(200), statuses.count(200) + sum(it in UNSURE for it in statuses)
            least, most = (min(least, 1), min(most, 1)) if batch["key"] else (least, most)
            size, evidence = len(batch["rows"]) + len(batch["bad"]), (number, batch["key"], statuses, copies)
            if least:
                expect("P8 no acknowledged record is lost", min(copies) >= least, *evidence, count=size)
            if self.by_http:
                expect("P8 no record counts twice, or unsent", max(copies) <= most, *evidence, count=size)
                expect("P8 a batch counts whole or not at all", len(copies) == 1, *evidence)
            if batch["key"] and statuses.count(200) + sum(it in UNSURE for it in statuses) > 1:
                expect("P41 a repeated key counts once", max(copies) <= 1, *evidence)
        for topic in self.record["topic"]:
            lost, extra = Counter(topic["ids"]) - self.copies, self.copies - Counter(topic["ids"])
            expect(
                "P51 the tables hold just the topic's committed messages",
                not lost and not extra,
                list(lost)[:5],
                list(extra)[:5],
                count=len(topic["ids"]),
            )
        odd = self.sql("SELECT * EXCLUDE _timing FROM stored EXCEPT FROM sent")
        expect(
            "P8 the table has the values that were sent",
            not odd,
            odd[:5],
            count=self.record.tables["scans.after"].num_rows,
        )
        table, added = self.record.tables["scans.after"], [it["column"] for it in self.record["altered"]]
        expect(
            "P105 the table has just its columns, and nulls in the added ones",
            set(table.column_names) - {"_unknown_keys"} == {"ts", "id", "batch", "k", "v", "_timing", *added}
            and all(table[name].null_count == table.num_rows for name in added),
            table.column_names,
        )
        gone = self.sql('FROM "before" EXCEPT ALL FROM "after"')
        expect(
            "P16 the table outlives a restart with empty folders",
            not gone,
            gone[:5],
            count=self.record.tables["scans.before"].num_rows,
        )
        counts = dict(self.sql("SELECT _timing, count(*) FROM stored GROUP BY ALL"))
        counts["rejected"] = self.record.tables["scans_rejected.after"].num_rows
        said = self.record["settled"][-1]["reply"].get("records", {})
        expect("P42 the stream's four counts are the table's", +Counter(said) == +Counter(counts), said, counts)

    def timings_are_fair(self) -> None:
        ahead = self.run["ahead"]
        for id, batch, ms, timing in self.sql(
            "SELECT id, sent.batch, sent.ms, _timing FROM stored JOIN sent USING (id)"
        ):
            sends, moment = self.sends[batch], ms / 1000
            acked = self.acked.get(batch) if self.batches[batch]["key"] or self.copies[id] == len(sends) == 1 else None
            if acked and acked <= moment + least_lateness_s(self.record, moment, acked):
                self.expect("P43 no record acknowledged in time is late", timing != "late", id, moment, acked)
            if timing == "future" or (acked and moment > acked + (ahead if self.by_http else 900)):
                is_right = timing == "future" and moment > min(it["began"] for it in sends) + ahead
                self.expect("P42 future means ahead of its arrival", is_right, id, moment, timing)
        for job, windows in self.windows.items():
            for seq, it in windows.items():
                end = seconds(it["event"]["end"])
                is_due = it["t"] >= end + least_lateness_s(self.record, end, it["t"])
                self.expect("P43 no window closes early", is_due, job, seq, it["t"])

    def only_grows(self, promise: str, looks: list[tuple[float, float, dict]]) -> None:
        """Each look, from when it began until it ended, must show no less than any that had ended before it began."""
        ended, floor = sorted(looks, key=lambda it: -it[1]), {}
        for began, _, values in sorted(looks, key=lambda it: it[0]):
            while ended and ended[-1][1] < began:
                floor |= {key: value for key, value in ended.pop()[2].items() if value > floor.get(key, 0)}
            fallen = [(key, value, values.get(key)) for key, value in floor.items() if values.get(key, 0) < value]
            self.expect(promise, not fallen, began, len(fallen), fallen[:3])

    def watermarks_and_counts_only_grow(self) -> None:
        looks = [(it["began"], it["t"], it["reply"]) for it in self.record["status"] if it["status"] == 200]

        def marks(reply: dict) -> dict:
            return {n: seconds(it["watermark"]) for n, it in enumerate(reply["partitions"]) if it.get("watermark")}

        self.only_grows("P48 a watermark never goes back", [(a, b, marks(reply)) for a, b, reply in looks])
        self.only_grows("P49 the stream's counts never go back", [(a, b, reply["records"]) for a, b, reply in looks])
        for _, ended, reply in looks:
            self.expect(
                "P51 the stream reports no damage",
                not any("stop" in it or "lost" in it for it in reply["warnings"]),
                ended,
                reply["warnings"],
            )

    def the_table_only_grows(self) -> None:
        counts = "count(*), count(DISTINCT id), sum(v), count(*) FILTER (WHERE _timing = 'on_time')"
        final = {row[0]: list(row) for row in self.sql(f"SELECT batch, {counts} FROM stored GROUP BY batch")}
        totals, rejected, timings, batches = [], [], [], []
        for look in self.record["look"]:
            span, rows = (look["began"], look["t"]), look["rows"]
            if look["what"] == "rejected":
                rejected.append((*span, {"rejected": rows[0][0]}))
                continue
            totals.append((*span, {"records": sum(row[0 if look["what"] == "count" else 1] for row in rows)}))
            if look["what"] == "timings":
                timings.append((*span, dict(rows)))
            if look["what"] == "batches":
                batches.append((*span, {row[0]: row[1] for row in rows}))
                odd = [(row, final.get(row[0])) for row in rows if self.is_atom(row[0]) and row != final.get(row[0])]
                self.expect(
                    "P49 a query meanwhile sees each batch whole and once", not odd, span, odd[:3], count=len(rows)
                )
                if not any(it["began"] < span[1] and span[0] - 25 < it["t"] for it in self.record["fault"]):
                    missing = [
                        n for n, t in self.acked.items() if t < span[0] - 8 and n in final and n not in batches[-1][2]
                    ]
                    self.expect("P49 with no fault, a record is there within 8 s", not missing, span, missing[:5])
        totals.append((1e11, 1e11, {"records": self.record.tables["scans.after"].num_rows}))
        rejected.append((1e11, 1e11, {"rejected": self.record.tables["scans_rejected.after"].num_rows}))
        for looks in (totals, rejected, timings, batches):
            self.only_grows("P49 the table's counts never go back", looks)

    def windows_are_final_and_in_order(self) -> None:
        expect, last = self.expect, {}
        attaches = {it["connection"]: it for it in self.record["attach"]}
        for it in self.events:
            event, attach = it["event"], attaches[it["connection"]]
            if event["type"] == "window":
                first = self.windows[event["job"]][event["seq"]]
                expect(
                    "P7 every reader gets the same window",
                    it["digest"] == first["digest"],
                    it["reader"],
                    event["job"],
                    event["seq"],
                )
                previous = last.get(it["connection"], attach["after"])
                is_first = (
                    previous < event["seq"] == min(self.windows[event["job"]]) and attach["handle"] == event["job"]
                )
                expect(
                    "P45 a reader gets every window after its last",
                    event["seq"] == previous + 1 or is_first,
                    attach,
                    previous,
                    event["seq"],
                )
                last[it["connection"]] = event["seq"]
            elif event["type"] == "provisional":
                had = self.windows[event["job"]].get(last.get(it["connection"], attach["after"]))
                is_new = not had or all(open["start"] > had["event"]["start"] for open in event["windows"])
                expect(
                    "P46 no provisional shows a window that was final",
                    is_new,
                    it["reader"],
                    it["t"],
                    event["published"],
                )
        for job, windows in self.windows.items():
            for (a, before), (b, after) in pairwise(sorted(windows.items())):
                expect(
                    "P44 windows are in order", b == a + 1 and before["event"]["end"] < after["event"]["end"], job, a, b
                )
        relay = [seq for job, it in self.submits.items() if it["name"] == "relay" for seq in sorted(self.windows[job])]
        expect(
            "P45 a name that is used again goes on counting",
            relay == list(range(1, len(relay) + 1)),
            relay,
            count=len(relay),
        )
        for end in self.record["read_to_end"]:
            again = {
                it["event"]["seq"]
                for it in self.events
                if it["reader"] == end["reader"] and it["event"]["type"] == "window"
            }
            windows = self.windows[end["job"]]
            expect(
                "P50 published windows stay",
                again == set(windows),
                end,
                sorted(set(windows) - again)[:5],
                count=len(windows),
            )
        for table in self.record["window_table"]:
            expect("P50 windows_JOB is a table", True)
            rows = [
                {"window_seq": seq, **row}
                for seq, it in self.windows[table["job"]].items()
                for row in it["event"].get("rows", [])
            ]
            # A failed window is one row of nulls, with its error in a column that only such a table has.
            events = {seq: it["event"] for seq, it in self.windows[table["job"]].items()}
            if errors := {seq: event["error"] for seq, event in events.items() if "error" in event}:
                nulls = dict.fromkeys(table["rows"][0] if table["rows"] else [])
                rows = [row | {"window_error": None} for row in rows]
                rows += [nulls | {"window_seq": seq, "window_error": error} for seq, error in errors.items()]
            expect(
                "P50 the windows' table equals them",
                bag(table["rows"]) == bag(rows),
                table["job"],
                len(table["rows"]),
                len(rows),
                count=len(rows),
            )

    def oracle(self, name: str) -> dict[int, list[dict] | None]:
        """By the second of its start, DuckDB's rows for each window in which a record passes the filter.

        A window that DuckDB cannot compute, for a bad value, has None.
        """
        query, found = QUERIES[name], {}
        starts = self.sql(f"""SELECT DISTINCT (ms // {query.slide * 1000} - n) * {query.slide} AS start
            FROM counted, range({query.size // query.slide}) t(n) WHERE {query.where} ORDER BY start""")
        for (start,) in starts:
            window = f"(FROM counted WHERE ms >= {start * 1000} AND ms < {(start + query.size) * 1000})"
            try:
                result = self.db.execute(query.sql.format(windows=window, where=query.where))
            except duckdb.ConversionException:
                found[start] = None
                continue
            if rows := [dict(zip([it[0] for it in result.description], row, strict=True)) for row in result.fetchall()]:
                found[start] = rows
        return found

    def windows_are_right(self) -> None:
        oracles = {name: self.oracle(name) for name in QUERIES}
        for job, submit in self.submits.items():
            query, oracle = QUERIES[submit["query"]], oracles[submit["query"]]
            got = {round(seconds(it["event"]["start"])): it["event"] for it in self.windows[job].values()}
            for start, event in got.items():
                is_impossible = oracle.get(start, []) is None
                if is_impossible or "error" in event:
                    is_right = is_impossible and "n/a" in (event.get("error") or "") and "rows" not in event
                    is_right &= seconds(event["end"]) == start + query.size
                    self.expect("P62 just the impossible windows have an error", is_right, submit["name"], event)
                    continue
                rows, due = [row for row in event["rows"] if row.get("key") != "nonce"], oracle.get(start, [])
                is_same = (
                    [bag([it]) for it in rows] == [bag([it]) for it in due]
                    if "ORDER BY" in query.sql
                    else bag(rows) == bag(due)
                )
                is_same &= seconds(event["end"]) == start + query.size and event["row_count"] == len(event["rows"])
                self.expect("P44 a window equals DuckDB's", is_same, submit["name"], event["seq"], event["start"],
                            list(bag(rows) - bag(due))[:3], list(bag(due) - bag(rows))[:3])  # fmt: skip
                if "counters" in event:
                    records = sum(int(row["value"].split()[0]) for row in due)
                    self.expect(
                        "P36 a window's counters count each record once",
                        event["counters"]["a"]["records"] == records,
                        event["seq"],
                        records,
                        event["counters"],
                    )
            # A window that ends after the submit, less the lateness, was certainly still open.
            first = {None: submit["t"] - self.run["lateness"] - query.size + 0.001, "start": 0}.get(submit["since"])
            first = min([seconds(submit["since"]) if first is None else first, *got])
            last = max(got, default=0) if submit["name"] == "relay" else 1e11
            for start in oracle:
                if first <= start <= last:
                    self.expect("P44 no window is left out", start in got, submit["name"], job, start, submit["t"])

    def late_records_add_up(self) -> None:
        """The query `batches` has no filter, began before the first record, and has a window after the last."""
        ((late,),) = self.sql("SELECT count(*) FROM stored WHERE _timing = 'late'")
        for job, submit in self.submits.items():
            counts = [it["event"].get("late_records") for it in self.windows[job].values()]
            is_told = all(type(count) is int and count >= 0 for count in counts)
            if self.expect("P60 each window has late_records", is_told, submit["name"], count=len(counts)):
                is_right = sum(counts) == late if submit["name"] == "batches" else sum(counts) <= late
                self.expect("P60 late_records add up to the table's", is_right, submit["name"], sum(counts), late)

    def provisionals_are_cuts(self) -> None:
        cuts, offsets = {}, {}
        finals = {
            (job, it["event"]["start"]): it["event"].get("rows", [])
            for job, windows in self.windows.items()
            for it in windows.values()
        }
        for it in self.events:
            if (event := it["event"])["type"] == "provisional":
                before = offsets.get(key := (it["reader"], event["job"]), event["offsets"])
                self.expect(
                    "P6 a reader's provisionals never go back",
                    all(map(int.__le__, before, event["offsets"])),
                    it["reader"],
                    it["t"],
                    before,
                    event["offsets"],
                )
                offsets[key] = event["offsets"]
                same = cuts.setdefault(tuple(event["offsets"]), event["records"])
                self.expect(
                    "P46 the same offsets mean the same records",
                    same == event["records"],
                    event["job"],
                    event["offsets"],
                )
                if self.submits.get(event["job"], {}).get("query") == "batches":
                    for open in event["windows"]:
                        rows = [row for row in open["rows"] if self.is_atom(row["batch"])]
                        extra = bag(rows) - bag(finals.get((event["job"], open["start"]), []))
                        self.expect(
                            "P46 a provisional holds whole batches of its window",
                            not extra,
                            it["t"],
                            open["start"],
                            list(extra)[:3],
                        )


def bag(rows: list[dict]) -> Counter:
    return Counter(tuple(sorted((name, str(value)) for name, value in row.items())) for row in rows)


def main(out: Path) -> int:
    record = Record(out)
    verdicts = Checker(record).judge()
    print(
        f"{len(record['fault'])} faults, {len(record['batch'])} batches\n\n{'promise':<58}{'checked':>10}{'broken':>8}"
    )
    promises = sorted(verdicts.checked, key=lambda it: (int(it.split()[0][1:]), it))
    for promise in promises:
        print(f"{promise:<58}{verdicts.checked[promise]:>10}{len(verdicts.broken.get(promise, [])):>8}")
    for promise, cases in verdicts.broken.items():
        print(f"\nBROKEN: {promise}", *(str(it)[:900] for it in cases[:4]), sep="\n    ")
    table = {it: [verdicts.checked[it], len(verdicts.broken.get(it, []))] for it in promises}
    (out / "verdicts.json").write_text(
        json.dumps({"faults": Counter(it["fault"] for it in record["fault"]), "promises": table}, indent=1)
    )
    return 1 if verdicts.broken else 0
