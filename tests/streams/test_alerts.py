"""Windows that have no records, windows by a local clock, and the kinds of window that are refused."""

import time
from collections import Counter
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from zoneinfo import ZoneInfo

import pytest

from support import scans
from support.api import RefusedError
from support.live_stream import SCHEMA, SECONDS, record, restart_every_node, send, stream
from support.streams import post

FIRST_S = 1_000_000_000
ALL_SECONDS = "TUMBLE(s, ts, INTERVAL '1 second', empty_windows => true)"
NEW_YORK = ZoneInfo("America/New_York")

#: Every half hour of the days around both of a year's changes of the clocks.
CHANGES = (datetime(2025, 3, 8, tzinfo=UTC), datetime(2025, 11, 1, tzinfo=UTC))
HALF_HOURS = [first + timedelta(minutes=30 * step) for first in CHANGES for step in range(48 * 3)]


@pytest.fixture(scope="module")
def loaded(tmp_path_factory):
    """`s` has two records in its first second and one in its fourth, and `days` has `HALF_HOURS`."""
    with stream(tmp_path_factory.mktemp("alerts"), "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        send(cluster, record(FIRST_S, 1, "a"), record(FIRST_S, 2, "b"), record(FIRST_S + 3, 3, "a"))
        cluster.run("stream", "create", "days", schema=SCHEMA, time="ts", lateness="1s", idle="1s", partitions=1)
        post(cluster.api, "days", [record(moment.timestamp()) for moment in HALF_HOURS])
        yield cluster


def first_windows(cluster, sql: str, count: int) -> list[dict]:
    job = cluster.api.submit(sql, since="start")
    found, error = scans.windows(cluster.api, job, count, 60)
    cluster.api.cancel(job)
    assert (error, len(found)) == (None, count)
    return found


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        (f"SELECT count(*) AS v FROM {ALL_SECONDS}", [[2], [0], [0], [1], [0]]),
        (f"SELECT max(id) AS v FROM {ALL_SECONDS} GROUP BY window_start", [[2], [None], [None], [3]]),
        (f"SELECT count(DISTINCT code) AS v FROM {ALL_SECONDS} GROUP BY window_end", [[2], [0], [0], [1]]),
        (f"SELECT count(*) AS v FROM {ALL_SECONDS} GROUP BY code", [[1, 1], [], [], [1]]),
        (f"SELECT id AS v FROM {ALL_SECONDS} ORDER BY id", [[1, 2], [], [], [3]]),
        (f"SELECT count(*) AS v FROM {ALL_SECONDS} WHERE code = 'b'", [[1], [0], [0], [0]]),
        (
            f"SELECT epoch(window_start) - {FIRST_S} AS v FROM {ALL_SECONDS} GROUP BY window_start HAVING count(*) < 2",
            [[], [1], [2], [3]],
        ),
        (
            f"SELECT count(*) - lag(count(*)) OVER (ORDER BY window_end) AS v FROM {ALL_SECONDS} GROUP BY window_end",
            [[None], [-2], [0], [1], [-1]],
        ),
        (
            "SELECT code AS v FROM (VALUES ('a'), ('b')) AS known(code) LEFT JOIN "
            f"(SELECT code, count(*) AS n FROM {ALL_SECONDS} GROUP BY code) USING (code) WHERE n IS NULL ORDER BY code",
            [[], ["a", "b"], ["a", "b"], ["b"]],
        ),
        (
            "SELECT count(*) AS v FROM HOP(s, ts, INTERVAL '1 second', INTERVAL '2 seconds', empty_windows => true) "
            "GROUP BY window_start, window_end",
            [[2], [2], [0], [1], [1], [0]],
        ),
    ],
)
def test_an_empty_window_has_what_the_query_gives_over_no_records(loaded, sql, values):
    assert [[row["v"] for row in it["rows"]] for it in first_windows(loaded, sql, len(values))] == values


def test_a_silence_of_years_is_published_in_steps_with_none_left_out(loaded):
    found = first_windows(loaded, f"SELECT count(*) AS n FROM {ALL_SECONDS}", 1100)
    assert [datetime.fromisoformat(it["start"]).timestamp() - FIRST_S for it in found] == list(range(1100))


def test_a_program_can_have_empty_windows_and_an_offset(loaded):
    windows = {"stream": "s", "size": "2s", "offset": "1s", "empty_windows": True}
    program = {
        "input": {"windows": windows},
        "code": {"commands": {"steps": [{"mapper": "sed s/.*/k/", "reducer": "uniq -c"}]}},
    }
    job = loaded.api.json("POST", "/v1/jobs", {"program": program, "since": "start"})["job"]
    found, _ = scans.windows(loaded.api, job, 3, 60)
    loaded.api.cancel(job)
    starts = [datetime.fromisoformat(it["start"]).timestamp() - FIRST_S for it in found]
    assert (starts, [it["row_count"] for it in found]) == ([-1, 1, 3], [1, 0, 1])


def test_an_alert_fires_when_the_feed_dies_and_through_a_restart(tmp_path):
    with stream(tmp_path, "1s", idle="1s") as cluster:
        job = cluster.api.submit(
            f"SELECT window_start, count(*) AS n FROM {ALL_SECONDS} GROUP BY ALL HAVING count(*) < 1"
        )
        send(cluster, record(began := time.time()))
        scans.windows(cluster.api, job, 2, 60)
        restart_every_node(cluster)
        found, _ = scans.windows(cluster.api, job, 6, 60)
        assert [it["rows"] for it in found] == [[]] + [[{"window_start": it["start"], "n": 0}] for it in found[1:]]
        starts = [datetime.fromisoformat(it["start"]).timestamp() for it in found]
        assert starts == list(range(int(began), int(began) + 6))


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM {} HAVING count(*) < 5",
        "SELECT window_start, count(*) FROM {} GROUP BY ALL HAVING count(*) < 5",
        "SELECT window_end FROM {} GROUP BY window_end HAVING count(DISTINCT code) < 2 OR max(id) > 9",
        "SELECT * FROM (SELECT max(id) AS top FROM {}) WHERE top IS NULL",
        # Whenever these are submitted, one of them is outside its hours.
        "SELECT window_start FROM {} GROUP BY ALL HAVING count(*) < 5 AND hour(window_start) = 3",
        "SELECT window_start FROM {} GROUP BY ALL HAVING count(*) < 5 AND hour(window_start) BETWEEN 8 AND 17",
    ],
)
def test_a_condition_that_would_pass_an_empty_window_is_told_how_to_get_one(loaded, sql):
    with pytest.raises(RefusedError, match="empty_windows => true"):
        loaded.api.submit(sql.format(SECONDS))
    for windows in (ALL_SECONDS, ALL_SECONDS.replace("true", "false")):
        loaded.api.cancel(loaded.api.submit(sql.format(windows)))


@pytest.mark.parametrize("rest", ["HAVING count(*) > 5", "HAVING avg(id) < 5", "GROUP BY code HAVING count(*) < 5"])
def test_a_condition_that_would_not_is_accepted(loaded, rest):
    loaded.api.cancel(loaded.api.submit(f"SELECT count(*) FROM {SECONDS} {rest}"))


@pytest.mark.parametrize(("hours", "offset"), [(24, 0), (8, 6), (1, 0)])
def test_windows_follow_the_local_clock_when_it_changes(loaded, hours, offset):
    def local_start(moment: datetime) -> datetime:
        shifted = moment.astimezone(NEW_YORK).replace(tzinfo=None, fold=0) - timedelta(hours=offset)
        start = shifted.replace(hour=shifted.hour // hours * hours, minute=0) + timedelta(hours=offset)
        return start.replace(tzinfo=NEW_YORK).astimezone(UTC)

    expected = Counter(map(local_start, HALF_HOURS))
    windows = f"TUMBLE(days, ts, INTERVAL '{hours} hours', INTERVAL '{offset} hours', time_zone => '{NEW_YORK}')"
    found = first_windows(
        loaded, f"SELECT window_start, window_end, count(*) AS n FROM {windows} GROUP BY ALL", len(expected)
    )
    assert {datetime.fromisoformat(it["start"]): it["rows"][0]["n"] for it in found} == expected
    assert all((it["rows"][0]["window_start"], it["rows"][0]["window_end"]) == (it["start"], it["end"]) for it in found)
    assert sum(one["end"] != other["start"] for one, other in pairwise(found)) == 1


def test_hopping_local_windows_have_their_own_bounds(loaded):
    windows = f"HOP(days, ts, INTERVAL '1 day', INTERVAL '2 days', time_zone => '{NEW_YORK}')"
    found = first_windows(loaded, f"SELECT window_start, window_end, count(*) AS n FROM {windows} GROUP BY ALL", 4)
    bounds = {"window_start": "2025-03-08T05:00:00Z", "window_end": "2025-03-10T04:00:00Z"}
    assert found[2]["rows"] == [bounds | {"n": 2 * 47}]


def test_an_offset_can_be_the_last_argument(loaded):
    (first,) = first_windows(loaded, "SELECT count(*) FROM TUMBLE(days, ts, INTERVAL '1 day', INTERVAL '-2 hours')", 1)
    assert first["start"] == "2025-03-07T22:00:00Z"


@pytest.mark.parametrize(
    ("source", "why"),
    [
        ("SESSION(s, ts, INTERVAL '1 minute')", "session windows"),
        ("s GROUP BY session(ts, INTERVAL '1 minute')", "session windows"),
        ("CUMULATE(s, ts, INTERVAL '7 minutes', INTERVAL '1 hour')", "a multiple of the step"),
        (f"{SECONDS} JOIN TUMBLE(days, ts, INTERVAL '1 second') USING (id)", "two streams"),
        (f"{SECONDS} JOIN days USING (id)", "two streams"),
        (f"{SECONDS} AS a JOIN {SECONDS} AS b USING (id)", "joined to itself"),
        ("TUMBLE(s, ts, INTERVAL '1 day', time_zone => 'Mars/Olympus')", "is not a time zone"),
        ("TUMBLE(s, ts, INTERVAL '1 minute', time_zone => 'Europe/Berlin')", "an hour apart"),
        ("TUMBLE(s, ts, INTERVAL '1 day', empty => true)", "empty_windows => true"),
        ("TUMBLE(s, ts, INTERVAL '1 day', INTERVAL '1 hour', INTERVAL '2 hours')", "Write TUMBLE"),
    ],
)
def test_what_is_not_offered_is_refused_clearly(loaded, source, why):
    with pytest.raises(RefusedError, match=why):
        loaded.api.submit(f"SELECT count(*) FROM {source}")
