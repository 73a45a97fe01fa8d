"""A Python job's keys and values, as the JSON that carries them.

Invariant: a number arrives as the number that it was, and what cannot be carried is an error. A `Decimal` is a JSON
number that ends in `E0`, which no float does. Dates, times and UUIDs are text, which sorts as they do.
"""

import json
import re
from datetime import date, time
from decimal import Decimal
from typing import Any
from uuid import UUID

_DECIMAL_ENDING = "E0"

#: Matches within any key that has a whole float, a decimal or a boolean.
_MAY_HAVE_EQUALS = re.compile(r"\.0\b|e\+|E0|true|false")
#: A string, a boolean, a float or a decimal. Strings are matched so that nothing inside one is.
_SCALAR = re.compile(r'"(?:[^"\\]|\\.)*"|true|false|-?\d+[.eE][\d.eE+-]*')


class _HasDecimalError(Exception):
    """The library's encoder cannot write a number digit for digit, so a slower one must."""


def encode_value(value: Any) -> str:
    return str(value) if type(value) is int else _encode(value, is_key=False)


def encode_key(key: Any) -> str:
    """Equal keys of one type are equal text, so a decimal loses its trailing zeros, and a float's zero its sign."""
    if type(key) is int:
        return str(key)
    text = _encode(key, is_key=True)
    return _encode(_decode_unsigned_zeros(text), is_key=True) if "-0.0" in text else text


def grouping_key(text: str) -> str:
    """The one text of all the encoded keys that Python finds equal, as it does `1`, `1.0`, `Decimal(1)` and `True`."""
    if not _MAY_HAVE_EQUALS.search(text):
        return text
    return _SCALAR.sub(lambda scalar: _plainest(scalar[0]), text)


def decode_value(text: str) -> Any:
    return int(text) if text.isdigit() else _decode_any(text)


def decode_key(text: str) -> Any:
    """Lists become tuples, so that the key is hashable, as it was when it was yielded."""

    def frozen(key: Any) -> Any:
        return tuple(map(frozen, key)) if isinstance(key, list) else key

    return frozen(_decode_any(text))


def _plainest(scalar: str) -> str:
    """A scalar as the integer that it equals, or else as the float, or else as it is."""
    if scalar in ("false", "true"):
        return str(int(scalar == "true"))
    if scalar[0] == '"':
        return scalar
    number = float(scalar)
    if not scalar.endswith(_DECIMAL_ENDING):
        return str(int(number)) if number.is_integer() else scalar
    if "." not in scalar:
        return scalar.removesuffix(_DECIMAL_ENDING)
    return repr(number) if Decimal(scalar) == number else scalar


def _encode(value: Any, is_key: bool) -> str:
    if isinstance(value, Decimal):
        if not value.is_finite():
            return _encode_any(float(value))
        digits = format(value if value else abs(value), "f")
        return (digits.rstrip("0").rstrip(".") if is_key and "." in digits else digits) + _DECIMAL_ENDING
    try:
        return _encode_any(value)
    except _HasDecimalError:
        if not isinstance(value, dict | list | tuple):
            return _encode(_plain(value), is_key)
        if isinstance(value, dict):
            # The library turns each name into text, as it would in any other object.
            members = (_encode_any({name: 0})[1:-2] + _encode(value[name], is_key) for name in sorted(value))
            return "{" + ",".join(members) + "}"
        return "[" + ",".join(_encode(item, is_key) for item in value) + "]"


def _plain(value: Any) -> Any:
    if isinstance(value, Decimal):
        raise _HasDecimalError
    if isinstance(value, date | time | UUID):
        return str(value)
    if getattr(getattr(value, "dtype", None), "kind", None) in ("b", "i", "u", "f", "U", "O"):
        # A NumPy scalar or array. Its times are left out, since some become bare integers.
        return value.tolist()
    if hasattr(value, "as_py"):
        # An Arrow scalar.
        return value.as_py()
    raise TypeError(f"a key or a value cannot hold {value!r}, which is a {type(value).__name__}: yield what JSON can")


def _number(text: str) -> Decimal | float:
    return Decimal(text) if text.endswith(_DECIMAL_ENDING) else float(text)


_encode_any = json.JSONEncoder(separators=(",", ":"), sort_keys=True, default=_plain).encode
_decode_any = json.JSONDecoder(parse_float=_number).decode
_decode_unsigned_zeros = json.JSONDecoder(parse_float=lambda text: 0.0 if text == "-0.0" else _number(text)).decode
