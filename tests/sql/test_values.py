"""Conversions, functions, parameters and arithmetic give the values that DuckDB and PostgreSQL agree on."""

from contextlib import suppress
from datetime import datetime, timedelta

import psycopg
import pytest

from support.judge import cases


@cases(
    unquoted_date="SELECT id FROM t WHERE dt > 2024-01-01",
    number_as_date="SELECT id FROM t WHERE dt > 20240101",
    number_as_time="SELECT 1700000000::TIMESTAMP",
    case_as_text="SELECT max(CASE WHEN x > 5 THEN x ELSE '5' END) FROM t",
    values_as_decimal="SELECT * FROM (VALUES (0.1), (1e-20)) v",
    list_cast="SELECT [1.5, 2.6]::INT[]",
    too_large_for_float="SELECT 1e300::FLOAT",
    offset_in_date="SELECT '2024-01-01 23:00:00-05'::DATE",
    offset_in_timestamp="SELECT id FROM t WHERE ts = '2025-12-31 12:00:00+02'",
)
def test_conversions_do_not_change_a_value_silently(judge, sql):
    """On each of these PostgreSQL and DuckDB agree with each other, on an answer or on an error."""
    judge.check(sql, may_refuse=True)


@cases(
    minute="SELECT extract(minute FROM TIMESTAMP '2026-01-03 05:30:10' - TIMESTAMP '2026-01-01')",
    long_difference="SELECT extract(second FROM TIMESTAMP '2126-01-01' - TIMESTAMP '2026-01-01') IS NULL",
    dollar="SELECT regexp_replace('price', 'price', '$5')",
    dollar_and_group=r"SELECT regexp_replace('cost 5', '(\d)', 'US$\1')",
    isnull="SELECT x ISNULL FROM t",
    null_offset="SELECT id, lag(x, NULL) OVER (ORDER BY id) FROM t",
    year_in_seconds="SELECT epoch(INTERVAL '1 year')",
    part_of_a_month="SELECT epoch(INTERVAL '0.05 month')",
    last_microsecond="SELECT date_diff('day', TIMESTAMP '9999-12-31', TIMESTAMP '9999-12-31 23:59:59.999999')",
    far_series="SELECT generate_series(TIMESTAMP '2260-01-01', TIMESTAMP '2264-01-01', INTERVAL '1 year')",
    far_summer="SELECT TIMESTAMP '2124-07-01 02:30:00' AT TIME ZONE 'Europe/Berlin'",
    bucket_by_alias="SELECT INTERVAL '1 month' AS width, time_bucket(width, ts) FROM t WHERE id = 1",
    null_in_lists="SELECT list_has_any([1, NULL], [2, NULL])",
)
def test_functions_give_their_usual_values(judge, sql):
    """None of these may give a wrong value, or NULL."""
    judge.check(sql, may_refuse=True)


@cases(
    subquery="SELECT x * 2 FROM (SELECT 9223372036854775807 x)",
    coalesce="SELECT coalesce(9223372036854775807, id) + 1 FROM t",
    window="SELECT sum(repeat('9', 38)::DECIMAL(38, 0)) OVER () FROM t WHERE id < 3",
)
def test_overflow_is_an_error(judge, sql):
    """The guide promises that integer overflow is an error. None may wrap around to a negative one. The true sum of
    the decimals, which has 39 digits, is right too."""
    if "OVER" not in sql or judge.ask(sql) != [(2 * int("9" * 38),)] * 2:
        judge.check(sql)


@cases(
    pruned="SELECT count(*) FROM signs WHERE i::BOOLEAN IS FALSE",
    try_cast="SELECT count(*) FROM signs WHERE TRY_CAST(i AS DECIMAL(3, 1)) > 2",
)
def test_a_cast_in_a_filter_is_honoured(judge, sql):
    """A block from -170 to 170 holds zeros and must be read, and a TRY_CAST that gives NULL must stay in the plan."""
    judge.check(sql)


@cases(
    list_key="SELECT count(*) FROM (SELECT [f] FROM zeros GROUP BY 1)",
    row_key="SELECT count(DISTINCT (f, 1)) FROM zeros",
    nan_in_list="SELECT ['nan'::DOUBLE] = [0e0 / 0e0]",
    lost_sign="SELECT 1 / f FROM (SELECT f, row_number() OVER (ORDER BY id) n FROM zeros) WHERE n = 1",
)
def test_zeros_and_nans_keep_their_meaning(judge, sql):
    """Inside a list or a row too, -0.0 and 0.0 are one group and NaN is NaN. And a stored -0.0 keeps its sign on its
    way to a window."""
    judge.check(sql, may_refuse=True)


@pytest.mark.parametrize(
    ("sql", "parameter", "wanted"),
    [
        ("SELECT id FROM t WHERE x > ANY(%s) ORDER BY id", "{8,100}", [(1,), (2,)]),
        ("SELECT id FROM t WHERE x > ALL(%s) ORDER BY id", "{8,10}", [(2,)]),
        ("SELECT max(CASE WHEN x > 5 THEN x ELSE %s END) FROM t", "5", [(20,)]),
        ("SELECT %s::numeric > 0", "0.0000000000004", [(True,)]),
        ("SELECT id FROM t WHERE s LIKE %s", r"a\_b", [(1,)]),
    ],
    ids=["any", "all", "case", "numeric", "like"],
)
def test_postgres_parameter_keeps_its_meaning(judge, sql, parameter, wanted):
    """A parameter of no stated type is a number among numbers, a `numeric` keeps its digits, and a backslash escapes in
    a LIKE pattern. `wanted` is PostgreSQL's answer."""
    with (
        judge.postgres() as connection,
        suppress(psycopg.ProgrammingError, psycopg.NotSupportedError, psycopg.DataError),
    ):
        assert connection.execute(sql, [parameter]).fetchall() == wanted


def test_time_bucket_of_a_parameter_starts_weeks_on_monday(judge):
    """An interval parameter is spelt "0 months 7 days", which must not be taken for a width in months."""
    with judge.postgres() as connection:
        sql = "SELECT time_bucket(%s, ts), time_bucket(INTERVAL '7 days', ts) FROM t WHERE id = 1"
        monday = datetime(2024, 2, 26)
        assert connection.execute(sql, [timedelta(days=7)]).fetchall() == [(monday, monday)]


@cases(
    quoted_date="SELECT id FROM t WHERE dt > '2024-01-01' ORDER BY id",
    plain_overflow="SELECT 9223372036854775807 * 2",
    equals_false="SELECT count(*) FROM signs WHERE i::BOOLEAN = false",
    plain_zeros="SELECT count(DISTINCT f) FROM zeros",
)
def test_control(judge, sql):
    """The same checks pass on the nearest queries that lack the trigger."""
    for _ in range(5):
        judge.check(sql, ordered="ORDER BY" in sql, reducers=3)


@cases(
    single_precision="SELECT id, sqrt(id::FLOAT), ln(id::FLOAT), exp((id * 20)::FLOAT), sin(id::FLOAT) FROM t",
    truncated="SELECT id, trunc(9007199254740992 + id), trunc(9007199254740992 + id * 11, -1) FROM t",
    huge="SELECT id, trunc(id * -1e307, 2), trunc(x / 3, 1), trunc(x / 3, 400) FROM t",
    lengths="SELECT id, array_length([k]) - array_length([k, x]) FROM t",
)
def test_a_function_computes_in_a_type_that_holds_its_result(judge, sql):
    judge.check(sql)


@cases(
    whole="SELECT id, trunc(id * 1e11::DOUBLE, -11), trunc(id * 1.5::FLOAT, -39) FROM t",
    to_the_bit="SELECT trunc(id * 123456.7::DOUBLE, -5) % 1e5 = 0, trunc((id * 3000)::FLOAT, -3) = id * 3000 FROM t",
    by_a_column="SELECT id, trunc(1e11::DOUBLE, (-10 - id % 2)::INTEGER) FROM t",
)
def test_a_float_is_truncated_to_negative_digits(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("function", ["round", "trunc"])
def test_the_greatest_double_is_not_cut_to_zero(judge, function):
    """It often stands for "no limit"."""
    judge.check(f"SELECT id, {function}(1.7976931348623157e308, (-id)::INTEGER) > 1e308 FROM t")


@cases(
    where="SELECT a.id, b.id FROM zeros a JOIN zeros b ON a.f = b.f WHERE 1 / a.f < 0",
    on="SELECT a.id, b.id FROM zeros a LEFT JOIN zeros b ON a.f = b.f AND a.f::VARCHAR = '0.0'",
)
def test_a_condition_on_the_sign_of_zero_stays_on_its_side_of_a_join(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("operation", ["EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL"])
@pytest.mark.parametrize(
    ("left", "right"),
    [
        pytest.param("id % 7", "(id % 7 / 2)::DOUBLE", id="integers"),
        pytest.param("(id % 7 / 4)::DECIMAL(9, 3)", "(id % 3)::FLOAT", id="decimals"),
        pytest.param("id % 7", "(id % 3)::DECIMAL(9, 2)", id="places"),
        pytest.param("(16777216 + id % 2)::INTEGER", "(16777216 * (id % 2))::FLOAT", id="made_equal"),
        pytest.param("dt", "CASE WHEN id % 2 = 0 THEN dt::TIMESTAMP ELSE ts END", id="dates"),
    ],
)
def test_a_set_operation_has_the_type_that_its_sides_have_in_common(judge, left, operation, right):
    rows = f"SELECT {left} AS v FROM t {operation} SELECT {right} FROM t"
    judge.check(f"SELECT v::VARCHAR FROM ({rows}) both_sides")


@cases(
    places="""SELECT v FROM (SELECT k v FROM t INTERSECT ALL SELECT (k / 2)::DECIMAL(9, 2) FROM u) s
        WHERE EXISTS (SELECT 1 FROM u WHERE u.k = s.v)""",
    dates="SELECT v FROM (SELECT dt v FROM t EXCEPT SELECT ts FROM t) s WHERE EXISTS (SELECT 1 FROM t WHERE dt = s.v)",
    union="""SELECT v FROM (SELECT k::DECIMAL(9, 2) v FROM t UNION ALL SELECT k / 2 FROM u) s
        WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.k = s.v)""",
    two_levels_out="""SELECT v FROM (SELECT coalesce(k::DECIMAL(9, 2), id / 2) v FROM t) o
        WHERE EXISTS (SELECT 1 FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.id = t.id AND u.k > o.v + 2))""",
)
def test_a_subquery_reads_an_outer_column_that_was_widened(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("right", ["max(y)::HUGEINT", "max(y)::UBIGINT", "max(y)::DECIMAL(9, 2)", "avg(y)"])
def test_integer_division_follows_the_type_of_a_set_operation(judge, right):
    judge.check(f"SELECT v // 3 FROM (SELECT id v FROM t EXCEPT SELECT {right} FROM u) s")


@cases(
    struct="SELECT v['a']::VARCHAR FROM (SELECT {'a': k} v FROM t EXCEPT SELECT {'a': k::DOUBLE} FROM u) s",
    distinct="SELECT DISTINCT (16777216 + id % 2)::INTEGER FROM t EXCEPT ALL SELECT 16777216::FLOAT",
    hugeint="SELECT v // 5 FROM (SELECT id::HUGEINT v FROM t EXCEPT SELECT 0.5) s",
    whole_decimal="SELECT v // 2 FROM (SELECT id v FROM t EXCEPT SELECT k::DECIMAL(9, 0) FROM u) s",
    by_a_hugeint="SELECT v // 2::HUGEINT FROM (SELECT id v FROM t EXCEPT SELECT 0.5) s",
    days="SELECT epoch(v - DATE '2020-01-01') FROM (SELECT dt v FROM t EXCEPT SELECT ts FROM t) s",
    structs_in_a_list="""SELECT v[1]['a']['b']::VARCHAR
        FROM (SELECT [{'a': {'b': k}}] v FROM t INTERSECT ALL SELECT [{'a': {'b': k::DOUBLE}}] FROM u) s""",
    distinct_union="(SELECT 16777216::INT UNION SELECT 16777217::INT) INTERSECT ALL SELECT 16777216::FLOAT FROM u",
    scalar_subquery="SELECT (SELECT 7::HUGEINT EXCEPT SELECT 0.5) // 2",
    beside_a_hugeint="SELECT v // 4 FROM (SELECT id::DECIMAL(9, 0) v FROM t EXCEPT SELECT 1::HUGEINT) s",
    union_of_unsigned="SELECT v // 5 FROM (SELECT id v FROM t UNION ALL SELECT 7::UBIGINT) s",
    lists_of_unsigned="SELECT v[1] // 5 FROM (SELECT [id] v FROM t UNION ALL SELECT [7::UBIGINT]) s",
    days_in_with="WITH s AS (SELECT dt v FROM t EXCEPT SELECT ts FROM t) SELECT epoch(v - DATE '2020-01-01') FROM s",
    unsigned="SELECT id // 3::UBIGINT FROM t",
)
def test_a_set_operation_is_widened_as_if_its_sides_had_been_cast(judge, sql):
    judge.check(sql)


@cases(
    by_zero="SELECT 1.5 // 0",
    by_a_column="SELECT 1.5 // x FROM t",
    by_negative_zero="SELECT 1 // f FROM zeros WHERE id = 1",
    widened="SELECT v // 0 FROM (SELECT id v FROM t EXCEPT SELECT 0.5) s",
    null_by_zero="SELECT (x / 2) // (id - 3) FROM t",
    guarded="SELECT CASE WHEN x <> 0 THEN 1.5 // x END FROM t",
    huge="SELECT (1000000000000000000000000000000000000::HUGEINT // 7)::VARCHAR",
    huge_and_negative="SELECT ((id - 99999999999999999999999999999999999999::HUGEINT) // k)::VARCHAR FROM t",
    huge_by_zero="SELECT id::HUGEINT // x FROM t",
)
def test_integer_division_fails_just_when_it_must(judge, sql):
    judge.check(sql)


@cases(
    unsigned="SELECT (id::UBIGINT + 1) // 2, (id::UBIGINT * k) // 4, (id::UBIGINT % 5) // 2 FROM t",
    length="SELECT (array_length(range(id)) + 1) // 2 // 2 FROM t",
    in_a_subquery="SELECT v // 2 FROM (SELECT id::UBIGINT - k v FROM t) s",
    key="SELECT id::UBIGINT // 3, sum(id::UBIGINT) // count(*) FROM t GROUP BY 1",
    alternatives="SELECT coalesce(id::UBIGINT, 0) // 3, CASE WHEN k > 1 THEN id::UBIGINT ELSE -7 END // 3 FROM t",
    remainder="SELECT (id::HUGEINT % 5) // 2, (k % id::HUGEINT) // 2 FROM t",
    truncated="SELECT trunc(id) // 2 FROM t",
)
def test_arithmetic_on_integers_is_divided_as_an_integer(judge, sql):
    judge.check(sql)


@cases(
    ifnull="SELECT median(ifnull(id::UBIGINT, 0)) FROM t",
    cast="SELECT quantile_cont(id::HUGEINT, 0.25) FROM t",
)
def test_a_percentile_of_huge_integers_keeps_its_fraction(judge, sql):
    judge.check(sql)


LONG = "(9007199254740993 + 2 * id)::DECIMAL(38, 0)"


@cases(
    cast=f"SELECT median({LONG})::BIGINT FROM t WHERE id <= 3",
    percentile=f"SELECT quantile_cont({LONG}, 0.25)::VARCHAR FROM t WHERE id <= 5",
    summed=f"SELECT median(v) FROM (SELECT sum({LONG}::DECIMAL(20, 0)) + 2 AS v FROM t WHERE id <= 3 GROUP BY id)",
    united=f"SELECT median(v) FROM (SELECT {LONG} AS v FROM t UNION ALL SELECT 1)",
    chosen=f"SELECT median(CASE WHEN id <= 3 THEN coalesce({LONG}, 0) END) + 2 FROM t",
    window=f"SELECT median({LONG}) OVER () FROM t WHERE id <= 3",
    beside_integers="SELECT median(id::DECIMAL(38, 0)) AS a, median((id + 1)::HUGEINT) AS b FROM t",
    made_integers=f"SELECT median(({LONG} % 100)::HUGEINT + id) FROM t WHERE id <= 2",
)
def test_the_median_of_long_decimals_keeps_its_digits(judge, sql):
    judge.check(sql)
    judge.check(sql, small_rows=1)


def test_the_median_of_a_file_s_long_decimals_keeps_its_digits(judge, tmp_path):
    judge.duck.execute(f"COPY (SELECT {LONG} AS v FROM t WHERE id <= 3) TO '{tmp_path}/long.parquet'")
    judge.cluster.add_table("long", tmp_path / "long.parquet")
    assert judge.ask("SELECT median(v) FROM long") == [(9007199254740997,)]


@cases(
    rounded="SELECT median(id::HUGEINT)::INT FROM t WHERE id IN (2, 3)",
    printed="SELECT quantile_cont(id::HUGEINT, 0.5)::VARCHAR FROM t WHERE id IN (2, 3)",
)
def test_a_percentile_of_huge_integers_is_cast_as_a_double_is(judge, sql):
    judge.check(sql)
