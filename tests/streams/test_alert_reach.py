"""Alerts and running totals see every window that they should, and no other."""

import time
from datetime import UTC, datetime

import pytest

from support import streams
from support.api import RefusedError
from support.bugs import known_bug
from support.live_stream import SECONDS, eventually, record, send, stream
from support.watching import ALERT, events, seconds_of


@pytest.mark.parametrize("case", ["misdated", "control"])
@known_bug("windows-ancient-record-floods-an-alert", match="of 1970-")
def test_one_misdated_record_in_a_first_batch_does_not_hold_up_an_alert(tmp_path, case):
    with stream(tmp_path, "1s", partitions=3) as cluster:
        job, began = cluster.api.submit(ALERT.format("1 second")), time.time()
        send(cluster, *[record(began, id) for id in range(50)], *[record(0)] * (case == "misdated"))
        for _ in range(30):
            send(cluster, record(time.time()))
            time.sleep(0.1)

        def is_current(found):
            return bool(found) and seconds_of(found[-1]["end"]) > began

        found = events(cluster, job, 15, until=is_current)
        cluster.api.cancel(job)
        last, has_caught_up = found[-1], is_current(found)
        assert has_caught_up, f"after 15 s, the last window is number {last['seq']}, of {last['start']}"


@pytest.mark.parametrize("partitions", [3, 1], ids=["three_partitions", "control"])
def test_an_alert_from_the_middle_of_a_stream_has_its_empty_windows(tmp_path, partitions):
    """The feed is dead from the tenth minute to the twentieth, and the query starts at the twelfth."""
    began = int(time.time()) // 60 * 60 - 3600
    with stream(tmp_path, "1s", partitions=partitions) as cluster:
        send(cluster, *[record(began + second) for second in range(600)], key="first")
        for minute in range(20, 30):
            send(cluster, *[record(began + 60 * minute + second) for second in range(60)], key=str(minute))
        assert streams.wait_for_records(cluster, "s", 1200)["on_time"] == 1200
        job = cluster.api.submit(ALERT.format("1 minute"), since=datetime.fromtimestamp(began + 720, UTC).isoformat())
        found = events(cluster, job, 30, until=lambda found: any(it["rows"][0]["n"] for it in found))
        assert [(seconds_of(it["start"]) - began) / 60 for it in found if not it["rows"][0]["n"]] == list(range(12, 20))


@pytest.mark.parametrize("gap_minutes", [2000, 900], ids=["a_weekend", "control"])
def test_an_alert_over_a_load_publishes_all_that_the_watermark_has_passed(tmp_path, gap_minutes):
    """Last week's records: an hour of them, a gap, and another hour."""
    began = int(time.time()) // 60 * 60 - 7 * 86400
    with stream(tmp_path, "1s", partitions=3) as cluster:
        for first in (0, 20, 40, gap_minutes + 60, gap_minutes + 80, gap_minutes + 100):
            send(cluster, *[record(began + 60 * minute + 30) for minute in range(first, first + 20)])
        closed = gap_minutes + 119
        assert eventually(lambda: streams.watermark_s(cluster.api, "s") > began + 60 * closed)
        time.sleep(2)
        job = cluster.api.submit(ALERT.format("1 minute"), since="start")
        published = len(events(cluster, job, 25, until=lambda found: len(found) == closed))
        assert published == closed


COUNTS = f"(SELECT window_start, code, max(ts) AS last, count(*) AS n FROM {SECONDS} GROUP BY window_start, code)"
RUNNING_TOTALS = {
    "distinct_on": f"""SELECT sum(id) OVER (ORDER BY window_start) AS total
        FROM (SELECT DISTINCT ON (code) window_start, code, id FROM {SECONDS} ORDER BY code, ts DESC)""",
    "bound_filled_in": f"""SELECT sum(n) OVER (PARTITION BY code ORDER BY window_start) AS total
        FROM (SELECT code, n, max(window_start) OVER () AS window_start FROM depots LEFT JOIN {COUNTS} USING (code))""",
    "last_time_after_a_join": f"""SELECT sum(n) OVER (PARTITION BY code ORDER BY last) AS total
        FROM {COUNTS} JOIN depots USING (code)""",
    "joined_using_the_bound": f"""SELECT sum(n) OVER (ORDER BY window_start) AS total
        FROM calendar JOIN {COUNTS} USING (window_start)""",
    "control": f"""SELECT sum(n) OVER (PARTITION BY code ORDER BY window_start) AS total
        FROM depots LEFT JOIN {COUNTS} USING (code)""",
    "control_that_is_refused": f"SELECT sum(n) OVER (PARTITION BY code ORDER BY last) AS total FROM {COUNTS}",
}


@pytest.mark.parametrize("case", RUNNING_TOTALS)
def test_a_running_total_sees_earlier_windows_or_is_refused(tmp_path, case):
    with stream(tmp_path, "1s", idle="1s") as cluster:
        cluster.sql("CREATE TABLE depots AS SELECT 'a' AS code")
        seconds = f"generate_series({int(time.time())}, {int(time.time()) + 300}) AS seconds(moment)"
        cluster.sql(f"CREATE TABLE calendar AS SELECT make_timestamp(moment * 1000000) AS window_start FROM {seconds}")
        try:
            job = cluster.api.submit(RUNNING_TOTALS[case])
        except RefusedError as refusal:
            if "cannot reach across windows" not in refusal.body:
                raise
            return
        for number in (1, 2, 3):
            send(cluster, *[record(time.time(), number, "a")] * number)
            time.sleep(1.1)
        found = events(cluster, job, 20, until=lambda found: len(found) == 3)
        assert [int(it["rows"][0]["total"]) for it in found] == [1, 3, 6]


SILENCE_ALERTS = {
    "silent_depots": f"""SELECT code FROM depots LEFT JOIN (SELECT code, count(*) AS n FROM {SECONDS} GROUP BY code)
        USING (code) GROUP BY code HAVING count(n) = 0""",
    "rollup": f"SELECT code, count(*) AS n FROM {SECONDS} GROUP BY ROLLUP(code) HAVING count(*) < 5",
    "not_in": f"SELECT count(*) AS n FROM {SECONDS} HAVING count(*) NOT IN (SELECT usual FROM depots)",
    "control": f"SELECT count(*) AS n FROM {SECONDS} HAVING count(*) < 5",
}


@pytest.mark.parametrize("case", SILENCE_ALERTS)
def test_a_having_that_passes_an_empty_window_is_refused(tmp_path, case):
    with stream(tmp_path, "1s", idle="1s") as cluster:
        cluster.sql("CREATE TABLE depots AS SELECT 'a' AS code, 1 AS usual")
        job = cluster.api.submit(SILENCE_ALERTS[case].replace("second')", "second', empty_windows => true)"))
        send(cluster, record(time.time(), code="a"))
        assert events(cluster, job, 20, until=lambda found: len(found) > 1)[1]["rows"], "it passes an empty window"
        with pytest.raises(RefusedError, match="would pass a window with no records"):
            cluster.api.submit(SILENCE_ALERTS[case])
