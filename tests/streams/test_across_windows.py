"""A window function in a continuous query sees one window, so one that is meant to see others is refused."""

import pytest

from support.api import RefusedError
from support.live_stream import SECONDS, eventually, record, send, stream, windows
from support.streams import rows

COUNTS = f"SELECT window_start AS at, code, count(*) AS n FROM {SECONDS} GROUP BY ALL"
HOPS = "HOP(s, ts, INTERVAL '1 second', INTERVAL '2 seconds')"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with stream(tmp_path_factory.mktemp("across"), "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        send(cluster, *(record(1e9 + id / 3, id, code) for id, code in enumerate("abba")))
        yield cluster


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT lag(count(*)) OVER (ORDER BY window_start) FROM {SECONDS} GROUP BY window_start",
        f"SELECT sum(count(*)) OVER (ORDER BY window_end) FROM {HOPS} GROUP BY window_end, code",
        f"SELECT lag(count(*)) OVER (PARTITION BY code ORDER BY max(ts)) FROM {SECONDS} GROUP BY code",
        f"SELECT lead(count(*)) OVER (ORDER BY min(window_start)) FROM {SECONDS} GROUP BY code",
        f"SELECT lag(count(*)) OVER () FROM {SECONDS}",
        f"SELECT lag(id) OVER (ORDER BY window_start) FROM {SECONDS}",
        f"SELECT avg(n) OVER w FROM ({COUNTS}) WINDOW w AS (PARTITION BY code ORDER BY at ROWS 4 PRECEDING)",
        f"WITH c AS ({COUNTS}) SELECT first_value(n) OVER (ORDER BY epoch(at) DESC) FROM c",
        f"SELECT sum(n) OVER (PARTITION BY at::DATE ORDER BY at) FROM ({COUNTS})",
        f"SELECT lag(n) OVER (ORDER BY code, at) FROM ({COUNTS})",
        f"SELECT n FROM ({COUNTS}) QUALIFY row_number() OVER (ORDER BY at) = 1",
        f"SELECT lag(n) OVER (ORDER BY at) FROM ({COUNTS}) AS c JOIN (VALUES ('a')) AS v(code) USING (code)",
    ],
)
def test_a_function_that_needs_other_windows_is_refused(cluster, sql):
    with pytest.raises(RefusedError, match="reach across windows"):
        cluster.api.submit(sql)


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        (f"SELECT n * 3 / sum(n) OVER () AS v FROM ({COUNTS}) ORDER BY code", [1, 2]),
        (f"SELECT rank() OVER (ORDER BY n DESC, at) AS v FROM ({COUNTS}) ORDER BY code", [2, 1]),
        (f"SELECT max(n) OVER (PARTITION BY at ORDER BY at, code) AS v FROM ({COUNTS}) ORDER BY code", [1, 2]),
        (f"SELECT lag(id) OVER (PARTITION BY code ORDER BY ts) AS v FROM {SECONDS} ORDER BY id", [None, None, 1]),
        (f"SELECT rank() OVER (ORDER BY max(ts)) AS v FROM {SECONDS} GROUP BY code ORDER BY code", [1, 2]),
    ],
)
def test_a_function_within_one_window_runs(cluster, sql, values):
    job = cluster.api.submit(sql, since="start")
    assert [row["v"] for row in eventually(lambda: windows(cluster, job), 60)[0]["rows"]] == values


def test_the_table_of_a_querys_windows_gives_what_was_refused(cluster):
    job = cluster.api.submit(f"SELECT count(*) AS n FROM {SECONDS}", name="counts", since="start")
    assert eventually(lambda: len(windows(cluster, job)) == 2, 60)
    changes = "SELECT n - lag(n) OVER (ORDER BY window_start) AS v FROM counts ORDER BY window_start"
    assert rows(cluster, changes) == [{"v": None}, {"v": -2}]
