"""A window function that is ordered by the window's time sees earlier windows, as DuckDB does over all the records."""

import random

import duckdb
import pyarrow as pa
import pytest

from support import scans
from support.api import RefusedError
from support.live_stream import SECONDS, record, restart_every_node, send, stream

COUNTS = f"SELECT window_start AS began, code, count(*) AS n FROM {SECONDS} GROUP BY ALL"
HOPS = "HOP(s, ts, INTERVAL '1 second', INTERVAL '2 seconds')"
FIRST_S = 1_000_000_000
BY_CODE = "PARTITION BY code ORDER BY began"

#: Each is the only computed column of a query over `COUNTS`.
CALLS = [
    f"n - lag(n) OVER ({BY_CODE})",
    f"lag(n, 3, -1) OVER ({BY_CODE})",
    "lag(code) OVER (ORDER BY began, code)",
    f"sum(n) OVER ({BY_CODE})",
    "sum(n) OVER (ORDER BY began)",
    f"sum(n * 1.25) FILTER (WHERE n > 1) OVER ({BY_CODE})",
    f"count(*) OVER ({BY_CODE}) * 100 + count(nullif(n, 1)) OVER ({BY_CODE})",
    f"avg(n) OVER ({BY_CODE})",
    f"max(n) OVER ({BY_CODE}) * 100 + min(n) OVER ({BY_CODE})",
    f"row_number() OVER ({BY_CODE})",
    f"first_value(n) OVER ({BY_CODE})",
    f"last_value(nullif(n, 1)) IGNORE NULLS OVER ({BY_CODE})",
    f"avg(n) OVER ({BY_CODE} ROWS 2 PRECEDING)",
    f"median(n) OVER ({BY_CODE} ROWS BETWEEN 4 PRECEDING AND 1 PRECEDING)",
    f"sum(n) OVER ({BY_CODE} RANGE INTERVAL '3 seconds' PRECEDING)",
    "sum(n) OVER (PARTITION BY code, epoch(began)::BIGINT // 5 ORDER BY began)",
]
COLUMNS = ", ".join(f"{call} AS v{place}" for place, call in enumerate(CALLS))


def made_up(seconds: range) -> list[dict]:
    """Some codes miss some windows, and some windows have no record."""
    draw = random.Random(seconds.start)
    times = [FIRST_S + second + 0.5 for second in seconds if second % 7 != 3 for _ in range(draw.randint(1, 7))]
    return [record(time, id, draw.choice(["a", "a", "b", "c", None])) for id, time in enumerate(times)]


def oracle(sql: str, records: list[dict]) -> list[dict]:
    with duckdb.connect() as db:
        db.register("sent", pa.Table.from_pylist(records))
        windowed = "(SELECT *, date_trunc('second', ts[:19]::TIMESTAMP) AS window_start FROM sent)"
        return (
            db.sql(sql.replace(SECONDS, windowed).replace(")) IGNORE NULLS", ") IGNORE NULLS)"))
            .to_arrow_table()
            .to_pylist()
        )


def published(cluster, job: str, records: list[dict]) -> list[dict]:
    wanted = len({it["ts"][:19] for it in records})
    found, error = scans.windows(cluster.api, job, wanted, 60)
    assert (error, len(found), [it["error"] for it in found if "error" in it]) == (None, wanted, [])
    return [row for window in found for row in window["rows"]]


def comparable(rows: list[dict]) -> list[dict]:
    def value(cell):
        return cell if cell is None or cell in ("a", "b", "c") else pytest.approx(float(cell))

    return [{name: value(cell) for name, cell in row.items()} for row in rows]


def as_numbers(rows: list[dict]) -> list[dict]:
    return [
        {name: cell if cell in (None, "a", "b", "c") else float(cell) for name, cell in row.items()} for row in rows
    ]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with stream(tmp_path_factory.mktemp("across"), "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        send(cluster, *(record(FIRST_S + id / 3, id, code) for id, code in enumerate("abba")))
        yield cluster


def test_functions_see_earlier_windows_across_cuts_and_restarts(tmp_path):
    sql = f"SELECT code, {COLUMNS} FROM ({COUNTS}) ORDER BY began, code"
    with stream(tmp_path, "1s", partitions=1) as cluster:
        job, sent = cluster.api.submit(sql, since="start", every="100ms"), []
        for first in range(0, 36, 12):
            for second in range(first, first + 12, 3):
                send(cluster, *(batch := made_up(range(second, second + 3))))
                sent += batch
            assert scans.windows(cluster.api, job, first // 2 + 4, 60)[1] is None
            if first < 24:
                restart_every_node(cluster)
        for ahead in range(40, 46):
            send(cluster, record(FIRST_S + ahead))
        assert as_numbers(published(cluster, job, sent)) == comparable(oracle(sql, sent))
        # Only the latest states are kept, and one for each coordinator that was lost.
        assert len(list(cluster.store_folder.glob(f"windows/{job}/carried/*"))) <= 6


def test_a_window_that_fails_after_its_lag_does_not_fail_the_next(tmp_path):
    with stream(tmp_path, "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        send(cluster, *(record(FIRST_S + second, id) for second, id in enumerate([6, 300, 4, 5])))
        sql = f"SELECT (lag(sum(id)) OVER (ORDER BY window_start))::TINYINT AS v FROM {SECONDS} GROUP BY window_start"
        found, _ = scans.windows(cluster.api, cluster.api.submit(sql, since="start"), 4, 60)
        assert [it["rows"][0]["v"] if "rows" in it else "failed" for it in found] == [None, 6, "failed", 4]


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT lag(count(*)) OVER (PARTITION BY code ORDER BY max(ts)) FROM {SECONDS} GROUP BY code",
        f"SELECT lead(count(*)) OVER (ORDER BY min(window_start)) FROM {SECONDS} GROUP BY code",
        f"SELECT lag(count(*)) OVER () FROM {SECONDS}",
        f"SELECT lag(id) OVER (PARTITION BY code ORDER BY ts) FROM {SECONDS}",
        f"WITH c AS ({COUNTS}) SELECT first_value(n) OVER (ORDER BY epoch(began) DESC) FROM c",
        f"SELECT lag(n) OVER (ORDER BY code, began) FROM ({COUNTS})",
        f"SELECT lag(n) OVER (ORDER BY began DESC) FROM ({COUNTS})",
        f"SELECT lead(n) OVER (ORDER BY began) FROM ({COUNTS})",
        f"SELECT lag(n, -1) OVER (ORDER BY began) FROM ({COUNTS})",
        f"SELECT lag(n) IGNORE NULLS OVER (ORDER BY began) FROM ({COUNTS})",
        f"SELECT rank() OVER (ORDER BY began) FROM ({COUNTS})",
        f"SELECT median(n) OVER (ORDER BY began) FROM ({COUNTS})",
        f"SELECT count(DISTINCT n) OVER (ORDER BY began) FROM ({COUNTS})",
        f"SELECT sum(n) OVER (ORDER BY began ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM ({COUNTS})",
        f"SELECT sum(n) OVER (ORDER BY began ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) FROM ({COUNTS})",
    ],
)
def test_a_function_that_needs_later_windows_or_all_earlier_rows_is_refused(cluster, sql):
    with pytest.raises(RefusedError, match="reach across windows"):
        cluster.api.submit(sql)


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        (f"SELECT lag(count(*)) OVER (ORDER BY window_start) AS v FROM {SECONDS} GROUP BY window_start", [[None], [3]]),
        (f"SELECT sum(count(*)) OVER (ORDER BY window_end) AS v FROM {HOPS} GROUP BY window_end", [[3], [7], [8]]),
        (f"SELECT lag(id) OVER (ORDER BY window_start, ts) AS v FROM {SECONDS} ORDER BY id", [[None, 0, 1], [2]]),
        (f"SELECT n AS v FROM ({COUNTS}) QUALIFY row_number() OVER (ORDER BY began, code) = 1", [[1], []]),
        (
            f"SELECT lag(n) OVER (ORDER BY began) AS v FROM ({COUNTS}) JOIN (VALUES ('a')) AS j(code) USING (code)",
            [[None], [1]],
        ),
        (f"SELECT sum(n) OVER () * 10 + sum(n) OVER (ORDER BY began) AS v FROM ({COUNTS})", [[33, 33], [14]]),
        (f"SELECT n * 3 / sum(n) OVER () AS v FROM ({COUNTS}) ORDER BY code", [[1, 2]]),
        (f"SELECT rank() OVER (ORDER BY n DESC, began) AS v FROM ({COUNTS}) ORDER BY code", [[2, 1]]),
        (
            f"SELECT max(n) OVER (PARTITION BY began ORDER BY began, code) AS v FROM ({COUNTS}) ORDER BY code",
            [[1, 2], [1]],
        ),
        (
            f"SELECT lag(id) OVER (PARTITION BY window_start, code ORDER BY ts) AS v FROM {SECONDS} ORDER BY id",
            [[None, None, 1], [None]],
        ),
        (f"SELECT rank() OVER (ORDER BY max(ts)) AS v FROM {SECONDS} GROUP BY code ORDER BY code", [[1, 2]]),
    ],
)
def test_each_function_sees_the_windows_that_its_order_names(cluster, sql, values):
    found, _ = scans.windows(cluster.api, cluster.api.submit(sql, since="start"), len(values), 60)
    assert [[None if row["v"] is None else float(row["v"]) for row in it["rows"]] for it in found] == values
