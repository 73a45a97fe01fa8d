"""Text is read whole, as a pattern, a number or a time."""

from datetime import datetime

import pytest

from support.judge import cases

PATHS = r"(SELECT id, CASE id % 3 WHEN 0 THEN 'in\box' WHEN 1 THEN 'inbox' ELSE '100%' END AS p, '\\' AS q FROM t)"
WEIGHTS = "(SELECT id, ['2.54', '2.5', '2.46', '100.0', '25e-1', ' 3 ', '-0.004', NULL][id] AS v FROM t)"
DAYS = "(SELECT id, ['2026-03-01 10:00:00', '2026-03-01', '20260301', '2026-02-28T23:00:00-05:00'][id] AS v FROM t)"


@cases(
    anchored=rf"SELECT id FROM {PATHS} WHERE regexp_matches(p, '^in\\b')",
    alternatives=rf"SELECT id FROM {PATHS} WHERE NOT regexp_matches(p, 'zz|\\')",
    by_its_code=rf"SELECT id FROM {PATHS} WHERE regexp_matches(p, '\x5Cbox$')",
    folded=rf"SELECT id FROM {PATHS} WHERE regexp_matches(p, '\\' || 'b')",
    from_a_column=f"SELECT id FROM {PATHS} WHERE regexp_matches(p, q)",
    control=rf"SELECT id, starts_with(p, 'in\'), contains(p, '\'), p LIKE '%\%', p ILIKE 'IN\%%' FROM {PATHS}",
)
def test_a_pattern_matches_a_backslash(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize(
    ("rows", "condition", "ids"),
    [
        (WEIGHTS, "v = 2.5", [2, 5]),
        (WEIGHTS, "2.5 < v", [1, 4, 6]),
        (WEIGHTS, "v < 0.0", [7]),
        (WEIGHTS, "v IN (2.5, 3)", [2, 5, 6]),
        (WEIGHTS, "v BETWEEN 2 AND 2.5", [2, 3, 5]),
        (WEIGHTS, "v IS NOT DISTINCT FROM 2.5", [2, 5]),
        (WEIGHTS, "CASE v WHEN 2.5 THEN true END", [2, 5]),
        (WEIGHTS, "nullif(2.5, v) IS NULL", [2, 5]),
        (WEIGHTS, "v IN (SELECT 2.5 FROM u)", [2, 5]),
        (WEIGHTS, "v > ALL (SELECT 2.5 FROM u)", [1, 4, 6]),
        (WEIGHTS, "v > ANY ([2.5, 2.6])", [1, 4, 6]),
        (WEIGHTS, "(v, 1) = (2.5, 1)", [2, 5]),
        (WEIGHTS, "EXISTS (SELECT 1 FROM u WHERE u.k + 0.5 = v)", [2, 5]),
        (WEIGHTS, "(v, id) IN (SELECT 2.5, id FROM u)", [2, 5]),
        (WEIGHTS, "[v] = [2.5]", [2, 5]),
        (WEIGHTS, "{'kg': [v], 'n': id} = {'kg': [2.5], 'n': id::INT}", [2, 5]),
        (DAYS, "(v, id) IN (SELECT DATE '2026-03-01', id FROM u)", [2, 3]),
        (DAYS, "v <= DATE '2026-03-01'", [2, 3, 4]),
        (DAYS, "v = DATE '2026-03-01'", [2, 3]),
    ],
    ids=lambda value: value if isinstance(value, str) and len(value) < 60 else "",
)
def test_text_is_compared_by_all_of_its_value(judge, rows, condition, ids):
    assert judge.ask(f"SELECT id FROM {rows} WHERE {condition} ORDER BY id") == [(it,) for it in ids]


def test_nullif_does_not_round_text(judge):
    assert "cast it" in judge.ask(f"SELECT nullif(v, 0.0) FROM {WEIGHTS} WHERE id = 1")


@cases(
    backwards="FROM range(DATE '2026-01-20', DATE '2026-01-01', INTERVAL '-7 days')",
    of_columns="SELECT id, range(dt, dt + 10, INTERVAL 1 WEEK) FROM t",
    from_a_months_end="FROM range(DATE '2026-01-31', DATE '2026-04-01', INTERVAL 1 MONTH)",
)
def test_a_range_of_dates_has_its_last_step(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        ("to_timestamp_millis('2026-01-02 13', '%d/%m/%Y', '%Y-%m-%d %H')", datetime(2026, 1, 2, 13)),
        ("to_timestamp('2026-01-02 12:15', '%Y-%m-%d %I:%M')", datetime(2026, 1, 2, 12, 15)),
        ("to_timestamp('2026-01-02 1 PM', '%Y-%m-%d ' || '%I %p')", datetime(2026, 1, 2, 13)),
        ("to_unixtime('1970-01-01 02', '%Y-%m-%d %H')", 7200),
        ("to_time('03:04:05.25', '%H:%M:%S.%f')::VARCHAR", "03:04:05.25"),
        ("to_date('2026-03-02 23:00 -0500', '%Y-%m-%d %H:%M %z')", datetime(2026, 3, 2)),
        ("to_timestamp('2026-03-02T13:00:00Z') = TIMESTAMPTZ '2026-03-02 13:00:00+00'", True),
        ("hour(to_timestamp_micros('2026-03-02 22:00 Asia/Tokyo', '%Y-%m-%d %H:%M %Z'))", 8),
        ("to_timestamp('2026-11-01T01:30:00-04:00', '%+') = TIMESTAMPTZ '2026-11-01 05:30:00+00'", True),
        ("last_day('2026-03-31 23:00:00-05')", datetime(2026, 3, 31)),
        pytest.param("to_timestamp('86400', '%s')", datetime(1970, 1, 2), id="control"),
        pytest.param("to_timestamp('02/01/2026', 'DD/MM/YYYY')", datetime(2026, 1, 2), id="control of a template"),
        pytest.param("epoch_ms('1970-01-01 02:00:00+02')", 0, id="control of a count"),
    ],
)
def test_a_time_keeps_all_of_its_text(judge, call, expected):
    assert judge.ask(f"SELECT {call}", time_zone="America/New_York") == [(expected,)]
