"""CSV is read as its writer meant, or refused with the option that says what was meant."""

import csv
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pytest

from support.files import (
    assert_right,
    assert_right_or_refused,
    folder_of,
    is_control,
    last_event,
    refusal,
    rows_and_warnings,
)


@pytest.mark.parametrize(
    ("files", "sql", "right", "schema"),
    [
        pytest.param(
            {"p0.csv": "depot,kg\nA,1\nB,2\n", "p1.csv": "C,\nD,4\nE,5\n"},
            "SELECT count(*), sum(kg) FROM t",
            [(5, 12)],
            None,
            id="split_file_starts_with_a_null",
        ),
        pytest.param(
            {"p0.csv": "depot,event\nA,in\nB,out\n", "p1.csv": "C,in\nD,out\n", "p2.csv": "E,in\nF,out\n"},
            "SELECT count(*), count(depot) FROM t",
            [(6, 6)],
            None,
            id="split_file_is_all_text",
        ),
        pytest.param(
            {"p0.csv": "A,1\nB,2\n", "p1.csv": "C,\nD,4\nE,5\n"},
            "SELECT count(*) FROM t",
            [(5,)],
            None,
            id="no_file_has_a_header",
        ),
        pytest.param(
            {"p0.csv": "id,tags\n1,a\n", "p1.csv": "2,a|b|c\n3,d|e|f\n"},
            "SELECT count(*), sum(id) FROM t",
            [(3, 6)],
            None,
            id="split_file_gets_another_delimiter",
        ),
        pytest.param(
            {"p0.csv": "A,1\nB,2\n", "p1.csv": "C,NA\nD,4\n"},
            "SELECT count(*) FROM t",
            [(4,)],
            "t=depot VARCHAR, kg DOUBLE",
            id="with_a_schema_a_bad_first_record_vanishes",
        ),
        pytest.param(
            {"p0.csv": "depot,kg\nA,1\nB,2\n", "p1.csv": "D,4\nC,\nE,5\n"},
            "SELECT count(*), sum(kg) FROM t",
            [(5, 12)],
            None,
            id="control",
        ),
    ],
)
def test_a_csv_files_first_record_is_not_mistaken_for_a_header(tmp_path, request, files, sql, right, schema):
    """A wrong guess of a header or a delimiter would drop a record, and put the rest of its file in made-up columns."""
    table = folder_of(tmp_path / "t", files)
    assert_right_or_refused(table, sql, right, schema=schema, may_refuse=not is_control(request))


@pytest.mark.parametrize(
    ("name", "text", "right"),
    [
        pytest.param("a.csv", 'id,note\n1,"5\\" pipe"\n2,ok\n', [(1, '5" pipe'), (2, "ok")], id="spark_escape"),
        pytest.param(
            "a.csv",
            'id,note\n1,"pipe 5\\""\n2,x\n3,y\n4,"say \\"hi"\n5,z\n',
            [(1, 'pipe 5"'), (2, "x"), (3, "y"), (4, 'say "hi'), (5, "z")],
            id="spark_escape_swallows_records",
        ),
        pytest.param(
            "a.csv",
            'id,note\n1,"Fragile\n2,x\n3,y\n4,"pipe"\n5,z\n',
            [(1, '"Fragile'), (2, "x"), (3, "y"), (4, '"pipe"'), (5, "z")],
            id="stray_quote_swallows_records",
        ),
        pytest.param("a.tsv", 'id\tnote\n1\t"Fragile" goods\n', [(1, '"Fragile" goods')], id="tsv_loses_quotes"),
        pytest.param("a.csv", 'id,note\n1,"5"" pipe"\n2,"a\nb"\n', [(1, '5" pipe'), (2, "a\nb")], id="control"),
    ],
)
def test_text_after_a_closing_quote_is_not_glued_to_the_field(tmp_path, request, name, text, right):
    """A closing quote that no delimiter follows means that the quoting was misread. Accepting it changes values, and
    swallows whole records."""
    table = folder_of(tmp_path / "t", {name: text})
    assert_right_or_refused(table, "SELECT * FROM t ORDER BY id", right, may_refuse=not is_control(request))


def test_skipping_bad_records_accounts_for_all_that_a_stray_quote_swallowed(tmp_path):
    """Of five lines, one is bad. Those that are read and those that are counted as skipped must add up to five."""
    table = folder_of(tmp_path / "t", {"a.csv": 'id,note,kg\n1,"Fragile\n2,ok,2\n3,ok,3\n"4",pipe,4\n5,ok,5\n'})
    event = last_event("sql", "SELECT count(*) AS n FROM t", table=f"t={table}", skip_bad_records=True)
    assert event is None or event["rows"][0]["n"] + event.get("skipped_records", 0) == 5


@pytest.mark.parametrize(
    ("ending", "rows"),
    [
        pytest.param("\r", 3, id="small"),
        pytest.param("\r", 20_000, id="large"),
        pytest.param("\r\n", 20_000, id="control"),
    ],
)
def test_a_csv_file_with_cr_line_endings(tmp_path, request, ending, rows):
    """The whole file must not be taken for its header."""
    lines = ["depot,event,who", *(f"D{row % 50},in,x" for row in range(rows))]
    table = folder_of(tmp_path / "t", {"a.csv": ending.join(lines) + ending})
    assert_right_or_refused(table, "SELECT count(*) FROM t", [(rows,)], timeout=20, may_refuse=not is_control(request))


SPARK = "part-0000{}-5c1f6a0e-8d0b-4a57-9d3e-0c2b7f1e9a44-c000.csv".format
NOTES = ['5" pipe', "a,b", "two\nlines", "C:\\new, old\\", "Ölfaß", "x;y|z"]
ALL = "SELECT * FROM t ORDER BY 1"


@pytest.mark.parametrize(
    ("files", "right"),
    [
        ({"0.csv": "depot,kg\nA,1\n", "1.csv": "C,\nD,4\n"}, [("A", 1), ("C", None), ("D", 4)]),
        ({"0.csv": "A,1\nB,2\n", "1.csv": "C,\n"}, [("A", 1), ("B", 2), ("C", None)]),
        ({"0.csv": "C,\nD,4\n", "1.csv": "E,5\n"}, [("C", None), ("D", 4), ("E", 5)]),
        ({"0.csv": "depot,kg\n", "1.csv": "", "2.csv": "A,1\n"}, [("A", 1)]),
        ({"0.csv": "id,tags\n1,a\n", "1.csv": "2,a|b|c\n"}, [(1, "a"), (2, "a|b|c")]),
        ({"0.csv": "1,a|b|c\n2,d\n3,e|f\n"}, [(1, "a|b|c"), (2, "d"), (3, "e|f")]),
        ({"0.csv": "00501,1\n10001,2\n"}, [("00501", 1), ("10001", 2)]),
        ({"0.csv": "A,0\nB,1\nC,2\n"}, [("A", 0), ("B", 1), ("C", 2)]),
        ({"0.csv": "D0,0\nD1,7\n"}, [("D0", 0), ("D1", 7)]),
        ({"0.csv": "col1,Q1 2024,\nval1,$12.50,\n"}, [("val1", "$12.50", None)]),
        ({"0.csv": "depot,2026-01-01,2026-01-02\nA,1,2\n"}, [("A", 1, 2)]),
        ({"0.csv": "depot,region\nA,north\n", "1.csv": "Region,Depot\nsouth,B\n"}, [("A", "north"), ("B", "south")]),
    ],
)
def test_headers_and_delimiters_are_decided_for_the_whole_table(tmp_path, files, right):
    assert_right(folder_of(tmp_path, files), ALL, right)


@pytest.mark.parametrize(
    ("files", "schema", "option", "value", "rows"),
    [
        ({"0.csv": "depot,event\nA,in\n", "1.csv": "C,in\nD,out\n"}, None, "header", "first", 3),
        ({"0.csv": "A,in\nB,out\n", "1.csv": "C,in\nD,out\n"}, None, "header", "none", 4),
        ({"0.csv": "A,1\nB,2\n", "1.csv": "C,x7\nD,4\n"}, None, "header", "none", 4),
        (
            {"0.csv": "depot,kg,2024\nA,1,2\n", "1.csv": "depot,2025,2026\nB,1,2\n", "2.csv": "depot,7\nC,1\n"},
            None,
            "header",
            "all",
            3,
        ),
        ({SPARK(0): "A,x7\nB,2\n", SPARK(1): "C,3\nD,4\n"}, None, "header", "none", 4),
        ({"0.csv": "name,kind,kg\nA,in,1\n", "1.csv": "B,name,\nC,out,\n"}, None, "header", "first", 3),
        ({"0.csv": "1;1,5\n2;2,5\n"}, None, "delimiter", ";", 2),
        ({"0.tsv": 'id\tnote\n1\t"Fragile" goods\n2\t"open\n3\tx\n'}, None, "quoting", "none", 3),
        ({"0.csv": "id,note\n" + "1,x\n" * 50_000 + '2,"5\\" pipe"\n'}, None, "quoting", "backslash", 50_001),
        ({"0.csv": "D7,in\nD12,out\n"}, None, "header", "none", 2),
        ({"0.csv": "ann@example.org,Leeds\nb.o.b@example.com,York\n"}, None, "header", "none", 2),
        ({"0.csv": "depot,2024\nA,1\n"}, None, "header", "all", 1),
        ({"0.csv": "depot,1,2,3\nA,7,5,9\n"}, None, "header", "all", 1),
        ({"0.csv": "0,1\n0.5,0.25\n"}, None, "header", "all", 1),
        ({"0.csv": "depot,2024,2025\nA,1,2\n"}, None, "header", "all", 1),
        ({"0.csv": "Site,Kind\nA,in\n", "1.csv": "Site,Kind\nB,out\n"}, "t=a TEXT, b TEXT", "header", "all", 2),
        ({"0.csv": "depot,10,20,50\nA,1,7,3\n"}, None, "header", "all", 1),
        ({"0.csv": "depot,10,50\nA,1,7\n"}, "t=depot TEXT, small INT, large INT", "header", "all", 1),
        ({"0.csv": "Name,10,50\nAnn,1,7\n", "1.csv": "Name,10,50\nBob,2,3\n"}, None, "header", "all", 2),
        ({"0.csv": "Site,Kind\nA,in\n"}, "t=a TEXT, b TEXT", "header", "all", 1),
        ({"0.csv": "Name,10,20,50\nAnn,1,7,3\n"}, None, "header", "all", 1),
        ({"0.csv": "Name,0.5,2.5,5.0\nAnn,1.0,7.0,2.0\nBob,,3.0,4.0\n"}, None, "header", "all", 2),
        ({"0.csv": "Name,10,20,50\nAnn,7,1,3\n", "1.csv": "Name,5,20,50\nBob,3,2,4\n"}, None, "header", "all", 2),
        ({"0.csv": "Name,10,20,50\nAnn,7,1,3\n"}, "t=who TEXT, s INT, m INT, l INT", "header", "all", 1),
        ({"0.csv": "Name,10,50\nAnn,7,1\n"}, None, "header", "all", 1),
        ({"0.csv": "Name,City\nAnn,York\n"}, "t=a TEXT, b TEXT", "header", "all", 1),
    ],
)
def test_what_cannot_be_told_is_refused_with_the_option_that_settles_it(tmp_path, files, schema, option, value, rows):
    table, sql = folder_of(tmp_path, files), "SELECT count(*) FROM t"
    assert f"--{option}" in refusal(table, sql, schema=schema)
    assert_right(table, sql, [(rows,)], schema=schema, **{option: value})


@pytest.mark.parametrize(
    ("files", "schema"),
    [
        ({"0.csv": "Leeds,12,30\nYork,40,11\n"}, None),
        ({"0.csv": "Delhi,28.6,77.2\nParis,48.9,2.4\n"}, "t=city TEXT, lat DOUBLE, lon DOUBLE"),
        ({"0.csv": "Ann,1,5,70\nBob,9,2,30\nEve,2,4,30\n"}, None),
        ({"0.csv": "Ann,70,1,5\nBob,2,30,4\n"}, None),
        ({"0.csv": "Ann,1,7,9\nAnn,7,3,5\n"}, None),
        ({"0.csv": "P100,1,7,9\nP101,7,3,5\n"}, None),
        ({SPARK(0): "Ann,10,20,50\nBob,1,7,3\n"}, None),
        ({"0.csv": "Leeds,North\nDover,South\n"}, "t=depot TEXT, region TEXT"),
        ({"0.csv": "apple\npear\n"}, "t=word TEXT"),
    ],
)
def test_a_first_line_that_is_plainly_a_record_needs_no_option(tmp_path, files, schema):
    rows = sum(text.count("\n") for text in files.values())
    assert_right(folder_of(tmp_path, files), "SELECT count(*) FROM t", [(rows,)], schema=schema)


def test_a_header_may_spell_the_declared_names_with_spaces(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "Depot Name,Event Type\nA,in\n"})
    assert_right(table, ALL, [("A", "in")], schema="t=depot_name VARCHAR, event_type VARCHAR")


def test_csv_as_spark_writes_it(tmp_path):
    """There is no header, a backslash escapes inside quotes, and only the empty string is `""`."""
    files = {
        SPARK(0): '1,"C:\\\\new, old",2026-01-05T10:00:00.000Z\n2,"",\n3,,\n4,a\\b,\n',
        SPARK(1): '5,"pipe 5\\"",\n6,"say \\"hi\\",\nthen",\n',
        SPARK(2): "",
        "_SUCCESS": "",
    }
    notes = ["C:\\new, old", "", None, "a\\b", 'pipe 5"', 'say "hi",\nthen']
    right = [(n, note, "2026-01-05T10:00:00Z" if n == 1 else None) for n, note in enumerate(notes, 1)]
    assert_right(folder_of(tmp_path / "t", files), ALL, right)
    assert_right(tmp_path / "t" / SPARK(0), ALL, right[:4])


@pytest.mark.parametrize("columns", [["note", "other"], [0, 1]])
def test_csv_as_pandas_writes_it(tmp_path, columns):
    """The index comes first, with no name, and columns may have numbers for names."""
    pd.DataFrame([[note, "x"] for note in NOTES], columns=columns).to_csv(tmp_path / "a.csv")
    assert_right(tmp_path, ALL, [(n, note, "x") for n, note in enumerate(NOTES)])


@pytest.mark.parametrize(
    "frame",
    [
        pytest.param(pd.Series([3, 4], index=["a", "b"]), id="series"),
        pytest.param(pd.DataFrame([[6, 9], [7, 3]], index=[5, 9]), id="filtered_array"),
        pytest.param(pd.DataFrame({"depot": ["A", "B", "A"]}).groupby("depot").size(), id="group_sizes"),
    ],
)
def test_the_numbers_that_pandas_gives_as_names_are_not_counted_as_a_record_in_silence(tmp_path, frame):
    frame.to_csv(tmp_path / "a.csv")
    assert "--header all" in refusal(tmp_path)
    assert_right(tmp_path, "SELECT count(*) FROM t", [(2,)], header="all")


@pytest.mark.parametrize(
    ("files", "schema", "header", "rows"),
    [
        ({"0.csv": "A,in\nB,out\nC,in\n"}, None, "none", 3),
        ({SPARK(0): "A,in\nB,out\n"}, None, "none", 2),
        ({"0.csv": "A,NA\nB,2\n"}, None, "none", 2),
        ({SPARK(0): "A,in\n", SPARK(1): "A,in\n"}, None, "none", 2),
        ({"0.csv": "05/01/2026,Ann\n06/01/2026,Bob\n"}, None, "none", 2),
        ({"0.csv": "depot,2024\nA,open\nB,shut\n"}, None, "all", 2),
        ({"0.csv": "Ann,unknown\nBob,3\n"}, None, "none", 2),
        ({"0.csv": "Ann,#DIV/0!\nBob,3\n"}, None, "none", 2),
        ({"0.csv": "NA,Ann\n3,Bob\n"}, None, "none", 2),
        ({"0.csv": "Ann,Leeds\nBob,York\n"}, None, "none", 2),
    ],
)
def test_an_answer_says_what_was_assumed_of_a_first_line_until_the_option_settles_it(
    tmp_path, files, schema, header, rows
):
    table, sql = folder_of(tmp_path, files), "SELECT count(*) FROM t"
    [(counted,)], warning = rows_and_warnings(table, sql, schema=schema)
    lines = sum(text.count("\n") for text in files.values())
    told = (
        "a record. If it is not, give --header all"
        if counted == lines
        else "a header. If it is not, give --header none"
    )
    assert f"was taken for {told}" in warning
    assert rows_and_warnings(table, sql, schema=schema, header=header) == ([(rows,)], "")


def test_a_word_above_numbers_is_a_name_unless_the_option_says_otherwise(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "Ann,absent\nBob,3\n"})
    assert rows_and_warnings(table, "SELECT absent FROM t") == ([(3,)], "")
    assert_right(table, "SELECT count(*) FROM t", [(2,)], header="none")


def test_times_that_differ_in_their_nanoseconds_stay_different(tmp_path):
    times = pd.to_datetime(["2026-01-05 10:00:00.123456001", "2026-01-05 10:00:00.123456002"])
    pd.DataFrame({"seen": times}).to_csv(tmp_path / "a.csv")
    assert_right(tmp_path, "SELECT count(DISTINCT seen) FROM t", [(2,)])


def test_csv_as_duckdb_writes_it(tmp_path):
    notes = [*NOTES, "", None]
    rows = pa.table({"id": range(len(notes)), "note": notes, "kg": [float("inf"), None, *[1.5] * 6]})
    duckdb.from_arrow(rows).write_csv(str(tmp_path / "a.csv"))
    assert_right(tmp_path, ALL, list(zip(range(len(notes)), notes, ["Infinity", None, *[1.5] * 6], strict=True)))


@pytest.mark.parametrize("delimiter", [",", ";"])
def test_csv_as_excel_writes_it(tmp_path, delimiter):
    """It has CRLF, and in much of the world semicolons. Only "CSV UTF-8" is UTF-8, with a byte order mark."""

    def write(encoding: str) -> Path:
        with (tmp_path / "a.csv").open("w", encoding=encoding, newline="") as file:
            writer = csv.writer(file, delimiter=delimiter)
            writer.writerows([["Id", "Note", "Paid"], *([n, note, "TRUE"] for n, note in enumerate(NOTES))])
        return tmp_path

    assert_right(write("utf-8-sig"), ALL, [(n, note, True) for n, note in enumerate(NOTES)])
    assert "UTF-8" in refusal(write("cp1252"))


def test_a_sample_is_not_kept_for_a_file_whose_borrowed_header_has_changed(cluster, tmp_path):
    """The last file has no header, so a new file before it swaps its columns. The table's columns stay the same."""
    folder_of(tmp_path, {"0.csv": "a,b\n0,0\n", "2.csv": "1,3\n" * 200_000})
    sql = "SELECT sum(a) AS a, sum(b) AS b FROM borrowing"
    for new_files, right in [
        ({}, {"a": 200_000, "b": 600_000}),
        ({"1.csv": "b,a\n0,0\n"}, {"a": 600_000, "b": 200_000}),
    ]:
        cluster.add_table("borrowing", folder_of(tmp_path, new_files), sample="1/4")
        assert cluster.sql(sql)[-1]["rows"] == [right]
        cluster.run("table", "wait", "borrowing")
        assert cluster.sql(sql)[-1]["rows"] == [right]
