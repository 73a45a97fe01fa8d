"""However much one cut of a continuous query holds, the query goes on, and its node keeps within its memory."""

import time

import pytest

from support.bugs import control, known_bug
from support.live_stream import record, send, stream
from support.processes import peak_memory_bytes, wait_until

MEMORY_MIB = 256
NODE = {"nodes": 1, "memory": f"{MEMORY_MIB}MiB"}
MINUTE_S, DAY_S = 60, 86_400


def two_days_ago() -> float:
    return (time.time() // DAY_S - 2) * DAY_S


def move_on_to(cluster, moment: float) -> None:
    """Event time crosses a gap once three batches agree."""
    for _ in range(3):
        send(cluster, record(moment))


def job_of(cluster) -> dict:
    return cluster.api.json("GET", "/v1/jobs/notes")


@pytest.mark.parametrize("step", [pytest.param(720, id="at_once"), control(20)])
@known_bug("windows-many-hops-close-at-once", match="far past its budget")
def test_hopping_windows_that_each_fit_may_all_close_together(tmp_path, step):
    """Each record is in 720 windows of a megabyte, and the watermark passes `step` of them at a time."""
    sql = """SELECT id, max(code) AS code FROM HOP(s, ts, INTERVAL '1 minute', INTERVAL '12 hours') GROUP BY id"""
    with stream(tmp_path, "1s", NODE, partitions=1) as cluster:
        cluster.api.submit(sql, name="notes")
        start = two_days_ago()
        send(cluster, *(record(start, id, f"{id:01000}") for id in range(1000)))
        for closed in range(step, 721, step):
            move_on_to(cluster, start + closed * MINUTE_S + 10)

            def has_published(closed=closed) -> bool:
                job = job_of(cluster)
                assert job["state"] == "running", job["error"]
                return job["windows"] >= closed

            wait_until(has_published, "the windows are published")


@pytest.mark.parametrize("reducers", [pytest.param(64, id="many_reducers"), control(1)])
@known_bug("windows-large-in-sum-hangs", match="the large window stopped its query")
def test_a_window_that_is_too_large_fails_alone_however_it_is_divided(tmp_path, reducers):
    """The first window has 640 MB, and the second one row."""
    sql = "SELECT id, repeat(max(code), 20000) AS note FROM TUMBLE(s, ts, INTERVAL '1 minute') GROUP BY id"
    with stream(tmp_path, "1s", NODE, partitions=1) as cluster:
        start = two_days_ago()
        send(cluster, *(record(start, id) for id in range(32_000)))
        for minutes in (1, 2):
            move_on_to(cluster, start + minutes * MINUTE_S + 10)
        cluster.api.submit(sql, name="notes", since="start", reducers=reducers)

        def has_published() -> bool:
            job, peak_mib = job_of(cluster), peak_memory_bytes(cluster.nodes[0].pid) >> 20
            # Luck decides whether the job is failed for the node's memory, or its reducers start again for ever.
            is_stuck = job["stats"]["partitions_rebuilt"] > 64 or peak_mib > 2 * MEMORY_MIB
            has_failed = "far past its budget" in (job["error"] or "")
            has_stopped = is_stuck or has_failed
            assert not has_stopped, f"the large window stopped its query, at {peak_mib} MiB"
            return job["windows"] == 2

        wait_until(has_published, "both windows are published")
