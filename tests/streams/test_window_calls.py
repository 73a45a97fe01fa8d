"""Which windows a continuous query is given, and which of them it publishes."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.api import RefusedError
from support.bugs import known_bug
from support.live_stream import SCHEMA, SECONDS, record, send, stream
from support.streams import post

MOMENT = 1_700_000_000
NO_MATCH = known_bug("windows-left-out-for-a-join", raises=AssertionError, match="At index 0 diff")


@pytest.fixture(scope="module")
def loaded(tmp_path_factory):
    """`s` has one record in each of two seconds, and `other` has three in the first. `watched` has the last code."""
    folder = tmp_path_factory.mktemp("calls")
    with stream(folder, lateness="1s", cluster_options={"nodes": 1}, idle="1s") as cluster:
        cluster.run("stream", "create", "other", schema=SCHEMA, time="ts", lateness="1s", idle="1s")
        send(cluster, record(MOMENT, code="y"), record(MOMENT + 1, code="x"))
        post(cluster.api, "other", [record(MOMENT)] * 3)
        pq.write_table(pa.table({"code": ["x"]}), folder / "watched.parquet")
        cluster.add_table("watched", folder / "watched.parquet")
        yield cluster


def first_rows(cluster, sql: str) -> list[dict]:
    job = cluster.api.submit(sql, since="start")
    first = next(event for event in cluster.api.watch(job) if event["type"] == "window")
    cluster.api.cancel(job)
    return first["rows"]


@pytest.mark.parametrize(
    "call",
    [
        "TABLE(TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND))",
        "table ( tumble(s, ts, INTERVAL '1 second') ) AS s",
        """HOP(TABLE "s", DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND)""",
    ],
)
def test_the_standard_spelling_of_a_call_is_read(loaded, call):
    assert first_rows(loaded, f"SELECT (s.code), count(*) AS n FROM {call} GROUP BY ALL") == [{"code": "y", "n": 1}]


@pytest.mark.parametrize(
    "unused",
    [
        pytest.param("watched", id="control"),
        pytest.param("TUMBLE(s, ts, INTERVAL '1 hour')", id="other_size"),
        pytest.param("TUMBLE(other, ts, INTERVAL '1 second')", id="other_stream"),
    ],
)
def test_a_with_query_that_nothing_reads_does_not_choose_the_windows(loaded, unused):
    sql = f"WITH used AS (SELECT count(*) AS n FROM {SECONDS}), spare AS (SELECT * FROM {unused}) SELECT * FROM used"
    if unused == "watched":
        assert first_rows(loaded, sql) == [{"n": 1}]
    else:
        with pytest.raises(RefusedError, match="only once"):
            first_rows(loaded, sql)


@pytest.mark.parametrize(
    "join", [pytest.param("LEFT JOIN", id="control"), pytest.param("JOIN", id="inner", marks=NO_MATCH)]
)
def test_a_window_with_records_is_not_left_out_for_its_join(loaded, join):
    """Only a window in which no record passed the WHERE is left out. This query has no WHERE, so it must say 0."""
    sql = f"SELECT count(watched.code) AS n FROM {SECONDS} {join} watched ON s.code = watched.code"
    assert first_rows(loaded, sql) == [{"n": 0}]
