"""Views and tables that analysts save: what they answer, who may change them, and the quota."""

import base64
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from itertools import count

import duckdb
import pandas as pd
import psycopg
import pytest
from psycopg import errors

import firstlight as client
from support import streams
from support.api import Api, RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.events import estimates, final
from support.files import parquet
from support.pause_points import between_cuts, held_in_scan
from support.processes import wait_until

PARCELS = """
    SELECT i AS id, 'D' || i % 7 AS depot, (i * 37 % 1000 / 10)::DECIMAL(9,1) AS kg, i % 3 = 0 AS late,
           TIMESTAMP '2026-12-01' + i * INTERVAL 1 SECOND AS seen
    FROM range(400000) AS t(i)
"""
USERS = count()


@pytest.fixture(scope="module")
def duck() -> duckdb.DuckDBPyConnection:
    db = duckdb.connect()
    db.execute(f"CREATE TABLE parcels AS {PARCELS}")
    return db


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory, duck) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("views")
    duck.execute(f"COPY parcels TO '{folder}/parcels.parquet' (ROW_GROUP_SIZE 10000)")
    with running_cluster(
        firstlight, folder, nodes=2, threads=2, memory="1GiB", node_options=("--saved-tables", "8MiB")
    ) as cluster:
        cluster.add_table("parcels", folder / "parcels.parquet", sample="1/8")
        cluster.run("table", "wait", "parcels")
        yield cluster


@pytest.fixture
def ana(cluster) -> Iterator[Api]:
    """A new analyst. All that anyone has saved is dropped afterwards."""
    yield analyst(cluster)
    for table in cluster.api.json("GET", "/v1/tables"):
        if table["saved"]:
            cluster.api.text("DELETE", f"/v1/tables/{table['name']}")


def analyst(cluster: Cluster) -> Api:
    token = cluster.api.json("POST", "/v1/tokens", {"user": f"user{next(USERS)}", "role": "analyst"})["token"]
    return replace(cluster.nodes[0].api, token=token)


def rows(api: Api, sql: str, **options) -> list[tuple]:
    return [tuple(row.values()) for row in final(api.run(sql, **options))["rows"]]


def refusal(api: Api, sql: str) -> str:
    try:
        last = api.run(sql)[-1]
    except RefusedError as refused:
        return str(refused)
    assert last["type"] == "error", last
    return last["message"]


def connect(cluster: Cluster, api: Api, **options) -> psycopg.Connection:
    return psycopg.connect(cluster.nodes[1].postgres, password=api.token, **options)


def upload(api: Api, name: str, content: bytes, file_name: str = "file.csv") -> dict:
    body = {"file_name": file_name, "content": base64.b64encode(content).decode()}
    return api.json("PUT", f"/v1/tables/{name}/file", body)


def test_views_answer_as_duckdbs_do(ana, duck):
    definitions = [
        "CREATE VIEW Heavy AS SELECT *, kg > 90 AS very FROM parcels WHERE kg > 50 -- a comment",
        "CREATE VIEW totals (place, n) AS WITH h AS (FROM heavy) SELECT depot, count(*) FROM h GROUP BY 1;",
        "/* a; b */ CREATE VIEW newest AS (SELECT id FROM parcels ORDER BY seen DESC LIMIT 3)",
    ]
    oracle = duck.cursor()
    for definition in definitions:
        assert rows(ana, definition)[0][0].startswith("Created view")
        oracle.execute(definition.replace("VIEW", "TEMP VIEW"))
    for sql in [
        "SELECT very, count(*) FROM HEAVY GROUP BY 1 ORDER BY 1",
        "SELECT totals.place, n, count(*) FROM totals JOIN heavy h ON place = h.depot GROUP BY ALL ORDER BY 1;",
        "FROM newest",
        "WITH heavy AS (SELECT 1 AS id), h AS (SELECT 2) SELECT sum(n)::INT, (SELECT count(*) FROM heavy) FROM totals",
        "WITH heavy AS (SELECT id FROM heavy WHERE late) SELECT count(*) FROM heavy",
        "SELECT count(*) FROM parcels WHERE id IN (SELECT id FROM newest)",
    ]:
        assert rows(ana, sql) == oracle.sql(sql).fetchall(), sql
    # A query's own names do not reach into a view.
    assert rows(ana, "WITH parcels AS (SELECT 1 AS kg) SELECT count(*) FROM heavy") == [(199600,)]


def test_a_query_through_a_view_gets_the_estimates_of_its_text(ana):
    query = f"SELECT depot, avg(kg) AS kg, count(*) AS n FROM {{}} GROUP BY 1 ORDER BY 1 {between_cuts(4)}"
    body = "SELECT * FROM parcels WHERE late AND seen >= '2026-12-02'"
    rows(ana, f"CREATE VIEW overdue AS {body}")
    runs = [ana.run(query.format(it), seed=1, receipt=True, every="10ms") for it in ("overdue", f"({body}) overdue")]
    through, inline = runs
    assert through[0]["plan"] == inline[0]["plan"]
    assert through[0]["plan"]["skipped"]
    assert through[0]["plan"]["sample"]
    assert any(
        it["basis"] == "rows" and set(it["intervals"][0]) == {"kg", "n"} for it in estimates(through) if it["rows"]
    )
    assert final(through)["rows"] == final(inline)["rows"]
    assert ana.json("GET", f"/v1/jobs/{through[0]['job']}")["sql"] == query.format("overdue")


def test_a_table_keeps_its_rows_and_types_and_gets_a_sample(cluster, ana, duck):
    assert rows(ana, "CREATE TABLE kept AS SELECT * FROM parcels WHERE late", until_error="5%") == [
        ("Created table kept", 133334)
    ]
    assert (
        rows(ana, "DESCRIBE kept")
        == rows(ana, "DESCRIBE parcels")
        == [it[:2] for it in duck.sql("DESCRIBE parcels").fetchall()]
    )
    assert rows(ana, "SELECT * FROM kept EXCEPT ALL SELECT * FROM parcels WHERE late") == []
    assert "is ready" in cluster.run("table", "wait", "kept")

    rows(ana, "CREATE OR REPLACE TABLE kept (n) AS SELECT id FROM kept WHERE id < 0")
    assert (rows(ana, "FROM kept"), rows(ana, "DESCRIBE kept")) == ([], [("n", "BIGINT")])
    assert "nothing was changed" in rows(ana, "CREATE TABLE IF NOT EXISTS kept AS SELECT 1")[0][0]
    assert "zero" in refusal(ana, "CREATE OR REPLACE TABLE kept AS SELECT 1 // (id - 399999) AS x FROM parcels")
    assert rows(ana, "DESCRIBE kept") == [("n", "BIGINT")]


def test_the_command_and_its_shell_run_every_statement(cluster, ana):
    cluster.run("sql", "CREATE VIEW few AS SELECT id FROM parcels WHERE id < 3")
    assert cluster.run("sql", "SHOW TABLES", format="csv") == "name,kind,owner\nfew,view,admin\nparcels,table,\n"
    assert "WHERE id < 3" in cluster.run("sql", "SHOW CREATE VIEW few")
    assert "saved by admin" in cluster.run("table", "list")
    plan = [line for (line,) in rows(ana, "EXPLAIN SELECT count(*) FROM few", seed=1)]
    assert plan == cluster.run("explain", "SELECT count(*) FROM few", seed=1).splitlines()

    script = (
        "\\format csv\nCREATE TABLE t AS SELECT 7 AS n; ALTER TABLE t RENAME TO u; FROM u; DROP TABLE u; SHOW VIEWS;"
    )
    alone = subprocess.run(Firstlight().command("shell"), input=script, capture_output=True, text=True, check=True)
    assert alone.stdout.endswith("\nn\n7\nresult\nDropped table u\nname,kind,owner\n")


def test_only_its_owner_or_an_administrator_changes_a_relation(cluster, ana):
    ben = analyst(cluster)
    rows(ana, "CREATE VIEW mine AS SELECT 1 AS n")
    assert rows(ben, "FROM mine") == [(1,)]
    for sql in ["DROP VIEW mine", "CREATE OR REPLACE VIEW mine AS SELECT 2", "ALTER VIEW mine RENAME TO yours"]:
        assert "Permission denied" in refusal(ben, sql)
    for name in ("mine", "parcels"):
        with pytest.raises(RefusedError, match="administrator"):
            ben.text("DELETE", f"/v1/tables/{name}")
        with pytest.raises(RefusedError):
            upload(ben, name, b"n\n1\n")
    assert "user" in cluster.fail("table", "add", "mine", cluster.folder.parent / "parcels.parquet")
    assert "taken" in cluster.fail("stream", "create", "mine", schema="at TIMESTAMP", time="at", lateness="1s")
    assert rows(cluster.api, "DROP VIEW mine") == [("Dropped view mine",)]
    assert "no table named mine" in refusal(ana, "FROM mine")


@pytest.mark.parametrize(
    ("sql", "reason"),
    [
        ("CREATE VIEW a AS SELECT 2", "already exists"),
        ("CREATE OR REPLACE TABLE parcels AS SELECT 2", "already exists"),
        ("CREATE OR REPLACE TABLE a AS SELECT 2", "is a view"),
        ("CREATE OR REPLACE VIEW a AS FROM b", "would read itself"),
        ("CREATE VIEW c AS\n  SELECT nope FROM parcels", "LINE 2:   SELECT nope"),
        ("CREATE VIEW c (x, y) AS SELECT 1", "column"),
        ('CREATE VIEW "../c" AS SELECT 1', "cannot name a table"),
        ("CREATE VIEW mine.c AS SELECT 1", "no schema but public"),
        ("CREATE TEMP VIEW c AS SELECT 1", "PostgreSQL port"),
        ("CREATE TABLE c (n INTEGER)", "read-only"),
        ("CREATE VIEW c AS SELECT 1; DROP VIEW a", "one statement"),
        ("FROM c; CREATE VIEW c AS SELECT 1", "one statement"),
        ("DROP VIEW a, nothing", "no table named nothing"),
        ("DROP TABLE parcels", "table drop"),
        ("ALTER TABLE a RENAME TO b", "already exists"),
        ("EXPLAIN ANALYZE DROP VIEW a", "Syntax error"),
    ],
)
def test_a_refused_statement_says_why_and_changes_nothing(ana, sql, reason):
    rows(ana, "CREATE VIEW a AS SELECT 1 AS n")
    rows(ana, "CREATE VIEW b AS FROM a")
    assert reason in refusal(ana, sql).replace("\\n", "\n")
    assert ([name for name, *_ in rows(ana, "SHOW TABLES")], rows(ana, "FROM b")) == (["a", "b", "parcels"], [(1,)])


def test_a_view_finds_its_tables_whenever_it_is_read(ana):
    for sql in ["CREATE VIEW a AS SELECT 1 AS n", "CREATE VIEW b AS FROM a", "CREATE VIEW c AS FROM b", "DROP VIEW a"]:
        rows(ana, sql)
    assert "no table named a" in refusal(ana, "FROM c")
    rows(ana, "CREATE TABLE a AS SELECT 2 AS n")
    assert rows(ana, "FROM c") == [(2,)]
    rows(ana, "DROP TABLE a")
    rows(ana, "ALTER VIEW c RENAME TO a")
    assert "read themselves: a, b" in refusal(ana, "FROM a")


def test_a_repeated_statement_takes_effect_once(cluster, ana):
    def repeat(api: Api, sql: str) -> None:
        final(list(api.watch(api.submit(sql, idempotency_key=sql))))

    elsewhere = replace(cluster.nodes[1].api, token=ana.token)
    repeat(ana, "CREATE TABLE t AS SELECT 1 AS n")
    repeat(ana, "DROP TABLE t")
    repeat(elsewhere, "CREATE TABLE t AS SELECT 1 AS n")
    rows(ana, "CREATE TABLE t AS SELECT 2 AS n")
    repeat(elsewhere, "DROP TABLE t")
    assert rows(ana, "FROM t") == [(2,)]


def test_a_name_that_is_taken_while_a_table_is_written_fails_its_job(cluster, ana):
    with held_in_scan(50) as held:
        job = ana.submit(f"CREATE TABLE contested AS SELECT depot, sum(kg) {held} FROM parcels GROUP BY 1")
        rows(analyst(cluster), "CREATE VIEW contested AS SELECT 1")
    assert "already exists" in list(ana.watch(job))[-1]["message"]
    wait_until(lambda: ana.json("GET", f"/v1/jobs?matching={job}")[0]["state"] == "failed", "the job's failure")
    assert rows(ana, "FROM contested") == [(1,)]


def test_running_and_continuous_jobs_keep_the_view_that_they_began_with(cluster, ana):
    rows(ana, "CREATE VIEW factor AS SELECT 2 AS times")
    cluster.run("stream", "create", "live", schema=streams.SCHEMA, time="scan_time", lateness="1s", partitions=1)
    windows = ana.submit(
        "SELECT sum(times) AS n FROM TUMBLE(live, scan_time, INTERVAL '1 second'), factor", since="start"
    )
    with held_in_scan(50) as held:
        job = ana.submit(f"SELECT sum(times)::INT AS n FROM parcels, factor {held}")
        rows(ana, "CREATE OR REPLACE VIEW factor AS SELECT 5 AS times")
    assert final(list(ana.watch(job)))["rows"] == [{"n": 800000}]
    rows(ana, "DROP VIEW factor")
    for at_s in (1_700_000_000, *[1_700_000_060] * 3):
        cluster.api.json("POST", "/v1/streams/live/records", streams.scan(1, at_s))
    assert int(next(it for it in ana.watch(windows) if it["type"] == "window")["rows"][0]["n"]) == 2
    cluster.run("stream", "drop", "live")


def test_a_users_tables_stay_within_their_quota(cluster, ana):
    wide = "SELECT md5(id::VARCHAR) AS digest FROM parcels WHERE id < {}"
    assert "no room to save" in refusal(ana, f"CREATE TABLE t AS {wide.format(400000)}")
    rows(ana, f"CREATE TABLE t AS {wide.format(150000)}")
    rows(ana, f"CREATE OR REPLACE TABLE t AS {wide.format(160000)}")
    assert "no room to save" in refusal(ana, f"CREATE TABLE u AS {wide.format(150000)}")
    with pytest.raises(RefusedError, match="no room to save"):
        upload(ana, "u", b"n\n" + b"1\n" * (2 << 20))
    rows(analyst(cluster), f"CREATE TABLE u AS {wide.format(150000)}")
    rows(ana, "DROP TABLE t")
    rows(ana, f"CREATE TABLE v AS {wide.format(150000)}")


def test_an_analyst_uploads_a_file_or_a_frame_and_drops_it(cluster, ana, tmp_path):
    command = cluster.firstlight.with_variables(FIRSTLIGHT_TOKEN=ana.token)
    (tmp_path / "my goals.csv").write_text("depot;goal\nD1;5\nD2;7\n")
    assert "Saved goals" in command.run("table", "upload", "goals", tmp_path / "my goals.csv", cluster=cluster.urls)
    assert rows(ana, "SELECT sum(goal)::INT FROM parcels JOIN goals USING (depot) WHERE id < 7") == [(12,)]
    with pytest.raises(RefusedError, match=r"upload\.parquet"):
        upload(ana, "goals", b"not Parquet", "../../x.parquet")
    (tmp_path / "large.csv").write_bytes(b"1\n" * (17 << 20))
    assert "32 MiB" in command.fail("table", "upload", "goals", tmp_path / "large.csv", cluster=cluster.urls)

    with client.connect(cluster.urls, ana.token) as db:
        assert db.upload_table("goals", pd.DataFrame({"goal": [1.5, 2.5]})).rows == 2
        db.sql("-- Nobody waits for this.\nCREATE TABLE doubled AS SELECT 2 * goal AS goal FROM goals")
        assert db.sql("SELECT sum(goal) AS n FROM doubled").exact().to_pandas().n[0] == 8
        db.drop_table("goals")
        assert {name for name, table in db.tables().items() if table.owner} == {"doubled"}


def test_a_transaction_changes_the_catalog_all_at_once_or_not_at_all(cluster, ana):
    rows(ana, "CREATE TABLE t AS SELECT 1 AS n")
    with connect(cluster, ana) as db:
        db.execute("DROP TABLE t")
        with pytest.raises(errors.UndefinedTable):
            db.execute("FROM t")
        db.commit()
        assert db.execute("FROM t").fetchall() == [(1,)]

        assert db.execute("CREATE TABLE next AS SELECT n + %s AS n FROM t", [1]).statusmessage == "SELECT 1"
        db.execute("ALTER TABLE t RENAME TO old; ALTER TABLE public.next RENAME TO t; SAVEPOINT s; DROP TABLE old")
        db.execute("RESET ALL; ROLLBACK TO s")
        assert (db.execute("FROM t").fetchall(), rows(ana, "FROM t")) == ([(2,)], [(1,)])
        db.commit()
        assert (rows(ana, "FROM t"), rows(ana, "FROM old")) == ([(2,)], [(1,)])

        db.execute("DROP TABLE old; CREATE VIEW v AS SELECT 1")
        rows(ana, "CREATE VIEW v AS SELECT 2 AS n")
        with pytest.raises(errors.DuplicateTable):
            db.commit()
        assert db.execute("FROM v, old").fetchall() == [(2, 1)]
        assert db.execute("SELECT viewname, definition FROM pg_views").fetchall() == [("v", "SELECT 2 AS n")]
        assert db.execute("DESCRIBE v").fetchall() == rows(ana, "DESCRIBE v")


def test_what_a_session_leaves_behind_stops_counting_against_the_quota(cluster, ana):
    large = "AS SELECT md5(id::VARCHAR) AS digest FROM parcels WHERE id < 150000"
    for statement in (f"CREATE TEMP TABLE t {large}", f"BEGIN; CREATE TABLE t {large}"):
        db = connect(cluster, ana, autocommit=True)
        db.execute(statement)
        assert db.execute("SELECT count(*) FROM t").fetchone() == (150000,)
        assert "no room to save" in refusal(ana, f"CREATE TABLE u {large}")
        db.close()
        wait_until(lambda: ana.run(f"CREATE TABLE u {large}")[-1]["type"] == "final", "room in the quota")
        rows(ana, "DROP TABLE u")


@pytest.mark.parametrize(
    "request_",
    [
        "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY",
        "BEGIN; SET TRANSACTION READ ONLY",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY",
        "SET default_transaction_read_only = on",
    ],
)
def test_a_read_only_transaction_changes_nothing(cluster, ana, request_):
    rows(ana, "CREATE TABLE t AS SELECT 1 AS n")
    with connect(cluster, ana, autocommit=True) as db:
        db.execute(request_)
        with pytest.raises(errors.ReadOnlySqlTransaction):
            db.execute("DROP TABLE t")
        db.execute("COMMIT")
        with pytest.raises(errors.SyntaxError):
            db.execute("DECLARE c CURSOR FOR DROP TABLE t; FETCH c")
        assert db.execute("FROM t").fetchall() == [(1,)]
        db.execute("BEGIN READ WRITE; DROP TABLE t; COMMIT")
    assert "no table named t" in refusal(ana, "FROM t")


def test_the_statements_of_one_message_are_one_transaction(cluster, ana):
    rows(ana, "CREATE TABLE t AS SELECT 1 AS n")
    with connect(cluster, ana, autocommit=True) as db:
        with pytest.raises(errors.UndefinedColumn):
            db.execute("DROP TABLE t; CREATE TABLE t AS SELECT nope FROM parcels")
        db.execute("DROP TABLE t; BEGIN")
        db.execute("ROLLBACK")
        assert db.execute("FROM t").fetchall() == [(1,)]
        db.execute("DROP TABLE t; CREATE TABLE t AS SELECT 2 AS n")
        assert rows(ana, "FROM t") == [(2,)]
        with pytest.raises(errors.UndefinedColumn):
            db.execute("CREATE OR REPLACE TABLE t AS SELECT 3 AS n; COMMIT; DROP TABLE t; SELECT nope")
        assert rows(ana, "FROM t") == [(3,)]


OVER_HALF_THE_QUOTA = b"n\n" + b"123456789\n" * (1 << 19)


def test_a_user_who_keeps_replacing_a_table_holds_a_bounded_part_of_the_store(cluster, ana):
    earlier = set(cluster.store_folder.glob("saved/*"))
    for _ in range(4):
        upload(ana, "t", OVER_HALF_THE_QUOTA)
    folders = set(cluster.store_folder.glob("saved/*")) - earlier
    held = sum(file.stat().st_size for folder in folders for file in folder.glob("rows/*"))
    assert held <= 16 << 20, f"the store holds {held} bytes"
    assert rows(ana, "SELECT count(n)::INT FROM t") == [(1 << 19,)]


def test_replaced_tables_that_jobs_still_read_are_kept_and_leave_no_room(ana):
    with held_in_scan(0) as held:
        jobs = []
        for _ in range(3):
            upload(ana, "t", OVER_HALF_THE_QUOTA)
            jobs.append(ana.submit(f"SELECT count(n)::INT AS n FROM t {held}"))
        with pytest.raises(RefusedError, match="running jobs still read"):
            upload(ana, "t", b"n\n1\n")
    assert [final(list(ana.watch(job)))["rows"] for job in jobs] == [[{"n": 1 << 19}]] * 3


@pytest.mark.parametrize(
    ("file_name", "content", "cause"),
    [
        ("ragged.csv", b"a,b\n1,2\n3,4,5\n", r"upload\.csv, line 3: it has 3 fields"),
        ("latin.csv", b"a,b\n1,\xff\xfe\n", "not UTF-8"),
        ("empty.csv", b"", "the file has no records"),
        ("cut.jsonl", b'{"a":1}\n{"a":', "line 2"),
        ("bad-page.parquet", b"PAR1" + bytes(20) + parquet({"a": range(99)})[24:], r"upload\.parquet"),
    ],
    ids=lambda value: "" if isinstance(value, bytes) else value.split(".")[0],
)
def test_an_upload_that_cannot_be_read_whole_replaces_nothing(ana, file_name, content, cause):
    upload(ana, "t", b"a\n7\n")
    with pytest.raises(RefusedError, match=cause):
        upload(ana, "t", content, file_name)
    assert rows(ana, "SELECT a::INT FROM t") == [(7,)]
