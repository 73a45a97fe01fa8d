"""On the PostgreSQL port, parameters, patterns and settings mean what they do in PostgreSQL."""

from contextlib import suppress
from decimal import Decimal
from uuid import UUID

import psycopg
import pytest

from support.bugs import known_bug


@pytest.mark.parametrize(
    ("condition", "parameter", "wanted"),
    [
        ("x > ANY(%s)", "{8,100}", [1, 2]),
        ("x > ALL(%s)", "{8,10}", [2]),
        ("x <> ANY(%s)", "{07}", [1, 2, 4, 7]),
        ("x::numeric(5, 1) >= ANY(%s)", "{10.04}", [2]),
        ("x::numeric(5, 1) = ANY(%s)", "{10.04,20}", [2]),
        ("x::numeric(5, 1) <> ALL(%s)", "{10.04,7,100000}", [1, 2, 4, 7]),
        ("CASE WHEN x > 5 THEN x ELSE %s END > 9", None, [1, 2]),
        ("s LIKE %s", r"a\_b", [1]),
        ("s NOT ILIKE %s AND id < 3", r"A\_B", [2]),
        ("(s LIKE '' || %s::varchar || 'b') OR id = 8", r"a\_", [1, 8]),
        ("s LIKE CASE WHEN s LIKE lower(%s) THEN s END", r"A\_B", [1]),
        ("x::text LIKE %s::text || -(id + 1)", "", [4]),
        ("s SIMILAR TO %s AND id < 9", "a(_|y)b", [1, 2]),
        ("s NOT SIMILAR TO %s || '%%' AND id < 4", "a", [3]),
        ("(SELECT max(s) LIKE min(s) FILTER (WHERE s = %s) FROM t) AND id = 1", "z", [1]),
        ("id IN (SELECT id FROM (SELECT id, s LIKE max(s || %s) OVER () AS is_last FROM t) WHERE is_last)", "", [8]),
        (r"s LIKE %s ESCAPE '\'", r"a\_b", [1]),
        (r"s || '\' LIKE %s", r"a_b\\", [1, 2]),
    ],
)
def test_a_parameter_selects_postgresqls_rows(judge, condition, parameter, wanted):
    with judge.postgres() as connection:
        rows = connection.execute(f"SELECT id FROM t WHERE {condition} ORDER BY id", [parameter]).fetchall()
    assert [number for (number,) in rows] == wanted


def test_an_escape_in_similar_to_is_not_taken_for_a_letter(judge):
    with judge.postgres() as connection, pytest.raises(psycopg.Error, match="in brackets"):
        connection.execute("SELECT id FROM t WHERE s SIMILAR TO %s", [r"a\_b"])


def test_a_constant_cast_to_numeric_keeps_its_digits(judge):
    small = Decimal("0.0000000000004")
    sql = f"SELECT %s::numeric, CAST(%s AS numeric), %s::numeric, {small:f}::numeric, numeric '{small:f}'"
    with judge.postgres() as connection:
        assert connection.execute(sql, [f"{small:f}", small, 4e-13]).fetchone() == (small,) * 5


OPERANDS = """(SELECT 4e-13 AS tiny, 1.2345e-30 AS tinier, 2.675e0 AS price, 1e-1::real AS single, 1e0 / 3 AS third,
    0.00000000000000000000000004 AS fine, ' -4.5e-15' AS spelled, 9223372036854775807 AS most, NULL::float AS absent)"""


@pytest.mark.parametrize(
    ("value", "wanted"),
    [
        ("tiny::numeric", "4e-13"),
        ("CAST(tiny * 2 AS numeric)", "8e-13"),
        ("(tiny * 2)::decimal", "8e-13"),
        ("(ARRAY[price, tiny]::numeric[])[2]", "4e-13"),
        ("single::numeric", "0.1"),
        ("third::numeric", "0.333333333333333"),
        ("fine::numeric", "4e-26"),
        ("spelled::numeric", "-4.5e-15"),
        ("coalesce(TRY_CAST(spelled || '?' AS numeric), TRY_CAST(spelled AS numeric))", "-4.5e-15"),
        ("most::numeric", "9223372036854775807"),
        ("coalesce(absent::numeric, 1)", "1"),
        ("sum(price::numeric * 1000)", "2675"),
        ("price::numeric * (1000 - single::numeric)", "2674.7325"),
        ("third::numeric * length(spelled)::numeric", "2.999999999999997"),
        ("round(third::numeric * 100::numeric, 2)", "33.33"),
        ("third::numeric * price::numeric(10, 3)", "0.891666666666665775"),
        ("(tinier::numeric / tinier::numeric)::int", "1"),
        ("third::pg_catalog.numeric", "0.333333333333333"),
        ("round(price::numeric, 2)", "2.68"),
        ("round(avg(tinier)::numeric, 2)", "0"),
    ],
)
def test_a_column_cast_to_numeric_keeps_its_digits(judge, value, wanted):
    with judge.postgres() as connection:
        assert connection.execute(f"SELECT {value} FROM {OPERANDS}").fetchone() == (Decimal(wanted),)


@pytest.mark.parametrize(
    "value", ["(tinier / 1e9)::numeric", "tinier::numeric * price::numeric", "(price * 1e40)::numeric"]
)
def test_a_cast_to_numeric_fails_rather_than_round(judge, value):
    with judge.postgres() as connection, pytest.raises(psycopg.Error, match="write the precision and scale"):
        connection.execute(f"SELECT {value} FROM {OPERANDS}")


@pytest.mark.parametrize(
    ("value", "wanted"),
    [
        ("round(sum(tinier::numeric), 2)", "0"),
        ("round(third::numeric * price::numeric, 2)", "0.89"),
        ("tinier::numeric", "1.2345e-30"),
        ("tiny::numeric * price::numeric", "1.07e-12"),
        ("(price * 1e30)::numeric", "2.675e30"),
        ("sum((0.1e0 + 0.2e0 - 0.3e0)::numeric + 1)", "1.0000000000000000555111512312578"),
        ("round(100.0 * sum(price::numeric), 1)", "267.5"),
        ("price::numeric * 100::numeric + most::hugeint", "9223372036854776074.5"),
        ("avg((price - 1.175)::numeric)::text::numeric", "1.5"),
        ("price::numeric::float::text::numeric", "2.675"),
        pytest.param(
            "tinier::numeric * price::numeric",
            "3.3022875e-30",
            marks=known_bug("sql-numeric-float-refused", raises=psycopg.DataError, match="Cannot cast"),
        ),
    ],
)
def test_any_float_can_be_cast_to_numeric(judge, value, wanted):
    with judge.postgres() as connection:
        assert connection.execute(f"SELECT {value} FROM {OPERANDS}").fetchone() == (Decimal(wanted),)


def test_a_parameter_in_brackets_is_cast_to_numeric(judge):
    with judge.postgres() as connection:
        row = connection.execute("SELECT (%s)::numeric, (%s::numeric[])[2]", ["4e-13", [1.0, 4e-13]]).fetchone()
    assert row == (Decimal("4e-13"),) * 2


def test_a_uuid_has_one_spelling(judge):
    value = UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
    with judge.postgres() as connection:
        assert connection.execute("SELECT %t, %b", [value, value]).fetchone() == (str(value), str(value))


@pytest.mark.parametrize(
    ("after", "wanted"),
    [("SELECT 1 // 0", "off"), ("BEGIN; ROLLBACK", "off"), ("COMMIT; SELECT 1 // 0", "5%"), ("SELECT 1", "5%")],
)
def test_the_statements_of_one_message_are_one_transaction(judge, after, wanted):
    with judge.postgres() as connection:
        for message in (f"SET firstlight.until_error = '5%'; {after}", "SELECT 1 // 0"):
            try:
                connection.execute(message)
            except psycopg.Error:
                assert "// 0" in message
        assert connection.execute("SHOW firstlight.until_error").fetchone() == (wanted,)


@pytest.mark.parametrize(
    "condition",
    [
        "dt + INTERVAL '12 hours' = %s",
        "%s = INTERVAL '12 hours' + ts::date",
        "dt + INTERVAL '12 hours' BETWEEN '2024-02-01' AND %s AND id < 5",
        "id IN (SELECT id FROM t WHERE dt + INTERVAL '12 hours' IN (%s))",
        "dt = %s",
    ],
)
def test_a_parameter_beside_a_date_plus_an_interval_keeps_its_time_of_day(judge, condition):
    with judge.postgres() as connection:
        assert connection.execute(f"SELECT id FROM t WHERE {condition}", ["2024-02-29 12:00:00"]).fetchall() == [(1,)]


@pytest.mark.parametrize(
    ("column", "text", "count"),
    [
        ("ts", "2024-03-31 01:00:00 PM", 6),
        ("ts", "2024-03-31 12:10:00 AM", 5),
        ("ts", "01-02-24 10:00:00", 3),
        ("dt", "12-01-2024", 6),
        ("ts - dt::timestamp", "1 hour 30", 3),
    ],
)
def test_a_parameter_of_time_is_read_as_postgresql_reads_it_or_refused(judge, column, text, count):
    with judge.postgres() as connection, suppress(psycopg.Error):
        assert connection.execute(f"SELECT count(*) FROM t WHERE {column} <= %s", [text]).fetchone() == (count,)


@pytest.mark.parametrize(
    ("condition", "count"),
    [
        ("charge >= %(x)s AND kg < %(x)s", 0),
        ("%(known)s >= %(x)s", 0),
        ("greatest(charge, %(x)s) > charge", 1),
        ("nullif(charge, %(x)s) IS NULL", 0),
        ("CASE charge WHEN %(x)s THEN true END", 0),
        ("coalesce(%(x)s, charge) > charge", 1),
    ],
)
def test_a_parameter_of_no_stated_type_is_not_rounded_to_the_scale_beside_it(judge, condition, count):
    sql = f"SELECT count(*) FROM (SELECT 1.25::numeric(10, 2) AS charge, 0.5::float8 AS kg) AS one WHERE {condition}"
    with judge.postgres() as connection:
        assert connection.execute(sql, {"x": "1.251", "known": Decimal("1.25")}).fetchone() == (count,)


def test_a_prepared_statement_survives_a_change_of_its_values(judge):
    """A computed column's name holds its parameter's value, so one column can get the name that another had."""
    with judge.postgres() as connection:
        session = connection.pgconn
        session.prepare(b"counts", b"SELECT count(*) FILTER (WHERE k = $1), count(*) FILTER (WHERE k = $2) FROM t")
        session.describe_prepared(b"counts")
        for values in ([b"1", b"2"], [b"2", None], [None, b"2"]):
            assert not session.exec_prepared(b"counts", values).error_message


@pytest.mark.parametrize(
    ("condition", "text", "count"),
    [
        ("dt BETWEEN %s AND now()", "2024-02-29 +00", 3),
        ("dt + INTERVAL '2 days' <= %s", "2024-02-29 +00", 4),
        ("dt BETWEEN %s AND now()", "2024-02-29 12:00:00", 3),
    ],
)
def test_a_parameter_beside_a_date_is_read_as_postgresql_reads_it(judge, condition, text, count):
    """A date with an offset is what JDBC's `setDate` sends."""
    with judge.postgres() as connection:
        assert connection.execute(f"SELECT count(*) FROM t WHERE {condition}", [text]).fetchone() == (count,)


@pytest.mark.parametrize(("value", "parameters"), [("%s", ["1 hour 30"]), ("'1 hour 30'", None)])
def test_the_last_bare_number_of_a_cast_to_interval_is_seconds_or_refused(judge, value, parameters):
    with judge.postgres() as connection, suppress(psycopg.Error):
        (span,) = connection.execute(f"SELECT {value}::interval", parameters).fetchone()
        assert span.total_seconds() == 3630


@pytest.mark.parametrize("name", ["t", "control"])
def test_a_table_that_is_named_with_its_schema_is_no_with_query(judge, name):
    sql = f"WITH {name} AS (SELECT t.* FROM public.t WHERE public.t.id < 3) SELECT count(*) FROM public.t"
    with judge.postgres() as connection:
        assert connection.execute(sql).fetchone() == connection.execute("SELECT count(*) FROM t").fetchone()


@pytest.mark.parametrize(
    "bound",
    [
        "coalesce(%s, at)",
        "greatest(%s, at)",
        "CASE WHEN id >= 0 THEN %s ELSE at END",
        "%s",
    ],
)
def test_a_timestamp_parameter_of_no_stated_type_keeps_its_time_of_day(judge, tmp_path, bound):
    """A time with the offset of its machine is what JDBC's `setTimestamp` sends."""
    hours = tmp_path / "hours.csv"
    hours.write_text("id,at\n" + "".join(f"{hour},2026-01-01 {hour:02}:00:00\n" for hour in range(24)))
    judge.cluster.add_table("hours", hours)
    with judge.postgres() as connection:
        first = connection.execute(f"SELECT min(id) FROM hours WHERE at >= {bound}", ["2026-01-01 10:00:00+02"])
        assert first.fetchone() == (10,)


@pytest.mark.parametrize("alias", ["public", "control"])
def test_an_alias_may_be_called_public(judge, alias):
    sql = f"SELECT count(*) FROM public.t AS {alias} WHERE EXISTS (SELECT 1 FROM t WHERE t.id < {alias}.id)"
    with judge.postgres() as connection:
        others = connection.execute("SELECT count(*) FROM t WHERE id > (SELECT min(id) FROM t)").fetchone()
        assert connection.execute(sql).fetchone() == others


@pytest.mark.parametrize("otherwise", ["day", "delivered"])
def test_a_parameter_beside_dates_and_instants_keeps_its_offset(judge, otherwise):
    one = "SELECT TIMESTAMPTZ '2026-01-01 10:00:00+00' AS delivered, DATE '2026-01-01' AS day"
    sql = f"SELECT count(*) FROM ({one}) AS one WHERE coalesce(delivered, {otherwise}) >= %s"
    with judge.postgres() as connection:
        assert connection.execute(sql, ["2026-01-01 11:00:00+02"]).fetchone() == (1,)


@pytest.mark.parametrize(
    "start",
    [
        pytest.param("%s::timestamptz", id="control"),
        pytest.param("%s", id="untyped"),
    ],
)
def test_a_parameter_of_date_diff_keeps_its_offset_beside_an_instant(judge, start):
    sql = f"SELECT date_diff('hour', {start}, TIMESTAMPTZ '2026-01-01 12:00:00+00')"
    with judge.postgres() as connection:
        assert connection.execute(sql, ["2026-01-01 10:00:00+02"]).fetchone() == (4,)


@pytest.mark.parametrize("alias", ["control", pytest.param("public")])
def test_an_alias_called_public_may_end_the_statement(judge, alias):
    sql = f"SELECT sum((SELECT count(*) FROM u WHERE u.id < {alias}.id)) FROM t AS {alias}"
    with judge.postgres() as connection:
        assert connection.execute(sql).fetchone() == (27,)


@pytest.mark.parametrize(
    "bound",
    [
        pytest.param("%s::timestamp", id="control"),
        pytest.param("%s", id="untyped"),
    ],
)
def test_a_parameter_beside_an_instant_cast_to_a_timestamp_keeps_its_time_of_day(judge, bound):
    one = "SELECT TIMESTAMPTZ '2026-01-01 09:00:00+00' AS delivered"
    sql = f"SELECT count(*) FROM ({one}) AS one WHERE delivered::timestamp >= {bound}"
    with judge.postgres() as connection:
        assert connection.execute(sql, ["2026-01-01 10:00:00+02"]).fetchone() == (0,)
