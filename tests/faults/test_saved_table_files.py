"""Damage, moves and lost folders never change a table's rows, and fail no job."""

import io
import random
import shutil
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.files import SMALL
from support.machines import flip_a_bit
from support.operating import LONG_AGO, copy, upload
from support.processes import wait_until
from support.scans import answer, create, deliver, within
from support.streams import scan, wait_for_records

SLOW = f"length({'md5(' * 25}id::VARCHAR{')' * 25})"


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


def restart_with(cluster: Cluster, build: Firstlight) -> None:
    cluster.down()
    cluster.firstlight = replace(cluster.firstlight, path=build.path)
    cluster.up()


def add_numbers(cluster: Cluster, folder: Path, rows: int) -> None:
    pq.write_table(pa.table({"id": range(rows)}), folder / "numbers.parquet", row_group_size=10_000)
    cluster.add_table("numbers", folder / "numbers.parquet")


@pytest.mark.parametrize("case", ["control", "created", "uploaded parquet", "uploaded csv"])
def test_a_damaged_saved_table_gives_an_error_and_never_other_rows(cluster, tmp_path, case):
    """The control damages a stream's file in the same way."""
    rng = random.Random(1)
    numbers = [rng.getrandbits(40) for _ in range(2000)]
    parquet = io.BytesIO()
    pq.write_table(pa.table({"id": numbers}), parquet, compression="none")
    table, files, place = "goals", "saved/*/rows/[pu]*", 5000
    if case == "control":
        table, files = "scans", "streams/*/table/0-*.parquet"
        create(cluster.api, "1h", partitions=1)
        deliver(cluster.api, [scan(number, LONG_AGO) for number in numbers], "all")
        deliver(cluster.api, [scan(0, LONG_AGO)], "second")
        wait_for_records(cluster, "scans", 2001)
    elif case == "created":
        (tmp_path / "numbers.parquet").write_bytes(parquet.getvalue())
        cluster.add_table("numbers", tmp_path / "numbers.parquet")
        cluster.sql("CREATE TABLE goals AS SELECT * FROM numbers")
    elif case == "uploaded parquet":
        upload(cluster.api, "goals", parquet.getvalue(), "rows.parquet")
    else:
        upload(cluster.api, "goals", "".join(f"{it}\n" for it in ["id", *numbers]).encode())
    total = f"SELECT sum(id) AS total FROM {table}"
    assert answer(cluster.api, total) == [{"total": sum(numbers)}]

    cluster.down()
    file = max(cluster.store_folder.glob(files), key=lambda it: it.stat().st_size)
    if case == "uploaded csv":
        content = bytearray(file.read_bytes())
        content[content.index(b"\n", place) - 1] ^= 1
        file.write_bytes(content)
    else:
        flip_a_bit(file, place)
    shutil.rmtree(cluster.nodes[0].dir)
    cluster.up()
    got = answer(cluster.api, total)
    assert isinstance(got, str) or got == [{"total": sum(numbers)}]


@pytest.mark.parametrize("case", ["control", "moved"])
def test_a_saved_table_that_lacks_a_file_is_never_answered_without_it(cluster, tmp_path, case):
    add_numbers(cluster, tmp_path, 400_000)
    cluster.sql("CREATE TABLE kept AS SELECT id FROM numbers", reducers=4, small_rows=1000)
    cluster.down()
    if case == "moved":
        cluster.folder = cluster.folder.rename(tmp_path / "moved")
    (file,) = cluster.store_folder.glob("saved/*/rows/part-00001.parquet")
    file.unlink()
    cluster.up()
    got = answer(cluster.api, "SELECT count(*) AS n FROM kept")
    assert isinstance(got, str) or got == [{"n": 400_000}]


def stop_and_start(cluster: Cluster, folder: Path, case: str) -> None:
    assert cluster.running_jobs(), "the job was too quick for this test"
    cluster.down()
    if case == "moved":
        cluster.folder = cluster.folder.rename(folder / "moved")
    elif case == "copied":
        copy(cluster.folder, folder / "copy")
        cluster.folder = folder / "copy"
    elif case == "restored":
        copy(cluster.folder, folder / "backup")
        shutil.rmtree(cluster.folder)
        (folder / "backup").rename(cluster.folder)
    cluster.up()


@pytest.mark.parametrize("case", ["control", "moved", "copied"])
def test_a_running_create_table_outlives_a_move(cluster, tmp_path, case):
    add_numbers(cluster, tmp_path, 1_000_000)
    job = cluster.api.submit(f"CREATE TABLE kept AS SELECT id, {SLOW} AS digits FROM numbers", small_rows=1000)
    time.sleep(1)
    original = cluster.store_folder
    stop_and_start(cluster, tmp_path, case)
    *_, last = cluster.api.watch(job)
    strays = list(original.glob("saved/*/rows/*")) if case == "copied" else []
    assert (last["type"], strays) == ("final", []), last


@pytest.mark.parametrize("case", ["control", "moved", "restored"])
def test_a_running_query_of_a_saved_table_outlives_a_move(cluster, tmp_path, case):
    add_numbers(cluster, tmp_path, 1_000_000)
    cluster.sql("CREATE TABLE kept AS SELECT id FROM numbers")
    cluster.run("table", "wait", "kept")
    job = cluster.api.submit(f"SELECT sum({SLOW}) AS digits FROM kept", small_rows=1000)
    time.sleep(1)
    stop_and_start(cluster, tmp_path, case)
    *_, last = cluster.api.watch(job)
    assert last.get("rows") == [{"digits": 32_000_000}] or last.get("resubmit"), last


@pytest.mark.parametrize("case", ["control", "table"])
def test_a_create_table_waits_for_an_unmounted_store(cluster, tmp_path, case):
    """The control creates a view."""
    store, kind = cluster.folder / "shared" / "store", "VIEW" if case == "control" else "TABLE"
    store.rename(tmp_path / "real")
    store.mkdir()
    job = None
    with suppress(RefusedError):
        job = cluster.api.submit(f"CREATE {kind} kept AS SELECT 2 AS n")
    time.sleep(4)
    store.rename(tmp_path / "mount point")
    (tmp_path / "real").rename(store)
    if job:
        wait_until(lambda: not cluster.running_jobs(), "the job has ended")
        assert within(20, lambda: answer(cluster.api, "SELECT n FROM kept") == [{"n": 2}]), list(cluster.api.watch(job))
    assert not list((tmp_path / "mount point").iterdir())


@pytest.mark.parametrize("case", ["control", "lost"])
def test_a_nodes_folder_may_be_lost_at_any_time(tmp_path, case):
    """The folder goes while the node is idle. The control restarts the node."""
    spilling = (
        "SELECT count(*) AS n FROM (SELECT md5(id::VARCHAR) AS h, count(*) AS c FROM numbers GROUP BY 1) WHERE c = 1"
    )
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=1, memory="128MiB") as cluster:
        add_numbers(cluster, tmp_path, 2_000_000)
        shutil.rmtree(cluster.nodes[0].dir)
        if case == "control":
            restart_with(cluster, Firstlight())
        assert answer(cluster.api, spilling) == [{"n": 2_000_000}]
