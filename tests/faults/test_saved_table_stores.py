"""A saved table outlives faults of the shared store, and a temporary one ends with its session."""

import base64
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

import duckdb
import pandas as pd
import psycopg
import pytest

import firstlight
from support.binary import Firstlight
from support.bugs import known_bug
from support.cluster import running_cluster
from support.files import SMALL
from support.processes import is_running, wait_until
from support.sessions import cases, rows, session


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("clients"), nodes=2, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with firstlight.connect(cluster.folder) as db:
        yield db


@contextmanager
def in_place_of(store: Path, other: Path):
    """As a folder is unmounted, or another is mounted there, in tests/faults/test_stream_stores.py."""
    real = store.rename(store.with_name("elsewhere"))
    other.rename(store)
    try:
        yield
    finally:
        store.rename(other)
        real.rename(store)


@pytest.mark.parametrize("case", ["old_copy-table", "old_copy-upload", "old_copy-view", "control-table"])
def test_what_is_saved_while_the_store_is_not_the_real_one_is_refused_or_kept(tmp_path, case):
    fault, kind = case.split("-")
    with running_cluster(Firstlight(), tmp_path, "etcd", nodes=2, **SMALL) as cluster:
        store, other = cluster.store_folder.parent, tmp_path / "other"

        def save(x):
            if kind == "upload":
                content = base64.b64encode(f"x\n{x}\n".encode()).decode()
                return cluster.api.json("PUT", "/v1/tables/t/file", {"file_name": "t.csv", "content": content})
            with session(cluster) as connection:
                connection.execute("SET statement_timeout = '10s'")
                connection.execute(f"CREATE OR REPLACE {kind} t AS SELECT {x} AS x")

        save(1)
        if kind != "view":
            cluster.run("table", "wait", "t")
        shutil.copytree(store, other)
        time.sleep(20)
        allowed = [[(1,)], [(2,)]]
        with in_place_of(store, other) if fault != "control" else nullcontext(), suppress(Exception):
            time.sleep(2)
            save(2)
            allowed = [[(2,)]]
        time.sleep(3)
        cluster.down()
        cluster.up()
        assert rows(session(cluster), "FROM t") in allowed


@cases("index_is_lost")
def test_a_saved_table_outlives_its_index(tmp_path, case):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        cluster.run("sql", "CREATE TABLE t AS SELECT 1 AS x")
        cluster.run("table", "wait", "t")
        cluster.down()
        if case != "control":
            shutil.rmtree(cluster.store_folder / "indexes")
        cluster.up()
        cluster.firstlight.attempt("table", "wait", "t", cluster=cluster.urls)
        assert rows(session(cluster), "FROM t") == [(1,)]


@cases("added_in_place")
def test_an_added_tables_files_are_never_deleted(tmp_path, case):
    """This is what the errors advise: add the table again, and drop it first. The retention only shortens
    the hour's wait."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, retention="4s", **SMALL) as cluster:
        cluster.run("sql", "CREATE TABLE t AS SELECT 1 AS x")
        path = cluster.api.json("GET", "/v1/tables/t")["path"]
        cluster.run("table", "drop", "t")
        path = shutil.copytree(path, tmp_path / "copy") if case == "control" else path
        if cluster.firstlight.attempt("table", "add", "t", path, cluster=cluster.urls).returncode == 0:
            time.sleep(15)
            assert rows(session(cluster), "FROM t") == [(1,)]


@pytest.mark.parametrize("kind", ["table", "upload"])
@cases("one_bit")
def test_damage_to_a_saved_table_in_the_shared_store_gives_no_other_answer(db, tmp_path, kind, case):
    numbers = pd.DataFrame({"v": [random.Random(seed).randrange(10**11, 10**12) for seed in range(5000)]})
    numbers.to_csv(tmp_path / "numbers.csv", index=False)
    wrong = []
    for share in (0.3, 0.4, 0.5, 0.6):
        db.upload_table("numbers", tmp_path / "numbers.csv")
        name = "numbers" if kind == "upload" else "saved"
        db.sql("CREATE OR REPLACE TABLE saved AS FROM numbers")
        file = max(Path(db.tables()[name].path).iterdir(), key=lambda it: it.stat().st_size)
        with file.open("r+b") as opened:
            opened.seek(place := int(file.stat().st_size * share))
            byte = opened.read(1)[0]
            opened.seek(place)
            opened.write(bytes([byte ^ (case != "control")]))
        with suppress(firstlight.FirstlightError):
            (row,) = db.sql(f"SELECT sum(v::DECIMAL(38,0)) AS total FROM {name}").exact().rows
            wrong += [row] * (row["total"] != int(numbers.v.sum()))
    assert not wrong, f"the sum is {numbers.v.sum()}"


@pytest.mark.parametrize("sql", ["FROM t", "CREATE OR REPLACE TABLE t AS SELECT 1 AS x"], ids=["read", "save"])
@cases("unmounted")
def test_a_store_that_is_away_for_two_seconds_fails_no_job(tmp_path, sql, case):
    with running_cluster(Firstlight(), tmp_path, "etcd", nodes=2, **SMALL) as cluster, ThreadPoolExecutor() as pool:
        cluster.run("sql", "CREATE TABLE t AS SELECT 1 AS x")
        cluster.run("table", "wait", "t")
        (empty := tmp_path / "empty").mkdir()
        with in_place_of(cluster.store_folder.parent, empty) if case != "control" else nullcontext():
            running = pool.submit(cluster.run, "sql", sql)
            time.sleep(2)
        running.result()


@cases("node_is_drained")
@known_bug("saved-drained-drafts-hold-the-quota", raises=psycopg.errors.DiskFull, match="no room to save")
def test_a_temporary_table_ends_with_its_session(tmp_path, case):
    duckdb.sql(f"COPY (SELECT hash(i) AS h FROM range(250000) t(i)) TO '{tmp_path}/numbers.parquet'")
    with running_cluster(Firstlight(), tmp_path, nodes=2, node_options=("--saved-tables", "3MiB"), **SMALL) as cluster:
        cluster.add_table("numbers", tmp_path / "numbers.parquet")
        connection = session(cluster)
        connection.execute("CREATE TEMPORARY TABLE t AS FROM numbers")
        if case != "control":
            cluster.api.text("POST", f"/v1/nodes/{cluster.nodes[0].id}/drain")
            wait_until(lambda: not is_running(cluster.nodes[0].pid), "the node has left")
        connection.close()
        time.sleep(10)
        session(cluster, 1).execute("CREATE TABLE t AS FROM numbers")
