"""Adding, waiting for and dropping tables, and when that keeps, extends or rebuilds a table's sample."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from support import data
from support.cluster import Cluster, running_cluster
from support.events import final
from support.processes import wait_until

FILE_ROWS = 20_000


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("catalog"), nodes=2, threads=2) as cluster:
        yield cluster


def write_part(folder: Path, number: int, column: str = "id") -> Path:
    ids = f"range({number * FILE_ROWS}, {(number + 1) * FILE_ROWS})"
    data.write_parquet(folder / f"{number}.parquet", data.select(f"SELECT range AS {column} FROM {ids}"), 5_000)
    return folder


def add(cluster: Cluster, name: str, folder: Path, **options) -> dict:
    """Adds a table, and gives its sample once that is ready."""
    cluster.run("table", "add", name, folder, **options)
    cluster.run("table", "wait", name)
    return cluster.api.json("GET", f"/v1/tables/{name}")["sample"]


def sample_files(cluster: Cluster, name: str, parts: list[int]) -> list[str]:
    """The files that a query of the table starts with. Its answer must be that of these parts."""
    events = cluster.sql(f"SELECT sum(id) AS total FROM {name}", receipt=True)
    total = sum(sum(range(part * FILE_ROWS, (part + 1) * FILE_ROWS)) for part in parts)
    assert int(final(events)["rows"][0]["total"]) == total
    return events[0]["plan"].get("sample", [])


def ids_in(files: list[str]) -> list[int]:
    return sorted(it for file in files for it in pq.read_table(file)["id"].to_pylist())


def test_a_sample_is_built_by_default_and_kept_until_its_options_change(cluster, tmp_path):
    first = add(cluster, "kept", write_part(tmp_path, 0))
    files = sample_files(cluster, "kept", [0])
    assert (first["state"], first["one_in"]) == ("ready", 9)
    assert (first["rows"], first["bytes"]) == (len(ids_in(files)), sum(map(os.path.getsize, files)))
    assert re.search(r"kept .* 1/9, \d", cluster.run("table", "list"))
    assert re.search(rf"{first['job']}.*\(cluster\).*sample 1/9 of kept", cluster.run("jobs"))

    assert add(cluster, "kept", tmp_path) == first
    assert sample_files(cluster, "kept", [0]) == files
    assert add(cluster, "kept", tmp_path, sample="1/4")["rows"] > first["rows"]
    assert add(cluster, "kept", tmp_path, sample_seed=first["seed"] + 1)["job"] != first["job"]
    assert ids_in(sample_files(cluster, "kept", [0])) != ids_in(files)
    assert add(cluster, "kept", tmp_path, sample="off") is None
    assert not sample_files(cluster, "kept", [0])


def test_new_files_extend_the_sample_wherever_they_sort(cluster, tmp_path):
    add(cluster, "grown", write_part(tmp_path, 1), sample_seed=1)
    files = sample_files(cluster, "grown", [1])
    for parts in ([1, 3], [1, 3, 0], [1, 3, 0, 2]):
        add(cluster, "grown", write_part(tmp_path, parts[-1]))
        earlier, files = files, sample_files(cluster, "grown", parts)
        assert set(earlier) < set(files)
    add(cluster, "whole", tmp_path, sample_seed=1)
    assert ids_in(files) == ids_in(sample_files(cluster, "whole", [0, 1, 2, 3]))

    # Only the part of the sample that has lost a file is built again.
    os.remove(files[0])
    add(cluster, "grown", write_part(tmp_path, 4))
    repaired = wait_until(lambda: without(files[0], sample_files(cluster, "grown", [0, 1, 2, 3, 4])), "it is mended")
    assert set(files[1:]) < set(repaired)


def without(lost: str, files: list[str]) -> list[str]:
    return [] if lost in files else files


def test_damaged_statistics_are_not_believed_when_a_sample_is_extended(cluster, tmp_path):
    add(cluster, "bent", write_part(tmp_path, 1))
    (file,) = sample_files(cluster, "bent", [1])
    content, largest = Path(file).read_bytes(), max(ids_in([file]))
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    footer = content[footer_start:].replace(largest.to_bytes(8, "little"), (largest - 5_000).to_bytes(8, "little"))
    Path(file).write_bytes(content[:footer_start] + footer)

    add(cluster, "bent", write_part(tmp_path, 2))
    events = cluster.sql(f"SELECT count(*) AS n FROM bent WHERE id > {largest - 5_000}")
    assert final(events)["rows"] == [{"n": 3 * FILE_ROWS - 1 - (largest - 5_000)}]


def test_a_build_that_fails_says_why_and_leaves_the_table_usable(cluster, tmp_path):
    cluster.run("table", "add", "odd", write_part(tmp_path, 0, column="_row"))
    assert "column called _row" in cluster.fail("table", "wait", "odd")
    assert re.search(r"odd .* failed", cluster.run("table", "list"))
    assert final(cluster.sql("SELECT max(_row) AS n FROM odd"))["rows"] == [{"n": FILE_ROWS - 1}]
    failed = cluster.api.json("GET", "/v1/tables/odd")["sample"]["job"]
    assert cluster.api.json("PUT", "/v1/tables/odd", {"path": str(tmp_path)})["sample"]["job"] != failed


def test_a_build_that_failed_is_tried_again_unasked(cluster, tmp_path):
    cluster.run("table", "add", "retried", write_part(tmp_path, 0, column="_row"))
    cluster.fail("table", "wait", "retried")
    failed = cluster.api.json("GET", "/v1/tables/retried")["sample"]["job"]
    wait_until(lambda: cluster.api.json("GET", "/v1/tables/retried")["sample"]["job"] != failed, "another has begun")
    cluster.run("table", "drop", "retried")


def test_a_dropped_table_is_unknown_and_its_files_stay(cluster, tmp_path):
    add(cluster, "gone", write_part(tmp_path, 0))
    cluster.run("table", "drop", "GONE")
    for command in ("wait", "drop"):
        assert "there is no table gone" in cluster.fail("table", command, "gone")
    assert (tmp_path / "0.parquet").exists()


def test_what_is_not_a_column_or_not_a_share_is_refused(cluster, tmp_path):
    assert "no column idd" in cluster.fail("table", "add", "t", write_part(tmp_path, 0), sample_by="idd")
    assert "needs a sample" in cluster.fail("table", "add", "t", tmp_path, sample_by="id", sample="off")
    for share in ("1/1", "1/0", "2/3", "half"):
        assert "1/32" in cluster.fail("table", "add", "t", tmp_path, sample=share)
