"""Each row of a folder counts once, whatever compacts, rewrites or moves its files."""

import random
import re
import threading
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.flaky_proxy import running_flaky_proxy
from support.landing import ending, exact, write
from support.s3 import running_s3, variables


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("nodes"), nodes=2, threads=2, memory="2GiB") as running:
        yield running


def batch(number: int, rows: int) -> pa.Table:
    values = np.random.default_rng(number).integers(0, 1000, rows)
    return pa.table({"id": np.arange(rows) + 100_000 * number, "v": values})


def assert_each_once(cluster, batches: list[pa.Table]) -> None:
    rows = sum(map(len, batches))
    assert exact(cluster, "SELECT count(*) AS n, count(DISTINCT id) AS ids FROM t") == [{"n": rows, "ids": rows}]


def small_files(cluster, folder: Path, sizes: list[int]) -> list[pa.Table]:
    batches = [batch(number, rows) for number, rows in enumerate(sizes)]
    for number, rows in enumerate(batches):
        write(folder, f"part-{number}.parquet", rows)
    cluster.add_table("t", folder, reset=True, follow_removals=True, overlaps="compaction")
    return batches


@pytest.mark.parametrize("case", ["control", "rows_go_missing", "rows_count_twice"])
def test_a_compaction_of_an_earlier_output(cluster, tmp_path, case):
    """A compactor merges its last output with the new files, and deletes inputs after a grace period."""
    merged = "a-merged" if case == "rows_count_twice" else "rolled-up"
    batches = small_files(cluster, tmp_path, [1000, 1100])

    def delete(*names):
        for name in names:
            (tmp_path / f"{name}.parquet").unlink()
        assert_each_once(cluster, batches)

    write(tmp_path, f"{merged}-1.parquet", pa.concat_tables(batches))
    assert_each_once(cluster, batches)
    if case == "control":
        delete("part-0", "part-1")
    batches.append(batch(2, 1200))
    write(tmp_path, "part-2.parquet", batches[2])
    assert_each_once(cluster, batches)
    write(tmp_path, f"{merged}-2.parquet", pa.concat_tables(batches))
    assert_each_once(cluster, batches)
    if case != "control":
        delete("part-0", "part-1")
    delete(f"{merged}-1", "part-2")


@pytest.mark.parametrize("case", ["control", "two_levels"])
def test_two_levels_of_compaction(cluster, tmp_path, case):
    batches = small_files(cluster, tmp_path, [1000, 1100, 1200, 1300])
    outputs = {"rolled-hour-0": batches[:2], "rolled-hour-1": batches[2:]}
    for name, inputs in (outputs | ({} if case == "control" else {"whole-day": batches})).items():
        write(tmp_path, f"{name}.parquet", pa.concat_tables(inputs))
        assert_each_once(cluster, batches)
    for number in range(4):
        (tmp_path / f"part-{number}.parquet").unlink()
        assert_each_once(cluster, batches)


@pytest.mark.parametrize("case", ["control", "another_under_way"])
def test_two_compactions_of_one_partition(cluster, tmp_path, case):
    """Each merges four files into two, which it writes one at a time."""
    batches = small_files(cluster, tmp_path, [1000 + 10 * number for number in range(8)])
    first, second = pa.concat_tables(batches[:4]), pa.concat_tables(batches[4:])
    outputs = {"x0": first[::2], "y0": second[::2], "x1": first[1::2]}
    for name in ["x0", "x1"] if case == "control" else outputs:
        write(tmp_path, f"{name}.parquet", outputs[name])
        assert_each_once(cluster, batches)
    (tmp_path / "part-0.parquet").unlink()
    assert_each_once(cluster, batches)


@pytest.mark.parametrize("extension", ["csv", "jsonl"], ids=["control", "jsonl"])
def test_a_file_that_is_written_again_in_place_is_not_dropped(cluster, tmp_path, extension):
    """As `export > b.jsonl` does. The answer may be an error, or name the file, but may not lack it in silence."""
    header, line = ("id,v\n", "{},1\n") if extension == "csv" else ("", '{{"id": {}, "v": 1}}\n')
    text = header + "".join(line.format(number) for number in range(1000))
    for name in "ab":
        (tmp_path / f"{name}.{extension}").write_text(text)
    cluster.add_table("t", tmp_path, reset=True, follow_removals=True)
    wrong = []
    for open_ms in [*range(1, 30)] * 2:
        file = (tmp_path / f"b.{extension}").open("w")
        writer = threading.Timer(open_ms / 1000, lambda file=file: (file.write(text), file.close()))
        writer.start()
        last = ending(cluster, "SELECT count(*) AS n FROM t")
        writer.join()
        if last["type"] == "final" and not last.get("warnings") and last["rows"] != [{"n": 2000}]:
            wrong.append(last["rows"])
        assert exact(cluster, "SELECT count(*) AS n FROM t") == [{"n": 2000}]
    assert not wrong


@pytest.mark.parametrize("case", ["control", "moved"])
def test_a_new_file_that_is_moved_during_the_listing_is_not_missed(cluster, tmp_path, case):
    """Each file is in the table's folder, whole, from before the submit until after the answer."""
    for number in range(600):
        write(tmp_path, f"done/{number // 10}/{number}.parquet", pa.table({"id": [number]}))
    cluster.add_table("t", tmp_path, reset=True, follow_removals=True)
    wrong = []
    for number in range(600, 800):
        write(tmp_path, f"incoming/{number}.parquet", pa.table({"id": [number]}))
        source, target = tmp_path / f"incoming/{number}.parquet", tmp_path / f"done/0/{number}.parquet"
        mover = threading.Timer(random.uniform(0, 0.012), source.rename, [target])
        mover.start()
        if case == "control":
            mover.join()
        last = ending(cluster, "SELECT count(id) AS n FROM t")
        mover.join()
        if last["type"] == "final" and not last.get("warnings") and last["rows"] != [{"n": number + 1}]:
            wrong.append((number + 1, last["rows"]))
    assert not wrong


@pytest.mark.parametrize("case", ["control", "chmod_folder", "link_input", "chmod_output", "rename_output"])
def test_a_compaction_outlives_a_change_of_metadata(cluster, tmp_path, case):
    batches = small_files(cluster, tmp_path, [1000, 1100, 1200, 1300])
    output = tmp_path / "merged.parquet"
    write(tmp_path, output.name, pa.concat_tables(batches))
    assert_each_once(cluster, batches)
    if case == "chmod_folder":
        for file in tmp_path.iterdir():
            file.chmod(0o640)
    elif case == "link_input":
        (tmp_path / "_backup").hardlink_to(tmp_path / "part-1.parquet")
    else:
        (tmp_path / "part-0.parquet").unlink()
        assert_each_once(cluster, batches)
        if case == "chmod_output":
            output.chmod(0o440)
        elif case == "rename_output":
            output.rename(tmp_path / "part-0.parquet")
    assert_each_once(cluster, batches)


@pytest.mark.parametrize("case", ["control", "output_by_polars", "inputs_by_polars"])
def test_a_compaction_is_recognised_whoever_wrote_its_bounds(cluster, tmp_path, case):
    """Polars cuts the bounds of text at 64 bytes, and pyarrow does not."""

    def with_urls(number: int) -> pa.Table:
        rows, prefix = batch(number, 1000 + 7 * number), "https://" + "x" * (20 if case == "control" else 70)
        return rows.append_column("url", pa.array(f"{prefix}/{value}" for value in rows["v"].to_pylist()))

    def write_by(is_polars: bool, name: str, rows: pa.Table) -> None:
        pl.from_arrow(rows).write_parquet(tmp_path / name) if is_polars else write(tmp_path, name, rows)

    batches, are_inputs_new = [with_urls(number) for number in range(4)], case == "inputs_by_polars"
    for number, rows in enumerate(batches):
        write_by(are_inputs_new, f"part-{number}.parquet", rows)
        if number == (1 if are_inputs_new else 3):
            cluster.add_table("t", tmp_path, reset=True, follow_removals=True, overlaps="compaction")
    write_by(not are_inputs_new, "whole.parquet", pa.concat_tables(batches[2:] if are_inputs_new else batches[::2]))
    assert_each_once(cluster, batches)


@pytest.mark.parametrize("case", ["control", "added_again"])
def test_adding_a_table_again_takes_no_part_of_a_file_that_is_being_written(cluster, tmp_path, case):
    """While the file is open queries are refused, with the advice to run `table add`."""
    (tmp_path / "a.csv").write_text("id,v\n1,10000\n")
    (tmp_path / "b.csv").write_text("id,v\n2,20000\n3,30000\n")
    cluster.add_table("t", tmp_path, reset=True)
    with (tmp_path / "b.csv").open("w") as file:
        file.write("id,v\n2,20")
        file.flush()
        if case == "added_again":
            cluster.firstlight.attempt("table", "add", "t", tmp_path, cluster=cluster.urls)
        last = ending(cluster, "SELECT * FROM t ORDER BY id")
    assert last["type"] == "error" or (last["rows"] == [{"id": 1, "v": 10000}] and last["warnings"]), last["rows"]


@pytest.mark.parametrize("case", ["control", "store_fails"])
def test_adding_a_table_again_while_its_index_is_out_of_reach_forgets_no_compaction(tmp_path, case):
    folder = tmp_path / "files"
    with running_s3(tmp_path / "s3") as s3, running_flaky_proxy(s3.port) as proxy:
        firstlight = Firstlight().with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(firstlight, tmp_path, shared_store=f"{s3.url}/store", nodes=1, memory="1GiB") as cluster:
            batches = small_files(cluster, folder, [1000, 1100, 1200, 1300])
            write(folder, "merged.parquet", pa.concat_tables(batches[::3]))
            assert_each_once(cluster, batches)
            cluster.down()
            proxy.strikes, proxy.chances = re.compile(rb"GET \S*/indexes/"), {"fail": int(case == "store_fails")}
            cluster.up()
            cluster.firstlight.attempt("table", "add", "t", folder, cluster=cluster.urls)
            proxy.chances = {}
            assert_each_once(cluster, batches)


@pytest.mark.parametrize("case", ["control", "same_first_blocks", "few_values"])
def test_a_file_with_new_rows_is_not_taken_for_a_compaction(cluster, tmp_path, case):
    if case == "few_values":
        older, new = [pa.table({"id": [1]})] * 2, pa.table({"id": [1, 1]})
    else:
        older = [batch(number, 200_000) for number in (0, 2)]
        changed = pa.concat_tables(older).to_pandas()
        changed.loc[(0 if case == "control" else 150_000) : 199_000, "v"] = 7
        new = pa.Table.from_pandas(changed, preserve_index=False)
    for number, rows in enumerate(older):
        write(tmp_path, f"part-{number}.parquet", rows, row_group_size=100_000)
    cluster.add_table("t", tmp_path, reset=True)
    write(tmp_path, "new.parquet", new)
    assert exact(cluster, "SELECT count(*) AS n FROM t") == [{"n": 2 * len(new)}]


@pytest.mark.parametrize("case", ["control", "damaged"])
def test_a_damaged_index_is_made_again(tmp_path, case):
    with running_cluster(Firstlight(), tmp_path, nodes=1, memory="1GiB") as cluster:
        batches = small_files(cluster, tmp_path / "files", [1000, 1100])
        cluster.down()
        for index in filter(Path.is_file, (cluster.store_folder / "indexes").rglob("*")) if case == "damaged" else []:
            content = bytearray(index.read_bytes())
            content[len(content) // 2] ^= 1
            index.write_bytes(content)
        cluster.up()
        cluster.firstlight.attempt("table", "wait", "t", cluster=cluster.urls)
        assert_each_once(cluster, batches)


@pytest.mark.parametrize("case", ["control", "equals_sign", "hard_link"])
def test_hidden_files_and_links_are_left_out(cluster, tmp_path, case):
    batches = small_files(cluster, tmp_path, [1000])
    if case == "hard_link":
        (tmp_path / "latest.parquet").hardlink_to(tmp_path / "part-0.parquet")
    else:
        write(tmp_path, "_scans.parquet" if case == "control" else "_scans_day=2.parquet", batches[0])
    assert_each_once(cluster, batches)


@pytest.mark.parametrize("case", ["control", "checksums"])
def test_a_table_of_600_files_is_compared_with_its_folder_for_every_query(cluster, tmp_path, case):
    batches = [batch(number, 1) for number in range(601)]
    for number, rows in enumerate(batches):
        if number == 600:
            cluster.add_table("t", tmp_path, reset=True)
        write(tmp_path, f"{number}.parquet", rows)
        if case == "checksums":
            (tmp_path / f"{number}.parquet.md5").write_text("a checksum")
    assert_each_once(cluster, batches)
