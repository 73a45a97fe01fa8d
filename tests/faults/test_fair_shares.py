"""One user gets a share, and no more, of a node's planning, jobs, replies and stores.

A case called "control" takes the same steps without the trigger.
"""

import os
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from http.client import HTTPException

import psycopg
import pytest

from support import data, endless
from support.api import RefusedError
from support.guarded import (
    Postgres,
    cases,
    ending,
    folder_mib,
    guarded,
    happens,
    request_unread,
    resident_mib,
)

pytestmark = pytest.mark.measured


@cases(control=20, many=700)
def test_readers_that_stall_stay_within_memory(tmp_path, case):
    """Each client that asks for a large answer and does not read it holds megabytes of the node's memory, without
    end. One user may have 4,096 of them."""
    with guarded(tmp_path) as cluster, ExitStack() as readers:
        cluster.add_scans(1_000_000)
        ana = cluster.user("ana")
        job = ana.submit("SELECT id, depot, repeat(depot, 5) AS d FROM scans")
        assert happens(lambda: ana.json("GET", f"/v1/jobs/{job}")["state"] == "finished", 60)
        with suppress(OSError):
            for _ in range(case):
                readers.enter_context(request_unread(ana, "GET", f"/v1/jobs/{job}/events"))
                time.sleep(0.03)
        cluster.assert_unharmed()


@cases(control=10, many=150)
def test_senders_that_stall_stay_within_memory(tmp_path, case):
    """A batch of 200 KB of bad lines has a reply of 8 MB, which the node holds for as long as it is not read."""
    with guarded(tmp_path) as cluster, ExitStack() as senders:
        cluster.add_stream("d VARCHAR")
        scanner = cluster.user("scanner", "ingest")
        with suppress(OSError):
            for _ in range(case):
                sender = request_unread(scanner, "POST", "/v1/streams/s/records", b"x\n" * 100_000)
                senders.enter_context(sender).recv(1, socket.MSG_PEEK)
        cluster.assert_unharmed()


@cases(control=1, through_every_node=6)
def test_one_user_cannot_take_every_place_for_a_job(tmp_path, case):
    """A user's half of `--max-jobs` is counted over only the jobs that this node takes part in."""
    with guarded(tmp_path, nodes=6, threads=1, memory="256MiB", node_options=("--max-jobs", "8")) as cluster:
        cluster.add_scans(1_000_000)
        ana, bob = cluster.user("ana"), cluster.user("bob")
        slow = "SELECT sum(levenshtein(repeat(depot, 30), repeat(id::VARCHAR, 30))) FROM scans"
        for number in range(18):
            with suppress(RefusedError):
                replace(ana, url=cluster.nodes[number % case].api.url).submit(slow, maps=1, reducers=1)
            time.sleep(0.4)
        assert [ending(replace(bob, url=node.api.url), "SELECT 1") for node in cluster.nodes] == ["final"] * 6


@cases(control=1, many=200)
def test_one_users_submits_do_not_keep_out_anothers(tmp_path, case):
    """Submits are planned first come, first served, so one user's slow ones take all 128 places."""

    def either(factor):
        return " OR ".join(f"id * {factor} = {value}" for value in range(20))

    slow = "SELECT count(*) FROM scans WHERE " + " AND ".join(f"({either(factor)})" for factor in range(200))
    with guarded(tmp_path) as cluster, ExitStack() as submits:
        cluster.add_scans()
        ana, bob = cluster.user("ana"), cluster.user("bob")
        for _ in range(case):
            submits.enter_context(request_unread(ana, "POST", "/v1/jobs", {"sql": slow}))
        time.sleep(2)
        assert ending(bob, "SELECT 1", 20) == "final"


@pytest.mark.parametrize("connections", [16, 1], ids=["16 connections", "control"])
def test_one_users_planning_does_not_stop_all_mapping(tmp_path, endless_tables, connections):
    """One analyst keeps having quick queries explained. Another's job must still get estimates."""
    rows = "SELECT i AS id, 'lane' || i % 4 AS lane, i % 10 AS kg FROM range(40000) AS r(i)"
    with guarded(tmp_path, threads=1, memory="1GiB") as cluster:
        cluster.add_table("endless", endless_tables["endless"].path)
        cluster.add_table("blocks", data.write_parquet_folder(tmp_path / "blocks", data.select(rows), 1500, 2).path)
        other, is_over = cluster.user("other"), threading.Event()

        def explain() -> None:
            while not is_over.is_set():
                with suppress(RefusedError):
                    other.json(
                        "POST", "/v1/explain", {"sql": endless.SQL.replace("endless", "blocks").replace("60", "20")}
                    )

        threads = [threading.Thread(target=explain) for _ in range(connections)]
        try:
            for thread in threads:
                thread.start()
            time.sleep(1)
            analyst, answered = cluster.user("analyst"), threading.Event()

            def follow() -> None:
                with suppress(OSError, HTTPException):
                    endless.next_estimate(analyst.watch(analyst.submit(endless.SQL)))
                    answered.set()

            threading.Thread(target=follow, daemon=True).start()
            has_answer = answered.wait(20)
            chunks = cluster.api.metrics()["firstlight_chunks_mapped_total"]
        finally:
            is_over.set()
            for thread in threads:
                thread.join()
        assert has_answer, f"no estimate in 20 s, while {chunks:.0f} chunks were mapped"


@cases(control=20, most_allowed=2000)
def test_a_job_with_many_reducers_does_not_freeze_its_node(tmp_path, case):
    """Two allowed options on a join of 20,000 rows keep the node from answering anybody."""
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        ana, bob = cluster.user("ana"), cluster.user("bob")
        sql = "SELECT count(*) FROM scans a JOIN scans b ON a.id = b.id JOIN scans c ON c.id = b.id"
        with suppress(RefusedError):
            ana.submit(sql, reducers=case, small_rows=0)
        for _ in range(15):
            assert ending(bob, "SELECT 1", 10) == "final"
            time.sleep(1)
        assert not cluster.killed


@cases(control=10, long_comments=500_000)
def test_one_users_queries_do_not_fill_etcd(tmp_path, monkeypatch, case):
    """Each job's text is kept in etcd twice, for a day, and no limit counts it. Here etcd has an eighth of its usual
    quota, to keep the test short."""
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(256 << 20))
    with guarded(tmp_path, etcd=True) as cluster:
        ana, bob = cluster.user("ana"), cluster.user("bob")
        with suppress(RefusedError):
            for number in range(300):
                ana.submit(f"SELECT {number} -- {os.urandom(case // 2).hex()}")
        assert ending(bob, "SELECT 1") == "final"
        assert bob.json("GET", "/v1/jobs")


@pytest.mark.parametrize("text_bytes", [500_000, 500], ids=["500 KB", "control"])
def test_jobs_can_be_listed_after_many_long_queries(tmp_path, text_bytes):
    """One analyst's 400 long queries must not stop everybody's listing of jobs. Garbage collection needs it too."""
    with guarded(tmp_path, etcd=True, threads=1, memory="2GiB") as cluster:
        analyst = cluster.user("analyst")
        for number in range(400):
            with suppress(RefusedError):
                analyst.run(f"SELECT {number} /* {'x' * text_bytes} */")
        time.sleep(2)
        assert cluster.api.json("GET", "/v1/jobs")


@cases(every_row="SELECT * FROM scans", wide_rows="SELECT shipment_id, repeat(depot, 200) AS r FROM scans")
def test_an_abandoned_select_does_not_fill_the_shared_store(tmp_path, case):
    """A large answer goes to the shared store twice, as spills and as the result, whether or not anybody is reading.
    Its rows are limited, but not its bytes."""
    with guarded(tmp_path) as cluster:
        cluster.firstlight.run("generate", rows=2_000_000, out=tmp_path / "data", seed=1)
        cluster.add_table("scans", tmp_path / "data" / "scans")
        ana, allowed_mib, sizes = cluster.user("ana"), 8 * folder_mib(tmp_path / "data" / "scans"), []

        def is_over(job: str) -> bool:
            sizes.append(folder_mib(cluster.store_folder))
            return sizes[-1] > 4 * allowed_mib or ana.json("GET", f"/v1/jobs/{job}")["state"] != "running"

        with suppress(RefusedError):
            job = ana.submit(case)
            happens(lambda: is_over(job), 60)
        assert max(sizes, default=0) <= allowed_mib, "the store held over eight times the table"


def test_more_jobs_than_one_page_of_etcd_holds_are_all_listed(tmp_path):
    with guarded(tmp_path, etcd=True) as cluster, ThreadPoolExecutor(8) as pool:
        jobs = set(pool.map(lambda number: cluster.api.run(f"SELECT {number}")[-1]["job"], range(2200)))
        assert sorted(job["job"] for job in cluster.api.json("GET", "/v1/jobs")) == sorted(jobs)


def test_a_long_text_and_a_large_answer_are_kept_as_long_as_their_jobs(tmp_path, endless_tables):
    comment = f"-- {'x' * 20_000}"
    with guarded(tmp_path, retention="6s") as cluster:
        cluster.add_scans(200_000)
        cluster.add_tables(endless_tables)
        running = cluster.api.submit(f"{endless.SQL} {comment}")
        assert len(cluster.api.run(f"SELECT * FROM scans {comment}")[-1]["rows"]) == 200_000

        def stored(prefix: str) -> int:
            return sum(len(names) for _, _, names in os.walk(cluster.store_folder / prefix))

        assert (stored("queries"), stored("rows")) == (2, 1)
        assert happens(lambda: (stored("queries"), stored("rows")) == (1, 0), 60)
        assert cluster.api.json("GET", f"/v1/jobs/{running}")["sql"].endswith(comment)


def test_another_users_state_is_spilled_before_a_query_fails(tmp_path):
    """Bob's query needs most of the node for a moment, and fits when it is alone."""
    large = "SELECT length(repeat(depot, 42000000)) AS n FROM scans WHERE id = 1"
    eight = "(VALUES (1), (2), (3), (4), (5), (6), (7), (8)) v(x)"
    groups = f"SELECT md5(id::VARCHAR || '/' || x::VARCHAR) FROM scans, {eight} GROUP BY 1 HAVING count(*) > 1"
    with guarded(tmp_path, memory="1GiB", disk="4GiB") as cluster:
        cluster.ceilings[cluster.nodes[0].pid] = 2048
        cluster.add_scans(2_000_000)
        ana, bob = cluster.user("ana"), cluster.user("bob")
        assert bob.run(large)[-1]["rows"] == [{"n": 168_000_000}]
        job = ana.submit(f"SELECT count(*) AS n FROM ({groups})", blocking=True)

        def held_mib() -> float:
            metrics = cluster.api.metrics().items()
            return sum(held for name, held in metrics if "state_bytes" in name and "memory" in name) / (1 << 20)

        assert happens(lambda: held_mib() > 430, 60)
        assert bob.run(large)[-1].get("rows") == [{"n": 168_000_000}]
        assert list(ana.watch(job))[-1]["rows"] == [{"n": 0}]


def test_one_users_unread_answers_take_only_a_share_of_the_store(tmp_path):
    """Nothing tells a node how large the shared store is, so here its own disk budget stands for that."""
    with guarded(tmp_path, disk="64MiB") as cluster:
        cluster.add_scans(200_000)
        ana = cluster.user("ana")
        with suppress(RefusedError):
            for number in range(8):
                job = ana.submit(f"SELECT md5(id || 'a{number}') AS a, md5(id || 'b{number}') AS b FROM scans")
                assert happens(lambda job=job: ana.json("GET", f"/v1/jobs/{job}")["state"] != "running", 60)
        assert folder_mib(cluster.store_folder) <= 64


def test_a_user_who_has_used_up_the_store_is_refused_only_large_answers(tmp_path):
    """The first answer is over the whole quota, and is kept all the same."""
    large = "SELECT md5(id || 'a') AS a, md5(id || 'b') AS b FROM scans"
    options = ("--kept-answers", "6MiB", "--allow-output", str(tmp_path))
    with guarded(tmp_path, nodes=2, node_options=options) as cluster:
        cluster.add_scans(200_000)
        ana, bob = cluster.user("ana"), cluster.user("bob")
        first = ana.run(large)[-1]
        refusal = replace(ana, url=cluster.nodes[1].api.url).run(large)[-1]
        assert (len(first["rows"]), refusal["type"]) == (200_000, "error")
        assert "--output" in refusal["message"]
        assert ending(ana, large, output=str(tmp_path / "out")) == "final"
        assert [ending(ana, f"{large} LIMIT 5000"), ending(bob, large)] == ["final"] * 2
        assert list(ana.watch(first["job"]))[-1]["rows"] == first["rows"]


def test_a_users_room_in_the_store_comes_back_after_the_retention(tmp_path):
    large = "SELECT md5(id || 'a') AS a, md5(id || 'b') AS b FROM scans"
    with guarded(tmp_path, retention="5s", node_options=("--kept-answers", "1MiB")) as cluster:
        cluster.add_scans(200_000)
        assert ending(cluster.api, large) == "final"
        time.sleep(5)
        assert ending(cluster.api, large) == "final"


@pytest.mark.parametrize("held", ["statements", "half_messages"])
def test_one_users_postgres_sessions_together_stay_within_memory(tmp_path, held):
    """Each session keeps to its own limits."""
    text = f"SELECT '{'x' * 1_900_000}'"
    with guarded(tmp_path) as cluster, ExitStack() as sessions:
        ana, bob = cluster.user("ana"), cluster.user("bob")
        for _ in range(600):
            with suppress(OSError):
                session = sessions.enter_context(closing(Postgres(cluster, ana)))
                if held == "half_messages":
                    session.socket.sendall(b"Q" + (2_000_000).to_bytes(4) + text.encode())
                    continue
                for number in range(8):
                    session.parse(f"s{number}", f"SELECT '{'x' * 400_000}'")
                session.send(b"S")
                session.until_ready()
        cluster.assert_unharmed()
        for user, sql in [(ana, "SELECT 1"), (bob, f"SELECT length('{'x' * 400_000}')")]:
            with closing(Postgres(cluster, user)) as session:
                assert b"D" in session.query(sql)


def test_one_users_open_cursors_stay_within_memory(tmp_path):
    """Each has read megabytes ahead of the one row that was fetched."""
    with guarded(tmp_path) as cluster, ExitStack() as sessions:
        cluster.add_scans(1000)
        ana = cluster.user("ana")
        for _ in range(8):
            session = sessions.enter_context(closing(Postgres(cluster, ana)))
            session.query("BEGIN")
            for number in range(25):
                declare = f"DECLARE c{number} CURSOR FOR SELECT id, repeat(depot, 480) AS x FROM scans"
                assert b"D" in session.query(f"{declare}; FETCH 1 FROM c{number}")
        assert resident_mib(cluster.nodes[0].pid) < 512


def test_cursors_that_were_never_fetched_from_stay_within_memory(tmp_path):
    with guarded(tmp_path) as cluster:
        cluster.add_scans(1000)
        sql = "SELECT id, repeat(depot, 480) AS x FROM scans"
        with closing(Postgres(cluster, cluster.user("ana"))) as session:
            session.query("BEGIN")
            for number in range(200):
                assert b"E" not in session.query(f"DECLARE c{number} CURSOR FOR {sql}")
            assert all(b"D" in session.query(f"FETCH 1 FROM c{number}") for number in (0, 100, 199))
            assert resident_mib(cluster.nodes[0].pid) < 512


@cases(in_its_event=20_000, in_the_store=60_000)
def test_cursors_that_had_no_room_to_read_ahead_give_each_row_once(tmp_path, case):
    sql = "SELECT id, repeat(depot, 20) AS x FROM scans ORDER BY id"
    with (
        guarded(tmp_path, memory="256MiB") as cluster,
        psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token) as connection,
        ExitStack() as stack,
    ):
        cluster.add_scans(case)
        cursors = [stack.enter_context(connection.cursor(f"c{number}")).execute(sql) for number in range(24)]
        done = 0
        for count in (1, 4999, 10_000, case):
            for cursor in cursors:
                assert [row[0] for row in cursor.fetchmany(count)] == list(range(done, min(done + count, case)))
            done += count


def test_one_users_small_answers_do_not_fill_etcd(tmp_path, monkeypatch):
    """An answer of up to 64 KiB was always kept in etcd. Both its quota and the user's are scaled down."""
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(8 << 20))
    sql = "SELECT md5(id::VARCHAR) AS x FROM scans"
    with guarded(tmp_path, etcd=True, node_options=("--kept-records", "4MiB")) as cluster:
        cluster.add_scans(1200)
        ana = cluster.user("ana")
        for _ in range(160):
            assert len(ana.run(sql)[-1]["rows"]) == 1200
        assert ending(cluster.user("bob"), "SELECT 1") == "final"


def jobs_until_refused(submit: Callable[[int], object], most: int) -> int:
    for number in range(most):
        try:
            submit(number)
        except RefusedError as refusal:
            if "--kept-records" not in str(refusal):
                raise
            return number
    return most


def test_a_user_whose_jobs_have_used_up_the_metadata_store_is_refused_alone(tmp_path):
    with guarded(tmp_path, nodes=2, node_options=("--kept-records", "512KiB")) as cluster:
        ana, comment = cluster.user("ana"), f"-- {'x' * 7000}"
        first = ana.submit("SELECT 1", idempotency_key="first")
        assert 25 < jobs_until_refused(lambda number: ana.run(f"SELECT {number} {comment}"), 200) < 200
        elsewhere = replace(ana, url=cluster.nodes[1].api.url)
        assert jobs_until_refused(lambda number: elsewhere.run(f"SELECT {number} {comment}"), 200) < 200
        assert ana.submit("SELECT 1", idempotency_key="first") == first
        assert ending(cluster.user("bob"), "SELECT 1") == "final"


def test_new_names_count_against_a_users_records(tmp_path):
    sql = "SELECT window_start, count(*) AS n FROM TUMBLE(s, t, INTERVAL '1 minute') GROUP BY window_start"
    with guarded(tmp_path, node_options=("--kept-records", "1MiB")) as cluster:
        cluster.add_stream("d VARCHAR")
        ana = cluster.user("ana")
        assert jobs_until_refused(lambda _: ana.cancel(ana.submit(sql, name="same")), 8) == 8
        assert 3 <= jobs_until_refused(lambda number: ana.cancel(ana.submit(sql, name=f"q{number}")), 40) < 40


def test_a_users_room_for_jobs_comes_back_after_the_retention(tmp_path):
    with guarded(tmp_path, retention="3s", node_options=("--kept-records", "1KiB")) as cluster:
        assert [ending(cluster.api, "SELECT 1"), ending(cluster.api, "SELECT 2")] == ["final", "refused"]
        assert happens(lambda: ending(cluster.api, "SELECT 3") == "final", 60)
