"""A window that cannot be computed is published with its error, and neither that nor another job ends its query."""

import json
import os
import time
from datetime import UTC, datetime
from itertools import islice

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firstlight
from support.binary import Firstlight
from support.bugs import known_bug
from support.cluster import running_cluster
from support.live_stream import (
    SCHEMA,
    SECONDS,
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
from support.processes import peak_memory_bytes, wait_until
from support.streams import rows, wait_for_records


@pytest.mark.parametrize(
    ("code", "ahead"), [("1", 0), ("n/a", 0), ("n/a", 50)], ids=["control", "now", "in_a_later_window"]
)
def test_one_value_that_cannot_be_cast_does_not_end_a_query(tmp_path, code, ahead):
    """One sender writes "n/a" once where the query expects a number. That may cost its own window, but the windows
    before and after it must be published."""
    with stream(tmp_path, lateness="1s") as cluster:
        job = cluster.api.submit(f"SELECT sum(CAST(code AS INT)) AS total FROM {SECONDS}")
        send_live(cluster, 2)
        send(cluster, record((moment := time.time()) + ahead, code=code))
        send_live(cluster, 3)
        eventually(lambda: state(cluster, job)[0] != "running" or starting_after(windows(cluster, job), moment))
        assert starting_after(windows(cluster, job), moment), state(cluster, job)
        assert state(cluster, job)[0] == "running"
        failed = [it for it in windows(cluster, job) if it.get("error")]
        assert len(failed) == (code == "n/a" and not ahead), failed
        assert not any(it.get("rows") for it in failed), failed


@pytest.mark.parametrize("code", ["1", "n/a"], ids=["control", "bad_value"])
def test_one_bad_value_does_not_get_the_published_windows_deleted(tmp_path, code):
    """Nobody has cancelled this query, so the windows that it has published must still be there after `--retention`."""
    with stream(tmp_path, lateness="1s", cluster_options={"retention": "3s"}) as cluster:
        job = cluster.api.submit(f"SELECT sum(CAST(code AS INT)) AS total FROM {SECONDS}", name="q")
        send_live(cluster, 3)
        assert eventually(lambda: len(windows(cluster, job)) >= 3)
        published = windows(cluster, job)
        send(cluster, record(time.time(), code=code))
        time.sleep(15)
        assert windows(cluster, job)[: len(published)] == published


LONG_AGO_S = 1_700_000_000


def send_seconds(cluster, *codes: str) -> None:
    """One record in each of some seconds, long ago, and then three that close their windows. One could be misdated."""
    send(cluster, *(record(LONG_AGO_S + second, second, code) for second, code in enumerate(codes)))
    send(cluster, *[record(LONG_AGO_S + 100)] * 3)


def first_windows(cluster, job: str, count: int) -> list[dict]:
    return list(islice((it for it in cluster.api.watch(job) if it["type"] == "window"), count))


HOPS = "HOP(s, ts, INTERVAL '1 second', INTERVAL '2 seconds')"
FAILURES = {
    "mapping": (f"SELECT id, sum(code::INT), max(code), median(id) FROM {SECONDS} GROUP BY id", "x", [0, 1, 0]),
    "mapping_rows": (f"SELECT code::INT AS n, [id] AS ids FROM {SECONDS}", "x", [0, 1, 0]),
    "reducing": (f"SELECT id FROM {SECONDS} GROUP BY id HAVING max(code)::INT > 0", "x", [0, 1, 0]),
    "finishing": (f"SELECT max(max(code)) OVER ()::INT AS n FROM {SECONDS} GROUP BY id", "x", [0, 1, 0]),
    "hopping": (f"SELECT count(DISTINCT code::INT) AS n FROM {HOPS} GROUP BY window_start", "x", [0, 1, 1, 0]),
    "long_value": (f"SELECT sum(code::INT) AS n FROM {SECONDS}", "x" * 500_000, [0, 1, 0]),
}


def test_a_failure_at_any_step_is_the_result_of_just_the_windows_that_hold_its_record(tmp_path):
    with stream(tmp_path, lateness="1s", partitions=1) as cluster:
        for case, (sql, bad, failed) in FAILURES.items():
            cluster.run("stream", "drop", "s")
            cluster.run("stream", "create", "s", schema=SCHEMA, time="ts", lateness="1s", partitions=1)
            send_seconds(cluster, "1", bad, "3")
            found = first_windows(cluster, cluster.api.submit(sql, since="start", reducers=3), len(failed))
            assert [("error" in it, "rows" not in it) for it in found] == [(it, it) for it in failed], (case, found)
            assert all("Cannot cast" in it["error"] and len(it["error"]) < 3000 for it in found if "error" in it)


@pytest.mark.parametrize("role", ["mapper", "reducer"])
def test_a_program_that_fails_on_one_windows_records_goes_on(tmp_path, role):
    with stream(tmp_path, lateness="1s", partitions=1) as cluster:
        step = {"mapper": "cat", "reducer": "cat"} | {role: "awk '/poison/ {exit 3} {print}'"}
        program = {"input": {"windows": {"stream": "s", "size": "1s"}}, "code": {"commands": {"steps": [step]}}}
        send_seconds(cluster, "1", "poison", "3")
        job = cluster.api.json("POST", "/v1/jobs", {"program": program, "since": "start"})["job"]
        before, failed, after = first_windows(cluster, job, 3)
        assert (before["row_count"], after["row_count"]) == (1, 1)
        assert f"the {role}" in failed["error"]


@pytest.mark.parametrize("role", ["mapper", "reducer"])
@pytest.mark.parametrize("sound_before", [1, 0], ids=["later", "at_the_start"])
def test_an_outage_of_what_a_program_calls_only_delays_its_windows(tmp_path, role, sound_before):
    """The command needs a service for each record. A record that it cannot take still fails its window afterwards."""
    down, calls = tmp_path / "down", tmp_path / "calls"
    command = f"""awk '/poison/ || system("test ! -e {down}") {{print "x" >> "{calls}"; exit 3}} {{print}}'"""
    with stream(tmp_path / "cluster", lateness="1s", partitions=1, idle="1s", cluster_options={"nodes": 1}) as cluster:
        step = {"mapper": "cat", "reducer": "cat"} | {role: command}
        program = {"input": {"windows": {"stream": "s", "size": "1s"}}, "code": {"commands": {"steps": [step]}}}
        job = cluster.api.json("POST", "/v1/jobs", {"program": program, "since": "start"})["job"]
        if sound_before:
            send(cluster, record(time.time()))
            first_windows(cluster, job, 1)
        down.touch()
        if sound_before:
            soon = time.time() + 5
            send(cluster, *(record(soon + second, second, code) for second, code in enumerate(["1", "poison", "3"])))
        else:
            send_seconds(cluster, "1", "poison", "3")
        assert eventually(lambda: calls.exists() and len(calls.read_text().split()) >= 5, 60)
        time.sleep(12 * sound_before)
        down.unlink()
        found = first_windows(cluster, job, sound_before + 3)[sound_before:]
        assert [(it["row_count"], "error" in it) for it in found] == [(1, False), (0, True), (1, False)], found


@pytest.mark.parametrize("case", ["restarted", "large_inputs"])
def test_a_long_outage_only_delays_the_windows_of_a_program_that_has_ever_succeeded(tmp_path, case):
    down, calls = tmp_path / "down", tmp_path / "calls"
    with stream(tmp_path / "cluster", lateness="1s", partitions=1, idle="1s", cluster_options={"nodes": 1}) as cluster:
        step = {"mapper": f"if test -e {down}; then touch {calls}; exit 3; fi; cut -c 1-9", "reducer": "uniq"}
        program = {"input": {"windows": {"stream": "s", "size": "1s"}}, "code": {"commands": {"steps": [step]}}}
        job = cluster.api.json("POST", "/v1/jobs", {"program": program, "since": "start"})["job"]
        send(cluster, *[record(time.time(), code="x" * 100_000)] * (60 if case == "large_inputs" else 1))
        first_windows(cluster, job, 1)
        down.touch()
        if case == "restarted":
            restart_every_node(cluster)
        send(cluster, record(time.time() + 5))
        wait_until(calls.exists, "the mapper has failed")
        time.sleep(15)
        down.unlink()
        found = first_windows(cluster, job, 2)
        assert [(it["row_count"], "error" in it) for it in found] == [(1, False)] * 2, found


def test_a_service_that_fails_only_some_calls_only_delays_a_window(tmp_path):
    """The service fails the new record four times. Of the calls for the old one between those, it fails the first."""
    (calls := tmp_path / "calls").mkdir()
    mapper = f"""cat > input; if grep -q new input; then
        for n in 1 2 3 4; do mkdir {calls}/new$n && exit 3; done
    elif test -e {calls}/new1; then mkdir {calls}/old && exit 3; fi; cat input"""
    with stream(tmp_path / "cluster", lateness="1s", partitions=1, idle="1s", cluster_options={"nodes": 1}) as cluster:
        step = {"mapper": mapper, "reducer": "cat"}
        program = {"input": {"windows": {"stream": "s", "size": "1s"}}, "code": {"commands": {"steps": [step]}}}
        job = cluster.api.json("POST", "/v1/jobs", {"program": program, "since": "start"})["job"]
        send(cluster, record(LONG_AGO_S))
        first_windows(cluster, job, 1)
        send(cluster, record(time.time() + 5, code="new"))
        assert "error" not in first_windows(cluster, job, 2)[1]


@known_bug("windows-program-outage-before-first-success", raises=AssertionError, match="'error' not in")
def test_a_long_outage_only_delays_the_windows_of_a_program_that_has_yet_to_succeed_on_its_node(tmp_path):
    (down := tmp_path / "down").touch()
    with stream(tmp_path / "cluster", lateness="1s", partitions=1, cluster_options={"nodes": 1}) as cluster:
        step = {"mapper": f"test ! -e {down} && cat", "reducer": "cat"}
        program = {"input": {"windows": {"stream": "s", "size": "1s"}}, "code": {"commands": {"steps": [step]}}}
        send_seconds(cluster, "1")
        job = cluster.api.json("POST", "/v1/jobs", {"program": program, "since": "start"})["job"]
        eventually(lambda: cluster.api.json("GET", f"/v1/jobs/{job}")["windows"], 90)
        down.unlink()
        assert "error" not in first_windows(cluster, job, 1)[0]


def test_a_window_that_is_too_large_for_a_node_fails_alone(tmp_path):
    with stream(tmp_path, lateness="1s", cluster_options={"nodes": 1, "memory": "256MiB"}, partitions=1) as cluster:
        send_seconds(cluster, "1", "28000000", "1")
        sql = f"SELECT max(length(repeat(code, code::INT))) AS n FROM {SECONDS}"
        before, failed, after = first_windows(cluster, cluster.api.submit(sql, since="start"), 3)
        assert before["rows"] == after["rows"] == [{"n": 1}]
        assert "out of memory" in failed["error"]


@known_bug("windows-large-group-ends-a-query", raises=AssertionError, match="values take over")
def test_a_group_that_outgrows_a_merge_fails_only_its_window(tmp_path):
    """A node of 256 MiB gives one group 13 MiB. Each batch is a chunk of its own, so the two must be merged."""
    small = {"nodes": 1, "memory": "256MiB"}
    with stream(tmp_path, lateness="1s", cluster_options=small, partitions=1, idle="1h") as cluster:
        job = cluster.api.submit(f"SELECT length(max(code)) AS n FROM {SECONDS}", since="start")
        send(cluster, record(LONG_AGO_S))
        for total in (2, 3):
            send(cluster, record(LONG_AGO_S + 1, code="x" * 15_000_000))
            wait_for_records(cluster, "s", total)
        for second in (2, 100, 100, 100):
            send(cluster, record(LONG_AGO_S + second))
        eventually(lambda: state(cluster, job)[0] != "running" or len(windows(cluster, job)) >= 3)
        assert len(windows(cluster, job)) >= 3, state(cluster, job)


@pytest.mark.measured
def test_records_with_huge_keys_do_not_end_a_query(tmp_path):
    with stream(tmp_path, cluster_options={"nodes": 1, "memory": "256MiB"}) as cluster:
        job = cluster.api.submit(f"SELECT code, count(*) AS n FROM {SECONDS} GROUP BY code")
        send_live(cluster, 1)
        for _ in range(5):
            send(cluster, record(time.time(), code=os.urandom(7_500_000).hex()))
        send_live(cluster, 8)
        assert state(cluster, job) == ("running", None)


def test_no_client_shows_a_failed_window_as_an_empty_one(tmp_path):
    with stream(tmp_path, lateness="1s", partitions=1) as cluster:
        send_seconds(cluster, "1", "n/a", "3")
        job = cluster.api.submit(f"SELECT sum(code::INT) AS total FROM {SECONDS}", name="q", since="start")
        sound = cluster.api.submit(f"SELECT count(*) AS n FROM {SECONDS}", name="sound", since="start")
        error = first_windows(cluster, job, 3)[1]["error"]
        first_windows(cluster, sound, 3)
        cluster.api.cancel(job)

        assert f"FAILED\n{error}" in cluster.run("watch", "q", format="table")
        as_csv = cluster.firstlight.attempt("watch", "q", format="csv", cluster=cluster.urls)
        assert "window 2" in as_csv.stderr
        assert error in as_csv.stderr

        db = firstlight.connect(cluster.folder, cluster.api.token)
        before, failed, _ = islice(db.watch("q").windows(), 3)
        assert (before.error, failed.error) == (None, error)
        assert error in repr(failed)
        for read in (lambda: failed.rows, lambda: failed.pairs, failed.to_arrow, failed.to_pandas):
            with pytest.raises(firstlight.FirstlightError, match="could not be computed"):
                read()

        in_table = rows(cluster, "SELECT * FROM q WHERE window_seq <= 3 ORDER BY window_seq")
        assert [(it["total"], it["window_error"]) for it in in_table] == [(1, None), (None, error), (3, None)]
        with psycopg.connect(cluster.nodes[0].postgres, user="admin", password=cluster.api.token) as postgres:
            assert postgres.execute("SELECT * FROM q WHERE window_seq = 2").fetchone()[-1] == error
        assert "window_error" not in rows(cluster, "FROM sound")[0]
        assert rows(cluster, "SELECT count(window_error) AS n FROM sound") == [{"n": 0}]


@pytest.mark.measured
@pytest.mark.parametrize("has_rival", [False, True], ids=["control", "beside_a_large_group_by"])
def test_a_continuous_query_outlives_another_users_large_job(tmp_path, has_rival):
    """The continuous query fits, and publishes windows. Another job then fills the node's memory."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=2, memory="512MiB", disk="1GiB") as cluster:
        api = cluster.api
        names = [f"customer number {number:040}" for number in range(1_000_000)]
        pq.write_table(
            pa.table({"k": range(len(names)), "name": names}), tmp_path / "c.parquet", row_group_size=100_000
        )
        cluster.add_table("customers", tmp_path / "c.parquet")
        pq.write_table(pa.table({"id": range(2_000_000)}), tmp_path / "scans.parquet", row_group_size=50_000)
        cluster.add_table("scans", tmp_path / "scans.parquet")
        api.json(
            "PUT", "/v1/streams/s", {"schema": "t TIMESTAMP, k BIGINT", "time": "t", "lateness": "1s", "partitions": 1}
        )
        tumble = "TUMBLE(s, t, INTERVAL '1 second')"
        continuous = api.submit(f"SELECT count(*), max(name) FROM {tumble} w JOIN customers c ON w.k = c.k")

        def send_and_look() -> dict:
            api.json("POST", "/v1/streams/s/records", json.dumps({"t": datetime.now(UTC).isoformat(), "k": 1}).encode())
            return api.json("GET", f"/v1/jobs/{continuous}")

        assert eventually(lambda: (send_and_look()["windows"] or 0) >= 3, 40), "it does not even run alone"
        if has_rival:
            eight = "(VALUES (1), (2), (3), (4), (5), (6), (7), (8)) v(x)"
            groups = f"SELECT md5(id::VARCHAR || '/' || x::VARCHAR) FROM scans, {eight} GROUP BY 1 HAVING count(*) > 1"
            api.submit(f"SELECT count(*) FROM ({groups})")
        eventually(lambda: send_and_look()["state"] != "running", 30 if has_rival else 10)
        progress = send_and_look()
        assert progress["state"] == "running", progress["error"]
        assert eventually(lambda: send_and_look()["windows"] > progress["windows"], 60), "no more windows come"
        assert not [it for it in windows(cluster, continuous) if "error" in it]
        assert peak_memory_bytes(cluster.nodes[0].pid) <= 1 << 30
