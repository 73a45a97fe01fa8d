"""Titles, comments and empty rows are not counted as records, and what was assumed of a first line is said."""

import pytest

from support.files import folder_of, rows_and_warnings

ALL = "SELECT depot, kg FROM t ORDER BY 1"
TABLE = "depot,kg,seen on,note\nA,9.5,2026-01-05,x\nB,1250.75,2026-01-06,y\n"
ROWS = [("A", 9.5), ("B", 1250.75)]


@pytest.mark.parametrize(
    ("text", "told"),
    [
        ("Scans for December,,,\n,,,\n" + TABLE, '"Scans for December", above the header of b.csv'),
        ("Scans\nExported:,2026-01-07\n\n" + TABLE, "--skip-lines"),
        ("Where,,When,\n" + TABLE, "--skip-lines"),
        ("# Exported on Monday, at noon\n# By the depot\n" + TABLE, ""),
        ("sep=;\n" + TABLE.replace(",", ";"), ""),
        (TABLE + "   \n\n", ""),
        (TABLE.replace("\nB", "\n,\nB"), ""),
        (TABLE + ",,,\n, ,,\n", "--keep-empty-rows"),
    ],
)
@pytest.mark.parametrize("others", [{}, {"a.csv": TABLE}], ids=["lone", "later"])
def test_lines_that_are_no_records_are_left_out(tmp_path, text, told, others):
    rows, warnings = rows_and_warnings(folder_of(tmp_path, others | {"b.csv": text}), ALL)
    assert rows == sorted(ROWS * (1 + len(others)))
    assert told in warnings
    assert bool(told) == bool(warnings)


@pytest.mark.parametrize(
    ("text", "records"),
    [("A,,\nB,1,2\nC,3,4\n", 3), ("#,depot\n1,A\n2,B\n", 2), ("#f00,1\n#0f0,2\nblue,3\n", 3), ("tags\na|b\nc|d\n", 2)],
)
def test_a_record_or_a_header_is_not_taken_for_a_title(tmp_path, text, records):
    assert rows_and_warnings(folder_of(tmp_path, {"a.csv": text}), "SELECT count(*) FROM t")[0] == [(records,)]


def test_the_lines_to_skip_can_be_given(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "From,1,to,31\n\nA,b,c,d\n" + TABLE})
    assert rows_and_warnings(table, ALL, skip_lines=3) == (ROWS, "")


def test_a_name_in_words_is_the_column_that_another_file_has_with_underscores(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "scan_time,kg\n09:00,1\n", "b.csv": "Scan Time,KG\n10:00,2\n"})
    assert rows_and_warnings(table, "SELECT * FROM t ORDER BY 1") == ([("09:00:00", 1), ("10:00:00", 2)], "")
    both = folder_of(tmp_path, {"both/a.csv": "a b,a_b\n1,2\n"}) / "both"
    assert rows_and_warnings(both, "SELECT * FROM t") == ([(1, 2)], "")


@pytest.mark.parametrize(
    ("text", "notes"),
    [
        ('n, note, kg\n1, "a,\n b" , 2\n2, c  , 3\n3, " d", \n', ["a,\n b", "c", " d"]),
        ("n,note,kg\n1, a, 2\n2, b, 3\n", ["a", "b"]),
        ("n,note,kg\n1, a,2\n2, b,3\n", [" a", " b"]),
    ],
)
def test_a_space_is_dropped_only_if_one_follows_every_delimiter(tmp_path, text, notes):
    rows, _ = rows_and_warnings(folder_of(tmp_path, {"a.csv": text}), "SELECT note FROM t ORDER BY n")
    assert [note for (note,) in rows] == notes


@pytest.mark.parametrize(
    "text", ["2026-01-01,2000\n2026-01-02,150\n", "2026-01-01,0,1\n2026-01-02,5,3\n", "York,2000\nYork,150\n"]
)
def test_a_first_record_may_have_numbers_that_look_like_names(tmp_path, text):
    assert rows_and_warnings(folder_of(tmp_path, {"a.csv": text}), "SELECT count(*) FROM t")[0] == [(2,)]
