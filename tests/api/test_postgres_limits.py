"""A PostgreSQL session takes only its share of a node's memory and of the catalog.

A case called "control" takes the same steps without the trigger.
"""

import struct
import time
from contextlib import closing, suppress

import pytest

from support.guarded import Postgres, cases, guarded, happens

pytestmark = pytest.mark.measured


def prepare_many(name_bytes: int, sql: str):
    def send(session: Postgres) -> None:
        for number in range(3000 if name_bytes < 100 else 700):
            session.parse(f"{number}{'n' * name_bytes}", sql)

    return send


def bind_huge_numerics(session: Postgres) -> None:
    count, ten_to_the_131068 = 20_000, struct.pack("!iHhHHH", 10, 1, 32767, 0, 0, 1)
    array = struct.pack("!iiiii", 1, 0, 1700, count, 1) + ten_to_the_131068 * count
    session.parse("", "SELECT $1", 1231)
    session.send(b"B", b"\0\0" + struct.pack("!HHHi", 1, 1, 1, len(array)) + array + b"\0\0")


def ask(sql: str):
    return lambda session: session.send(b"Q", sql.encode() + b"\0")


TYPES_CUBED, NAMES = "pg_type a, pg_type b, pg_type c", "a.typname, b.typname, c.typname"


@cases(
    control=prepare_many(1, "SELECT version(), $1"),
    long_statement_names=prepare_many(2_000_000, ""),
    parameter_65535=prepare_many(1, "SELECT version(), $65535"),
    array_of_binary_numerics=bind_huge_numerics,
    catalog_cross_join=ask(f"SELECT concat({NAMES}, d.typname, '{'a' * 20_000}') FROM {TYPES_CUBED}, pg_type d"),
    catalog_window=ask(
        f"SELECT max(length(s)) FROM (SELECT string_agg(concat({NAMES}), ',') OVER () AS s FROM {TYPES_CUBED})"
    ),
)
def test_one_postgres_session_stays_within_memory(tmp_path, case):
    """An analyst's session makes the node allocate what no limit counts."""
    with guarded(tmp_path) as cluster, closing(Postgres(cluster, cluster.user("ana"))) as session:
        with suppress(OSError):
            case(session)
            session.send(b"S")
            session.until_ready()
        cluster.assert_unharmed()


@cases(control=1, slow_pattern=2000)
def test_abandoned_catalog_queries_do_not_lock_others_out_of_the_catalog(tmp_path, case):
    """Four queries of the catalog may run at once, and nothing stops one that is inside an expression. Drivers and
    psql ask the catalog as they connect."""
    with guarded(tmp_path) as cluster:
        ana, bob = cluster.user("ana"), cluster.user("bob")
        sql = f"SELECT count(*) FROM {TYPES_CUBED} WHERE concat({NAMES}, '{'a' * 5 * case}') LIKE '%{'a_' * case}b%'"
        for _ in range(4):
            with closing(Postgres(cluster, ana)) as session:
                ask(sql)(session)
                time.sleep(1)
        # Twice the time that the node allows such a query.
        happens(cluster.is_idle, 20)
        with closing(Postgres(cluster, bob, timeout_s=15)) as session:
            assert b"D" in session.query("SELECT version()")
