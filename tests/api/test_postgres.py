"""The PostgreSQL protocol, through the real psql, psycopg and JDBC driver. All of it is over TLS."""

import json
import math
import os
import re
import signal
import socket
import struct
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import psycopg
import pytest
from psycopg import errors

from support import data, endless
from support.cluster import Cluster, running_cluster
from support.pause_points import held_in_scan
from support.processes import freeze, kill, wait_until

ROOT = Path(__file__).resolve().parents[2]

KINDS = """
    SELECT id::INTEGER AS id, name, price::DECIMAL(20,2) AS price, ratio::DOUBLE AS ratio, seen::TIMESTAMP AS seen,
           day::DATE AS day, late, tags
    FROM (VALUES
        (1, 'O''Neil é', '12345678901234567.89', 'NaN', '2026-12-01 08:30:00.000001', '2026-12-01', true,
            ['a b', NULL]),
        (2, '', '-0.05', '1e300', '1969-12-31 23:59:59.5', '0001-01-01', false, []),
        (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
    ) AS t(id, name, price, ratio, seen, day, late, tags)
"""


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory, endless_tables) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("postgres")
    with running_cluster(firstlight, folder, nodes=3, threads=2, memory="1GiB", tls=True) as cluster:
        kinds = data.write_parquet(folder / "kinds.parquet", data.select(KINDS), block_rows=2)
        cluster.add_tables(endless_tables | {"kinds": kinds})
        yield cluster


@pytest.fixture
def db(cluster) -> Iterator[psycopg.Connection]:
    with connect(cluster) as db:
        yield db


def url_of(cluster: Cluster, node: int = 0) -> str:
    authority = cluster.firstlight.variables.get("FIRSTLIGHT_CA")
    return cluster.nodes[node].postgres + (f"?sslmode=verify-full&sslrootcert={authority}" if authority else "")


def connect(cluster: Cluster, node: int = 0, **options) -> psycopg.Connection:
    return psycopg.connect(url_of(cluster, node), **{"password": cluster.api.token, "autocommit": True} | options)


def client_environment(cluster: Cluster) -> dict[str, str]:
    return os.environ | {"PGPASSWORD": cluster.api.token, "LC_ALL": "C.UTF-8"}


def psql(cluster: Cluster, *commands: str) -> str:
    words = ["psql", "--no-psqlrc", url_of(cluster), *(f"--command={command}" for command in commands)]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return subprocess.run(words, env=client_environment(cluster), **options).stdout


def running(cluster: Cluster, node: int = 0) -> list[dict]:
    return [job for job in cluster.nodes[node].api.json("GET", "/v1/jobs") if job["state"] == "running"]


def test_psql_lists_tables_and_points_at_errors(cluster):
    assert re.search(r"public \| endless +\| table .*\n public \| kinds +\| table", psql(cluster, r"\dt"))
    described = psql(cluster, r"\d kinds")
    assert 'Table "public.kinds"' in described, described
    for column in ("id +| integer", r"price +| numeric\(20,2\)", "seen +| timestamp without", r"tags +| text\[\]"):
        assert re.search(column.replace("|", r"\|"), described), described
    for command in (r"\d", r"\d+ public.kinds", r"\dt+", r"\dn", r"\l", r"\dv", r"\di", r"\df", "EXPLAIN FROM kinds"):
        assert "ERROR" not in (printed := psql(cluster, command)), (command, printed)
    assert "12345678901234567.89 | 2026-12-01 08:30:00.000001" in psql(cluster, "SELECT price, seen FROM public.kinds")
    assert psql(cluster, "SELECT 'é'; /* é */ SELECT 'é',\n  nope FROM public.kinds").count(
        "LINE 2:   nope FROM public.kinds\n          ^"
    )


@pytest.mark.parametrize("binary", [False, True], ids=["text", "binary"])
def test_values_keep_their_types_both_ways(db, binary):
    first, second, third = db.execute("SELECT * FROM kinds ORDER BY id", binary=binary).fetchall()
    assert first[:3] == (1, "O'Neil é", Decimal("12345678901234567.89"))
    assert math.isnan(first[3])
    assert first[4:] == (datetime(2026, 12, 1, 8, 30, 0, 1), date(2026, 12, 1), True, ["a b", None])
    assert second == (2, "", Decimal("-0.05"), 1e300, datetime(1969, 12, 31, 23, 59, 59, 500000), date.min, False, [])
    assert third == (3, *[None] * 7)

    values = [-(2**63), 7, 0.1, -math.inf, 5e-324, True, b"\0\xff'", b"", "a'b\\' $1 -- é\n", [1, None, -3]]
    values += map(Decimal, ["0", "0.00", "-0.00001", "10000", "1E+5", "123456789012345678901234567890.123456"])
    values += [date(1999, 12, 31), time(23, 59, 59, 5), datetime(2026, 1, 2, 3, 4, 5, 6), datetime.now(UTC)]
    values += [timedelta(days=-2, seconds=5, microseconds=1), timedelta(0), None]
    for value in values:
        assert db.execute(f"SELECT %{'b' if binary else 't'}", [value], binary=binary).fetchone() == (value,)
    sql = "SELECT max(seen) - min(seen), {'a': count(*)}, 0.1::REAL FROM kinds"
    length, struct_, real = db.execute(sql, binary=binary).fetchone()
    assert (length, struct_, real) == (first[4] - second[4], {"a": 3}, pytest.approx(0.1))


def test_a_parameter_is_never_read_as_sql(db):
    for hostile in ["' OR 1=1 --", "\\' OR 1=1 --", "x'; SELECT 1; --", "*/ OR 1=1 /*", "$2", "$$"]:
        sql = "SELECT count(*) /* /* $9 */ ' */ FROM kinds WHERE name = %s AND name <> E'\\'$1' AND id < 9-%s"
        assert db.execute(sql, [hostile, -1]).fetchone() == (0,)
    assert db.execute(sql, ["O'Neil é", -1]).fetchone() == (1,)
    with pytest.raises(errors.InvalidTextRepresentation):
        db.execute("SELECT id FROM kinds WHERE id = %s", ["1 OR 1=1"])
    sql = "SELECT id FROM kinds WHERE (name = ANY(%s) OR id = ANY(%s)) AND day <= %s ORDER BY id LIMIT %s"
    assert db.execute(sql, [["O'Neil é", '"'], [2, 5], "2026-12-01", 5], prepare=True).fetchall() == [(1,), (2,)]


def test_a_timestamp_ignores_its_offset_as_in_postgresql(db):
    for moment in ("2026-12-01 08:30:00.000001+02", "2026-12-01T08:30:00.000001+02:00"):
        assert db.execute("SELECT id FROM kinds WHERE seen = %s", [moment]).fetchall() == [(1,)]


def test_type_names_mean_what_they_do_in_postgresql(db):
    doubles = ["CAST(n AS float)", "n::FLOAT", "n::pg_catalog.float8", "n::float(25)", "float '16777217'"]
    doubles += ["(CAST([n] AS float[]))[1]", "(SELECT max(float) FROM (SELECT 16777217 AS float))"]
    singles = ["n::real", "n::float4", "CAST(n AS float(24))"]
    sql = f"SELECT {', '.join(doubles + singles)} FROM (SELECT 16777217 AS n)"
    assert db.execute(sql, binary=True).fetchone() == (*[2**24 + 1] * len(doubles), *[2**24] * len(singles))
    sql = "SELECT 1.23456::numeric, round(CAST(0.0049 AS decimal), 2), 1.23456::numeric(3,1)"
    assert db.execute(sql).fetchone() == (Decimal("1.23456"), 0, Decimal("1.2"))


def test_a_setting_that_would_change_answers_is_refused_rather_than_ignored(cluster, db):
    for setting in [
        *["TIME ZONE 'Nowhere'", "TIME ZONE -8", "LOCAL timezone TO 'UTC+10'", "SESSION \"TimeZone\" = 'U'"],
        *["DateStyle = 'SQL, DMY'", "IntervalStyle = iso_8601", "NAMES 'LATIN1'", "standard_conforming_strings = off"],
        *["extra_float_digits = 0", "bytea_output = escape", "transform_null_equals = on", "search_path = other"],
        *["role = ada", "lc_time = 'de_DE'", "TRANSACTION SNAPSHOT '1'"],
    ]:
        with pytest.raises(errors.FeatureNotSupported):
            db.execute(f"SET {setting}")
    with pytest.raises(errors.UndefinedFunction):
        db.execute("SELECT set_config('TimeZone', 'Asia/Tokyo', false)")
    for options in ("-c TimeZone=Nowhere", "--timezone=+09"):
        with pytest.raises(psycopg.OperationalError, match="always UTC"):
            connect(cluster, options=options)

    for setting in [
        *["TIME ZONE 'Etc/UTC'", "TIME ZONE LOCAL", "TIME ZONE 0", "timezone = '+00:00'", "timezone TO DEFAULT"],
        *["DateStyle = ISO", "NAMES 'utf-8'", "extra_float_digits = 3", 'search_path = "$user", public'],
        *["work_mem = '1GB'", "enable_seqscan = off", "app.tenant = 7"],
    ]:
        db.execute(f"SET {setting}")
    assert db.execute("SHOW TIME ZONE").fetchone() == ("UTC",)


def test_a_statement_is_described_without_being_run(cluster, db):
    before = len(cluster.api.json("GET", "/v1/jobs"))
    db.pgconn.prepare(b"s", b"SELECT price, count(*) AS n FROM kinds WHERE id > $1 AND seen < $2 GROUP BY price")
    about = db.pgconn.describe_prepared(b"s")
    names = {kind.oid: kind.name for kind in db.adapters.types}
    assert [names[about.param_type(i)] for i in range(about.nparams)] == ["int4", "timestamp"]
    assert [(about.fname(i), names[about.ftype(i)]) for i in range(2)] == [(b"price", "numeric"), (b"n", "int8")]
    assert len(cluster.api.json("GET", "/v1/jobs")) == before


def test_errors_have_their_sqlstates_and_positions(db):
    for sql, state, culprit in [
        ("SELECT 1 FROM public.nowhere", "42P01", "nowhere"),
        ("SELECT id, nope FROM kinds", "42703", "nope"),
        ("SELECT 1 +* 2 FROM", "42601", None),
        ("SELECT 'open", "42601", "'open"),
        ("SELECT nope(id) FROM kinds", "42883", "nope"),
        ("SELECT id // (id - id) FROM kinds", "22012", None),
        ("SELECT 9223372036854775807 + id FROM kinds", "22003", None),
        ("DELETE FROM kinds", "25006", None),
        ("SET firstlight.until_error = '200%'", "22023", None),
        ("SET firstlight.until_eror = '2%'", "22023", None),
    ]:
        with pytest.raises(psycopg.Error) as raised:
            db.execute(sql)
        assert raised.value.sqlstate == state, raised.value
        assert not culprit or int(raised.value.diag.statement_position) == sql.index(culprit) + 1
    with db.transaction():
        with pytest.raises(errors.UndefinedTable), db.transaction():
            db.execute("FROM nowhere")
        assert db.execute("SELECT 1").fetchone() == (1,)


def test_the_catalog_answers_what_other_tools_ask_within_limits(db):
    sql = (
        "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = %s ORDER BY ordinal_position"
    )
    assert db.execute(sql, ["endless"]).fetchall() == [("id", "bigint"), ("lane", "text"), ("kg", "double precision")]
    sql = """
        SELECT c.relname, k.conname FROM pg_class c LEFT JOIN pg_catalog.pg_constraint k ON k.conrelid = c.oid
        WHERE c.relname NOT LIKE 'k/_nds' ESCAPE '/' ORDER BY 1
    """
    assert db.execute(sql).fetchall() == [("endless", None), ("kinds", None)]
    assert db.execute("SELECT count(*), max(i.indrelid) FROM pg_index i").fetchall() == [(0, None)]
    with pytest.raises(errors.UndefinedFunction):
        db.execute("SELECT repeat(version(), 1000000000)")


def test_an_estimate_comes_only_when_asked_for_and_says_so(db):
    notices = []
    db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    with db.transaction():
        db.execute("SET LOCAL firstlight.until_error = '10%'")
        rows = db.execute(endless.STOPPING_SQL.replace(", 20)", ", 30)")).fetchall()
    (notice,) = notices
    assert 0 < float(re.search(r"estimate, with coverage ([\d.]+)%", notice)[1]) < 100
    assert db.execute("SHOW firstlight.until_error").fetchone() == ("off",)
    exact = db.execute(endless.QUICK_SQL).fetchall()
    assert len(notices) == 1
    assert sum(n for _, n, _ in exact) == 2_000_000
    assert rows == [(lane, pytest.approx(n, rel=0.3), pytest.approx(kg, rel=0.3)) for lane, n, kg in exact]


def test_an_estimate_that_would_lack_rows_is_made_exact(db):
    db.execute("SET firstlight.until_error = '90%'")
    rows = db.execute("SELECT id % 12000 AS bay, avg(kg + 100), count(*) FROM endless GROUP BY bay").fetchall()
    assert (len(rows), sum(n for _, _, n in rows)) == (12_000, 2_000_000)


def test_a_large_answer_has_every_row_once(db):
    rows = db.execute("SELECT id, repeat(lane, 20) FROM endless WHERE id < 600000 ORDER BY id").fetchall()
    assert [id_ for id_, _ in rows] == list(range(600_000))


def test_a_cursor_gives_every_row_once(cluster, db):
    with db.transaction(), db.cursor("Ids") as cursor:
        cursor.execute("SELECT id FROM endless WHERE id < %s ORDER BY id", [250])
        assert cursor.fetchmany(2) == [(0,), (1,)]
        assert [id_ for (id_,) in cursor] == list(range(2, 250))
    assert "(3 rows)" in psql(cluster, r"\set FETCH_COUNT 2", "SELECT id FROM kinds")


def test_whatever_stops_a_query_stops_its_job_and_gives_no_rows(cluster, db):
    def from_elsewhere() -> None:
        cluster.api.cancel(running(cluster)[0]["job"])

    with ThreadPoolExecutor() as pool:
        for stop in (db.cancel, db.cancel_safe, from_elsewhere):
            query = pool.submit(db.execute, endless.SQL)
            wait_until(lambda: any(job["coverage"] for job in running(cluster)), "an estimate")
            stop()
            assert isinstance(query.exception(), errors.QueryCanceled)
            wait_until(lambda: not running(cluster), "the job's end")
    assert "statement timeout" in psql(cluster, "SET statement_timeout = '200ms'", endless.SQL)
    wait_until(lambda: not running(cluster), "the job's end")
    with subprocess.Popen(["psql", url_of(cluster), "-c", endless.SQL], env=client_environment(cluster)) as client:
        wait_until(lambda: running(cluster), "the job")
        client.kill()
    wait_until(lambda: not running(cluster), "the job's end")


def test_tokens_roles_and_tls_hold_as_over_http(cluster):
    def token(role: str) -> dict:
        return cluster.api.json("POST", "/v1/tokens", {"user": "ada", "role": role})

    for options, why in [
        ({"password": "guess"}, "authentication failed"),
        ({"password": token("ingest")["token"]}, "needs the analyst role"),
        ({"sslmode": "disable"}, "only TLS"),
    ]:
        with pytest.raises(psycopg.OperationalError, match=why):
            connect(cluster, **options)
    ada = token("analyst")
    with connect(cluster, 1, password=ada["token"]) as db, ThreadPoolExecutor() as pool:
        assert db.execute("SELECT current_user").fetchone() == ("ada",)
        query = pool.submit(db.execute, endless.SQL)
        assert wait_until(lambda: running(cluster), "the job")[0]["user"] == "ada"
        cluster.api.json("DELETE", f"/v1/tokens/{ada['id']}")
        assert "revoked" in str(query.exception())
    wait_until(lambda: not running(cluster), "the job's end")


def test_the_jdbc_driver_browses_prepares_fetches_and_cancels(cluster):
    url = "jdbc:" + url_of(cluster).replace("admin@", "")
    java = ["java", "-Duser.timezone=Asia/Tokyo", "-cp", ROOT / ".cache/jdbc/postgresql.jar"]
    command = [*java, ROOT / "tests/api/clients/Jdbc.java", url, endless.SQL]
    done = subprocess.run(command, env=client_environment(cluster), capture_output=True, text=True)
    assert done.stdout.splitlines() == [
        "schemas [information_schema, pg_catalog, public]",
        "tables [kinds, TABLE]",
        "columns [id, int4, 4, name, text, 12, price, numeric, 2, ratio, float8, 8, seen, timestamp, 93, "
        "day, date, 91, late, bool, -7, tags, _text, 2003]",
        "size [20, 2]",
        *["keys []", "foreign []", "indexes []", "session true public", "described numeric"],
        *["row 12345678901234567.89 2026-12-01 08:30:00.000001 NaN"] * 8,
        f"sum {sum(range(25_000))}",
        "cancelled 57014",
    ], done.stderr
    wait_until(lambda: not running(cluster), "the job's end")


@pytest.mark.parametrize("value", ["INTERVAL '7 days'", "7"])
def test_jdbc_reads_a_value_as_an_object(cluster, value):
    url = "jdbc:" + url_of(cluster).replace("admin@", "") + "&options=-cTimeZone=UTC"
    java = ["java", "-cp", ROOT / ".cache/jdbc/postgresql.jar", ROOT / "tests/api/clients/Objects.java"]
    done = subprocess.run([*java, url, cluster.api.token, f"SELECT {value}"], capture_output=True, text=True)
    assert "7" in done.stdout, done.stderr


def test_a_query_outlives_its_coordinator_and_a_node_keeps_its_port(firstlight, tmp_path, endless_tables):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory="1GiB") as cluster:
        cluster.add_tables(endless_tables)
        urls, (first, _, last) = [node.postgres for node in cluster.nodes], cluster.nodes
        assert re.fullmatch(r"postgresql://admin@127\.0\.0\.1:\d+/firstlight", urls[0])
        # The job runs long enough for the fault to hit it, but does end.
        sql = endless.SQL.replace("60", "10")
        with connect(cluster) as db, ThreadPoolExecutor() as pool:
            exact = db.execute(endless.QUICK_SQL).fetchall()
            with held_in_scan(95) as pause:
                query = pool.submit(db.execute, sql.replace("FROM", f"{pause} FROM"))
                (job,) = wait_until(lambda: [it for it in running(cluster, 1) if it["coverage"]], "an estimate")
                assert job["coordinator"] == first.id
                freeze(first.pid)
            progress = f"/v1/jobs/{job['job']}"
            wait_until(lambda: cluster.nodes[1].api.json("GET", progress)["takeovers"], "an successor")
            os.kill(first.pid, signal.SIGCONT)
            kill(last.pid)
            assert query.result().fetchall() == exact
        cluster.up()
        assert [it["postgres"] for it in json.loads((cluster.folder / "cluster.json").read_text())["nodes"]] == urls

        address = urlsplit(urls[2])
        for junk in (b"GET / HTTP/1.1\r\n\r\n", struct.pack("!ii", -1, 196608), struct.pack("!ii", 9, 196608) + b"x"):
            with socket.create_connection((address.hostname, address.port)) as stranger:
                stranger.sendall(junk)
        with connect(cluster, 2) as db:
            assert db.execute(endless.QUICK_SQL).fetchall() == exact


@pytest.mark.parametrize(
    ("sql", "later", "kg"),
    [("SELECT sum(kg) AS kg FROM t", "id,kg\n1,2.5\n", b"2.5\n"), ("SELECT * FROM t", "kg,id\n3,1\n", b"3.0\n")],
    ids=["type", "order"],
)
def test_jdbc_prepares_again_when_a_tables_columns_change(firstlight, tmp_path, sql, later, kg):
    """From its fifth run on, the driver keeps a statement on the server, and no longer asks for its columns."""
    (table := tmp_path / "t.csv").write_text("id,kg\n1,2\n")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1) as cluster:
        cluster.add_table("t", table)
        url = f"jdbc:postgresql://{cluster.nodes[0].postgres.split('@')[-1]}"
        java = ["java", "-cp", ROOT / ".cache/jdbc/postgresql.jar", ROOT / "tests/api/clients/Prepared.java"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen([*java, url, cluster.api.token, sql], **pipes) as client:

            def execute() -> bytes:
                client.stdin.write(b"x")
                return client.stdout.readline()

            assert [execute() for _ in range(8)] == [b"2.0\n"] * 8
            table.write_text(later)
            cluster.add_table("t", table)
            assert execute() == kg


@pytest.mark.parametrize(
    "names",
    [
        ("sender's city", "recipient's city"),
        ("forecast(kg)", "forecast(m3)"),
        ("'kg'", "'m3'"),
    ],
)
def test_a_prepared_statement_notices_that_columns_with_odd_names_have_swapped(firstlight, tmp_path, names):
    first, second = names
    (table := tmp_path / "t.csv").write_text(f"{first},{second}\n1,2\n")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1) as cluster:
        cluster.add_table("t", table)
        with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token, autocommit=True) as connection:
            session = connection.pgconn
            session.prepare(b"all", b"SELECT * FROM t")
            assert session.describe_prepared(b"all").fname(0) == first.encode()
            table.write_text(f"{second},{first}\n2,1\n")
            cluster.add_table("t", table)
            result = session.exec_prepared(b"all", [])
            assert b"cached plan" in result.error_message or result.get_value(0, 0) == b"1"


def test_a_statement_with_parameters_notices_that_quoted_columns_have_swapped(firstlight, tmp_path):
    (table := tmp_path / "t.csv").write_text("'kg','m3'\n1,2\n")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1) as cluster:
        cluster.add_table("t", table)
        with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token, autocommit=True) as connection:
            session = connection.pgconn
            session.prepare(b"some", b"SELECT * FROM t WHERE 'a' = $1")
            assert session.describe_prepared(b"some").fname(0) == b"'kg'"
            table.write_text("'m3','kg'\n2,1\n")
            cluster.add_table("t", table)
            assert b"cached plan" in session.exec_prepared(b"some", [b"a"]).error_message
