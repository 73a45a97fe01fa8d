"""Answers, and their rows as Python's values and as data frames.

Invariant: an estimate says that it is one wherever it goes: in its attributes, when it is printed, and in a data frame,
where its intervals come with it unless they are declined.
"""

from __future__ import annotations

from datetime import datetime
from functools import cached_property
from html import escape
from typing import TYPE_CHECKING, Any, Literal, NamedTuple
from warnings import warn

from firstlight import display
from firstlight.job import Pair
from firstlight.nodes import FirstlightError, Json
from firstlight.pairs import decode_key, decode_value

# Nodes import this package to run a job's functions, and may have none of these.
if TYPE_CHECKING:
    import pandas as pd
    import polars as pl
    import pyarrow as pa


class Column(NamedTuple):
    """A column of an answer: its name, and its type as SQL spells it."""

    name: str
    type: str


class Interval(NamedTuple):
    """A 95% confidence interval for the exact value."""

    low: float
    high: float


class Answer:
    """A job's answer over the fraction of its input that `coverage` gives.

    A query's sums and counts are scaled up to the whole table. A program's result is not: it is the result so far.
    """

    def __init__(self, columns: list[Column], event: Json, table: pa.Table | None = None) -> None:
        self.job: str = event["job"]
        self.seq: int = event["seq"]
        self.columns = columns
        #: Whether this is the exact result, rather than an estimate.
        self.exact: bool = event["type"] in ("final", "window")
        #: Whether this is the estimate at which the job was stopped.
        self.stopped: bool = event["type"] == "stopped"
        self.coverage: float = event.get("coverage", 1.0)
        #: How many rows there are. An estimate holds only the first 10,000, and an answer with an `output` none.
        self.row_count: int = event["row_count"]
        #: By column, why some or all of its cells have no interval.
        self.no_interval: dict[str, str] = event.get("no_interval", {})
        #: The columns that are not estimates: their values are over the input read so far, and are not scaled up.
        self.so_far: list[str] = event.get("so_far", [])
        #: The columns whose cells are `None` for now, since they would mix a total of the whole with a value so far.
        self.withheld: list[str] = event.get("withheld", [])
        #: How many groups `HAVING` or `LIMIT` hides by their estimates, although they could be in the exact answer.
        self.undecided: int = event.get("undecided", 0)
        #: What an estimate rests on: random "rows" from the table's sample, or whole "blocks". `None` if it is exact.
        self.basis: Literal["rows", "blocks"] | None = event.get("basis")
        #: If the basis is rows, the largest share of the matching rows that a missing group can hold, at 95%.
        self.unseen: float | None = event.get("unseen")
        #: Bad records that were left out, if the table allows that.
        self.skipped_records: int = event.get("skipped_records", 0)
        #: How the answer may differ from what its tables' folders hold now, as when they have gained files.
        self.warnings: list[str] = event.get("warnings", [])
        #: The folder that holds the rows, if they went there.
        self.output: str | None = event.get("output")
        #: What a program has counted, by group and then by name.
        self.counters: dict[str, dict[str, int]] = event.get("counters", {})
        #: The event as the node sent it: see `docs/api.md`. That of a large exact answer has no rows.
        self.event = event
        #: The rows of a large exact answer, which are fetched separately, as Arrow.
        self._table = table

    @cached_property
    def rows(self) -> list[dict[str, Any]]:
        """Each row by column name, with decimals as `Decimal`, timestamps as `datetime`, and so on."""
        return self._values().to_pylist()

    @cached_property
    def intervals(self) -> list[dict[str, Interval]]:
        """For each row, its 95% intervals by column name. Exact cells, and those with no valid one, are left out."""
        sent = self.event.get("intervals") or [{}] * (
            len(self.event["rows"]) if self._table is None else len(self._table)
        )
        return [{name: Interval(*ends) for name, ends in row.items()} for row in sent]

    @cached_property
    def estimated(self) -> list[str]:
        """The columns that are estimates or values so far, and not keys."""
        names = set() if self.exact else set(self.no_interval).union(*self.intervals)
        return [column.name for column in self.columns if column.name in names]

    @cached_property
    def pairs(self) -> list[Pair]:
        """A Python job's keys and values."""
        return [(decode_key(row["key"]), decode_value(row["value"])) for row in self.event["rows"]]

    # `intervals=True` only fixes the columns, so no gain was measured: see journal/53-the-python-package.md.
    def to_arrow(self, *, intervals: bool | None = None) -> pa.Table:
        """The rows, in their columns' types. The schema's metadata has `exact` and `coverage`.

        In an estimate, each estimated number `x` is followed by `x_low` and `x_high`: floats, and null where there is
        no interval. A column that is no estimate also has `x_is_so_far` or `x_is_withheld`, true in each row.
        `intervals=False` leaves all those out. `intervals=True` gives just the two ends to every column of numbers, in
        an exact answer too, so that all of a job's answers have the same columns.
        """
        from firstlight.arrow import with_intervals

        table = with_intervals(self._values(), self, intervals)
        if not self.exact and len(table) < self.row_count:
            warn(f"this estimate holds only the first {len(table):,} of its {self.row_count:,} rows", stacklevel=2)
        return table

    def _values(self) -> pa.Table:
        from firstlight.arrow import from_json

        return from_json(self.event["rows"], self.columns) if self._table is None else self._table

    def _caveats(self, rows_held: int) -> dict[str, Any]:
        """What a frame must say of itself: `row_count` if it lacks rows, and `warnings` if there are any."""
        caveats: dict[str, Any] = {"exact": self.exact, "coverage": self.coverage}
        caveats |= {"row_count": self.row_count} if rows_held < self.row_count else {}
        return caveats | ({"warnings": self.warnings} if self.warnings else {})

    def _first_rows(self, count: int) -> list[dict[str, Any]]:
        """The first `count` rows, for display, without converting the rest."""
        if self._table is None:
            return list(self.event["rows"][:count])
        from firstlight.arrow import displayable_rows

        return displayable_rows(self._table.slice(0, count))

    def to_pandas(self, *, intervals: bool | None = None) -> pd.DataFrame:
        """As `to_arrow`. Integers and booleans have pandas' nullable types. `attrs` has `exact` and `coverage`."""
        import pandas as pd

        from firstlight.arrow import is_altered_by_pandas

        table = self.to_arrow(intervals=intervals)
        # NumPy's types would turn a column of integers into floats at its first null, and lose digits.
        nullable: dict[str, Any] = {type_: pd.api.types.pandas_dtype(name) for type_, name in _NULLABLE.items()}
        frame: pd.DataFrame = table.to_pandas(types_mapper=lambda type_: nullable.get(str(type_)))
        for name in table.column_names:
            if is_altered_by_pandas(table[name].type):
                frame[name] = pd.Series(table[name].to_pylist(), dtype=object)
        frame.attrs.update(self._caveats(len(frame)).items())
        return frame

    def to_polars(self, *, intervals: bool | None = None) -> pl.DataFrame:
        """The rows as a Polars frame, with the same columns as `to_arrow` gives."""
        import polars as pl

        return pl.DataFrame(self.to_arrow(intervals=intervals))

    def __repr__(self) -> str:
        return display.as_text(self)

    def _repr_html_(self) -> str:
        return display.as_html(self)


class Window(Answer):
    """A continuous job's result over the records from `start` until just before `end`. It is exact, and final.

    If the window's own records made it impossible to compute, `error` says why, and asking for its rows raises that.
    """

    def __init__(self, columns: list[Column], event: Json) -> None:
        super().__init__(columns, event)
        self.start, self.end = datetime.fromisoformat(event["start"]), datetime.fromisoformat(event["end"])
        #: How many records were found to be late, and so are in no window, since the window before this one.
        self.late_records: int = event.get("late_records", 0)
        self.error: str | None = event.get("error")
        if self.error is not None:
            self.event = _FailedWindowEvent(event)

    def __repr__(self) -> str:
        return super().__repr__() if self.error is None else _failure_of(self.event)

    def _repr_html_(self) -> str:
        return super()._repr_html_() if self.error is None else f"<pre>{escape(_failure_of(self.event))}</pre>"


class _FailedWindowEvent(dict[str, Any]):
    """A window's event that has no rows. Every way to read them comes here, so none can take it for an empty window."""

    def __missing__(self, key: str) -> Any:
        raise FirstlightError(_failure_of(self)) if key == "rows" else KeyError(key)


def _failure_of(event: Json) -> str:
    return f"window {event['seq']}, from {event['start']} to {event['end']}, could not be computed: {event['error']}"


_NULLABLE = {"bool": "boolean"} | {
    name.lower(): name for bits in (8, 16, 32, 64) for name in (f"Int{bits}", f"UInt{bits}")
}
