"""Everyday functions, casts of text to times, and ordinals mean what they do in DuckDB."""

from datetime import datetime
from hashlib import sha256

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.judge import cases, is_refusal


def over(*texts: str) -> str:
    """A table with these texts and a NULL in its column `v`, which is not a constant."""
    branches = " ".join(f"WHEN {place} THEN '{text}'" for place, text in enumerate(texts))
    return f"(SELECT id, CASE id {branches} END v FROM scans WHERE id <= {len(texts)}) texts"


@pytest.fixture
def check_file(judge, tmp_path):
    """Checks a query over the table `f`, which is a file of this text, or else Parquet in milliseconds."""

    def check(sql: str, name: str = "f.parquet", text: str = "") -> None:
        if text:
            (tmp_path / name).write_text(text)
        else:
            times = [datetime(2026, 12, 5, 10), datetime(2026, 12, 5, 10, 0, 0, 1000)]
            pq.write_table(pa.table({"t": pa.array(times, pa.timestamp("ms"))}), tmp_path / name)
        judge.duck.execute(f"CREATE OR REPLACE VIEW f AS FROM '{tmp_path / name}'")
        judge.cluster.add_table("f", tmp_path / name)
        judge.check(sql)

    return check


@cases(
    magnitudes="SELECT id, floor(log(power(10, id))), floor(log(1000)) FROM t",
    base="SELECT id, log(10, power(10, id)) >= id, log(id, 64), log(NULL, id) FROM t",
    edges="SELECT log(x), log(x::FLOAT), log(x * 0.5) FROM t",
)
def test_the_logarithm_of_a_power_of_ten_is_whole(judge, sql):
    judge.check(sql)


@cases(
    order="SELECT depot, sum(late) FROM scans GROUP BY 1 ORDER BY (2) DESC LIMIT 1",
    twice="SELECT id FROM t ORDER BY ((1)) DESC",
    union="SELECT id FROM t UNION SELECT y FROM u ORDER BY (1) DESC",
    subquery="SELECT * FROM (SELECT id FROM t ORDER BY (1) DESC LIMIT 1)",
    alias="SELECT -id AS id FROM t ORDER BY (id)",
    group="SELECT k, count(*) FROM t GROUP BY (1) ORDER BY 1",
    rollup="SELECT k, count(*) FROM t GROUP BY ROLLUP (((1))) ORDER BY 1, 2",
    past_the_end="SELECT id FROM t ORDER BY (2)",
)
def test_an_ordinal_in_brackets_is_an_ordinal(judge, sql):
    judge.check(sql, ordered=True)


TIMES = [
    "0930",
    "-5",
    "9:5",
    "09:30:00.25",
    "10:00:00Z",
    "10:00:00+02",
    "2026-01-05 10:00:00",
    "2026-01-05T10:00:00+02:00",
    "2026-01-05",
    "2026-13-05 10:00:00",
    "25:00",
    "",
]
LENGTHS = [
    "90",
    "1.5",
    "1 hour 30",
    "01:30:00",
    "1:30",
    "100:30:00.5",
    "-00:30:01",
    "1 day 01:30:00",
    "1 day -01:30:00",
    "1:60:00",
    "2 days",
    "-",
    "",
]


@cases(
    digits="SELECT '0930'::TIME",
    compared="SELECT id FROM t WHERE ts::TIME > '1700'",
    listed="SELECT id FROM t WHERE ts::TIME IN ('0', '12:00')",
    column=f"SELECT v::TIME FROM {over('0930')}",
    alternative="SELECT coalesce(ts::TIME, '1000') FROM t",
    times=f"SELECT v, TRY_CAST(v AS TIME) FROM {over(*TIMES)}",
    written_times="SELECT " + ", ".join(f"TRY_CAST('{text}' AS TIME)" for text in TIMES),
    lengths=f"SELECT v, epoch(TRY_CAST(v AS INTERVAL)) FROM {over(*LENGTHS)}",
    no_unit="SELECT '1 hour 30'::INTERVAL",
    beside_a_difference="SELECT id, epoch(coalesce(ts - dt::TIMESTAMP, '90')) FROM t",
    clock_beside_a_difference="SELECT id, epoch(coalesce(ts - dt::TIMESTAMP, '02:00:00')) FROM t",
    beside_an_interval="SELECT id, epoch(CASE WHEN id > 1 THEN INTERVAL 1 DAY ELSE '90' END) FROM t",
)
def test_text_is_read_as_a_time_or_a_length_of_time(judge, sql):
    judge.check(sql)


WORDS = over("Zürich", "\u00a0Bern\u3000 ", "\tx\u2028", "", "a,b,", "İZMİR ΟΔΟΣ", "٣", "a-b 7")


@cases(
    trim=f"SELECT trim(v), ltrim(v), rtrim(v), trim(BOTH ' ' FROM v), trim(v, ' '), trim('\u00a0a') FROM {WORDS}",
    lower=f"SELECT lower(v), lower('İ') FROM {WORDS}",
    classes=rf"SELECT v, regexp_matches(v, '^\w+$'), v ~ '^.*\d.*$', regexp_matches(v, '^\s') FROM {WORDS}",
    opposites=rf"SELECT regexp_replace(v, '\W', '_', 'g'), regexp_replace(v, '[^\S]|[-\d]', '_', 'g') FROM {WORDS}",
    boundary=rf"SELECT v, regexp_matches(v, '\brich'), regexp_matches(v, 'Z\B'), regexp_matches(v, '\\w') FROM {WORDS}",
    computed_pattern=rf"SELECT v, regexp_matches(v, '^\w{{' || (id + 6) || '}}') FROM {WORDS}",
    split=f"SELECT string_to_array(v, ','), string_to_array(v, ''), string_to_array(v, NULL) FROM {WORDS}",
    unnested=f"SELECT id, unnest(string_to_array(v, ',')) FROM {WORDS}",
    digest=f"SELECT sha256(v), upper(sha256(v)) FROM {WORDS}",
    distance=f"SELECT levenshtein(v, 'Zurich'), levenshtein('ü', 'u') FROM {WORDS}",
)
def test_functions_of_text(judge, sql):
    judge.check(sql)


def test_a_digest_that_is_encoded_as_in_postgresql_is_encoded_once(judge):
    assert judge.ask("SELECT encode(sha256(s), 'hex') = sha256(s) FROM t WHERE id = 1") == [(True,)]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        pytest.param("f.csv", "id,t\n1,2026-12-31T23:30:00Z\n", id="utc"),
        pytest.param("f.csv", "id,t\n1,2027-01-01 00:30:00+01:00\n2,2027-01-01 00:30:00\n", id="some"),
        pytest.param("f.csv", "id,t\n1,2026-12-31T23:30:00.5\n", id="local"),
        pytest.param("f.jsonl", '{"t": "2027-01-01T00:30:00-05:00"}\n', id="json"),
    ],
)
def test_a_time_with_a_zone_in_a_file_is_an_instant(check_file, name, text):
    check_file("SELECT t AT TIME ZONE 'Europe/Berlin' FROM f", name, text)


@cases(
    interval="SELECT date_trunc('day', t) + INTERVAL 1 DAY - INTERVAL 1 MICROSECOND, INTERVAL 1 MICROSECOND + t FROM f",
    default="SELECT lag(t, 1, TIMESTAMP '2026-01-01 00:00:00.000001') OVER (ORDER BY t) FROM f",
    difference="SELECT t + (TIMESTAMP '2026-01-01 00:00:00.000001' - TIMESTAMP '2026-01-01') FROM f",
    percentile="SELECT quantile_cont(t, 0.25), median(t) FROM f",
    frame="SELECT t, count(*) OVER (ORDER BY t RANGE INTERVAL '1 microsecond' PRECEDING) FROM f",
    frame_ahead="""SELECT t, count(*) OVER (
        ORDER BY t RANGE BETWEEN INTERVAL '1 microsecond' FOLLOWING AND INTERVAL '1001 microseconds' FOLLOWING
    ) FROM f""",
)
def test_arithmetic_on_milliseconds_keeps_microseconds(check_file, sql):
    check_file(sql)


@pytest.mark.parametrize(
    ("text", "sql"),
    [
        pytest.param("id,t\n1,09:30:00\n2,10:15:00\n", "SELECT id FROM f WHERE t <= '09:30'", id="time_of_day"),
        pytest.param(
            "id,t\n1,2026-12-31 9:05:00\n2,2026-12-31 10:05:00\n",
            "SELECT id FROM f ORDER BY t LIMIT 1",
            id="short_hour",
        ),
        pytest.param("id,t\n1,2026/12/31\n2,2026/01/02\n", "SELECT id FROM f WHERE t >= '2026-06-01'", id="slashes"),
        pytest.param("id,t\n1,10:05\n2,9:05\n3,\n", "SELECT id FROM f ORDER BY t LIMIT 1", id="no_seconds"),
        pytest.param("id,t\n1,10:05:00.25\n2,23:59:59\n", "SELECT t, t::VARCHAR FROM f", id="fraction"),
        pytest.param("id,t\n1,2026/10/1\n2,2026/9/30\n", "SELECT max(t) FROM f", id="short_month"),
        pytest.param("id,t\n1,2026/01/02 09:05:00\n", "SELECT t FROM f", id="slashes_and_clock"),
        pytest.param("id,t\n1,01:30:00\n2,25:00:00\n", "SELECT t FROM f", id="lengths_are_text"),
        pytest.param("id,t\n1,2026/01/02\n2,2026/13/45\n", "SELECT t FROM f", id="codes_are_text"),
        pytest.param("id,09:00,10:00\n1,5,7\n2,6,9\n", 'SELECT sum("09:00") FROM f', id="names"),
    ],
)
def test_times_in_other_forms_are_inferred(check_file, text, sql):
    check_file(sql, "f.csv", text)


@cases(
    fraction_as_text="SELECT TIME '10:00:00.27'::VARCHAR",
    backward_slice="SELECT list_slice([1, 2], 3, 1, -1)",
    ago="SELECT epoch(TRY_CAST('1 day ago' AS INTERVAL))",
    sum_of_a_list="SELECT list_sum([id, 1]) // 2, list_sum([0.1, 0.2]) = 0.3 FROM t",
    sum_of_long_integers="SELECT list_sum([9223372036854775807, id, NULL])::VARCHAR FROM t",
    sum_of_nothing="SELECT list_sum([]::INT[]), list_sum([NULL]::INT[]), list_sum(NULL::INT[]), list_sum([0.5e0])",
    whole_seconds_as_text="SELECT TIME '10:00:00'::VARCHAR, TIME '10:00:00.1' || 'x', concat(TIME '00:00:10.00001')",
    parts_ago=f"""SELECT id, epoch(TRY_CAST(v AS INTERVAL))
        FROM {over("1.5 months 2 hours AGO", "-1 day 2h ago ", "5 ago", "ago", "1 day ago ago")}""",
    backward_bounds="""SELECT a, b, list_slice([1, 2, 3, 4], a, b, -1), list_slice([1, 2, 3, 4], a, b, -2)
        FROM (SELECT unnest(range(-6, 7)) a) starts, (SELECT unnest(range(-6, 7)) b) ends""",
)
def test_rarer_functions(judge, sql):
    judge.check(sql)


def test_a_digest_from_a_subquery_is_not_encoded_again(judge):
    assert "takes a BLOB" in judge.ask("SELECT encode(h, 'hex') FROM (SELECT sha256(s) AS h FROM t)")


@cases(
    cast="SELECT encode(sha256(s)::BYTEA, 'hex') = '{}' FROM t WHERE id = 1",
    compared="SELECT sha256(s) = decode('{}', 'hex') FROM t WHERE id = 1",
    subquery="SELECT h = decode('{}', 'hex') FROM (SELECT max(sha256(s)) FROM t WHERE id = 1) d(h)",
    scalar="SELECT (SELECT sha256(s) FROM t WHERE id = 1) = decode('{}', 'hex')",
    among="SELECT decode('{}', 'hex') IN (SELECT sha256(s) FROM t)",
    union="SELECT bool_or(h = decode('{}', 'hex')) FROM (SELECT s AS h FROM t UNION SELECT sha256(s) FROM t)",
    window="SELECT max(sha256(s)) OVER () = decode('{}', 'hex') FROM t WHERE id = 1",
    join="SELECT count(*) = 1 FROM t JOIN (SELECT decode('{}', 'hex') AS b) known ON sha256(s) = b",
)
def test_a_digest_that_is_used_as_bytes_is_right_or_refused(judge, sql):
    got = judge.ask(sql.format(sha256(b"a_b").hexdigest()))
    assert is_refusal(got) or got == [(True,)]


@cases(
    of_bytes="SELECT sha256(s::BYTEA) = '{}' FROM t WHERE id = 1",
    decoded="SELECT decode(h, 'hex') = decode('{}', 'hex') FROM (SELECT sha256(s) AS h FROM t WHERE id = 1)",
    beside="SELECT h = '{}' AND s::BLOB = 'a_b'::BLOB FROM (SELECT s, sha256(s) AS h FROM t WHERE id = 1)",
    same_name="SELECT s = '{}' FROM (SELECT sha256(s::BLOB) AS s FROM t WHERE id = 1)",
)
def test_bytes_beside_a_digest_are_not_refused(judge, sql):
    assert judge.ask(sql.format(sha256(b"a_b").hexdigest())) == [(True,)]


@cases(
    computed_step="SELECT list_slice([1, 2], 3, 1, -1 - id) FROM t",
    quarter="SELECT epoch(TRY_CAST('1 quarter' AS INTERVAL))",
    any_step="""SELECT a, b, c, list_slice([1, 2, 3, 4], a, b, c) FROM (SELECT unnest(range(-6, 7)) a) starts,
        (SELECT unnest(range(-6, 7)) b) ends, (SELECT unnest([-2, -1, 1, 3, NULL]) c) steps""",
    cast_step="SELECT list_slice([1, 2], 3, 1, (-1)::INT), list_slice([1, 2, 3], 1, 3, 2::INT)",
    units=f"""SELECT id, TIMESTAMP '2024-01-31' + TRY_CAST(v AS INTERVAL)
        FROM {over("-1.5 Quarters", "2 millennia", "1 quarter 1 month ago", "1 quart", "- quarter")}""",
    terms=f"""SELECT id, epoch(TRY_CAST(v AS INTERVAL))
        FROM {over("1h30m", "-1h30m", "1h30m ago", "@ 1 day", "1 day  1 day", "1 hour 01:30:00", "1h30")}""",
)
def test_the_rarest_forms(judge, sql):
    judge.check(sql)


@cases(
    control="SELECT lpad(s, -1, 'x') FROM t",
    column="SELECT lpad(s, -1, s) FROM t WHERE s <> ''",
)
def test_padding_to_a_constant_negative_length_gives_nothing(judge, sql):
    judge.check(sql)


def test_slices_with_computed_steps_cannot_double_the_plan_without_end(judge):
    assert "Too many slices" in judge.ask(f"SELECT {'list_slice(' * 6}[1, 2]{', 1, 2, id)' * 6} FROM t")
