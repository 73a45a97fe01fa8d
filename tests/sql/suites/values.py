"""Compares an answer in JSON with DuckDB's by value: the suites are about values, so names and types may differ."""

import math
import re
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal, InvalidOperation

import pyarrow as pa

# Wide enough for the rounding of a FLOAT, which Arrow hands to Python as a double.
FLOAT_TOLERANCE = 1e-6
ROUNDING_AT_ZERO = 1e-12
SECONDS_IN = {"year": 360 * 86400, "mon": 30 * 86400, "day": 86400, "hour": 3600, "min": 60, "sec": 1}


def same_rows(got: list[list], expected: list[list], ordered: bool) -> bool:
    if len(got) != len(expected):
        return False
    if all(map(_same, got, expected)):
        return True
    if ordered:
        return False
    return all(map(_same, sorted(got, key=_sort_key), sorted(expected, key=_sort_key)))


def _same(got, expected) -> bool:
    got, expected = _meaning(got), _meaning(expected)
    if isinstance(got, list) and isinstance(expected, list):
        return len(got) == len(expected) and all(map(_same, got, expected))
    if {type(got), type(expected)} in ({float}, {float, Decimal}):
        both_nan = math.isnan(got) and math.isnan(expected)
        return both_nan or math.isclose(got, expected, rel_tol=FLOAT_TOLERANCE, abs_tol=ROUNDING_AT_ZERO)
    return got == expected


def _sort_key(value):
    value = _meaning(value)
    if isinstance(value, list):
        return "list", [_sort_key(item) for item in value]
    if isinstance(value, float | Decimal):
        return ("nan", 0) if math.isnan(value) else ("number", float(value))
    return "other", str(value)


def _meaning(value):
    """A canonical form for a value, whichever engine it came from."""
    match value:
        case dict():
            return list(value.values())
        case pa.MonthDayNano():
            return float((value.months * 30 + value.days) * 86400 + value.nanoseconds / 1e9)
        case tuple():
            return list(value)
        case int():
            return Decimal(value)
        case timedelta():
            return value.total_seconds()
        case datetime():
            # To the microsecond, which is all that `fromisoformat` reads.
            return datetime.combine(value.date(), value.time(), value.tzinfo or UTC)
        case date():
            return datetime.combine(value, time(), UTC)
        case bytes():
            return value.hex()
    return value


def read_json(value, sql_type: str):
    """Parses a value that JSON encodes as a string."""
    if isinstance(value, list | dict):
        return [read_json(item, sql_type) for item in _meaning(value)]
    if not isinstance(value, str):
        return value
    try:
        if re.search("DECIMAL|HUGEINT", sql_type):
            return Decimal(value)
        if re.search("DOUBLE|REAL", sql_type):
            return float(value)
        if re.search("TIMESTAMP|DATE", sql_type):
            return datetime.fromisoformat(value)
        if "TIME" in sql_type:
            return time.fromisoformat(value)
        if "INTERVAL" in sql_type:
            return _seconds_in(value)
    except (ValueError, InvalidOperation):
        pass
    return value


def _seconds_in(interval: str) -> float:
    seconds = sum(
        float(count) * SECONDS_IN[unit] for count, unit in re.findall(rf"(\S+) ({'|'.join(SECONDS_IN)})", interval)
    )
    for sign, hours, minutes, rest in re.findall(r"(-?)(\d+):(\d+):([\d.]+)", interval):
        seconds += (-1 if sign else 1) * (int(hours) * 3600 + int(minutes) * 60 + float(rest))
    return float(seconds)
