"""Sends records to a stream.

Invariant: each batch has one key for all its tries, so it counts once. The same records are always cut into the same
batches, so a whole call can be repeated under the same key too.
"""

import json
import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from datetime import date, time
from decimal import Decimal
from typing import Any, NamedTuple, Protocol, runtime_checkable
from urllib.parse import quote
from uuid import UUID

from firstlight.nodes import RESTART, Nodes, Request, UnavailableError, route

BATCH_BYTES = 1 << 20

Record = Mapping[str, Any]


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


def send(nodes: Nodes, stream: str, records: Iterable[Record] | Frame, key: str) -> Sent:
    accepted, before = 0, 0
    rejected: list[Rejection] = []
    for number, lines in enumerate(_batches(_each_of(records))):
        nodes.refresh_members_in_background()
        request = Request("POST", route("streams", stream, "records"), b"\n".join(lines), f"{quote(key)}/{number}")
        try:
            reply = nodes.fetch(request, RESTART)
        except UnavailableError as error:
            advice = f"The first {before} records are stored. To finish, send them all again with key={key!r}"
            raise UnavailableError(f"{error}. {advice}") from None
        accepted += reply["accepted"]
        rejected += [Rejection(before + each["line"] - 1, each["why"]) for each in reply["rejected"]]
        before += len(lines)
    return Sent(accepted, rejected)


def _each_of(records: Iterable[Record] | Frame) -> Iterable[Record]:
    if isinstance(records, Mapping):
        raise TypeError("give a list of records, even if there is only one")
    if not isinstance(records, Frame):
        return records
    from firstlight.arrow import from_frame

    return (record for batch in from_frame(records).to_batches(8192) for record in batch.to_pylist())


def _batches(records: Iterable[Record]) -> Iterator[list[bytes]]:
    lines: list[bytes] = []
    size = 0
    for record in records:
        lines.append(_encode({name: _finite(value) for name, value in record.items()}).encode())
        size += len(lines[-1]) + 1
        if size >= BATCH_BYTES:
            yield lines
            lines, size = [], 0
    if lines:
        yield lines


def _finite(value: object) -> object:
    """JSON has no number for NaN or infinity, so they go as text."""
    return json.dumps(value) if isinstance(value, float) and not math.isfinite(value) else value


def _plain(value: object) -> object:
    if isinstance(value, date | time):
        return value.isoformat()
    if isinstance(value, Decimal | UUID):
        return format(value, "f" if isinstance(value, Decimal) else "")
    if hasattr(value, "tolist"):
        # A NumPy scalar or array.
        return _finite(value.tolist())
    raise TypeError(f"a record cannot hold {value!r}, which is a {type(value).__name__}")


_encode = json.JSONEncoder(separators=(",", ":"), default=_plain).encode
