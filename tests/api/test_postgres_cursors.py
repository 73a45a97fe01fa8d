"""A cursor gives the rows that its query had when it was declared, whatever its session does before it fetches."""

from collections.abc import Iterator
from datetime import date

import psycopg
import pytest

from support.cluster import Cluster, running_cluster

WHEN = pytest.mark.parametrize("has_fetched", [pytest.param(False, id="declared"), pytest.param(True, id="control")])


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("cursors"), nodes=1, threads=2, memory="512MiB") as it:
        yield it


@pytest.fixture
def db(cluster) -> Iterator[psycopg.Connection]:
    with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token) as db:
        yield db
        db.rollback()


def fetched_around(db: psycopg.Connection, query: str, statement: str, has_fetched: bool) -> list[tuple]:
    """All the rows of a cursor whose session runs `statement` before the first fetch, or just after it."""
    with db.cursor("rows") as cursor:
        cursor.execute(query)
        first = cursor.fetchmany(1) if has_fetched else []
        db.execute(statement)
        return first + cursor.fetchall()


@WHEN
def test_a_cursor_keeps_the_table_that_it_was_declared_on(db, has_fetched):
    db.execute("CREATE TABLE stock AS FROM (VALUES (1), (2)) AS t(n)")
    replace = "CREATE OR REPLACE TABLE stock AS SELECT n * 10 AS n FROM stock"
    rows = fetched_around(db, "SELECT n FROM stock ORDER BY n", replace, has_fetched)
    assert rows == [(1,), (2,)], "the cursor has other rows"


@WHEN
def test_a_cursor_keeps_the_time_zone_that_it_was_declared_in(db, has_fetched):
    """PostgreSQL reads the constant as it declares the cursor."""
    query = """
        SELECT day::DATE AS day FROM (VALUES ('2026-03-01', TIMESTAMPTZ '2026-03-01 20:00:00+00'),
                                             ('2026-03-02', TIMESTAMPTZ '2026-03-02 20:00:00+00')) AS t(day, seen)
        WHERE seen >= TIMESTAMPTZ '2026-03-02 00:00:00'
    """
    rows = fetched_around(db, query, "SET LOCAL TIME ZONE 'Asia/Tokyo'", has_fetched)
    assert rows == [(date(2026, 3, 2),)], "the cursor has other rows"


@pytest.mark.parametrize(
    "is_binary",
    [pytest.param(True, id="binary"), False],
)
def test_a_binary_cursor_gives_binary_rows_or_is_refused(db, is_binary):
    try:
        db.execute(f"DECLARE numbers {'BINARY' if is_binary else ''} CURSOR FOR SELECT 1234::INTEGER")
    except psycopg.errors.FeatureNotSupported:
        return
    value = db.pgconn.exec_(b"FETCH ALL FROM numbers").get_value(0, 0)
    assert value == ((1234).to_bytes(4) if is_binary else b"1234"), "the value is in the other format"


def test_a_cursor_with_hold_outlives_its_transaction_or_is_refused(db):
    try:
        db.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 1")
    except psycopg.errors.FeatureNotSupported:
        return
    db.commit()
    assert db.execute("FETCH ALL FROM held").fetchall() == [(1,)]
