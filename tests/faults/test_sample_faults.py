"""A sample is derived data: losing it, damaging it or interrupting its build costs time, and never a right answer."""

import os
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow.parquet as pq
import pytest

import functions
from firstlight import Job, program
from support import data, streams
from support.cluster import Cluster, running_cluster
from support.events import final
from support.oracle import Oracle
from support.pause_points import held_in_scan
from support.processes import kill, wait_until
from support.promises import assert_promises_kept
from support.tables import Table

PLAIN_SQL = "SELECT lane, count(*) AS n, sum(id) AS ids, sum(kg) AS kg FROM t {} GROUP BY lane"
SQL = PLAIN_SQL.format("")
# The same result, slowly enough that a job can be struck while it reads the sample.
SLOW_FILTER = "WHERE levenshtein(repeat(id::VARCHAR, 12), repeat(lane, 12)) >= 0"
SLOW_SQL = PLAIN_SQL.format(SLOW_FILTER)
# The planner reads the sample to forecast a query's groups, and does without one that it finds damaged. This has none.
UNGROUPED_SQL = "SELECT count(*) AS n, sum(length(lane)) AS letters, sum(id) AS ids, sum(kg) AS kg FROM t"


def write_table(folder: Path, rows: int) -> Table:
    parcels = data.select(f"""
        SELECT i AS id, ['air', 'rail', 'road'][1 + 3 * i // {rows}] AS lane, unit(i, 0) AS kg
        FROM range({rows}) AS r(i)""")
    return data.write_parquet_folder(folder, parcels, block_rows=2000)


@pytest.fixture(scope="module")
def small(made_once) -> Table:
    return made_once("lanes", lambda folder: {"t": write_table(folder, 200_000)})["t"]


@pytest.fixture(scope="module")
def large(made_once) -> Table:
    """Its sample takes long enough to build that a test can act meanwhile."""
    return made_once("long lanes", lambda folder: {"t": write_table(folder, 4_000_000)})["t"]


@pytest.fixture
def own_cluster(firstlight, tmp_path) -> Iterator[Cluster]:
    """On one metadata store only. `test_faults.py` strikes builds on both."""
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, retention="4s") as cluster:
        yield cluster


def sample_files(cluster: Cluster) -> list[Path]:
    """The files of the sample that a new job would start with."""
    started = cluster.api.run("SELECT count(*) AS n FROM t", receipt=True)[0]
    return [Path(file) for file in started["plan"].get("sample", [])]


def stored_samples(cluster: Cluster) -> set[Path]:
    # Unlike `glob`, this survives a folder that the garbage collector removes meanwhile.
    folders = os.walk(cluster.store_folder / "samples")
    return {Path(folder, name) for folder, _, names in folders for name in names if name.endswith(".parquet")}


def running_jobs(cluster: Cluster) -> list[dict]:
    return [job for job in cluster.api.json("GET", "/v1/jobs") if job["state"] == "running"]


def assert_sample_is_sound(cluster: Cluster, table: Table) -> None:
    events = cluster.api.run(SQL, receipt=True, every="10ms")
    assert events[0]["plan"].get("sample")
    assert_promises_kept(events, SQL, Oracle({"t": table}, threads=2))


def flip_a_bit(file: Path, offset: int) -> None:
    """Keeps the file's size and time, as a failing disk would."""
    before, content = file.stat(), bytearray(file.read_bytes())
    content[offset] ^= 0x10
    file.write_bytes(content)
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def change_a_weight(file: Path) -> None:
    """Random doubles hardly compress, so the column still decodes."""
    metadata = pq.read_metadata(file)
    chunk = metadata.row_group(0).column(metadata.schema.names.index("kg"))
    flip_a_bit(file, (chunk.dictionary_page_offset or chunk.data_page_offset) + chunk.total_compressed_size // 2)


def misname_a_column(file: Path) -> None:
    """A reader that believed this footer would take the column to be absent, and so NULL."""
    content = file.read_bytes()
    footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    flip_a_bit(file, content.index(b"lane", footer_start))


DAMAGE = {
    "deleted": Path.unlink,
    "truncated": lambda file: os.truncate(file, file.stat().st_size // 2),
    "a flipped bit": change_a_weight,
    "a flipped bit in the footer": misname_a_column,
}


@pytest.mark.parametrize("sql", [SQL, UNGROUPED_SQL], ids=["met by the planner", "met by the job"])
@pytest.mark.parametrize(("damage", "was_read"), [*((it, False) for it in DAMAGE), ("a flipped bit", True)])
def test_a_damaged_sample_gives_the_right_answer_and_is_rebuilt(firstlight, tmp_path, small, damage, was_read, sql):
    with running_cluster(firstlight, tmp_path, nodes=2, threads=1) as cluster:
        cluster.add_sampled_table("t", small, "1/4")
        if was_read:
            # Of another column, so that no cache holds the one that is damaged.
            final(cluster.api.run("SELECT count(*) AS n, sum(id) AS ids FROM t"))
        damaged = stored_samples(cluster)
        assert damaged
        for file in damaged:
            DAMAGE[damage](file)
        events = cluster.api.run(sql, every="10ms", receipt=sql == UNGROUPED_SQL)
        if sql == UNGROUPED_SQL:
            # With its plan removed, the job's receipts are not checked against the damaged files.
            assert set(map(Path, events[0].pop("plan")["sample"])) == damaged
        assert_promises_kept(events, sql, Oracle({"t": small}, threads=2))
        wait_until(lambda: set(sample_files(cluster)) - damaged, "there is a new sample")
        assert_sample_is_sound(cluster, small)


@pytest.mark.parametrize("damage", ["deleted", "truncated"])
def test_a_sample_whose_index_is_lost_is_done_without_and_rebuilt(firstlight, tmp_path, small, damage):
    with running_cluster(firstlight, tmp_path, nodes=2, threads=1) as cluster:
        cluster.add_tables({"t": small})
        of_table = set(cluster.store_folder.glob("indexes/*/*"))
        cluster.add_sampled_table("t", small, "1/4")
        first = stored_samples(cluster)
        cluster.down()
        (index,) = (
            it for it in cluster.store_folder.glob("indexes/*/*") if it.parent not in {of.parent for of in of_table}
        )
        DAMAGE[damage](index)
        cluster.up()
        assert_promises_kept(cluster.api.run(SQL, every="10ms"), SQL, Oracle({"t": small}, threads=2))
        wait_until(lambda: set(sample_files(cluster)) - first, "there is a new sample")
        assert_sample_is_sound(cluster, small)


def test_a_streams_sample_outlives_the_compaction_of_its_files_and_goes_with_the_stream(own_cluster):
    cluster, sent, folders = own_cluster, 0, set()
    streams.create(cluster, "t", lateness="10m", partitions=1)
    # Each round commits one file, and the eighth merges them all.
    for _ in range(9):
        streams.post(cluster.api, "t", [streams.scan(id, time.time()) for id in range(sent, sent + 500)])
        sent += 500
        streams.wait_for_records(cluster, "t", sent)
        for _ in ("before the sample has caught up", "and after"):
            events = cluster.api.run("SELECT count(*) AS n, sum(id)::BIGINT AS ids FROM t", receipt=True)
            assert final(events)["rows"] == [{"n": sent, "ids": sum(range(sent))}]
            cluster.run("table", "wait", "t")
        folders |= {file.parent for file in sample_files(cluster)}
    wanted = set(sample_files(cluster))
    assert 0 < len({file.parent for file in wanted}) <= 3 < len(folders)
    wait_until(lambda: stored_samples(cluster) == wanted, "the samples of the merged files are gone")
    cluster.run("stream", "drop", "t")
    wait_until(lambda: not stored_samples(cluster), "the sample is gone")


SELF_JOIN = "SELECT lane, count(*) AS n, sum(id) AS ids FROM t JOIN (SELECT id // 2 AS id FROM t) b USING (id) {}"
IDS_BY_BATCH = Job(functions.slow_ids_by_batch, functions.total)
# What is submitted, and the SQL that says what it should give.
STRUCK = {
    "one stage": ({"sql": SLOW_SQL}, SQL),
    "stages": (
        {"sql": SELF_JOIN.format(f"{SLOW_FILTER} GROUP BY lane"), "small_rows": 1000},
        SELF_JOIN.format("GROUP BY lane"),
    ),
    "a program": (
        program.submission(IDS_BY_BATCH, program.Table("t", ["id"]), files=(), python=None, timeout="2m"),
        "SELECT (id % 7)::VARCHAR AS key, sum(id)::VARCHAR AS value FROM t GROUP BY 1",
    ),
}


@pytest.mark.parametrize(("work", "sql"), STRUCK.values(), ids=STRUCK)
def test_a_job_outlives_a_node_and_its_sample_while_it_reads_the_sample(own_cluster, small, tmp_path, work, sql):
    """Chunks that were read from the sample are then read again from the table, and must give the same output."""
    cluster = own_cluster
    cluster.add_sampled_table("t", small, "1/2")
    files = sample_files(cluster)
    with held_in_scan(95) as pause:
        held = {"sql": f"{work['sql']} {pause}"} if "sql" in work else work
        job = cluster.api.json("POST", "/v1/jobs", held | {"receipt": True, "every": "10ms", "reducers": 3})["job"]
        watcher = cluster.nodes[1].api.watch(job)
        events = [next(watcher), next(event for event in watcher if event["type"] == "estimate")]
        assert events[1]["coverage"] < 1
        # The receipts are checked against the files as they were.
        events[0]["plan"]["sample"] = [str(file.rename(tmp_path / f"{at}.parquet")) for at, file in enumerate(files)]
        kill(cluster.nodes[0].pid)
    # The receipt of a query that also reads its table whole cannot be recomputed.
    recomputed = int(not events[0]["plan"].get("also_whole"))
    assert_promises_kept([*events, *watcher], sql, Oracle({"t": small}, threads=2), recomputed_at_least=recomputed)


@pytest.mark.parametrize("victims", [[0], [1], [0, 1, 2]], ids=["its coordinator", "another", "all"])
def test_a_build_outlives_the_death_of_nodes(own_cluster, large, victims):
    cluster = own_cluster
    cluster.add_tables({"t": large}, sample="1/2")
    wait_until(lambda: running_jobs(cluster), "the build has begun")
    for victim in victims:
        kill(cluster.nodes[victim].pid)
    if len(victims) == len(cluster.nodes):
        cluster.up()
    cluster.run("table", "wait", "t")
    cluster.up()
    assert_sample_is_sound(cluster, large)


def test_a_table_that_is_replaced_during_a_build_gets_its_own_sample(own_cluster, large, small):
    cluster = own_cluster
    cluster.add_tables({"t": large}, sample="1/2")
    wait_until(lambda: running_jobs(cluster), "the build has begun")
    cluster.add_sampled_table("t", small)
    wait_until(lambda: not running_jobs(cluster), "both builds have ended")
    assert_sample_is_sound(cluster, small)
    wanted = set(sample_files(cluster))
    wait_until(lambda: stored_samples(cluster) == wanted, "only the new sample is left")


def test_a_table_that_is_dropped_during_a_build_leaves_nothing(own_cluster, large):
    cluster = own_cluster
    cluster.add_tables({"t": large}, sample="1/2")
    wait_until(lambda: running_jobs(cluster), "the build has begun")
    cluster.run("table", "drop", "t")
    wait_until(lambda: not cluster.api.json("GET", "/v1/jobs"), "the build is collected")
    wait_until(lambda: not stored_samples(cluster), "its files are gone")
    assert not cluster.api.json("GET", "/v1/tables")


def test_a_sample_outlives_its_build_and_stays_while_a_live_job_reads_it(own_cluster, large, small):
    cluster = own_cluster
    cluster.add_sampled_table("t", large, "1/2")
    files = sample_files(cluster)
    with held_in_scan(90) as pause:
        costly = "levenshtein(repeat(id::VARCHAR, 30), repeat(lane, 30)) >= 0"
        live = cluster.api.submit(PLAIN_SQL.format(f"WHERE {costly} {pause}"))
        cluster.add_sampled_table("t", small)
        wanted = set(sample_files(cluster))
        # The second of these is collected in a later pass than any that the builds were due for.
        for _ in range(2):
            final(cluster.api.run("SELECT 1"))
            wait_until(
                lambda: [job["job"] for job in cluster.api.json("GET", "/v1/jobs")] == [live], "old jobs are gone"
            )
        assert stored_samples(cluster) == {*files, *wanted}
        cluster.api.cancel(live)
    wait_until(lambda: stored_samples(cluster) == wanted, "the replaced sample is gone")
    assert_sample_is_sound(cluster, small)
