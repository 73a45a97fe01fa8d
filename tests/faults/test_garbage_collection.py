"""Garbage collection deletes old jobs and what only they referenced, and spares what live jobs or the catalog need."""

import os
import signal
from base64 import b64encode
from collections.abc import Iterator
from pathlib import Path

import pytest

from support import data, endless
from support.api import Api, RefusedError
from support.cluster import STORES, Cluster, running_cluster
from support.events import final
from support.oracle import Oracle
from support.processes import freeze, kill, wait_until
from support.promises import assert_promises_kept
from support.streams import sending
from support.windows import LATENESS_S, Follower, new_stream


@pytest.fixture(params=STORES)
def own_cluster(request, firstlight, tmp_path) -> Iterator[Cluster]:
    options = {"nodes": 2, "threads": 1, "retention": "4s", "allow_output": tmp_path / "allowed"}
    # Results go to the shared store, so that there are some to collect.
    with running_cluster(firstlight, tmp_path, request.param, inline_results="0B", **options) as cluster:
        yield cluster


def stored(cluster: Cluster, kind: str) -> set[str]:
    folder = cluster.store_folder / kind
    return set(os.listdir(folder)) if folder.exists() else set()


def test_old_jobs_are_deleted_and_a_live_one_keeps_its_replaced_table(own_cluster, endless_tables, tmp_path):
    cluster, (collector, other) = own_cluster, own_cluster.nodes
    cluster.add_tables(endless_tables)
    live, (pinned,) = other.api.submit(endless.SQL, receipt=True), stored(cluster, "indexes")
    cluster.add_tables(
        {"endless": data.write_parquet_folder(tmp_path / "new", data.select("SELECT 7 AS x"), block_rows=10)}
    )
    wanted = stored(cluster, "indexes")

    (text := tmp_path / "text").write_text("a\nb\n")
    (script := tmp_path / "map.sh").write_text("echo hello >&2; cat")
    output = tmp_path / "allowed" / "out"
    cluster.run("mapreduce", input=text, file=script, mapper="sh map.sh", reducer="cat", output=output)
    old = other.api.submit("SELECT x FROM endless", idempotency_key="once")
    final(list(other.api.watch(old)))

    # Another node takes over the collector's work, and the first then resumes from where it froze.
    freeze(collector.pid)
    try:
        wait_until(lambda: not stored(cluster, "results"), "the results are gone")
    finally:
        os.kill(collector.pid, signal.SIGCONT)
    wait_until(
        lambda: stored(cluster, "indexes") == wanted and not stored(cluster, "files"), "what they pinned is gone"
    )
    assert not stored(cluster, "logs")
    assert [job["job"] for job in other.api.json("GET", "/v1/jobs")] == [live]
    assert (output / "_SUCCESS").exists()
    with pytest.raises(RefusedError, match="collected"):
        list(other.api.watch(old))
    with pytest.raises(RefusedError, match="new key"):
        other.api.submit("SELECT x FROM endless", idempotency_key="once")

    # Nodes that have cached nothing find all that the live job needs.
    cluster.down()
    cluster.up()
    watcher = cluster.api.watch(live)
    events = [next(watcher), endless.next_estimate(watcher)]
    cluster.api.cancel(live)
    assert_promises_kept(events + list(watcher), endless.QUICK_SQL, Oracle(endless_tables, threads=2))
    wait_until(lambda: stored(cluster, "indexes") == wanted - {pinned}, "its index is gone too")
    assert final(cluster.sql("SELECT x FROM endless"))["rows"] == [{"x": 7}]


def test_an_ended_querys_windows_stay_while_a_live_job_reads_them(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, "embedded", nodes=1, threads=1, retention="4s") as cluster:
        api, stream = cluster.api, new_stream(cluster)
        windows = f"TUMBLE({stream}, scan_time, INTERVAL '1 second')"
        old = [api.submit(f"SELECT depot FROM {windows} GROUP BY depot", name=name) for name in ("first", "second")]
        known = f"depot IN (SELECT depot FROM first) AND depot IN (SELECT depot FROM windows_{old[1]})"
        with sending(cluster, stream, LATENESS_S):
            for table in ("first", "second"):
                sql = f"SELECT depot FROM {table}"
                wait_until(lambda sql=sql: final(cluster.sql(sql))["rows"], f"{table} has a window")
        for job in old:
            api.cancel(job)
        live = api.submit(f"SELECT count(*) AS n FROM {windows} WHERE {known}")

        def listed() -> set[str]:
            return {job["job"] for job in api.json("GET", "/v1/jobs")}

        # The second of these is collected in a later pass than any that the old ones were due for.
        for _ in range(2):
            later = api.submit("SELECT depot FROM " + stream)
            final(list(api.watch(later)))
            wait_until(lambda later=later: later not in listed(), "a job that ended later is collected")
        assert listed() == {live, *old}

        cluster.down()
        cluster.up()
        follower = Follower(cluster, live)
        with sending(cluster, stream, LATENESS_S):
            seen = len(follower.lines)
            wait_until(lambda: len(follower.lines) > seen + 2 or follower.ending, "it publishes more")
        assert follower.ending is None
        cluster.api.cancel(live)
        wait_until(lambda: not stored(cluster, "windows"), "nothing keeps the windows")


def test_a_submit_that_fails_after_making_its_hidden_folder_leaks_nothing(firstlight, tmp_path):
    allowed = tmp_path / "allowed"
    with running_cluster(firstlight, tmp_path, nodes=2, threads=1, retention="1s", allow_output=allowed) as cluster:
        # With a file where their folder belongs, no plan can be stored.
        blocking_file: Path = cluster.folder / "shared" / "metadata" / "keys" / "plans%2F"
        blocking_file.touch()
        with pytest.raises(RefusedError):
            cluster.api.submit("SELECT 1", output=str(allowed / "out"))
        assert len(os.listdir(allowed)) == 1
        kill(cluster.nodes[0].pid)
        blocking_file.unlink()
        wait_until(lambda: not os.listdir(allowed), "the hidden folder is gone")


def test_etcds_history_is_compacted(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, "etcd", nodes=1, threads=1, retention="1s") as cluster:
        etcd, request = Api(cluster.options["etcd"], None), {"key": b64encode(b"any").decode()}
        final(cluster.sql("SELECT 1"))
        revision = int(etcd.json("POST", "/v3/kv/range", request)["header"]["revision"])

        def is_forgotten() -> bool:
            try:
                etcd.json("POST", "/v3/kv/range", request | {"revision": revision - 1})
            except RefusedError as refusal:
                return "compacted" in refusal.body
            return False

        wait_until(is_forgotten, "that revision is compacted")
        final(cluster.sql("SELECT 1"))
