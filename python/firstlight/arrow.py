"""Arrow tables: from an event's JSON, from a result's Arrow stream, and from a user's data frame.

Invariant: no value loses a digit on its way to its column's type. `docs/sql.md` says how each is written in JSON.
"""

from __future__ import annotations

import json
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime, time
from decimal import Decimal
from functools import partial
from io import IOBase
from itertools import accumulate
from math import isnan
from numbers import Real
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.parquet as pq

if TYPE_CHECKING:
    from firstlight.answer import Answer, Column
    from firstlight.records import Frame

Decoder = Callable[[list[Any]], "pa.Array[Any]"]

#: Estimates sample whole blocks, so a frame is written as about this many row groups, within these sizes.
BLOCKS, BLOCK_ROWS_MIN, BLOCK_ROWS_MAX = 512, 1024, 122_880

#: What `read_result` can read, as a request's header says it.
ACCEPT = "application/vnd.apache.arrow.stream" + ("; codecs=lz4" if pa.Codec.is_available("lz4") else "")

_DAYS_IN_400_YEARS = 146_097
_NANOS = {"day": 86_400 * 10**9, "hour": 3600 * 10**9, "min": 60 * 10**9, "sec": 10**9}


def from_json(rows: list[dict[str, Any]], columns: list[Column]) -> pa.Table:
    """Decodes an event's JSON rows into an Arrow table."""
    return pa.table({name: (_decoder(type_) or pa.array)([row[name] for row in rows]) for name, type_ in columns})


def read_result(stream: IOBase, columns: list[Column], row_count: int) -> pa.Table | None:
    """A result's Arrow stream, in the types that `from_json` would give, so that they do not depend on its size.

    `None` if the stream ends before `row_count` rows.
    """
    try:
        # The batches are small, so handing their buffers to other threads takes longer than decompressing them.
        table = pa.ipc.open_stream(stream, options=pa.ipc.IpcReadOptions(use_threads=False)).read_all()
    except pa.ArrowInvalid:
        return None
    if len(table) != row_count:
        return None
    return pa.table({name: _in_usual_type(table[name], type_) for name, type_ in columns})


def _in_usual_type(values: pa.ChunkedArray[Any], sql_type: str) -> pa.Array[Any] | pa.ChunkedArray[Any]:
    """Casts a column to the type that `from_json` gives it, unless there is none or the cast would lose a digit."""
    if pa.types.is_duration(values.type) and values.type.unit == "ns":
        return _from_months_and_nanos([None if it is None else (0, it) for it in values.cast(pa.int64()).to_pylist()])
    if pa.types.is_interval(values.type):
        lengths = [it and (it.months, it.days * _NANOS["day"] + it.nanoseconds) for it in values.to_pylist()]
        return _from_months_and_nanos(lengths)
    with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
        if (decode := _decoder(sql_type)) and not re.search(r"\b(MAP|UNION)\b", sql_type):
            usual = decode([]).type
            # A field's name may look like the end of one field and the start of the next. A cast would then lose it.
            if _field_names(usual) == _field_names(values.type):
                return values.cast(usual)
    return values


def _field_names(type_: pa.DataType) -> list[str]:
    """The names of the fields of every struct in a type."""
    fields = [type_.field(place) for place in range(type_.num_fields)]
    own = [field.name for field in fields] if pa.types.is_struct(type_) else []
    return own + [name for field in fields for name in _field_names(field.type)]


def with_intervals(table: pa.Table, answer: Answer, intervals: bool | None) -> pa.Table:
    """Adds the columns and the metadata that `Answer.to_arrow` describes."""
    columns: dict[str, pa.Array[Any] | pa.ChunkedArray[Any]] = {}
    taken = set(table.column_names)

    def add(label: str, values: pa.Array[Any] | pa.ChunkedArray[Any]) -> None:
        while label in taken:
            label += "_"
        taken.add(label)
        columns[label] = values

    for name in table.column_names:
        values = columns[name] = table[name]
        is_number = pa.types.is_integer(values.type) or pa.types.is_floating(values.type)
        is_wanted = name in answer.estimated if intervals is None else intervals
        if is_wanted and (is_number or pa.types.is_decimal(values.type)):
            for end, label in enumerate((f"{name}_low", f"{name}_high")):
                if answer.exact:
                    add(label, values.cast(pa.float64(), safe=False))
                else:
                    ends = [row[name][end] if name in row else None for row in answer.intervals]
                    add(label, pa.array(ends, pa.float64()))
        # A column, unlike metadata, shows when a frame is printed, and survives Polars and a CSV file.
        for mark, marked in (("so_far", answer.so_far), ("withheld", answer.withheld)):
            if intervals is None and name in marked:
                add(f"{name}_is_{mark}", pa.array([True] * len(table), pa.bool_()))
    return pa.table(columns, metadata={name: json.dumps(it) for name, it in answer._caveats(len(table)).items()})


def displayable_rows(table: pa.Table) -> list[dict[str, Any]]:
    """The rows as Python's values. One that Python cannot hold, such as a date after 9999, is given as text."""

    def shown(value: pa.Scalar[Any]) -> Any:
        with suppress(OverflowError):
            return value.as_py()
        if isinstance(value, pa.ListScalar):
            return [shown(item) for item in value.values or ()]
        if isinstance(value, pa.StructScalar):
            return {name: shown(member) for name, member in value.items()}
        return value.cast(pa.string()).as_py()

    return [{name: shown(table[name][row]) for name in table.column_names} for row in range(len(table))]


def is_altered_by_pandas(type_: pa.DataType) -> bool:
    """Whether a list, a struct or a map has integers inside, which become floats beside a null, or times in
    nanoseconds, which become integers."""
    inner = (type_.field(place).type for place in range(type_.num_fields))
    return any(pa.types.is_integer(it) or getattr(it, "unit", None) == "ns" or is_altered_by_pandas(it) for it in inner)


def from_frame(frame: Frame) -> pa.Table:
    pandas_frame: Any = frame
    if names := getattr(getattr(frame, "index", None), "names", None):
        # Integers with no name only number the rows. The name may be 0.
        is_numbering = list(names) == [None] and pandas_frame.index.inferred_type in ("integer", "empty")
        if has_index := not is_numbering:
            pandas_frame = pandas_frame.rename_axis(index=_names_of_levels(names, pandas_frame.columns))
        table = pa.Table.from_pandas(pandas_frame, preserve_index=has_index)
        levels = map(pandas_frame.index.get_level_values, range(len(names) if has_index else 0))
        for field, values in zip(table.schema, [*(it for _, it in pandas_frame.items()), *levels], strict=True):
            if values.dtype == object:
                _refuse_narrowed(field.name, field.type, values.dropna())
            elif isinstance(field.type, pa.DictionaryType) and values.dtype.name == "category":
                _refuse_narrowed(field.name, field.type.value_type, values.dtype.categories)
    else:
        _refuse_polars_objects(frame)
        table = pa.RecordBatchReader.from_stream(frame).read_all()
    return _with_pandas_types_as_text(table)


def _names_of_levels(names: Sequence[Any], columns: Iterable[Any]) -> list[Any]:
    """Names the levels of an index that have no name, as `reset_index` does, and unlike any column."""
    taken = {str(name).lower() for name in (*names, *columns)}

    def free(name: str) -> str:
        return free(f"{name}_") if name in taken else name

    spare = ["index"] if len(names) == 1 else [f"level_{place}" for place in range(len(names))]
    return [free(other) if name is None else name for name, other in zip(names, spare, strict=True)]


def _refuse_polars_objects(frame: Any) -> None:
    """Polars exports a column of Python's objects as their addresses in memory."""
    if type(frame).__module__.startswith("polars.dataframe"):
        for name, dtype in frame.schema.items():
            if str(dtype) == "Object":
                raise TypeError(f"the column {name} holds Python's objects: convert them with .map_elements(str)")


def _refuse_narrowed(name: str, type_: pa.DataType, values: Iterable[Any]) -> None:
    """Arrow infers a column of Python's objects from its first, and then drops what the others have beyond that."""
    # Whatever is not of its container's type is a missing value.
    if isinstance(type_, pa.ListType):
        items = (item for it in values if isinstance(it, Iterable) for item in it)
        _refuse_narrowed(name, type_.value_type, items)
    elif isinstance(type_, pa.StructType):
        records = [it for it in values if isinstance(it, Mapping)]
        for field in type_:
            _refuse_narrowed(name, field.type, (it.get(field.name) for it in records))
    elif pa.types.is_temporal(type_):
        for value in values:
            if loss := _loss(type_, value):
                raise TypeError(f"the column {name} {loss}")
    elif pa.types.is_integer(type_) or pa.types.is_floating(type_):
        kinds = {type(it).__name__ for it in values if it is not None}
        # Arrow would make a number of a boolean, and an integer of a float of 16 bits.
        if kinds & {"bool", "bool_"} or ("float16" in kinds and len(kinds) > 1):
            raise TypeError(f"the column {name} mixes {' and '.join(sorted(kinds))}: convert it with .astype(float)")


def _loss(type_: pa.DataType, value: object) -> str | None:
    """What is wrong with reading a Python object as a type of dates or times, if anything."""
    # NumPy counts its durations as integers, and NaN is a missing value.
    kind = type(value).__name__
    is_number = isinstance(value, Real | Decimal) and kind != "timedelta64" and not isnan(value)
    is_array = hasattr(value, "__array_finalize__")
    if is_number or is_array or kind in ("bool", "bool_"):
        return "mixes times and numbers: convert it with pd.to_datetime or pd.to_timedelta"
    if pa.types.is_date(type_) and isinstance(value, datetime):
        return "mixes dates and datetimes: convert it with pd.to_datetime"
    if pa.types.is_time(type_) and getattr(value, "tzinfo", None):
        return "has times of day with a zone: give datetimes, or text"
    # Those of NaT are NaN.
    has_nanos = getattr(value, "nanosecond", 0) > 0 or getattr(value, "nanoseconds", 0) > 0
    if has_nanos and getattr(type_, "unit", "ns") != "ns":
        return "holds objects with nanoseconds: convert it with pd.to_datetime or pd.to_timedelta"
    return None


def _with_pandas_types_as_text(table: pa.Table) -> pa.Table:
    """Arrow holds a pandas period as its ordinal, which means nothing without pandas, and Parquet cannot hold the bins
    of `pd.cut`. They are kept as text, such as `2026-01` and `(0, 2]`."""
    for place, field in enumerate(table.schema):
        is_period = getattr(field.type, "extension_name", None) == "pandas.period"
        categories = field.type.value_type if isinstance(field.type, pa.DictionaryType) else None
        if is_period or getattr(categories, "extension_name", None) == "pandas.interval":
            column = table.column(place)
            text = pa.chunked_array([_as_text(chunk) for chunk in column.chunks], pa.string())
            table = table.set_column(place, field.name, text).replace_schema_metadata()
        elif "extension<pandas.period" in str(field.type):
            raise TypeError(f"the column {field.name} has periods inside it: convert them with .astype(str)")
    return table


def _as_text(values: pa.Array[Any]) -> pa.Array[Any]:
    if isinstance(values, pa.DictionaryArray):
        return _as_text(values.dictionary).take(values.indices)
    series = values.to_pandas()
    return pa.array(series.astype(str).to_numpy(object), pa.string(), mask=series.isna().to_numpy())


def write_parquet(frame: Frame, place: str) -> None:
    table = from_frame(frame)
    table = pa.table([_without_views(_without_calendar(column)) for column in table.columns], table.column_names)
    block_rows = min(max(len(table) // BLOCKS, BLOCK_ROWS_MIN), BLOCK_ROWS_MAX)
    pq.write_table(table, place, row_group_size=block_rows, compression="zstd")


def _without_calendar(column: pa.ChunkedArray[Any]) -> pa.ChunkedArray[Any]:
    """DuckDB exports its intervals in a type that pyarrow cannot write as Parquet. Most can be durations."""
    if not pa.types.is_interval(column.type):
        return column
    lengths = column.to_pylist()
    if any(it and it.months for it in lengths):
        raise TypeError("a table cannot hold intervals of months, whose length varies: give the months as a number")
    nanos = [None if it is None else it.days * _NANOS["day"] + it.nanoseconds for it in lengths]
    if any(it and it % 1000 for it in nanos):
        return pa.chunked_array([pa.array(nanos, pa.duration("ns"))])
    return pa.chunked_array([pa.array([it and it // 1000 for it in nanos], pa.duration("us"))])


def _without_views(column: pa.ChunkedArray[Any]) -> pa.ChunkedArray[Any]:
    """Polars exports a Categorical as a dictionary of string views, which pyarrow cannot write as Parquet."""

    def plain(type_: pa.DataType) -> pa.DataType:
        if isinstance(type_, pa.DictionaryType) and pa.types.is_string_view(type_.value_type):
            return pa.dictionary(type_.index_type, pa.large_string())
        if isinstance(type_, pa.LargeListType):
            return pa.large_list(type_.value_field.with_type(plain(type_.value_type)))
        if isinstance(type_, pa.FixedSizeListType):
            return pa.list_(type_.value_field.with_type(plain(type_.value_type)), type_.list_size)
        if isinstance(type_, pa.StructType):
            return pa.struct([field.with_type(plain(field.type)) for field in type_])
        return type_

    return column.cast(plain(column.type))


def _decoder(sql_type: str) -> Decoder | None:
    """The function that turns a column's JSON values into an array, or `None` if the type is not known."""
    if sql_type.endswith("[]"):
        items = _decoder(sql_type[:-2])
        return partial(_lists, items) if items else None
    if size := re.fullmatch(r"DECIMAL\((\d+),(-?\d+)\)", sql_type):
        digits, scale = map(int, size.groups())
        return partial(_decimals, digits, scale)
    if listed := re.fullmatch(r"STRUCT\((.+)\)", sql_type, re.DOTALL):
        fields = _fields(listed[1])
        return partial(_structs, fields) if fields else None
    return _PLAIN.get(sql_type)


def _fields(text: str) -> dict[str, Decoder] | None:
    """Parses `name TYPE, ...`. Names are not quoted, so each ends at the first space that a whole type follows."""
    fields: dict[str, Decoder] = {}
    pending = ""
    for piece in text.split(", "):
        pending += piece
        splits = ((pending[: space.start()], _decoder(pending[space.end() :])) for space in re.finditer(" ", pending))
        field = next(({name: decode} for name, decode in splits if decode and "STRUCT(" not in name), {})
        fields, pending = fields | field, "" if field else f"{pending}, "
    return None if pending else fields


def _each(convert: Callable[[Any], Any], type_: pa.DataType) -> Decoder:
    return lambda values: pa.array([None if value is None else convert(value) for value in values], type_)


def _decimals(digits: int, scale: int, values: list[Any]) -> pa.Array[Any]:
    """Decodes decimals, in a wider type if need be: `x + x` of a `DECIMAL(38,0)` may have 39 digits."""
    numbers = [None if value is None else Decimal(value) for value in values]
    digits = max([digits, *(number.adjusted() + 1 + scale for number in numbers if number)])
    return pa.array(numbers, pa.decimal128(digits, scale) if digits <= 38 else pa.decimal256(digits, scale))


def _as_sent(type_: pa.DataType) -> Decoder:
    return lambda values: pa.array(values, type_)


def _lists(items: Decoder, values: list[Any]) -> pa.Array[Any]:
    offsets = pa.array([0, *accumulate(len(value or ()) for value in values)], pa.int32())
    flat = items([item for value in values for item in value or ()])
    return pa.ListArray.from_arrays(offsets, flat, mask=_nulls(values))


def _structs(fields: dict[str, Decoder], values: list[Any]) -> pa.Array[Any]:
    if (first := next(filter(None, values), None)) and first.keys() != fields.keys():
        # A name looked like two fields in the type's text, so the types must be inferred.
        inferred: pa.Array[Any] = pa.array(values)
        return inferred
    members = [decode([value[name] if value else None for value in values]) for name, decode in fields.items()]
    return pa.StructArray.from_arrays(members, list(fields), mask=_nulls(values))


def _nulls(values: list[Any]) -> pa.BooleanArray:
    return pa.array([value is None for value in values], pa.bool_())


def _dates(values: list[Any]) -> pa.Array[Any]:
    texts, days = _in_four_digit_years(values)
    near = pa.array(texts, pa.string()).cast(pa.date32())
    return _shifted(near, pa.int32(), days)


def _in_four_digit_years(values: list[Any]) -> tuple[list[Any], list[int]]:
    """Arrow parses no year with a sign. Moves such dates by whole cycles of the calendar, and says by how many days."""
    texts, days = list(values), [0] * len(values)
    for place, value in enumerate(values):
        if value and value[0] in "+-":
            end = value.index("-", 1)
            cycles, year = divmod(int(value[:end]) - 2000, 400)
            texts[place], days[place] = f"{2000 + year}{value[end:]}", cycles * _DAYS_IN_400_YEARS
    return texts, days


def _shifted(times: pa.Array[Any], integer: pa.DataType, shifts: list[int]) -> pa.Array[Any]:
    if not any(shifts):
        return times
    numbers = zip(times.cast(integer).to_pylist(), shifts, strict=True)
    return pa.array([None if it is None else it + shift for it, shift in numbers], integer).cast(times.type)


def _timestamps(zone: str | None, values: list[Any]) -> pa.Array[Any]:
    """Decodes timestamps, in microseconds unless some value needs nanoseconds."""
    values, days = _in_four_digit_years(values)
    is_fine = any(value and len(value) > len("2026-12-01T08:30:00.123456Z") for value in values)
    in_utc = pa.array(values, pa.string()).cast(pa.timestamp("ns" if is_fine else "us", "UTC"))
    in_utc = _shifted(in_utc, pa.int64(), [it * _NANOS["day"] // (1 if is_fine else 1000) for it in days])
    return in_utc.cast(pa.timestamp(in_utc.type.unit, zone))


def _intervals(values: list[Any]) -> pa.Array[Any]:
    return _from_months_and_nanos([None if value is None else _months_and_nanos(value) for value in values])


def _from_months_and_nanos(lengths: list[tuple[int, int] | None]) -> pa.Array[Any]:
    """An array of durations, or of calendar intervals if any value has months or nanoseconds."""
    if any(length and (length[0] or length[1] % 1000) for length in lengths):
        calendar = [length and (length[0], *_days_and_rest(length[1])) for length in lengths]
        return pa.array(calendar, pa.month_day_nano_interval())
    return pa.array([length and length[1] // 1000 for length in lengths], pa.duration("us"))


def _days_and_rest(nanos: int) -> tuple[int, int]:
    days, rest = divmod(abs(nanos), _NANOS["day"])
    return (days, rest) if nanos >= 0 else (-days, -rest)


def _months_and_nanos(text: str) -> tuple[int, int]:
    """Parses `-2 days -03:04:05.6`, or `1 years 2 mons 3 days 4 hours 5 mins 6.7 secs`."""
    text = re.sub(r"(-?)(\d+):(\d+):([\d.]+)", r"\1\2 hours \1\3 mins \1\4 secs", text)
    amounts = {unit: Decimal(amount) for amount, unit in re.findall(r"(-?[\d.]+) (year|mon|day|hour|min|sec)", text)}
    months = 12 * amounts.pop("year", 0) + amounts.pop("mon", 0)
    return int(months), sum(int(amount * _NANOS[unit]) for unit, amount in amounts.items())


_PLAIN: dict[str, Decoder] = {
    "NULL": _as_sent(pa.null()),
    "BOOLEAN": _as_sent(pa.bool_()),
    "TINYINT": _as_sent(pa.int8()),
    "SMALLINT": _as_sent(pa.int16()),
    "INTEGER": _as_sent(pa.int32()),
    "BIGINT": _as_sent(pa.int64()),
    "TINYINT UNSIGNED": _as_sent(pa.uint8()),
    "SMALLINT UNSIGNED": _as_sent(pa.uint16()),
    "INTEGER UNSIGNED": _as_sent(pa.uint32()),
    "BIGINT UNSIGNED": _as_sent(pa.uint64()),
    "REAL": _each(float, pa.float32()),
    "DOUBLE": _each(float, pa.float64()),
    "VARCHAR": _as_sent(pa.string()),
    # These two are sent as text.
    "MAP": _as_sent(pa.string()),
    "UNION": _as_sent(pa.string()),
    "BLOB": _each(bytes.fromhex, pa.binary()),
    "DATE": _dates,
    "TIME": _each(time.fromisoformat, pa.time64("us")),
    "TIMESTAMP": partial(_timestamps, None),
    "TIMESTAMP WITH TIME ZONE": partial(_timestamps, "UTC"),
    "INTERVAL": _intervals,
}
