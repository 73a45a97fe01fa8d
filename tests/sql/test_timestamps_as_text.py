"""A timestamp becomes the text that DuckDB and PostgreSQL make of it, by whichever route."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.judge import cases


@cases(
    cast="SELECT ts::VARCHAR, CAST(ts AS TEXT) a, TRY_CAST(ts AS VARCHAR) b FROM t",
    constant="SELECT TIMESTAMP '2026-12-30 08:00:00'::VARCHAR >= '2026-12-30 12:00:00'",
    compared="SELECT id FROM t WHERE ts::VARCHAR >= '2024-03-31 12:00:00'",
    equal="SELECT id FROM t WHERE ts::VARCHAR IN ('2024-03-31 01:30:00', '2024-01-31T00:00:00', '2023-06-01')",
    like="SELECT id FROM t WHERE ts::VARCHAR LIKE '2024-03-31 01%'",
    operator="SELECT 'at ' || ts, ts || '!' FROM t",
    concat="SELECT concat(id, ts), concat_ws('/', s, ts), concat(TIMESTAMP '2026-01-01', '') FROM t",
    fractions="SELECT (ts + INTERVAL '120 milliseconds')::VARCHAR, (ts + INTERVAL '10 microseconds')::VARCHAR FROM t",
    instant="SELECT ts::TIMESTAMPTZ::VARCHAR, TIMESTAMPTZ '2026-01-01 08:00:00.5+02'::VARCHAR FROM t",
    zone="SELECT (ts AT TIME ZONE 'America/New_York')::VARCHAR FROM t",
    local="SELECT (ts AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kolkata')::VARCHAR FROM t",
    early="SELECT TIMESTAMP '0099-01-01 00:00:00'::VARCHAR, TIMESTAMP '1969-12-31 23:59:59.9'::VARCHAR",
    lists="SELECT [ts, NULL]::VARCHAR[], [[ts], []]::VARCHAR[][] FROM t",
    joined_list="SELECT array_to_string([ts, ts], ';') FROM t WHERE ts IS NOT NULL",
    struct="SELECT ({'a': ts, 'b': ts, 'c': [ts]}::STRUCT(a VARCHAR, b DATE, c VARCHAR[]))['c'] FROM t",
    default="SELECT lag(s, 1, TIMESTAMP '2026-01-01 08:00:00') OVER (ORDER BY id) FROM t",
    by_example="SELECT cast_to_type(ts, s) FROM t",
    aggregate="SELECT (date_trunc('year', ts) + INTERVAL 1 HOUR) || '', max(ts)::VARCHAR FROM t GROUP BY 1",
    join="SELECT id FROM t JOIN (VALUES ('2024-03-31 01:30:00')) v(written) ON ts::VARCHAR = written",
    correlated="SELECT id, (SELECT max(u.id || '@' || t.ts) FROM u WHERE u.k = t.k) FROM t",
)
def test_a_timestamp_as_text_is_duckdb_s(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("zone", [None, "Asia/Tokyo"])
@pytest.mark.parametrize(("unit", "clock"), [("ms", "00:00:01.5"), ("us", "00:00:00.0015"), ("ns", "00:00:00.0000015")])
def test_a_file_s_timestamps_are_written_in_utc_with_all_their_digits(judge, tmp_path, unit, clock, zone):
    pq.write_table(pa.table({"ts": pa.array([1500], pa.timestamp(unit, zone))}), tmp_path / "times.parquet")
    judge.cluster.add_table("times", tmp_path / "times.parquet")
    with judge.postgres() as db:
        assert db.execute("SELECT ts::text FROM times").fetchall() == [(f"1970-01-01 {clock}{'+00' if zone else ''}",)]
