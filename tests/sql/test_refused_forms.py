"""Valid queries that DuckDB answers, and that are still refused."""

import pytest

from support.bugs import known_bug
from support.judge import cases


def refused(sql: str, refusal: str, entry: str = "sql-rare-forms-refused"):
    """Only this refusal is the known bug. Wrong rows, or another error, fail the test."""
    return pytest.param(sql, marks=known_bug(entry, match=refusal))


@cases(
    small_position=refused("SELECT substr(s, k::SMALLINT) FROM t", "'substr' requires Int64"),
    negated_length="SELECT -array_length([k]) FROM t",
    length_as_index="SELECT [k, x][array_length([k, x])] FROM t",
    column_as_default=refused("SELECT id, lag(k, 1, x) OVER (ORDER BY id) FROM t", "only support Literal types"),
    column_as_place=refused("SELECT id, nth_value(x, k) OVER (ORDER BY id) FROM t", "second argument of nth_value"),
    plain_qualify=refused(
        "SELECT id, sum(x) OVER () FROM t QUALIFY id > 3", "QUALIFY clause requires window functions"
    ),
    bracketed_aggregates=refused(
        "SELECT sum(k - (x - id)) AS a, sum(k - x - id) AS b FROM t", "duplicate unqualified field name"
    ),
    bracketed_windows=refused(
        "SELECT id, sum((id + k) * 2) OVER () AS a, sum(id + k * 2) OVER () AS b FROM t",
        "Windows require unique expression names",
    ),
    reused_name=refused(
        "WITH c AS (SELECT 1 AS x) SELECT * FROM (WITH c AS (SELECT 2 AS y) SELECT * FROM c) d, c",
        "specified more than once",
    ),
    narrow_frame=refused(
        "SELECT id, sum(id) OVER (ORDER BY id RANGE BETWEEN 0.7 PRECEDING AND 0.2 PRECEDING) FROM t",
        "Invalid window frame",
    ),
    unnest_by_a_subquery=refused(
        "SELECT unnest([k, x]) FROM t ORDER BY (SELECT max(y) FROM u WHERE u.k = t.k)", "No field named t.k"
    ),
    computed_key_of_all=refused("SELECT k + 1 AS m, count(*) FROM t GROUP BY ALL HAVING m > 2", "Column in HAVING"),
    median_of_times=refused("SELECT id, median(ts) OVER () FROM t", "'median' failed to match any signature"),
    alias_beside_star=refused("SELECT DISTINCT -k AS x, t.* FROM t ORDER BY -k, id", "which would be ambiguous"),
)
def test_a_valid_query_is_answered(judge, sql):
    judge.check(sql)


def lacking(sql: str, refusal: str):
    return refused(sql, refusal, "sql-more-forms-refused")


NATURAL = "SELECT id FROM t NATURAL JOIN (SELECT k FROM u) a NATURAL JOIN (SELECT k FROM u) b"


@cases(
    sliding_distinct_sum=lacking(
        "SELECT id, sum(DISTINCT x::DOUBLE) OVER (ORDER BY id ROWS 2 PRECEDING) FROM t", "only supported for Int64"
    ),
    sliding_string_agg=lacking(
        "SELECT id, string_agg(s, ',') OVER (ORDER BY id ROWS 2 PRECEDING) FROM t", "a frame whose start moves"
    ),
    third_natural_join=lacking(f"{NATURAL} NATURAL JOIN (SELECT k FROM u) c", "Ambiguous reference"),
    key_of_two_natural_joins=lacking(NATURAL.replace("SELECT id", "SELECT k"), "Ambiguous reference"),
    control_sliding_sum="SELECT id, sum(x::DOUBLE) OVER (ORDER BY id ROWS 2 PRECEDING) FROM t",
    control_growing_string_agg="SELECT id, string_agg(s, ',') OVER (ORDER BY id) FROM t",
    control_second_natural_join=NATURAL,
)
def test_sliding_aggregates_and_natural_joins_are_answered(judge, sql):
    judge.check(sql)
