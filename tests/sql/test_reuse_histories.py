"""Seeded histories of changes and queries, in which reuse never changes an answer.

Each history also runs on nodes that check their memos, which compares what only estimates use too."""

from collections.abc import Iterator
from pathlib import Path
from random import Random

import pyarrow as pa
import pytest

from support import data
from support.cluster import Cluster
from support.events import final
from support.lakes import Delta, Iceberg
from support.reuse import checked, reusing_cluster, total

STEPS, FILE_ROWS, BLOCK_ROWS = 10, 2000, 250
MEASURES = ["count(*)", "sum(kg)", "avg(cents)", "count(DISTINCT shipment)", "count(note)", "median(cents % 20)"]
KEYS = ["lane", "region", "date_trunc('day', to_timestamp(id * 60))", "shipment % 3"]
SOURCES = ["t JOIN lanes USING (lane)", "t LEFT JOIN lanes USING (lane)", "heavy JOIN lanes USING (lane)"]


@pytest.fixture(scope="module", params=["on", "check"])
def cluster(request, firstlight, tmp_path_factory) -> Iterator[Cluster]:
    with reusing_cluster(firstlight, tmp_path_factory.mktemp("histories"), request.param) as cluster:
        yield cluster


def rows_of(number: int, salt: int) -> pa.Table:
    """`kg` has a heavy tail, so that a sample has extreme rows."""
    return data.select(f"""
        SELECT i AS id, i // 4 AS shipment, 'L' || floor(5 * unit(i, {salt}))::INT AS lane,
            round(1 / unit(i, {salt + 1}), 2) AS kg, (100 + 900 * unit(i, {salt + 2}))::BIGINT AS cents,
            ['-', '?', 'ok'][1 + i % 3] AS note
        FROM range({number * FILE_ROWS}, {(number + 1) * FILE_ROWS}) AS r(i)
    """)


class History:
    """The table `t`, the small table `lanes` and the view `heavy`, and random changes to them."""

    def __init__(self, cluster: Cluster, folder: Path, kind: str, options: dict, random: Random):
        self.cluster, self.folder, self.kind, self.random = cluster, folder, kind, random
        lake = {"delta": Delta, "iceberg": Iceberg}.get(kind)
        self.lake = lake and lake(folder, rows_of(0, 0).schema)
        self.options = options | ({} if self.lake else {"overlaps": "append"})
        self.numbers: list[int] = []
        for change in [*[self.append] * 4, self.replace_lanes, self.add_again, self.replace_view]:
            change()

    def change(self) -> None:
        changes = [self.append, self.append, self.expire, self.rewrite, self.replace_lanes, self.replace_view]
        self.random.choice(changes)()
        self.add_again()

    def append(self) -> None:
        self.numbers.append(max(self.numbers, default=-1) + 1)
        self.write(self.numbers[-1])

    def expire(self) -> None:
        if len(self.numbers) > 2:
            self.remove(self.numbers.pop(0))

    def rewrite(self) -> None:
        """The same ids under the same name, with other values."""
        number = self.random.choice(self.numbers)
        self.remove(number)
        self.write(number)

    def write(self, number: int) -> None:
        rows = rows_of(number, self.random.randrange(60))
        if self.lake:
            self.lake.append(rows)
        elif self.kind == "csv":
            data.write_text(self.file(number), data.as_csv(rows))
        else:
            data.write_parquet(self.file(number), rows, BLOCK_ROWS)

    def remove(self, number: int) -> None:
        if self.lake:
            self.lake.delete(f"id >= {number * FILE_ROWS} AND id < {(number + 1) * FILE_ROWS}")
        else:
            self.file(number).unlink()

    def file(self, number: int) -> Path:
        return self.folder / "t" / f"{number:03}.{self.kind}"

    def replace_lanes(self) -> None:
        lanes = [f"L{self.random.randrange(5)}" for _ in range(4)]
        rows = pa.table({"lane": lanes, "region": [self.random.choice(["east", "west"]) for _ in lanes]})
        self.cluster.add_table("lanes", data.write_parquet(self.folder / "lanes.parquet", rows, 10).path)

    def replace_view(self) -> None:
        final(self.cluster.api.run(f"CREATE OR REPLACE VIEW heavy AS FROM t WHERE kg > {self.random.randrange(1, 4)}"))

    def add_again(self) -> None:
        """Sometimes with another way to read text. The queries that follow may or may not find the sample caught up."""
        reading = {"null": self.random.choice(["-", "-", "?"])} if self.kind == "csv" else {}
        path = self.lake.root if self.lake else self.folder / "t"
        self.cluster.add_table("t", path, reset=True, **self.options, **reading)
        if self.random.random() < 0.6:
            self.cluster.run("table", "wait", "t")


def question(random: Random) -> str:
    """A query with a place for its range and for what follows its aggregate."""
    key, source = random.choice(KEYS), random.choice(SOURCES)
    if key != "region" and random.random() < 0.6:
        source = source.split()[0]
    measures = ", ".join(f"{it} AS m{place}" for place, it in enumerate(random.sample(MEASURES, 2)))
    return f"SELECT {key} AS k, {measures} FROM {source} WHERE {{}} GROUP BY 1 {{}}"


def variation(random: Random, query: str, numbers: list[int]) -> tuple[str, dict]:
    first = random.choice([0, 0, numbers[0] * FILE_ROWS + random.randrange(FILE_ROWS)])
    ending = random.choice(["ORDER BY 1", "ORDER BY 1", "HAVING m0 > 3 ORDER BY 1", "ORDER BY 1 DESC LIMIT 2"])
    options = random.choice([{}, {}, {}, {"time_zone": "Asia/Tokyo"}, {"blocking": True}, {"seed": first}])
    return query.format(f"id >= {first}", ending), options


@pytest.mark.parametrize(
    ("seed", "kind", "options"),
    [
        (1, "parquet", {"sample": "off"}),
        (2, "parquet", {"sample": "1/4", "sample_seed": 1}),
        (3, "parquet", {"sample": "1/4", "sample_seed": 1, "sample_by": "shipment"}),
        (4, "csv", {"sample": "1/4", "sample_seed": 1}),
        (5, "delta", {"sample": "1/4", "sample_seed": 1}),
        (6, "iceberg", {"sample": "off"}),
    ],
    ids=["parquet", "sampled", "sampled by key", "csv", "delta", "iceberg"],
)
def test_reuse_changes_no_answer(cluster, tmp_path, seed, kind, options):
    random, hits = Random(seed), total(cluster, "memo_hits_total")
    history = History(cluster, tmp_path, kind, options, random)
    queries = [question(random) for _ in range(4)]
    for _ in range(STEPS):
        for query in [*queries, *random.sample(queries, 2)]:
            sql, asked = variation(random, query, history.numbers)
            checked(cluster.api, sql, **asked)
        history.change()
    assert total(cluster, "memo_hits_total") - hits > STEPS
