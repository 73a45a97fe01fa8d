"""DuckDB's functions of JSON, text and times that DataFusion lacks."""

from collections import Counter
from datetime import datetime

import pytest

from support.judge import cases

DOCUMENTS = [
    r'{"a": {"b": [1, 2.50, 1e2, "\u00e9\n\/"]}, "a b": null, "k": "x\"y", "k": 2}',
    '[true, {"a": -0}, [], 123456789012345678901234567890, 1e21, 1e-7, -7]',
    ' "text" ',
    "null",
]
PATHS = [
    "a",
    "a b",
    "k",
    "0",
    "$",
    "$.a.b[3]",
    "$.a.b[#-2]",
    '$."a b"',
    "$[1].a",
    "$[9]",
    "$[-1]",
    "/a/b/1",
    "/4",
    "/5",
]


def rows(name: str, texts: list[str]) -> str:
    return (
        f"(VALUES {', '.join(f'({text!r})'.replace(chr(92) * 2, chr(92)) for text in texts)}, (NULL)) {name}s({name})"
    )


BOTH = f"{rows('j', DOCUMENTS)}, {rows('p', PATHS)}"


@cases(
    extract=f"SELECT j, p, json_extract(j, p), json_extract_string(j, p), j -> p, j ->> p FROM {BOTH}",
    inspect=f"SELECT j, p, json_type(j, p), json_exists(j, p), json_keys(j, p), json_array_length(j, p) FROM {BOTH}",
    value=f"SELECT j, p, json_value(j, p) FROM {BOTH}",
    whole=f"SELECT json_type(j), json_keys(j), json_array_length(j), json(j), j::JSON FROM {rows('j', DOCUMENTS)}",
    indexes=f"SELECT j -> 1, j ->> -1, j -> 'a' -> 'b' ->> 0, j ->> NULL FROM {rows('j', DOCUMENTS)}",
    precedence=f"""SELECT j ->> 'k' || '!', (j -> 'a' -> 'b' ->> 1)::DOUBLE + 1 FROM {rows("j", DOCUMENTS)}
        WHERE j ->> 'k' <> ''""",
    validity="SELECT s, json_valid(s), TRY_CAST(s AS JSON) FROM t",
    cast_of_a_member="""SELECT TRY_CAST(j -> 'a' AS INT), (j -> 'b')::DATE, (j -> 'c')::INT, (j -> 'a')::VARCHAR
        FROM (SELECT '{"a": "5", "b": "2024-01-01", "c": null}' j)""",
    not_json="SELECT s ->> 'a' FROM t",
    cast_of_no_json="SELECT s::JSON FROM t",
    extract_a_match=r"""SELECT regexp_extract(s, '\d'), regexp_extract(s, '(a)(x)?', 2), regexp_extract(s, 'a', 3),
        regexp_extract(s, 'a.?', 0, 'i'), regexp_extract('a_b10', s) FROM t""",
    all_matches=r"""SELECT regexp_extract_all(s, '\w'), regexp_extract_all(s, '(a)|b', 1),
        regexp_full_match(s, 'a|a.b'),
        regexp_split_to_array(s, '[_x0]'), regexp_split_to_array(s, '') FROM t""",
    bad_pattern="SELECT regexp_full_match(s, 'a)(b') FROM t",
    printf="""SELECT printf('%5s|%-4d|%06.2f|%x|%e|%g|%%|%,d|%s|%s', s, x, x / 8, id, id * 1.5, id / 10, id * 123456,
        dt, k > 1),
        printf('%03d', id, s), printf('plain') FROM t""",
    printf_of_wide_letters="SELECT printf('%.1s|%5s|%-4.2s|%9s', 'éa', 'é', 'é' || s, k > 1) FROM t",
    printf_of_another_type="SELECT printf('%d', s) FROM t",
    printf_of_too_few="SELECT printf('%d %d', id) FROM t",
    like_escape=r"SELECT s LIKE 'a!_%' ESCAPE '!', 'a\!' LIKE 'a\!!' ESCAPE '!', s NOT ILIKE '#A_b' ESCAPE '#' FROM t",
    texts="SELECT len(s), len([k, x]), strlen(s || 'é'), string_split(s, '_'), split(s, 'x') FROM t",
    date_add="""SELECT date_add(dt, k), date_add(ts, INTERVAL 1 MONTH), last_day(dt), last_day(ts),
        weekofyear(dt) FROM t""",
    date_sub="""SELECT date_sub('month', a.dt, b.dt), date_sub('year', a.ts, b.ts), date_sub('hour', a.ts, b.dt),
        date_sub('quarter', a.ts, b.ts), date_sub('week', a.dt, b.ts) FROM t a, t b""",
    intervals="""SELECT ts + x * INTERVAL 1 DAY, ts - 0 * INTERVAL 1 DAY, ts + INTERVAL (x) MONTH,
        ts - INTERVAL (x / 4) SECOND, dt + to_hours(k),
        ts + INTERVAL (x / 4) HOUR, ts + to_milliseconds(id), dt + INTERVAL (k) QUARTER FROM t""",
    epochs="""SELECT epoch_ms(ts), epoch_us(dt), epoch_ms(x * 1001), epoch_ms(ts - dt::TIMESTAMP), make_timestamp(id),
        epoch_ms(TIMESTAMP '1969-12-31 23:59:59.9995'), make_timestamp(2024, k, id, 1, 2, 3.5) FROM t""",
    strptime="""SELECT strptime(strftime(ts, '%d/%b/%Y %I:%M:%S %p'), '%d/%b/%Y %I:%M:%S %p'), try_strptime(s, '%H'),
        strptime('2026-1-2 3 +0230', '%Y-%m-%d %H %z'), strptime('10:05:01.5', '%H:%M:%S.%f'), strptime('68', '%y'),
        strptime('69', '%y'), strptime('2024 060', '%Y %j'), strptime('20240229', '%Y%m%d') FROM t""",
    strptime_of_no_time="SELECT strptime(s, '%Y-%m') FROM t",
    shifts="""SELECT time_bucket(INTERVAL 8 HOUR, ts, INTERVAL 6 HOUR),
        time_bucket(INTERVAL 1 WEEK, ts, TIMESTAMP '2024-01-07'),
        time_bucket(INTERVAL 3 MONTH, ts, TIMESTAMP '2020-02-15 06:00:00'),
        time_bucket(INTERVAL 1 DAY, ts::TIMESTAMPTZ, 'Europe/Berlin'),
        time_bucket(INTERVAL 8 HOUR, ts::TIMESTAMPTZ, 'America/New_York') FROM t""",
    zone_of_each_row=f"""SELECT ts AT TIME ZONE z, ts::TIMESTAMPTZ AT TIME ZONE z, timezone(z, ts), dt AT TIME ZONE z
        FROM t, {rows("z", ["Europe/Berlin", "asia/KOLKATA", "UTC"])}""",
    zone_in_lower_case="SELECT hour(ts::TIMESTAMPTZ AT TIME ZONE 'europe/berlin') FROM t",
    no_zone="SELECT ts AT TIME ZONE s FROM t",
)
def test_a_function_is_duckdbs(judge, sql):
    judge.check(sql)


@cases(
    ends_of_a_day="""SELECT make_timestamp(2024, 1, 1, 24, 0, 0), make_timestamp(2024, 1, 1, 23, 59, 60),
        make_timestamp(2024, 1, 1, 25, NULL, 0)""",
    minute_of_60="SELECT make_timestamp(2024, 1, 1, 1, 60, 0)",
    negative_second="SELECT make_timestamp(2024, 1, 1, 1, 1, -0.5)",
    hour_past_midnight="SELECT make_timestamp(2024, 1, 1, 25, 0, 0)",
    leap_second="SELECT try_strptime('23:59:60', '%H:%M:%S')",
    empty_match_after_a_match="SELECT regexp_extract_all('aab', 'a*')",
    empty_matches=r"""SELECT regexp_extract_all(s || 'éaé', 'a*'), regexp_extract_all(s, 'a|\b'),
        regexp_extract_all(s, '') FROM t""",
)
def test_a_rare_value_is_duckdbs(judge, sql):
    judge.check(sql)


def test_a_buckets_offset_ignores_a_change_of_the_clock(judge):
    sql = """SELECT i, time_bucket(INTERVAL 1 WEEK, TIMESTAMPTZ '2026-03-07 00:30:00+00' + to_hours(i), INTERVAL 6 DAY)
        FROM range(240) r(i)"""
    judge.duck.execute("SET TimeZone = 'America/New_York'")
    try:
        judge.check(sql, time_zone="America/New_York")
    finally:
        judge.duck.execute("SET TimeZone = 'UTC'")


def test_where_duckdb_and_postgresql_differ_a_rare_value_is_postgresqls(judge):
    sql = """SELECT '{"a": 1, "ab": 2}' -> 'a' || 'b', regexp_split_to_array('baac', 'a*'), regr_slope(x, id) OVER ()
        FROM t WHERE id = 1"""
    assert judge.ask(sql) == [("1b", ("b", "c"), None)]


MEMBERS = """(SELECT id, k, j -> 'a' AS a, (j -> 'a')::VARCHAR AS quoted, '"6"' AS plain
    FROM (SELECT id, k, CASE WHEN x > 0 THEN '{"a": "' || x || '"}' ELSE '{"a": null}' END j FROM t)) m"""
PAIRED = f"(SELECT *, {{'x': a, 'y': plain}} AS pair FROM {MEMBERS}) p"
CARRIED = [
    "a",
    "coalesce(a, '7')",
    "CASE WHEN k > 1 THEN a END",
    "nullif(a, 'null')",
    "greatest(a, a)",
    "[a][1]",
    "unnest([a])",
    "pair.x",
    "pair.y",
    "(SELECT a)",
    "lag(a) OVER (ORDER BY id)",
    "arg_max(a, id) OVER (PARTITION BY k)",
    "plain::JSON",
    "TRY_CAST(plain AS JSON)",
    "json(plain)",
    "plain",
    "quoted",
    "a || ''",
]


@cases(
    **{f"of {value}": f"SELECT id, TRY_CAST({value} AS INT) FROM {PAIRED}" for value in CARRIED},
    strict=f"SELECT a::INT, a::DOUBLE, a::DECIMAL(5, 1), a::VARCHAR FROM {MEMBERS} WHERE a::INT IS DISTINCT FROM 7",
    alias="""SELECT '{"a": "2024-01-31"}' -> 'a' AS a, TRY_CAST(a AS DATE)""",
    key=f"WITH w AS (FROM {MEMBERS}) SELECT TRY_CAST(a AS INT), sum(TRY_CAST(a AS INT)) FROM w GROUP BY 1",
    aggregates=f"""SELECT TRY_CAST(min(a) AS INT), TRY_CAST(arg_min(a, id) AS INT), TRY_CAST(min(plain) AS INT),
        TRY_CAST(list(a ORDER BY id)[1] AS INT), count(a)::INT FROM {MEMBERS} GROUP BY k""",
    union=f"SELECT TRY_CAST(a AS INT) FROM (SELECT plain AS a FROM {MEMBERS} UNION ALL SELECT a FROM {MEMBERS})",
    join=f"SELECT u.id, TRY_CAST(a AS INT), TRY_CAST(plain AS INT) FROM u JOIN {MEMBERS} ON TRY_CAST(a AS INT) = y",
    outer_column=f"SELECT id FROM {MEMBERS} WHERE EXISTS (FROM u WHERE y = TRY_CAST(m.a AS INT))",
    unpivoted=f"SELECT TRY_CAST(v AS INT) FROM {MEMBERS} UNPIVOT (v FOR n IN (a))",
    no_json="""SELECT TRY_CAST('"' || s || '"' AS INT), TRY_CAST(s AS INT) FROM t""",
)
def test_a_cast_drops_the_quotes_of_json_and_of_no_other_text(judge, sql):
    judge.check(sql)


READINGS = {
    "%H %p": ["1 PM", "12 am", "12 PM", "0 PM", "13 PM"],
    "%I": ["12", "3", "0"],
    "%a %Y-%m-%d": ["Mon 2024-01-02", "tue  2024-1-2 ", "Tuesday 2024-01-02", "Mon 2023-02-29", "Mon2024-01-02"],
    "%A %B": ["Friday March", "Fri March", "Friday Mar", "Friday Marché"],
    "%S,%f": ["1,5", "1,123456", "1,1234567", "1,", "1"],
    "%S.%g": ["1.05", "1.1234", "1"],
    "%f%S": ["12345601"],
    "%Y %j": ["2024 60", "2023 366", "2023 367", "12345 1", "-5 1"],
    "%Y %j %m": ["2024 60 3"],
    "%d %d": ["1 2", "12"],
    "%c": [" 2024-01-02 03:04:05", "2024-01-02 24:00:00", ""],
    "%H %z": ["1 +02", "1 -0230", "1 +02:30", "1 +01:30:10", "1 +2", "1 +02:", "1 Z"],
}


@pytest.mark.parametrize("pattern", READINGS)
def test_strptime_reads_just_what_duckdb_reads(judge, pattern):
    judge.check(f"SELECT s, try_strptime(s, '{pattern}') FROM {rows('s', READINGS[pattern])}")


@pytest.mark.parametrize("function", ["date_diff", "datediff", "date_sub"])
@cases(
    column="SELECT {call} FROM (SELECT 'year' AS day, dt FROM t)",
    alias="SELECT 'year' AS day, {call} FROM t",
    outer_column="SELECT (SELECT max({call}) FROM t) FROM (SELECT 'year' AS day)",
    two_columns="SELECT {call} FROM t, (SELECT 'year' AS day) a, (SELECT 'month' AS day) b",
)
def test_a_unit_that_could_be_a_column_of_units_needs_quotes(judge, function, sql):
    assert "Put it in quotes" in judge.ask(sql.format(call=f"{function}(day, DATE '2020-01-01', dt)"))


@pytest.mark.parametrize("function", ["date_diff", "date_sub"])
@cases(
    no_column="SELECT {call} FROM t",
    date_column="SELECT {call} FROM (SELECT dt AS day, dt FROM t) WHERE {call} > 0",
    ungrouped_column="SELECT {call}, count(*) FROM (SELECT k AS day, dt FROM t) GROUP BY 1 HAVING {call} > 0",
    own_alias="SELECT {call} AS day FROM t ORDER BY {call}",
    merged_column="SELECT {call} FROM (SELECT k AS day, dt FROM t) a JOIN (SELECT k AS day FROM u) b USING (day)",
    in_a_join="SELECT t.id, u.id FROM t JOIN u ON {call} > y",
    out_of_scope="SELECT n, 'year' AS day FROM (SELECT {call} n FROM t)",
)
def test_any_other_unit_needs_no_quotes(judge, function, sql):
    bare, quoted = (judge.ask(sql.format(call=f"{function}({it}, DATE '2020-01-01', dt)")) for it in ("DAY", "'day'"))
    assert isinstance(bare, list), bare
    assert Counter(bare) == Counter(quoted)


def test_the_spellings_of_trino_spark_and_mysql_are_understood(judge):
    sql = """SELECT date_add('hour', 2, ts), dateadd(day, -1, dt), date_sub(dt, 31), add_months(dt, 1),
        datediff(dt, DATE '2024-01-01'), timestampdiff(month, dt, DATE '2024-03-30'),
        datediff(year, dt, DATE '2025-01-01'),
        get_json_object('{"a": [1]}', '$.a'), json_extract_scalar('{"a": [1]}', '$.a'), size([1]) FROM t WHERE id = 2"""
    days = [datetime(2024, 1, 31, 2), datetime(2024, 1, 30), datetime(2023, 12, 31), datetime(2024, 2, 29)]
    assert judge.ask(sql) == [(*days, 30, 1, 1, "[1]", None, 1)]


def test_json_may_be_nested_to_any_depth(judge):
    assert judge.ask("SELECT len((repeat('[', 50000) || repeat(' ]', 50000)) -> 0) FROM t WHERE id = 1") == [(99_998,)]


@pytest.mark.parametrize(
    ("sql", "advice"),
    [
        ("SELECT '[1]' ->> '$[*]'", "json_array_length"),
        ("SELECT s ->> 'a' FROM t", "TRY_CAST(x AS JSON)"),
        ("SELECT TRY_CAST([s -> 'a'] AS INT[]) FROM t", "->> in place of ->"),
        ("SELECT id ->> 'a' FROM t", "takes JSON as text"),
        ("SELECT printf('%999999999d', id) FROM t", "4 KiB"),
        ("SELECT printf('%99999999999s', s) FROM t", "4 KiB"),
        ("SELECT try_strptime(s, '%j %j') FROM t", "%j only once"),
        ("SELECT strptime(s, '%Q') FROM t", "%Q is not supported"),
        ("SELECT ts AT TIME ZONE ('Mars/' || s) FROM t", "not a time zone"),
    ],
)
def test_what_is_refused_comes_with_advice(judge, sql, advice):
    assert advice in judge.ask(sql)
