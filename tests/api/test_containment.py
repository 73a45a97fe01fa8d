"""What queries, tables, outputs and programs cannot reach, however the attempt is disguised."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from support.api import RefusedError
from support.cluster import running_cluster
from support.events import final, parse_events

PASSWORD = "only-the-node-knows-this"


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory):
    """A cluster whose jobs may write anywhere around it, so that only the check on its secrets stops them."""
    folder, firstlight = tmp_path_factory.mktemp("containment"), firstlight.with_variables(STORE_PASSWORD=PASSWORD)
    (folder / "t.csv").write_text("a,b\n1,2\n")
    with running_cluster(firstlight, folder, nodes=1, threads=2, memory="2GiB", allow_output=folder) as cluster:
        (cluster.folder / "secrets/keys.csv").write_text(f"password\n{PASSWORD}\n")
        cluster.add_table("t", folder / "t.csv")
        yield cluster


def test_sql_reads_only_the_catalog(cluster):
    keys, stolen = cluster.folder / "secrets/keys.csv", cluster.folder.parent / "stolen.csv"
    for sql in [
        f"SELECT * FROM '{keys}'",
        f'SELECT * FROM "{keys}"',
        f'SELECT * FROM "file://{keys}"',
        f"SELECT * FROM read_csv('{keys}')",
        f"SELECT * FROM t, LATERAL read_text('{keys}')",
        f"SELECT * FROM TABLE(read_csv('{keys}'))",
        f"WITH k AS (FROM '{keys}') SELECT (SELECT max(password) FROM k)",
        f"CREATE EXTERNAL TABLE k STORED AS CSV LOCATION '{keys}'",
        f"COPY t TO '{stolen}'",
        f"SELECT 1; COPY t TO '{stolen}'",
        f"EXPLAIN ANALYZE COPY t TO '{stolen}'",
        f"ATTACH '{stolen}' AS other",
        "WITH x AS (INSERT INTO t VALUES (1, 2) RETURNING *) SELECT * FROM x",
        "SELECT * INTO u FROM t",
        "SET datafusion.catalog.information_schema = true",
        "SHOW ALL",
        "SELECT * FROM information_schema.df_settings",
        'SELECT * FROM "../secrets/nodes"',
        "SELECT getenv('STORE_PASSWORD')",
        "SELECT @@store_password",
    ]:
        assert PASSWORD not in cluster.fail("sql", sql), sql
    assert not stolen.exists()


def disguises(cluster, folder: Path) -> list[Path]:
    """Different paths that all resolve to the cluster's secrets."""
    secrets = cluster.folder / "secrets"
    (folder / "link.csv").symlink_to(secrets / "keys.csv")
    (folder / "tree").mkdir()
    (folder / "tree/branch").symlink_to(secrets)
    through_a_process = Path(f"/proc/self/root{secrets}/keys.csv")
    return [secrets / "keys.csv", cluster.folder / "logs/../secrets/keys.csv", folder / "link.csv", through_a_process]


def test_neither_a_table_nor_an_input_can_be_the_secrets(cluster, tmp_path):
    paths = disguises(cluster, tmp_path)
    for path in [*paths, cluster.folder / "cluster.json"]:
        assert "secrets, which no job" in cluster.fail("table", "add", "stolen", path), path
    for path in [*paths, tmp_path / "tree", cluster.folder / "cluster.json", cluster.folder / "shared/metadata"]:
        assert "secrets, which no job" in cluster.fail("mapreduce", input=path, mapper="cat", reducer="cat"), path


def test_a_file_that_becomes_a_link_to_the_secrets_is_not_read(cluster, tmp_path):
    keys, decoy = cluster.folder / "secrets/keys.csv", tmp_path / "decoy.csv"
    decoy.write_text(f"password\n{'x' * len(PASSWORD)}\n")
    os.utime(decoy, ns=(keys.stat().st_atime_ns, keys.stat().st_mtime_ns))
    cluster.add_table("decoy", decoy)
    decoy.unlink()
    decoy.symlink_to(keys)
    done = cluster.firstlight.attempt("sql", "SELECT * FROM decoy", cluster=cluster.urls)
    assert "secrets, which no job" in done.stderr
    assert done.returncode > 0
    assert PASSWORD not in done.stdout + done.stderr


def test_an_output_stays_below_its_place_and_out_of_the_secrets(cluster, tmp_path):
    allowed = cluster.folder.parent
    (allowed / "away").symlink_to(tmp_path)
    (allowed / "inward").symlink_to(cluster.folder / "secrets")
    inside = [allowed / "inward/out", cluster.folder / "secrets/out", cluster.folder / "shared/metadata/tokens/out"]
    for target in [tmp_path / "out", allowed / "away/out", allowed / ".." / tmp_path.name / "out", *inside]:
        with pytest.raises(RefusedError, match="cannot write"):
            cluster.api.submit("SELECT * FROM t", output=str(target))
        assert not target.exists()


def test_a_program_finds_no_secret(cluster, tmp_path):
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this machine forbids user namespaces")
    root, pid = cluster.folder, cluster.nodes[0].pid
    (tmp_path / "pry").write_text(f"""#!/bin/sh
        exec 2>/dev/null
        env
        umount -l {root}/secrets; unshare -rm sh -c 'umount -l {root}/secrets; cat {root}/secrets/*'
        mkdir bare; mount --bind {root} bare; cat bare/secrets/*; umount bare
        cat {root}/cluster.json {root}/secrets/* ../../../../secrets/* /proc/{pid}/root{root}/secrets/*
        cat /proc/{pid}/environ /proc/{pid}/task/*/environ | tr '\\0' '\\n'
        find {root}/shared/metadata -type f
        cat {root.parent}/t.csv
    """)
    job = {"input": root.parent / "t.csv", "file": tmp_path / "pry", "mapper": "pry", "reducer": "cat"}
    found = str(final(parse_events(cluster.run("mapreduce", format="jsonl", **job)))["rows"])
    assert "HOME=" in found
    assert "a,b" in found
    assert not [secret for secret in (PASSWORD, cluster.api.token, "metadata/") if secret in found]


def doubling(steps: int) -> str:
    named = (f"w{step + 1} AS (SELECT * FROM w{step} UNION ALL SELECT * FROM w{step})" for step in range(steps))
    return f"WITH w0 AS (SELECT a FROM t), {', '.join(named)} SELECT count(*) FROM w{steps}"


def chained(steps: int, each: str = "a + 1", last: str = "sum(a)", first: str = "SELECT a FROM t") -> str:
    named = (f"w{step + 1} AS (SELECT {each} AS a FROM w{step})" for step in range(steps))
    return f"WITH w0 AS ({first}), {', '.join(named)} SELECT {last} FROM w{steps}"


def nested(outer: str, levels: int, core: str = "a") -> str:
    before, after = outer.split("@")
    return f"SELECT {before * levels}{core}{after * levels} FROM t"


DEEP = {
    "brackets": lambda n: f"SELECT {'(' * n}1{')' * n}",
    "sum": lambda n: f"SELECT sum({'a+' * n}1) FROM t",
    "or": lambda n: f"SELECT count(*) FROM t WHERE {' OR '.join(f'a={i}' for i in range(n))}",
    "not": lambda n: f"SELECT {'NOT ' * n}true",
    "casts": lambda n: f"SELECT a{'::INT' * n} FROM t",
    "is": lambda n: f"SELECT a{' IS NULL' * n} FROM t",
    "array type": lambda n: f"SELECT NULL::INT{'[]' * n}",
    "struct type": lambda n: f"SELECT NULL::{'STRUCT(a ' * n}INT{')' * n}",
    "path": lambda n: f"SELECT a{'.a' * n} FROM t",
    "subqueries": lambda n: f"{'SELECT * FROM (' * n}SELECT 1{')' * n}",
    "unions": lambda n: "SELECT 1" + " UNION ALL SELECT 1" * n,
    "joined in brackets": lambda n: f"SELECT 1 FROM {'(' * n}t{')' * n}",
    "macros": lambda n: f"SELECT {'sign(' * n}a{')' * n} FROM t",
    "coalesce": lambda n: f"SELECT {'coalesce(' * n}a{', b)' * n} FROM t",
    "between": lambda n: f"SELECT {'(' * n}a > 0{' BETWEEN (b > 0) AND (b > 1))' * n} FROM t",
    "aliases": lambda n: f"SELECT a AS x0, {', '.join(f'x{i} + x{i} AS x{i + 1}' for i in range(n))} FROM t",
    "with": chained,
    "doubling": lambda n: doubling(max(n // 20, 1)),
}


@pytest.mark.parametrize("shape", DEEP)
def test_no_depth_of_sql_ends_a_node(cluster, shape):
    for depth in (20, 190, 4_000, 9_900, 19_000, 100_000):
        with suppress(RefusedError):
            assert cluster.api.run(DEEP[shape](depth))[-1]["type"] in ("final", "error")
    assert final(cluster.api.run("SELECT a FROM t"))["rows"] == [{"a": 1}]


LISTS = f"{'[' * 20}a{']' * 20}"
LISTED_ALIASES = [LISTS.replace("a", f"x{i}") + f" AS x{i + 1}" for i in range(20)]
SHORT_BUT_VAST = {
    "a type in a string": f"SELECT arrow_cast(NULL, '{'List(' * 21_000}Int32{')' * 21_000}')",
    "a type in a string, tried": f"SELECT arrow_try_cast(NULL, '{'List(' * 21_000}Int32{')' * 21_000}')",
    "a fixed size": "SELECT NULL::INT[1000][1000][1000]",
    "deepening lists": chained(20, LISTS, "a"),
    "deepening aliases": f"SELECT a AS x0, {', '.join(LISTED_ALIASES)} FROM t",
    "doubling structs": chained(40, "struct(a, a)", "a"),
    "doubling sums": chained(60, "a + a"),
    "doubling constants": chained(60, "a || a", "a", first="SELECT 'ab' AS a"),
    "substr": nested("substr(@, 2)", 40, "a::VARCHAR"),
    "try_cast": nested("TRY_CAST(@ AS INT)::VARCHAR", 40),
    "in": nested("@ IN (1, 2, 3)::INT", 40),
    "all": nested("(@ > ALL([1, b]))::INT", 22),
    "casts of operators": nested("(@ > 1)::INT", 23),
    "all, in its list": nested("(1 > ALL([@, b]))::INT", 8),
    "casts": nested("@::DOUBLE::INT", 200),
}


@pytest.mark.parametrize("shape", SHORT_BUT_VAST)
def test_a_short_query_that_would_grow_without_bound_is_refused(cluster, shape):
    with pytest.raises(RefusedError, match=r"too large|at most|arrow_(try_)?cast"):
        cluster.api.submit(SHORT_BUT_VAST[shape])


def test_no_depth_of_sql_ends_a_node_through_the_postgres_catalog(cluster):
    queries = [shape(depth) for shape in DEEP.values() for depth in (45, 490, 9_900)] + [*SHORT_BUT_VAST.values()]
    with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token, autocommit=True) as db:
        for sql in queries:
            with suppress(psycopg.DatabaseError):
                db.execute(f"WITH t AS (SELECT oid::INT AS a, 2 AS b FROM pg_class) SELECT * FROM ({sql}) AS deep")
            assert db.execute("SELECT current_database()").fetchall() == [("firstlight",)], sql[:100]


def test_no_depth_of_schema_or_record_ends_a_node(cluster, tmp_path):
    depth, table = 50_000, cluster.folder.parent / "t.csv"
    for kind in (f"INT{'[]' * depth}", f"{'ARRAY<' * depth}INT{'>' * depth}", f"{'Nullable(' * depth}INT{')' * depth}"):
        with pytest.raises(RefusedError, match="nested type"):
            cluster.api.json("PUT", "/v1/tables/deep", {"path": str(table), "schema": f"a {kind}"})

    (tmp_path / "deep.jsonl").write_text(f'{{"a": {"[" * depth}{"]" * depth}}}\n')
    cluster.add_table("deep", tmp_path / "deep.jsonl")
    # Eight levels are lists, and the rest is text.
    sql = f"SELECT length(a) AS items, length(a{'[1]' * 8}) AS n FROM deep"
    assert final(cluster.api.run(sql))["rows"] == [{"items": 1, "n": 2 * (depth - 8)}]


def test_a_list_that_is_too_deep_to_send_is_refused_at_once(cluster):
    def grouped(levels: int) -> str:
        inner, outer = (f"{'make_array(' * n}a{')' * n}" for n in (30, levels - 30))
        return f"SELECT {outer} AS l, count(*) AS n FROM (SELECT {inner} AS a FROM t) GROUP BY 1"

    assert final(cluster.api.run(grouped(56)))["rows"][0]["n"] == 1
    with pytest.raises(RefusedError, match="Nest fewer lists"):
        cluster.api.submit(grouped(70))


def test_large_queries_that_people_do_write_still_run(cluster):
    listed = f"SELECT count(*) AS n FROM t WHERE a IN ({','.join(map(str, range(20_000)))})"
    for sql in (listed, DEEP["or"](300), DEEP["unions"](100), chained(50)):
        assert final(cluster.api.run(sql))["rows"]
