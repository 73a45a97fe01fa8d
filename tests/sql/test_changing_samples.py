"""A sample follows its table as files are added, removed and replaced, and every record still counts once."""

import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from support import data, streams
from support.cluster import Cluster, running_cluster
from support.events import Event, estimates, final
from support.oracle import Oracle
from support.processes import wait_until
from support.promises import assert_promises_kept
from support.tables import Table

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
