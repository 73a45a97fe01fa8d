"""Iceberg and Delta tables are read as their specs say, and as their own libraries read them."""

import io
import json
import re
import shutil
import uuid
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import fastavro
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import IdentityTransform, TruncateTransform
from pyiceberg.types import LongType

from external.test_real_messages import running_services
from support.bugs import control
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, last_event
from support.kafka import running_kafka
from support.lakes import Delta, Iceberg
from support.streams import rows


def answer(root: Path, sql: str = "SELECT * FROM t ORDER BY id") -> list[tuple]:
    return [
        tuple(row.values())
        for row in FIRSTLIGHT.events("sql", sql, table=f"t={root}", newest_metadata=True)[-1]["rows"]
    ]


def owners_rows(lake) -> list[tuple]:
    return sorted((tuple(row.values()) for row in lake.read(lake.versions[-1]).to_pylist()), key=lambda row: row[0])


def iceberg(folder: Path, columns: dict, partition_by=(), **properties) -> Iceberg:
    table = pa.table(columns)
    lake = Iceberg(folder, table.schema, partition_by=partition_by, **properties)
    lake.append(table)
    return lake


def local(uri: str) -> Path:
    return Path(uri.removeprefix("file://"))


def rewrite_avro(file: Path, change, **header) -> None:
    reader = fastavro.reader(io.BytesIO(file.read_bytes()))
    records, schema = list(reader), json.loads(reader.metadata["avro.schema"])
    for each in records:
        change(each)
    kept = {name: value for name, value in reader.metadata.items() if not name.startswith("avro.")}
    with file.open("wb") as written:
        fastavro.writer(written, schema, records, metadata=kept | header)


def delete_by_id(lake: Iceberg, columns: dict) -> None:
    """Commits an equality delete of these ids, in the partition of these rows. pyiceberg writes no such deletes, so
    this appends the rows, and marks their file as one."""
    lake.table.append(pa.table(columns))
    snapshot = lake.table.current_snapshot()

    def mark(listed: dict) -> None:
        if listed["added_snapshot_id"] == snapshot.snapshot_id:
            manifest = local(listed["manifest_path"])
            rewrite_avro(manifest, lambda it: it["data_file"].update(content=2, equality_ids=[1]), content="deletes")
            listed.update(content=1, manifest_length=manifest.stat().st_size)

    rewrite_avro(local(snapshot.manifest_list), mark)


@pytest.fixture(scope="module")
def kafka(tmp_path_factory):
    with running_kafka(tmp_path_factory.mktemp("kafka"), size=1, controllers=1) as kafka:
        yield kafka


@pytest.fixture(scope="module")
def registry():
    with running_services() as services:
        yield services


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, kafka, registry):
    folder = tmp_path_factory.mktemp("cluster")
    properties = folder / "kafka.properties"
    properties.write_text(f"schema.registry.url={registry.url}\nschema.registry.basic.auth.user.info=firstlight:secret")
    options = {"kafka": kafka.addresses, "kafka_properties": properties}
    with running_cluster(FIRSTLIGHT, folder, nodes=1, **SMALL, **options) as cluster:
        yield cluster


def ids_of(lake: Iceberg) -> list[tuple]:
    theirs = [row[:1] for row in owners_rows(lake)]
    assert answer(lake.root, "SELECT id FROM t ORDER BY id") == theirs
    return theirs


@pytest.mark.parametrize("name", [control("depot_id"), "depot-id", "Depot Name", "3pl"])
def test_an_iceberg_partition_column_has_its_values_whatever_its_name(tmp_path, name):
    lake = iceberg(tmp_path, {"id": [1, 2], name: ["a", "b"]}, partition_by=[name])
    assert owners_rows(lake) == [(1, "a"), (2, "b")]
    assert answer(lake.root) == [(1, "a"), (2, "b")]
    assert answer(lake.root, f"SELECT count(*) FROM t WHERE \"{name}\" = 'a'") == [(1,)]


@pytest.mark.parametrize("field", [control("dest_country"), "dest.country"])
@pytest.mark.parametrize("suffix", ["", "_trunc"], ids=["identity", "truncate"])
def test_an_equality_delete_stays_in_its_partition(tmp_path, field, suffix):
    """Spark names a partition field of the member `dest.country` just so."""
    scans = pa.table({"id": [1, 1, 2], "dest": [{"country": it} for it in ("SE", "NO", "NO")]})
    lake = Iceberg(tmp_path, scans.schema)
    transform = TruncateTransform(1) if suffix else IdentityTransform()
    lake.table.update_spec().add_field("dest.country", transform, field + suffix).commit()
    lake.table.append(scans)
    delete_by_id(lake, {"id": [1], "dest": [{"country": "SE"}]})
    assert answer(lake.root, "SELECT id, dest.country FROM t ORDER BY id") == [(1, "NO"), (2, "NO")]


@pytest.mark.parametrize("added", [control("weight"), "KG"])
def test_a_new_iceberg_column_is_null_in_older_files(tmp_path, added):
    lake = iceberg(tmp_path, {"id": [1], "kg": [5]})
    lake.table.update_schema().add_column(added, LongType()).commit()
    assert owners_rows(lake) == [(1, 5, None)]
    assert answer(lake.root) == [(1, 5, None)]


@pytest.mark.parametrize("added", [control("weight"), "KG"])
def test_a_dropped_column_of_an_imported_file_stays_dropped(tmp_path, added):
    old = pa.table({"id": [1], "kg": [5]})
    pq.write_table(old, tmp_path / "old.parquet")
    lake = Iceberg(tmp_path, old.schema)
    lake.table.add_files([str(tmp_path / "old.parquet")])
    lake.table.update_schema().delete_column("kg").commit()
    lake.table.update_schema().add_column(added, LongType()).commit()
    assert owners_rows(lake) == [(1, None)]
    assert answer(lake.root) == [(1, None)]


@pytest.mark.parametrize("format_version", [control("2"), "1"])
def test_a_file_that_is_imported_again_has_its_new_rows(cluster, tmp_path, format_version):
    file, sizes = tmp_path / "today.parquet", set()
    lake = Iceberg(tmp_path, pa.schema({"id": pa.int64()}), **{"format-version": format_version})
    for id in (1, 2):
        if id > 1:
            lake.table.delete()
        pq.write_table(pa.table({"id": [id]}), file)
        sizes.add(file.stat().st_size)
        lake.table.add_files([str(file)])
        if id == 1:
            cluster.add_table("again", lake.root, newest_metadata=True)
        assert owners_rows(lake) == [(id,)]
        assert len(sizes) == 1
        assert rows(cluster, f"SELECT count(*) AS n FROM again WHERE id = {id}") == [{"n": 1}]
        assert rows(cluster, "SELECT id FROM again") == [{"id": id}]


@pytest.mark.parametrize("keeps_old_log", [control(False), True])
def test_a_table_that_moved_from_delta_to_iceberg_is_not_read_by_its_old_log(tmp_path, keeps_old_log):
    first = pa.table({"id": [1, 2]})
    old = Delta(tmp_path, first.schema)
    old.append(first)
    catalog = SqlCatalog("tests", uri=f"sqlite:///{tmp_path}/catalog.db")
    catalog.create_namespace("ops")
    table = catalog.create_table("ops.scans", first.schema, f"file://{old.root}")
    table.add_files(old.table.file_uris())
    table.append(pa.table({"id": [3]}))
    table.delete("id = 1")
    if not keeps_old_log:
        shutil.rmtree(old.root / "_delta_log")
    last = last_event("sql", "SELECT id FROM t ORDER BY id", table=f"t={old.root}", newest_metadata=True)
    is_flagged = last is None or bool(last.get("warnings"))
    assert (keeps_old_log and is_flagged) or last["rows"] == [{"id": 2}, {"id": 3}]


@pytest.mark.parametrize("format_version", [control("2"), "1"])
def test_an_iceberg_table_is_read_after_a_partition_field_is_dropped(tmp_path, format_version):
    lake = iceberg(tmp_path, {"id": [1], "depot": ["a"]}, ["depot"], **{"format-version": format_version})
    lake.table.update_spec().remove_field("depot").commit()
    lake.append(pa.table({"id": [2], "depot": ["b"]}))
    assert ids_of(lake) == [(1,), (2,)]


@pytest.mark.parametrize("is_dropped", [control(False), True])
def test_an_iceberg_table_is_read_after_a_former_partition_column_is_dropped(tmp_path, is_dropped):
    """A delete by Spark then writes the old spec's manifest again, with the table's present schema in its header."""
    lake = iceberg(tmp_path, {"id": [1], "depot": ["a"]}, ["depot"])
    lake.table.update_spec().remove_field("depot").commit()
    if is_dropped:
        lake.table.update_schema().delete_column("depot").commit()
    [manifest] = lake.root.glob("metadata/*-m0.avro")
    rewrite_avro(manifest, lambda _: None, schema=lake.table.schema().model_dump_json())
    assert ids_of(lake) == [(1,)]


@pytest.mark.parametrize("name", [control("region"), "région"])
def test_an_iceberg_partition_column_may_have_any_letter(tmp_path, name):
    assert ids_of(iceberg(tmp_path, {"id": [1], name: ["a"]}, [name])) == [(1,)]


@pytest.mark.parametrize("precision", [control(8), 9])
def test_two_iceberg_partition_fields_may_have_one_decimal_type(tmp_path, precision):
    """Iceberg's Java library defines a named Avro type once, and refers to it after that."""
    low, high = (pa.array([Decimal("1.50")], pa.decimal128(it, 2)) for it in (9, precision))
    lake = iceberg(tmp_path, {"id": [1], "low": low, "high": high}, ["low", "high"])
    [manifest] = lake.root.glob("metadata/*-m0.avro")
    first, second = re.findall(rb'{"type": "fixed"[^{}]*"decimal[^{}]*}', written := manifest.read_bytes())
    if first == second:
        before, _, after = written.rpartition(second)
        manifest.write_bytes(before + b'"decimal_9_2"'.ljust(len(second)) + after)
    assert answer(lake.root) == [(1, "1.50", "1.50")]


@pytest.mark.parametrize("partition_by", [control([]), ["tenant"]], ids=str)
def test_an_iceberg_table_may_be_partitioned_by_a_uuid(tmp_path, partition_by):
    scans = pa.table({"id": [1], "tenant": pa.array([uuid.UUID(int=7**45).bytes], pa.uuid())})
    pq.write_table(scans, tmp_path / "old.parquet")
    lake = Iceberg(tmp_path, scans.schema, partition_by=partition_by)
    lake.table.add_files([str(tmp_path / "old.parquet")])
    assert ids_of(lake) == [(1,)]


@pytest.mark.parametrize("year", [control(1970), 1969])
def test_an_iceberg_partition_may_be_an_instant_before_1970(tmp_path, year):
    assert ids_of(iceberg(tmp_path, {"id": [1], "at": [datetime(year, 6, 1, 0, 0, 0, 500, UTC)]}, ["at"])) == [(1,)]


@pytest.mark.parametrize("first_format", [control("2"), "1"])
def test_an_iceberg_table_is_read_after_its_upgrade_to_format_3(tmp_path, first_format):
    """pyiceberg writes no format 3. As in Spark's upgrade, a snapshot of format 1 is left without a sequence number."""
    lake = iceberg(tmp_path, {"id": [1]}, **{"format-version": first_format})
    file = local(lake.table.metadata_location)
    metadata = {"last-sequence-number": 0} | json.loads(file.read_text()) | {"format-version": 3, "next-row-id": 0}
    for snapshot in metadata["snapshots"]:
        if not snapshot.get("sequence-number"):
            snapshot.pop("sequence-number", None)
    file.write_text(json.dumps({name: it for name, it in metadata.items() if name not in ("schema", "partition-spec")}))
    assert ids_of(lake) == [(1,)]


@pytest.mark.parametrize("folder", [control("logs/scans"), "logs/metadata"])
def test_an_iceberg_metadata_file_may_be_outside_its_table(tmp_path, folder):
    lake = iceberg(tmp_path, {"id": [1]}, **{"write.metadata.path": f"file://{tmp_path}/{folder}"})
    assert answer(local(lake.table.metadata_location)) == [(1,)]


@pytest.mark.parametrize("folder", [control("at=03:04"), "at=03%3A04"])
def test_a_delta_tables_path_may_have_a_percent_sign(tmp_path, folder):
    lake = Delta(tmp_path, pa.schema({"id": pa.int64()}))
    lake.append(pa.table({"id": [1]}))
    assert answer(lake.root.rename(tmp_path / folder)) == [(1,)]


@pytest.mark.parametrize("commits", [control(10), 1000])
def test_a_small_iceberg_table_is_followed_for_every_query(cluster, tmp_path, commits):
    lake = iceberg(tmp_path, {"id": [1]})
    table = lake.table
    for number in range(commits):
        table.transaction().set_properties(number=str(number)).commit_transaction()
    cluster.add_table("old", lake.root, newest_metadata=True)
    for count in (2, 3):
        lake.append(pa.table({"id": [count]}))
        assert rows(cluster, "SELECT count(*) AS n FROM old") == [{"n": count}]
