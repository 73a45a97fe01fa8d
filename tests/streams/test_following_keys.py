"""Queries that follow a key from one window to another publish, once, the rows of the same query in batch."""

import json
import time
from datetime import datetime
from itertools import count
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.api import RefusedError
from support.batch_oracle import CODES, ENDINGS, STEPS, TICK, random_query
from support.live_stream import SCHEMA, record, restart_every_node, send, stream
from support.oracle import Oracle
from support.processes import kill, wait_until
from support.streams import rows, wait_for_records
from support.windows import Follower

MOMENT = 1_700_000_000
BATCHES, BATCH_S, LATENESS_S = 40, 4, 5
#: No query looks further ahead, or has a longer window.
REACH_S = 800


def random_batch(rng: Random, number: int) -> list[dict]:
    """Whole seconds make ties, and put records on the edges of bounds. Some records are late, and some repeated."""
    moments = [MOMENT + number * BATCH_S - rng.choice([0, 1, 2, 3, 4, 30]) for _ in range(12)]
    records = [record(moment, rng.choice([*range(12), None]), rng.choice(CODES)) for moment in moments]
    return records + records[:1]


def publish_all(cluster, followers: list[Follower], moment: int) -> int:
    """Moves the watermark past `moment`, waits until that is published, and returns how many records it sent.

    A cut may be short of its frontier, and then closes nothing. So this also waits for a frontier that began later."""
    sent = count()

    def has_passed(passed: int) -> bool:
        send(cluster, record(passed + 100, code=TICK))
        next(sent)
        time.sleep(0.1)
        assert [follower.ending for follower in followers] == [None] * len(followers)
        last = [follower.provisional[-1] if follower.provisional else {} for follower in followers]
        return all(
            it.get("watermark")
            and datetime.fromisoformat(it["watermark"]).timestamp() > passed
            and len(follower.lines) >= it["published"]
            for follower, it in zip(followers, last, strict=True)
        )

    for passed in (moment, moment + 200):
        wait_until(lambda passed=passed: has_passed(passed), "every query has passed the last record")
    return next(sent)


def published_rows(follower: Follower) -> list[dict]:
    windows = [json.loads(line) for line in follower.lines]
    assert [(it["seq"], it.get("error")) for it in windows] == [(seq + 1, None) for seq in range(len(windows))]
    return [row for window in windows for row in window["rows"]]


@pytest.mark.parametrize("seed", range(len(ENDINGS)))
def test_random_queries_equal_their_batch_queries_through_kills(tmp_path, seed):
    """Between them, the seeds give every step every ending."""
    rng = Random(seed)
    queries = [random_query(rng, step, ENDINGS[(place + seed) % len(ENDINGS)]) for place, step in enumerate(STEPS)]
    batches = [random_batch(rng, number) for number in range(BATCHES)]
    with stream(tmp_path, f"{LATENESS_S}s", {"nodes": 3, "threads": 1}, partitions=2) as cluster:
        jobs = [cluster.api.submit(query.continuous, since="start", every="200ms") for query in queries]
        followers = [Follower(cluster, job) for job in jobs]
        for number, batch in enumerate(batches):
            send(cluster, *batch)
            time.sleep(0.05)
            if number == BATCHES // 2:
                wait_until(lambda: any(follower.lines for follower in followers), "a window is published")
                kill(cluster.nodes[1 + seed % 2].pid)
            if number == BATCHES * 3 // 4:
                restart_every_node(cluster)
        ticks = publish_all(cluster, followers, MOMENT + BATCHES * BATCH_S + REACH_S)
        assert wait_for_records(cluster, "s", sum(map(len, batches)) + ticks)["late"] > 0
        on_time = rows(cluster, "SELECT * FROM s WHERE _timing = 'on_time'")

    assert sum(it["code"] != TICK for it in on_time) > sum(map(len, batches)) / 2
    oracle = Oracle({})
    oracle.db.register("texts", pa.Table.from_pylist(on_time))
    oracle.db.execute(f"CREATE TABLE s ({SCHEMA}, _timing VARCHAR); INSERT INTO s FROM texts")
    expected = [oracle.compute(query.batch) for query in queries]
    assert sum(bool(result.rows) for result in expected) > len(queries) / 2
    for query, result, follower in zip(queries, expected, followers, strict=True):
        assert result.difference(published_rows(follower)) is None, query.continuous


@pytest.fixture(scope="module")
def loaded(tmp_path_factory):
    """Parcel 1 comes in and goes out 5 s later. Parcel 2 comes in at 3 s, and stays."""
    folder = tmp_path_factory.mktemp("keys")
    with stream(folder, "1s", {"nodes": 1}, idle="1s", partitions=1) as cluster:
        cluster.run("stream", "create", "other", schema=SCHEMA, time="ts", lateness="1s")
        send(cluster, record(MOMENT, 1, "in"), record(MOMENT + 3, 2, "in"), record(MOMENT + 5, 1, "out"))
        pq.write_table(pa.table({"id": [1, 2], "owner": ["ann", "bob"]}), folder / "owners.parquet")
        cluster.add_table("owners", folder / "owners.parquet")
        rows(cluster, "CREATE VIEW arrivals AS SELECT ts AS at, owner FROM s JOIN owners USING (id) WHERE code = 'in'")
        yield cluster


STUCK = """SELECT a.id AS Parcel FROM s a WHERE a.code = 'in' AND NOT EXISTS (
    SELECT 1 FROM s b WHERE b.id = a.id AND b.ts > a.ts AND b.ts <= a.ts + INTERVAL '10 seconds')"""
DWELL = """SELECT owner, epoch(b.ts) - epoch(a.ts) AS dwell_s FROM s a JOIN owners USING (id)
    JOIN s b ON b.id = a.id AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '1 minute'
    WHERE a.code = 'in' AND b.code = 'out'"""
TENS = "TUMBLE(s, ts, INTERVAL '10 seconds')"
PAIRS = "FROM s a JOIN s b ON a.id = b.id"
GAP = "ts - lag(ts) OVER (PARTITION BY id ORDER BY ts)"
ROUNDS = "SESSION(s, ts, INTERVAL '4 seconds', partition_by => id, cut_every => INTERVAL '10 minutes')"


def first_window(cluster, sql: str, **options) -> tuple[float, list[dict]]:
    """Its end, in seconds from the first record, and its rows."""
    job = cluster.api.submit(sql, **{"since": "start"} | options)
    first = next(event for event in cluster.api.watch(job) if event["type"] == "window")
    cluster.api.cancel(job)
    return datetime.fromisoformat(first["end"]).timestamp() - MOMENT, first["rows"]


@pytest.mark.parametrize(
    ("sql", "end_s", "expected"),
    [
        ("FROM s SELECT id WHERE code = 'out' EMIT FINAL; -- at once", 6, [{"id": 1}]),
        (f"{STUCK} emit final", 14, [{"Parcel": 2}]),
        (f"{STUCK} EMIT FINAL EVERY INTERVAL '10' SECOND", 20, [{"Parcel": 2}]),
        (f"{DWELL} EMIT FINAL", 6, [{"owner": "ann", "dwell_s": 5.0}]),
        (f"SELECT id, count(*) AS n FROM {ROUNDS} GROUP BY id, window_end", 4, [{"id": 1, "n": 1}]),
        (
            "SELECT max(owner) AS last FROM TUMBLE(arrivals, at, INTERVAL '10 seconds') EMIT FINAL",
            10,
            [{"last": "bob"}],
        ),
        (
            f"WITH s AS (SELECT ts, code::INT AS bad FROM s) SELECT count(*) AS n FROM {TENS}",
            10,
            [{"n": 3}],
        ),
        (
            f"WITH s AS (SELECT 7 AS k) SELECT k, count(*) AS n FROM {TENS} t, s GROUP BY k",
            10,
            [{"k": 7, "n": 3}],
        ),
    ],
)
def test_a_row_is_published_in_the_first_step_in_which_it_is_final(loaded, sql, end_s, expected):
    assert first_window(loaded, sql) == (end_s, expected)


def test_a_query_that_starts_later_still_looks_back(loaded):
    since = record(MOMENT + 5)["ts"]
    assert first_window(loaded, f"{DWELL} EMIT FINAL", since=since) == (6, [{"owner": "ann", "dwell_s": 5.0}])


def test_final_rows_are_a_table_under_the_query_s_name(loaded):
    first_window(loaded, f"{STUCK} EMIT FINAL", name="stuck")
    assert rows(loaded, "SELECT window_seq, parcel FROM stuck") == [{"window_seq": 1, "Parcel": 2}]
    assert "keep 11s of records by id" in loaded.run("explain", f"{STUCK} EMIT FINAL")


@pytest.mark.parametrize(
    ("sql", "why"),
    [
        (f"SELECT a.id {PAIRS} EMIT FINAL", "how much earlier or later"),
        (f"SELECT a.id {PAIRS} AND b.ts > a.ts EMIT FINAL", "how much later"),
        (f"SELECT a.id {PAIRS} AND b.ts < a.ts + INTERVAL '1 hour' EMIT FINAL", "how much earlier the"),
        (f"SELECT a.id {PAIRS} AND (b.ts = a.ts OR b.code = 'in') EMIT FINAL", "how much earlier or later"),
        (f"SELECT a.id {PAIRS} AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '1 month' EMIT FINAL", "how much later"),
        (f"SELECT a.id {PAIRS} AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '400 days' EMIT FINAL", "too far"),
        ("SELECT a.id FROM s a FULL JOIN s b ON a.id = b.id AND a.ts = b.ts EMIT FINAL", "FULL JOIN"),
        ("SELECT owner FROM owners WHERE id NOT IN (SELECT id FROM s) EMIT FINAL", "rows in a stream"),
        ("SELECT a.id FROM s a JOIN other b ON a.id = b.id AND a.ts = b.ts EMIT FINAL", "two streams"),
        (f"SELECT {GAP} AS gap FROM s EMIT FINAL", "may have to look any distance"),
        (f"SELECT id FROM s QUALIFY {GAP} > INTERVAL '1 hour' EMIT FINAL", "may have to look any distance"),
        (f"SELECT {GAP} AS gap FROM s QUALIFY coalesce(gap > INTERVAL '1 hour', true) EMIT FINAL", "any distance"),
        ("SELECT count(*) OVER (PARTITION BY id ORDER BY ts) FROM s EMIT FINAL", "no bound in event time"),
        ("SELECT max(code) OVER (PARTITION BY id ORDER BY ts ROWS 3 PRECEDING) FROM s EMIT FINAL", "no bound in event"),
        ("SELECT count(*) OVER (ORDER BY ts RANGE INTERVAL '1 hour' PRECEDING) FROM s EMIT FINAL", "kept by key"),
        ("SELECT id, count(*) FROM s GROUP BY id EMIT FINAL", "never be final"),
        ("SELECT id FROM s WHERE id = (SELECT max(id) FROM s) EMIT FINAL", "subquery of a stream"),
        ("SELECT id FROM s LIMIT 3 EMIT FINAL", "has no end"),
        ("SELECT * FROM owners EMIT FINAL", "reads none"),
        ("SELECT count(*) FROM TUMBLE(owners, ts, INTERVAL '1 second') o, s", "no stream named owners"),
        ("SELECT count(*) FROM TUMBLE(arrivals, owner, INTERVAL '1 second')", "has a watermark"),
        ("SELECT count(*) FROM TUMBLE(arrivals, at, INTERVAL '1 second'), s", "beside its windows"),
        (f"SELECT id, count(*) FROM {ROUNDS} GROUP BY id", "must have window_end"),
        (
            """SELECT lag(count(*)) OVER (PARTITION BY window_start ORDER BY window_end)
            FROM CUMULATE(s, ts, INTERVAL '1 second', INTERVAL '1 minute') GROUP BY window_start, window_end""",
            "must have window_end",
        ),
    ],
)
def test_a_query_is_refused_with_the_condition_that_it_lacks(loaded, sql, why):
    with pytest.raises(RefusedError, match=why):
        loaded.api.submit(sql)


def test_the_two_words_can_still_be_a_name_and_its_alias(loaded):
    assert rows(loaded, "WITH emit AS (SELECT 1 AS n) SELECT final.n FROM emit final") == [{"n": 1}]
