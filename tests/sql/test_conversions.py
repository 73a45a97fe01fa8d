"""Casts, common types and functions at their edges. Each query must have DuckDB's answer, or fail if DuckDB's does."""

import json
from decimal import Decimal

import pytest

import firstlight
from support.judge import cases, is_refusal
from support.live_stream import eventually


@cases(
    between="SELECT id FROM t WHERE dt BETWEEN 1 AND 20000",
    in_list="SELECT id FROM t WHERE dt IN (19782, 3)",
    union="SELECT dt FROM t UNION ALL SELECT x FROM t",
    join="SELECT count(*) FROM t JOIN u ON t.dt = u.y",
    join_using="SELECT count(*) FROM t JOIN (SELECT y AS dt FROM u) v USING (dt)",
    subquery="SELECT id FROM t WHERE dt IN (SELECT y FROM u)",
    to_number="SELECT ts::BIGINT FROM t",
    default_of_lag="SELECT lag(dt, 1, 5) OVER (ORDER BY id) FROM t",
    frame_of_times="SELECT count(*) OVER (ORDER BY ts RANGE 29 PRECEDING) FROM t",
    frame_of_days="SELECT id, count(*) OVER (ORDER BY dt RANGE 29 PRECEDING) FROM t",
    time_added="SELECT DATE '2024-01-01' + TIME '01:00:00'",
    days_added="SELECT dt + 1, 1 + dt, dt - k, dt - DATE '2024-01-01' FROM t",
)
def test_a_number_is_not_a_time(judge, sql):
    judge.check(sql)


@cases(
    case="SELECT max(CASE WHEN x > 5 THEN x ELSE '5' END), max(if(x > 5, x, '5')), max(ifnull(x, '5')) FROM t",
    times="SELECT if(x > 5, ts, '9999-12-31'), ifnull(x, '1'), if(x > 5, true, 'f') FROM t",
    word="SELECT CASE WHEN x > 5 THEN x ELSE 'none' END FROM t",
    column="SELECT max(CASE WHEN x > 5 THEN x ELSE s END) FROM t",
    far_time="SELECT id FROM t WHERE ts < '9999-12-31'",
)
def test_a_string_literal_takes_the_type_of_its_peers(judge, sql):
    judge.check(sql)


@cases(
    values="SELECT * FROM (VALUES (0.1, 1), (1e-20, 2), (NULL, 3), (1e30, 4), (2, 5)) v",
    written_cast="SELECT x::VARCHAR FROM (VALUES (1.255e0::DECIMAL(5, 1)), (2.5)) v(x)",
    values_of_lists="SELECT * FROM (VALUES ([0.1]), ([1e-20])) v",
    lists="SELECT [0.0] = [1e-20], [0.1] || [1e-20], CASE WHEN id = 1 THEN [0.1] ELSE [1e-20] END FROM t",
    quantifiers="SELECT 1e-20 > ANY(SELECT 0.0), 0.0 < ALL(SELECT 1e-20)",
    values_of_structs="SELECT s['a'], s['b'] FROM (VALUES ({'a': 0.1, 'b': 1}), ({'a': 1e-20, 'b': 2})) v(s)",
    written_struct="SELECT s['a'] FROM (VALUES ({'a': 1.26e0}::STRUCT(a DECIMAL(2, 1))), ({'a': 2.5})) v(s)",
    structs="SELECT {'a': 0.0} = {'a': 1e-20}, [{'a': [0.0]}] = [{'a': [1e-20]}]",
    union_of_structs="SELECT s['a'] FROM (SELECT {'a': 0.1} s UNION ALL SELECT {'a': 1e-20})",
    unrelated_arguments="SELECT concat(1.10, 5e-1), CAST({'a': 1.10, 'b': 1e0}['a'] AS VARCHAR)",
)
def test_a_float_does_not_become_a_decimal(judge, sql):
    judge.check(sql)


@cases(
    lists="SELECT [1.5, 2.6, NULL]::INT[], [1.5e0, 2.5e0]::INT[], [[x / 4], []]::INT[][] FROM t",
    struct="SELECT ({'a': 2.6}::STRUCT(a INT))['a']",
    default_of_lag="SELECT id, lag(x, 1, 2.6) OVER (ORDER BY id) FROM t",
    float="SELECT TRY_CAST(1e300 * x AS FLOAT), 'inf'::DOUBLE::FLOAT FROM t",
    floats="SELECT [1e300]::FLOAT[]",
    offsets="SELECT z::DATE, z::TIMESTAMP, z::TIMESTAMPTZ, [z]::DATE[] FROM (SELECT dt || ' 23:00:00.5-05' z FROM t)",
    zone_name="SELECT '2024-01-01 23:00:00 Europe/Berlin'::TIMESTAMP",
    implied="SELECT id FROM t WHERE ts IN ('2025-12-31 12:00:00+02') OR dt = '2024-02-29 23:00:00-05'",
    implied_by_nullif="SELECT id, nullif(ts, '2025-12-31 12:00:00+02') FROM t",
    beside_a_zone="SELECT id FROM t WHERE ts::TIMESTAMPTZ IN (TIMESTAMP '2000-01-01', '2025-12-31 14:00:00+02')",
    text_at_a_zone="SELECT '2024-01-01 10:00:00+02' AT TIME ZONE 'Asia/Tokyo'",
    slashes="SELECT TRY_CAST('2004/02/29' AS DATE), TRY_CAST('2024-1-5 1:02:03.5' AS TIMESTAMP)",
    fractions="SELECT epoch(INTERVAL '1.55 months 1 day'), epoch(INTERVAL '-0.05 month'), epoch('0.3 year'::INTERVAL)",
    null_in_a_filter="SELECT count(*) FROM signs WHERE TRY_CAST(i AS TINYINT) IS NOT DISTINCT FROM NULL",
    boolean_in_a_filter="SELECT count(*) FROM signs WHERE i::BOOLEAN < true",
)
def test_casts_have_their_usual_values(judge, sql):
    judge.check(sql)


@cases(
    ids="SELECT count(DISTINCT ifnull((1000000000 + x)::UBIGINT, 0)) FROM t",
    total="SELECT sum(IFNULL((1000000000 + x)::UBIGINT, k)) FROM t",
)
def test_ifnull_keeps_every_digit(judge, sql):
    judge.check(sql)
    assert judge.ask(sql.lower().replace("ifnull", "nvl")) == judge.ask(sql)


def test_ifnull_makes_no_text_of_a_boolean(judge):
    judge.check("SELECT id, ifnull(x > 5, 0) FROM t", may_refuse=True)


@cases(
    compared="SELECT i FROM signs WHERE CAST(i AS DECIMAL(3, 1)) > 2",
    in_list="SELECT i FROM signs WHERE CAST(i AS DECIMAL(3, 1)) IN (5, 6)",
    between="SELECT i FROM signs WHERE CAST(i AS DECIMAL(3, 1)) BETWEEN 1 AND 7",
    subquery="SELECT i FROM (SELECT i, CAST(i AS DECIMAL(3, 1)) d FROM signs) WHERE d > 2",
    fits="SELECT i, CAST(i AS DECIMAL(4, 1)) > 5.5, count(*) FROM signs WHERE i::DECIMAL(4, 1) > 2 GROUP BY ALL",
)
def test_a_compared_value_must_fit_its_cast(judge, sql):
    judge.check(sql)


def test_the_text_of_a_records_time_finds_it_or_is_refused(judge, tmp_path):
    """A record's time is moved to UTC, and SQL would drop the offset from the same text."""
    time = "2024-01-01T23:00:00-05:00"
    (tmp_path / "moved.jsonl").write_text(json.dumps({"ts": time}) + "\n")
    judge.cluster.add_table("moved", tmp_path / "moved.jsonl", schema="ts TIMESTAMP")
    judge.cluster.run("stream", "create", "sent", schema="ts TIMESTAMP", time="ts", lateness="1s", partitions=1)
    judge.cluster.api.json("POST", "/v1/streams/sent/records", json.dumps({"ts": time}).encode())
    found = [f"ts = '{time}'", f"ts IN ('{time}')", f"ts BETWEEN '{time}' AND '{time}'", f"nullif(ts, '{time}') ISNULL"]
    found += [f"ts = greatest(ts - INTERVAL 1 DAY, '{time}')", f"EXISTS (SELECT 1 FROM t WHERE q.ts = '{time}')"]
    found += [f"'{time}' IN (SELECT ts FROM moved)", f"'{time}' >= ALL (SELECT ts FROM moved)"]
    found += [f"ts = (SELECT '{time}')", f"ts IN (SELECT '{time}')", f"ts = trim(' {time}')"]
    eventually(lambda: judge.ask("SELECT count(*) FROM sent") == [(1,)], 60)
    for condition in found:
        for table in ("moved", "sent", "(SELECT max(moved.ts) ts FROM t, moved)"):
            assert judge.ask(f"SELECT count(*) FROM {table} q WHERE {condition}") == [(1,)], (table, condition)
    windows = f"FROM TUMBLE(sent, ts, INTERVAL '1 minute') WHERE ts > '{time}' GROUP BY window_start"
    assert "1704168000000000" in judge.cluster.run("explain", f"SELECT count(*) {windows}")
    # A Parquet file's times, and text that is cast, were never moved.
    assert judge.ask("SELECT id FROM t, moved WHERE t.ts = '2024-01-31 00:00:00-05:00'") == [(2,)]
    assert judge.ask(f"SELECT count(*) FROM moved WHERE '{time}'::TIMESTAMP = '{time}'") == [(1,)]
    both = "(SELECT ts FROM t UNION ALL SELECT ts FROM moved)"
    assert "Write TIMESTAMPTZ" in judge.ask(f"SELECT count(*) FROM {both} WHERE ts = '{time}'")
    for same in (f"TIMESTAMPTZ '{time}'", "'2024-01-02T04:00:00Z'", "'2024-01-02 04:00:00+00'", "'2024-01-02 04:00'"):
        assert judge.ask(f"SELECT count(*) FROM moved WHERE ts = {same}") == [(1,)]
    judge.cluster.run("stream", "drop", "sent")


def test_a_records_date_is_the_day_that_is_written(judge, tmp_path):
    (tmp_path / "days.jsonl").write_text('{"dt": "2024-01-01T23:00:00-05:00"}\n{"dt": "2024-01-01"}\n')
    judge.cluster.add_table("days", tmp_path / "days.jsonl", schema="dt DATE")
    assert judge.ask("SELECT count(*) FROM days WHERE dt = DATE '2024-01-01'") == [(2,)]


@cases(
    parts="""SELECT extract(day FROM d), extract(hour FROM d), extract(minute FROM d), extract(second FROM d),
        extract(microsecond FROM d), extract(year FROM d)
        FROM (SELECT ts - TIMESTAMP '2024-01-01 01:02:03.5' d FROM t)""",
    epoch="SELECT epoch(INTERVAL '-25 months 1 day'), extract(epoch FROM INTERVAL '11 months')",
    buckets="""SELECT time_bucket(w, ts), time_bucket(w, TIMESTAMP '9999-12-31'), time_bucket(w, ts::TIMESTAMPTZ)
        FROM t, (VALUES (INTERVAL '1 yr'), (INTERVAL '5 months'), (INTERVAL '14 days'), (INTERVAL '5 hours')) v(w)""",
    differences="SELECT date_diff('hour', TIMESTAMP '1969-12-31 22:59:59.5', ts), date_diff('day', dt, ts) FROM t",
    series="""SELECT generate_series(TIMESTAMP '2260-01-31', TIMESTAMP '2264-01-01', INTERVAL '13 months'),
        range(DATE '2024-01-04', DATE '2024-01-01', INTERVAL '-1 day -12 hours')""",
    zones="""SELECT z AT TIME ZONE 'Europe/Berlin', z::TIMESTAMPTZ AT TIME ZONE 'Australia/Sydney' FROM
        (SELECT local::TIMESTAMP z FROM (VALUES ('2024-03-31 02:30:00'), ('2024-10-27 02:30:00'),
        ('2124-03-26 03:30:00'), ('2124-03-25 03:30:00'), ('9999-12-31 00:00:00')) v(local))""",
)
def test_functions_of_times_have_their_usual_values(judge, sql):
    judge.check(sql)


@cases(
    replacements=r"""SELECT regexp_replace('ab', '(a)', r), regexp_replace('ab', '(a)', 'US$\1')
        FROM (VALUES ('$1'), ('$$'), ('\10'), ('\\1'), ('\\\1'), ('\0\0'), (NULL)) v(r)""",
    isnull="SELECT x + 1 ISNULL, k AS isnull FROM t WHERE k ISNULL OR k = 2",
    offsets="SELECT id, lead(x, NULL::INT, 3) OVER (ORDER BY id), lag(x, nullif(2, 1), 3) OVER (ORDER BY id) FROM t",
    sorted_list="SELECT list_sort([2, NULL, x]), list_sort([2, NULL, x], 'DESC') FROM t",
    no_list="SELECT id, list_has_any(CASE WHEN id > 1 THEN [x] END, [k]) FROM t",
    no_list_and_no_item="SELECT id, list_has_any(CASE WHEN id > 1 THEN [x] END, [NULL]) FROM t",
    any_item="SELECT list_has_any([1, x], [k, NULL]) FROM t",
)
def test_other_functions_have_their_usual_values(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("order", ["DESC", "NULLS FIRST", "ASC", "DESC NULLS FIRST"])
def test_a_null_inside_a_list_sorts_as_the_greatest_item(judge, order):
    lists = "(SELECT CASE WHEN id <> 1 THEN [x, id] END AS l FROM t)"
    judge.check(f"SELECT l, rank() OVER (ORDER BY l {order}) FROM {lists} ORDER BY l {order}", ordered=True)


@cases(
    negation="SELECT -x FROM (SELECT -9223372036854775808 x)",
    filter="SELECT id FROM (SELECT id, 9223372036854775807 x FROM t) WHERE x + 1 < 0",
    case="SELECT CASE WHEN true THEN 9223372036854775807 ELSE id END + 1 FROM t",
    inside_a_call="SELECT abs(x * 2) + id FROM (SELECT id, 9223372036854775807 x FROM t)",
    running_sum="SELECT sum(repeat('9', 38)::DECIMAL(38, 0)) OVER (ORDER BY id) FROM t",
    sum_that_fits="SELECT sum(x::DECIMAL(38, 2)) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t",
)
def test_arithmetic_does_not_wrap(judge, sql):
    judge.check(sql)


def test_a_window_over_lengths_of_time_does_not_wrap(judge):
    """Two centuries fit in 64 bits of nanoseconds, and four do not."""
    lengths = "(SELECT '2200-01-01'::TIMESTAMP(9) - '2000-01-01'::TIMESTAMP(9) d, id FROM t)"
    assert is_refusal(judge.ask(f"SELECT sum(d) OVER (ORDER BY id) FROM {lengths}"))
    sql = f"SELECT epoch(avg(d) OVER (ORDER BY id)), epoch(sum(d) OVER (ORDER BY id ROWS CURRENT ROW)) FROM {lengths}"
    assert set(judge.ask(sql)) == {(73049 * 86400,) * 2}


@cases(
    join="SELECT count(*) FROM zeros a JOIN zeros b ON [a.f] = [b.f]",
    subquery="SELECT id FROM zeros WHERE [f] IN (SELECT [0e0])",
    distinct="SELECT count(*) FROM (SELECT DISTINCT {'a': [f]} FROM zeros)",
    functions="""SELECT list_contains([n], 'nan'::DOUBLE), list_max([1e0, n]), list_sort([n, 1e0]), [1e0] < [n]
        FROM (SELECT f / f n FROM zeros)""",
    signs="""SELECT id, 1 / f, 1 / l[1]
        FROM (SELECT id, f, [f] l, row_number() OVER (ORDER BY [f], id) n FROM zeros) WHERE n < 9""",
    text="SELECT f::VARCHAR FROM (SELECT f, id FROM zeros ORDER BY id LIMIT 1)",
)
@pytest.mark.parametrize("options", [{}, {"small_rows": 1}], ids=["one_stage", "stages"])
def test_floats_inside_lists_compare_as_floats(judge, sql, options):
    judge.check(sql, **options)


def test_python_reads_a_sum_of_39_digits(monkeypatch):
    monkeypatch.delenv("FIRSTLIGHT_CLUSTER", raising=False)
    with firstlight.connect() as db:
        sql = "SELECT x + x AS total FROM (SELECT repeat('6', 38)::DECIMAL(38, 0) AS x)"
        assert db.sql(sql).exact().rows == [{"total": Decimal(2 * int("6" * 38))}]


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param("SELECT count(*) FROM one_record WHERE date_diff('hour', ts, '{}') = 0", id="to"),
        pytest.param("SELECT count(*) FROM one_record WHERE date_diff('day', '{}', ts) = 0", id="from"),
        pytest.param("SELECT count(*) FROM one_record WHERE date_diff('hour', ts::TIMESTAMPTZ, '{}') = 0", id="zoned"),
        pytest.param("SELECT date_diff('hour', ts, '{}') + 1 FROM one_record", id="selected"),
        pytest.param("SELECT max(date_diff('hour', ('{}'), ts)) + 1 FROM one_record", id="in_parentheses"),
        pytest.param("SELECT date_diff('hour', ts, trim('{}')) + 1 FROM one_record", id="computed"),
        pytest.param("SELECT count(*) FROM (SELECT ts FROM one_record UNION SELECT '{}')", id="union"),
        pytest.param(
            "SELECT count(*) FROM (SELECT '{0}' UNION SELECT ts FROM one_record UNION SELECT '{0}')", id="unions"
        ),
        pytest.param("SELECT count(*) FROM (SELECT ts FROM one_record INTERSECT SELECT '{}')", id="intersect"),
        pytest.param("SELECT count(*) FROM one_record JOIN (SELECT '{}' AS ts) USING (ts)", id="using"),
        pytest.param("SELECT count(*) FROM one_record WHERE trim('{}') IN (SELECT ts FROM one_record)", id="in"),
        pytest.param("SELECT count(*) FROM one_record WHERE ts <= ALL (['{}', '2025-01-01'])", id="all"),
        pytest.param("SELECT count(*) FROM one_record WHERE {{'at': ts}} = {{'at': '{}'}}", id="struct"),
        pytest.param("SELECT CASE ts WHEN trim('{}') THEN 1 END FROM one_record", id="case"),
        pytest.param("SELECT (coalesce(nullif(ts, ts), '{}') = ts)::INT FROM one_record", id="coalesce"),
        pytest.param("SELECT (lag(ts, 1, '{}') OVER (ORDER BY ts) = ts)::INT FROM one_record", id="lag"),
        pytest.param("SELECT count(*) FROM one_record WHERE ts = '2024-1-1 23:00:00-05:00'", id="unpadded"),
    ],
)
@pytest.mark.parametrize("schema", [None, "ts TIMESTAMP"], ids=["inferred", "declared"])
def test_the_text_of_a_records_time_is_that_time_outside_comparisons(judge, tmp_path, sql, schema):
    time = "2024-01-01T23:00:00-05:00"
    (tmp_path / "one.jsonl").write_text(json.dumps({"ts": time}) + "\n")
    judge.cluster.add_table("one_record", tmp_path / "one.jsonl", schema=schema)
    assert judge.ask(sql.format(time)) == [(1,)]


def test_computed_text_with_an_offset_is_refused_beside_both_kinds_of_time(judge, tmp_path):
    (tmp_path / "one.jsonl").write_text('{"ts": "2024-01-01T23:00:00-05:00"}\n')
    judge.cluster.add_table("one_record", tmp_path / "one.jsonl", schema="ts TIMESTAMP")
    sql = "SELECT count(*) FROM (SELECT ts FROM t UNION ALL SELECT ts FROM one_record) WHERE ts = (SELECT '{}')"
    assert "Write TIMESTAMPTZ" in judge.ask(sql.format("2024-01-01T23:00:00-05:00"))
    assert judge.ask(sql.format("2024-01-02T04:00:00Z")) == [(1,)]


@cases(
    time="SELECT coalesce(ts, '2024-01-01') FROM t",
    date="SELECT coalesce(dt, '9999-12-31'), ifnull(dt, '2024-01-01'), coalesce(dt, ts, '2020-01-01 01:00:00') FROM t",
    boolean="SELECT coalesce(x > 5, 'false') FROM t",
    key="SELECT year(coalesce(dt, '2024-01-01')), count(*) FROM t GROUP BY 1",
    aggregates="SELECT coalesce(max(ts), '2024-01-01'), min(coalesce(dt, '1970-01-01')) FROM t",
    column="SELECT coalesce(ts, s) FROM t",
    malformed="SELECT coalesce(ts, 'never') FROM t",
)
def test_coalesce_takes_text_for_a_time_in_a_select_list(judge, sql):
    judge.check(sql)


@cases(
    date="SELECT date_diff('hour', dt, '2024-01-02 05:00:00'), date_diff('minute', '2024-01-02 05:00:00', dt) FROM t",
    time="SELECT date_diff('hour', ts, '2024-01-02 05:00:00'), date_diff('month', '2020-05-05', ts) FROM t",
    zoned="SELECT date_diff('hour', ts::TIMESTAMPTZ, '2024-01-02 05:00:00+02:00') FROM t",
    units="""SELECT date_diff('week', ts, '2024-01-04'), date_diff('quarter', dt, '2024-04-01'),
        date_diff('millisecond', '1960-01-01 00:00:01.0129', ts) FROM t""",
)
def test_date_diff_reads_text_as_the_other_time_s_type(judge, sql):
    judge.check(sql)


def test_a_far_date_is_united_and_matched_with_timestamps(judge):
    judge.check("SELECT ts FROM t UNION SELECT DATE '9999-12-31'")
    judge.check("SELECT id FROM t WHERE ts NOT IN (SELECT DATE '9999-12-31')")


def test_a_far_date_is_compared_with_now(judge):
    ends = "SELECT id, CASE WHEN id > 4 THEN DATE '9999-12-31' ELSE DATE '2000-01-01' END AS valid_to FROM t"
    judge.check(f"SELECT id FROM ({ends}) WHERE valid_to > now()")
