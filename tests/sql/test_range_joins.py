"""Joins by inequalities find their partners in an index, and give DuckDB's rows."""

import duckdb
import pytest

from support.events import final
from support.tables import Table, Tables

VALUES = {
    "n": "{}",
    "amount": "({} / 4 - 500)::DECIMAL(12, 2)",
    "km": "CASE {0} % 97 WHEN 0 THEN 'NaN'::DOUBLE WHEN 1 THEN -0.0 WHEN 2 THEN 0 ELSE ({0} - 2000) / 8 END",
    "seen": "TIMESTAMP '1969-12-31 23:30:00' + to_seconds({})",
    "code": "'é' || repeat('x', {0} % 2 * 14) || lpad({0}::VARCHAR, 5, '0')",
}


def columns(number: str, suffix: str) -> str:
    return ", ".join(f"{value.format(number)} AS {name}{suffix}" for name, value in VALUES.items())


@pytest.fixture(scope="module")
def tables(tmp_path_factory) -> Tables:
    """Ranges overlap and nest. Some are empty or long, and some lack an end."""
    folder = tmp_path_factory.mktemp("ranges")
    selects = {
        "points": f"""SELECT i AS id, i % 3 AS zone, {columns("at_", "")}
            FROM (SELECT i, if(i % 41 = 0, NULL, i * 7919 % 4000) AS at_ FROM range(5000) t(i))""",
        "spans": f"""SELECT i AS span, i % 4 AS zone, {columns("low", "_low")}, {columns("high", "_high")}
            FROM (SELECT i, if(i % 149 = 0, NULL, i * 104729 % 3000) AS low,
                if(i % 307 = 0, NULL, i * 104729 % 3000 + if(i % 200 = 1, 900, i % 7 - 1)) AS high
                FROM range(1000) t(i))""",
    }
    for name, select in selects.items():
        duckdb.sql(f"COPY ({select}) TO '{folder / name}.parquet' (ROW_GROUP_SIZE 2048)")
    return {name: Table(folder / f"{name}.parquet") for name in selects}


CONDITIONS = [
    *(f"{name} BETWEEN {name}_low AND {name}_high" for name in VALUES),
    "n_low < n AND n < n_high AND p.zone = s.zone",
    "n >= n_low AND (n_high IS NULL OR n < n_high)",
    "(km <= km_high OR km_high IS NULL) AND (km_low IS NULL OR km_low < km)",
    "(n IS NULL OR n >= n_low) AND (n IS NULL OR n <= n_high)",
    "n_low <= n + 3 AND n - 3 <= n_high AND id % 2 <> span % 2",
    "n_low BETWEEN n - 2 AND n + 2",
    "n_low > n + 2900 AND amount_high > amount",
    "n + 2950 < n_low AND p.zone = s.zone",
    "n >= n_low AND (n_low IS NULL OR n < n_high)",
]


@pytest.mark.parametrize("options", [{}, {"small_rows": 100}], ids=["broadcast", "shuffled"])
@pytest.mark.parametrize("condition", CONDITIONS)
def test_every_kind_of_join_by_ranges(cluster, load, tables, condition, options):
    oracle = load(tables)
    if options and "p.zone = s.zone" not in condition:
        condition += " AND p.zone = s.zone"
    totals = "SELECT count(*) AS n, count(span) AS matched, sum(id * span) AS mixed FROM points p"
    tested = f"EXISTS (FROM spans s WHERE {condition})"
    for sql in [
        *(f"{totals} {kind} JOIN spans s ON {condition}" for kind in ("", "LEFT", "RIGHT", "FULL")),
        *(f"SELECT count(*) AS n, sum(id) AS ids FROM points p WHERE {it} {tested}" for it in ("", "NOT")),
    ]:
        assert oracle.compute(sql).difference(final(cluster.api.run(sql, **options))["rows"]) is None, sql


@pytest.mark.parametrize("condition", ["n >= n_low", "n < n_low AND p.zone = s.zone", "seen <= seen_low"])
def test_the_nearest_row(cluster, load, tables, condition):
    sql = f"""SELECT count(*) AS n, count(n_low) AS matched, sum(id * n_low) AS mixed
        FROM (FROM points WHERE n IS NOT NULL) p ASOF LEFT JOIN (FROM spans WHERE n_low IS NOT NULL) s ON {condition}"""
    assert load(tables).compute(sql).difference(final(cluster.api.run(sql))["rows"]) is None


def test_an_operand_that_fails_for_a_guarded_row_fails_no_query(cluster, load, tables):
    sql = "SELECT count(*) AS n FROM points p LEFT JOIN spans s ON n < 9 AND n + 9223372036854775000 <= n_low"
    load(tables)
    assert final(cluster.api.run(sql))["rows"] == [{"n": 5000}]


@pytest.mark.parametrize("join", ["JOIN ranges ON ip BETWEEN low AND high", "ASOF JOIN ranges ON ip >= low"])
def test_a_join_with_more_pairs_than_could_ever_be_tested(cluster, load, tmp_path, join):
    selects = {
        "hits": "SELECT i * 7919 % 30000000 AS ip FROM range(600000) t(i)",
        "ranges": "SELECT i * 100 AS low, i * 100 + 89 AS high, i % 20 AS region FROM range(300000) t(i)",
    }
    for name, select in selects.items():
        duckdb.sql(f"COPY ({select}) TO '{tmp_path / name}.parquet'")
    oracle = load({name: Table(tmp_path / f"{name}.parquet") for name in selects})
    kept = "ip % 100 <= 89" if "BETWEEN" in join else "true"
    expected = oracle.compute(f"SELECT ip // 100 % 20 AS region, count(*) AS n FROM hits WHERE {kept} GROUP BY 1")
    rows = final(cluster.api.run(f"SELECT region, count(*) AS n FROM hits {join} GROUP BY 1"))["rows"]
    assert expected.difference(rows) is None
