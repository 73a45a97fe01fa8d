"""Analysts' tools on the PostgreSQL port. Each is the real package, with its defaults, and DuckDB checks its answer."""

import asyncio
import json
import os
import subprocess
from collections.abc import Iterator
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import adbc_driver_postgresql.dbapi
import asyncpg
import duckdb
import pandas as pd
import polars as pl
import psycopg
import psycopg2
import pytest
import sqlalchemy

from support.cluster import running_cluster

ROOT = Path(__file__).resolve().parents[2]

PARCELS = r"""
    SELECT i::INTEGER AS id, ['north', 'O''Neil é', '', E'a,"b"\t\n' || '\N', NULL][i % 5 + 1] AS depot,
           ((i - 700) / 100)::DECIMAL(12,2) AS charge, (i / 8)::DOUBLE AS kg, i % 3 = 0 AS late,
           TIMESTAMP '2026-12-01 00:00:00.25' + i * INTERVAL 2 MINUTE AS seen, DATE '2026-12-01' + (i % 9)::INT AS due
    FROM range(3000) AS t(i)
"""
EVERYTHING = "SELECT * FROM parcels ORDER BY id"


def expected(sql: str) -> list[tuple]:
    return duckdb.connect().sql(f"WITH parcels AS ({PARCELS}) {sql}").fetchall()


@pytest.fixture(scope="module")
def url(firstlight, tmp_path_factory) -> Iterator[str]:
    folder = tmp_path_factory.mktemp("tools")
    duckdb.connect().sql(PARCELS).write_parquet(str(folder / "parcels.parquet"))
    with running_cluster(firstlight, folder, nodes=1, threads=2, memory="1GiB") as cluster:
        cluster.add_table("parcels", folder / "parcels.parquet")
        yield cluster.nodes[0].postgres.replace("admin@", f"admin:{cluster.api.token}@")


def run_tool(tool: str, program: str, *words, folder: Path) -> subprocess.CompletedProcess:
    """Runs a tool that has an environment of its own."""
    command = [ROOT / ".cache" / tool / "bin" / "python", program, *words]
    environment = os.environ | {"HOME": str(folder), "DO_NOT_TRACK": "1"}
    return subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)


def report_of(tool: str, url: str, folder: Path) -> dict:
    done = run_tool(tool, ROOT / "tests/api/clients" / f"with_{tool}.py", url, folder=folder)
    assert done.returncode == 0, done.stderr[-4000:]
    return json.loads(done.stdout.splitlines()[-1])


@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_sqlalchemy_loads_a_table_and_pandas_reads_it(url, driver):
    engine = sqlalchemy.create_engine(url.replace("postgresql:", f"postgresql+{driver}:"))
    parcels = sqlalchemy.Table("parcels", sqlalchemy.MetaData(), autoload_with=engine)
    types = "INTEGER; TEXT; NUMERIC(12, 2); DOUBLE PRECISION; BOOLEAN; TIMESTAMP; DATE"
    assert "; ".join(str(column.type) for column in parcels.columns) == types
    with engine.connect() as connection:
        total = sqlalchemy.select(sqlalchemy.func.sum(parcels.c.charge)).where(parcels.c.due > date(2026, 12, 3))
        assert connection.execute(total).all() == expected("SELECT sum(charge) FROM parcels WHERE due > '2026-12-03'")
    frame = pd.read_sql_table("parcels", engine).sort_values("id")[["id", "kg", "late", "seen"]]
    assert list(frame.itertuples(index=False)) == expected("SELECT id, kg, late, seen FROM parcels ORDER BY id")
    engine.dispose()


@pytest.mark.parametrize(
    "options", [{}, {"protocol": "cursor"}, {"partition_on": "id", "partition_num": 3}], ids=["copy", "cursor", "parts"]
)
def test_polars_reads_through_connectorx(url, options):
    assert pl.read_database_uri("SELECT * FROM parcels", url, **options).sort("id").rows() == expected(EVERYTHING)
    assert pl.read_database_uri("SELECT id FROM parcels WHERE id < 0", url, **options).shape == (0, 1)


def test_adbc_reads_binds_and_browses(url):
    with adbc_driver_postgresql.dbapi.connect(url) as connection, connection.cursor() as cursor:
        cursor.execute(EVERYTHING)
        # The driver gives a numeric as its text.
        assert [(*row[:2], Decimal(row[2]), *row[3:]) for row in cursor.fetchall()] == expected(EVERYTHING)
        cursor.execute("SELECT id, [kg] FROM parcels WHERE id < $1 AND depot = $2 ORDER BY id", (6, "north"))
        assert cursor.fetchall() == [(0, [0.0]), (5, [0.625])]
        assert connection.adbc_get_table_schema("parcels").field("seen").type == "timestamp[us]"
        (database,) = connection.adbc_get_objects().read_all().to_pylist()
        (table,) = database["catalog_db_schemas"][0]["db_schema_tables"]
        assert (table["table_name"], len(table["table_columns"])) == ("parcels", 7)


def test_asyncpg_sends_typed_parameters_and_reads_arrays(url):
    async def use() -> None:
        db = await asyncpg.connect(url)
        assert list(map(tuple, await db.fetch(EVERYTHING))) == expected(EVERYTHING)
        values = (7, date(2026, 12, 3), [2**40, None], datetime(2026, 1, 2, 3, 4, 5, 6), 0.5, [Decimal("1.50")])
        sql = """SELECT $1::int, $2::date, $3::bigint[], CAST($4 AS timestamp without time zone),
                        $5::double precision, $6::numeric(4,2)[]"""
        async with db.transaction():
            assert tuple(await db.fetchrow(sql, *values)) == values
        sql = "SELECT id FROM parcels WHERE id = ANY($1::int[]) AND kg > $2 ORDER BY id LIMIT $3 OFFSET $4"
        assert [row["id"] for row in await db.fetch(sql, [1, 9, 10, 11, 12], 1.0, 2, 1)] == [10, 11]
        assert await db.fetchval("SELECT count(*) FROM parcels WHERE id = ANY($1)", [1, 2, -3]) == 2
        await db.close()

    asyncio.run(use())


def test_psycopg2_writes_arrays_and_bytes_as_strings(url):
    with psycopg2.connect(url) as db, db.cursor() as cursor:
        sql = "SELECT count(*) FILTER (WHERE id = ANY(%s)), count(*) FILTER (WHERE depot = ANY('{north,\"\"}')), "
        cursor.execute(sql + "count(*) FILTER (WHERE id = ANY('{1,2}')), %s FROM parcels", ([], b"\0'\xff"))
        *counts, blob = cursor.fetchone()
        assert (counts, bytes(blob)) == ([0, 1200, 2], b"\0'\xff")
    db.close()


def test_ibis_lists_tables_and_builds_on_sql(url, tmp_path):
    by_late = "SELECT late, count(*), avg(kg) FROM parcels WHERE seen >= '2026-12-02' GROUP BY 1 ORDER BY 1"
    by_late = [list(row) for row in expected(by_late)]
    assert report_of("ibis", url, tmp_path) == {"tables": ["parcels"], "table": by_late, "sql": by_late}


def test_superset_charts_a_time_range_by_a_grain(url, tmp_path):
    def series(bucket: str) -> list[list]:
        sql = f"""SELECT epoch_ms(time_bucket(INTERVAL '{bucket}', seen)), count(*) FROM parcels
                  WHERE seen >= '2026-12-02 06:00' AND seen < '2026-12-04' AND due >= '2026-12-03'
                  GROUP BY 1 ORDER BY 1"""
        return [list(row) for row in expected(sql)]

    charts = {"P1D": series("1 day"), "PT15M": series("15 minutes")}
    assert report_of("superset", url, tmp_path) == {"tables": ["parcels"]} | charts


def dbt(command: str, url: str, folder: Path, files: dict[str, dict | str]) -> str:
    """What dbt prints for a project that has these files."""
    address = urlsplit(url)
    login = {"host": address.hostname, "port": address.port, "user": "dbt", "password": address.password}
    output = login | {"type": "postgres", "dbname": "firstlight", "schema": "public", "threads": 2}
    project = {
        "dbt_project.yml": {"name": "parcels", "profile": "firm"},
        "profiles.yml": {"firm": {"target": "only", "outputs": {"only": output}}},
    }
    (folder / "models").mkdir(exist_ok=True)
    for name, content in (project | files).items():
        (folder / name).write_text(content if isinstance(content, str) else json.dumps(content))
    return run_tool("dbt", "-m", "dbt.cli.main", command, "--no-send-anonymous-usage-stats", folder=folder).stdout


def test_dbt_tests_its_sources(url, tmp_path):
    related = {"relationships": {"arguments": {"to": "source('public', 'parcels')", "field": "id"}}}
    columns = [
        {"name": "id", "data_tests": ["unique", "not_null", related]},
        {"name": "depot", "data_tests": ["not_null"]},
    ]
    sources = {"sources": [{"name": "public", "tables": [{"name": "parcels", "columns": columns}]}]}
    printed = dbt("test", url, tmp_path, {"models/sources.yml": sources})
    assert "PASS=3 WARN=0 ERROR=1" in printed, printed
    assert "Got 600 results" in printed


def test_dbt_builds_its_models_and_then_replaces_them(firstlight, tmp_path):
    def models(least_kg: int) -> dict[str, dict | str]:
        return {
            "models/sources.yml": {"sources": [{"name": "public", "tables": [{"name": "parcels"}]}]},
            "models/heavy.sql": f"select * from {{{{ source('public', 'parcels') }}}} where kg >= {least_kg} -- in kg",
            "models/overdue.sql": "{{ config(materialized='ephemeral') }} select * from {{ ref('heavy') }} where late",
            "models/by_day.sql": "{{ config(materialized='table') }} select due, count(*) as n, sum(charge) as charge "
            "from {{ ref('overdue') }} group by 1",
            "models/report.sql": "with by_day as (select * from {{ ref('by_day') }}) select * from by_day",
        }

    duckdb.connect().sql(PARCELS).write_parquet(str(tmp_path / "parcels.parquet"))
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory="1GiB") as cluster:
        cluster.add_table("parcels", tmp_path / "parcels.parquet")
        token = cluster.run("token", "create", "modeller").strip()
        url = cluster.nodes[0].postgres.replace("admin@", f"admin:{token}@")
        (project := tmp_path / "project").mkdir()
        for least_kg in (100, 300):
            printed = dbt("run", url, project, models(least_kg))
            assert "PASS=3 WARN=0 ERROR=0" in printed, printed
            assert "SELECT 3" in printed, printed
            sql = (
                f"SELECT due, count(*), sum(charge) FROM parcels WHERE kg >= {least_kg} AND late GROUP BY 1 ORDER BY 1"
            )
            with psycopg.connect(url) as db:
                assert db.execute("SELECT * FROM report ORDER BY due").fetchall() == expected(sql)
                assert [name for name, *_ in db.execute("SHOW TABLES")] == ["by_day", "heavy", "parcels", "report"]


def copied(db: psycopg.Connection, sql: str) -> bytes:
    with db.cursor().copy(sql) as copy:
        return b"".join(copy)


def test_copy_keeps_text_apart_from_delimiters_and_null(url):
    query = "(SELECT id, depot FROM parcels WHERE id BETWEEN 2 AND 4 ORDER BY id)"
    with psycopg.connect(url, autocommit=True) as db:
        assert copied(db, f"COPY {query} TO STDOUT") == b'2\t\n3\ta,"b"\\t\\n\\\\N\n4\t\\N\n'
        assert copied(db, f"COPY {query} TO STDOUT WITH CSV HEADER") == b'id,depot\n2,""\n3,"a,""b""\t\n\\N"\n4,\n'
        options = "(FORMAT csv, DELIMITER ';', NULL '2', HEADER false)"
        assert copied(db, f"COPY {query} TO STDOUT {options}") == b'"2";\n3;"a,""b""\t\n\\N"\n4;2\n'
        assert len(copied(db, "COPY public.parcels TO STDOUT").splitlines()) == 3000
        with db.cursor().copy("COPY parcels (id, charge) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["int4", "numeric"])
            assert sorted(copy.rows()) == expected("SELECT id, charge FROM parcels ORDER BY id")


def test_copy_neither_writes_nor_hides_a_failure(url, tmp_path):
    with psycopg.connect(url, autocommit=True) as db:
        for rest in (f"TO '{tmp_path}/out'", "FROM STDIN", "TO STDOUT (FORMAT csv, FORCE_QUOTE *)", ""):
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                db.execute(f"COPY parcels {rest}")
        with pytest.raises(psycopg.errors.DivisionByZero):
            copied(db, "COPY (SELECT 1 // (id - 2999) FROM parcels) TO STDOUT")
        assert db.execute("SELECT 1").fetchone() == (1,)


def test_a_temporary_view_is_its_sessions_own_and_hides_a_table_only_there(url):
    listed = "SELECT count(*) FROM pg_class WHERE relkind = 'v'"
    with psycopg.connect(url, autocommit=True) as db, psycopg.connect(url) as other:
        db.execute("CREATE TEMP VIEW parcels AS SELECT 1 AS id")
        assert (db.execute(listed).fetchone(), other.execute(listed).fetchone()) == ((1,), (0,))
        counts = [session.execute("SELECT count(*) FROM parcels").fetchone() for session in (db, other)]
        assert counts == [(1,), (3000,)]
        db.execute("DROP VIEW parcels")
        assert db.execute("SELECT count(*) FROM parcels").fetchone() == (3000,)
