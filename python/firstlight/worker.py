"""What a node runs: one of a job's functions, for task after task, so that Python starts once and not for each block.

A task's input is frames, each a little-endian 32-bit length and that many bytes: first its variables, as JSON; then
whole lines, or Arrow streams; then an empty one. Its output is lines of a key, a tab and a value, as JSON, and then a
blank line. Whatever the function prints goes to the job's log.

Usage: worker STEP ROLE INPUT, where ROLE is map, combine or reduce, and INPUT is lines, table or pairs.
"""

import importlib
import json
import os
import pickle
import sys
from collections.abc import Iterable, Iterator
from itertools import chain, groupby, islice
from operator import itemgetter
from pathlib import Path
from typing import Any, BinaryIO, TextIO

from firstlight.job import SCRIPT, STEPS, Function, Pair, counters, unwrapped
from firstlight.pairs import decode_key, decode_value, encode_key, encode_value

BATCH_ROWS = 8192


def main(step: str, role: str, kind: str) -> None:
    # The node's pipes move to new descriptors, so that a `print` or `input` in user code cannot corrupt them.
    stdin, stdout = os.fdopen(os.dup(0), "rb"), os.fdopen(os.dup(1), "w")
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    sys.stdout = sys.stderr

    if Path(f"{SCRIPT}.py").exists():
        sys.modules["__main__"] = importlib.import_module(SCRIPT)
    function = pickle.loads(Path(STEPS).read_bytes())[int(step)][role]
    while variables := read_frame(stdin):
        os.environ.update(json.loads(variables))
        write(stdout, apply(function, role, kind, iter(lambda: read_frame(stdin), b"")))
        for (group, name), amount in counters.items():
            names = f"{group.replace(',', ' ')},{name}".replace("\n", " ")
            # The function may have printed part of a line.
            print(f"\nreporter:counter:{names},{amount}", file=sys.stderr)
        counters.clear()
        sys.stderr.flush()
        stdout.write("\n")
        stdout.flush()


def read_frame(stdin: BinaryIO) -> bytes:
    return stdin.read(int.from_bytes(stdin.read(4), "little"))


def apply(function: Function, role: str, kind: str, frames: Iterator[bytes]) -> Iterator[Pair]:
    if getattr(unwrapped(function), "takes_batches", False):
        return chain.from_iterable(pairs_of(function(batch)) for batch in batches_of(role, kind, frames))
    if role == "map":
        return chain.from_iterable(function(record) or () for record in records_of(kind, frames))
    return chain.from_iterable(function(key, values) or () for key, values in groups_of(frames))


def write(stdout: TextIO, pairs: Iterator[Pair]) -> None:
    while text := "".join([f"{encode_key(key)}\t{encode_value(value)}\n" for key, value in islice(pairs, 256)]):
        stdout.write(text)


def lines_of(frames: Iterator[bytes]) -> Iterator[str]:
    """Bytes that are not UTF-8 become surrogates, as in a file's name, so that different lines stay different."""
    return chain.from_iterable(frame[:-1].decode(errors="surrogateescape").split("\n") for frame in frames)


def records_of(kind: str, frames: Iterator[bytes]) -> Iterable[Any]:
    if kind == "table":
        return chain.from_iterable(batch.to_pylist() for batch in batches_of("map", kind, frames))
    if kind == "lines":
        return lines_of(frames)
    return ((key, value) for key, values in groups_of(frames) for value in values)


def groups_of(frames: Iterator[bytes]) -> Iterator[tuple[Any, Iterator[Any]]]:
    """Each key with its values, which are read only as they are asked for."""
    for key, lines in groupby((line.split("\t") for line in lines_of(frames)), itemgetter(0)):
        yield decode_key(key), map(decode_value, map(itemgetter(1), lines))


def batches_of(role: str, kind: str, frames: Iterator[bytes]) -> Iterator[Any]:
    import pyarrow as pa

    if role == "map" and kind == "table":
        yield from (pa.ipc.open_stream(frame).read_next_batch() for frame in frames)
    elif role == "map" and kind == "lines":
        yield from (pa.record_batch({"line": list(lines_of(iter([frame])))}) for frame in frames)
    else:
        columns: dict[str, list[Any]] = {"key": [], "value": []}
        for key, values in groups_of(frames):
            columns["value"] += values
            columns["key"] += [key] * (len(columns["value"]) - len(columns["key"]))
            if len(columns["key"]) >= BATCH_ROWS:
                yield pa.record_batch(columns)
                columns = {"key": [], "value": []}
        if columns["key"]:
            yield pa.record_batch(columns)


def pairs_of(result: Any) -> Iterable[Pair]:
    if hasattr(result, "columns"):
        keys, values = result.columns
        return zip(keys.to_pylist(), values.to_pylist(), strict=True)
    return result or ()


if __name__ == "__main__":
    main(*sys.argv[1:])
