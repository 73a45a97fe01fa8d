"""Values pass through the Python package unchanged, on their way in and on their way out."""

from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import firstlight
from support.binary import Firstlight
from support.clients import SMALL, create_stream, eventually
from support.cluster import running_cluster
from support.processes import wait_until


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    return firstlight.connect(cluster.folder)


@pytest.mark.parametrize("missing", [float("nan"), pd.NaT, None], ids=["nan", "nat", "control-none"])
def test_send_does_not_store_a_missing_value_as_text(cluster, db, missing):
    """A frame's records have NaN or NaT where a value is missing. It is NULL or refused, but not the text 'NaN'."""
    create_stream(cluster)
    with suppress(TypeError):
        if db.send("s", [{"id": 1, "at": datetime.now(UTC), "note": missing}]).accepted:
            assert eventually(lambda: db.sql("SELECT note FROM s").exact().rows, 30) == [{"note": None}]


def test_send_takes_a_pandas_column_of_integers_that_has_a_gap(cluster, db):
    """pandas holds integers as floats once one is missing. The whole numbers still belong in a BIGINT column."""
    create_stream(cluster)
    sent = db.send("s", pd.DataFrame({"id": [1, 2, None], "at": datetime.now(UTC)}))
    assert (sent.accepted, sent.rejected) == (3, [])


@pytest.mark.parametrize("how", ["add_table", "send"])
def test_a_pandas_period_is_not_stored_as_its_ordinal(cluster, db, tmp_path, how):
    """The month 2026-01 arrives as that month, or is refused. It does not become the number 672."""
    frame = pd.DataFrame({"at": [datetime.now(UTC)], "note": pd.period_range("2026-01", periods=1, freq="M")})
    with suppress(TypeError, ValueError):
        if how == "send":
            create_stream(cluster)
            db.send("s", frame)
        else:
            db.add_table("s", frame, folder=tmp_path / "frames", sample="off")
        (row,) = eventually(lambda: db.sql("SELECT note FROM s").exact().rows, 30)
        assert str(row["note"]).startswith("2026-01")


def test_send_writes_each_value_as_its_column_needs_even_with_a_token_that_may_only_send(cluster, db):
    schema = "n INTEGER, at TIMESTAMP, kg DOUBLE, note VARCHAR, paid DECIMAL(6,2)"
    db.create_stream("s", schema, time="at", lateness="1h", partitions=1)
    sender = firstlight.connect(cluster.urls, cluster.run("token", "create", "scanner", role="ingest").strip())
    nan, at = float("nan"), np.datetime64("2026-01-05T01:02:03.000004", "ns")
    records = [
        {"n": 1.0, "at": at, "kg": nan, "note": 2.0, "paid": nan},
        {"n": np.float32(2), "at": at.astype("M8[D]"), "kg": pd.NA, "note": np.datetime64("NaT", "ns"), "paid": 3.0},
        {"n": 2.5, "at": at},
    ]
    sent = sender.send("s", records)
    assert (sent.accepted, [rejection.position for rejection in sent.rejected]) == (2, [2])
    sql = "SELECT n, at, CAST(kg AS VARCHAR) AS kg, note, paid FROM s ORDER BY n"
    assert [tuple(row.values()) for row in wait_until(lambda: db.sql(sql).exact().rows, "the table has them")] == [
        (1, datetime(2026, 1, 5, 1, 2, 3, 4), "NaN", "2.0", None),
        (2, datetime(2026, 1, 5), None, None, 3),
    ]
    with pytest.raises(TypeError, match="timedelta64"):
        sender.send("s", [{"n": np.timedelta64(5, "ns"), "at": at}])


def test_a_frame_keeps_its_periods_and_is_refused_if_arrow_would_narrow_it(db, tmp_path):
    months = pd.PeriodIndex(["2026-01", None], freq="M", name="month")
    db.add_table("t", pd.DataFrame({"n": [1, 2]}, index=months), folder=tmp_path, sample="off")
    assert db.sql("SELECT month FROM t ORDER BY n").exact().rows == [{"month": "2026-01"}, {"month": None}]
    zoned = datetime.now(UTC).timetz()
    for values in (pd.Categorical(months), [date(2026, 1, 1), datetime(2026, 1, 1, 12)], [zoned, zoned]):
        with pytest.raises(TypeError, match="the column x"):
            db.add_table("t", pd.DataFrame({"x": values}), folder=tmp_path)


@pytest.mark.parametrize(
    ("sql", "pick"),
    [
        ("SELECT [9007199254740993, NULL] AS x", lambda cell: cell[0]),
        ("SELECT * FROM (VALUES ({'id': 9007199254740993}), ({'id': NULL})) AS t(x)", lambda cell: cell["id"]),
        ("SELECT [9007199254740993, 1] AS x", lambda cell: cell[0]),
    ],
    ids=["list", "struct", "control-no-null"],
)
def test_a_pandas_frame_keeps_the_digits_of_nested_integers(db, sql, pick):
    """An integer in a list or a struct does not pass through a float because a neighbour is NULL."""
    assert int(pick(db.sql(sql).to_pandas()["x"][0])) == 9007199254740993


def test_a_small_answer_keeps_the_nanoseconds_of_an_interval(db, tmp_path):
    """A time delta comes back as it went in, as it does when the answer is large."""
    frame = pd.DataFrame({"x": pd.to_timedelta([1_500], unit="ns")})
    db.add_table("t", frame, folder=tmp_path / "frames", sample="off")
    cell = db.sql("SELECT x FROM t").exact().rows[0]["x"]
    assert cell == pd.Timedelta(1_500) or getattr(cell, "nanoseconds", None) == 1_500, cell


def test_python_reads_a_struct_that_has_a_map_before_another_field(db):
    """The rows of such an answer can be read."""
    assert db.sql("SELECT {'tags': MAP {'k': 1}, 'n': 2} AS s").exact().rows[0]["s"]["n"] == 2


@pytest.mark.filterwarnings("ignore:The DataFrame has non-str index name")
def test_no_part_of_a_frame_is_dropped_or_narrowed(db, tmp_path):
    def rows_of(frame) -> list[dict]:
        db.add_table("t", frame, folder=tmp_path, sample="off")
        return db.sql("SELECT * FROM t").exact().rows

    assert rows_of(pd.DataFrame({0: [7], 1: [8]}).set_index(0)) == [{"1": 8, "0": 7}]
    day, noon = date(2026, 1, 1), datetime(2026, 1, 1, 12)
    gaps = [{"at": [noon, None]}, {"at": None}, None]
    assert [row["x"] for row in rows_of(pd.DataFrame({"x": gaps}))] == gaps
    narrowed = [[[day, noon]], [{"at": day}, {"at": noon}], [noon, 5], [pd.Timestamp(1)], [pd.Timedelta(1)]]
    frames = [pd.DataFrame({"x": pd.Series(values, dtype=object)}) for values in narrowed]
    in_index = pd.DataFrame({"n": [1, 2]}, index=pd.Index([day, noon], name="x", dtype=object))
    for frame in [*frames, in_index, pl.DataFrame({"x": pl.Series([object()], dtype=pl.Object)})]:
        with pytest.raises(TypeError, match="the column x"):
            rows_of(frame)


def test_a_frame_may_have_the_bins_of_pandas_or_the_intervals_of_duckdb(db, tmp_path):
    db.add_table("t", pd.DataFrame({"x": pd.cut([1, 5, 99], [0, 2, 9])}), folder=tmp_path, sample="off")
    assert [row["x"] for row in db.sql("SELECT x FROM t ORDER BY x").exact().rows] == ["(0, 2]", "(2, 9]", None]
    db.add_table("t", duckdb.sql("SELECT INTERVAL '3 days 1 second' AS x"), folder=tmp_path, sample="off")
    assert db.sql("SELECT x FROM t").exact().rows == [{"x": timedelta(days=3, seconds=1)}]


@pytest.mark.parametrize("rows", [1, 500_000])
def test_an_answer_keeps_a_field_whose_name_looks_like_two(db, tmp_path, rows):
    value = {"ship DATE, local": 3}
    frame = pa.table({"k": np.arange(rows), "x": pa.repeat(pa.scalar(value), rows)})
    db.add_table("t", frame, folder=tmp_path, sample="off")
    assert db.sql("SELECT * FROM t").to_arrow()["x"][0].as_py() == value


@pytest.mark.parametrize("values", [[datetime(2026, 1, 1, 12), 45000.5], [date(2026, 1, 1), np.int64(45000)]])
def test_a_number_among_times_does_not_become_a_time(db, tmp_path, values):
    with pytest.raises(TypeError, match="the column x"):
        db.add_table("t", pd.DataFrame({"x": pd.Series(values, dtype=object)}), folder=tmp_path, sample="off")


@pytest.mark.parametrize("values", [[datetime(2026, 1, 1, 12), Decimal(45000)], [date(2026, 1, 1), np.True_]])
def test_a_decimal_or_a_boolean_among_times_does_not_become_a_time(db, tmp_path, values):
    with pytest.raises(TypeError, match="the column x"):
        db.add_table("t", pd.DataFrame({"x": pd.Series(values, dtype=object)}), folder=tmp_path, sample="off")


def test_an_array_of_no_dimensions_among_times_does_not_become_a_time(db, tmp_path):
    values = pd.Series([datetime(2026, 1, 1, 12), np.array(45000)], dtype=object)
    with pytest.raises(TypeError, match="the column x"):
        db.add_table("t", pd.DataFrame({"x": values}), folder=tmp_path, sample="off")


def test_a_masked_array_among_times_does_not_become_a_time(db, tmp_path):
    values = pd.Series([datetime(2026, 1, 1, 12), np.ma.array(45000)], dtype=object)
    with pytest.raises(TypeError, match="the column x"):
        db.add_table("t", pd.DataFrame({"x": values}), folder=tmp_path, sample="off")


@pytest.mark.parametrize("nanos", [1, 0])
def test_a_pandas_frame_keeps_a_time_with_nanoseconds_inside_a_struct(db, tmp_path, nanos):
    at = pd.Timestamp(2026, 1, 1, nanosecond=nanos)
    db.add_table("t", pd.DataFrame({"at": [at]}), folder=tmp_path, sample="off")
    assert db.sql("SELECT {'at': at} AS s FROM t").to_pandas()["s"][0] == {"at": at}
