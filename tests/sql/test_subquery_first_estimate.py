"""A large table gives early answers wherever the query names it."""

import pytest

from support.binary import Firstlight
from support.bugs import known_bug
from support.events import estimates
from support.oracle import Oracle
from support.pause_points import paced
from support.promises import check_job
from support.slow_jobs import write_table
from support.tables import Table
from support.timed_clients import CommandClient

COUNT = f"SELECT count(*) AS n FROM t WHERE {paced('id')}"
BESIDE_ANOTHER = f"SELECT ({COUNT}) AS n, ({COUNT} AND cents > 5) AS m"


@pytest.mark.parametrize("sql", [f"SELECT ({COUNT}) AS n", BESIDE_ANOTHER, COUNT], ids=["subquery", "two", "control"])
def test_a_query_of_a_scalar_subquery_has_early_answers(tmp_path, sql):
    table = write_table(tmp_path / "t", 4)
    with CommandClient(Firstlight(), "sql", sql, "--table", f"t={table}", every="10ms") as client:
        answer = client.next(300)
    assert answer
    assert answer["type"] == "estimate", answer


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT 'all' AS depot, ({COUNT}) / 1000 AS thousands, ({COUNT}) > 300000 AS is_many",
        f"SELECT n + 1 AS n FROM (SELECT (SELECT max(cents) - count(*) FROM t WHERE {paced('id')}) AS n)",
        f"SELECT coalesce((SELECT sum(CASE WHEN cents % 2 = 2 THEN cents END) FROM t WHERE {paced('id')}), -1) AS n",
    ],
    ids=["expressions", "nested", "of_nulls"],
)
def test_the_early_answers_of_a_scalar_subquery_have_true_receipts(tmp_path, sql):
    table = write_table(tmp_path / "t", 4)
    events = Firstlight().events("sql", sql, "--table", f"t={table}", every="10ms", receipt=True)
    assert estimates(events)
    assert not check_job(events, sql, Oracle({"t": Table(table)}), recompute_at_most=2).problems


@known_bug("jobs-scalar-subquery-beside-a-from-is-read-whole", raises=AssertionError, match="None == 't'")
def test_a_scalar_subquery_beside_a_from_is_sampled(tmp_path):
    table = write_table(tmp_path / "t", 4)
    sql = "SELECT goal, (SELECT sum(cents) FROM t) AS n FROM (VALUES (1), (2)) goals(goal)"
    started = Firstlight().events("sql", sql, "--table", f"t={table}", receipt=True)[0]
    assert (started.get("plan") or {}).get("table") == "t"
