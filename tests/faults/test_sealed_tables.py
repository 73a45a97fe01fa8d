"""A saved table is its sealed list of files, whatever else happens to the store, and whichever release saved it."""

import shutil
import time
from pathlib import Path

import duckdb
import pytest

from faults.stopped_cluster import cluster_in
from faults.stopped_format_5 import wait_for_sample
from faults.stopped_saved_tables import archive_of
from faults.test_upgrades import kill_once_it_has_raised_the_format
from support.api import Api, RefusedError
from support.cluster import cluster_folder_in
from support.machines import Nodes, flip_a_bit
from support.processes import wait_until
from support.saved import TABLES, WHOLE, save_tables, totals, upload
from support.scans import answer

FILES = {"as_csv": "upload.csv", "as_parquet": "upload.parquet", "created": "part-00001.parquet"}


def store_of(nodes: Nodes) -> Path:
    return cluster_folder_in(nodes.folder / "shared/store")


def file_of(nodes: Nodes, table: str) -> Path:
    return max(store_of(nodes).glob(f"saved/*/rows/{FILES[table]}"), key=lambda file: file.stat().st_size)


def start_upgraded(nodes: Nodes) -> Api:
    api = nodes.start("a")
    wait_until(lambda: "format 7 is complete" in (nodes.folder / "a.log").read_text(), "the upgrade is complete")
    return api


@pytest.fixture
def old(tmp_path):
    """A stopped cluster of format 5."""
    shutil.unpack_archive(archive_of("6bb287f8"), tmp_path)
    with Nodes(tmp_path, retention="100years") as nodes:
        yield nodes


@pytest.fixture(params=["new", "migrated"])
def sealed(request, tmp_path):
    """A stopped cluster whose tables are sealed."""
    if request.param == "migrated":
        start_upgraded(nodes := request.getfixturevalue("old"))
        nodes.stop("a")
        yield nodes
        return
    with Nodes(tmp_path) as nodes:
        save_tables(nodes.start("a"))
        nodes.stop("a")
        yield nodes


def test_a_flipped_bit_is_an_error_until_the_file_is_restored(sealed):
    for table in TABLES:
        flip_a_bit(file_of(sealed, table), file_of(sealed, table).stat().st_size // 2)
    api = sealed.start("b")
    for table in TABLES:
        assert "does not match its checksums" in totals(api, table)
        flip_a_bit(file_of(sealed, table), file_of(sealed, table).stat().st_size // 2)
        assert totals(api, table) == WHOLE


@pytest.mark.parametrize(
    "lost", [[], ["indexes"], ["lists"], ["indexes", "lists"]], ids=lambda it: "-".join(it) or "nothing"
)
def test_no_file_comes_or_goes_when_an_index_or_a_list_is_lost(sealed, lost):
    if "indexes" in lost:
        shutil.rmtree(store_of(sealed) / "indexes")
    for listing in store_of(sealed).glob("saved/*/files") if "lists" in lost else []:
        listing.unlink()
    part, text = file_of(sealed, "created"), file_of(sealed, "as_csv")
    aside, stray = part.rename(sealed.folder / "aside"), shutil.copy(text, text.with_name("copy.csv"))
    api = sealed.start("a")
    assert totals(api, "as_parquet") == WHOLE
    assert "from a backup" in totals(api, "viewed")
    found = totals(api, "as_csv")
    assert "not those that were saved" in found if len(lost) == 2 else found == WHOLE
    shutil.copy(aside, part)
    Path(stray).unlink()
    for table in TABLES:
        wait_for_sample(api, table)
        assert totals(api, table) == WHOLE


def test_a_node_makes_an_index_again_that_only_the_planner_still_has(tmp_path):
    with Nodes(tmp_path) as nodes:
        save_tables(api := nodes.start("a"))
        for table in TABLES:
            wait_for_sample(api, table)
        versions = [api.run(f"FROM {table} LIMIT 1")[0]["as_of"][table]["version"] for table in TABLES]
        for version in versions:
            shutil.rmtree(store_of(nodes) / "indexes" / version)
        nodes.start("b")
        wait_until(lambda: len(api.json("GET", "/v1/nodes")) == 2, "the node has joined")
        for table in TABLES:
            assert api.run(f"SELECT id FROM {table} GROUP BY id", reducers=4, small_rows=100)[-1]["type"] == "final"
        assert all((store_of(nodes) / "indexes" / version).exists() for version in versions)


@pytest.mark.parametrize("is_killed", [False, True], ids=["undisturbed", "killed"])
def test_the_migration_keeps_every_row_and_sample(old, is_killed):
    samples = set((store_of(old) / "samples").iterdir())
    if is_killed:
        kill_once_it_has_raised_the_format(old)
    api = old.start("a")
    # A sample that a query has missed is built again only a moment later.
    for pause_s in (0, 3):
        time.sleep(pause_s)
        for table in [*TABLES, "viewed"]:
            assert totals(api, table) == WHOLE
            wait_for_sample(api, table)
    assert set((store_of(old) / "samples").iterdir()) == samples


@pytest.mark.parametrize("has_index", [True, False], ids=["with_its_index", "without"])
def test_the_migration_does_not_seal_a_table_that_lacks_a_file(old, has_index):
    aside = (part := file_of(old, "created")).rename(old.folder / "aside")
    if not has_index:
        shutil.rmtree(store_of(old) / "indexes")
    api = start_upgraded(old)
    assert "from a backup" in totals(api, "created")
    assert totals(api, "as_csv") == WHOLE
    aside.rename(part)
    assert totals(api, "created") == WHOLE


def test_the_files_of_a_dropped_table_stay_while_an_earlier_releases_added_table_reads_them(old):
    old.options["retention"] = "2s"
    (file,) = (it for it in store_of(old).glob("saved/*/rows/upload.csv") if it.read_text() == "id\n7\n")
    api = old.start("a")
    for _ in range(2):
        folder = Path(upload(api, "brief", b"id\n1\n")["path"])
        api.text("DELETE", "/v1/tables/brief")
        wait_until(lambda folder=folder: not folder.exists(), "a dropped table is collected")
    assert file.exists()
    api.text("DELETE", "/v1/tables/rescued")
    wait_until(lambda: not file.exists(), "the files are collected")


def test_a_saved_tables_files_cannot_be_added_even_through_a_link(tmp_path):
    with Nodes(tmp_path) as nodes:
        folder = Path(upload(api := nodes.start("a"), "goals", b"id\n1\n")["path"])
        (tmp_path / "link").symlink_to(folder)
        for path in (folder, folder / "upload.csv", tmp_path / "link", folder.parents[1] / "*/rows/*.csv"):
            with pytest.raises(RefusedError, match="copy them elsewhere"):
                api.json("PUT", "/v1/tables/added", {"path": str(path)})
        api.json("PUT", "/v1/tables/added", {"path": str(shutil.copytree(folder, tmp_path / "copy"))})
        assert answer(api, "FROM added") == [{"id": 1}]


def test_a_changed_object_is_an_error_and_a_restored_one_is_not(tmp_path):
    with cluster_in(tmp_path) as (nodes, s3):
        save_tables(nodes.start("a"))
        nodes.stop("a")
        objects = {
            f"kept/{path}": s3.read(f"kept/{path}")
            for path in s3.list("kept")
            if path.endswith(tuple(f"rows/{it}" for it in FILES.values()))
        }
        for node, mask in [("b", 1), ("c", 0)]:
            for path, content in objects.items():
                changed = bytearray(content)
                changed[len(content) // 2] ^= mask
                s3.write(path, bytes(changed))
            api = nodes.start(node)
            for found in (totals(api, table) for table in TABLES):
                assert "does not match its checksums" in found if mask else found == WHOLE
            nodes.stop(node)


@pytest.mark.parametrize("damage", ["flipped", "cut_short", "deleted"])
def test_a_node_that_met_a_damaged_object_reads_it_once_it_is_restored(tmp_path, damage):
    with cluster_in(tmp_path) as (nodes, s3):
        save_tables(nodes.start("a"))
        nodes.stop("a")
        endings = tuple(f"rows/{name}" for name in FILES.values())
        objects = {f"kept/{path}": s3.read(f"kept/{path}") for path in s3.list("kept") if path.endswith(endings)}
        for path, content in objects.items():
            flipped = bytearray(content)
            flipped[len(content) // 2] ^= 1
            if damage == "deleted":
                s3.delete(path)
            else:
                s3.write(path, bytes(flipped) if damage == "flipped" else content[:-5])
        api = nodes.start("b")
        for table in TABLES:
            assert "restore it from a backup" in totals(api, table)
        for path, content in objects.items():
            s3.write(path, content)
        for table in TABLES:
            assert totals(api, table) == WHOLE


@pytest.mark.parametrize("store", ["folder", "s3"])
def test_blocks_and_columns_that_span_many_pages_are_read_whole(tmp_path, store):
    source = "SELECT i AS id, md5(i::VARCHAR) AS text, hash(i) % 1000 / 8 AS kg FROM range(300000) t(i)"
    query = "SELECT count(*) AS n, sum(id)::BIGINT AS ids, max(text) AS text, sum(kg) AS kg FROM {} WHERE id % 7 = 3"
    expected = duckdb.sql(query.format(f"({source})")).df().to_dict("records")
    with cluster_in(tmp_path) as (nodes, _):
        if store == "folder":
            del nodes.options["store"]
        api = nodes.start("a")
        for file in (tmp_path / name for name in ("rows.csv", "rows.csv.gz", "rows.jsonl", "rows.parquet")):
            duckdb.sql(f"COPY ({source}) TO '{file}'")
            upload(api, "large", file.read_bytes(), file.name)
            assert answer(api, query.format("large")) == expected
        api.run("CREATE TABLE copied AS FROM large")
        assert answer(api, query.format("copied")) == expected
