"""A statement changes just what it reports, once, and only the table that it found."""

import base64
import datetime as dt
import json
import re
import signal
import socket
import threading
import time
from contextlib import suppress
from urllib.parse import urlsplit

import duckdb
import pandas as pd
import psycopg
import pytest

import firstlight
from support.binary import Firstlight
from support.cluster import running_cluster
from support.etcd import running_etcd
from support.files import SMALL
from support.sessions import cases, rows, session


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("clients"), nodes=2, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with firstlight.connect(cluster.folder) as db:
        yield db


class Relay:
    """A TCP proxy. `on_request` sees each piece before the server does. If it returns a function, that is
    called when the
    reply comes, and says whether to pass the reply on, or else to break the connection."""

    def __init__(self, port, on_request):
        self.listener, self.on_request = socket.create_server(("127.0.0.1", 0)), on_request
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, args=[port], daemon=True).start()

    def _accept(self, port):
        with suppress(OSError):
            while True:
                near, far, hooks = self.listener.accept()[0], socket.create_connection(("127.0.0.1", port)), []
                for end in (near, far):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._ask, args=[near, far, hooks], daemon=True).start()
                threading.Thread(target=self._answer, args=[far, near, hooks], daemon=True).start()

    def _ask(self, near, far, hooks):
        with suppress(OSError):
            while piece := near.recv(1 << 20):
                hooks.extend(filter(None, [self.on_request(piece)]))
                far.sendall(piece)
            far.shutdown(socket.SHUT_RDWR)

    def _answer(self, far, near, hooks):
        with suppress(OSError):
            while (piece := far.recv(1 << 20)) and (not hooks or hooks.pop()()):
                near.sendall(piece)
            near.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(
    "statement", ["DROP TABLE t2", "CREATE OR REPLACE TABLE t2 AS SELECT 2 AS x"], ids=["drop", "replace"]
)
@cases("timeout", "cancel")
def test_a_statement_that_is_reported_as_cancelled_changes_nothing(cluster, statement, case):
    changed = []
    with session(cluster) as connection, session(cluster, 1) as other:
        for delay_ms in range(2, 62, 3):
            other.execute("CREATE OR REPLACE TABLE t2 AS SELECT 1 AS x")
            connection.execute(f"SET statement_timeout = {delay_ms if case == 'timeout' else 0}")
            canceller = threading.Timer(delay_ms / 1000, connection.cancel if case == "cancel" else lambda: None)
            canceller.start()
            try:
                connection.execute(statement)
            except psycopg.errors.QueryCanceled:
                time.sleep(0.3)
                changed += [delay_ms] * (rows(other, "FROM t2") != [(1,)])
            canceller.join()
    assert not changed, "after these many milliseconds the statement failed with 57014, and yet took effect"


@cases("etcd_pauses")
def test_a_statement_that_is_retried_after_57p03_takes_effect_once(tmp_path, case):
    with running_etcd(tmp_path / "etcd") as etcd:
        (member,), is_armed = etcd.members, threading.Event()

        def pause_etcd():
            member.process.send_signal(signal.SIGSTOP)
            threading.Timer(12, member.process.send_signal, [signal.SIGCONT]).start()
            time.sleep(12)
            return True

        def on_request(piece):
            """etcd pauses when it has stored a job's plan, and before its reply has got out."""
            keys = re.findall(rb'"request_put":\{"key":"([^"]+)"', piece)
            if is_armed.is_set() and any(b"/plans/" in base64.b64decode(key) for key in keys):
                is_armed.clear()
                return pause_etcd

        relay = Relay(urlsplit(member.url).port, on_request)
        with relay.listener, running_cluster(Firstlight(), tmp_path, etcd=relay.url, nodes=2, **SMALL) as cluster:
            connection = session(cluster)
            connection.execute("CREATE TABLE stock AS SELECT 0 AS n")
            cluster.run("table", "wait", "stock")
            if case != "control":
                is_armed.set()
            while True:
                try:
                    connection.execute("CREATE OR REPLACE TABLE stock AS SELECT n + 1 AS n FROM stock")
                    break
                except psycopg.errors.CannotConnectNow:
                    time.sleep(20)
            assert rows(connection, "FROM stock") == [(1,)]


@pytest.mark.parametrize(
    "how",
    ["CREATE TABLE IF NOT EXISTS", "CREATE OR REPLACE TABLE", "CREATE TABLE"],
    ids=["if_not_exists", "or_replace", "control"],
)
def test_a_commit_fails_if_another_session_has_taken_its_name(cluster, how):
    with session(cluster) as first, session(cluster, 1) as second:
        first.execute("DROP TABLE IF EXISTS scratch")
        first.execute("BEGIN")
        first.execute(f"{how} scratch AS SELECT 'first' AS who")
        first.execute("DROP TABLE scratch")
        second.execute("CREATE TABLE scratch AS SELECT 'second' AS who")
        with suppress(psycopg.Error):
            first.execute("COMMIT")
        assert rows(second, "FROM scratch") == [("second",)]


@cases("name_is_taken_again")
def test_a_commit_drops_only_the_table_that_its_drop_found(cluster, case):
    with session(cluster) as first, session(cluster, 1) as second:
        first.execute("CREATE OR REPLACE TABLE report AS SELECT 'old' AS age")
        first.execute("BEGIN")
        first.execute("DROP TABLE report")
        if case == "control":
            first.execute("COMMIT")
        second.execute("DROP TABLE IF EXISTS report")
        second.execute("CREATE TABLE report AS SELECT 'new' AS age")
        with suppress(psycopg.Error):
            first.execute("COMMIT")
        assert rows(second, "FROM report") == [("new",)]


@cases("at_once")
def test_only_a_table_that_was_kept_is_reported_as_created(cluster, tmp_path, case):
    duckdb.sql(f"COPY (FROM range(3000000) t(id)) TO '{tmp_path}/ids.parquet'")
    cluster.add_table("ids", tmp_path / "ids.parquet")
    cluster.run("sql", "DROP TABLE IF EXISTS once")
    jobs = []
    for who in (1, 2):
        jobs.append(cluster.api.submit(f"CREATE TABLE IF NOT EXISTS once AS SELECT {who}, count(DISTINCT id) FROM ids"))
        if case == "control":
            list(cluster.api.watch(jobs[-1]))
    reports = [list(cluster.api.watch(job))[-1]["rows"][0]["result"] for job in jobs]
    assert reports.count("Created table once") == 1


@pytest.mark.parametrize("change", ["drop", "upload"])
@cases("reply_is_lost")
def test_a_drop_or_an_upload_that_python_repeats_takes_effect_once(cluster, db, change, case):
    db.upload_table("goals", pd.DataFrame({"version": [0]}))

    def meanwhile():
        """The change has been made. Another client saves a newer table, and then the reply's connection breaks."""
        db.upload_table("goals", pd.DataFrame({"version": [2]}))
        return case == "control"

    hooks = [meanwhile]
    relay = Relay(urlsplit(cluster.api.url).port, lambda it: b" /v1/tables/goals" in it and hooks and hooks.pop())
    with relay.listener, firstlight.connect(relay.url, cluster.api.token) as client:
        client.drop_table("goals") if change == "drop" else client.upload_table("goals", pd.DataFrame({"version": [1]}))
    assert rows(session(cluster), "FROM goals") == [(2,)]


@pytest.mark.parametrize("client", ["python", "command"])
@cases("reply_is_lost")
def test_a_drop_whose_reply_is_lost_is_not_reported_as_failed(cluster, db, client, case):
    db.upload_table("goals", pd.DataFrame({"version": [0]}))
    hooks = [lambda: case == "control"]
    relay = Relay(urlsplit(cluster.api.url).port, lambda it: it.startswith(b"DELETE") and hooks and hooks.pop())
    with relay.listener:
        if client == "python":
            firstlight.connect(relay.url, cluster.api.token).drop_table("goals")
        else:
            cluster.firstlight.run("table", "drop", "goals", cluster=relay.url)


@cases("same_name")
def test_public_names_the_lasting_table_beside_a_temporary_one(cluster, case):
    staged = "staged" if case == "control" else "orders"
    with session(cluster) as connection:
        connection.execute("CREATE OR REPLACE TABLE orders AS SELECT 'kept' AS what")
        connection.execute(f"CREATE TEMPORARY TABLE {staged} AS SELECT 'new' AS what")
        try:
            connection.execute(f"CREATE OR REPLACE TABLE public.orders AS FROM public.orders UNION ALL FROM {staged}")
        except psycopg.errors.FeatureNotSupported:
            return
    assert rows(session(cluster), "FROM orders ORDER BY 1") == [("kept",), ("new",)]


@pytest.mark.parametrize("discard", ["DISCARD TEMP", "DISCARD ALL"], ids=["discard_temp", "control"])
def test_discard_temp_drops_temporary_tables(cluster, discard):
    with session(cluster) as connection:
        connection.execute("CREATE OR REPLACE TABLE rates AS SELECT 'lasting' AS kind")
        connection.execute("CREATE TEMPORARY TABLE rates AS SELECT 'temporary' AS kind")
        connection.execute(discard)
        assert rows(connection, "FROM rates") == [("lasting",)]


@cases("unknown_keys")
def test_a_temporary_table_hides_a_stream_in_every_query(cluster, db, case):
    db.create_stream("scans", "id BIGINT, at TIMESTAMP", time="at", lateness="1h", partitions=1)
    db.send("scans", [{"id": it, "at": dt.datetime.now(dt.UTC)} for it in range(10)])
    db.wait_for_table("scans")
    with session(cluster) as connection:
        connection.execute("CREATE TEMPORARY TABLE scans AS SELECT DISTINCT id, _unknown_keys FROM scans WHERE id = 3")
        condition = "id IS NOT NULL" if case == "control" else "_unknown_keys IS NULL"
        assert rows(connection, f"SELECT count(*) FROM scans WHERE {condition}") == [(1,)]


@cases("table_option", "no_cluster")
def test_a_table_that_the_command_says_it_created_exists(cluster, db, tmp_path, case):
    (tmp_path / "local.csv").write_text("depot,n\na,1\nb,2\n")
    db.sql("DROP TABLE IF EXISTS made")
    named = {} if case == "no_cluster" else {"FIRSTLIGHT_CLUSTER": cluster.urls}
    command = cluster.firstlight.with_variables(**named)
    table = {"table": f"local={tmp_path}/local.csv"} if case == "table_option" else {}
    made = command.attempt("sql", f"CREATE TABLE made AS {'FROM local' if table else 'SELECT 1 AS n'}", **table)
    is_plain_success = made.returncode == 0 and not made.stderr
    assert not is_plain_success or command.attempt("sql", "FROM made").returncode == 0, made.stdout


@pytest.mark.parametrize("name", ["goals.csv.tmp", "goals.csv"], ids=["tmp", "control"])
def test_an_upload_has_its_files_rows_or_is_refused(cluster, db, tmp_path, name):
    db.upload_table("targets", pd.DataFrame({"a": [1], "b": [2]}))
    (tmp_path / name).write_text("a,b\n3,4\n")
    with suppress(firstlight.FirstlightError):
        db.upload_table("targets", tmp_path / name, schema="a BIGINT, b BIGINT")
    assert rows(session(cluster), "FROM targets") in ([(1, 2)], [(3, 4)])


@pytest.mark.parametrize(
    "statements",
    [
        ["BEGIN READ ONLY", "RESET ALL", "DROP TABLE guarded", "COMMIT"],
        ["SET default_transaction_read_only = on", "public.DROP TABLE guarded"],
        ["BEGIN READ ONLY", "DROP TABLE guarded", "COMMIT"],
    ],
    ids=["reset_all", "qualified_verb", "control"],
)
def test_a_read_only_transaction_changes_nothing(cluster, statements):
    with session(cluster) as connection, session(cluster) as other:
        other.execute("CREATE OR REPLACE TABLE guarded AS SELECT 1 AS x")
        for statement in statements:
            with suppress(psycopg.Error):
                connection.execute(statement)
        assert rows(other, "FROM guarded") == [(1,)]


@cases("refused_at_its_end")
def test_a_job_has_one_ending(cluster, tmp_path, case):
    duckdb.sql(f"COPY (FROM range(3000000) t(id)) TO '{tmp_path}/ids.parquet'")
    cluster.add_table("ids", tmp_path / "ids.parquet")
    cluster.run("sql", "DROP TABLE IF EXISTS raced")
    job = cluster.api.submit("CREATE TABLE raced AS SELECT count(DISTINCT id) FROM ids")
    if case != "control":
        content = base64.b64encode(b"x\n1\n").decode()
        cluster.api.json("PUT", "/v1/tables/raced/file", {"file_name": "raced.csv", "content": content})
    last = list(cluster.api.watch(job))[-1]
    time.sleep(3)
    expected = "finished" if last["type"] == "final" else "failed"
    assert cluster.api.json("GET", f"/v1/jobs/{job}")["state"] == expected, json.dumps(last)
