"""Random histories, written by pyiceberg and deltalake, have at every commit just the rows that were written."""

import random
from datetime import date
from decimal import Decimal

import pyarrow as pa
import pytest

import firstlight
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL
from support.lakes import Delta, Iceberg

NAMES = ["depot-id", "Scan Day", "größe", "2nd", "a+b", "KG", "x_y", "per%"]
VALUES = [
    pa.array([True, False, None]),
    pa.array([-(2**31), 7, None], pa.int32()),
    pa.array([Decimal("0.05"), Decimal("1234567.89"), None], pa.decimal128(9, 2)),
    pa.array([date(1969, 12, 31), date(9999, 12, 31), None]),
    pa.array(["007", "é/= %41", None]),
]


@pytest.fixture(scope="module")
def db(tmp_path_factory):
    with running_cluster(FIRSTLIGHT, tmp_path_factory.mktemp("nodes"), nodes=1, **SMALL) as cluster:
        yield firstlight.connect(cluster.folder)


class History:
    """Changes a lake at random, and a list of its rows likewise."""

    def __init__(self, kind, folder, seed: int):
        self.random, self.rows, self.next_id = random.Random(seed), [], 0
        self.columns = {name: self.random.choice(VALUES) for name in self.random.sample(NAMES, 3)}
        self.partitions = {next(iter(self.columns))}
        self.lake = kind(folder, self.draw(0).schema, partition_by=self.partitions)

    def draw(self, count: int) -> pa.Table:
        places = {name: pa.array(self.random.choices(range(3), k=count), pa.int8()) for name in self.columns}
        self.next_id += count
        ids = pa.array(range(self.next_id - count, self.next_id), pa.int64())
        return pa.table({"id": ids} | {name: values.take(places[name]) for name, values in self.columns.items()})

    def unused_name(self) -> str:
        return self.random.choice([name for name in NAMES if name not in self.columns] or [f"c{len(self.columns)}"])

    def plain_column(self) -> str:
        if self.partitions >= set(self.columns):
            self.add_column()
        return self.random.choice([name for name in self.columns if name not in self.partitions])

    def append(self) -> None:
        self.lake.append(rows := self.draw(4))
        self.rows += rows.to_pylist()

    def delete(self) -> None:
        if self.rows:
            self.lake.delete(f"id = {self.rows.pop(self.random.randrange(len(self.rows)))['id']}")

    def add_column(self) -> None:
        self.columns[self.unused_name()] = self.random.choice(VALUES)
        self.append()

    def drop_column(self) -> None:
        name = self.plain_column()
        self.lake.table.update_schema().delete_column(name).commit()
        for row in [self.columns, *self.rows]:
            row.pop(name, None)

    def rename_column(self) -> None:
        old, new = self.plain_column(), self.unused_name()
        self.lake.table.update_schema().rename_column(old, new).commit()
        for row in [self.columns, *self.rows]:
            row[new] = row.pop(old, None)

    def add_partition(self) -> None:
        self.partitions.add(name := self.plain_column())
        self.lake.table.update_spec().add_identity(name).commit()
        self.append()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("kind", [Delta, Iceberg])
def test_every_commit_has_the_rows_that_were_written(db, tmp_path, kind, seed):
    history = History(kind, tmp_path, seed)
    steps = [history.append, history.delete, history.add_column]
    if kind is Iceberg:
        steps += [history.drop_column, history.rename_column, history.add_partition]
    history.append()
    db.add_table("t", history.lake.root, newest_metadata=True, sample="off")
    for step in [*history.random.choices(steps, k=10), history.lake.compact]:
        step()
        expected = [{name: row.get(name) for name in ["id", *history.columns]} for row in history.rows]
        assert list(db.sql("SELECT * FROM t ORDER BY id").exact().rows) == expected, step.__name__
