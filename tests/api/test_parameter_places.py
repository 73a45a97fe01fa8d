"""A parameter of no stated type gives what a literal of its place's type does."""

import psycopg
import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.files import SMALL
from support.sessions import session

HOURS = "at,n,kg\n" + "".join(f"2026-01-01 {it:02}:00:00,{it},{it}.25\n" for it in range(24))
TABLE = "(SELECT at, n, kg::DECIMAL(9, 2) AS kg, kg::REAL AS single FROM hours) AS h"


@pytest.fixture(scope="module")
def db(tmp_path_factory):
    folder = tmp_path_factory.mktemp("places")
    (folder / "hours.csv").write_text(HOURS)
    with running_cluster(Firstlight(), folder, nodes=1, **SMALL) as cluster, session(cluster) as db:
        cluster.add_table("hours", folder / "hours.csv")
        db.execute("SET TIME ZONE 'Europe/Athens'")
        yield db


def check(db, sql: str, value: str, literal: str) -> None:
    """`$1` is the value, and any `$2` is a unit."""
    values = [value, "hour"] if "$2" in sql else [value]
    wanted = db.execute(sql.replace("$1", literal).replace("$2", "'hour'")).fetchall()
    assert psycopg.RawCursor(db).execute(sql, values).fetchall() == wanted


OF_ANY_TYPE = [
    "# >= $1",
    "lag(#, 1, $1) OVER (ORDER BY n) > #",
    "# IN (SELECT $1 UNION ALL SELECT # FROM @ WHERE n = 0)",
    "# IN (SELECT # FROM @ WHERE n = 0 UNION SELECT $1 UNION SELECT NULL)",
    "# IN (SELECT # FROM @ EXCEPT SELECT $1)",
    "# IN (SELECT $1 INTERSECT SELECT # FROM @)",
    "$1 IN (SELECT # FROM @ WHERE n = 10)",
    "$1 >= ALL (SELECT # FROM @ WHERE n <= 10)",
    "(SELECT max(#) FROM @ WHERE n <= 10) <= $1",
    "(#, n) >= ($1, 0)",
    "(#, 1) IN (($1, 1))",
    "# IS DISTINCT FROM $1",
    "CASE # WHEN $1 THEN 1 END",
    "nullif(#, $1) IS NULL",
    "greatest(#, $1) > #",
    "[#, $1][2] >= #",
    "# >= $1 AND date_part($2, at) > 0",
    "# >= $1 AND date_trunc($2, at) = at",
    "# >= $1 AND date_diff($2, at, at) = 0",
    "count(*) FILTER (WHERE # >= $1) OVER ()",
    "EXISTS (SELECT 1 FROM hours i WHERE i.n = h.n AND h.# >= $1)",
]


def select(place: str, column: str) -> str:
    return f"SELECT {place} AS v FROM @ ORDER BY n".replace("#", column).replace("@", TABLE)


@pytest.mark.parametrize(
    "place",
    [
        *OF_ANY_TYPE,
        "# - $1",
        "array_has([#], $1)",
        "array_position([#], $1)",
        "date_diff('hour', $1, #)",
        "date_sub('hour', $1, #)",
        "lag(#, 1, $1) OVER (ORDER BY n)",
        "date_bin(INTERVAL '1 day', #, $1)",
        "time_bucket(INTERVAL '1 day', #, $1)",
        "len(generate_series(#, $1, INTERVAL '1 hour'))",
    ],
)
def test_a_local_time_ignores_the_offset_that_jdbc_sends(db, place):
    check(db, select(place, "at"), "2026-01-01 10:00:00+02", "TIMESTAMP '2026-01-01 10:00:00'")


@pytest.mark.parametrize("place", OF_ANY_TYPE)
def test_a_decimal_keeps_its_digits(db, place):
    check(db, select(place, "kg"), "10.254", "10.254")


@pytest.mark.parametrize("place", OF_ANY_TYPE)
def test_an_integer_is_not_compared_as_text(db, place):
    check(db, select(place, "n"), "010", "10")


@pytest.mark.parametrize("place", ["sqrt(#) >= $1", "sqrt(#) IN ($1)", "$1 BETWEEN 0 AND sqrt(#)", "sqrt(#) - $1"])
def test_a_double_is_not_made_single(db, place):
    check(db, select(place, "single"), "3.2015621187164243", "3.2015621187164243e0")


def test_a_cast_rounds_in_a_query_of_the_catalog(db):
    sql = "SELECT 2.5::int, -2.5::int, (-2.5)::int, 2.5::float8::int, 2.5::numeric::int, current_schema()"
    assert db.execute(sql).fetchall() == [(3, -3, -3, 2, 3, "public")]
