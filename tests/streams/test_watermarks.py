"""What may move a watermark, and what may not: silence, senders that fall behind, and misdated records."""

import time

import pytest

from support.live_stream import (
    SECONDS,
    eventually,
    record,
    restart_every_node,
    send,
    send_live,
    starting_after,
    stream,
    timings,
    windows,
)
from support.machines import away
from support.processes import wait_until
from support.streams import watermark_s


@pytest.mark.parametrize("offline", [0, 10], ids=["control", "offline"])
def test_a_backlog_is_on_time_within_the_idle_period(tmp_path, offline):
    """The only sender is offline for ten seconds, and then sends what it has gathered, in order. `--idle 1h` says that
    the watermark waits an hour for it."""
    with stream(tmp_path, idle="1h") as cluster:
        send(cluster, record(start := time.time()))
        time.sleep(offline)
        for second in range(1, 11):
            send(cluster, record(start + second))
        assert timings(cluster, 11) == {"on_time": 11}


@pytest.mark.parametrize("was_live", [False, True], ids=["control", "fell_behind"])
def test_an_upstream_that_has_fallen_behind_is_not_late_for_ever(tmp_path, was_live):
    """The only sender stalls for six seconds, and then goes on in order, six seconds behind. While records come later
    than the lateness allows, the watermark is to follow their times, so after twelve more seconds none may be late."""
    with stream(tmp_path) as cluster:
        total = send_live(cluster, 1 if was_live else 0)
        time.sleep(6)
        total += send_live(cluster, 12, behind=6)
        total += (last := send_live(cluster, 3, behind=6, id=1))
        assert timings(cluster, total, "id = 1") == {"on_time": last}


@pytest.mark.parametrize("age", [7100, 0, 1800], ids=["control", "dated_now", "dated_later"])
def test_one_misdated_record_does_not_make_a_backfill_late(tmp_path, age):
    """A thousand records of two hours ago are loaded in order. One more among them has a wrong date, which is not in
    the future. It must not take the others out of their windows."""
    with stream(tmp_path, idle="1h") as cluster:
        start = time.time() - 7200
        for batch in range(100):
            odd = [record(start + 7200 - age, id=1)] if batch == 10 else []
            send(cluster, *(record(start + 10 * batch + it) for it in range(10)), *odd, key=f"batch-{batch}")
        assert timings(cluster, 1001, "id = 0") == {"on_time": 1000}


def test_a_window_says_how_many_records_came_late(tmp_path):
    """Late records are left out of every window, so a reader of windows must be told of them, in `late_records`."""
    with stream(tmp_path, lateness="1s") as cluster:
        job = cluster.api.submit(f"SELECT count(*) AS n FROM {SECONDS}")
        total = send_live(cluster, 3)
        send(cluster, *[record(time.time() - 60)] * 7)
        moment = time.time()
        total += send_live(cluster, 3)
        assert timings(cluster, total + 7).get("late") == 7
        assert eventually(lambda: starting_after(windows(cluster, job), moment + 1))
        assert sum(it.get("late_records", 0) for it in windows(cluster, job)) == 7


@pytest.mark.parametrize("ahead_s", [30, 7000])
def test_misdated_batches_make_no_record_late_and_hold_no_window_open(tmp_path, ahead_s):
    with stream(tmp_path, idle="1h", partitions=1) as cluster:
        job, start = cluster.api.submit(f"SELECT count(*) AS n FROM {SECONDS}"), time.time() // 1 - 7200
        for second in range(20):
            send(cluster, record(start + second))
            if second % 5 == 1:
                send(cluster, *[record(start + second + ahead_s, id=1)] * 50)
        assert timings(cluster, 220) == {"on_time": 220}
        assert eventually(lambda: starting_after(windows(cluster, job), start + 15))


def test_late_records_are_reported_once_across_a_restart_and_windows_that_are_left_out(tmp_path):
    with stream(tmp_path, lateness="1s", idle="1s") as cluster:
        job = cluster.api.submit(f"SELECT count(*) AS n FROM {SECONDS}")
        for late in (3, 5, 0):
            send(cluster, record((moment := time.time()) + 5))
            assert eventually(lambda moment=moment: starting_after(windows(cluster, job), moment + 3), 60)
            send(cluster, *[record(moment - 60)] * late, record(moment + 3600))
            restart_every_node(cluster)
        assert [it["late_records"] for it in windows(cluster, job)] == [0, 3, 5]


def test_a_misdated_first_record_makes_no_backfill_late(tmp_path):
    """Two batches reach their partitions before any has a watermark. A third partition is away meanwhile, so that no
    delay of the test can leave the misdated one alone in the stream."""
    with stream(tmp_path, idle="1h", partitions=7) as cluster:
        start = time.time() - 7200
        with away(next(cluster.folder.glob("shared/log/*/0"))):
            for count, first in enumerate([record(time.time(), id=1), record(start)], 1):
                send(cluster, first, key=f"opening-{count}")
                assert timings(cluster, count) == {"on_time": count}
        wait_until(lambda: cluster.api.json("GET", "/v1/streams/s")["watermark"], "every partition has a watermark")
        for second in range(30):
            send(cluster, record(start + second))
        assert timings(cluster, 32) == {"on_time": 32}


def test_a_misdated_first_record_is_not_vouched_for_by_another_partitions_misdated_one(tmp_path):
    """As above, but the first two keys share a partition, so its greatest time is misdated too."""
    with stream(tmp_path, idle="1h", partitions=7) as cluster:
        start = time.time() - 7200
        with away(next(cluster.folder.glob("shared/log/*/0"))):
            for count, (key, moment) in enumerate([(2, start), (4, time.time()), (1, time.time())], 1):
                send(cluster, record(moment), key=f"opening-{key}")
                assert timings(cluster, count) == {"on_time": count}
        wait_until(lambda: cluster.api.json("GET", "/v1/streams/s")["watermark"], "every partition has a watermark")
        for second in range(30):
            send(cluster, record(start + second))
        assert timings(cluster, 33) == {"on_time": 33}


def test_a_misdated_first_batch_that_is_alone_makes_no_backfill_late(tmp_path):
    with stream(tmp_path, idle="1h", partitions=1) as cluster:
        send(cluster, record(time.time(), id=1))
        for second in range(10):
            send(cluster, record(time.time() - 7200 + second))
        assert timings(cluster, 11) == {"on_time": 11}


def test_a_lone_first_batch_is_believed_if_too_few_contradict_it(tmp_path):
    """Only once the stream has gone idle: until then the second batch may be the start of a slow backfill."""
    with stream(tmp_path, partitions=1) as cluster:
        send(cluster, record(time.time()))
        send(cluster, record(time.time() - 7200))
        assert timings(cluster, 2) == {"on_time": 1, "late": 1}


@pytest.mark.parametrize("partitions", [1, 4])
def test_a_misdated_first_batch_that_a_pause_follows_makes_no_backfill_late(tmp_path, partitions):
    with stream(tmp_path, idle="1h", partitions=partitions) as cluster:
        start = time.time() - 7200
        send(cluster, record(time.time(), id=1))
        assert not eventually(lambda: cluster.api.json("GET", "/v1/streams/s")["watermark"], 8)
        for second in range(10):
            send(cluster, record(start + second))
        assert timings(cluster, 11) == {"on_time": 11}
        wait_until(lambda: cluster.api.json("GET", "/v1/streams/s")["watermark"], "the backfill starts the watermark")


@pytest.mark.parametrize("partitions", [1, 4])
def test_a_pause_in_a_load_of_old_records_makes_none_late_and_a_live_record_ends_the_load(tmp_path, partitions):
    """The records are further apart than the lateness, so only silence takes the watermark to the last of them."""
    with stream(tmp_path, partitions=partitions) as cluster:
        job, start = cluster.api.submit("SELECT count(*) AS n FROM TUMBLE(s, ts, INTERVAL '10 seconds')"), 1e9
        send(cluster, *(record(start + 60 * minute) for minute in range(30)))
        wait_until(lambda: watermark_s(cluster.api, "s") >= start + 60 * 29 - 2, "the stream has gone idle")
        restart_every_node(cluster)
        assert not eventually(lambda: watermark_s(cluster.api, "s") > start + 60 * 29, 8)
        send(cluster, *(record(start + 60 * minute) for minute in range(29, 60)))
        send(cluster, record(time.time()))
        assert timings(cluster, 62) == {"on_time": 62}
        assert eventually(lambda: len(windows(cluster, job)) == 61, 60)
        assert [it["rows"][0]["n"] for it in windows(cluster, job)] == [1] * 29 + [2] + [1] * 31
