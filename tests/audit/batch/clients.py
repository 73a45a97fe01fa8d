"""The clients. They judge nothing: they write down what they sent, what came back and when."""

import hashlib
import http.client
import itertools
import json
import random
import re
import shutil
import socket
import struct
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from .lab import BINARY, HTTP_PORT, POSTGRES_PORT, Lab, Node
from .workload import FOLDERS, GROWN_FILES, MAPPER, QUERIES, SLOW, SUMMER

BROKEN = (OSError, http.client.HTTPException)
ENDINGS = ("final", "stopped", "error")
SILENCE_S = 2  # a node sends a space twice a second, so one that is silent for this long is left
GRACE_S = 180  # how long jobs get to end, once the last fault has healed


class Session:
    """What the clients and the faults share. `note` writes one line of the record."""

    def __init__(self, lab: Lab, out: Path, without: list[str]):
        self.lab, self.out, self.began = lab, out, time.monotonic()
        self.file, self.lock, self.numbers = (out / "record.jsonl").open("w"), threading.Lock(), itertools.count(1)
        self.closing, self.deadline = threading.Event(), float("inf")
        self.running: dict[int, dict] = {}  # the asks that are being followed
        self.jobs: dict[str, dict] = {}  # every job that was accepted
        self.saved: set[str] = set()
        self.queries = {
            name: query
            for name, query in QUERIES.items()
            if name not in without and not ("unions" in without and name.startswith("union"))
        }

    def now(self) -> float:
        return round(time.monotonic() - self.began, 4)

    def is_late(self) -> bool:
        return self.now() > self.deadline

    def note(self, kind: str, raw_event: str | None = None, **fields) -> None:
        with self.lock:
            line = json.dumps({"t": self.now(), "kind": kind, **fields}, default=str)
            self.file.write(f'{line[:-1]}, "event": {raw_event}}}\n' if raw_event else line + "\n")

    def request(self, node: Node, method: str, path: str, body=None, headers=None, timeout: float = 5):
        connection = http.client.HTTPConnection(node.host, HTTP_PORT, timeout=timeout)
        headers = {"Authorization": f"Bearer {self.lab.token}", "Content-Type": "application/json", **(headers or {})}
        connection.request(method, path, body and json.dumps(body), headers)
        return connection.getresponse()

    def call(self, what: str, op, nodes, method: str, path: str, body=None, headers=None, timeout: float = 5):
        """Tries node after node until one gives a final status. Gives that and the reply, or None for both."""
        for node in itertools.takewhile(lambda _: not self.is_late(), nodes):
            sent, status, reply = self.now(), None, None
            try:
                response = self.request(node, method, path, body, headers, timeout)
                reply, status = response.read(), response.status
                is_arrow = what == "result" and status == 200
                reply = summarise_arrow(reply) if is_arrow else json.loads(reply or "null")
            except BROKEN as error:
                reply = repr(error)
            self.note("reply", what=what, op=op, node=node.name, sent=sent, status=status, reply=reply)
            if status not in (None, 429, 503):
                return status, reply
            time.sleep(0.1)
        return None, None

    def save_sample(self, url: str) -> None:
        """Keeps which rows a sample's file names, since the file may be damaged or collected later."""
        copy = self.out / "samples" / hashlib.sha1(url.encode()).hexdigest()
        for _ in range(30):
            try:
                if not copy.exists():
                    system, path = self.lab.open(url)
                    unfinished = copy.with_suffix(f".{threading.get_ident()}")
                    pq.write_table(pq.read_table(path, columns=["_file", "_row"], filesystem=system), unfinished)
                    unfinished.rename(copy)
                return
            except (OSError, pa.ArrowException):
                time.sleep(2)

    def on_event(self, ask: dict, reader: str, since: float, line: str) -> str:
        """Large events are not parsed here, which would hold up the other clients' clocks."""
        self.note("event", line.strip(), op=ask["op"], reader=reader, since=since)
        kind = re.search(r'"type":"(\w+)"', line)[1]
        if kind == "started":
            started = json.loads(line)
            ask |= {"job": started["job"], "coordinator": started["coordinator"]}
            self.jobs[started["job"]] = ask
            for url in set(started.get("plan", {}).get("sample", [])) - self.saved:
                self.saved.add(url)
                threading.Thread(target=self.save_sample, args=[url], daemon=True).start()
        if kind == "final" and "output" in ask["body"]:
            self.look_at_output(ask, "after final")
        return kind

    def look_at_output(self, ask: dict, when: str) -> None:
        with suppress(OSError):
            if (files := self.lab.files(ask["body"]["output"])) or when != "meanwhile":
                self.note("output", op=ask["op"], when=when, files=files)

    def follow(self, ask: dict, reader: str, nodes, answers_each: int = 0, answers_in_all: int = 0) -> str | None:
        """Reads a job's events to its ending, or for `answers_in_all`. Changes node after `answers_each`."""
        after, seen = None, 0
        for node in itertools.takewhile(lambda _: not self.is_late(), nodes):
            since = self.now()
            try:
                path = f"/v1/jobs/{ask['job']}/events" + (f"?after={after}" if after else "")
                with self.request(node, "GET", path, timeout=SILENCE_S) as response:
                    if response.status != 200:
                        fields = {"status": response.status, "reply": response.read().decode(), "sent": since}
                        self.note("reply", what="events", op=ask["op"], node=node.name, **fields)
                        if response.status not in (429, 503):
                            return "refused"
                    ask["nodes"][reader] = node
                    for line in self.lines(response):
                        kind = self.on_event(ask, reader, since, line)
                        if kind in ENDINGS:
                            return kind
                        if kind == "estimate":
                            after, seen = int(re.search(r'"seq":(\d+)', line)[1]), seen + 1
                            if seen == answers_in_all:
                                return None
                            if answers_each and seen % answers_each == 0:
                                break
            except BROKEN as error:
                self.note("broke", op=ask["op"], reader=reader, node=node.name, why=repr(error))
            time.sleep(0.1)
        return "gave up"

    def lines(self, response):
        parts = []
        while not self.is_late() and (piece := response.read1(1 << 20)):
            *ended, rest = piece.split(b"\n")
            for end in ended:
                yield b"".join([*parts, end]).decode()
                parts = []
            parts.append(rest)


def summarise_arrow(content: bytes) -> dict:
    table = pa.ipc.open_stream(content).read_all()
    digest = hashlib.sha1(json.dumps([column.to_pylist() for column in table.columns]).encode()).hexdigest()
    return {"exact": table.schema.metadata[b"exact"] == b"true", "rows": table.num_rows, "digest": digest}


class Client:
    """One analyst, who asks again and again in the way of one of the methods below."""

    def __init__(self, session: Session, name: str, seed: int):
        self.s, self.lab, self.name, self.random = session, session.lab, name, random.Random(f"{seed} {name}")

    def run(self, habit: str) -> None:
        while not self.s.closing.is_set():
            getattr(self, habit)()
            self.s.closing.wait(self.random.uniform(0.2, 2))

    def nodes(self):
        return itertools.cycle(self.random.sample(self.lab.nodes, len(self.lab.nodes)))

    def question(self, via: str, slow: float = 0.25, long: bool = False, small: bool = False, **options) -> dict:
        fit = [n for n, q in self.s.queries.items() if (not long or "scans" in q.tables) and not (small and q.is_large)]
        name, op = self.random.choice(fit), next(self.s.numbers)
        query, is_slow = QUERIES[name], long or self.random.random() < slow
        tables = [t for t in query.tables if not (is_slow and t == "scans")] or query.tables
        table = "scans" if long else self.random.choice(tables)
        is_slow = long or (is_slow and table != "scans")
        sql = f"/* ask {op} */ " + query.sql.format(t=table, slow=SLOW if is_slow else "true")
        body = {"sql": sql}
        if via != "postgres":
            body |= {"receipt": not query.is_large and self.random.random() < 0.8, **query.options, **options}
            body |= self.random.choice([{}, {}, {"reducers": 3}, {"reducers": 7, "maps": 11}, {"seed": op}])
            body["every"] = "3s" if query.is_large else self.random.choice(["1s", "2s"])
        return self.noted({"op": op, "via": via, "query": name, "table": table, "slow": is_slow, "body": body})

    def noted(self, ask: dict) -> dict:
        self.s.note("ask", client=self.name, **ask)
        return ask | {"nodes": {}}

    def submit(self, ask: dict, nodes, what: str = "submit", **changes) -> str | None:
        key = {"Idempotency-Key": f"key-{ask['op']}"}
        status, reply = self.s.call(what, ask["op"], nodes, "POST", "/v1/jobs", ask["body"] | changes, key)
        if status == 200 and not changes:
            ask["job"], self.s.jobs[reply["job"]] = reply["job"], ask
        return ask.get("job")

    def see_through(self, ask: dict, **how) -> None:
        """Submits at one node, and follows there until that fails."""
        order, outcome = self.random.sample(self.lab.nodes, len(self.lab.nodes)), "refused"
        tried = []
        if self.submit(ask, (tried.append(node) or node for node in itertools.cycle(order))):
            self.s.running[ask["op"]] = ask
            nodes = itertools.islice(itertools.cycle(order), order.index(tried[-1]), None)
            outcome = self.s.follow(ask, self.name, nodes, **how)
            del self.s.running[ask["op"]]
        self.s.note("done", op=ask["op"], outcome=outcome)

    def plain(self) -> None:
        self.see_through(self.question("http"))

    def heavy(self) -> None:
        self.see_through(self.question("http", long=True))

    def hopping(self) -> None:
        self.see_through(self.question("http", slow=0.7), answers_each=1)

    def impatient(self) -> None:
        self.see_through(self.question("http", small=True, until_error=self.random.choice(["2%", "5%", "10%"])))

    def output_folder(self) -> str:
        place = "s3://data/outputs" if self.lab.s3 and self.random.random() < 0.4 else self.lab.outputs
        return f"{place}/{self.name}-{next(self.s.numbers)}"

    def writing(self) -> None:
        self.see_through(self.question("http", output=self.output_folder()))

    def program(self) -> None:
        op = next(self.s.numbers)
        steps = [{"mapper": f": ask {op} ; {MAPPER}", "combiner": SUMMER, "reducer": SUMMER}]
        program = {"input": {"lines": str(self.s.out / "data" / "text")}, "code": {"commands": {"steps": steps}}}
        body = {"program": program, "receipt": True, "reducers": 3, "every": "2s", "output": self.output_folder()}
        self.see_through(self.noted({"op": op, "via": "http", "query": "program", "table": "text", "body": body}))

    def cancelling(self) -> None:
        output = {"output": self.output_folder()} if self.random.random() < 0.3 else {}
        ask, nodes, outcome = self.question("cancel", slow=1, **output), self.nodes(), "refused"
        if self.submit(ask, nodes):
            if answers := self.random.randrange(3):
                self.s.follow(ask, self.name, nodes, answers_in_all=answers)
            self.s.call("cancel", ask["op"], nodes, "DELETE", f"/v1/jobs/{ask['job']}", timeout=10)
            outcome = self.s.follow(ask, self.name, nodes)
        self.s.note("done", op=ask["op"], outcome=outcome)

    def repeating(self) -> None:
        """Sends one key to three nodes at once, and later with other options."""
        ask = self.question("http", small=True)
        racers = [threading.Thread(target=self.submit, args=[ask, self.nodes()]) for _ in range(2)]
        for racer in racers:
            racer.start()
        self.see_through(ask)
        for racer in racers:
            racer.join()
        if "job" in ask:
            self.submit(ask, self.nodes())
            self.submit(ask, self.nodes(), "conflict", reducers=2)

    def hanging_up(self) -> None:
        """Hangs up some milliseconds into a submit, and then may or may not send it again."""
        is_repeated = self.random.random() < 0.6
        output = {"output": self.output_folder()} if self.random.random() < 0.3 else {}
        ask = self.question("hangup" if is_repeated else "abandoned", slow=0, small=True, **output)
        body, path = json.dumps(ask["body"]), self.random.choice(["/v1/jobs", "/v1/jobs?follow=true"])
        head = f"POST {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.lab.token}\r\nIdempotency-Key: "
        head += f"key-{ask['op']}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        node, wait, resets = next(self.nodes()), 0.002 * 150 ** self.random.random(), self.random.randrange(2)
        with suppress(OSError), socket.create_connection((node.host, HTTP_PORT), 1) as connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", resets, 0))
            connection.sendall((head + body).encode())
            time.sleep(wait)
        self.s.note("hung up", op=ask["op"], node=node.name, after=wait)
        if is_repeated:
            self.see_through(ask)

    def command(self, long: bool = False) -> None:
        ask, order = self.question("cli", long=long), self.random.sample(self.lab.nodes, len(self.lab.nodes))
        words = [BINARY, "sql", ask["body"]["sql"], "--format", "jsonl", "--cluster", ",".join(n.url for n in order)]
        for name, value in list(ask["body"].items())[1:]:
            flag = "--" + name.replace("_", "-")
            words += [] if value is False else [flag] if value is True else [flag, str(value)]
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        process, since, outcome = subprocess.Popen(words, env=self.lab.environment, **pipes), self.s.now(), "refused"
        self.s.running[ask["op"]] = ask
        ask |= {"process": process, "order": order}
        for line in process.stdout:
            kind = self.s.on_event(ask, self.name, since, line)
            outcome = kind if kind in ENDINGS else outcome
        errors, code = process.stderr.read(), process.wait()
        del self.s.running[ask["op"]]
        self.s.note("done", op=ask["op"], outcome="gave up" if code == -9 else outcome, code=code, message=errors)

    def heavy_command(self) -> None:
        self.command(long=True)

    def postgres(self) -> None:
        ask, node = self.question("postgres"), next(self.nodes())
        address = {"host": node.host, "port": POSTGRES_PORT, "user": "a", "password": self.lab.token}
        try:
            with psycopg.connect(**address, connect_timeout=2, keepalives_idle=5, autocommit=True) as connection:
                cursor = connection.execute(ask["body"]["sql"])
                names = [column.name for column in cursor.description]
                rows = [dict(zip(names, row, strict=True)) for row in cursor.fetchall()]
            self.s.note("done", op=ask["op"], outcome="final", node=node.name, rows=rows)
        except psycopg.Error as error:
            fields = {"node": node.name, "state": error.sqlstate, "message": str(error)}
            self.s.note("done", op=ask["op"], outcome="refused", **fields)

    def peeking(self) -> None:
        """Attaches to someone else's job with no `after`, or reads an old job's ending again."""
        if asks := [ask for ask in list(self.s.running.values()) if "job" in ask]:
            self.peek(self.random.choice(asks))
        if self.s.jobs and self.random.random() < 0.3:
            ask = self.random.choice(list(self.s.jobs.values()))
            if ask["op"] not in self.s.running:
                self.peek(ask)

    def peek(self, ask: dict) -> None:
        self.s.follow(ask, f"peek{next(self.s.numbers)}", itertools.islice(self.nodes(), 10), answers_in_all=1)

    def watching_outputs(self) -> None:
        for ask in list(self.s.running.values()):
            if "output" in ask["body"] and not ask["body"]["output"].startswith("s3:"):
                self.s.look_at_output(ask, "meanwhile")

    def add_table(self, name: str, **options) -> int | None:
        path = self.s.out / ("grown" if name == "grow" else f"data/{FOLDERS[name]}")
        path = "s3://data/remote" if name == "remote" and self.lab.s3 else str(path)
        body = {"path": path, **options}
        return self.s.call("add " + name, None, self.nodes(), "PUT", f"/v1/tables/{name}", body, timeout=20)[0]

    def growing(self) -> None:
        """Adds files to a table. A query must see all that were in its folder before it, and no part of a file."""
        grown = self.s.out / "grown"
        if (count := len(list(grown.glob("*.parquet")))) < GROWN_FILES:
            for n in range(count, count + 1 if count else 10):
                shutil.copy(self.s.out / "data" / "grow" / f"{n:02}.parquet", grown / ".new")
                self.s.note("growing", files=n + 1)
                (grown / ".new").rename(grown / f"{n:02}.parquet")
            if count or self.add_table("grow") == 200:
                self.s.note("grown", files=n + 1)
            if count % 2:
                self.add_table("grow")
        self.s.closing.wait(4 * bool(count))

    def churning(self) -> None:
        """Has a table's sample built again, and now and then drops the table first."""
        if self.random.random() < 0.3:
            self.s.note("dropping")
            self.s.call("drop", None, self.nodes(), "DELETE", "/v1/tables/churn")
        if self.add_table("churn", sample_seed=self.random.randrange(1 << 30)) == 200:
            self.s.note("added")
        self.s.closing.wait(6)


HABITS = ["heavy", "heavy_command", "program", "plain", "hopping", "impatient", "writing", "cancelling", "repeating"]
HABITS += ["hanging_up", "hanging_up", "command", "postgres", "peeking", "watching_outputs", "growing", "churning"]
