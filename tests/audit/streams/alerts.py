"""A feed that dies now and then and gains columns, with a query over its empty windows and an alert on them."""

import itertools
import json
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime
from random import Random
from threading import Thread

from .clients import Clients
from .side_streams import DEFINITION, SideStreams

FEED, ALERT = "feed", "silence"
WINDOWS = f"FROM TUMBLE({FEED}, ts, INTERVAL '1 second', empty_windows => true) GROUP BY window_start"
EARLIER = "OVER (ORDER BY window_start)"
QUERIES = {
    "totals": f"SELECT count(*) AS n, lag(count(*)) {EARLIER} AS before, sum(count(*)) {EARLIER} AS total {WINDOWS}",
    ALERT: f"SELECT count(*) AS n {WINDOWS} HAVING count(*) < 1",
}


class Alerts:
    def __init__(self, clients: Clients, side_streams: SideStreams) -> None:
        self.clients, self.side_streams, self.columns, self.jobs = clients, side_streams, [], {}
        clients.world.run("stream", "create", FEED, *DEFINITION)
        for name, sql in QUERIES.items():
            reply = clients.ask("POST", "/v1/jobs", {"sql": sql, "name": name}, {"Idempotency-Key": name})[1]
            self.jobs[name] = json.loads(reply)["job"]

    def start(self) -> list[Thread]:
        return [self.clients.spawn(FEED, self.send)]

    def send(self, rng: Random, _name: str) -> None:
        """A record has 1 in each column that had been added when it was sent."""
        while self.clients.sending:
            column = f"bay{len(self.columns)}"
            if self.clients.ask("PATCH", f"/v1/streams/{FEED}", {"add_columns": f"{column} INTEGER"})[0] == 200:
                self.columns.append(column)
            for _ in range(rng.randint(5, 40)):
                self.side_streams.send(FEED, [time.time()] * rng.randint(1, 4), **dict.fromkeys(self.columns, 1))
                time.sleep(0.4)
            time.sleep(rng.choice([2, 4, 12]))

    def finish(self) -> None:
        for name, job in self.jobs.items():
            self.clients.ask("DELETE", f"/v1/jobs/{job}")
            self.side_streams.read_windows(job, name)
        columns = ", ".join(["id", "epoch_ms(ts) AS ms", "_timing", *self.columns])
        if (found := self.clients.rows(f"SELECT {columns} FROM {FEED}")) is not None:
            self.clients.note("feed_table", rows=found.to_pylist())


def judge_alerts(record: dict[str, list[dict]], expect: Callable) -> None:
    for table in record["feed_table"]:
        rows, copies = {it["id"]: it for it in table["rows"]}, Counter(it["id"] for it in table["rows"])
        for send in (it for it in record["side_send"] if it["stream"] == FEED and it["status"] == 200):
            for id in send["ids"]:
                if expect("P8 an altered stream's records count once", copies[id] == 1, id, copies[id]):
                    added = {name: value for name, value in rows[id].items() if "bay" in name and value is not None}
                    expect("P118 a record has the columns of its time", added == send["values"], rows[id], send)
        counts = Counter(it["ms"] // 1000 for it in table["rows"] if it["_timing"] == "on_time")
        for read in (it for it in record["side_windows"] if it["when"] in QUERIES):
            starts = [round(datetime.fromisoformat(it["start"]).timestamp()) for it in read["windows"]]
            # The feed fell silent well before the cancel, so its last record is followed by an empty window.
            due = range(min([*counts, *starts]), max([max(counts) + 1, *starts]) + 1)
            expect("P116 no empty window is skipped", starts == list(due), read["when"], due, count=len(due))
            ns = [counts[start] for start in starts]
            for window, n, before, total in zip(
                read["windows"], ns, [None, *ns], itertools.accumulate(ns), strict=False
            ):
                if read["when"] == ALERT:
                    expect("P116 just the empty windows alert", window.get("rows") == [{"n": 0}] * (n == 0), window, n)
                else:
                    row = {"n": n, "before": before, "total": total}
                    expect("P117 earlier windows count once", window.get("rows") == [row], window, row)
