"""SQL means what it means in DuckDB: in the exact answer, and in the receipts of early ones."""

import re
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest

from support import data
from support.events import answers, final
from support.promises import assert_promises_kept
from support.tables import Tables

ORDERS = """
    SELECT i AS id,
           CASE WHEN unit(i, 0) > 0.05
                THEN ['oak', 'elm', 'fir', 'yew', '', 'Ölbaum 🌳'][1 + floor(6 * unit(i, 1))::INT] END AS wood,
           CASE WHEN unit(i, 2) > 0.05 THEN floor(40 * unit(i, 3) ** 2)::INTEGER END AS shop,
           CASE WHEN unit(i, 4) > 0.2 THEN (floor(200 * unit(i, 5)) - 50)::INTEGER END AS units,
           CASE WHEN unit(i, 6) > 0.1 THEN 1000 * unit(i, 7) - 100 END AS kg,
           CASE WHEN unit(i, 8) > 0.1 THEN (500 * unit(i, 9))::DECIMAL(10, 2) END AS price,
           CASE WHEN unit(i, 10) > 0.1 THEN unit(i, 11) < 0.3 END AS rush,
           TIMESTAMP '2026-03-01' + to_milliseconds(i * 20011) AS placed,
           CASE WHEN unit(i, 12) > 0.1 THEN DATE '2026-03-01' + floor(60 * unit(i, 13))::INT END AS due,
           NULL::INTEGER AS nothing
    FROM range(60000) AS r(i)
"""
# Shops 30 to 39 are missing, shop 7 is there twice, and some here have no orders.
SHOPS = """
    SELECT shop::INTEGER AS shop, CASE WHEN shop <> 3 THEN 'town' || shop % 4 END AS town, shop * 10 AS staff
    FROM (FROM range(30) UNION ALL VALUES (7), (50), (51), (NULL)) AS r(shop)
"""


def by_wood(aggregates: str) -> str:
    return f"SELECT wood, {aggregates} FROM orders GROUP BY wood"


def joined(join: str) -> str:
    return f"SELECT town, count(*) AS n, count(o.id) AS orders, sum(kg * staff) AS s FROM {join} GROUP BY town"


QUERIES = {
    "counts": by_wood("count(*) AS n, count(units) AS a, count(wood) AS b, count(nothing) AS c"),
    "sums": by_wood("sum(units) AS a, sum(kg) AS b, sum(price) AS c, sum(nothing) AS d, sum(id) AS e"),
    "averages": by_wood("avg(units) AS a, avg(kg) AS b, avg(price) AS c, avg(nothing) AS d"),
    "minima": by_wood("min(units) AS a, min(kg) AS b, min(price) AS c, min(placed) AS d, min(due) AS e"),
    "maxima": "SELECT shop, max(wood) AS a, max(kg) AS b, max(rush) AS c, max(nothing) AS d FROM orders GROUP BY shop",
    "variances": by_wood("var_samp(kg) AS a, var_pop(units) AS b, variance(price) AS c"),
    "deviations": by_wood("stddev(kg) AS a, stddev_samp(units) AS b, stddev_pop(price) AS c"),
    "spread of one row": "SELECT id, var_samp(kg) AS a, var_pop(kg) AS b FROM orders WHERE id < 50 GROUP BY id",
    "distinct counts": by_wood("count(DISTINCT units) AS a, count(DISTINCT due) AS b, count(*) AS n, sum(kg) AS c"),
    "one distinct count": "SELECT count(DISTINCT kg) AS a FROM orders",
    "distinct sums": by_wood("sum(DISTINCT units) AS a, avg(DISTINCT shop) AS b"),
    "medians": by_wood("median(units) AS a, median(kg) AS b, median(nothing) AS c"),
    "percentiles": by_wood(
        "quantile_cont(kg, 0.9) AS a, quantile_disc(units, 0.25) AS b,"
        " percentile_cont(0.99) WITHIN GROUP (ORDER BY kg) AS c, percentile_disc(0.1) WITHIN GROUP (ORDER BY kg) AS d"
    ),
    "filter clauses": by_wood(
        "count(*) FILTER (WHERE rush) AS a, sum(price) FILTER (WHERE units > 100) AS b,"
        " avg(kg) FILTER (WHERE units > 1000) AS c, count(DISTINCT shop) FILTER (WHERE NOT rush) AS d"
    ),
    "expressions of aggregates": by_wood("sum(kg) / count(units) AS a, max(kg) - min(kg) AS b, 100 * avg(units) AS c"),
    "expressions in aggregates": by_wood(
        "sum(units * price) AS a, sum(coalesce(units, -1) % 7) AS b, avg(abs(kg)) AS c, sum(units / 8) AS d,"
        " sum(CASE WHEN rush THEN 2 WHEN NOT rush THEN 1 END) AS e, max(length(wood)) AS f"
    ),
    "no grouping": "SELECT count(*) AS n, sum(price) AS a, avg(kg) AS b, min(wood) AS c FROM orders",
    "only a count": "SELECT count(*) AS n FROM orders",
    "keys of each type": "SELECT wood, rush, due, count(*) AS n FROM orders GROUP BY wood, rush, due",
    "decimal keys": "SELECT price, count(*) AS n FROM orders WHERE price < 3 GROUP BY price",
    "float keys": "SELECT round(kg / 300) AS bin, count(*) AS n FROM orders GROUP BY 1",
    "time keys": """
        SELECT date_trunc('hour', placed) AS hour, CAST(placed AS DATE) AS day, extract(dow FROM placed) AS weekday,
               count(*) AS n
        FROM orders GROUP BY 1, 2, 3""",
    "string keys": "SELECT upper(substr(wood, 1, 2)) || '!' AS k, count(*) AS n FROM orders GROUP BY k",
    "a group for each row": "SELECT id, sum(kg) AS a FROM orders GROUP BY id",
    "select distinct": "SELECT DISTINCT wood, rush FROM orders",
    "three-valued filters": """
        SELECT count(*) AS n FROM orders
        WHERE (NOT rush OR units BETWEEN 0 AND 90) AND shop NOT IN (1, 2) AND wood IS DISTINCT FROM 'oak'""",
    "null tests": "SELECT units IS NULL AS k, count(*) AS n FROM orders WHERE kg IS NOT NULL GROUP BY 1",
    "patterns": "SELECT wood, count(*) AS n FROM orders WHERE wood LIKE '%e%' OR wood ILIKE 'O_K' GROUP BY wood",
    "intervals": "SELECT count(*) AS n FROM orders WHERE placed + INTERVAL '3 days' > due",
    "having": "SELECT shop, avg(kg) AS a FROM orders GROUP BY shop HAVING count(*) > 1200 AND min(units) < 0",
    "having without grouping": "SELECT count(*) AS n FROM orders HAVING count(*) < 0",
    "order by keys": "SELECT wood, rush, count(*) AS n FROM orders GROUP BY 1, 2 ORDER BY wood DESC, rush NULLS FIRST",
    "order by a hidden aggregate": "SELECT shop FROM orders GROUP BY shop ORDER BY sum(price) DESC, shop",
    "limit and offset": "SELECT due, count(*) AS n FROM orders GROUP BY due ORDER BY n DESC, due LIMIT 7 OFFSET 3",
    "limit zero": "SELECT wood, count(*) AS n FROM orders GROUP BY wood LIMIT 0",
    "inner join": joined("orders o JOIN shops s ON o.shop = s.shop"),
    "small table first": joined("shops s JOIN orders o ON o.shop = s.shop AND o.units > s.staff"),
    "left join": joined("orders o LEFT JOIN shops s USING (shop)"),
    "join that keeps the small table": joined("shops s LEFT JOIN orders o USING (shop)"),
    "two joins": """
        SELECT a.town, b.town AS other, count(*) AS n
        FROM orders o JOIN shops a ON o.shop = a.shop JOIN shops b ON o.units = b.shop GROUP BY 1, 2""",
    "in a subquery": "SELECT count(*) AS n FROM orders WHERE shop IN (SELECT shop FROM shops WHERE town = 'town1')",
    "not in a subquery with a null": "SELECT count(*) AS n FROM orders WHERE shop NOT IN (SELECT shop FROM shops)",
    "the sampled table read whole too": "SELECT count(*) AS n FROM orders WHERE kg > (SELECT avg(kg) FROM orders)",
    "aggregates of aggregates": """
        WITH daily AS (SELECT shop, due, sum(units) AS units FROM orders GROUP BY shop, due)
        SELECT shop, max(units) AS best, count(*) AS days FROM daily GROUP BY shop""",
    "no aggregate": "SELECT id, wood, price, placed, due, rush FROM orders WHERE units = 77 ORDER BY id DESC LIMIT 20",
    "no table": "SELECT 6 * 7 AS a, 'x' AS b",
    "nothing matches": "SELECT count(*) AS n, sum(kg) AS a, max(wood) AS b FROM orders WHERE units % 2 = 3",
    "no groups": "SELECT wood, count(*) AS n FROM orders WHERE units % 2 = 3 GROUP BY wood",
    "a filter that skips every block": "SELECT count(*) AS n, avg(kg) AS a FROM orders WHERE id < 0",
}


def write_orders(folder: Path) -> Tables:
    return {
        "orders": data.write_parquet_folder(folder / "orders", data.select(ORDERS), block_rows=250),
        "shops": data.write_parquet(folder / "shops.parquet", data.select(SHOPS), block_rows=10),
    }


@pytest.fixture
def oracle(load_sampled, made_once):
    return load_sampled(made_once("orders", write_orders))


@pytest.mark.parametrize("name", QUERIES)
def test_the_answer_is_duckdbs(cluster, oracle, name):
    events = cluster.api.run(QUERIES[name], receipt=True, every="10ms", reducers=3)
    assert_promises_kept(events, QUERIES[name], oracle)
    final(events)


def test_an_approximate_distinct_count_is_close(cluster, oracle):
    sql = "SELECT wood, {} AS a FROM orders GROUP BY wood ORDER BY wood"
    rows = final(cluster.api.run(sql.format("approx_distinct(price)")))["rows"]
    exact = oracle.run(sql.format("count(DISTINCT price)")).rows
    assert [row["a"] for row in rows] == [pytest.approx(row["a"], rel=0.04) for row in exact]


def test_values_are_encoded_as_the_contract_says(cluster, oracle):
    sql = """
        SELECT min(placed) AS t, min(due) AS d, CAST(min(id) + 1.5 AS DECIMAL(6, 2)) AS m, max(rush) AS b,
               min(nothing) AS z, min(id) + 9007199254740993 AS big
        FROM orders"""
    [row] = final(cluster.api.run(sql))["rows"]
    assert re.fullmatch(r"2026-03-01T00:00:00(\.0+)?Z", row.pop("t"))
    assert row == {"d": "2026-03-01", "m": "1.50", "b": True, "z": None, "big": 9007199254740993}


def test_now_is_one_moment_for_the_whole_job(cluster, oracle):
    # It is mixed with each row's own values, so that it cannot be worked out once, on the coordinator.
    sql = """
        SELECT CASE WHEN id >= 0 THEN now() ELSE placed END AS mapped, now() AS finished, count(*) AS n
        FROM orders GROUP BY 1"""

    # The cluster's clock is early by the delay of a peer's reply, for which a node waits this long.
    lag = timedelta(milliseconds=300)

    def moment() -> datetime:
        before = datetime.now(UTC)
        events = cluster.api.run(sql, every="10ms")
        [shown] = {row[name] for answer in answers(events) for row in answer["rows"] for name in ("mapped", "finished")}
        assert before - lag <= datetime.fromisoformat(shown) <= datetime.now(UTC)
        return datetime.fromisoformat(shown)

    first = moment()
    time.sleep(lag.total_seconds())
    assert first < moment()


REFUSALS = {
    "SELECT sum(kg * random()) FROM orders": "random",
    "SELECT count(DISTINCT uuid()) FROM orders": "uuid",
    "SELECT wood, first_value(kg) FROM orders GROUP BY wood": "first(x ORDER BY t)",
    "SELECT count(*) FROM orders TABLESAMPLE (10 PERCENT)": "sample",
    "DROP TABLE orders": "table drop",
    "INSERT INTO shops VALUES (1, 'a', 2)": "SELECT",
    "CREATE INDEX by_wood ON orders (wood)": "SELECT",
    "SELECT count(*) FROM '/etc/passwd'": "table add",
    "SELECT 1; SELECT 2": "one statement",
}


@pytest.mark.parametrize("sql", REFUSALS)
def test_what_cannot_be_repeated_or_is_not_a_query_is_refused_with_the_reason(cluster, oracle, sql):
    reason = cluster.fail("sql", sql).split("LINE")[0]
    assert REFUSALS[sql] in reason


def test_a_query_cannot_write_a_file(cluster, oracle, tmp_path):
    cluster.fail("sql", f"COPY (SELECT * FROM shops) TO '{tmp_path}/leak.csv'")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("sql", "culprit"),
    [
        ("SELECT wood,\n       sum(wieght)\nFROM orders GROUP BY wood", "wieght"),
        ("SELECT count(*)\nFROM odrers", "odrers"),
        ("SELECT wood\nFROM orders\nGROUP BY wood ) LIMIT 1", ") LIMIT"),
        ("SELECT 'Ölbaum', summ(kg) FROM orders", "summ"),
        ("SELECT wood, shop, count(*) FROM orders GROUP BY wood", "shop"),
        ("SELECT count(*), sum(wood) FROM orders", "sum(wood"),
        ("SELECT count(*) FROM orders WHERE id > 1 AND kg > 'heavy'", "kg > 'heavy'"),
    ],
)
def test_an_error_points_at_the_place(cluster, oracle, sql, culprit):
    error = cluster.fail("sql", sql)
    pointer = re.search(r"^(.*)\n( *)\^", error, re.MULTILINE)
    assert pointer, error
    assert pointer[1][len(pointer[2]) :].startswith(culprit), error


def test_an_error_in_one_row_fails_the_job(cluster, oracle):
    sql = "SELECT sum(CAST(CASE WHEN id = 43210 THEN 'many' ELSE CAST(id AS VARCHAR) END AS INTEGER)) FROM orders"
    assert "many" in cluster.fail("sql", sql)


@pytest.mark.parametrize(
    "value",
    [
        "range(500000000)",
        "generate_series(500000000, 1, -1)",
        "range(TIMESTAMP '2000-01-01', TIMESTAMP '2026-01-01', INTERVAL '1 second')",
        "repeat('xy', 1000000000)",
        "rpad('x', 1000000000)",
        "array_repeat(range(1000), 500000)",
        "array_resize([1], 500000000)",
        "range(1000000) FROM (SELECT unnest(range(1000)))",
        "range(n) FROM (SELECT unnest(range(40000)) AS n)",
    ],
)
def test_a_value_too_large_to_build_is_refused(cluster, value):
    assert "may build 256.0 MiB at most" in cluster.fail("sql", f"SELECT {value}")


def test_a_large_value_within_bounds_is_built(cluster):
    assert "499999500000" in cluster.run("sql", "SELECT sum(n) FROM (SELECT unnest(range(1000000)) AS n)")
