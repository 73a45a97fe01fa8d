"""The planner's choices for joins and windows: what they spare, and that a wrong estimate costs only time."""

from pathlib import Path

import duckdb
import pytest

from support.events import estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import assert_promises_kept
from support.tables import Table, Tables

TABLES = {
    "sales": """SELECT i AS id, i % 40000 AS buyer, i % 3001 AS shop, i % 1009 AS item, sqrt(i) * pow(-7, i % 9) AS x
        FROM range(240000) r(i)""",
    "refunds": "SELECT 2 * i AS id, i % 1009 AS item, i // 119999 * 1000 AS reason FROM range(120000) r(i)",
    "buyers": "SELECT i AS buyer, 'r' || i % 2 AS region, i % 2 AS zone FROM range(40000) r(i)",
    "shops": "SELECT i AS shop, 'r' || i % 2 AS region, i % 2 AS zone FROM range(30000) r(i)",
    "items": "SELECT i AS item, i % 50 AS brand, if(i % 50 = 7, i::VARCHAR, 'none') AS code FROM range(1009) r(i)",
}
# Sales and refunds are large, and the others small.
SMALL_ROWS = 50_000


def write_tables(folder: Path) -> Tables:
    folder.mkdir(parents=True, exist_ok=True)
    for name, sql in TABLES.items():
        duckdb.sql(f"COPY ({sql}) TO '{folder / name}.parquet' (ROW_GROUP_SIZE 20480)")
    return {name: Table(folder / f"{name}.parquet") for name in TABLES}


@pytest.fixture
def cluster(cluster_on):
    return cluster_on("embedded")


@pytest.fixture
def oracle(load, made_once) -> Oracle:
    return load(made_once("sales and refunds", write_tables))


@pytest.mark.parametrize(
    "joins",
    [
        # As written, the first join has 600 million rows.
        "buyers b JOIN shops s ON b.zone = s.zone JOIN sales x ON x.buyer = b.buyer AND x.shop = s.shop",
        "buyers b, shops s, sales x WHERE x.buyer = b.buyer AND x.shop = s.shop",
        # Nothing tells the planner that joining the small tables first would have as many.
        "sales x JOIN buyers b USING (buyer) JOIN shops s ON x.shop = s.shop AND b.region = s.region",
    ],
    ids=["few values", "no condition", "few texts"],
)
def test_two_small_tables_are_not_multiplied_before_the_large_one_joins_them(cluster, oracle, joins):
    sql = f"SELECT b.region, count(*) AS n, sum(s.shop) AS shops FROM {joins} GROUP BY 1"
    assert_promises_kept(cluster.api.run(sql), sql, oracle)


def test_a_condition_that_can_fail_sees_only_the_rows_that_it_would_as_written(cluster, oracle):
    sql = """SELECT count(*) AS n, max(s.zone) AS zone FROM sales x JOIN items i USING (item)
        JOIN (SELECT DISTINCT item FROM refunds WHERE item % 50 = 7) r ON r.item = x.item
        JOIN shops s ON s.shop = i.code::BIGINT AND s.shop < 60"""
    expected = oracle.run("SELECT count(*) AS n, 1 AS zone FROM sales WHERE item IN (7, 57)").rows
    assert final(cluster.api.run(sql))["rows"] == expected


def test_a_table_is_filtered_by_a_small_ones_keys_before_it_is_aggregated(cluster, oracle):
    sql = """SELECT item, n FROM (SELECT item, count(*) AS n FROM sales GROUP BY 1) JOIN items USING (item)
        WHERE brand = 3"""
    assert "JOIN_KEY" in cluster.run("explain", sql).partition("Reducers")[0]
    assert_promises_kept(cluster.api.run(sql, receipt=True, every="10ms"), sql, oracle)


@pytest.mark.parametrize("reason", [1000, 0], ids=["as few as expected", "far more"])
def test_a_large_table_is_filtered_by_the_keys_of_another(cluster, oracle, reason):
    sql = f"""SELECT count(*) AS n, (SELECT sum(x.shop + r.item) FROM sales x JOIN refunds r USING (id)
        WHERE reason = {reason})::BIGINT AS total FROM items"""
    assert "keys of stage" in cluster.run("explain", sql, small_rows=5000)
    assert final(cluster.api.run(sql, small_rows=5000))["rows"] == oracle.run(sql).rows


def test_exists_stops_at_a_rows_first_match(cluster, oracle):
    # There are 29 billion pairs with equal keys.
    sql = """SELECT count(*) AS n FROM sales a
        WHERE EXISTS (SELECT 1 FROM sales b WHERE b.buyer % 2 = a.buyer % 2 AND b.id < a.id)"""
    assert final(cluster.api.run(sql))["rows"] == [{"n": 240_000 - 2}]


RANKED = """WITH totals AS (SELECT item, shop % 7 AS day, sum(buyer) AS total,
        rank() OVER (PARTITION BY item ORDER BY shop % 7) AS place FROM sales GROUP BY 1, 2)
    SELECT a.item, a.day, a.total, b.total AS before, c.total AS after FROM totals a
    JOIN totals b ON b.item = a.item AND b.place = a.place - 1
    JOIN totals c ON c.item = a.item AND c.place = a.place + 1"""


@pytest.mark.parametrize("blocking", [True, False])
def test_only_stages_for_the_exact_answer_take_a_repeated_aggregate_from_the_maps(cluster, oracle, blocking):
    options = {"small_rows": 5000, "blocking": blocking}
    plan = cluster.api.json("POST", "/v1/explain", {"sql": RANKED, **options})["text"]
    assert plan.count("TableScan: sales") == (0 if blocking else 1)
    assert_promises_kept(cluster.api.run(RANKED, **options), RANKED, oracle)


@pytest.mark.parametrize("share", ["1/8", "off"])
def test_the_maps_give_both_the_estimates_and_every_exact_use_of_an_aggregate(cluster, made_once, oracle, share):
    cluster.add_sampled_table("sales", made_once("sales and refunds", write_tables)["sales"], share)
    sql = """WITH totals AS (SELECT id, item, shop, sum(buyer)::BIGINT AS total,
            rank() OVER (PARTITION BY item ORDER BY id, shop) AS place FROM sales GROUP BY 1, 2, 3)
        SELECT a.id, a.total, b.total AS before FROM totals a JOIN totals b ON b.item = a.item AND b.place = a.place - 1
        ORDER BY a.total - b.total, a.id LIMIT 500"""
    plan = cluster.run("explain", sql)
    assert "for estimates" in plan
    assert "TableScan: sales" not in plan
    events = cluster.api.run(f"{sql} {between_cuts(2)}", every="10ms")
    assert estimates(events)
    assert final(events)["rows"] == oracle.run(sql).rows


@pytest.mark.parametrize("function", ["rank", "dense_rank"])
def test_an_estimate_of_the_first_few_of_each_partition_has_them_all(cluster, oracle, function):
    sql = f"""SELECT buyer % 3 AS part, buyer, sum(shop // 100) AS total FROM sales GROUP BY 1, 2
        QUALIFY {function}() OVER (PARTITION BY part ORDER BY total DESC) <= 5"""
    events = cluster.api.run(f"{sql} {between_cuts(3)}", small_rows=5000, receipt=True, every="10ms")
    assert estimates(events)
    assert_promises_kept(events, sql, oracle)


def test_subqueries_that_differ_only_deep_down_are_not_taken_for_each_other(cluster, oracle):
    counts = "JOIN (SELECT item, count(*) AS n FROM refunds WHERE id % {} = 0 GROUP BY 1) {} USING (item)"
    joins = " ".join(counts.format(*use) for use in [(3, "a"), (5, "b"), (3, "c")])
    sql = f"SELECT sum(a.n)::BIGINT AS a, sum(b.n)::BIGINT AS b, sum(c.n)::BIGINT AS c FROM sales {joins}"
    assert final(cluster.api.run(sql))["rows"] == oracle.run(sql).rows


def test_groups_that_must_be_few_are_broadcast(cluster, oracle):
    sql = """SELECT count(*) AS n, (SELECT sum(refunded) FROM sales
        JOIN (SELECT item, count(*) AS refunded FROM refunds GROUP BY 1) USING (item))::BIGINT AS total FROM items"""
    assert "Shuffle" not in cluster.run("explain", sql, small_rows=SMALL_ROWS)
    assert final(cluster.api.run(sql, small_rows=SMALL_ROWS))["rows"] == oracle.run(sql).rows


@pytest.mark.parametrize("order", ["", "ORDER BY item", "ORDER BY id ROWS UNBOUNDED PRECEDING"])
@pytest.mark.usefixtures("oracle")
def test_a_window_rounds_floats_alike_whether_it_is_held_or_streamed(cluster, order):
    sql = f"""SELECT sum(total) AS total, sum(mean) AS mean, min(total) AS least
        FROM (SELECT sum(x) OVER w AS total, avg(x) OVER w AS mean FROM sales WHERE id < 140000
        WINDOW w AS (PARTITION BY id % 2 {order}))"""
    held, streamed = (final(cluster.api.run(sql, small_rows=rows, blocking=True))["rows"] for rows in (139_000, 1000))
    assert held == streamed


@pytest.mark.usefixtures("oracle")
def test_a_costly_window_in_a_subquery_is_left_to_the_job(cluster):
    medians = "SELECT median(shop) OVER (ORDER BY id ROWS 200000 PRECEDING) AS m FROM sales"
    plan = cluster.run("explain", f"SELECT id FROM sales WHERE id > (SELECT min(m) FROM ({medians})) LIMIT 3")
    assert "12 of its 12 blocks" in plan
