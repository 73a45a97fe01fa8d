"""Parquet files whose schemas have drifted in ordinary ways are one table."""

import io
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.files import assert_right, folder_of, parquet, refusal


def table_of(folder, *columns):
    return folder_of(folder, {f"{n}.parquet": parquet({"x": column}) for n, column in enumerate(columns)})


def map_of(value, its_type):
    return pa.array([[("k", value)]], pa.map_(pa.string(), its_type))


ID = uuid.UUID(int=7)
WITH_ID = pa.StructArray.from_arrays([pa.array([ID.bytes], pa.uuid())], ["id"])


@pytest.mark.parametrize(
    ("columns", "totals", "right"),
    [
        pytest.param([[{"w": 1}, None], [{"w": 10, "h": 20}]], "sum(x.w), sum(x.h), count(x)", (11, 20, 2), id="gain"),
        pytest.param([[{"w": 1, "h": 2}], [{"H": 20, "W": 0.5}]], "sum(x.w), sum(x.h)", (1.5, 22), id="order_and_case"),
        pytest.param([[{"w": 1}], [{"h": 20}]], "sum(x.w), sum(x.h)", (1, 20), id="nothing_shared"),
        pytest.param([[[{"w": 1}]], [[{"h": 2, "w": 10}]]], "sum(x[1].w), sum(x[1].h)", (11, 2), id="in_a_list"),
        pytest.param([[{"w": 1}], WITH_ID], "sum(x.w), max(x.id)", (1, str(ID)), id="uuid"),
        pytest.param([map_of(1, pa.int32()), map_of(1 << 40, pa.int64())], "sum(x['k'])", (1 + (1 << 40),), id="map"),
        pytest.param([pa.nulls(2, pa.float64()), ["torn"]], "count(*), count(x), max(x)", (3, 1, "torn"), id="empty"),
        pytest.param([[[1, 2]], pa.nulls(2, pa.int32())], "count(*), sum(x[2])", (3, 2), id="empty_beside_a_list"),
    ],
)
def test_values_stay_with_their_names(tmp_path, columns, totals, right):
    assert_right(table_of(tmp_path, *columns), f"SELECT {totals} FROM t", [right])


def test_an_empty_column_takes_its_type_from_a_later_file(cluster, tmp_path):
    def add(name, column):
        folder_of(tmp_path, {f"{name}.parquet": parquet({"x": column})})

    add(0, pa.nulls(2, pa.float64()))
    cluster.add_table("drifting", tmp_path)
    for name, column, nulls in [(1, ["torn"], 2), (2, pa.nulls(1, pa.int32()), 3)]:
        add(name, column)
        for condition, rows in [("x = 'torn'", 1), ("x IS NULL", nulls)]:
            assert cluster.sql(f"SELECT count(*) AS n FROM drifting WHERE {condition}")[-1]["rows"] == [{"n": rows}]


@pytest.mark.parametrize(
    ("columns", "told"),
    [
        ([[1.5], pa.nulls(1, pa.bool_()), ["torn"]], "VARCHAR in 2.parquet, but DOUBLE"),
        ([[{"w": 1}], [{"w": "wide"}]], "STRUCT(w VARCHAR) in 1.parquet"),
        ([[{"h": 1, "w": 0.5}], [{"w": (1 << 53) + 1}]], "cannot hold 9007199254740993"),
        ([map_of(0.5, pa.float64()), map_of((1 << 53) + 1, pa.int64())], "cannot hold 9007199254740993"),
    ],
)
def test_drift_that_would_change_a_value_is_refused(tmp_path, columns, told):
    assert told in refusal(table_of(tmp_path, *columns))


def test_a_footer_whose_total_of_rows_is_zero_is_read_by_its_row_groups(tmp_path):
    whole = parquet({"n": range(37)}, store_schema=False)
    footer = len(whole) - 8 - int.from_bytes(whole[-8:-4], "little")
    # In Thrift, the total is the last field before the list of row groups.
    content = whole[:footer] + whole[footer:].replace(b"\x16\x4a\x19", b"\x16\x00\x19", 1)
    assert pq.read_metadata(io.BytesIO(content)).num_rows == 0
    assert_right(folder_of(tmp_path, {"a.parquet": content}), "SELECT count(*), sum(n) FROM t", [(37, 666)])
