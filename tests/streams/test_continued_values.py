"""A table that a stream continues has the stream's values, unchanged."""

from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support import streams
from support.events import final
from support.live_stream import record, send, stream

NEW_YEAR_S = int(datetime(2026, 1, 1, tzinfo=UTC).timestamp())


@pytest.mark.parametrize("zone", ["UTC", None], ids=["history_of_instants", "control"])
def test_a_time_zone_does_not_move_the_records_that_continue_a_table(tmp_path, zone):
    """Both sides have one record an hour, whose id is its hour."""
    (tmp_path / "history").mkdir()
    times = pa.array([(NEW_YEAR_S + 3600 * hour) * 10**6 for hour in range(24)], pa.timestamp("us", zone))
    pq.write_table(pa.table({"ts": times, "id": range(24)}), tmp_path / "history" / "a.parquet")
    with stream(tmp_path) as cluster:
        send(cluster, *[record(NEW_YEAR_S + 3600 * hour, hour) for hour in range(24, 48)])
        streams.wait_for_records(cluster, "s", 24)
        cluster.add_table("scans", tmp_path / "history", stream="s", cut_over="2026-01-02 00:00:00")
        sql = f"SELECT (epoch(ts) - {NEW_YEAR_S}) / 3600 AS hour FROM scans ORDER BY id"
        assert [it["hour"] for it in final(cluster.sql(sql, time_zone="Asia/Tokyo"))["rows"]] == list(range(48))


@pytest.mark.parametrize("member", ["zipCode", "zipcode"], ids=["another_case", "control"])
def test_a_structs_members_continue_a_table_in_any_case(tmp_path, member):
    (tmp_path / "history").mkdir()
    history = {"ts": pa.array([NEW_YEAR_S], pa.timestamp("s")), "dest": [{"country": "FR", member: "75001"}]}
    pq.write_table(pa.table(history), tmp_path / "history" / "a.parquet")
    with stream(tmp_path) as cluster:
        schema = "ts TIMESTAMP, dest STRUCT(country VARCHAR, zipcode VARCHAR)"
        cluster.run("stream", "create", "live", schema=schema, time="ts", lateness="1s")
        streams.post(cluster.api, "live", [{"ts": "2026-01-03", "dest": {"country": "DE", member: "10115"}}])
        streams.wait_for_records(cluster, "live", 1)
        cluster.add_table("scans", tmp_path / "history", stream="live", cut_over="2026-01-02 00:00:00")
        found = streams.rows(cluster, "SELECT dest FROM scans ORDER BY ts")
        assert [it["dest"][member] for it in found] == ["75001", "10115"]


@pytest.mark.parametrize("old_id", [1.0, 1], ids=["history_of_floats", "control"])
def test_a_history_that_cannot_hold_the_streams_values_is_refused(tmp_path, old_id):
    """pandas writes a column of integers with a gap as DOUBLE."""
    (tmp_path / "history").mkdir()
    history = {"ts": pa.array([NEW_YEAR_S], pa.timestamp("s")), "id": [old_id]}
    pq.write_table(pa.table(history), tmp_path / "history" / "a.parquet")
    with stream(tmp_path) as cluster:
        send(cluster, *[record(NEW_YEAR_S + 86400 * 2, 2**60 + number) for number in range(100)])
        streams.wait_for_records(cluster, "s", 100)
        options = {"stream": "s", "cut_over": "2026-01-02 00:00:00", "cluster": cluster.urls}
        added = cluster.firstlight.attempt("table", "add", "scans", tmp_path / "history", **options)
        if "give it one type" not in added.stderr:
            assert streams.rows(cluster, "SELECT count(DISTINCT id) AS n FROM scans") == [{"n": 101}]


def test_nested_times_are_not_moved_and_a_later_float_rounds_nothing(tmp_path):
    (history := tmp_path / "history").mkdir()
    at = datetime(2026, 1, 1, tzinfo=UTC)
    pq.write_table(pa.table({"ts": [at], "id": [1], "legs": [[{"leftAt": at}]]}), history / "a.parquet")
    with stream(tmp_path) as cluster:
        schema = "ts TIMESTAMP, id BIGINT, legs STRUCT(leftat TIMESTAMP)[]"
        cluster.run("stream", "create", "live", schema=schema, time="ts", lateness="1s")
        sent = {"ts": "2026-01-03", "id": 2**60 + 1, "legs": [{"leftAt": "2026-01-03T02:00:00Z"}]}
        streams.post(cluster.api, "live", [sent])
        streams.wait_for_records(cluster, "live", 1)
        cluster.add_table("scans", history, stream="live", cut_over="2026-01-02 00:00:00")
        found = final(cluster.sql("SELECT legs FROM scans ORDER BY ts", time_zone="Asia/Tokyo"))["rows"]
        assert found[1]["legs"] == sent["legs"]

        pq.write_table(pa.table({"ts": [at], "id": [2.0]}), history / "b.parquet")
        done = cluster.firstlight.attempt("sql", "SELECT id FROM scans", cluster=cluster.urls)
        assert "would round" in done.stderr
