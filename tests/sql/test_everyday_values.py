"""Dates, times and amounts keep their meaning in functions and in files as people save them.

Where a test gives `or_says`, an error or a warning that matches it passes too.
"""

import csv
import io
import re

import pytest

from support.binary import Firstlight

TOKYO = {"time_zone": "Asia/Tokyo"}


@pytest.fixture
def ask(tmp_path):
    """Runs a query over a table `t` that has the given text, and returns its rows, or None, and what else was said."""

    def ask(sql, text=None, name="t.csv", **options):
        if text is not None:
            (tmp_path / name).write_text(text, encoding="utf-8")
            options["table"] = f"t={tmp_path / name}"
        done = Firstlight().attempt("sql", sql, format="csv", **options)
        rows = [",".join(row) for row in csv.reader(io.StringIO(done.stdout))][1:]
        said = done.stderr.split("\nLINE 1:")[0].replace(str(tmp_path), "")
        return (rows if done.returncode == 0 else None), said

    return ask


def check(answer, expected, or_says=None):
    rows, said = answer
    if not (or_says and re.search(or_says, said, re.IGNORECASE)):
        assert rows == expected, said


def column(*values):
    return "id,v\n" + "".join(f'{number},"{value}"\n' for number, value in enumerate(values, 1))


def days_of(series):
    return f"SELECT d::DATE FROM {series} AS s(d) ORDER BY 1"


@pytest.mark.parametrize(
    ("start", "stop", "step", "days"),
    [
        ("2026-01-01", "2026-01-20", "7 days", ["2026-01-01", "2026-01-08", "2026-01-15"]),
        ("2026-01-01", "2026-03-15", "1 month", ["2026-01-01", "2026-02-01", "2026-03-01"]),
        ("2026-01-01", "2026-01-03", "1 week", ["2026-01-01"]),
    ],
)
@pytest.mark.parametrize("kind", ["DATE", pytest.param("TIMESTAMP", id="control")])
def test_a_range_has_every_step_before_its_stop(ask, kind, start, stop, step, days):
    check(ask(days_of(f"range({kind} '{start}', {kind} '{stop}', INTERVAL '{step}')")), days)


@pytest.mark.parametrize("stop", ["2026-03-31", pytest.param("2026-04-06", id="control")])
def test_a_report_by_weeks_counts_every_scan(ask, stop):
    sql = f"""SELECT count(*) FROM range(DATE '2026-03-02', DATE '{stop}', INTERVAL 1 WEEK) AS weeks(monday)
              JOIN t ON v >= monday AND v < monday + INTERVAL 1 WEEK"""
    check(ask(sql, column("2026-03-03 09:00", "2026-03-18 09:00", "2026-03-30 09:00")), ["3"])


WEIGHTS = "".join(f'{{"id": {n}, "attrs": "{{\\"kg\\": {kg}}}"}}\n' for n, kg in enumerate([2.54, 2.5, 2.46, 0.2], 1))


@pytest.mark.parametrize(
    ("condition", "ids"), [("> 2.5", ["1"]), ("< 2.5", ["3", "4"]), ("BETWEEN 2.5 AND 3.5", ["1", "2"])]
)
@pytest.mark.parametrize("kg", ["attrs ->> 'kg'", pytest.param("(attrs ->> 'kg')::DOUBLE", id="control")])
def test_text_is_not_rounded_for_a_comparison(ask, kg, condition, ids):
    answer = ask(f"SELECT id FROM t WHERE {kg} {condition} ORDER BY id", WEIGHTS, "t.jsonl")
    check(answer, ids, or_says=None if "::" in kg else "cast|VARCHAR")


@pytest.mark.parametrize(
    ("text", "pattern", "time"),
    [
        ("2026-01-02 13", "%Y-%m-%d %H", "2026-01-02T13:00:00Z"),
        ("2026-01-02 03:15", "%Y-%m-%d %I:%M", "2026-01-02T03:15:00Z"),
        ("2026-01-02 03:04:05.250000", "%Y-%m-%d %H:%M:%S.%f", "2026-01-02T03:04:05.250Z"),
    ],
)
@pytest.mark.parametrize("function", ["to_timestamp", pytest.param("strptime", id="control")])
def test_to_timestamp_keeps_all_that_its_pattern_read(ask, function, text, pattern, time):
    check(ask(f"SELECT {function}('{text}', '{pattern}')"), [time], or_says="%" if function != "strptime" else None)


@pytest.mark.parametrize("fraction", [".%f", pytest.param("%.f", id="control")])
def test_a_date_format_keeps_the_order_of_fractions(ask, fraction):
    scans = column("02/01/2026 03:04:05.25", "02/01/2026 03:04:05.9")
    answer = ask("SELECT v FROM t ORDER BY v", scans, date_format=f"%d/%m/%Y %H:%M:%S{fraction}")
    check(answer, ["2026-01-02T03:04:05.250Z", "2026-01-02T03:04:05.900Z"], or_says="%f" if fraction == ".%f" else None)


@pytest.mark.parametrize("pattern", ["%Y-%m-%d %H:%M:%S %Z", pytest.param(None, id="control")])
def test_a_date_format_does_not_drop_the_zone(ask, pattern):
    scans = column("2026-01-21 09:00:00 America/New_York", "2026-01-21 10:00:00 Europe/Berlin")
    answer = ask("SELECT v FROM t ORDER BY id", scans, date_format=pattern)
    check(answer, ["2026-01-21T14:00:00Z", "2026-01-21T09:00:00Z"], or_says=pattern and "%Z|zone")


INSTANTS = column("2026-03-01T23:00:00Z", "2026-03-02T14:00:00Z")


@pytest.mark.parametrize("function", ["date_bin", "time_bucket"])
@pytest.mark.parametrize("kind", ["", pytest.param("TIMESTAMP", id="control")])
def test_an_origin_in_bare_text_is_a_local_time(ask, kind, function):
    sql = f"SELECT {function}(INTERVAL '1 day', v, {kind} '2026-01-01 00:00') AS day, count(*) FROM t GROUP BY day"
    check(ask(sql, INSTANTS, **TOKYO), ["2026-03-01T15:00:00Z,2"])


@pytest.mark.parametrize("function", ["date_sub", pytest.param("date_diff", id="control")])
def test_hours_since_bare_text_are_from_a_local_time(ask, function):
    check(ask(f"SELECT {function}('hour', '2026-03-02 00:00', v) FROM t ORDER BY id", INSTANTS, **TOKYO), ["8", "23"])


@pytest.mark.parametrize("function", ["to_timestamp", pytest.param("strptime", id="control")])
def test_text_with_an_offset_is_the_instant_that_it_names(ask, function):
    sql = f"SELECT id FROM t WHERE v = {function}('2026-03-02 08:00:00 +0900', '%Y-%m-%d %H:%M:%S %z')"
    check(ask(sql, INSTANTS, **TOKYO), ["1"])


@pytest.mark.parametrize("form", ["to_date({})", pytest.param("CAST({} AS DATE)", id="control")])
def test_the_date_of_text_is_the_one_that_is_written(ask, form):
    check(ask("SELECT " + form.format("'2026-03-02T08:00:00+09:00'"), **TOKYO), ["2026-03-02"])


@pytest.mark.parametrize(
    "time", ["from_unixtime(1767211200, 'Asia/Tokyo')", pytest.param("to_timestamp(1767211200)", id="control")]
)
def test_one_value_has_one_hour(ask, time):
    rows, said = ask(f"SELECT hour(x), strftime(x, '%-H'), hour(x::TIMESTAMP) FROM (SELECT {time} AS x)")
    assert len(set(rows[0].split(","))) == 1 if rows else "from_unixtime" in said, rows or said


@pytest.mark.parametrize("last", ["03/13/2026", pytest.param("13/03/2026", id="control")])
def test_one_value_does_not_overrule_a_date_format(ask, last):
    answer = ask(
        "SELECT v FROM t WHERE id < 3 ORDER BY id", column("01/03/2026", "02/03/2026", last), date_format="dmy"
    )
    check(answer, ["2026-03-01", "2026-03-02"], or_says="date-format" if last == "03/13/2026" else None)


@pytest.mark.parametrize("other", ["2026-03-02 09:00:00+09:00", pytest.param("2026-03-02 09:00:00", id="control")])
def test_a_time_with_no_offset_is_not_moved_by_another_that_has_one(ask, other):
    answer = ask("SELECT hour(v) FROM t WHERE id = 1", column("2026-03-02 08:00:00", other), **TOKYO)
    check(answer, ["8"], or_says="offset|zone|UTC" if "+" in other else None)


AS_TEXT = "is text|as text"


@pytest.mark.parametrize(
    "values",
    [
        pytest.param(["987", "12 500", "45 000"], id="thousands after a space"),
        pytest.param(["9,999.00", "1,23,456.50", "12,34,567.00"], id="lakhs"),
        pytest.param(["9.5kg", "10kg", "12kg"], id="unit with no space"),
        pytest.param(["CHF 9.50", "CHF 80.00", "CHF 120.00"], id="currency first"),
        pytest.param(["+5", "+9", "+10"], id="plus sign"),
        pytest.param(["9.11.26", "22.11.26", "3.12.26"], id="short German date"),
        pytest.param(["9/30/2026 3:04 PM EDT", "10/2/2026 9:00 AM EDT", "10/12/2026 1:00 PM EDT"], id="named zone"),
        pytest.param(
            ["Wed Jan 07 03:04:05 UTC 2026", "Mon Feb 02 03:04:05 UTC 2026", "Fri Mar 06 03:04:05 UTC 2026"],
            id="date(1)",
        ),
        pytest.param(
            ["30-JAN-26 03.04.05.000000 PM", "12-FEB-26 01.04.05.000000 AM", "02-MAR-26 01.04.05.000000 AM"],
            id="Oracle",
        ),
        pytest.param(["$9.50", "$80.00", "$120.00"], id="control, which has a warning"),
        pytest.param(["987", "12500", "45000"], id="control"),
    ],
)
def test_the_greatest_value_is_right_or_has_a_warning(ask, values):
    check(ask("SELECT arg_max(id, v) FROM t", column(*values)), ["3"], or_says=AS_TEXT)


@pytest.mark.parametrize("missing", ["0000-00-00", pytest.param("never", id="control")])
def test_a_zero_date_is_named_like_any_other_stray(ask, missing):
    answer = ask("SELECT min(v) FROM t", column("2026-03-02", missing, "2026-03-01", "2026-03-05"))
    check(answer, ["2026-03-01"], or_says=AS_TEXT)


@pytest.mark.parametrize(
    ("record", "kg"), [('{"box": {"kg": %s}}\n', "box.kg"), pytest.param('{"kg": %s}\n', "kg", id="control")]
)
def test_a_stray_in_nested_json_is_named(ask, record, kg):
    records = "".join(record % value for value in [9, 100, 25, '"8"'])
    check(ask(f"SELECT max({kg}) FROM t", records, "t.jsonl"), ["100"], or_says=AS_TEXT)


SPACED = [", ", pytest.param(",", id="control")]


def joined(separator, *lines):
    return "".join(separator.join(line) + "\n" for line in lines)


@pytest.mark.parametrize("separator", SPACED)
def test_a_filter_finds_the_text(ask, separator):
    text = joined(separator, ["id", "event", "kg"], ["1", "delivered", "2.5"], ["2", "sorted", "4"])
    check(ask("SELECT count(*) FROM t WHERE event = 'delivered'", text), ["1"], or_says="space")


@pytest.mark.parametrize("item", ["Tape", "Tape, 8 rolls"])
@pytest.mark.parametrize("separator", SPACED)
def test_quotes_after_the_space_are_quotes(ask, separator, item):
    text = joined(separator, ["id", "item", "kg"], ["1", f'"{item}"', "2.5"], ["2", '"Box"', "4"])
    check(ask("SELECT item FROM t ORDER BY id", text), [item, "Box"], or_says="space")


@pytest.mark.parametrize(
    "start", ["date_trunc('month', v)", "date_trunc('month', v::TIMESTAMP)", "date_bin(INTERVAL '1 month', v)"]
)
@pytest.mark.parametrize("year", [9999, pytest.param(2200, id="control")])
def test_an_open_end_has_a_month(ask, year, start):
    answer = ask(f"SELECT {start}::DATE FROM t ORDER BY id", column("2026-03-15", f"{year}-12-31"))
    check(answer, ["2026-03-01", f"{year}-12-01"])


@pytest.mark.parametrize("pieces", ['"2"', pytest.param("2", id="control")])
def test_a_sum_of_text_says_that_it_is_text(ask, pieces):
    check(ask("SELECT sum(pieces) FROM t", f'{{"pieces": {pieces}}}\n', "t.jsonl"), ["2"], or_says="VARCHAR|text")


@pytest.mark.parametrize("records", ["", pytest.param("A,2\n", id="control")])
def test_a_sum_of_a_file_with_only_a_header_says_so(ask, records):
    answer = ask("SELECT depot, sum(pieces) FROM t GROUP BY depot", "depot,pieces\n" + records)
    check(answer, ["A,2"] if records else [], or_says="VARCHAR|text|no records")


@pytest.mark.parametrize("kind", ["", pytest.param("TIMESTAMP", id="control")])
def test_a_series_takes_bare_text_as_its_stop(ask, kind):
    sql = f"SELECT count(*) FROM generate_series(TIMESTAMP '2026-01-01 06:00', {kind} '2026-01-03', INTERVAL 1 DAY)"
    check(ask(sql), ["2"])


@pytest.mark.parametrize(
    "value",
    [
        "{'at': v}",
        "map([1], [v])",
        pytest.param("[v]", id="control"),
    ],
)
def test_a_nested_local_time_in_csv_is_not_called_utc(ask, value):
    (row,), _ = ask(f"SELECT {value} FROM t", column("2026-01-01 05:15:00"), **TOKYO)
    assert re.search("05:15:00[^Z]", row), row


@pytest.mark.parametrize("zone", ["EDT", pytest.param("UTC", id="control")])
def test_a_date_format_names_a_zone_that_it_cannot_read(ask, zone):
    scans = column(f"21/06/2026 09:00 {zone}", f"03/07/2026 10:00 {zone}")
    answer = ask("SELECT arg_max(id, v) FROM t", scans, date_format="%d/%m/%Y %H:%M %Z")
    check(answer, ["2"], or_says="EDT")
