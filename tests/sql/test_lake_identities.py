"""A lake's columns and partition values go by id, and a root with two logs is read only if they agree."""

import json
import math
import random
from datetime import UTC, date, datetime, time
from decimal import Decimal

import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.types import LongType

from sql.test_lake_specs import answer, iceberg, rewrite_avro
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, refusal
from support.lakes import Delta
from support.streams import rows

VALUES = [
    pa.array([True, False, None]),
    pa.array([-(2**31), 7, None], pa.int32()),
    pa.array([-(2**63), 2**63 - 1, None]),
    pa.array([0.1, -math.inf, None], pa.float32()),
    pa.array([0.1, 1e300, None]),
    pa.array([Decimal("-0.05"), Decimal("1234567.89"), None], pa.decimal128(9, 2)),
    pa.array([Decimal(-(10**27)), Decimal(128), None], pa.decimal128(38, 0)),
    pa.array([date(1, 1, 1), date(9999, 12, 31), None]),
    pa.array([time(0), time(23, 59, 59, 999999), None]),
    pa.array([datetime(1969, 12, 31, 23, 59, 59, 5), datetime(9999, 1, 1), None]),
    pa.array([datetime(1969, 12, 31, 23, 59, 59, 5, UTC), datetime(2026, 1, 1, tzinfo=UTC), None]),
    pa.array(["", "é/=", None]),
    pa.array([b"\xff\0", b"a", None]),
]


@pytest.mark.parametrize("values", VALUES, ids=lambda values: str(values.type))
def test_a_partition_column_reads_as_it_would_from_the_files(tmp_path, values):
    columns = {"id": [1, 2, 3], "the key": values}
    plain, divided = iceberg(tmp_path / "a", columns), iceberg(tmp_path / "b", columns, ["the key"])
    assert answer(divided.root) == answer(plain.root)


def test_two_partition_columns_may_have_one_decimal_type(tmp_path):
    columns = {"id": [1, 2], "rate": [Decimal("1.50"), None], "tax": [Decimal("-2.25"), Decimal("7.00")]}
    plain, divided = iceberg(tmp_path / "a", columns), iceberg(tmp_path / "b", columns, ["rate", "tax"])
    assert answer(divided.root) == answer(plain.root)


def test_a_manifest_that_lacks_a_partition_field_is_refused(tmp_path):
    lake = iceberg(tmp_path, {"id": [1], "depot": ["a"]}, ["depot"])
    [manifest] = lake.root.glob("metadata/*-m0.avro")
    spec = [{"source-id": 2, "field-id": 1007, "transform": "identity", "name": "other"}]
    rewrite_avro(manifest, lambda _: None, **{"partition-spec": json.dumps(spec)})
    assert "lacks the partition field other" in refusal(lake.root, newest_metadata=True)


def test_a_column_has_none_of_the_statistics_of_its_twin(tmp_path):
    lake = iceberg(tmp_path, {"id": [1], "kg": [5]})
    lake.table.update_schema().add_column("KG", LongType()).commit()
    named = "t AS renamed(id, old, new)"
    assert answer(lake.root, f"SELECT count(*) FROM {named} WHERE new IS NULL") == [(1,)]
    assert answer(lake.root, f"SELECT max(old), max(new), count(new) FROM {named}") == [(5, None, 0)]


@pytest.mark.parametrize("seed", range(4))
def test_a_random_history_of_odd_names_keeps_every_value(tmp_path, seed):
    chance = random.Random(seed)
    names = ["kg", "KG", "Kg", "depot-id", "Depot Name", "3pl", "région"]
    lake = iceberg(tmp_path, {"id": [0], "3pl": [1]}, ["3pl"], **{"format-version": str(1 + seed % 2)})
    columns, partitions, expected = ["id", "3pl"], {"3pl"}, [{"id": 0, "3pl": 1}]
    for number in range(1, 10):
        name = chance.choice([it for it in names if it not in partitions])
        if name not in columns:
            lake.table.update_schema().add_column(name, LongType()).commit()
            columns.append(name)
        elif chance.random() < 0.5:
            lake.table.update_spec().add_identity(name).commit()
            partitions.add(name)
        else:
            lake.table.update_schema().delete_column(name).commit()
            columns.remove(name)
            expected = [row | {name: None} for row in expected]
        expected.append({it: chance.randrange(100) for it in columns} | {"id": number})
        lake.table.append(pa.Table.from_pylist(expected[-1:]))
    assert answer(lake.root) == [tuple(map(row.get, columns)) for row in expected]


@pytest.mark.parametrize("first", ["_delta_log", "metadata"])
def test_a_second_log_is_accepted_only_while_it_agrees(tmp_path, first):
    scans, more = pa.table({"id": [1, 2]}), pa.table({"id": [3]})
    delta = Delta(tmp_path, scans.schema)
    delta.append(scans)
    catalog = SqlCatalog("tests", uri=f"sqlite:///{tmp_path}/catalog.db")
    catalog.create_namespace("ops")
    imported = catalog.create_table("ops.scans", scans.schema, f"file://{delta.root}")
    imported.add_files(delta.table.file_uris())
    second, owner = ("metadata", imported) if first == "_delta_log" else ("_delta_log", delta)
    aside = (delta.root / second).rename(tmp_path / "aside")
    count = "SELECT count(*) AS n FROM t"
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("t", delta.root, newest_metadata=True)
        aside.rename(delta.root / second)
        assert rows(cluster, count) == [{"n": 2}]
        owner.append(more)
        assert "they disagree" in cluster.fail("sql", count)
        (delta.root / first).rename(aside)
        cluster.add_table("t", delta.root, newest_metadata=True)
        assert rows(cluster, count) == [{"n": 3}]
