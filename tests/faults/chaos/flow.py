"""A stream beside the batch load: its senders, continuous queries and readers. They record, and check nothing.

Each query has a command that watches it throughout, a follower that moves from node to node, and a rereader.
"""

import hashlib
import time
from dataclasses import dataclass
from datetime import datetime
from itertools import count

from faults.chaos.clients import Client
from faults.chaos.record import Batch, Exchange, Query, now
from faults.chaos.rigs import Rig
from support import streams
from support.api import lines_of
from support.events import ENDINGS, Event, Row, final, parse_event, parse_events
from support.windows import bounds_of

STREAM = "scans"
PARTITIONS = 4
LATENESS_S, AHEAD_S = 2, 60
SLIDE_S = 1
STAMP = "stamp"
"""The key of a row that differs each time its window is computed, so that a recomputed window is detected."""

# How far a scan's time is from the present, and how often: in order, out of order, on the edge, late and future.
TIME_OFFSETS_S = {0: 78, -0.8 * LATENESS_S: 14, -1.05 * LATENESS_S: 4, -3600: 2, 3600: 2}
PAUSES_S = [0.05] * 60 + [1.5]

TUMBLE = f"TUMBLE({STREAM}, scan_time, INTERVAL '1 second')"
HOP = f"HOP({STREAM}, scan_time, INTERVAL '1 second', INTERVAL '3500 milliseconds')"
BY_DEPOT = f"""SELECT window_start, depot, count(*) AS n, sum(id) AS ids, sum(charge) AS paid, avg(id / 7) AS mean
    FROM {TUMBLE} GROUP BY window_start, depot"""
BY_SHARE = f"""SELECT id % 13 AS share, count(*) AS n, sum(id) AS ids, count(DISTINCT charge) AS charges
    FROM {HOP} GROUP BY 1"""
COUNTED = f"SELECT depot AS key, count(*)::VARCHAR AS value FROM {TUMBLE} GROUP BY depot"
COUNTING = {
    "mapper": r"""sed 's/.*"depot":"\([^"]*\)".*/\1/'""",
    "reducer": rf"""uniq -c | awk '{{ print $2 "\t" $1 }}'; printf '{STAMP}\t%s\n' "$(date +%N)" """,
}


@dataclass(frozen=True)
class ContinuousQuery:
    """A continuous query: the command that starts it, and the SQL that says what its windows should hold."""

    words: tuple[str, ...]
    options: dict
    sql: str
    size_s: float


STANDING = {
    "tumbling": ContinuousQuery(("sql", BY_DEPOT), {"reducers": 1, "every": "300ms"}, BY_DEPOT, 1),
    "hopping": ContinuousQuery(("sql", BY_SHARE), {"reducers": 5}, BY_SHARE, 3.5),
    "program": ContinuousQuery(
        ("mapreduce",), COUNTING | {"stream": STREAM, "window": "1s", "reducers": 1}, COUNTED, 1
    ),
}
_numbers = count()


def scan(number: int, at_s: float) -> Row:
    return streams.scan(number, at_s) | ({"charge": None} if number % 11 == 0 else {})


def create_stream(rig: Rig) -> None:
    definition = {"schema": streams.SCHEMA, "time": "scan_time", "lateness": f"{LATENESS_S}s", "ahead": f"{AHEAD_S}s"}
    rig.firstlight.run("stream", "create", STREAM, partitions=PARTITIONS, cluster=rig.urls[0], **definition)


def send(client: Client) -> None:
    """Sends one batch to one node after another until it is acknowledged. Sometimes resends an old batch."""
    random, flow = client.random, client.record.flow
    offsets_s = random.choices(list(TIME_OFFSETS_S), list(TIME_OFFSETS_S.values()), k=random.randint(1, 30))
    scans = [(next(_numbers), round(flow.date_s(now()) + offset_s, 6)) for offset_s in offsets_s]
    batch = Batch(f"batch-{scans[0][0]}", scans, [f"bad {scans[0][0]}"] * (random.random() < 0.1))
    flow.batches.append(batch)
    while _post(client, batch).status in (None, 429, 503):
        pass
    if random.random() < 0.1:
        _post(client, random.choice(flow.batches[-random.choice([5, 100, len(flow.batches)]) :]))
    time.sleep(random.choice(PAUSES_S))


def watch(client: Client, query: Query) -> None:
    """Starts the query with the command, which then fails over by itself until the query is cancelled."""
    standing, exchange = STANDING[query.name], Exchange(client.name, "command", None, now(), after=0)
    query.exchanges.append(exchange)
    options = standing.options | {"cluster": ",".join(client.rig.urls), "format": "jsonl", "since": "start"}
    with client.rig.firstlight.start(*standing.words, **options) as command:
        for line in command.stdout:
            event = _note(query, exchange, line.encode())
            query.job = query.job or event.get("job")
        exchange.trouble = command.stderr.read() or None
    exchange.status, exchange.closed = command.returncode, now()


def follow(client: Client, query: Query) -> None:
    read(client, query, query.latest.get(client.name, {}).get("seq", 0), client.random.randint(1, 6))


def reread(client: Client) -> None:
    """Rereads windows from anywhere in the past, but mostly from just before the newest that any reader has seen."""
    query = client.random.choice(client.record.flow.queries)
    newest = max((window["seq"] for window in list(query.latest.values())), default=0)
    after = max(0, newest - client.random.choice([1, 2, 3, client.random.randint(0, newest)]))
    read(client, query, after, min(3, newest - after) or 1)
    time.sleep(0.2)


def read(client: Client, query: Query, after: int, windows: int | None) -> Exchange:
    """Reads from some node, and disconnects after a given number of windows or at the job's end."""
    node = client.random.choice(client.rig.nodes)
    with client.exchange(query, "follow", node) as exchange:
        exchange.after = after
        with node.api.open("GET", f"/v1/jobs/{query.job}/events?after={after}") as reply:
            exchange.status, got = 200, 0
            for line in lines_of(reply):
                got += _note(query, exchange, line)["type"] == "window"
                if got == windows:
                    break
    return exchange


def count_the_table(client: Client) -> None:
    """Queries the stream's table as an analyst would, while its files are being added and compacted."""
    sql = f"SELECT count(*) AS n, count(DISTINCT id) AS ids FROM {STREAM}"
    done = client.rig.firstlight.attempt("sql", sql, cluster=",".join(client.rig.urls), format="jsonl")
    if events := parse_events(done.stdout):
        last = events[-1] if events[-1]["type"] in ENDINGS else {"type": "error", "message": done.stderr}
        client.record.flow.table_counts.append(last)
    time.sleep(1.0)


def record_tables(client: Client) -> bool:
    """Records what the stream's tables hold, unless records are still on their way there."""
    api, flow = client.rig.nodes[0].api, client.record.flow
    watermark_s = streams.watermark_s(api, STREAM)
    status = api.json("GET", f"/v1/streams/{STREAM}")
    last_s = flow.date_s(max(it.closed for batch in flow.batches for it in batch.exchanges))
    if watermark_s < last_s or any(partition["untabled_records"] for partition in status["partitions"]):
        return False

    def rows(sql: str) -> list[Row]:
        return final(api.run(sql))["rows"]

    flow.table = [
        [row["id"], datetime.fromisoformat(row["scan_time"]).timestamp(), row["depot"], row["charge"], row["_timing"]]
        for row in rows(f"FROM {STREAM}")
    ]
    flow.rejected = [row["record"] for row in rows(f"SELECT record FROM {STREAM}_rejected")]
    flow.tally = api.json("GET", f"/v1/streams/{STREAM}")["records"]
    return True


def has_shown(query: Query, date_s: float) -> bool:
    """Whether any reader has had the last window that holds this moment."""
    return any(bounds_of(window)[0].timestamp() + SLIDE_S > date_s for window in list(query.latest.values()))


def _post(client: Client, batch: Batch) -> Exchange:
    node = client.random.choice(client.rig.nodes)
    with client.exchange(batch, "send", node) as exchange:
        reply = streams.post(node.api, STREAM, [scan(*it) for it in batch.scans] + batch.bad, batch.key)
        exchange.events.append((now(), reply))
        exchange.status = 200
    return exchange


def _note(query: Query, exchange: Exchange, line: bytes) -> Event:
    event = parse_event(line)
    if event["type"] == "window":
        event["digest"] = hashlib.sha1(line.strip()).hexdigest()
    exchange.events.append((now(), event))
    if event["type"] == "window":
        query.latest[exchange.client] = event
    return event
