"""Folders that take several steps between two checks, or that change during one."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest

from support.binary import Firstlight
from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.compacting import Folder
from support.files import folder_of
from support.flaky_proxy import running_flaky_proxy
from support.landing import ending, exact
from support.s3 import running_s3, variables


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("nodes"), nodes=1, threads=2, memory="1GiB") as running:
        yield running


def assert_rows(cluster, expected: int) -> None:
    (row,) = exact(cluster, "SELECT count(id) AS n FROM t")
    assert row["n"] == expected, f"it has {row['n']} rows"


def split(folder: Folder, inputs: str, outputs: str) -> None:
    ids = [it for name in inputs for it in folder.ids[name]]
    for first, name in enumerate(outputs):
        folder.write(name, ids[first :: len(outputs)])
        folder.check()


@pytest.mark.parametrize("is_split_by_range", [True, False])
def test_the_last_output_comes_with_the_first_deletion(cluster, tmp_path, is_split_by_range):
    folder = Folder(cluster, tmp_path)
    ids = [it for name in "abcd" for it in folder.ids[name]]
    first, last = (ids[:2500], ids[2500:]) if is_split_by_range else (ids[::2], ids[1::2])
    folder.write("x", first)
    folder.check()
    folder.write("y", last)
    for name in "abcd":
        folder.delete(name)
        folder.check()


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("name", ["m", "n"])
def test_the_next_output_comes_as_the_last_one_goes(cluster, tmp_path, suffix, name):
    folder = Folder(cluster, tmp_path, suffix)
    folder.merge("m", "a", "b")
    folder.check()
    folder.merge(name, "m", "c")
    folder.delete(*{"a", "b", "m"} - {name})
    folder.check()


def test_outputs_are_merged_again_as_their_first_input_goes(cluster, tmp_path):
    """`b` and `c` have as many rows as `y`."""
    folder = Folder(cluster, tmp_path)
    split(folder, "abcd", "xy")
    folder.merge("z", "x", "y")
    for name in "dcbayx":
        folder.delete(name)
        folder.check()


def test_a_tangled_history_is_not_refused_once_its_deletions_have_ended(cluster, tmp_path):
    folder = Folder(cluster, tmp_path)
    split(folder, "abc", "mn")
    folder.merge("x", "m", "d")
    folder.check()
    folder.delete(*"abcmd")
    folder.check()


REFUSAL = known_bug("tables-divisible-overlap-is-refused", match="has some rows that other files have too")


@pytest.mark.parametrize(("suffix", "times"), [("csv", 3), ("parquet", 1), pytest.param("parquet", 2, marks=REFUSAL)])
@pytest.mark.parametrize("follow_removals", [True, False])
def test_an_input_keeps_growing(cluster, tmp_path, suffix, times, follow_removals):
    folder = Folder(cluster, tmp_path, suffix, follow_removals)
    folder.merge("m", "a", "b")
    folder.check()
    for row in range(99_990, 99_990 + times):
        folder.write("b", [*folder.ids["b"], row])
        folder.check()
    folder.merge("m", "a", "b")
    folder.check()


@pytest.mark.parametrize("deleted", ["a", "ab"])
def test_an_output_grows(cluster, tmp_path, deleted):
    folder = Folder(cluster, tmp_path, "csv")
    folder.merge("m", "a", "b")
    folder.merge("n", "c", "d")
    folder.check()
    folder.delete(*deleted)
    folder.write("m", [*folder.ids["m"], 99_999])
    folder.check()


def test_an_output_grows_by_another_file(cluster, tmp_path):
    folder = Folder(cluster, tmp_path, "csv")
    folder.merge("m", "a", "b")
    folder.delete("a")
    folder.check()
    folder.merge("m", "m", "c")
    for name in "bcd":
        folder.check()
        folder.delete(name)


def test_a_small_input_that_is_corrected_does_not_count_twice(cluster, tmp_path):
    folder = Folder(cluster, tmp_path, follow_removals=False)
    folder.write("e", range(1, 50))
    folder.write("f", range(50, 90))
    folder.check()
    folder.merge("m", "e", "f")
    folder.check()
    folder.write("e", range(49))
    folder.check_refused()
    folder.delete("m")
    folder.check()


def test_adding_a_table_again_leaves_an_open_file_for_later(cluster, tmp_path):
    cluster.add_table("t", folder_of(tmp_path, {"a.csv": "id\n1\n", "b.csv": "id\n2\n"}), reset=True)
    with (tmp_path / "b.csv").open("a") as log:
        print(3, file=log, flush=True)
        cluster.add_table("t", tmp_path)
        last = ending(cluster, "FROM t")
    assert last.get("rows") == [{"id": 1}], last
    assert "b.csv is left out" in last["warnings"][0]
    assert_rows(cluster, 3)


@pytest.mark.parametrize("second", [1, control(2)])
def test_a_compaction_whose_rows_are_all_the_same(cluster, tmp_path, second):
    """The first deletion shows that it was no append."""
    files = {"a.csv": "id\n1\n", "b.csv": "id\n1\n", "c.csv": f"id\n{second}\n"}
    cluster.add_table("t", folder_of(tmp_path, files), reset=True, follow_removals=True, overlaps="compaction")
    folder_of(tmp_path, {"m.csv": f"id\n1\n1\n{second}\n"})
    for name in "ab":
        (tmp_path / f"{name}.csv").unlink()
    assert_rows(cluster, 3)


@pytest.mark.parametrize("is_seen", [False, control(True)])
def test_an_input_goes_before_a_merge_of_distant_files_is_seen(cluster, tmp_path, is_seen):
    folder = Folder(cluster, tmp_path)
    folder.merge("m", "a", "c")
    if is_seen:
        folder.check()
    folder.delete("a")
    assert_rows(cluster, 4042)


@pytest.mark.parametrize("is_lost", [True, control(False)])
def test_a_compaction_outlives_the_index(tmp_path, is_lost):
    with running_cluster(Firstlight(), tmp_path, nodes=1, memory="1GiB") as cluster:
        folder = Folder(cluster, tmp_path / "files")
        folder.merge("m", "a", "c")
        folder.check()
        cluster.down()
        if is_lost:
            shutil.rmtree(cluster.store_folder / "indexes")
        cluster.up()
        cluster.add_table("t", folder.path)
        assert_rows(cluster, 4042)


def test_a_compaction_that_only_a_lost_index_knew_is_refused(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, memory="1GiB") as cluster:
        folder = Folder(cluster, tmp_path / "files")
        folder.merge("m", "a", "c")
        folder.check()
        folder.delete("a")
        folder.check()
        cluster.down()
        shutil.rmtree(cluster.store_folder / "indexes")
        cluster.up()
        assert "c.parquet is left out" in cluster.fail("table", "add", "t", folder.path)
        folder.delete("c")
        cluster.add_table("t", folder.path, reset=True)
        folder.check()


@pytest.mark.parametrize("is_moved", [True, control(False)])
def test_a_new_file_that_is_moved_between_two_pages_of_a_listing(tmp_path, is_moved):
    with running_s3(tmp_path / "s3") as s3, running_flaky_proxy(s3.port) as proxy:
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda number: s3.write(f"t/_{number}", b"x"), range(1000)))
        s3.write("t/0.csv", b"id\n1\n")
        firstlight, draw = Firstlight().with_variables(**variables(f"http://127.0.0.1:{proxy.port}")), proxy.draw

        def move_before_the_second_page(request: bytes) -> str:
            if is_moved and b"continuation-token" in request:
                proxy.draw = draw
                s3.write("t/1.csv", b"id\n2\n")
                s3.delete("t/new.csv")
            return draw(request)

        with running_cluster(firstlight, tmp_path, nodes=1, memory="1GiB") as cluster:
            cluster.add_table("t", f"{s3.url}/t")
            s3.write("t/new.csv", b"id\n2\n")
            proxy.draw = move_before_the_second_page
            assert_rows(cluster, 2)


@pytest.mark.parametrize("expires", [True, control(False)])
@known_bug("tables-steady-expiry-fails-queries", match="it waited|is gone|has changed|keep being moved")
def test_a_partition_is_read_while_the_files_of_another_keep_expiring(cluster, tmp_path, expires):
    folder_of(tmp_path, {f"day={day}/{number}.csv": f"id\n{number}\n" for day in (1, 2) for number in range(100)})
    cluster.add_table("t", tmp_path, reset=True, follow_removals=True)
    stop = threading.Event()

    def keep_expiring() -> None:
        for number in count(100):
            if stop.wait(0.002) or not expires:
                return
            (tmp_path / ".writing").write_text(f"id\n{number}\n")
            (tmp_path / ".writing").rename(tmp_path / f"day=2/{number}.csv")
            (tmp_path / f"day=2/{number - 100}.csv").unlink()

    (writer := threading.Thread(target=keep_expiring)).start()
    (limit := threading.Timer(10, stop.set)).start()
    try:
        for _ in range(30):
            last = ending(cluster, "SELECT count(id) AS n FROM t WHERE day = 1")
            assert not (expires and stop.is_set()), "it waited for the expiry to end"
            assert last.get("rows") == [{"n": 100}], str(last)
    finally:
        limit.cancel()
        stop.set()
        writer.join()
