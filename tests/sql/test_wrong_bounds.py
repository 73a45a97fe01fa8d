"""Wrong statistics in a Parquet footer neither drop a row nor let one through a filter."""

import struct
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.files import assert_right, folder_of, parquet

FILES = Path(__file__).with_name("wrong_bounds")


def with_footer_changed(file: bytes, changes: dict[bytes, bytes]) -> bytes:
    start = len(file) - 8 - int.from_bytes(file[-8:-4], "little")
    footer = file[start:]
    for old, new in changes.items():
        assert old in footer
        footer = footer.replace(old, new.ljust(len(old)))
    return file[:start] + footer


@pytest.mark.parametrize(
    ("name", "condition"),
    [
        ("polars-1.44-decimal", "x < 0"),
        ("polars-1.44-decimal", "x > 0"),
        ("pyarrow-3-decimal", "x > 400"),
        ("pyarrow-10-dictionary", "x = 'York'"),
        ("fastparquet-categorical", "x = 10"),
    ],
)
def test_a_writer_that_is_known_to_be_wrong_is_not_believed(name, condition):
    """Each file holds made-up values, and was written by the package that it names."""
    path = FILES / f"{name}.parquet"
    [(rows,)] = duckdb.from_arrow(pq.read_table(path)).filter(condition).count("*").fetchall()
    assert rows > 0
    assert_right(path, f"SELECT count(*) FROM t WHERE {condition}", [(rows,)])


@pytest.mark.parametrize(
    ("kind", "stored"),
    [
        (pa.int32(), struct.Struct("<i").pack),
        (pa.uint64(), struct.Struct("<Q").pack),
        (pa.float64(), struct.Struct("<d").pack),
        (pa.decimal128(38, 0), lambda number: number.to_bytes(16, "big")),
        (pa.string(), lambda number: b"%d" % number),
    ],
    ids=["integer", "unsigned", "float", "decimal", "text"],
)
def test_a_minimum_above_its_maximum_discredits_the_columns_other_bounds(tmp_path, kind, stored):
    """The second row group's bounds look right, but leave out its least value."""
    file = parquet({"x": pa.array([511111, 522222, 733333, 755555]).cast(kind)}, row_group_size=2)
    file = with_footer_changed(file, {stored(511111): stored(599999), stored(733333): stored(744444)})
    table = folder_of(tmp_path, {"a.parquet": file})
    for value in (511111, 733333):
        literal = f"'{value}'" if kind == pa.string() else value
        assert_right(table, f"SELECT count(*) FROM t WHERE x = {literal}", [(1,)])


def test_an_old_pyarrows_count_of_nulls_in_text_is_not_believed(tmp_path):
    """Before its version 6, it counted none in a categorical."""
    file = parquet({"x": pa.array(["a"] * 3 + [None] * 37).dictionary_encode()})
    writer = pq.read_metadata(pa.BufferReader(file)).created_by.encode()
    file = with_footer_changed(file, {writer: b"parquet-cpp-arrow version 5.0.0", b"\x36\x4a": b"\x36\x00"})
    assert pq.read_metadata(pa.BufferReader(file)).row_group(0).column(0).statistics.null_count == 0
    assert_right(folder_of(tmp_path, {"a.parquet": file}), "SELECT count(*) FROM t WHERE x IS NULL", [(37,)])
