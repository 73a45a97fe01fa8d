"""Values keep their meaning through drivers, parameters, settings and the catalog."""

import datetime as dt
import subprocess
import time
from contextlib import suppress

import numpy as np
import pandas as pd
import psycopg
import pytest
import sqlalchemy

import firstlight
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import running_cluster
from support.files import SMALL
from support.sessions import cases, rows, session

ROOT = RELEASE_BUILD.parents[2]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("clients"), nodes=2, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    with firstlight.connect(cluster.folder) as db:
        yield db


@pytest.mark.parametrize("relation", ["view", "folder", "control"])
def test_a_client_that_reads_the_catalog_gets_the_latest_values(cluster, db, tmp_path, relation):
    """A column of whole numbers gains fractions: by a new upload below a view, or by a new Parquet file."""
    if relation == "folder":
        pd.DataFrame({"goal": [1]}).to_parquet(tmp_path / "first.parquet")
        db.add_table(name := "growing", tmp_path)
        db.wait_for_table(name)
        pd.DataFrame({"goal": [2.75]}).to_parquet(tmp_path / "second.parquet")
        time.sleep(2)
    else:
        db.upload_table("plans", pd.DataFrame({"goal": [1, 2]}))
        db.sql("CREATE OR REPLACE VIEW all_plans AS SELECT * FROM plans")
        db.upload_table("plans", pd.DataFrame({"goal": [1, 2.75]}))
        name = "all_plans" if relation == "view" else "plans"
    url = cluster.nodes[0].postgres.replace("postgresql://admin@", f"postgresql+psycopg://admin:{cluster.api.token}@")
    assert sorted(pd.read_sql_table(name, sqlalchemy.create_engine(url)).goal) == [1, 2.75]


JDBC = """
import java.sql.*;

public class Times {
    public static void main(String[] given) throws Exception {
        var connection = DriverManager.getConnection(given[0], "admin", given[1]);
        var statement = connection.prepareStatement(given[2]);
        connection.createStatement().execute("DROP VIEW IF EXISTS later");
        long count = -1;
        for (int run = 0; count < 0; run++) {
            if (run == 8) connection.createStatement().execute("CREATE VIEW later AS FROM hours");
            boolean hasUnit = given[2].contains("date_part");
            statement.setTimestamp(hasUnit ? 2 : 1, Timestamp.valueOf("2026-01-01 10:00:00"));
            if (hasUnit) statement.setString(1, "hour");
            try {
                count = statement.execute() && statement.getResultSet().next()
                    ? statement.getResultSet().getLong(1) : statement.getUpdateCount();
            } catch (SQLException error) {
                if (run >= 8) throw error;
            }
        }
        System.out.println(count);
    }
}
"""
UNTYPED = {
    "create_table": "CREATE OR REPLACE TABLE kept AS SELECT * FROM hours WHERE at >= ?",
    "date_part": "SELECT count(date_part(?, at)) FROM hours WHERE at >= ?",
    "between_columns": "SELECT count(*) FROM hours WHERE ? BETWEEN at - INTERVAL '1 day' AND at",
    "prepared_while_missing": "SELECT count(*) FROM later WHERE at >= ?",
    "control": "SELECT count(*) FROM hours WHERE at >= ?",
}


@pytest.mark.parametrize("case", UNTYPED)
def test_jdbcs_timestamp_keeps_its_time_of_day(cluster, db, tmp_path, case):
    (tmp_path / "hours.csv").write_text("at,n\n" + "".join(f"2026-01-01 {it:02}:00:00,{it}\n" for it in range(24)))
    db.upload_table("hours", tmp_path / "hours.csv")
    (tmp_path / "Times.java").write_text(JDBC)
    url = cluster.nodes[0].postgres.replace("postgresql://admin@", "jdbc:postgresql://")
    java = [
        "java",
        "-Duser.timezone=Europe/Athens",
        "-cp",
        ROOT / ".cache/jdbc/postgresql.jar",
        tmp_path / "Times.java",
    ]
    done = subprocess.run([*java, url, cluster.api.token, UNTYPED[case]], capture_output=True, text=True)
    assert done.stdout + done.stderr == "14\n"


@cases("create_table")
def test_an_untyped_number_is_not_rounded(cluster, case):
    with session(cluster) as connection:
        connection.execute("CREATE OR REPLACE TABLE charges AS SELECT 0.10::DECIMAL(10,2) AS charge")
        head = "" if case == "control" else "CREATE OR REPLACE TABLE dear AS"
        assert connection.execute(f"{head} SELECT * FROM charges WHERE charge >= %s", ["0.104"]).rowcount == 0


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("array_remove(array_agg(x ORDER BY x), NULL)", [1, 2, 2]),
        ("array_remove(array_agg(x ORDER BY x), 2)", [1, None]),
        ("array_replace(array_agg(x ORDER BY x), 2, 0)", [1, 0, 0, None]),
        ("array_remove(array_agg(x ORDER BY x), 1)", [2, 2, None]),
    ],
    ids=["remove_nulls", "remove_twice", "replace_twice", "control"],
)
def test_postgresqls_array_functions_answer_as_there_or_are_refused(cluster, expression, expected):
    with session(cluster) as connection, suppress(psycopg.Error):
        found = connection.execute(f"SELECT {expression} FROM (VALUES (1), (2), (2), (NULL)) AS t(x)").fetchall()
        assert found == [(expected,)]


@cases("one_message")
def test_set_local_lasts_for_the_statements_of_its_message(cluster, case):
    script = "SET LOCAL TIME ZONE 'Asia/Tokyo'; SELECT (TIMESTAMPTZ '2026-03-08 15:00:00+00')::DATE"
    with session(cluster) as connection:
        cursor = connection.execute(f"BEGIN; {script}" if case == "control" else script)
        while not cursor.description:
            cursor.nextset()
        assert cursor.fetchall() == [(dt.date(2026, 3, 9),)]


MIXED = {
    "category_of_time_and_number": pd.Series([dt.datetime(2026, 1, 1), 45000], dtype="category"),
    "category_of_date_and_time": pd.Series([dt.date(2026, 1, 1), dt.datetime(2026, 1, 2, 12)], dtype="category"),
    "half_float_and_integer": pd.Series([np.float16(1.5), 2049], dtype=object),
    "control": pd.Series([dt.datetime(2026, 1, 1), 45000], dtype=object),
}


@pytest.mark.parametrize("case", MIXED)
def test_a_frames_values_are_kept_or_refused(db, case):
    with suppress(TypeError):
        db.upload_table("mixed", pd.DataFrame({"at": MIXED[case]}))
        assert [row["at"] for row in db.sql("FROM mixed").exact().rows] == list(MIXED[case])


@pytest.mark.parametrize("value", ["2026-03-09 -04", "2026-03-09 00:00:00-04"], ids=["set_date", "control"])
def test_jdbcs_date_meets_an_instant(cluster, value):
    """`setDate` sends the first of these texts, with no type."""
    sql = "SELECT count(*) FROM (SELECT TIMESTAMPTZ '2026-03-09 12:00:00+00' AS at) WHERE at >= %s"
    assert rows(session(cluster), sql, [value]) == [(1,)]
