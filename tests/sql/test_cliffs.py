"""Queries whose cost once grew far faster than their input give DuckDB's rows, within a small node's memory."""

from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest

from support.cluster import Cluster, running_cluster
from support.events import final
from support.oracle import Oracle
from support.tables import Table, Tables


def written(folder: Path, **selects: str) -> Tables:
    for name, select in selects.items():
        duckdb.sql(f"COPY ({select}) TO '{folder / name}.parquet'")
    return {name: Table(folder / f"{name}.parquet") for name in selects}


def assert_agrees(cluster: Cluster, oracle: Oracle, sql: str) -> None:
    assert oracle.compute(sql).difference(final(cluster.api.run(sql))["rows"]) is None, sql[:300]


@pytest.mark.parametrize("frame", ["", "ROWS 700 PRECEDING", "RANGE BETWEEN 900 PRECEDING AND 5 FOLLOWING"])
def test_percentiles_over_long_frames(cluster, load, tmp_path, frame):
    rows = """SELECT i AS id, i + i // 2500 * 800 AS minute, i % 2 AS side,
        if(i % 9 = 0 OR i BETWEEN 3000 AND 4600, NULL, (i * 7919 % 503 + i // 10)::DOUBLE) AS ms
        FROM range(7000) t(i)"""
    oracle = load(written(tmp_path, t=rows))
    for call in ["median(ms)", "quantile_cont(ms, 0.9)", "median(DISTINCT ms)", "quantile_cont(ms, 0.0)"]:
        sql = f"SELECT id, round({call} OVER (PARTITION BY side ORDER BY minute {frame}), 6) AS x FROM t"
        assert_agrees(cluster, oracle, f"SELECT count(x) AS n, sum(x * id) AS mixed FROM ({sql})")


def test_patterns_from_a_column(cluster, load, tmp_path):
    notes = "SELECT if(i % 50 = 0, NULL, 'Côté Door ' || i % 500 || ' by van ' || i % 30) AS note FROM range(2000) t(i)"
    words = "SELECT ['%door ', 'CÔT_ %', 'Côté D%r ', NULL][1 + i % 4] || i * 7 || ' by%1' AS word FROM range(90) t(i)"
    oracle = load(written(tmp_path, t=notes, words=words))
    for operator in ["LIKE", "ILIKE", "NOT LIKE", "NOT ILIKE"]:
        assert_agrees(
            cluster, oracle, f"SELECT word, count(*) AS n FROM t JOIN words ON note {operator} word GROUP BY 1"
        )
        assert_agrees(cluster, oracle, f"SELECT word, 'Côté Door 7 by van 1' {operator} word AS found FROM words")


def test_values_after_in(cluster, load, tmp_path):
    oracle = load(written(tmp_path, t="SELECT i AS id, 'D' || i % 3 AS depot FROM range(9) t(i)"))
    for test in [
        "id IN (VALUES (1), ((2) + 1))",
        "id NOT IN (values (1), (NULL))",
        "(id, depot) IN (VALUES (1, 'D1'), (2, 'D1'))",
        "id IN (SELECT id + 1 FROM t WHERE id IN (VALUES (4)))",
    ]:
        assert_agrees(cluster, oracle, f"SELECT id FROM t WHERE {test}")


def test_long_lists_of_pairs(cluster, load, tmp_path):
    rows = "SELECT if(i % 97 = 0, NULL, i) AS id, if(i % 89 = 0, NULL, 'D' || i % 50) AS depot FROM range(1000) t(i)"
    oracle = load(written(tmp_path, t=rows))
    pairs = [(n, f"'D{n % 70}'") for n in range(1000)]
    listed = ", ".join(f"({id}, {depot})" for id, depot in pairs)
    # DuckDB compares rows with NULLs as structs, so it is given the standard's meaning.
    matches = f"(SELECT list(t.id = p.id AND t.depot = p.depot) FROM (VALUES {listed}) p(id, depot))"
    for test, meaning in [("IN", "list_contains({}, true)"), ("NOT IN", "len(list_filter({}, x -> NOT x)) = 1000")]:
        found = final(cluster.api.run(f"SELECT id, depot FROM t WHERE (id, depot) {test} ({listed})"))["rows"]
        assert oracle.compute(f"SELECT id, depot FROM t WHERE {meaning.format(matches)}").difference(found) is None


def test_sums_of_a_column_plus_constants(cluster, load, tmp_path):
    rows = """SELECT i % 7 AS k, if(i % 7 = 0 OR i % 11 = 0, NULL, i % 2000 - 300)::SMALLINT AS x, (i % 90)::INT AS y
        FROM range(50000) t(i)"""
    oracle = load(written(tmp_path, t=rows))
    sums = ", ".join(f"sum(x + {n}) AS a{n}, sum({n} + y) AS b{n}, sum(x - {n}) AS c{n}" for n in range(1, 6))
    others = "sum(x) AS x, count(x) AS n, sum(DISTINCT x + 1) AS d, sum(x + 1) FILTER (y > 9) AS f"
    for rest in ["", "WHERE k > 9", "WHERE y < 70 GROUP BY k", "GROUP BY k HAVING a1 > 0", "GROUP BY ROLLUP (k)"]:
        assert_agrees(cluster, oracle, f"SELECT {sums}, {others} FROM t {rest}")
    near_the_limit = ", ".join(f"sum(x + {n}::SMALLINT) AS a{n}" for n in (1, 2, 3, 4, 32000))
    assert "overflow" in cluster.fail("sql", f"SELECT {near_the_limit} FROM t").lower()


def test_lists_are_unnested_within_a_small_nodes_memory(firstlight, tmp_path):
    tables = written(tmp_path, trips="SELECT i AS id, range(i % 5, 10 + i % 5) AS speeds FROM range(2000000) t(i)")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory="1GiB") as cluster:
        cluster.add_tables(tables)
        sql = "SELECT count(*) AS n, sum(speed) AS total FROM (SELECT id, unnest(speeds) AS speed FROM trips)"
        assert_agrees(cluster, Oracle(tables), sql)


@pytest.mark.parametrize("codec", ["zstd", "snappy"])
@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_dictionaries_too_large_for_short_codes(cluster, load, tmp_path, codec, version):
    rows = """SELECT i AS id, if(i % 11 = 0, NULL, i * 7919 % 150001) AS n, n::INT AS small, n / 7 AS km,
        (n / 4)::DECIMAL(12, 2) AS price, 'c' || n AS code, (i // 50000)::INT AS run FROM range(250000) t(i)"""
    options = {"data_page_version": version, "dictionary_pagesize_limit": 1 << 24, "store_decimal_as_integer": True}
    pq.write_table(duckdb.sql(rows).to_arrow_table(), tmp_path / "t.parquet", compression=codec, **options)
    sums = ", ".join(f"sum(id % 1000 * {it}) AS {it}" for it in ("n", "small", "km", "price"))
    sql = f"SELECT run, count(n) AS known, {sums}, max(code) AS code FROM t GROUP BY run"
    assert_agrees(cluster, load({"t": Table(tmp_path / "t.parquet")}), sql)


def test_a_filter_that_few_blocks_meet_spares_the_other_columns(firstlight, tmp_path):
    rows = "SELECT i * 7919 % 200000 AS id, i % 97 AS a, i % 89 AS b, 'c' || i % 83 AS c FROM range(200000) t(i)"
    tables = {"t": Table(tmp_path / "t.parquet")}
    pq.write_table(duckdb.sql(rows).to_arrow_table(), tables["t"].path, row_group_size=1000)
    sizes = {"nodes": 1, "threads": 1, "memory": "512MiB", "node_options": ("--cache", "0")}
    with running_cluster(firstlight, tmp_path, **sizes) as cluster:
        cluster.add_tables(tables)
        for condition in ["id = 100003", "id % 100000 = 99999", "id IN (77777, 123456) AND a >= 0"]:
            before = cluster.api.metrics()["firstlight_decoded_misses_total"]
            assert_agrees(cluster, Oracle(tables), f"SELECT id, a, b, c FROM t WHERE {condition}")
            assert cluster.api.metrics()["firstlight_decoded_misses_total"] - before < 200 * 4 / 2


def test_top_rows_by_a_first_key_of_any_form(cluster, load, tmp_path):
    rows = """SELECT i AS id, nullif(i * 7919 % 300, 7)::INT AS bay, 'é' || nullif(i * 31 % 5000, 9) AS code,
        (i * 13 % 9001 / 4)::DECIMAL(12, 2) AS price, TIMESTAMP '2026-12-01' + to_seconds(i // 3) AS seen,
        [0.0::DOUBLE, '-0'::DOUBLE, 'NaN'::DOUBLE, NULL, -sqrt(i), sqrt(i)][1 + i % 6] AS km FROM range(60000) t(i)"""
    oracle = load(written(tmp_path, t=rows))
    for key in ["bay", "code", "price", "seen", "km", "abs(km)", "bay % 7", "upper(code)", "seen::DATE"]:
        for order in ["NULLS FIRST", "NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"]:
            sql = f"SELECT id, code, price FROM t ORDER BY {key} {order}, id % 1000, id LIMIT 25 OFFSET 3"
            assert_agrees(cluster, oracle, sql)
