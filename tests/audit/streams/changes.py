"""An operator who alters the main stream in the midst of the faults, and a stream that has a retention."""

import itertools
import json
import math
import time
from collections import Counter

from .clients import LATENESS, STREAM, Clients
from .side_streams import DEFINITION, LATENESS_S, SideStreams

EXPIRING, RETENTION_S = "expiring", 20
#: By then a query's pin has moved on, and the table's writer has had its turn, unless a fault is in the way.
GONE_AFTER_S = 150
#: How long a sequencer may go on by the former lateness, after an alteration has been answered.
HEARD_WITHIN_S = 2


class Changes:
    def __init__(self, clients: Clients, side_streams: SideStreams):
        self.clients, self.side_streams, self.note = clients, side_streams, clients.note

    def start(self) -> list:
        self.clients.world.run("stream", "create", EXPIRING, *DEFINITION, "--retention", f"{RETENTION_S}s")
        sql = f"SELECT id FROM TUMBLE({EXPIRING}, ts, INTERVAL '1 second')"
        self.job = json.loads(self.clients.ask("POST", "/v1/jobs", {"sql": sql}, {"Idempotency-Key": EXPIRING})[1])[
            "job"
        ]
        works = self.alter, self.send_expiring, self.read_expiring
        return [self.clients.spawn(work.__name__, work) for work in works]

    def finish(self) -> None:
        self.clients.ask("DELETE", f"/v1/jobs/{self.job}")
        self.side_streams.read_windows(self.job, EXPIRING)
        self.read_table(is_last=True)

    def alter(self, rng, _name) -> None:
        """Nothing is old enough to expire, so the checks of the table hold."""
        for number in itertools.takewhile(lambda _: self.clients.sending, itertools.count()):
            time.sleep(rng.uniform(5, 25))
            lateness, retention = f"{LATENESS + rng.choice([0, 1])}s", rng.choice(["1day", "off"])
            change = {"add_columns": f"added{number} INTEGER", "lateness": lateness, "retention": retention}
            began = time.time()
            status, text = self.clients.ask("PATCH", f"/v1/streams/{STREAM}", change)
            reply = json.loads(text) if status == 200 else None
            self.note("altered", began=began, column=f"added{number}", change=change, status=status, reply=reply)
            if number % 3 == 1:
                self.clients.add_partition()

    def send_expiring(self, _rng, _name) -> None:
        while self.clients.sending:
            self.side_streams.send(EXPIRING, [time.time()])
            time.sleep(0.5)

    def read_expiring(self, _rng, _name) -> None:
        while self.clients.sending:
            self.read_table()
            time.sleep(3)

    def read_table(self, is_last: bool = False) -> None:
        began = time.time()
        if (found := self.clients.rows(f"SELECT id, _timing FROM {EXPIRING}")) is not None:
            self.note("expiring_table", began=began, ended=time.time(), rows=found.to_pylist(), is_last=is_last)


def least_lateness_s(record, since: float, until: float) -> int:
    """The lateness that was in force between those times, or the shorter if it was changed then."""
    changes = [(-math.inf, -math.inf, record["run"][0]["lateness"])]
    changes += [(it["began"], it["t"], int(it["change"]["lateness"].removesuffix("s"))) for it in record["altered"]]
    ends = [answered + HEARD_WITHIN_S for _, answered, _ in changes[1:]] + [math.inf]
    spans = zip(changes, ends, strict=True)
    return min(lateness for (began, _, lateness), end in spans if began <= until and min(since, until) <= end)


def judge_resubmits(record, expect) -> None:
    """Of the documented causes, these queries can meet only one: their stream got a column during an upgrade."""
    for query in record["resubmitted"]:
        during = {
            it["kind"]
            for it in record["rolled"] + record["altered"]
            if it["began"] < query["t"] and query["began"] < it["t"]
        }
        expect(
            "P122 a job starts again by itself",
            during == {"rolled", "altered"} and STREAM in query["sql"].split(),
            query,
        )


def judge_changes(record, expect) -> None:
    judge_resubmits(record, expect)
    added = []
    for it in record["altered"]:
        if not expect("P105 no fault refuses an alteration", it["status"] == 200, it):
            continue
        added.append(it["column"])
        after_restart = [record["settled"][-1]["reply"]] if it is record["altered"][-1] and record["finished"] else []
        for stream in (it["reply"], *after_restart):
            columns, definition = [column["name"] for column in stream["columns"]], stream["definition"]
            is_kept = all((definition[name] or "off") == it["change"][name] for name in ("lateness", "retention"))
            expect("P105 an alteration that was answered stays", is_kept and set(added) <= set(columns), it, stream)
    sends = [it for it in record["side_send"] if it["stream"] == EXPIRING and it["status"] == 200]
    sent_at, timings = {id: it["began"] for it in sends for id in it["ids"]}, {}
    for table in record["expiring_table"]:
        copies = Counter(it["id"] for it in table["rows"])
        for id in (id for id in timings if sent_at.get(id, 0) > table["ended"] - RETENTION_S):
            expect("P106 no record expires early", copies[id] == 1, id, copies[id])
        for id in (id for id, at in sent_at.items() if table["is_last"] and at < table["began"] - GONE_AFTER_S):
            expect("P106 old records expire", id not in copies, id)
        timings |= {it["id"]: it["_timing"] for it in table["rows"]}
    for read in (it for it in record["side_windows"] if it["when"] == EXPIRING):
        copies = Counter(row["id"] for window in read["windows"] for row in window["rows"])
        timely = {id: "on_time" for it in sends for id in it["ids"] if it["t"] < it["dated"] + LATENESS_S}
        for id, timing in (timings | timely).items():
            expect("P106 retention takes nothing from a window", copies[id] == (timing == "on_time"), id, copies[id])
