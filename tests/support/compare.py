"""Compares rows from events with the oracle's. Floats may differ by a part in a billion; nothing else may differ."""

import math
from collections import defaultdict
from collections.abc import Hashable, Iterable
from dataclasses import dataclass
from datetime import UTC, date, datetime
from decimal import Decimal

from support.events import Row

FLOAT_TOLERANCE = 1e-9
FLOATS = ("DOUBLE", "FLOAT")


@dataclass(frozen=True)
class Result:
    """The oracle's rows, and the SQL type of each column."""

    types: dict[str, str]
    rows: list[Row]
    slack: float = 0
    """Floats that are this close are equal, however small they are."""

    def identify(self, row: Row, names: Iterable[str]) -> tuple:
        """Some of a row's values, equal for an event's row and the oracle's just when they mean the same."""
        return tuple(_meaning(row[name], self.types[name]) for name in names)

    def difference(self, rows: list[Row], ordered: bool = False) -> str | None:
        """The first way in which `rows` are not this result, if there is one."""
        if len(rows) != len(self.rows):
            return f"{len(rows)} rows, where {len(self.rows)} were expected"
        floats = [name for name, sql_type in self.types.items() if sql_type in FLOATS]
        others = [name for name in self.types if name not in floats]

        def identity(position: int, row: Row) -> tuple:
            return position if ordered else None, self.identify(row, others)

        unmatched = defaultdict(list)
        for position, row in enumerate(self.rows):
            unmatched[identity(position, row)].append(row)
        for position, row in enumerate(rows):
            if row.keys() != self.types.keys():
                return f"a row has the columns {list(row)}, where {list(self.types)} were expected"
            candidates = unmatched[identity(position, row)]
            close = (n for n, it in enumerate(candidates) if all(_close(row[f], it[f], self.slack) for f in floats))
            if (match := next(close, None)) is None:
                return f"the row {row} was not expected; compare {(candidates or self.rows[position:])[0]}"
            del candidates[match]
        return None


def _meaning(value, sql_type: str) -> Hashable:
    """A value in comparable form.

    One that is not encoded as the API specifies is left as it is, so it matches nothing.
    """
    if value is None:
        return None
    if sql_type.endswith("[]"):
        return tuple(_meaning(item, sql_type.removesuffix("[]")) for item in value)
    if sql_type in FLOATS:
        return repr(float(value) + 0.0)
    if sql_type.startswith("DECIMAL"):
        return Decimal(value) if isinstance(value, str | Decimal) else ("not a string", value)
    if sql_type.endswith("HUGEINT"):
        return Decimal(value)
    if sql_type.startswith("TIMESTAMP"):
        if isinstance(value, datetime):
            return value if value.tzinfo else value.replace(tzinfo=UTC)
        return datetime.fromisoformat(value) if "T" in value and value.endswith(("Z", "+00:00")) else value
    if sql_type == "DATE" and isinstance(value, date):
        return value.isoformat()
    return (type(value), value) if isinstance(value, bool) else value


def _close(got, expected: float | None, slack: float) -> bool:
    if got is None or expected is None:
        return got is expected
    if math.isnan(expected):
        return math.isnan(float(got))
    # The oracle averages decimals as floats. Firstlight gives a decimal, rounded to its last place.
    places = len(got.partition(".")[2]) if isinstance(got, str) else 0
    return math.isclose(float(got), expected, rel_tol=FLOAT_TOLERANCE, abs_tol=10**-places if places >= 4 else slack)
