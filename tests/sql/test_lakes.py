"""Delta Lake and Iceberg tables have the rows that their owners' own readers give: deltalake, pyiceberg and Spark."""

import json
import shutil
import struct
import uuid
import zlib
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import deltalake
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.rest import RestCatalog
from pyroaring import BitMap64

import firstlight
from support import column_cache
from support.cluster import running_cluster
from support.events import final
from support.files import FIRSTLIGHT, SMALL, folder_of, parquet
from support.lakes import Delta, Iceberg, running_rest_catalog, written_by_spark
from support.pause_points import between_cuts

both = pytest.mark.parametrize("kind", [Delta, Iceberg])
FROM_SPARK = ["delta_by_name", "delta_by_id", "iceberg_2", "iceberg_3"]


@pytest.fixture(scope="module")
def rest():
    with running_rest_catalog() as server:
        yield server


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, rest):
    command = FIRSTLIGHT.with_variables(**rest.variables)
    with running_cluster(command, tmp_path_factory.mktemp("lakes"), nodes=2, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def spark(tmp_path) -> Path:
    return written_by_spark(tmp_path / "a b")


def numbers(*ids: int) -> pa.Table:
    return pa.table({"id": pa.array(ids, pa.int64())})


def with_numbers(kind, folder: Path, *ids: int):
    lake = kind(folder, numbers().schema)
    lake.append(numbers(*ids))
    return lake


def rows_of(table: pa.Table) -> list[dict]:
    """Spark's own Parquet does not say that its times are in UTC."""
    plain = [it.cast(pa.timestamp("us")) if pa.types.is_timestamp(it.type) else it for it in table.columns]
    return sorted(pa.table(plain, table.column_names).to_pylist(), key=lambda row: row["id"])


def read(cluster, condition: str = "true") -> tuple[str, list[dict]]:
    events = cluster.api.run(f"SELECT * FROM t WHERE {condition}")
    return events[0]["as_of"]["t"]["version"], rows_of(cluster.api.result(final(events)["job"]))


def assert_current(cluster, lake) -> None:
    assert read(cluster) == (lake.versions[-1], rows_of(lake.read(lake.versions[-1])))


@both
def test_a_table_follows_its_log_and_a_named_snapshot_stays(cluster, tmp_path, kind):
    lake = kind(tmp_path, numbers().schema)
    cluster.add_table("t", lake.root, newest_metadata=True, sample="1/2")
    assert_current(cluster, lake)
    lake.append(numbers(1, 2, 3))
    firstlight.connect(cluster.folder).add_table("then", lake.root, snapshot=int(lake.versions[-1]))
    folder_of(lake.root, {"data/never-committed.parquet": parquet({"id": [99]})})
    assert_current(cluster, lake)
    lake.append(numbers(4, 5).append_column("note", [["a", None]]))
    assert_current(cluster, lake)
    lake.delete("id = 2")
    assert_current(cluster, lake)
    cluster.run("table", "wait", "then")
    assert final(cluster.sql("SELECT * FROM then ORDER BY id"))["rows"] == [{"id": 1}, {"id": 2}, {"id": 3}]
    lake.compact()
    lake.expire()
    cluster.run("table", "wait", "t")
    assert_current(cluster, lake)
    assert final(FIRSTLIGHT.events("sql", "SELECT count(*) AS n FROM t", table=f"t={lake.root}", newest_metadata=True))[
        "rows"
    ] == [{"n": 4}]
    assert "777" in cluster.fail("table", "add", "other", lake.root, snapshot=777)
    assert "leave out --schema" in cluster.fail("table", "add", "other", lake.root, schema="id INT")


@both
def test_a_table_that_is_made_again_in_the_same_place_is_noticed(cluster, tmp_path, kind):
    lake = with_numbers(kind, tmp_path, 1)
    cluster.add_table("t", lake.root, newest_metadata=True)
    assert_current(cluster, lake)
    shutil.rmtree(lake.root)
    assert_current(cluster, with_numbers(kind, tmp_path, 2))


@both
def test_partition_values_come_from_the_log(cluster, tmp_path, kind):
    columns = {
        "text": ["007", "NULL", None, "a/b=c %41+é"],
        "day": [date(2026, 12, 30), date(1969, 1, 1), None, date(9999, 12, 31)],
        "at": [datetime(2026, 1, 2, 3, 4, 5, 678, UTC), None, None, datetime(1960, 1, 1, tzinfo=UTC)],
        "local": [datetime(2026, 1, 2, 3, 4, 5, 678), None, None, datetime(1960, 1, 1)],
        "flag": [True, False, None, True],
        "price": pa.array([Decimal("1.10"), Decimal("0.05"), None, Decimal("123")], pa.decimal128(9, 2)),
        "n": pa.array([-1, 0, None, 7], pa.int32()),
    }
    rows = pa.table({"id": [1, 2, 3, 4]} | columns)
    lake = kind(tmp_path, rows.schema, partition_by=columns)
    lake.append(rows)
    cluster.add_table("t", lake.root, newest_metadata=True)
    assert read(cluster)[1] == rows_of(rows)
    for condition, place in {"text = 'NULL'": 1, "text IS NULL": 2, "day = '2026-12-30'": 0, "n > 0": 3}.items():
        assert read(cluster, condition)[1] == [rows_of(rows)[place]]


@pytest.mark.parametrize("name", FROM_SPARK)
def test_every_version_is_as_spark_reads_it(cluster, spark, name):
    """They have every kind of delete, and columns that were renamed, dropped, added again and widened, at any depth."""
    versions = sorted((spark / "expected" / name).iterdir())
    assert len(versions) > 5
    for version in versions:
        snapshot = None if version.name == "current" else version.name
        cluster.add_table("t", spark / name, snapshot=snapshot, reset=True, sample="1/2", sample_seed=1)
        expected = rows_of(pq.read_table(version))
        assert read(cluster)[1] == expected, version.name
        assert read(cluster, "kg IS NULL")[1] == [row for row in expected if row["kg"] is None]
        totals = {"n": len(expected), "ids": sum(row["id"] for row in expected)}
        # The sample is first that of the version before, and then this one's.
        for _ in range(2):
            assert final(cluster.api.run("SELECT count(*) AS n, sum(id)::BIGINT AS ids FROM t"))["rows"] == [totals]
            cluster.run("table", "wait", "t")


@pytest.mark.parametrize("name", FROM_SPARK)
def test_no_estimate_has_a_deleted_row(cluster, spark, name):
    cluster.add_table("t", spark / name, sample="1/2", sample_seed=1)
    cluster.run("table", "wait", "t")
    live = set(pq.read_table(spark / "expected" / name / "current")["id"].to_pylist())
    events = cluster.sql(f"SELECT id, count(*) AS n FROM t GROUP BY id {between_cuts(20)}", every="10ms")
    estimates = [event for event in events if event["type"] == "estimate"]
    assert any(event["basis"] == "rows" and event["rows"] for event in estimates)
    assert {row["id"] for event in estimates for row in event["rows"]} <= live
    assert sorted((row["id"], row["n"]) for row in final(events)["rows"]) == [(id, 1) for id in sorted(live)]
    assert "deleted rows" in cluster.fail("sql", "SELECT sum(id) FROM t", receipt=True)


@pytest.mark.parametrize(
    ("name", "cause"), [("iceberg_orc", "is ORC"), ("iceberg_variant", "extra has"), ("delta_variant", "extra has")]
)
def test_what_cannot_be_read_is_refused_by_name(cluster, spark, name, cause):
    assert cause in cluster.fail("table", "add", "refused", spark / name)


@pytest.mark.parametrize(("name", "pattern"), [("delta_by_name", "**/*.bin"), ("iceberg_3", "**/*.puffin")])
def test_a_damaged_or_lost_deletion_vector_brings_no_row_back(cluster, spark, name, pattern):
    for file in (spark / name).glob(pattern):
        file.write_bytes(file.read_bytes().replace(b"\xd1\xd3\x39\x64\x01", b"\xd1\xd3\x39\x64\x00"))
    assert "is corrupt" in cluster.fail("table", "add", "refused", spark / name)
    for file in (spark / name).glob(pattern):
        file.unlink()
    assert "is gone" in cluster.fail("table", "add", "refused", spark / name)


def delete_positions(lake: Delta, positions: set[int]) -> None:
    """Gives the table's only file a deletion vector, which deltalake reads and does not write."""
    vector = struct.pack("<I", 1681511377) + BitMap64(positions).serialize()
    version = len(lake.versions)
    file = lake.root / f"{version}.bin"
    file.write_bytes(struct.pack(f">BI{len(vector)}sI", 1, len(vector), vector, zlib.crc32(vector)))
    last = map(json.loads, (lake.root / f"_delta_log/{version - 1:020}.json").read_text().splitlines())
    [old] = [action["add"] for action in last if "add" in action]
    place = {"storageType": "p", "pathOrInlineDv": file.as_uri(), "offset": 1, "sizeInBytes": len(vector)}
    new = old | {"deletionVector": place | {"cardinality": len(positions)}}
    commit = [needing("deletionVectors"), {"remove": old}, {"add": new}]
    folder_of(lake.root, {f"_delta_log/{version:020}.json": "\n".join(map(json.dumps, commit))})


def needing(feature: str) -> dict:
    features = {"readerFeatures": [feature], "writerFeatures": [feature]}
    return {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7} | features}


@pytest.fixture(params=[{"memory": column_cache.ROOMY}, {}], ids=["in memory", "on disk"])
def caching(request, tmp_path_factory):
    """A small node keeps columns only on its disk."""
    with running_cluster(FIRSTLIGHT, tmp_path_factory.mktemp("caching"), nodes=2, **SMALL | request.param) as cluster:
        yield cluster


@pytest.mark.parametrize("sample_by", [None, "id"])
def test_deletes_from_a_row_group_of_several_cached_blocks(caching, tmp_path, sample_by):
    cluster, ids = caching, np.arange(600_000)
    rows = pa.table({"id": ids, "bay": (ids % 5).astype(str), "kg": pa.array(10**9 // (1 + ids % 9973), mask=ids < 9)})
    lake, deleted, answers = Delta(tmp_path, rows.schema), set(), {}
    lake.append(rows)
    cluster.add_table("t", lake.root, sample="1/4", sample_by=sample_by)
    assert cluster.api.json("GET", "/v1/tables/t")["blocks"] > 2
    totals = "count(*) AS n, count(kg) AS weighed, sum(id)::BIGINT AS ids, sum(kg)::BIGINT AS kg"
    sql = f"SELECT bay, {totals} FROM t WHERE bay <> '3' GROUP BY bay ORDER BY bay"
    for more in ([], [0, 599_999], range(5, 600_000, 7), range(100_000, 470_000), range(600_000)):
        deleted.update(more)
        delete_positions(lake, deleted)
        theirs = pa.table(deltalake.QueryBuilder().register("t", lake.table).execute(sql)).to_pylist()
        answers[lake.versions[-1]], hits = theirs, column_cache.hits(node.api for node in cluster.nodes)
        for _ in range(4):
            assert final(cluster.api.run(sql))["rows"] == theirs
            assert final(cluster.api.run("SELECT count(*) AS n FROM t"))["rows"] == [{"n": 600_000 - len(deleted)}]
            cluster.run("table", "wait", "t")
        assert not theirs or column_cache.hits(node.api for node in cluster.nodes) > hits
    for version, theirs in answers.items():
        cluster.add_table("t", lake.root, snapshot=version)
        assert [final(cluster.api.run(sql))["rows"] for _ in range(3)] == [theirs] * 3


def test_a_delta_feature_that_is_not_known_stops_the_tables_queries(cluster, tmp_path):
    lake = with_numbers(Delta, tmp_path, 1)
    cluster.add_table("t", lake.root)
    folder_of(lake.root, {f"_delta_log/{2:020}.json": json.dumps(needing("fromTheFuture"))})
    assert "fromTheFuture" in cluster.fail("sql", "SELECT * FROM t")


def test_a_delta_log_leads_a_node_to_no_secret_and_no_other_server(cluster, rest, tmp_path):
    lake = with_numbers(Delta, tmp_path, 1)
    commit = lake.root / f"_delta_log/{2:020}.json"
    commit.symlink_to(folder_of(cluster.folder / "secrets", {"decoy": "{}"}) / "decoy")
    assert "secrets, which no job" in cluster.fail("table", "add", "refused", lake.root)

    commit.unlink()
    commit.write_text(json.dumps(needing("v2Checkpoint")))
    first = map(json.loads, (lake.root / f"_delta_log/{0:020}.json").read_text().splitlines())
    sidecar = {"path": f"{rest.properties['uri']}/a.parquet?sp=r", "sizeInBytes": 9, "modificationTime": 0}
    actions = [{"checkpointMetadata": {"version": 2}}, {"sidecar": sidecar}, needing("v2Checkpoint")]
    checkpoint = "\n".join(map(json.dumps, actions + [action for action in first if "metaData" in action]))
    folder_of(lake.root, {f"_delta_log/{2:020}.checkpoint.{uuid.UUID(int=1)}.json": checkpoint})
    assert "in another store" in cluster.fail("table", "add", "refused", lake.root)


def test_a_folder_that_is_converted_to_delta_is_followed_once_it_is_added_again(cluster, tmp_path):
    cluster.add_table("t", folder_of(tmp_path, {"a.parquet": parquet({"id": [1, 2]})}))
    assert "--snapshot needs" in cluster.fail("table", "add", "other", tmp_path, snapshot=0)
    deltalake.convert_to_deltalake(tmp_path)
    deltalake.DeltaTable(tmp_path).delete("id = 1")
    assert "table add" in cluster.fail("sql", "SELECT * FROM t")
    cluster.add_table("t", tmp_path)
    assert read(cluster) == ("1", [{"id": 2}])


def test_a_delta_log_may_name_files_outside_its_root(cluster, tmp_path):
    original = with_numbers(Delta, tmp_path / "a b", 1, 2)
    original.delete("id = 1")
    for commit in original.root.glob("_delta_log/*.json"):
        cloned = commit.read_text().replace('"path":"', f'"path":"{original.root.as_uri()}/')
        folder_of(tmp_path / "clone", {f"_delta_log/{commit.name}": cloned})
    cluster.add_table("t", tmp_path / "clone")
    assert_current(cluster, original)


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_files_that_iceberg_imported_are_read_by_its_name_mapping(cluster, tmp_path, format_version):
    rows = pa.table({"id": [1], "a": [10], "b": [20], "place": [{"x": 1, "y": 2}]})
    lake = Iceberg(tmp_path, rows.schema, **{"format-version": format_version})
    lake.table.add_files([str(folder_of(tmp_path / "old", {"a=5/0.parquet": parquet(rows)}) / "a=5/0.parquet")])
    cluster.add_table("t", lake.root, newest_metadata=True)
    for old, new in [("a", "c"), ("place.x", "z")]:
        assert_current(cluster, lake)
        lake.table.update_schema().rename_column(old, new).commit()
    assert read(cluster, "c = 10")[1] == [{"id": 1, "c": 10, "b": 20, "place": {"z": 1, "y": 2}}]
    # The mapping then gives both of the file's names to one column.
    lake.table.update_schema().rename_column("b", "a").commit()
    assert "two of its columns are a" in cluster.fail("sql", "SELECT * FROM t")


@pytest.mark.parametrize("cause", ["a failed commit", "a catalog that was set back", "a dropped table"])
def test_an_iceberg_root_is_refused_if_only_the_catalog_can_tell_what_is_current(cluster, tmp_path, cause):
    lake = with_numbers(Iceberg, tmp_path, 1)
    if cause == "a failed commit":
        shutil.copy(next(lake.root.glob("metadata/00001-*")), lake.root / "metadata/00001-rival.metadata.json")
    elif cause == "a catalog that was set back":
        earlier = lake.table.metadata_location
        lake.append(numbers(2))
        lake.append(numbers(3))
        lake.catalog.drop_table(lake.NAME)
        lake.catalog.register_table(lake.NAME, earlier)
        lake.append(numbers(4))
    else:
        lake.append(numbers(2))
        lake = with_numbers(Iceberg, tmp_path, 3)
    assert "only its catalog knows" in cluster.fail("table", "add", "t", lake.root, newest_metadata=True)
    cluster.add_table("t", lake.table.metadata_location.removeprefix("file://"))
    assert_current(cluster, lake)


def test_a_root_whose_commits_only_a_catalog_knows_needs_an_option_which_the_table_keeps(cluster, tmp_path):
    lake = with_numbers(Iceberg, tmp_path, 1)
    assert "--newest-metadata" in cluster.fail("table", "add", "t", lake.root)
    firstlight.connect(cluster.folder).add_table("t", lake.root, newest_metadata=True)
    cluster.add_table("t", lake.root)
    lake.append(numbers(2))
    assert_current(cluster, lake)


@pytest.mark.parametrize("is_by_number", [True, False])
def test_an_iceberg_commit_counts_only_once_the_hint_names_it(cluster, tmp_path, is_by_number):
    def publish() -> None:
        name = Path(lake.table.metadata_location).name
        (lake.root / "metadata/version-hint.text").write_text(f"{int(name[:5])}\n" if is_by_number else name)

    lake = with_numbers(Iceberg, tmp_path, 1)
    publish()
    cluster.add_table("t", lake.root)
    lake.append(numbers(2))
    assert "only its catalog knows" in cluster.fail("sql", "SELECT * FROM t")
    publish()
    assert_current(cluster, lake)


def test_a_table_is_followed_through_a_rest_catalog(cluster, rest, tmp_path):
    lake = with_numbers(Iceberg, tmp_path, 1)
    rest.catalog = lake.catalog
    assert RestCatalog("theirs", **rest.properties).load_table(lake.NAME).scan().count() == 1
    cluster.add_table("t", f"iceberg://{lake.NAME}")
    assert_current(cluster, lake)
    rest.token = "second"
    lake.append(numbers(2))
    assert_current(cluster, lake)
    assert "404" in cluster.fail("table", "add", "other", "iceberg://firm.ops.missing")

    rest.is_down = True
    lake.append(numbers(3))
    events = cluster.api.watch(cluster.api.submit("SELECT sum(id) FROM t"))
    assert not next(events)["as_of"]["t"]["current"]
    rest.is_down = False
    assert list(events)[-1]["resubmit"]
    assert_current(cluster, lake)
