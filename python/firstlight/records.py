"""Sends records to a stream.

Invariant: each batch has one key for all its tries, so it counts once. The same records are always cut into the same
batches, and a batch that is too large into the same halves, so a whole call can be repeated under the same key too. A
call that fails says how far it got, in a key with which the next leaves out what is stored.

Some floats are written to suit their columns, and a stream may gain columns between two tries. So batches are cut by
sizes that ignore the columns, and one whose key is taken is offered as fewer columns would have had it written.
"""

import datetime
import json
import math
import re
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from decimal import Decimal
from functools import cache
from typing import Any, NamedTuple, Protocol, runtime_checkable
from urllib.parse import quote
from uuid import UUID

from firstlight.nodes import (
    RESTART,
    ConflictError,
    ExpiredError,
    Expiry,
    FirstlightError,
    Nodes,
    Request,
    TooLargeError,
    route,
)

BATCH_BYTES = 1 << 20

#: A node refuses a batch with more rejected lines than this, and would do so again at every try to resume.
BATCH_LINES_MAX = 100_000

#: A stream remembers a key for an hour. The rest is room for the last try, and for clocks that differ.
KEY_LIFETIME_S = 50 * 60

UNKNOWN_KEYS_MAX = 20

#: From here on, a float no longer tells one integer from the next.
EXACT_FLOAT_MAX = 2.0**53

Record = Mapping[str, Any]

#: By name in lower case, each column's position and type.
_Columns = dict[str, tuple[int, str]]


@runtime_checkable
class Frame(Protocol):
    """A data frame of pandas or Polars, an Arrow table, or whatever else speaks Arrow."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


class Rejection(NamedTuple):
    """A record that the stream could not read, by its place among those given, from zero."""

    position: int
    why: str


@dataclass(frozen=True)
class Sent:
    """What became of records, all of which are now on disk. Those rejected are in the table `NAME_rejected`."""

    accepted: int
    rejected: list[Rejection]
    #: Up to 20 of the records' keys that are not among the stream's columns. They are kept in `_unknown_keys`.
    unknown_keys: list[str] = field(default_factory=list)


class _Progress(NamedTuple):
    """How far a call has got. It is replaced whole, so that an interrupt cannot leave it half updated."""

    stored: int = 0
    accepted: int = 0
    #: How many of the next records are in a batch that may be stored too, and the cluster's time at its first try.
    in_flight: int = 0
    sent_at: int = 0


class _Line(NamedTuple):
    """A record as JSON."""

    text: bytes
    #: If any column changed the text: the values for no columns, and each such column's position, name and value.
    values: Record
    changes: Sequence[tuple[int, str, object]]

    def before(self, end: float) -> bytes:
        """The text for a stream that has only the columns before the position `end`."""
        changed = {name: value for position, name, value in self.changes if position < end}
        return _encode({**self.values, **changed}).encode() if self.changes else self.text


class _Sender:
    def __init__(self, nodes: Nodes, stream: str, key: str) -> None:
        self._nodes, self._stream = nodes, stream
        resumed = re.fullmatch(r"(.*)@resume:(\d+):(\d+):(\d+):(\d+)", key, re.DOTALL)
        self._key = resumed[1] if resumed else key
        self.progress = _Progress(*map(int, resumed.groups()[1:])) if resumed else _Progress()
        self.rejected: list[Rejection] = []
        self.unknown_keys: list[str] = []
        self._has_expired = False

    def store(self, number: int, first: int, lines: list[_Line], is_whole: bool = True) -> None:
        """Stores batch `number`, or a part of it, whose first record is the call's `first`."""
        end = first + len(lines)
        if end <= self.progress.stored:
            return
        if first == self.progress.stored:
            try:
                return self._post(f"{number}" if is_whole else f"{number}/{first}-{end}", lines)
            except TooLargeError as error:
                if len(lines) == 1:
                    self.progress = self.progress._replace(in_flight=0, sent_at=0)
                    raise FirstlightError(f"record {first} is too large: {error}") from None
        half = len(lines) // 2
        self.store(number, first, lines[:half], is_whole=False)
        self.store(number, first + half, lines[half:], is_whole=False)

    def _post(self, batch: str, lines: list[_Line]) -> None:
        stored, accepted, _, sent_at = self.progress
        described = self._nodes.send(Request("GET", route("streams", self._stream, "columns")), RESTART)
        now_s = described.cluster_time_s()
        self.progress = _Progress(stored, accepted, len(lines), sent_at or now_s)
        expires_s = self.progress.sent_at + KEY_LIFETIME_S
        expiry = Expiry(expires_s, time.time() + expires_s - now_s)
        path, key = route("streams", self._stream, "records"), f"{quote(self._key)}/{batch}"
        stream_id = described.stream_id()

        def post(body: bytes) -> Any:
            return self._nodes.fetch(Request("POST", path, body, key, expiry=expiry, stream_id=stream_id), RESTART)

        try:
            reply = _post_as_first_written(post, lines)
        except ExpiredError:
            self._has_expired = True
            raise
        self.rejected += [Rejection(stored + each["line"] - 1, each["why"]) for each in reply["rejected"]]
        self.unknown_keys = sorted({*self.unknown_keys, *reply.get("unknown_keys", [])})[:UNKNOWN_KEYS_MAX]
        self.progress = _Progress(stored + len(lines), accepted + reply["accepted"])

    @property
    def resume_key(self) -> str:
        return f"{self._key}@resume:{':'.join(map(str, self.progress))}"

    def advice(self) -> str:
        stored, accepted, in_flight, _ = self.progress
        said = f"The first {stored} records are stored"
        said += f", {stored - accepted} of them as rejected." if stored > accepted else "."
        if self._has_expired:
            return (
                f"{said} The next {in_flight} were sent too long ago to be sent again safely. The stream has all of "
                "them or none: look, and send just those that it lacks, with a new key"
            )
        unsure = f" The next {in_flight} may be." if in_flight else ""
        return f"{said}{unsure} To finish, send them all again with key={self.resume_key!r}"


def _post_as_first_written(post: Callable[[bytes], Any], lines: list[_Line]) -> Any:
    try:
        return post(b"\n".join(line.text for line in lines))
    except ConflictError:
        # The key is taken, so these store nothing, and only the body that took it is accepted.
        for position in sorted({at for line in lines for at, _, _ in line.changes}, reverse=True):
            with suppress(ConflictError):
                return post(b"\n".join(line.before(position) for line in lines))
        raise


def send(nodes: Nodes, stream: str, records: Iterable[Record] | Frame, key: str) -> Sent:
    sender, first = _Sender(nodes, stream, key), 0

    @cache
    def columns() -> _Columns:
        listed = nodes.fetch(Request("GET", route("streams", stream, "columns")), RESTART)
        return {column["name"].lower(): (at, column["type"]) for at, column in enumerate(listed)}

    nodes.follow_members()
    try:
        for number, lines in enumerate(_batches(_each_of(records), columns)):
            sender.store(number, first, lines)
            first += len(lines)
        if first < sender.progress.stored or sender.progress.in_flight:
            raise FirstlightError("these are fewer records than the call that gave this key had already sent")
        sent = Sent(sender.progress.accepted, sender.rejected, sender.unknown_keys)
        for warning in _warnings_of(sent):
            warnings.warn(f"{stream}: {warning}", stacklevel=3)
        return sent
    except BaseException as error:
        if any(sender.progress):
            if isinstance(error, FirstlightError):
                error.args = (f"{error}. {sender.advice()}",)
            else:
                error.add_note(sender.advice())
        with suppress(AttributeError):
            error.resume_key = sender.resume_key  # type: ignore[attr-defined]
        raise


def _warnings_of(sent: Sent) -> Iterator[str]:
    if sent.unknown_keys:
        yield (
            f"records have keys that are not among its columns: {', '.join(map(repr, sent.unknown_keys))}. "
            "They are kept in the column _unknown_keys, which SELECT * leaves out"
        )
    if sent.rejected and not sent.accepted:
        yield f"every record was rejected, the first because {sent.rejected[0].why}"


def _each_of(records: Iterable[Record] | Frame) -> Iterable[Record]:
    if isinstance(records, Mapping):
        raise TypeError("give a list of records, even if there is only one")
    if not isinstance(records, Frame):
        return records
    from firstlight.arrow import from_frame

    return (record for batch in from_frame(records).to_batches(8192) for record in batch.to_pylist())


def _batches(records: Iterable[Record], columns: Callable[[], _Columns]) -> Iterator[list[_Line]]:
    lines: list[_Line] = []
    size = 0
    for record in records:
        line = _line_of(record, columns)
        length = len(line.before(0) if line.changes else line.text)
        # A record that may be refused for its size goes alone, so that mending it changes no other batch.
        if lines and length >= BATCH_BYTES:
            yield lines
            lines, size = [], 0
        lines.append(line)
        size += length + 1
        if size >= BATCH_BYTES or len(lines) == BATCH_LINES_MAX:
            yield lines
            lines, size = [], 0
    if lines:
        yield lines


def _line_of(record: Record, columns: Callable[[], _Columns]) -> _Line:
    values = dict(record)
    changes: list[tuple[int, str, object]] = []
    for name, value in values.items():
        if not (value is None or isinstance(value, str | int | float | list | tuple | dict)):
            value = values[name] = math.nan if isinstance(value, Decimal) and value.is_nan() else _plain(value)
        if isinstance(value, float) and (value.is_integer() or not math.isfinite(value)):
            position, sql_type = columns().get(str(name).lower(), (0, ""))
            values[name], suited = _for_column(value, ""), _for_column(value, sql_type)
            if type(suited) is not type(values[name]):
                changes.append((position, name, suited))
    if not changes:
        return _Line(_encode(values).encode(), {}, ())
    return _Line(_encode(values | {name: value for _, name, value in changes}).encode(), values, changes)


def _for_column(value: float, sql_type: str) -> object:
    """Undoes what pandas does to a column with a gap: the gap becomes NaN, and the integers around it floats."""
    if math.isnan(value) and sql_type not in ("REAL", "DOUBLE"):
        return None
    if re.fullmatch(r"(TINYINT|SMALLINT|INTEGER|BIGINT)( UNSIGNED)?", sql_type) and abs(value) < EXACT_FLOAT_MAX:
        return int(value)
    # JSON has no number for NaN or infinity, so they go as text.
    return value if math.isfinite(value) else json.dumps(value)


def _plain(value: Any) -> object:
    """A value that JSON has no type for, in one that it has."""
    # The types are known by name, since pandas and NumPy need not be installed.
    kind = getattr(getattr(value, "dtype", None), "kind", None)
    if type(value).__name__ in ("NaTType", "NAType") or (kind in ("M", "m") and str(value) == "NaT"):
        return None
    if isinstance(value, datetime.date | datetime.time):
        return value.isoformat()
    if isinstance(value, Decimal | UUID):
        return format(value, "f" if isinstance(value, Decimal) else "")
    # NumPy's own conversion would turn a time in nanoseconds into an integer.
    if kind == "M":
        return list(value) if value.ndim else str(value) if value.dtype == "M8[ns]" else value.tolist()
    if kind != "m" and hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"a record cannot hold {value!r}, which is a {type(value).__name__}")


_encode = json.JSONEncoder(separators=(",", ":"), default=_plain).encode
