"""The queries of `everyday.sql` have DuckDB's answers, and those of the rewritten forms have honest early answers."""

import re
from pathlib import Path

import pytest

from sql.fuzz.judge import ValueOracle
from support import data
from support.events import estimates
from support.pause_points import between_cuts
from support.promises import assert_promises_kept

QUERIES = dict(re.findall(r"-- (\w+)\n(.+);", Path(__file__).with_name("everyday.sql").read_text()))
# The generated table has few shipments of any one customer, and these queries should find some.
QUERIES = {name: sql.replace("customer_id = 12345", "customer_id % 500 = 45") for name, sql in QUERIES.items()}
# Floats are compared to a tolerance only outside lists.
QUERIES["percentile_list"] = f"SELECT service, p[1] AS a, p[2] AS b, p[3] AS c FROM ({QUERIES['percentile_list']})"


@pytest.fixture(scope="module")
def oracle(firstlight, cluster_on, tmp_path_factory):
    tables = data.write_reference(firstlight, tmp_path_factory.mktemp("everyday"), 120_000, block_rows=1024)
    cluster_on("embedded").add_sampled_tables(tables, "1/4")
    judge = ValueOracle(tables)
    judge.db.execute("PRAGMA enable_optimizer")
    return judge


@pytest.mark.parametrize("name", QUERIES)
def test_an_everyday_query_has_duckdbs_answer(cluster_on, oracle, name):
    assert_promises_kept(cluster_on("embedded").api.run(QUERIES[name]), QUERIES[name], oracle)


def early_answers(cluster_on, sql: str) -> list[dict]:
    early = estimates(cluster_on("embedded").api.run(f"{sql} {between_cuts(5)}", every="20ms", seed=1))
    assert early
    return early


@pytest.mark.parametrize(
    ("sql", "so_far"),
    [
        (
            """SELECT service, count(*) AS n, arg_max(charge, scan_time) AS a, mode(depot) AS b,
                len(list(weight_kg)) AS c,
            regr_slope(charge, weight_kg) AS d FROM scans GROUP BY 1""",
            {"a", "b", "c"},
        ),
        ("SELECT DISTINCT ON (service) service, charge FROM scans ORDER BY service, scan_time", {"charge"}),
        (QUERIES["latest_status_max_by"], {"status", "n"}),
    ],
)
def test_a_value_that_is_picked_is_marked_as_so_far(cluster_on, oracle, sql, so_far):
    for answer in early_answers(cluster_on, sql):
        assert set(answer["so_far"]) == so_far
        assert not any(row.get(name) for row in answer["intervals"] for name in so_far)


def test_a_scaled_total_is_not_mixed_with_a_list_so_far(cluster_on, oracle):
    for answer in early_answers(cluster_on, "SELECT sum(charge) / len(list(charge)) AS mean FROM scans"):
        assert answer["rows"] == [{"mean": None}]


@pytest.mark.parametrize(
    ("sql", "column"),
    [
        (QUERIES["asof_fuel_surcharge"], "surcharge"),
        ("SELECT service, regr_slope(charge, weight_kg) AS slope FROM scans GROUP BY 1", "slope"),
        (QUERIES["thresholds_unnest"], "share"),
        ("FROM (SELECT event, service FROM scans) PIVOT (count(*) FOR service IN ('ground'))", "ground"),
        ("SELECT name, avg(v) AS mean FROM scans UNPIVOT (v FOR name IN (weight_kg, charge)) GROUP BY 1", "mean"),
    ],
)
def test_a_total_over_a_rewritten_table_has_intervals(cluster_on, oracle, sql, column):
    assert any(row.get(column) for answer in early_answers(cluster_on, sql) for row in answer["intervals"])
