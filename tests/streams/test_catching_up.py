"""A query whose windows are small enough to run live can also catch up on a backlog of them."""

import time
from itertools import islice

import pytest

from support.bugs import known_bug
from support.live_stream import SECONDS, record, send, stream
from support.processes import peak_memory_bytes, wait_until
from support.streams import status

START_S = 1_700_000_000
DISTINCT = f"SELECT count(DISTINCT code) AS n, count(*) AS scans FROM {SECONDS}"


def small_cluster(tmp_path, memory: str, partitions: int = 1):
    settings = {"nodes": 1, "threads": 1, "memory": memory}
    return stream(tmp_path, lateness="1s", cluster_options=settings, partitions=partitions, idle="1h")


def send_backlog(cluster, seconds: int, codes: int, width: int, seconds_in_a_batch: int) -> None:
    """Sends so many different `codes` in each second, and closes their windows. Each batch is a chunk of its own."""
    sent = 0

    def send_chunk(records: list[dict]) -> None:
        nonlocal sent
        send(cluster, *records)
        sent += len(records)
        wait_until(lambda: status(cluster, "s")["records"]["on_time"] == sent, "the batch is decided")

    for start in range(0, seconds, seconds_in_a_batch):
        firsts = [record(START_S + second) for second in range(start, start + seconds_in_a_batch)]
        send_chunk([first | {"code": f"{code:0{width}}"} for first in firsts for code in range(codes)])
    for _ in range(3):
        send_chunk([record(START_S + seconds + 100)])


def first_windows(cluster, sql: str, count: int) -> list:
    """The rows of the first windows since the stream's start, or else the event that ended the query."""
    events = cluster.api.watch(cluster.api.submit(sql, since="start"))
    return [it.get("rows", it) for it in islice((it for it in events if it["type"] in ("window", "error")), count)]


@pytest.mark.parametrize(
    ("seconds", "codes", "seconds_in_a_batch"),
    [
        pytest.param(100, 3000, 5, id="many_chunks"),
        pytest.param(40, 3000, 20, id="large_chunks"),
        pytest.param(
            120,
            300,
            30,
            id="wide_records",
            marks=known_bug("windows-backlog-of-full-chunks", raises=AssertionError, match="values take over"),
        ),
    ],
)
def test_a_distinct_count_of_small_windows_catches_up(tmp_path, seconds, codes, seconds_in_a_batch):
    """A window's codes take 0.3 MB, and a node of 128 MiB gives one group 8 MiB."""
    with small_cluster(tmp_path, "128MiB") as cluster:
        send_backlog(cluster, seconds, codes=codes, width=300_000 // codes, seconds_in_a_batch=seconds_in_a_batch)
        assert first_windows(cluster, DISTINCT, seconds) == [[{"n": codes, "scans": codes}]] * seconds


@pytest.mark.measured
@pytest.mark.parametrize(
    ("source", "seconds", "codes"),
    [(SECONDS, 120, 4000), ("HOP(s, ts, INTERVAL '1 second', INTERVAL '20 seconds')", 180, 150)],
    ids=["tumbling", "hopping"],
)
def test_a_query_catches_up_within_its_memory(tmp_path, source, seconds, codes):
    """Each window's rows take under 1 MB."""
    sql = f"SELECT code, md5(code) AS a, repeat(code, 3) AS b, ts FROM {source}"
    with small_cluster(tmp_path, "256MiB") as cluster:
        send_backlog(cluster, seconds, codes=codes, width=32, seconds_in_a_batch=5)
        job = cluster.api.submit(sql, since="start")

        def has_caught_up() -> bool:
            time.sleep(0.1)
            assert peak_memory_bytes(cluster.nodes[0].pid) <= 1.25 * (256 << 20)
            (found,) = (it for it in cluster.api.json("GET", "/v1/jobs") if it["job"] == job)
            assert found["state"] == "running"
            return found.get("windows", 0) >= seconds

        wait_until(has_caught_up, "the query has caught up")


@pytest.mark.parametrize("memory", ["64MiB", "8GiB"])
def test_a_query_that_is_behind_computes_more_closed_windows_than_open_ones(tmp_path, memory):
    """Each second has a record for each 4 KiB of the small node's memory."""
    seconds, sql = 20, "SELECT count(*) AS n FROM HOP(s, ts, INTERVAL '1 second', INTERVAL '20 seconds')"
    with small_cluster(tmp_path, memory) as cluster:
        send_backlog(cluster, seconds, codes=17_000, width=5, seconds_in_a_batch=1)
        closed = still_open = 0
        for event in cluster.api.watch(cluster.api.submit(sql, since="start")):
            closed += event["type"] == "window"
            still_open += len(event["windows"]) if event["type"] == "provisional" else 0
            if closed == seconds:
                break
        assert still_open < closed == seconds
