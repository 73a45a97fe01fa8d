"""Clients with streams of their own, which run through the same faults as the main stream, and their checks."""

import itertools
import json
import random
import time
from collections import Counter
from contextlib import suppress

from .clients import BROKEN, Clients, iso

DROPPED = ("brief_cancelled", "brief_running")
BACKLOGGED = "backlogged"
LATENESS_S = 2
DEFINITION = ("--schema", "ts TIMESTAMP, id BIGINT", "--time", "ts", "--lateness", f"{LATENESS_S}s", "--partitions", 2)
AGAIN = (-1, 0, 429, 503)


class SideStreams:
    def __init__(self, clients: Clients, seconds: float, without: list[str]):
        self.clients, self.world, self.note, self.seconds = clients, clients.world, clients.note, seconds
        self.dropped = () if "dropped_streams" in without else DROPPED
        self.has_backlogs, self.ids, self.jobs = "backlogs" not in without, itertools.count(1), []

    def start(self) -> list:
        """Creates the streams before the first fault, and gives their clients' threads."""
        for name in self.dropped:
            self.world.run("stream", "create", name, *DEFINITION)
        threads = [self.clients.spawn(name, self.drop_a_stream) for name in self.dropped]
        if self.has_backlogs:
            self.world.run("stream", "create", BACKLOGGED, *DEFINITION, "--idle", "1h")
            threads.append(self.clients.spawn(BACKLOGGED, self.send_backlogs))
        return threads

    def finish(self) -> None:
        """Reads everything once more, after the last restart."""
        for job in self.jobs:
            self.read_windows(job, "last")
        if self.has_backlogs and (found := self.clients.rows(f"SELECT id, _timing FROM {BACKLOGGED}")) is not None:
            self.note("backlog_table", rows=found.to_pylist())

    def send(self, stream: str, times: list[float], **values: int) -> None:
        records = [{"ts": iso(int(moment * 1000)), "id": next(self.ids), **values} for moment in times]
        body, key = "\n".join(map(json.dumps, records)).encode(), {"Idempotency-Key": f"side-{records[0]['id']}"}
        began = time.time()
        status, _ = self.clients.ask("POST", f"/v1/streams/{stream}/records", body, key, patience=4)
        ids = [it["id"] for it in records]
        self.note("side_send", stream=stream, began=began, status=status, ids=ids, dated=min(times), values=values)

    def send_backlogs(self, rng, stream: str) -> None:
        """The only sender, always in order: it loads old records, and then is by turns live, offline and behind."""
        newest = time.time() - 7200
        for _ in range(20):
            self.send(stream, [newest + second for second in range(50)])
            newest += 50
        newest = time.time()
        while self.clients.sending:
            for behind in (0, 6):
                for _ in range(15):
                    due = [newest + step / 2 for step in range(1, int(2 * (time.time() - behind - newest)) + 1)]
                    if due:
                        size = max(2, len(due) // 8)
                        for first in range(0, len(due), size):
                            self.send(stream, due[first : first + size])
                        newest = due[-1]
                    time.sleep(0.5)
                time.sleep(rng.choice([0, 10]) * self.clients.sending)

    def drop_a_stream(self, rng, stream: str) -> None:
        """Publishes some windows, drops their stream, makes another of that name, and reads the windows again."""
        clients, path = self.clients, f"/v1/streams/{stream}"
        sql = f"SELECT count(*) AS n, sum(id) AS ids FROM TUMBLE({stream}, ts, INTERVAL '1 second')"
        job = json.loads(clients.ask("POST", "/v1/jobs", {"sql": sql}, {"Idempotency-Key": stream})[1])["job"]
        self.jobs.append(job)
        until = time.time() + rng.uniform(0.2, 0.7) * self.seconds
        while time.time() < until:
            self.send(stream, [time.time()])
            time.sleep(0.5)
        self.read_windows(job, "before", enough=3)
        if stream == "brief_cancelled":
            clients.ask("DELETE", f"/v1/jobs/{job}")
            self.read_windows(job, "before")
        if clients.ask("DELETE", f"{path}?id={json.loads(clients.ask('GET', path)[1])['id']}")[0] != 204:
            return
        for node in self.world.nodes:
            body = json.dumps({"ts": iso(int(time.time() * 1000)), "id": 0}).encode()
            status, _ = clients.once(node, "POST", f"{path}/records", body)
            self.note("send_after_drop", stream=stream, node=node.name, status=status)
        self.read_windows(job, "after the drop")
        while time.time() < clients.give_up and clients.once(rng.choice(self.world.nodes), "GET", path)[0] != 200:
            with suppress(AssertionError):
                self.world.run("stream", "create", stream, *DEFINITION)
            time.sleep(1)
        if (found := clients.rows(f"SELECT id FROM {stream} WHERE id > 0")) is not None:
            self.note("created_again", stream=stream, rows=found.num_rows)

    def read_windows(self, job: str, when: str, enough: int = 0) -> None:
        """Reads from the first window to the job's ending, or until there are `enough`."""
        windows, ending = [], None
        while not ending and time.time() < self.clients.give_up:
            path = f"/v1/jobs/{job}/events?after={windows[-1]['seq'] if windows else 0}"
            with suppress(*BROKEN), self.clients.open(random.choice(self.world.nodes), "GET", path) as reply:
                if reply.status != 200 and reply.status not in AGAIN:
                    ending = f"{reply.status} {reply.read()}"
                waiting, leave = b"", time.time() + 10
                while reply.status == 200 and not ending and time.time() < leave and (piece := reply.read1(1 << 20)):
                    *lines, waiting = (waiting + piece).split(b"\n")
                    for event in map(json.loads, filter(bytes.strip, lines)):
                        windows += [event] * (event["type"] == "window")
                        if event["type"] in ("final", "stopped", "error") or 0 < enough <= len(windows):
                            ending = event
            time.sleep(0.2)
        self.note("side_windows", job=job, when=when, windows=windows, ending=ending)


def judge_side_streams(record, expect) -> None:
    for it in record["send_after_drop"]:
        expect("P52 a dropped stream acknowledges nothing", it["status"] != 200, it)
    for it in record["created_again"]:
        expect("P52 a new stream of that name starts empty", it["rows"] == 0, it)
    published = {}
    for it in record["side_windows"]:
        before = published.setdefault(it["job"], [])
        if it["when"] != "before":
            is_kept = it["windows"][: len(before)] == before
            evidence = it["job"], it["when"], len(it["windows"]), len(before), it["ending"]
            expect("P50 windows outlive their stream", is_kept, *evidence, count=len(before))
            expect("P47 a dropped stream ends its query", it["ending"], *evidence)
        published[it["job"]] = max(before, it["windows"], key=len)
    sends = [it for it in record["side_send"] if it["stream"] == BACKLOGGED and it["status"] == 200]
    for table in record["backlog_table"]:
        copies, timings = Counter(it["id"] for it in table["rows"]), {it["id"]: it["_timing"] for it in table["rows"]}
        for id in (id for it in sends for id in it["ids"]):
            expect("P8 a backlog's records count once", copies[id] == 1, id, copies[id])
            expect("P60 a backlog in order is on time", timings.get(id, "on_time") == "on_time", id, timings.get(id))
