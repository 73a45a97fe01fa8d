"""No value of a text file changes what the other values of its column mean."""

import json

import pytest

from sql.test_text_values import column_of, values_in
from support.files import assert_right, folder_of, refusal

SLIPPED = ["01/03/2026", "02/03/2026", "03/13/2026"]
ZONED = "2026-03-02 09:00:00+09:00"


@pytest.mark.parametrize(
    ("written", "options", "told"),
    [
        (SLIPPED, {"date_format": "dmy"}, "contradict --date-format"),
        (SLIPPED, {"date_format": "%d/%m/%Y"}, "03/13/2026"),
        (["1.200", "3.400", "9.5"], {"decimal_comma": True}, "contradict --decimal-comma"),
    ],
    ids=str,
)
def test_a_slip_does_not_overrule_an_option(tmp_path, written, options, told):
    assert told in refusal(folder_of(tmp_path, {"a.csv": column_of(written)}), **options)


def test_a_declared_column_follows_the_option(tmp_path):
    table = folder_of(tmp_path, {"a.csv": column_of(SLIPPED)})
    options = {"date_format": "dmy", "schema": "t=n INT, x DATE", "skip_bad_records": True}
    assert_right(table, "SELECT x FROM t ORDER BY n", [("2026-03-01",), ("2026-03-02",)], **options)


@pytest.mark.parametrize(
    ("written", "option", "right"),
    [
        (["12/30/2026", "05/05/2026"], "--date-format=dmy", ["2026-12-30", "2026-05-05"]),
        (["59.3293", "0.125", "-9.5", "7", "1.5e3", ".5"], "--decimal-comma", [59.3293, 0.125, -9.5, 7, 1500, 0.5]),
    ],
    ids=str,
)
def test_a_column_of_another_convention_is_read_if_no_value_is_in_doubt(tmp_path, written, option, right):
    assert values_in(folder_of(tmp_path, {"a.csv": column_of(written)}), option) == right


@pytest.mark.parametrize("local", ["2026-03-02 08:00:00", "2026-03-02", "2 Mar 2026 8:00 AM"])
@pytest.mark.parametrize("form", ["csv", "jsonl"])
def test_a_local_time_among_instants_is_read_only_in_utc(tmp_path, local, form):
    nested = "\n".join(json.dumps({"n": 1, "x": {"at": at}}) for at in (local, ZONED))
    table = folder_of(tmp_path, {f"a.{form}": column_of([local, ZONED]) if form == "csv" else nested})
    assert "times with an offset and times without" in refusal(table, skip_bad_records=True, time_zone="Asia/Tokyo")
    assert_right(table, "SELECT count(n) FROM t", [(2,)], time_zone="Asia/Tokyo")
    assert_right(
        table, f"SELECT hour({'x' if form == 'csv' else 'x.at'}) FROM t ORDER BY 1", [(0,), (8 if "8" in local else 0,)]
    )


def test_a_declared_type_settles_a_mixture_of_zones(tmp_path):
    table = folder_of(tmp_path, {"a.csv": column_of(["2026-03-02 08:00:00", ZONED])})
    assert_right(table, "SELECT hour(x) FROM t ORDER BY n", [(8,), (0,)], schema="t=n INT, x TIMESTAMPTZ")
