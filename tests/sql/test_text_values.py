"""Dates, numbers, missing values and encodings, as people's files have them, are read rightly or are asked about."""

import csv
import gzip
import io
import json
from datetime import datetime

import pytest

import firstlight
from support.files import assert_right, folder_of, refusal, rows_and_warnings

ALL = "SELECT * FROM t ORDER BY 1"
TIMES = [datetime(2026, 9, 1, 0, 5), datetime(2026, 12, 30, 12, 15), datetime(2027, 1, 2, 17)]


def column_of(values, delimiter=";"):
    text = io.StringIO()
    csv.writer(text, delimiter=delimiter).writerows([("n", "x"), *enumerate(values)])
    return text.getvalue()


def values_in(table, *words, **options):
    """The column `x`, which must be read with no warning."""
    rows, warnings = rows_and_warnings(table, "SELECT x FROM t ORDER BY n", *words, **options)
    assert warnings == ""
    return [value for (value,) in rows]


@pytest.mark.parametrize("suffix", ["csv", "jsonl"])
def test_times_are_read_in_the_order_that_their_column_shows(tmp_path, suffix):
    forms = [
        "%d/%m/%Y %H:%M:%S",
        "%d.%m.%Y %H:%M",
        "%d-%m-%Y %H:%M:%S.000",
        "%-m/%-d/%Y %-I:%M %p",
        "%m/%d/%y %H:%M",
        "%d %b %Y %H:%M:%S",
        "%d-%b-%y %H:%M",
        "%B %-d, %Y, %I:%M%p",
        "%a, %d %b %Y %H:%M:%S +0000",
        "%d/%b/%Y:%H:%M:%S +0000",
        "%Y-%m-%d %I:%M:%S %p",
        "%Y-%m-%d %H:%M",
    ]
    records = [{f"c{n}": at.strftime(form) for n, form in enumerate(forms)} for at in TIMES]
    lines = map(json.dumps, records) if suffix == "jsonl" else map(";".join, [records[0], *map(dict.values, records)])
    table = folder_of(tmp_path, {f"a.{suffix}": "\n".join(lines)})
    assert rows_and_warnings(table, ALL) == ([(f"{at.isoformat()}Z",) * len(forms) for at in TIMES], "")


@pytest.mark.parametrize(
    ("written", "right"),
    [
        (["30/12/2026", "01/02/2027", "NA"], ["2026-12-30", "2027-02-01", None]),
        (["30/12/2026", "12/31/2026", "05/05/2026"], ["2026-12-30", "2026-12-31", "2026-05-05"]),
        (["9:05 PM", "12:00 am"], ["21:05:00", "00:00:00"]),
        (["9,5", "1.250,75", "-1.200", "3"], [9.5, 1250.75, -1200, 3]),
        (["9.5", "1,250.75", "1,200"], [9.5, 1250.75, 1200]),
        (["1,200,300", "1,200"], [1_200_300, 1200]),
        (["1\u00a0250,75", "\u22128,25", "1'000"], [1250.75, -8.25, 1000]),
        (["9.5", "8,25"], [9.5, 8.25]),
        (["9.5", "NA", "n/a", "NULL", "\\N", "#N/A", " ", "-", "#DIV/0!"], [9.5, *[None] * 8]),
        (["true", "NULL"], [True, None]),
        (["NA", "SE", "NULL"], None),
        (["NA", "None"], None),
        (["1,2", "3,4,5"], None),
        (["1.2.10", "1.3.11"], None),
        (["192.168.100.200", "192.168.100.201"], None),
        (["123 456 789", "987 654 321"], None),
        (["10001", "10002", "00501"], None),
    ],
    ids=str,
)
def test_a_column_is_read_as_its_values_settle(tmp_path, written, right):
    assert values_in(folder_of(tmp_path, {"a.csv": column_of(written)})) == (right or written)


@pytest.mark.parametrize(
    ("written", "option", "right"),
    [
        (["01/02/2026", "03/04/2026"], "--date-format=dmy", ["2026-02-01", "2026-04-03"]),
        (["01/02/2026", "03/04/2026"], "--date-format=mdy", ["2026-01-02", "2026-03-04"]),
        (["01/02/2026 9:05", "2026-03-04"], "--date-format=%d/%m/%Y", ["2026-02-01T09:05:00Z", "2026-03-04T00:00:00Z"]),
        (["26/12/30"], "--date-format=ymd", ["2026-12-30"]),
        (["1,234", "7"], "--decimal-comma", [1.234, 7]),
        (["1,234", "7"], "--decimal-comma=false", [1234, 7]),
    ],
    ids=str,
)
def test_a_value_with_two_meanings_fails_only_the_queries_that_read_it(tmp_path, written, option, right):
    table = folder_of(tmp_path, {"a.csv": column_of(written)})
    message = refusal(table, skip_bad_records=True)
    assert f'a.csv, line 2: x has "{written[0]}"' in message
    assert option.split("=")[0] in message
    assert_right(table, "SELECT count(n) FROM t", [(len(written),)])
    assert values_in(table, option) == right


@pytest.mark.parametrize("text", ["kg;n\n9,5;1.200\n", 'kg,n\n9.5,"1,200"\n'])
def test_a_column_that_shows_no_decimal_mark_takes_that_of_the_others(tmp_path, text):
    assert rows_and_warnings(folder_of(tmp_path, {"a.csv": text}), ALL) == ([(9.5, 1200)], "")


def test_declared_types_take_the_options_too(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "kg;day;n\n1.200;01022026;1.200\n9,5;30122026;NA\n"})
    schema = "t=kg DECIMAL(8,1), day DATE, n INT"
    assert "--decimal-comma" in refusal(table, schema=schema)
    right = [(9.5, "2026-12-30", None), (1200, "2026-02-01", 1200)]
    sql = "SELECT kg::DOUBLE, day, n FROM t ORDER BY 1"
    assert_right(table, sql, right, schema=schema, decimal_comma=True, date_format="%d%m%Y")


def test_a_given_marker_is_null_in_every_column(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "n,kg,note\n1,-999,absent\n2,absent,NA\n3,5,x\n"})
    right = [(1, None, None), (2, None, "NA"), (3, 5, "x")]
    assert rows_and_warnings(table, ALL, "--null", "-999", "--null", "absent") == (right, "")


@pytest.mark.parametrize(
    ("text", "told"),
    [
        (column_of(["9.5", "about 8", "1250.75"]), 'x is text, and is compared as text, because a.csv has "about 8"'),
        (column_of(["9.5 kg", "1250.75 kg"]), '"9.5 kg"'),
        (column_of(["$9.50", "$1,250.75"]), '"$9.50"'),
        (column_of(["2026-12-30", "2026-12-31", "soon"]), '"soon"'),
        (column_of(["1.200", "3"]), "--decimal-comma"),
        (column_of(["1,2", "3,4"], ","), "--decimal-comma"),
    ],
)
def test_an_answer_says_what_was_assumed_of_a_column(tmp_path, text, told):
    assert told in rows_and_warnings(folder_of(tmp_path, {"a.csv": text}), ALL)[1]


@pytest.mark.parametrize(
    ("encoding", "name"), [("windows-1252", "Malmö €"), ("utf-16", "Malmö 上"), ("shift_jis", "表ソ")]
)
@pytest.mark.parametrize("suffix", ["csv", "jsonl.gz"])
def test_another_encoding_is_named_and_never_skipped_on_our_advice(tmp_path, encoding, name, suffix):
    as_json = gzip.compress(json.dumps({"n": 0, "x": name}, ensure_ascii=False).encode(encoding))
    table = folder_of(tmp_path, {f"a.{suffix}": column_of([name]).encode(encoding) if suffix == "csv" else as_json})
    message = refusal(table)
    assert "--encoding" in message
    assert "--skip-bad-records" not in message
    assert values_in(table, encoding=encoding) == [name]


def test_a_file_of_several_blocks_is_decoded_whole(tmp_path):
    table = folder_of(tmp_path, {"a.csv": ("größe,ort\n" + '1,"Malmö\nÅre"\n' * 700_000).encode("latin-1")})
    assert_right(table, 'SELECT ort, sum("größe") FROM t GROUP BY 1', [("Malmö\nÅre", 700_000)], encoding="latin1")


@pytest.mark.parametrize(
    ("option", "told"),
    [
        ({"encoding": "klingon"}, "no known encoding"),
        ({"encoding": "shift_jis"}, "not Shift_JIS"),
        ({"date_format": "DD/MM/YYYY"}, "%d/%m/%Y"),
    ],
)
def test_an_option_that_cannot_be_right_is_refused(tmp_path, option, told):
    assert told in refusal(folder_of(tmp_path, {"a.csv": b"n,x\n1,\xff\xff\n"}), **option)


def test_nested_json_has_lists_and_structs_in_the_table_and_its_sample(cluster, tmp_path):
    records = [
        {"tags": ["x", None], "to": {"land": "SE", "on": "30/12/2026"}, "boxes": [{"kg": 1}, {"kg": 2.5, "ids": [7]}]},
        {"tags": [], "to": {"on": "01/02/2027", "zip": 7}, "boxes": None, "odd": {"a": 1}, "none": {}},
        {"odd": [1]},
    ]
    folder_of(tmp_path, {"a.jsonl": "".join(json.dumps(record) + "\n" for record in records) * 60_000})
    cluster.add_table("nested", tmp_path, sample="1/4")
    cluster.run("table", "wait", "nested")
    sql = """SELECT sum(length(tags)), count("to".land), max("to"."on"), sum(boxes[2].kg), sum(boxes[2].ids[1]),
        min(odd), max(none) FROM nested"""
    [row] = cluster.sql(sql)[-1]["rows"]
    assert list(row.values()) == [120_000, 60_000, "2027-02-01", 150_000, 420_000, "[1]", "{}"]


def test_a_member_is_named_in_any_case(tmp_path):
    table = folder_of(tmp_path, {"a.jsonl": '{"shipTo":{"Geo":{"postCode":"LS1"}},"boxes":[{"netKg":2}]}'})
    assert_right(table, "SELECT shipTo.geo.postCode, sum(t.boxes[1].netKg) FROM t GROUP BY 1", [("LS1", 2)])


def test_json_that_is_nested_very_deeply_is_text_from_there_on(tmp_path):
    table = folder_of(tmp_path, {"a.jsonl": '{"x":' + "[" * 5000 + "]" * 5000 + "}"})
    assert_right(table, f"SELECT length(x{'[1]' * 8}) FROM t", [(2 * (5000 - 8),)])


@pytest.mark.parametrize(
    ("text", "right"),
    [
        ('{"n":1,"x":"}{"}{"n":2} {"n":3,"x":"c"}\n{"n":4,"x":"d"}', ["}{", None, "c", "d"]),
        ('[{"n":1,"x":1},{"n":2,"x":2}]\n', [1, 2]),
        ('{"n":1,"s":"\\"NaN","x":NaN}\n{"n":2,"x":-Infinity}\n{"n":3,"x":1}\n', ["NaN", "-Infinity", 1]),
    ],
)
def test_json_as_firehose_pandas_and_python_write_it(tmp_path, text, right):
    assert values_in(folder_of(tmp_path, {"a.json": text})) == right


def test_options_are_kept_for_new_files_and_when_the_table_is_added_again(monkeypatch, tmp_path):
    def write(name):
        folder_of(tmp_path, {name: "a;b;c;d\nort;kg;tag;rest\nKöln;1,250;01.02.2026;leer\n;;;\n".encode("cp1252")})

    monkeypatch.delenv("FIRSTLIGHT_CLUSTER", raising=False)
    options = {"date_format": "dmy", "null_markers": ["leer"], "decimal_comma": True, "encoding": "cp1252"}
    sql = "SELECT count(*), max(ort), sum(kg), max(month(tag)), count(rest) FROM t"
    with firstlight.connect() as db:
        write("1.csv")
        db.add_table("t", tmp_path, skip_lines=1, keep_empty_rows=True, **options)
        write("2.csv")
        assert list(db.sql(sql).exact().rows[0].values()) == [4, "Köln", 2.5, 2, 0]
        db.add_table("t", tmp_path)
        assert list(db.sql(sql).exact().rows[0].values()) == [4, "Köln", 2.5, 2, 0]


@pytest.mark.parametrize(
    ("old", "new", "told"),
    [
        ({"0.csv": "n;x\n1;1.200\n"}, "n;x\n2;9,5\n", "--decimal-comma"),
        ({"0.csv": "n,x\n1,30/12/2026\n2,01/02/2026\n"}, "n,x\n3,12/31/2026\n", "--date-format"),
        ({"0.csv": "n,x\n1,5\n", "2.csv": "2,7\n"}, "x,n\n0,3\n", "--header"),
        ({"0.csv": 'n,x\n1,"a\\\\b"\n'}, 'n,x\n2,"5\\" pipe"\n', "--quoting"),
        ({"0.csv": "n,x\n1,5\n"}, "n,x\n2,absent\n", "--null"),
    ],
)
def test_a_new_file_never_gives_an_old_value_another_meaning(cluster, tmp_path, old, new, told):
    cluster.add_table("growing", folder_of(tmp_path, old))
    assert cluster.sql("SELECT x FROM growing")[-1]["rows"]
    for name, text in [("1.csv", new), ("3.csv", new.splitlines()[0])]:
        folder_of(tmp_path, {name: text})
        assert told in cluster.firstlight.fail("sql", "SELECT x FROM growing", cluster=cluster.urls)


def test_the_order_of_dates_outlasts_the_file_that_showed_it(cluster, tmp_path):
    folder_of(tmp_path, {"0.csv": "n,x\n1,30/12/2026\n", "1.csv": "n,x\n2,01/02/2027\n"})
    cluster.add_table("expiring", tmp_path, follow_removals=True)
    (tmp_path / "0.csv").unlink()
    assert cluster.sql("SELECT x FROM expiring")[-1]["rows"] == [{"x": "2027-02-01"}]
