"""`REPEATABLE READ`, which DuckDB's connector asks for, and cursors `WITH HOLD`, which the ODBC driver declares."""

import psycopg
import pytest
from psycopg.errors import InvalidCursorName, SerializationFailure

from support.binary import Firstlight
from support.cluster import running_cluster
from support.files import SMALL
from support.processes import wait_until
from support.sessions import rows, session

BEGIN = "BEGIN TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY"
REPLACE = "CREATE OR REPLACE TABLE stock AS SELECT 2 AS n"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("reads"), nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def writer(cluster):
    with session(cluster) as writer:
        writer.execute("CREATE OR REPLACE TABLE stock AS SELECT 1 AS n")
        writer.execute("CREATE OR REPLACE VIEW shown AS SELECT n FROM stock")
        writer.execute("CREATE OR REPLACE VIEW report AS SELECT n FROM shown")
        yield writer


@pytest.fixture
def reader(cluster, writer):
    with session(cluster) as reader:
        yield reader


@pytest.mark.parametrize(
    "beginning",
    [
        BEGIN,
        "BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; RESET ALL",
        "BEGIN; SET transaction_isolation = 'REPEATABLE READ'",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY, ISOLATION LEVEL REPEATABLE READ; COMMIT; BEGIN",
        "SET default_transaction_isolation = 'repeatable read'; COMMIT; BEGIN",
    ],
)
def test_a_read_repeats_until_its_table_changes(reader, writer, beginning):
    reader.execute(beginning)
    assert rows(reader, "SHOW transaction_isolation") == [("repeatable read",)]
    assert rows(reader, "SELECT n FROM stock") == [(1,)]
    writer.execute("CREATE OR REPLACE TABLE other AS SELECT 1")
    assert rows(reader, "SELECT n FROM report") == [(1,)]
    writer.execute(REPLACE)
    with pytest.raises(SerializationFailure, match="stock has changed"):
        reader.execute("SELECT n FROM stock")
    reader.execute(f"ROLLBACK; {BEGIN}")
    assert rows(reader, "SELECT n FROM stock") == [(2,)]


@pytest.mark.parametrize("change", [REPLACE, "CREATE OR REPLACE VIEW shown AS SELECT 2 AS n"])
def test_a_first_read_sees_no_commit_after_the_first_query(reader, writer, change):
    reader.execute(f"{BEGIN}; SELECT 1")
    writer.execute(change)
    with pytest.raises(SerializationFailure):
        reader.execute("SELECT n FROM report")


@pytest.mark.parametrize("sql", ["SELECT count(*) FROM days", "SELECT 1 WHERE 1 < (SELECT max(n) FROM days)"])
def test_a_second_read_sees_no_new_file(cluster, reader, tmp_path, sql):
    (tmp_path / "a.csv").write_text("n\n1\n")
    cluster.add_table("days", tmp_path)
    reader.execute(f"{BEGIN}; {sql}; {sql}")
    (tmp_path / "b.csv").write_text("n\n2\n")
    cluster.add_table("days", tmp_path)
    with pytest.raises(SerializationFailure):
        reader.execute(sql)


def test_a_second_read_sees_no_new_record(cluster, reader):
    cluster.run("stream", "create", "scans", schema="at TIMESTAMP", time="at", lateness="10s")
    reader.execute(BEGIN)
    assert rows(reader, "SELECT count(*) FROM scans") == [(0,)]
    cluster.api.json("POST", "/v1/streams/scans/records", {"at": "2026-01-01 00:00:00"})
    wait_until(
        lambda: (again := rows(reader, "SELECT count(*) FROM scans")) != [(0,)] and "has changed" in again,
        "the read fails",
    )


def test_the_catalog_stays_as_it_was(reader, writer):
    reader.execute(BEGIN)
    before = rows(reader, "SELECT relname FROM pg_class ORDER BY 1")
    writer.execute("CREATE VIEW later AS SELECT 1")
    assert ("stock",) in before
    assert rows(reader, "SELECT relname FROM pg_class ORDER BY 1") == before


def test_such_a_transaction_changes_nothing(reader):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="READ COMMITTED"):
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {REPLACE}")


@pytest.mark.parametrize("script", ["BEGIN; {}; COMMIT", "{}"])
def test_a_held_cursor_outlives_its_transaction(reader, script):
    reader.execute(
        script.format("DECLARE c CURSOR WITH HOLD FOR SELECT n * i FROM stock, range(90000) r(i) ORDER BY 1")
    )
    assert rows(reader, "FETCH 2 IN c") == [(0,), (1,)]
    reader.execute(REPLACE)
    reader.execute("BEGIN; ROLLBACK")
    assert "missing" in rows(reader, "SELECT missing")
    assert rows(reader, "FETCH ALL IN c") == [(n,) for n in range(2, 90000)]
    with pytest.raises(InvalidCursorName):
        reader.execute("CLOSE c; FETCH c")


@pytest.mark.parametrize("script", ["BEGIN; {}; ROLLBACK; SELECT missing", "{}; SELECT missing"])
def test_a_held_cursor_ends_with_a_transaction_that_is_not_committed(reader, script):
    assert "missing" in rows(reader, script.format("DECLARE c CURSOR WITH HOLD FOR SELECT 1"))
    with pytest.raises(InvalidCursorName):
        reader.execute("FETCH c")
