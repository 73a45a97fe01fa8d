"""A sample follows its table as files are added, removed and replaced, and every record still counts once."""

import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from support import data, streams
from support.accuracy import Truth, first_with_intervals
from support.cluster import Cluster, running_cluster
from support.events import Event, estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts, paced
from support.processes import wait_until
from support.promises import assert_promises_kept
from support.tables import Table
from support.workload import Query

SQL = "SELECT id % 3 AS k, count(*) AS n, sum(id) AS ids FROM t GROUP BY k"
FILE_ROWS = 6000


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("changing"), nodes=2, threads=2) as cluster:
        yield cluster


def write(file: Path, first: int, rows: int = FILE_ROWS) -> Path:
    ids = data.select(f"SELECT range AS id FROM range({first}, {first + rows})")
    if file.suffix == ".parquet":
        data.write_parquet(file, ids, block_rows=1000)
    else:
        data.write_text(file, data.as_csv(ids))
    return file


def add_and_check(cluster: Cluster, table: Table) -> list[str]:
    """Queries the table both at once and when its sample has caught up, and gives that sample's files."""
    cluster.add_tables({"t": table}, sample="1/4", sample_seed=1)
    oracle = Oracle({"t": table}, threads=2)
    assert_promises_kept(cluster.api.run(SQL, receipt=True, every="10ms"), SQL, oracle)
    cluster.run("table", "wait", "t")
    events = cluster.api.run(SQL, receipt=True, every="10ms")
    assert_promises_kept(events, SQL, oracle)
    assert all(estimate["basis"] == "rows" for estimate in estimates(events))
    return events[0]["plan"]["sample"]


def addresses_in(files: list[str]) -> list[tuple]:
    return sorted(tuple(row.values()) for file in files for row in pq.read_table(file).to_pylist())


@pytest.mark.parametrize("suffix", ["parquet", "csv", "csv.gz"])
def test_files_are_added_removed_and_replaced(cluster, tmp_path, suffix):
    table = Table(tmp_path, None if suffix == "parquet" else "id BIGINT", former_files=(f"0.{suffix}",))
    files = [write(tmp_path / f"{2 * part}.{suffix}", part * FILE_ROWS) for part in range(5)]
    first = add_and_check(cluster, table)

    write(tmp_path / f"3.{suffix}", 100_000)
    files[0].unlink()
    assert set(first) < set(add_and_check(cluster, table)), "the rows of a file that is gone are only left out"

    write(files[2], 200_000, rows=5000)
    rewritten = add_and_check(cluster, table)
    assert set(first).isdisjoint(rewritten)
    cluster.run("table", "drop", "t")
    assert addresses_in(rewritten) == addresses_in(add_and_check(cluster, table))
    cluster.run("table", "drop", "t")


def test_small_segments_are_merged(cluster, tmp_path):
    table = Table(tmp_path)
    write(tmp_path / "first.parquet", 0, rows=100_000)
    first = add_and_check(cluster, table)
    counts = []
    for part in range(9):
        write(tmp_path / f"{part * 5 % 9}.parquet", 100_000 + part * FILE_ROWS)
        cluster.add_sampled_table("t", table, "1/4")
        files = cluster.api.run(SQL, receipt=True)[0]["plan"]["sample"]
        counts.append(len({Path(file).parent for file in files}))
        assert set(first) < set(files), "the large segment is left alone"
    assert counts == [2, 3, 4, 5, 6, 7, 8, 2, 3]
    merged = add_and_check(cluster, table)
    cluster.run("table", "drop", "t")
    assert addresses_in(merged) == addresses_in(add_and_check(cluster, table))
    cluster.run("table", "drop", "t")


def spoil_last_column(file: Path) -> None:
    """A build reads every column, and so fails on this file, while a query of the others does not."""
    metadata, content = pq.read_metadata(file), bytearray(file.read_bytes())
    chunk = metadata.row_group(0).column(metadata.num_columns - 1)
    start = chunk.dictionary_page_offset or chunk.data_page_offset
    content[start : start + chunk.total_compressed_size] = b"\xff" * chunk.total_compressed_size
    file.write_bytes(content)


def test_estimates_are_honest_while_the_sample_lacks_files_that_are_unlike_the_rest(cluster, tmp_path):
    columns = "i AS id, {} AS k, {} * unit(i, 0) AS kg, i AS unread"
    old = data.select(f"SELECT {columns.format('i // 40000', 1)} FROM range(400000) AS r(i)")
    new = data.select(f"SELECT {columns.format('99 * (i % 2)', 1000)} FROM range(400000, 420000) AS r(i)")
    sound = Table(tmp_path / "sound")
    data.write_parquet(sound.path / "b.parquet", old, block_rows=4000)
    data.write_parquet(sound.path / "a.parquet", new, block_rows=4000)
    table, oracle = Table(shutil.copytree(sound.path, tmp_path / "t")), Oracle({"t": sound}, threads=2)
    spoil_last_column(table.path / "a.parquet")
    totals = "SELECT k, count(*) AS n, sum(kg) AS total, avg(kg) AS mean FROM t WHERE {} GROUP BY k"
    drag = paced("id")

    def run(sql: str) -> list[Event]:
        events = cluster.api.run(sql, receipt=True, every="10ms")
        assert_promises_kept(events, sql, oracle)
        return events

    truth, misses = Truth(Query("behind", "estimate", ("k",), totals.format(drag)), oracle), []
    for seed in range(4):
        (table.path / "a.parquet").rename(tmp_path / "a.parquet")
        cluster.add_sampled_table("t", table, "1/4", seed)
        (tmp_path / "a.parquet").rename(table.path / "a.parquet")
        cluster.add_tables({"t": table}, sample="1/4")
        assert "a.parquet is corrupt" in cluster.fail("table", "wait", "t")

        events = run(totals.format(drag))
        assert events[0]["plan"]["sample"]
        assert all(it["basis"] == "blocks" and "unseen" not in it for it in estimates(events))
        first = first_with_intervals(events)
        assert {row["k"]: row["n"] for row in first["rows"]}[99] == 10_000
        assert all(len(intervals) == 3 for intervals in first["intervals"])
        misses += truth.misses(first)
    # In half-widths of the 95% intervals.
    assert max(misses) < 2
    assert sum(miss > 1 for miss in misses) < 0.15 * len(misses)

    # The count of all rows is known from the start, and the new rows must not weigh more than their share in a median.
    assert {it["rows"][0]["n"] for it in run("SELECT count(*) AS n FROM t")[1:]} == {420_000}
    events = run(f"SELECT median(kg) AS middle FROM t WHERE {drag}")
    assert first_with_intervals(events)["rows"][0]["middle"] == pytest.approx(0.525, abs=0.01)
    # The new group has no sampled row. Its median must get an interval all the same, or no job could stop.
    events = run(f"SELECT k, median(kg) AS middle FROM t WHERE {drag} GROUP BY k")
    assert all(first_with_intervals(events)["intervals"])

    assert not run(totals.format("id >= 400000"))[0]["plan"].get("sample")
    assert {it["basis"] for it in estimates(run(totals.format(f"id < 400000 AND {drag}")))} == {"rows"}
    joined = "SELECT a.k, count(*) AS n, sum(a.id) AS ids FROM t a JOIN t b ON a.id = b.id GROUP BY a.k"
    assert_promises_kept(cluster.api.run(joined, receipt=True, every="10ms", small_rows=1000), joined, oracle)
    cluster.run("table", "drop", "t")


def test_no_more_than_four_builds_run_at_once(cluster, tmp_path):
    file, names = write(tmp_path / "t.parquet", 0, rows=300_000), [f"many{number}" for number in range(12)]
    for name in names:
        cluster.api.json("PUT", f"/v1/tables/{name}", {"path": str(file), "sample": "1/2"})

    def is_done() -> bool:
        # A listing is not of one moment, so it may show a build beside the one that took its place.
        looks = [{it["job"] for it in cluster.api.json("GET", "/v1/jobs") if it["state"] == "running"} for _ in "12"]
        assert len(looks[0] & looks[1]) <= 4
        return all(it["sample"]["state"] == "ready" for it in cluster.api.json("GET", "/v1/tables") if it["sample"])

    wait_until(is_done, "every sample is built")


def query_stream(cluster: Cluster, records: int) -> list[Event]:
    events = cluster.api.run("SELECT count(*) AS n, sum(id)::BIGINT AS ids FROM live", receipt=True, every="10ms")
    assert final(events)["rows"] == [{"n": records, "ids": sum(range(records))}]
    return events


def test_a_streams_table_has_a_sample_that_follows_it(cluster):
    streams.create(cluster, "live", lateness="10m", partitions=2)
    cluster.run("table", "wait", "live")
    sent, files = 0, []
    for records in (20_000, 24_000):
        for first in range(sent, records, 2000):
            streams.post(cluster.api, "live", [streams.scan(id, time.time()) for id in range(first, first + 2000)])
        sent = records
        streams.wait_for_records(cluster, "live", records)
        query_stream(cluster, records)
        cluster.run("table", "wait", "live")
        events = query_stream(cluster, records)
        earlier, files = files, events[0]["plan"]["sample"]
        assert set(earlier) < set(files)
        assert all(estimate["basis"] == "rows" for estimate in estimates(events))
        sample = cluster.api.json("GET", "/v1/tables/live")["sample"]
        assert sample["rows"] == len(addresses_in(files)) == pytest.approx(records / sample["one_in"], rel=0.15)
    assert cluster.api.json("GET", "/v1/tables/live_rejected")["sample"] is None


def test_keys_are_counted_honestly_while_their_sample_lacks_some_of_their_rows(cluster, tmp_path):
    """Half of the ids in the new file have earlier rows, and half are new."""
    rows = "SELECT {} AS id, id % 10 AS k, {} AS step, i AS unread FROM range({}) r(i)"
    sound = Table(tmp_path / "sound")
    data.write_parquet(sound.path / "b.parquet", data.select(rows.format("i % 50000", "i // 50000", 200_000)), 4000)
    data.write_parquet(sound.path / "a.parquet", data.select(rows.format("i + 40000", 9, 20_000)), 4000)
    table, oracle = Table(shutil.copytree(sound.path, tmp_path / "t")), Oracle({"t": sound}, threads=2)
    spoil_last_column(table.path / "a.parquet")
    by_id = "SELECT min(k) AS k, max(step) AS last FROM t GROUP BY id"
    queries = [
        "SELECT k, count(DISTINCT id) AS ids, count(*) AS scans FROM t GROUP BY k",
        f"SELECT k, count(*) AS ids, avg(last) AS last FROM ({by_id}) GROUP BY k",
        "SELECT a.k, count(*) AS pairs FROM t a JOIN t b USING (id) WHERE a.step = 0 AND b.step = 9 GROUP BY 1",
    ]
    misses = []
    for seed in range(4):
        (table.path / "a.parquet").rename(tmp_path / "a.parquet")
        cluster.add_tables({"t": table}, sample="1/8", sample_seed=seed, sample_by="id")
        cluster.run("table", "wait", "t")
        (tmp_path / "a.parquet").rename(table.path / "a.parquet")
        cluster.add_tables({"t": table}, sample="1/8")
        assert "a.parquet is corrupt" in cluster.fail("table", "wait", "t")
        for sql in queries:
            events = cluster.api.run(f"{sql} {between_cuts(3)}", receipt=True, every="10ms")
            assert_promises_kept(events, sql, oracle)
            misses += Truth(Query("behind", "estimate", ("k",), sql), oracle).misses(first_with_intervals(events))
    assert len(misses) == 4 * 50
    assert max(misses) < 2
    assert sum(miss > 1 for miss in misses) < 0.1 * len(misses)
