"""What dashboards and SQL browsers need of the PostgreSQL port: their schema queries, estimates, and a time zone.

Grafana, Metabase and DBeaver are not run here. The queries have the constructs that theirs have.
"""

from collections.abc import Iterator
from contextlib import closing
from datetime import UTC, date, datetime
from functools import partial

import psycopg
import psycopg2
import pytest
import sqlalchemy
from psycopg import errors

from support import data, endless
from support.cluster import Cluster, running_cluster
from support.pause_points import between_cuts

SHIFTS = """SELECT 7 AS "Bay no", TIMESTAMPTZ '2026-12-01 20:00:00Z' AS began, TIMESTAMP '2026-12-01 20:00' AS due"""

ON_SEARCH_PATH = """quote_ident(table_schema) IN (
    SELECT CASE trim(path[n]) WHEN '"$user"' THEN user ELSE trim(path[n]) END
    FROM string_to_array(current_setting('search_path'), ',') path, generate_series(
        array_lower(string_to_array(current_setting('search_path'), ','), 1),
        array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS n)"""

SCHEMA_QUERIES = {
    "grafana-tables": (
        f"""SELECT CASE WHEN {ON_SEARCH_PATH} THEN quote_ident(table_name) END FROM information_schema.tables
            ORDER BY CASE WHEN {ON_SEARCH_PATH} THEN 0 ELSE 1 END, 1""",
        [("endless",), ("shifts",)],
    ),
    "grafana-columns": (
        f"""SELECT quote_ident(column_name) FROM information_schema.columns
            WHERE CASE WHEN array_length(parse_ident('shifts'), 1) = 2 THEN table_name = (parse_ident('shifts'))[2]
                       ELSE table_name = 'shifts' AND {ON_SEARCH_PATH} END ORDER BY ordinal_position""",
        [('"Bay no"',), ("began",), ("due",)],
    ),
    "metabase-privileges": (
        """SELECT t.name AS table, has_table_privilege(current_user, replace(t.name, '"', ''), 'select') AS select
           FROM (SELECT tablename AS name FROM pg_tables UNION SELECT viewname FROM pg_views) t ORDER BY 1""",
        [("endless", True), ("shifts", True)],
    ),
    "metabase-row-counts": (
        """SELECT nullif(s.n_live_tup, 0) FROM pg_class c LEFT JOIN pg_stat_user_tables s ON s.relname = c.relname
           ORDER BY 1""",
        [(1,), (2_000_000,)],
    ),
    "metabase-fields": (
        """SELECT format('"%s".%I', udt_schema, column_name),
                  col_description(CAST(format('%I', table_name) AS regclass), ordinal_position)
           FROM "information_schema"."columns" WHERE udt_name = 'int4'""",
        [('"pg_catalog"."Bay no"', None)],
    ),
    "dbeaver-schemas": (
        "SELECT n.oid, n.* FROM pg_namespace n WHERE nspname = 'public'",
        [(2200, 2200, "public", 10, None)],
    ),
    "dbeaver-keywords": (
        "SELECT string_agg(word, ',') FROM pg_get_keywords() WHERE word <> ALL ('{set,a}'::text[]) AND word ~ '^sel'",
        [("select",)],
    ),
}


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory, endless_tables) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("dashboards")
    with running_cluster(firstlight, folder, nodes=1, threads=2, memory="1GiB") as cluster:
        shifts = data.write_parquet(folder / "shifts.parquet", data.select(SHIFTS), block_rows=1)
        cluster.add_tables(endless_tables | {"shifts": shifts})
        yield cluster


def connect(cluster: Cluster, **options) -> psycopg.Connection:
    return psycopg.connect(cluster.nodes[0].postgres, **{"password": cluster.api.token, "autocommit": True} | options)


@pytest.mark.parametrize("name", SCHEMA_QUERIES)
def test_a_query_of_the_schema(cluster, name):
    sql, rows = SCHEMA_QUERIES[name]
    with connect(cluster) as db:
        assert db.execute(sql).fetchall() == rows


@pytest.mark.parametrize("by", ["token", "connection"])
def test_unchanged_sql_gets_an_estimate_with_its_intervals(cluster, by):
    if by == "token":
        options = {"password": cluster.run("token", "create", "grafana", until_error="10%", intervals=True).strip()}
        assert "±10%, with intervals" in cluster.run("token", "list")
    else:
        options = {"options": "-cfirstlight.until_error=10% -cfirstlight.intervals=on"}
    with connect(cluster, row_factory=psycopg.rows.dict_row, **options) as db:
        rows = db.execute(endless.STOPPING_SQL).fetchall()
        *_, stopped = cluster.api.watch(cluster.api.json("GET", "/v1/jobs")[-1]["job"])
        assert stopped["reason"] == "until_error"
        for row, own, bounds in zip(rows, stopped["rows"], stopped["intervals"], strict=True):
            ends = {f"{name}_{end}": bounds[name][at] for name in bounds for at, end in enumerate(["low", "high"])}
            assert list(row.items()) == list((own | ends | {"coverage": stopped["coverage"]}).items())

        db.execute("SET firstlight.until_error = off")
        sql = 'SELECT "Bay no" AS coverage, count(*) AS n, max(due)::text AS last FROM shifts GROUP BY 1'
        exact = {"coverage": 7, "n": 1, "last": "2026-12-01 20:00:00"}
        assert db.execute(sql).fetchall() == [exact | {"n_low": 1, "n_high": 1, "coverage_": 1}]
        assert db.execute("SELECT 1 AS up").fetchall() == [{"up": 1}]
        db.execute("SET firstlight.intervals = off")
        assert db.execute(sql).fetchall() == [exact]


@pytest.mark.parametrize(
    ("intervals", "options", "through_sqlalchemy", "may_stop"),
    [
        (True, "", False, True),
        (False, "", False, False),
        (True, "-cfirstlight.intervals=off", False, False),
        (True, "", True, False),
        (True, "-cfirstlight.until_error=10%", True, True),
    ],
)
def test_a_tokens_estimates_go_only_where_their_marks_do(
    cluster, tmp_path, intervals, options, through_sqlalchemy, may_stop
):
    """Superset connects through SQLAlchemy, and drops both the notice and the further columns."""
    parcels = data.write_parquet_folder(tmp_path, data.select("FROM range(400000)"), 4000)
    cluster.add_sampled_table("parcels", parcels, "1/16")
    grant = {"user": "board", "role": "analyst", "until_error": "10%", "intervals": intervals}
    token = cluster.api.json("POST", "/v1/tokens", grant)["token"]
    open_connection = partial(psycopg2.connect, cluster.nodes[0].postgres, password=token, options=options)
    engine = sqlalchemy.create_engine("postgresql+psycopg2://", creator=open_connection, poolclass=sqlalchemy.NullPool)
    with closing(engine.raw_connection() if through_sqlalchemy else open_connection()) as db:
        db.cursor().execute(f"SELECT count(*) FROM parcels {between_cuts(4)}")
    assert (cluster.api.json("GET", "/v1/jobs")[-1]["state"] == "stopped") == may_stop
    cluster.run("table", "drop", "parcels")


def test_every_answer_that_the_sessions_time_zone_bears_on_is_in_that_zone(cluster):
    with connect(cluster, options="-cTimeZone=Asia/Tokyo") as db:
        began, day = db.execute("SELECT max(began), date_part('day', due) FROM shifts GROUP BY 2").fetchone()
        assert (began, began.hour, day) == (datetime(2026, 12, 1, 20, tzinfo=UTC), 5, 1)
        midnight, due = datetime(2026, 12, 1, 15, tzinfo=UTC), datetime(2026, 12, 1, 11, tzinfo=UTC)
        for sql, values in {
            "SELECT date_trunc('day', began) FROM shifts": [midnight],
            "SELECT count(*) FROM shifts WHERE began < '2026-12-02'": [0],
            "SELECT count(*) FILTER (WHERE began < '2026-12-02') FROM shifts": [0],
            "SELECT b::date FROM (SELECT * FROM shifts LIMIT 5) AS t(a, b, c)": [date(2026, 12, 2)],
            "SELECT (SELECT max(began) FROM shifts)::date": [date(2026, 12, 2)],
            "SELECT began FROM shifts UNION SELECT due FROM shifts": [due, began],
            "SELECT began FROM shifts UNION ALL SELECT TIMESTAMP '2026-12-02 00:00:00'": [midnight, began],
            "SELECT 1 FROM shifts WHERE due IN (SELECT began FROM shifts)": [],
            "SELECT 1 FROM shifts WHERE due < TIMESTAMPTZ '2026-12-02 00:00:00+09'": [1],
            "SELECT current_date = (now() AT TIME ZONE 'Asia/Tokyo')::date": [True],
            "SELECT 1 FROM shifts a JOIN shifts b ON a.began = b.due": [],
        }.items():
            assert sorted(value for (value,) in db.execute(sql)) == values, sql
        for sql in ["SELECT current_user, now()::date", "SELECT version(), current_timestamp"]:
            with pytest.raises(errors.FeatureNotSupported, match=r"Asia/Tokyo.*a query of its own"):
                db.execute(sql)
        db.execute("SET TIME ZONE 'Etc/UTC'")
        began, day = db.execute("SELECT began, date_part('day', began) FROM shifts").fetchone()
        assert (began.hour, day) == (20, 1)
