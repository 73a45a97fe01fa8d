"""The clients. They judge nothing: each writes down what it sent, what came back, and when."""

import hashlib
import http.client
import itertools
import json
import random
import threading
import time
from contextlib import closing, contextmanager
from datetime import UTC, datetime

import pyarrow as pa

STREAM = "scans"
SCHEMA = "ts TIMESTAMP, id BIGINT, batch BIGINT, k VARCHAR, v BIGINT"
LATENESS, AHEAD, PARTITIONS = 3, 30, 4
IDS_IN_BATCH = 10_000
KEYS = [f"k{number}" for number in range(40)]
REGIONS = [(key, f"r{number % 7}", number % 3 + 1) for number, key in enumerate(KEYS[:35])]
MALFORMED = [
    '{{"id":{id},"ts":"{ts}"', '{{"id":{id},"ts":"soon"}}', '{{"id":{id},"v":1}}', '{{"id":{id},"ts":null}}',
    '{{"id":{id},"ts":"{ts}","v":"many"}}', '{{"id":{id},"ts":"{ts}","v":[1]}}', '["id",{id}]', '"id":{id} é',
]  # fmt: skip
BROKEN = (OSError, http.client.HTTPException)


def iso(ms: int) -> str:
    return datetime.fromtimestamp(ms / 1000, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


class Recorder:
    def __init__(self, path):
        self.file, self.lock = path.open("w"), threading.Lock()

    def __call__(self, kind: str, **fields) -> None:
        line = json.dumps({"kind": kind, "t": time.time(), **fields}, default=str)
        with self.lock:
            print(line, file=self.file, flush=True)


class Clients:
    def __init__(self, world, note: Recorder, seed: int):
        self.world, self.note, self.seed = world, note, seed
        self.numbers, self.texts, self.seen = itertools.count(1), set(), {}
        self.ended = set()
        self.sending, self.reading, self.quiet_until, self.give_up = True, True, 0.0, float("inf")

    def spawn(self, name: str, work, *arguments) -> threading.Thread:
        def run():
            try:
                work(random.Random(f"{self.seed} {name}"), name, *arguments)
            except Exception as error:
                self.note("client_error", who=name, error=repr(error))
                raise

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        return thread

    @contextmanager
    def open(self, node, method: str, path: str, body=None, headers=(), patience: float = 4):
        headers = {"Authorization": f"Bearer {self.world.token}", "Content-Type": "application/json", **dict(headers)}
        with closing(http.client.HTTPConnection(node.address, timeout=patience)) as connection:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers)
            yield connection.getresponse()

    def once(self, node, method: str, path: str, body=None, headers=(), patience: float = 4) -> tuple[int, bytes]:
        """The status is 0 if no reply came, and -1 if the node refused the connection."""
        try:
            with self.open(node, method, path, body, headers, patience) as reply:
                return reply.status, reply.read()
        except BROKEN as error:
            return -1 if isinstance(error, ConnectionRefusedError) else 0, repr(error).encode()

    def ask(self, method: str, path: str, body=None, headers=(), patience: float = 15) -> tuple[int, bytes]:
        """Asks any node, until the answer is final."""
        while True:
            status, text = self.once(random.choice(self.world.nodes), method, path, body, headers, patience)
            if status not in (-1, 0, 429, 503) or time.time() > self.give_up:
                if status >= 300:
                    self.note("refused", request=f"{method} {path}", status=status, text=text.decode()[:500])
                return status, text
            time.sleep(0.2)

    def add_partition(self) -> None:
        """Only an existing topic can gain one."""

    # Senders

    def batch(self, rng, key: bool | str, times: list[float], hot=False, malformed=0.0, last=False) -> dict:
        number, lines, rows, bad = next(self.numbers), [], [], []
        for line, moment in enumerate(times, 1):
            id, ms = number * IDS_IN_BATCH + line, int(moment * 1000)
            ms = rng.choice([ms // 1000 * 1000, ms // 1000 * 1000 - 1]) if rng.random() < 0.02 else ms
            if rng.random() < malformed:
                lines.append(rng.choice(MALFORMED).format(id=id, ts=iso(ms)))
                bad.append(line)
                continue
            k = KEYS[0] if hot and rng.random() < 0.9 else rng.choice([*KEYS, None])
            v = rng.randrange(-1000, 1000) if rng.random() < 0.97 else None
            k, v = (KEYS[0], 999) if last else (k, v)
            lines.append(json.dumps({"ts": iso(ms), "id": id, "batch": number, "k": k, "v": v}, separators=(",", ":")))
            rows.append([id, ms, k, v])
        key = f"key-{number}" if key is True else key or None
        self.note("batch", batch=number, key=key, rows=rows, bad=bad)
        return {"number": number, "key": key, "body": "\n".join(lines).encode()}

    def send_once(self, batch: dict, node) -> int:
        began, headers = time.time(), {"Idempotency-Key": batch["key"]} if batch["key"] else {}
        status, text = self.once(node, "POST", f"/v1/streams/{STREAM}/records", batch["body"], headers)
        self.note(
            "send", batch=batch["number"], node=node.name, began=began, status=status, reply=text.decode()[:20_000]
        )
        return status

    def send(self, rng, batch: dict) -> None:
        while self.send_once(batch, rng.choice(self.world.nodes)) in (-1, 0, 429, 503) and time.time() < self.give_up:
            time.sleep(0.1)

    def turns(self, rng, pause: float):
        while self.sending:
            time.sleep(rng.expovariate(1 / pause) if pause < 1 else rng.uniform(0, 2 * pause))
            if time.time() > self.quiet_until:
                yield time.time()

    def steady(self, rng, name):
        for now in self.turns(rng, 0.15):
            self.send(
                rng, self.batch(rng, True, [now - rng.uniform(0, LATENESS * 0.9) for _ in range(rng.randint(1, 30))])
            )

    def impatient(self, rng, name):
        """Never retries, so it sends fresh records all through a fault. A batch with no key may be sent twice."""
        for now in self.turns(rng, 0.15):
            batch = self.batch(rng, rng.random() < 0.3, [now - rng.uniform(0, 1) for _ in range(rng.randint(1, 10))])
            for _ in range(2 if rng.random() < 0.05 else 1):
                threading.Thread(target=self.send_once, args=(batch, rng.choice(self.world.nodes))).start()

    def bursty(self, rng, name):
        for now in self.turns(rng, 8):
            for _ in range(rng.randint(1, 4)):
                self.send(
                    rng,
                    self.batch(rng, True, [now - rng.uniform(0, 1) for _ in range(rng.randint(500, 3000))], hot=True),
                )

    def messy(self, rng, name):
        offsets = [(-60, -LATENESS), (-LATENESS - 1, -LATENESS + 1), (0, 8), (1000, 4e7), (-4e8, -60), (-1, 0)]
        for now in self.turns(rng, 0.4):
            times = [now + rng.uniform(*rng.choice(offsets)) for _ in range(rng.randint(1, 12))]
            self.send(rng, self.batch(rng, True, times, malformed=rng.choice([0, 0.3, 1])))

    def backlogged(self, rng, name):
        last = time.time()
        for now in self.turns(rng, 10):
            for second in range(int(last), int(now)):
                self.send(rng, self.batch(rng, True, [second + n / 10 for n in range(10)]))
            last = now

    def repeater(self, rng, name):
        """Races a batch against itself or against another body with its key, and comes back to old keys later."""
        old = []
        for now in self.turns(rng, 0.3):
            first = rng.choice(old) if old and rng.random() < 0.4 else self.batch(rng, True, [now] * 3)
            second = first if rng.random() < 0.5 else self.batch(rng, first["key"], [now] * 3)
            rivals = [
                threading.Thread(target=self.send, args=(random.Random(rng.random()), it)) for it in (first, second)
            ]
            [it.start() for it in rivals], [it.join() for it in rivals]
            old.append(first)

    # Continuous queries

    def submit(self, name: str, query: str, request: dict, since=None) -> str | None:
        """`query` is the checker's name for what the job computes."""
        began, request = time.time(), request | {"name": name} | ({"since": since} if since else {})
        status, text = self.ask("POST", "/v1/jobs", request, {"Idempotency-Key": f"submit-{next(self.numbers)}"})
        job = json.loads(text)["job"] if status == 200 else None
        self.note("submit", name=name, query=query, job=job, since=since, began=began)
        return job

    def cancel(self, job: str) -> None:
        self.note("cancel", job=job)
        self.ask("DELETE", f"/v1/jobs/{job}")

    def attach(self, rng, reader: str, handle: str, after: int, seconds: float) -> tuple[int, str | int | None]:
        """One connection to any node. Gives the last seq, and the job's ending or the refusal, if any."""
        node, leave, connection = rng.choice(self.world.nodes), time.time() + seconds, next(self.numbers)
        known = {"reader": reader, "connection": connection, "node": node.name}
        try:
            with self.open(node, "GET", f"/v1/jobs/{handle}/events?after={after}") as reply:
                if reply.status != 200:
                    self.note(
                        "attach", **known, handle=handle, after=after, status=reply.status, text=reply.read().decode()
                    )
                    return after, reply.status
                self.note("attach", **known, handle=handle, after=after, status=200)
                waiting = b""
                while time.time() < leave and (piece := reply.read1(1 << 20)):
                    *lines, waiting = (waiting + piece).split(b"\n")
                    for line in filter(None, map(bytes.strip, lines)):
                        event, digest = json.loads(line), hashlib.md5(line).hexdigest()
                        if digest not in self.texts:
                            self.note("text", digest=digest, event=event)
                            self.texts.add(digest)
                        self.note("event", **known, digest=digest)
                        if event["type"] == "window":
                            after = event["seq"]
                            self.seen[event["job"]] = max(self.seen.get(event["job"], (0, "")), (after, event["end"]))
                        elif event["type"] in ("final", "stopped", "error"):
                            self.ended.add(handle)
                            return after, event["type"]
        except BROKEN:
            pass
        return after, None

    def follow(self, rng, reader, handle: str, job_ids=()):
        """Reads every window, through one node after another. `job_ids` are those of a name that is used again."""
        after = 0
        while self.reading:
            after, ending = self.attach(rng, reader, handle, after, rng.uniform(0.5, 20))
            if ending == 409:
                for job in list(job_ids)[:-1]:
                    while self.seen.get(job, (after + 1,))[0] >= after and self.reading:
                        after, ending = self.attach(rng, reader, job, after, 20)
                        if ending not in (None, 429, 503):
                            break
            time.sleep(rng.choice([0.2, 0.2, 0.2, 5]) if ending is None else 1)

    def browse(self, rng, reader, jobs: list[str]):
        """Reads old windows again."""
        while self.reading:
            job = rng.choice(jobs)
            self.attach(rng, f"{reader} {next(self.numbers)}", job, rng.randint(0, self.seen.get(job, (0,))[0]), 0.5)
            time.sleep(3)

    def read_to_end(self, job: str) -> None:
        after, reader = 0, f"last {next(self.numbers)}"
        while time.time() < self.give_up:
            after, ending = self.attach(random, reader, job, after, 60)
            if ending not in (None, 429, 503):
                return self.note("read_to_end", job=job, reader=reader, ending=ending)
            time.sleep(0.2)

    # Batch queries

    def rows(self, sql: str) -> pa.Table | None:
        began = time.time()
        status, text = self.ask("POST", "/v1/jobs", {"sql": sql}, {"Idempotency-Key": f"query-{next(self.numbers)}"})
        if status != 200:
            return None
        path = f"/v1/jobs/{json.loads(text)['job']}"
        while time.time() < self.give_up:
            status, text = self.ask("GET", f"{path}/events?omit_large=true", patience=5)
            last = json.loads((text.strip().splitlines() or [b"{}"])[-1]) if status == 200 else {"type": "error"}
            if last.get("type") == "final":
                status, text = self.ask(
                    "GET", f"{path}/result", headers={"Accept": "application/vnd.apache.arrow.stream"}
                )
                return pa.ipc.open_stream(text).read_all() if status == 200 else None
            if last.get("code") == "build_changed" and last["resubmit"]:
                self.note("resubmitted", sql=sql, began=began, event=last)
                return self.rows(sql)
            if last.get("type") in ("error", "stopped"):
                return self.note("query_failed", sql=sql, event=last)
        return self.note("query_failed", sql=sql, event="it never ended")

    def analyst(self, rng, name):
        counts = "count(*) AS n, count(DISTINCT id) AS ids, sum(v) AS v, "
        counts += "count(*) FILTER (WHERE _timing = 'on_time') AS on_time"
        queries = {
            "count": f"SELECT count(*) AS n FROM {STREAM}",
            "timings": f"SELECT _timing, count(*) AS n FROM {STREAM} GROUP BY _timing",
            "batches": f"SELECT batch, {counts} FROM {STREAM} GROUP BY batch",
            "rejected": f"SELECT count(*) AS n FROM {STREAM}_rejected",
        }
        while self.sending:
            what, began = rng.choice(list(queries)), time.time()
            if (found := self.rows(queries[what])) is not None:
                self.note("look", what=what, began=began, rows=[list(row.values()) for row in found.to_pylist()])
            time.sleep(rng.uniform(0.5, 3))

    def operator(self, rng, name):
        """Watches the stream, and keeps its sample growing."""
        while self.reading:
            node, began = rng.choice(self.world.nodes), time.time()
            status, text = self.once(node, "GET", f"/v1/streams/{STREAM}")
            self.note(
                "status", node=node.name, began=began, status=status, reply=json.loads(text) if status > 0 else None
            )
            if rng.random() < 0.1:
                status, text = self.once(node, "POST", f"/v1/tables/{STREAM}/sample")
                self.note("sample", status=status, reply=json.loads(text).get("sample") if status > 0 else None)
            time.sleep(0.7)
