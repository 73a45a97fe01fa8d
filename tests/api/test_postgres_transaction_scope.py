"""What a transaction or a portal began with holds until it ends."""

import psycopg
import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.files import SMALL
from support.sessions import rows, session


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("scope"), nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "first",
    [
        "RESET ALL",
        "DISCARD ALL",
        "RESET default_transaction_read_only",
        "BEGIN; SET default_transaction_read_only = off",
    ],
)
def test_a_transaction_that_began_read_only_stays_so(cluster, first):
    with session(cluster) as db:
        db.execute("CREATE OR REPLACE VIEW kept AS SELECT 1")
        db.execute("SET default_transaction_read_only = on")
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            db.execute(f"{first}; DROP VIEW kept")
        db.execute("ROLLBACK")
        db.execute(f"{first}; COMMIT")
        db.execute("DROP VIEW kept")


@pytest.mark.parametrize(
    "request_",
    [
        "START TRANSACTION READ ONLY, ISOLATION LEVEL {}",
        "BEGIN; SET TRANSACTION ISOLATION LEVEL {}",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {}",
        "SET default_transaction_isolation = '{}'",
        "SET transaction_isolation = '{}'",
    ],
)
def test_no_spelling_gets_an_isolation_level_that_is_not_given(cluster, request_):
    for level in ("SERIALIZABLE", "REPEATABLE READ"):
        with session(cluster) as db, pytest.raises(psycopg.errors.FeatureNotSupported, match="read committed"):
            db.execute(request_.format(level))
    with session(cluster) as db:
        db.execute(request_.format("READ COMMITTED"))


def test_a_cursor_does_not_see_what_another_session_commits_later(cluster):
    with session(cluster) as reader, session(cluster) as writer:
        writer.execute("CREATE TABLE stock AS SELECT 1 AS n")
        reader.execute("BEGIN; DECLARE early CURSOR WITHOUT HOLD FOR SELECT n FROM stock")
        writer.execute("CREATE OR REPLACE TABLE stock AS SELECT 2 AS n")
        assert rows(reader, "FETCH ALL FROM early") == [(1,)]
