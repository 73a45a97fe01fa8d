"""In a query's time zone, days and hours are those that DuckDB has in that zone."""

import json
from datetime import UTC, date, datetime
from zoneinfo import ZoneInfo

import pyarrow.parquet as pq
import pytest

import firstlight as client
from support.judge import cases

# Instants around the changes of the clock in New York, and the same digits as local times and as text.
TIMES = """SELECT i id, at_utc AT TIME ZONE 'UTC' z, at_utc ts, at_utc::DATE dt, at_utc::VARCHAR s,
    at_utc::TIMESTAMP_NS fine
    FROM (SELECT i, start + to_minutes(i * 150) at_utc FROM range(16) r(i),
          (VALUES (TIMESTAMP '2026-03-07 11:00:00'), (TIMESTAMP '2026-10-31 12:45:00'), (NULL)) v(start))"""


@pytest.fixture(scope="module")
def times(judge, tmp_path_factory):
    path = tmp_path_factory.mktemp("times") / "times.parquet"
    judge.duck.execute(f"CREATE TABLE times AS {TIMES}")
    pq.write_table(judge.duck.table("times").to_arrow_table(), path, row_group_size=4)
    judge.cluster.add_table("times", path)
    return path


@pytest.mark.parametrize("zone", ["America/New_York", "Asia/Kolkata"])
@cases(
    casts_of_instants="""SELECT z, z::DATE, z::TIMESTAMP, z::VARCHAR, concat(z, '!'), date(z),
        TRY_CAST(z AS DATE) FROM times""",
    casts_to_instants="""SELECT ts::TIMESTAMPTZ, dt::TIMESTAMPTZ, s::TIMESTAMPTZ, (s || '+02')::TIMESTAMPTZ,
        TRY_CAST(s || '?' AS TIMESTAMPTZ), TIMESTAMPTZ '2026-07-01 12:00:00' FROM times""",
    text_in_utc="SELECT (s || 'Z')::TIMESTAMPTZ FROM times WHERE z >= '2026-03-08T00:00:00Z'",
    asof_over_a_skipped_hour="""SELECT i, since
        FROM (SELECT i, TIMESTAMPTZ '2026-03-08 06:00:00+00' + to_minutes(i * 10) z FROM range(15) r(i))
        ASOF JOIN (VALUES (TIMESTAMP '2026-03-08 02:40:00'), (TIMESTAMP '2026-03-08 03:10:00')) b(since)
        ON z >= since""",
    fields="""SELECT z, hour(z), day(z), minute(z), dayname(z), extract(isodow FROM z), epoch(z), epoch_ms(z),
        last_day(z) FROM times""",
    local_times="SELECT ts, hour(ts), date_trunc('day', ts), ts + INTERVAL 1 DAY, ts::VARCHAR, epoch(ts) FROM times",
    days="SELECT date_trunc('day', z), date_trunc('month', z), count(*) FROM times GROUP BY ALL",
    hours="SELECT z, date_trunc('hour', z) FROM times",
    sums="""SELECT z, z + INTERVAL 1 DAY, z - INTERVAL '1 month 2 hours', z + INTERVAL 24 HOUR, to_days(id) + z
        FROM times""",
    differences="""SELECT date_diff('day', a.z, b.z), date_diff('hour', a.z, b.z), date_diff('minute', a.ts, b.z),
        date_diff('hour', a.ts, b.dt), date_sub('hour', a.z, b.z), date_diff('month', a.z, b.z) FROM times a,
        times b WHERE a.id = 0""",
    text="SELECT strftime(z, '%Y-%m-%d %H:%M %z %Z') FROM times",
    literals="""SELECT id FROM times WHERE z >= '2026-03-08' AND z < DATE '2026-11-01'
        OR z IN ('2026-11-01 08:45:00', '2026-11-01 13:45:00+00')""",
    comparisons="SELECT a.z, b.ts, a.z < b.ts, a.z BETWEEN b.dt AND b.ts FROM times a, times b",
    join="SELECT a.id, b.id FROM times a JOIN times b ON a.z = b.ts",
    subquery="SELECT id FROM times WHERE ts IN (SELECT z FROM times)",
    union="SELECT z FROM times UNION SELECT ts FROM times",
    choices="""SELECT coalesce(nullif(z, z), ts), greatest(z, dt), CASE WHEN id > 5 THEN z ELSE '2026-01-01' END
        FROM times""",
    series="SELECT * FROM generate_series(TIMESTAMPTZ '2026-03-06', TIMESTAMPTZ '2026-03-10', INTERVAL 1 DAY)",
    explicit_zones="SELECT z AT TIME ZONE 'Asia/Tokyo', hour(ts AT TIME ZONE 'UTC'), hour(to_timestamp(id)) FROM times",
    buckets="SELECT time_bucket(INTERVAL 1 DAY, z), time_bucket(INTERVAL 1 DAY, z, 'Asia/Tokyo') FROM times",
    clock="SELECT current_date = now()::DATE, abs(epoch(now()) - epoch(now()::VARCHAR::TIMESTAMPTZ)) < 1",
)
def test_a_query_in_a_zone_is_duckdbs(judge, times, sql, zone):
    judge.duck.execute(f"SET TimeZone = '{zone}'")
    judge.check(sql, time_zone=zone)


def test_a_local_time_in_nanoseconds_is_compared_in_the_zone(judge, times):
    sql = "SELECT count(*) FROM times a, times b WHERE a.z < b.{}"
    fine, coarse = (judge.ask(sql.format(column), time_zone="America/New_York") for column in ["fine", "ts"])
    assert fine == coarse != judge.ask(sql.format("fine"))


def test_the_clock_is_the_zones(judge):
    for zone in ["Pacific/Kiritimati", "Pacific/Pago_Pago"]:
        before = datetime.now(ZoneInfo(zone)).replace(tzinfo=None, microsecond=0)
        [(local, today)] = judge.ask("SELECT now()::TIMESTAMP, current_date", time_zone=zone)
        assert before <= local <= datetime.now(ZoneInfo(zone)).replace(tzinfo=None)
        assert today.date() == local.date()


def test_an_hour_that_the_clock_shows_twice_is_two_hours(judge):
    sql = "SELECT date_trunc('hour', TIMESTAMPTZ '2026-11-01 05:30:00+00' + to_hours(i)) FROM range(2) r(i)"
    assert judge.ask(sql, time_zone="America/New_York") == [(datetime(2026, 11, 1, 5),), (datetime(2026, 11, 1, 6),)]


def test_every_pattern_of_an_offset_is_the_zones(judge):
    sql = """SELECT to_char(z, 'HH24 OF TZH TZM'), date_format(z, 'X XXX Z')
        FROM (SELECT TIMESTAMPTZ '2026-01-01 00:00:00+00' z)"""
    assert judge.ask(sql, time_zone="Asia/Kolkata") == [("05 +05:30 +05 30", "+0530 +05:30 +0530")]


def test_every_client_can_set_the_zone(judge, times):
    sql, cluster = "SELECT max(z)::DATE AS day FROM times WHERE z < '2026-03-08 06:00:00'", judge.cluster
    assert json.loads(cluster.run("sql", "--time-zone", "asia/tokyo", "--format", "jsonl", sql).splitlines()[-1])[
        "rows"
    ] == [{"day": "2026-03-08"}]
    with client.connect(cluster.folder) as db:
        assert db.sql(sql, time_zone="Asia/Tokyo").to_arrow().to_pylist() == [{"day": date(2026, 3, 8)}]
    with judge.postgres() as db:
        db.execute("SET TIME ZONE 'asia/tokyo'")
        assert db.execute(sql).fetchall() == [(date(2026, 3, 8),)]
        for placeholder in ["%t", "%b"]:
            instant = datetime(2026, 3, 7, 11, tzinfo=UTC)
            assert db.execute(f"SELECT hour(z) FROM times WHERE z = {placeholder}", [instant]).fetchall() == [(20,)]


@pytest.mark.parametrize(
    ("sql", "zone", "advice"),
    [
        ("SELECT 1", "Mars/Olympus", "a name such as Asia/Tokyo"),
        ("SELECT 1", "+09:00", "a name such as Asia/Tokyo"),
        ("SELECT [z]::DATE[] FROM times", "Asia/Tokyo", "Cast each one"),
        ("SELECT array_to_string([z], ',') FROM times", "Asia/Tokyo", "Cast each to VARCHAR"),
    ],
)
def test_what_is_refused_comes_with_advice(judge, times, sql, zone, advice):
    assert advice in judge.ask(sql, time_zone=zone)
