"""A spreadsheet's totals and padding are no records, while a row of NULLs is one."""

import gzip

import pytest

from support.files import assert_right, folder_of, last_event, refusal, rows_and_warnings

COUNT = "SELECT count(*) FROM t"


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("depot,kg\nA,1\nB,2\nTotal,3\n", {}),
        ("depot,kg\nA,1\nB,2\nTotal,3", {"schema": "t=depot TEXT, kg INT"}),
        ("depot,kg\r\nÅ,1\r\nB,-4\r\nTOTAL:,-3\r\n,\r\n\r\n", {"encoding": "windows-1252"}),
        ('id,depot,fee,mean\n1,A,$999.50,2\n2,B,$1.25,4\n,Grand Total,"$1,000.75",3\n', {}),
        ("ort;kg\nA;0,33\nB;0,33\nSumme;0,67\n", {}),
    ],
)
@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz"])
def test_a_line_of_totals_is_refused_until_the_option_says_what_it_is(tmp_path, name, text, options):
    content = text.encode("cp1252")
    table = folder_of(tmp_path, {name: gzip.compress(content) if name.endswith("gz") else content})
    assert "--keep-totals=false" in refusal(table, COUNT, **options)
    assert rows_and_warnings(table, COUNT, "--keep-totals=false", **options)[0] == [(2,)]
    assert rows_and_warnings(table, COUNT, "--keep-totals", **options)[0] == [(3,)]


@pytest.mark.parametrize("last", ["Total,7,0", "Total Recall,20,5"])
def test_a_record_may_be_called_total(tmp_path, last):
    assert_right(folder_of(tmp_path, {"a.csv": f"name,n,late\nEsso,10,5\nShell,20,\n{last}\n"}), COUNT, [(3,)])


def test_padding_may_be_longer_than_a_block(tmp_path):
    text = "ort,n\n" + f"{'ö' * 100},1\n" * 50_000 + f"{' ' * 100},\n" * 50_000
    assert_right(folder_of(tmp_path, {"a.csv": text.encode("cp1252")}), COUNT, [(50_000,)], encoding="windows-1252")


def test_a_row_of_nulls_between_records_counts_unless_the_option_says_otherwise(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "depot,n\nYork,1\n,\nHull,2\n"})
    rows, warnings = rows_and_warnings(table, COUNT)
    assert rows == [(3,)]
    assert "--keep-empty-rows=false" in warnings
    assert rows_and_warnings(table, COUNT, "--keep-empty-rows=false") == ([(2,)], "")


def test_every_line_of_a_jobs_output_is_a_record(tmp_path):
    table = folder_of(tmp_path, {"part-00000.csv": "depot,n\nYork,1\nHull,2\nTotal,3\n,\n"})
    assert rows_and_warnings(table, COUNT) == ([(4,)], "")


def test_a_note_that_mentions_a_total_may_repeat_the_only_other_flag(tmp_path):
    text = "note,lost\nok,0\ntorn,1\nok,0\ntotal loss of the parcel,1\n"
    assert rows_and_warnings(folder_of(tmp_path, {"a.csv": text}), COUNT) == ([(4,)], "")


def test_the_empty_row_above_totals_is_left_out_with_them(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "depot,n\nYork,1\nHull,2\n,\nTotal,3\n"})
    assert rows_and_warnings(table, COUNT, "--keep-totals=false")[0] == [(2,)]
    assert rows_and_warnings(table, COUNT, "--keep-totals=false", "--keep-empty-rows") == ([(3,)], "")


SUBTOTALS = "depot,n\nYork,1\nHull,2\nSubtotal,3\nBath,4\nSubtotal,4\nGrand Total,7\n"


@pytest.mark.parametrize("text", [SUBTOTALS.replace("7", "8"), "depot,n\nYork,33\nHull,33\nBath,33\nTotal,100\n"])
def test_a_total_that_is_no_sum_has_a_warning_until_the_option_confirms_it(tmp_path, text):
    table = folder_of(tmp_path, {"a.csv": text})
    assert "totals" in rows_and_warnings(table, COUNT)[1]
    assert rows_and_warnings(table, COUNT, "--keep-totals")[1] == ""


@pytest.mark.parametrize(
    "text", [SUBTOTALS, "depot,n\nYork,3\nHull,4\nTotal,7\nPrinted on Monday,\n"], ids=["subtotals", "note"]
)
def test_totals_above_the_last_line_do_not_inflate_a_sum(tmp_path, text):
    last = last_event("sql", "SELECT sum(n) FROM t", table=f"t={folder_of(tmp_path, {'a.csv': text})}")
    if last is not None:
        assert [tuple(row.values()) for row in last["rows"]] == [(7,)]


def test_totals_are_left_out_with_the_notes_below_them(tmp_path):
    table = folder_of(tmp_path, {"a.csv": "depot,n\nYork,3\nHull,4\nTotal,7\n,\nPrinted on Monday,\nPage 1,\n"})
    assert "--keep-totals=false" in refusal(table, COUNT)
    assert rows_and_warnings(table, COUNT, "--keep-totals=false")[0] == [(2,)]


def test_subtotals_are_refused_unless_they_are_called_records(tmp_path):
    table = folder_of(tmp_path, {"a.csv": SUBTOTALS})
    assert "has subtotals" in refusal(table, COUNT)
    assert rows_and_warnings(table, COUNT, "--keep-totals") == ([(6,)], "")


@pytest.mark.parametrize("last", ["10:03,total timeout reached,2", "http_requests_total,up,2"])
def test_a_word_in_a_log_or_a_name_is_no_label(tmp_path, last):
    assert_right(folder_of(tmp_path, {"a.csv": f"at,message,n\n10:01,ok,1\n10:02,ok,1\n{last}\n"}), COUNT, [(3,)])
