"""A continuous query keeps the rows that it joined to at its submit, whatever becomes of their files."""

import time
from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firstlight
from support.binary import Firstlight
from support.cluster import running_cluster
from support.live_stream import (
    SECONDS,
    events,
    eventually,
    record,
    restart_every_node,
    send,
    send_live,
    starting_after,
    state,
    stream,
    windows,
)
from support.processes import kill
from support.streams import rows


def write_factor(path: Path, factor: int) -> None:
    pq.write_table(pa.table({"code": ["1"], "factor": [factor]}), path)


def start_join(cluster, path: Path) -> str:
    """A query named `q` that joins to one small file, once it has published three windows."""
    write_factor(path, 1)
    cluster.add_table("factors", path)
    job = cluster.api.submit(f"SELECT avg(factor) AS factor FROM {SECONDS} JOIN factors USING (code)", name="q")
    send_live(cluster, 3)
    assert eventually(lambda: len(windows(cluster, job)) >= 3)
    return job


@pytest.mark.parametrize("then", ["control", "file_replaced", "file_deleted", "stream_dropped"])
def test_published_windows_can_be_read_whatever_becomes_of_the_inputs(tmp_path, then):
    """A cancelled query's windows are kept for a day. They must be served, as events and as a table, after the file
    that it joined to is replaced or deleted, and after its stream is dropped."""
    with stream(tmp_path, lateness="1s") as cluster:
        job = start_join(cluster, path := tmp_path / "factors.parquet")
        cluster.api.cancel(job)
        published = windows(cluster, job)
        if then == "file_replaced":
            write_factor(path, 2)
            cluster.add_table("factors", path)
        elif then == "file_deleted":
            cluster.run("table", "drop", "factors")
            path.unlink()
        elif then == "stream_dropped":
            cluster.run("stream", "drop", "s")
        restart_every_node(cluster)
        again = events(cluster, job, 10)
        assert [it for it in again if it["type"] == "window"] == published, again[-1]
        assert rows(cluster, "SELECT count(*) AS n FROM q") == [{"n": len(published)}]


@pytest.mark.parametrize(
    ("change", "restarted"),
    [("control", "all"), ("added_again", "one"), ("added_again", "all"), ("overwritten", "all"), ("chmod", "all")],
)
def test_a_join_outlives_a_restart_after_its_table_has_changed(tmp_path, change, restarted):
    """A joined table is pinned as it was at the submit. When its file is refreshed, or only has its mode changed, and a
    node then restarts, the query must go on with the pinned values."""
    with stream(tmp_path, lateness="1s") as cluster:
        job = start_join(cluster, path := tmp_path / "factors.parquet")
        if change == "chmod":
            path.chmod(0o600)
        elif change != "control":
            write_factor(path, 2)
        if change == "added_again":
            cluster.add_table("factors", path)
        for node in cluster.nodes[-1:] if restarted == "one" else cluster.nodes:
            kill(node.pid)
        cluster.up()
        send_live(cluster, 15 if restarted == "one" else 3)  # Reducers spread out again after ten seconds.
        last = time.time()
        send_live(cluster, 2)
        eventually(lambda: state(cluster, job)[0] != "running" or starting_after(windows(cluster, job), last))
        assert state(cluster, job) == ("running", None)
        assert starting_after(found := windows(cluster, job), last)
        assert {it["rows"][0]["factor"] for it in found} == {1}


@pytest.mark.parametrize("is_replaced", [pytest.param(True, id="replaced"), pytest.param(False, id="control")])
def test_a_continuous_query_outlives_a_restart_after_its_joined_table_was_refreshed(tmp_path, is_replaced):
    """A joined table is pinned as it was at the submit, and a continuous job outlives a restart of every node. Both
    must hold together, after the table's file has been replaced and added again."""
    (depots := tmp_path / "depots").mkdir()
    (depots / "a.csv").write_text("depot,region\nA,north\n")
    with running_cluster(Firstlight(), tmp_path, nodes=2, threads=1, memory="512MiB") as cluster:
        db = firstlight.connect(cluster.folder, cluster.firstlight.variables["FIRSTLIGHT_TOKEN"])
        db.add_table("depots", depots, sample="off")
        db.create_stream("scans", "at TIMESTAMP, depot VARCHAR", time="at", lateness="1s")
        sql = """SELECT region, count(*) AS n FROM TUMBLE(scans, at, INTERVAL '1 second')
                 JOIN depots USING (depot) GROUP BY region"""
        windows = db.sql(sql, name="regions", since="start").windows()

        def next_rows() -> list[dict]:
            db.send("scans", [{"at": datetime.now(UTC), "depot": "A"}])
            return next(window.rows for window, _ in zip(windows, range(60), strict=False) if window.rows)

        assert next_rows() == [{"region": "north", "n": 1}]
        if is_replaced:
            (depots / "a.csv").write_text("depot,region\nA,north\nB,south\n")
            db.add_table("depots", depots, sample="off")
        assert next_rows() == [{"region": "north", "n": 1}]
        cluster.down()
        cluster.up()
        assert next_rows() == [{"region": "north", "n": 1}]


def test_a_table_may_be_deleted_as_soon_as_the_submit_is_answered_and_its_copy_goes_with_the_job(tmp_path):
    with stream(tmp_path, lateness="1s", cluster_options={"retention": "2s"}) as cluster:
        write_factor(path := tmp_path / "factors.parquet", 7)
        cluster.add_table("factors", path, sample=None)
        sql = f"SELECT max(factor) AS f FROM {SECONDS} JOIN factors USING (code)"
        sql += " WHERE code IN (SELECT code FROM factors WHERE factor > 1)"
        job = cluster.api.submit(sql)
        path.unlink()
        cluster.run("table", "drop", "factors")
        later = cluster.api.run("SELECT 1")[-1]["job"]
        assert eventually(lambda: later not in cluster.api.text("GET", "/v1/jobs"), 60)
        restart_every_node(cluster)
        send(cluster, record(time.time() + 3))
        assert [it["rows"] for it in eventually(lambda: windows(cluster, job), 60)] == [[{"f": 7}]]

        cluster.api.cancel(job)
        assert eventually(lambda: not list(cluster.store_folder.glob("joined/*")), 60)
