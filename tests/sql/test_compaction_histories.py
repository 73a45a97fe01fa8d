"""A folder's files are chosen together: each row counts once, or the table refuses."""

import random
import shutil
import threading
from pathlib import Path

import pyarrow as pa
import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.files import folder_of, parquet
from support.landing import ending, exact, write

COUNTS = "SELECT count(id) AS n, count(DISTINCT id) AS ids FROM t"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("nodes"), nodes=1, threads=2, memory="1GiB") as running:
        yield running


class Folder:
    """A table's folder, with the ids that each of its files has."""

    def __init__(self, cluster, path: Path, suffix: str = "parquet", follow_removals: bool = True):
        self.cluster, self.path, self.suffix, self.ids = cluster, path, suffix, {}
        for number, name in enumerate("abcd"):
            self.append(name, number)
        cluster.add_table("t", path, reset=True, follow_removals=follow_removals)

    def file(self, name: str) -> Path:
        return self.path / f"{name}.{self.suffix}"

    def write(self, name: str, ids) -> None:
        ids = self.ids[name] = sorted(ids)
        content = parquet({"id": ids}) if self.suffix == "parquet" else "".join(f"{it}\n" for it in ["id", *ids])
        folder_of(self.path, {".writing": content})
        (self.path / ".writing").rename(self.file(name))

    def append(self, name: str, number: int) -> None:
        self.write(name, range(10_000 * (number + 1), 10_000 * (number + 1) + 1000 + 7 * number))

    def merge(self, name: str, *inputs: str) -> None:
        self.write(name, {it for source in inputs for it in self.ids[source]})

    def delete(self, *names: str) -> None:
        for name in names:
            self.file(name).unlink()
            del self.ids[name]

    def rename(self, old: str, new: str) -> None:
        self.file(old).rename(self.file(new))
        self.ids[new] = self.ids.pop(old)

    def check(self) -> None:
        rows = len({it for ids in self.ids.values() for it in ids})
        assert exact(self.cluster, COUNTS) == [{"n": rows, "ids": rows}], list(self.ids)

    def check_refused(self) -> None:
        assert "has some rows that other files have too" in ending(self.cluster, COUNTS).get("message", "")


@pytest.mark.parametrize("seed", range(6))
def test_a_random_history_of_nested_compactions(cluster, tmp_path, seed):
    dice, folder, written = random.Random(seed), Folder(cluster, tmp_path, ["parquet", "csv"][seed % 2]), []
    for step in range(4, 44):
        name, known = f"{dice.choice('az')}{step}", dice.choice(sorted(folder.ids))
        held = {name: set(ids) for name, ids in folder.ids.items()}
        match dice.choice(["append", "merge", "merge", "delete", "delete", "chmod", "rename"]):
            case "merge" if len(largest := [it for it in held if not any(held[it] < ids for ids in held.values())]) > 1:
                inputs = dice.sample(largest, dice.randint(2, min(3, len(largest))))
                merged = set.union(*(held[it] for it in inputs))
                if all(ids <= merged or ids.isdisjoint(merged) for ids in written):
                    folder.merge(name, *inputs)
                    written.append(merged)
            case "delete" if len(held) > 2:
                folder.delete(*dice.sample(sorted(held), dice.randint(1, 2)))
            case "chmod":
                folder.file(known).chmod(0o600 + step)
            case "rename":
                folder.rename(known, name)
            case _:
                folder.append(name, step)
        folder.check()


@pytest.mark.parametrize("is_seen_first", [True, False])
def test_an_input_outlives_the_output_that_replaced_it(cluster, tmp_path, is_seen_first):
    folder = Folder(cluster, tmp_path)
    folder.merge("m1", "a", "b")
    folder.check()
    folder.delete("a")
    folder.check()
    folder.merge("m2", "m1", "c")
    if is_seen_first:
        folder.check()
    folder.delete("m1", "c")
    folder.check()


@pytest.mark.parametrize("follow_removals", [True, False])
def test_an_input_is_restored(cluster, tmp_path, follow_removals):
    folder = Folder(cluster, tmp_path, follow_removals=follow_removals)
    folder.merge("m", "a", "b")
    folder.check()
    folder.delete("a")
    assert (ending(cluster, COUNTS)["type"] == "final") == follow_removals
    folder.append("a", 0)
    folder.check()


@pytest.mark.parametrize("follow_removals", [True, False])
@pytest.mark.parametrize("gains_a_row", [True, False])
def test_an_input_is_written_again_with_other_bytes(cluster, tmp_path, follow_removals, gains_a_row):
    folder = Folder(cluster, tmp_path, follow_removals=follow_removals)
    folder.merge("m", "a", "b")
    folder.check()
    folder.write("a", folder.ids["a"][1:] + [99_999] * gains_a_row)
    if gains_a_row:
        folder.check_refused()
        folder.delete("m")
    folder.check()


def test_an_output_is_renamed_by_a_copy_and_a_deletion(cluster, tmp_path):
    folder = Folder(cluster, tmp_path)
    folder.merge("m", "a", "b")
    folder.delete("a")
    folder.check()
    folder.merge("final", "m")
    folder.check()
    folder.delete("m")
    folder.check()


def test_an_output_comes_just_as_its_inputs_are_touched(cluster, tmp_path):
    folder = Folder(cluster, tmp_path)
    for name in "abcd":
        folder.file(name).chmod(0o640)
    folder.merge("m", "a", "c")
    folder.check()


def test_a_new_file_may_have_the_name_and_size_of_a_deleted_input(cluster, tmp_path):
    folder = Folder(cluster, tmp_path, "csv")
    folder.merge("m", "a", "b")
    folder.delete("a")
    folder.check()
    folder.write("a", range(90_000, 91_000))
    folder.check()


def test_outputs_that_share_an_input_are_refused_once_neither_can_be_left_out(cluster, tmp_path):
    folder = Folder(cluster, tmp_path)
    folder.merge("m1", "a", "b")
    folder.merge("m2", "b", "c")
    folder.check()
    folder.delete("a", "b")
    folder.check()
    folder.delete("c")
    folder.check_refused()
    folder.delete("m1")
    folder.check()


def test_a_compaction_that_drops_rows_is_refused_while_only_some_inputs_are_left(cluster, tmp_path):
    folder = Folder(cluster, tmp_path)
    folder.write("m", folder.ids["a"][1:] + folder.ids["b"][1:])
    folder.check()
    folder.delete("a")
    folder.check_refused()
    folder.delete("b")
    folder.check()


def test_an_input_that_grows_after_it_was_merged_is_refused(cluster, tmp_path):
    folder = Folder(cluster, tmp_path, "csv")
    folder.merge("m", "a", "b")
    folder.check()
    folder.write("a", [*folder.ids["a"], 99_999])
    folder.check_refused()
    folder.delete("m")
    folder.check()


@pytest.mark.parametrize("spelling", ["./files", "other/../files", "link"])
def test_another_spelling_of_the_path_forgets_no_compaction_and_no_option(cluster, tmp_path, spelling):
    folder = Folder(cluster, tmp_path / "files")
    (tmp_path / "other").mkdir()
    (tmp_path / "link").symlink_to("files")
    folder.merge("m", "a", "c")
    folder.check()
    cluster.api.json("PUT", "/v1/tables/t", {"path": f"{tmp_path}/{spelling}"})
    folder.check()
    folder.delete("a")
    folder.check()


def test_a_table_outlives_the_folder_that_it_was_added_from(cluster, tmp_path):
    folder = Folder(cluster, tmp_path / "files")
    (tmp_path / "other").mkdir()
    cluster.add_table("t", f"{tmp_path}/other/../files")
    shutil.rmtree(tmp_path / "other")
    folder.check()


def test_adding_a_table_again_takes_no_half_line_of_its_only_file(cluster, tmp_path):
    cluster.add_table("t", folder_of(tmp_path, {"a.csv": "id\n20000\n"}), reset=True)
    with (tmp_path / "a.csv").open("w") as file:
        print("id\n20", end="", file=file, flush=True)
        cluster.add_table("t", tmp_path)
        assert "a.csv" in ending(cluster, "FROM t").get("message", "")
        print("001", file=file)
    assert exact(cluster, "FROM t") == [{"id": 20001}]


def test_a_file_that_never_stops_moving_is_not_dropped(cluster, tmp_path):
    for number in range(100):
        write(tmp_path, f"{number}/{number}.parquet", pa.table({"id": [number]}))
    cluster.add_table("t", tmp_path, reset=True, follow_removals=True)
    places, ends = [tmp_path / f"{number}/0.parquet" for number in (0, 33, 66)], []

    def keep_moving() -> None:
        for step in range(9000):
            places[step % 3].rename(places[(step + 1) % 3])

    for _ in range(10):
        (mover := threading.Thread(target=keep_moving)).start()
        ends.append(ending(cluster, "SELECT count(*) AS n FROM t"))
        mover.join()
    assert {it["rows"][0]["n"] for it in ends if it["type"] == "final"} <= {100}
    assert exact(cluster, COUNTS) == [{"n": 100, "ids": 100}]
