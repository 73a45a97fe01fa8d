"""Functions for Python jobs. A node gets this file alone, so it imports nothing of the harness."""

import os
import time

import firstlight


def words(line):
    return ((word, 1) for word in line.split())


def total(key, counts):
    yield key, sum(counts)


def gated_words(line, gate):
    """Holds one block back until the file `gate` exists, so that the job has only early answers until then."""
    while line.startswith("1 1.0") and not os.path.exists(gate):
        time.sleep(0.02)
    return words(line)


def by_count(pair):
    firstlight.count("steps", "words")
    yield ("count", pair[1]), 1


def by_digits(pair):
    (_, count), words = pair
    yield len(str(count)), words


def process_and_block(line):
    yield os.getpid(), os.environ["mapreduce_map_input_start"]  # noqa: SIM112


def distinct(key, values):
    print("reducing")
    yield key, len(set(values))


def broken(line):
    yield line, 1 / 0


def sum_of_row(row):
    yield row["word"], row["n"]


@firstlight.batches
def sum_of_batch(batch):
    import pyarrow as pa

    key, value = batch.schema.names
    return pa.table(batch).group_by(key).aggregate([(value, "sum")])


def depot_of(scan):
    yield scan["depot"], 1


@firstlight.batches
def slow_ids_by_batch(batch):
    """Slow enough for a fault to strike. It also gives other pairs if its batches are cut elsewhere."""
    time.sleep(0.02)
    ids = batch["id"].to_numpy()
    return [(rest, int(ids[ids % 7 == rest].sum())) for rest in set((ids % 7).tolist())]


@firstlight.batches
def slow_total_value(batch):
    time.sleep(0.02)
    return [(0, int(batch["value"].to_numpy().sum()))]


def record_and_file(row):
    yield repr(row), os.environ["map_input_file"]  # noqa: SIM112


def listed(key, values):
    yield key, list(values)


@firstlight.batches
def slow_count_by_lane(batch):
    time.sleep(0.02)
    return [(it["values"], it["counts"]) for it in batch["lane"].value_counts().to_pylist()]
