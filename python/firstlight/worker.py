"""What a node runs: one of a job's functions, for task after task, so that Python starts once and not for each block.

A task's input is frames, each a little-endian 32-bit length and that many bytes: first its variables, as JSON; then
whole lines, or Arrow streams; then an empty one. Its output is lines of a key, a tab and a value, as JSON, and then a
blank line. Whatever the function prints goes to the job's log.

The engine groups lines by their key's text, so a mapper or a combiner writes each key's `grouping_key`. If that is not
the key's own spelling, one more line carries the spelling as its value. That line sorts before the key's real values.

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
from firstlight.pairs import decode_key, decode_value, encode_key, encode_value, grouping_key

BATCH_ROWS = 8192

#: Starts a value that is a key's spelling. It sorts before every JSON value.
SPELLING = "!"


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
        pairs = apply(function, role, kind, iter(lambda: read_frame(stdin), b""))
        write(stdout, result_lines(pairs) if role == "reduce" else lines_to_group(pairs))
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


def write(stdout: TextIO, lines: Iterator[str]) -> None:
    while text := "".join(islice(lines, 256)):
        stdout.write(text)


def result_lines(pairs: Iterator[Pair]) -> Iterator[str]:
    return (f"{encode_key(key)}\t{encode_value(value)}\n" for key, value in pairs)


def lines_to_group(pairs: Iterator[Pair]) -> Iterator[str]:
    sent_spellings = set()
    for key, value in pairs:
        spelling = encode_key(key)
        group = spelling if type(key) is str or type(key) is int else grouping_key(spelling)
        if spelling != group and spelling not in sent_spellings:
            sent_spellings.add(spelling)
            yield f"{group}\t{SPELLING}{spelling}\n"
        yield f"{group}\t{encode_value(value)}\n"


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
    """Each key with its values, which are read only as they are asked for. Of a key's spellings, the first is used."""
    for key, lines in groupby((line.split("\t") for line in lines_of(frames)), itemgetter(0)):
        values = map(itemgetter(1), lines)
        value = next(values)
        spelling = value.removeprefix(SPELLING) if value.startswith(SPELLING) else key
        while value.startswith(SPELLING):
            value = next(values)
        yield decode_key(spelling), map(decode_value, chain([value], values))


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
