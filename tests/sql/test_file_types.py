"""A column's type holds each of its files' values, or else the value is refused. It never becomes another value."""

import gzip
import uuid
from datetime import datetime

import pyarrow as pa
import pytest

from support.files import FIRSTLIGHT, assert_right, folder_of, parquet, refusal

ID = "6f1c2a9e-0b7d-4e55-9c33-5d2f8a41b7e0"
LONG = 2**53 + 1


@pytest.mark.parametrize(
    ("values", "right"),
    [
        pytest.param([LONG, LONG - 1, "NaN"], [str(LONG), str(LONG - 1), "NaN"], id="long_ids_with_a_gap"),
        pytest.param([1, LONG, 1.5], ["1", str(LONG), "1.5"], id="long_ids_and_a_fraction"),
        pytest.param(["12e345", "13e999"], ["12e345", "13e999"], id="codes_like_exponents"),
        pytest.param([1, LONG], [1, LONG], id="control_integers"),
        pytest.param([123456789012345680, 1.5, "inf"], [1.2345678901234568e17, 1.5, "Infinity"], id="control_floats"),
    ],
)
def test_text_is_not_inferred_as_floats_that_would_merge_its_values(tmp_path, values, right):
    table = folder_of(tmp_path, {"a.csv": "k,v\n" + "".join(f"{k},{v}\n" for k, v in enumerate(values))})
    assert_right(table, "SELECT v FROM t ORDER BY k", [(it,) for it in right])


def test_a_long_integer_beyond_the_inference_sample_is_not_rounded(tmp_path):
    usual = '{"v":1.5}\n'
    files = {f"{number:02}.jsonl.gz": gzip.compress(usual.encode()) for number in range(40)}
    body = usual * 1_000_000 + f'{{"v":{LONG}}}\n'
    table = folder_of(tmp_path, files | {"40.jsonl.gz": gzip.compress(body.encode(), 1)})
    assert str(LONG) in refusal(table, "SELECT max(v) FROM t")


def test_long_integers_are_not_rounded_because_another_parquet_file_has_floats(tmp_path):
    """pandas writes a column of integers as floats on the day that it has a gap."""
    table = folder_of(tmp_path, {"a.parquet": parquet({"v": [LONG, 2]}), "b.parquet": parquet({"v": [1.0, None]})})
    assert str(LONG) in refusal(table)
    sql = "SELECT v FROM t WHERE v > 2"
    assert_right(table, sql, [(LONG,)], schema="t=v BIGINT")
    assert_right(table, sql, [(float(LONG),)], schema="t=v DOUBLE")
    folder_of(tmp_path, {"a.parquet": parquet({"v": [2**60, 2]})})
    assert_right(table, sql, [(2.0**60,)])
    nested = {"a.parquet": parquet({"v": [[{"id": LONG}]]}), "b.parquet": parquet({"v": [[{"id": 1.5}]]})}
    assert str(LONG) in refusal(folder_of(tmp_path, nested))


@pytest.mark.parametrize(
    ("files", "declared", "said"),
    [
        pytest.param({"a.csv": "v\n1e39\n"}, "REAL", "not of type REAL", id="csv_overflow"),
        pytest.param({"a.parquet": parquet({"v": [None, 1e39]})}, "REAL", "too large", id="parquet_overflow"),
        pytest.param({"a.parquet": parquet({"v": [20260105]})}, "DATE", "cannot be read as", id="number_as_date"),
        pytest.param({"a.parquet": parquet({"v": [1767600000]})}, "TIMESTAMP", "cannot be read as", id="seconds"),
        pytest.param({"a.parquet": parquet({"v": [datetime(2026, 1, 5)]})}, "BIGINT", "cannot be read as", id="time"),
    ],
)
def test_a_declared_type_refuses_a_value_that_it_would_turn_into_another(tmp_path, files, declared, said):
    assert said in refusal(folder_of(tmp_path, files), schema=f"t=v {declared}")


@pytest.mark.parametrize("written_as", [pa.float64(), pa.int32()], ids=["by_pandas", "by_duckdb"])
def test_a_column_of_times_may_be_numbers_in_a_file_that_has_only_nulls(tmp_path, written_as):
    empty, times = parquet({"v": pa.array([None] * 2, written_as)}), parquet({"v": [datetime(2026, 1, 5)]})
    table = folder_of(tmp_path, {"a.parquet": times, "b.parquet": empty})
    assert_right(table, "SELECT count(*), max(v) FROM t", [(3, "2026-01-05T00:00:00Z")], schema="t=v TIMESTAMP")
    folder_of(table, {"c.parquet": parquet({"v": pa.array([None, 5], written_as)})})
    assert "in c.parquet, and cannot be read as" in refusal(table, schema="t=v TIMESTAMP")


def test_durations_may_be_declared_numbers_if_they_are_in_one_unit(tmp_path):
    seconds, millis = (parquet({"v": pa.array([5], pa.duration(unit))}) for unit in ("s", "ms"))
    table = folder_of(tmp_path, {"a.parquet": seconds, "b.parquet": seconds})
    assert_right(table, "SELECT v FROM t", [(5,), (5,)], schema="t=v BIGINT")
    assert "cannot be read as" in refusal(folder_of(table, {"c.parquet": millis}), schema="t=v BIGINT")


@pytest.mark.parametrize(
    "files",
    [
        pytest.param({"a.parquet": parquet({"v": ["2026-01-05T23:00:00-05:00"]})}, id="parquet"),
        pytest.param({"v=2026-01-05T23%3A00%3A00-05%3A00/a.parquet": parquet({"k": [1]})}, id="folder"),
        pytest.param({"a.csv": "v\n2026-01-05T23:00:00-05:00\n"}, id="control"),
    ],
)
def test_text_that_is_declared_a_date_keeps_the_day_that_is_written(tmp_path, files):
    assert_right(folder_of(tmp_path, files), "SELECT v FROM t", [("2026-01-05",)], schema="t=v DATE")


@pytest.mark.parametrize(
    ("headers", "schema", "by_name", "right"),
    [
        pytest.param(["kg,km", "km,kg"], "a INT, b INT", "kg INT, km INT", [(1, 2), (4, 3)], id="reordered"),
        pytest.param(
            ["id,kg", "id,lb"], "id INT, kg INT", "id INT, kg INT, lb INT", [(1, 2, None), (3, None, 4)], id="replaced"
        ),
    ],
)
def test_a_declared_schema_does_not_match_by_position_against_the_headers(tmp_path, headers, schema, by_name, right):
    table = folder_of(tmp_path, {"a.csv": f"{headers[0]}\n1,2\n", "b.csv": f"{headers[1]}\n3,4\n"})
    assert "what the headers call them" in refusal(table, schema=f"t={schema}")
    assert_right(table, "SELECT * FROM t ORDER BY 1", right, schema=f"t={by_name}")


@pytest.mark.parametrize("headers", [["x,y", "X,Y"], ["id,x", "id,y"], ["id,kg", "Id,K G"], ["id,kg", "nr,gewicht"]])
def test_a_declared_schema_still_renames_columns_by_position(tmp_path, headers):
    table = folder_of(tmp_path, {"a.csv": f"{headers[0]}\n1,2\n", "b.csv": f"{headers[1]}\n3,4\n"})
    assert_right(table, "SELECT * FROM t ORDER BY 1", [(1, 2), (3, 4)], schema="t=id INT, kg INT")


def test_partition_values_that_are_not_utf8_stay_apart(tmp_path):
    table = folder_of(tmp_path, {f"v={name}/a.csv": "k\n1\n" for name in ("M%FCller", "M%F6ller", "M%C3%BCller")})
    assert_right(table, "SELECT v FROM t ORDER BY v", [("M%F6ller",), ("M%FCller",), ("Müller",)])


def test_a_uuid_inside_a_struct_a_list_or_a_map_is_text(tmp_path):
    ids = pa.array([uuid.UUID(ID).bytes, None], pa.uuid())
    columns = {
        "s": pa.StructArray.from_arrays([pa.array([b"\x01", None], pa.binary(1)), ids], ["raw", "id"]),
        "l": pa.ListArray.from_arrays(pa.array([0, 2, 2], pa.int32()), ids),
        "m": pa.MapArray.from_arrays(pa.array([0, 1, 2], pa.int32()), pa.array(["k", "k"]), ids),
    }
    table = folder_of(tmp_path, {"a.parquet": parquet(columns)})
    right = [({"raw": "01", "id": ID}, [ID, None], f"{{k: {ID}}}")]
    assert_right(table, f"SELECT * FROM t WHERE s.id = '{ID}'", right)


def test_an_enum_as_avro_writes_it_is_text(tmp_path):
    """pyarrow writes no ENUM, so the footer's mark of a JSON column is changed into that."""
    names = pa.array(["LOST", None, "LOST"], pa.json_())
    written = parquet({"v": names, "s": pa.StructArray.from_arrays([names], ["v"])}, store_schema=False)
    json_mark, enum_mark = b"\x25\x26\x4c\xcc", b"\x25\x08\x4c\x4c"
    assert written.count(json_mark) == 2
    table = folder_of(tmp_path, {"a.parquet": written.replace(json_mark, enum_mark)})
    assert_right(table, "SELECT * FROM t WHERE v IS NOT NULL", [("LOST", {"v": "LOST"})] * 2)


def test_durations_stay_durations_in_any_layout_and_unit(tmp_path):
    def file(unit: str, length: int) -> bytes:
        one = pa.array([length], pa.duration(unit))
        return parquet({"v": one, "d": one.dictionary_encode(), "l": pa.array([[length]], pa.list_view(one.type))})

    table = folder_of(tmp_path, {"a.parquet": file("s", 5), "b.parquet": file("ms", 6500)})
    assert_right(table, "SELECT v, d, l[1] FROM t ORDER BY v", [("00:00:05",) * 3, ("00:00:06.5",) * 3])
    assert_right(table, "SELECT count(*) FROM t WHERE v = INTERVAL 5 SECOND", [(1,)])


def test_a_parquet_output_keeps_timestamps_that_are_in_seconds(tmp_path):
    table, at = folder_of(tmp_path / "t", {"a.csv": "s\n1767600000\n"}), "from_unixtime(s)"
    sql = f"SELECT {at} AS v, [{at}] AS l, {{'v': {at}}} AS r, MAP {{'k': {at}}} AS m FROM t"
    FIRSTLIGHT.run("sql", sql, table=f"t={table}", output=tmp_path / "out")
    time = "2026-01-05T08:00:00Z"
    assert_right(tmp_path / "out", "SELECT * FROM t", [(time, [time], {"v": time}, "{k: 2026-01-05T08:00:00}")])


def test_different_maps_are_sent_as_different_text(tmp_path):
    maps = [[("a", "NULL")], [("a", None)], [("a", "1, b: 2")], [("a", "1"), ("b", "2")], [("'", "it's")]]
    table = folder_of(tmp_path, {"a.parquet": parquet({"k": range(5), "v": pa.array(maps, pa.map_("str", "str"))})})
    right = ["{a: 'NULL'}", "{a: NULL}", "{a: '1, b: 2'}", "{a: 1, b: 2}", "{'''': it's}"]
    assert_right(table, "SELECT v FROM t ORDER BY k", [(it,) for it in right])


@pytest.mark.parametrize("struct", ["{'a': 1, 'A': 2}", "[named_struct('a', 1, 'a', 2)]"])
def test_a_struct_that_repeats_a_name_does_not_lose_a_field(struct):
    assert "two fields called a" in FIRSTLIGHT.fail("sql", f"SELECT {struct} AS s")
