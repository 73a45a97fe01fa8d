"""A window gives the same values at each use, and keeps its frames and the order of the subquery below it."""

import pytest

from support.judge import cases

BOTH_WAYS = pytest.mark.parametrize("small_rows", [None, 1], ids=["whole", "in stages"])
RANKED = "(SELECT id, k, x FROM t ORDER BY id DESC)"


@BOTH_WAYS
@pytest.mark.parametrize(
    "call",
    [
        "sum(1 / (arrived + 1)) FILTER (WHERE late = 1) OVER (PARTITION BY depot)",
        "corr(sqrt(arrived), ln(due + 1)) OVER (PARTITION BY depot)",
        "list(-id) OVER (PARTITION BY depot ORDER BY late GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW)",
        "last_value(id) OVER (ORDER BY late RANGE BETWEEN 1 PRECEDING AND 0 FOLLOWING)",
        "first_value(id) OVER ()",
        "rank() OVER (ORDER BY late) + row_number() OVER (ORDER BY late)",
        "first_value(id) OVER (PARTITION BY depot) + last_value(id) OVER (PARTITION BY late)",
    ],
)
def test_uses_that_read_other_columns_agree(judge, call, small_rows):
    rows = "(SELECT arrived % 7 AS lane, * FROM scans)"
    sql = f"""WITH w AS (SELECT lane, id, {call} AS v FROM {rows})
        SELECT count(*), max(a.lane) FROM w a JOIN w b ON a.id = b.id AND a.v = b.v"""
    assert judge.ask(sql, small_rows=small_rows) == [(600, 6)]


@BOTH_WAYS
@cases(
    partitioned=f"SELECT id, sum(x) OVER (PARTITION BY k) AS v FROM {RANKED} LIMIT 3",
    ordered=f"SELECT id, rank() OVER (ORDER BY x) AS v FROM {RANKED} LIMIT 3",
    floats=f"SELECT id, sum(x / 3) OVER () AS v FROM {RANKED} LIMIT 3",
    unnested=f"SELECT id, count(*) OVER (PARTITION BY k) AS v FROM (SELECT unnest([id]) id, k FROM {RANKED}) LIMIT 3",
    union=f"SELECT id, 1 AS v FROM (FROM {RANKED} UNION ALL FROM u) LIMIT 3",
)
def test_a_limit_takes_the_first_rows_of_the_subquery(judge, sql, small_rows):
    twice = f"WITH w AS ({sql}) SELECT a.id FROM w a JOIN w b ON a.id = b.id AND a.v = b.v ORDER BY 1 DESC"
    assert judge.ask(twice, small_rows=small_rows) == [(8,), (7,), (6,)]
    if "UNION" not in sql:
        assert [row[0] for row in judge.ask(sql, small_rows=small_rows)] == [8, 7, 6]


@BOTH_WAYS
@cases(
    first=f"SELECT id, first_value(id) OVER (), last_value(id) OVER (), nth_value(id, 2) OVER () FROM {RANKED}",
    twice=f"WITH w AS (SELECT id, list(id) OVER () AS v FROM {RANKED}) SELECT a.v, b.v FROM w a JOIN w b USING (id)",
)
def test_a_whole_frame_is_in_the_order_of_the_subquery(judge, sql, small_rows):
    judge.check(sql, small_rows=small_rows)
