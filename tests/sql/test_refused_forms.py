"""Valid queries that DuckDB answers, and that are still refused."""

from support.bugs import known_bug
from support.judge import cases


@known_bug("sql-rare-forms-refused", raises=AssertionError)
@cases(
    small_position="SELECT substr(s, k::SMALLINT) FROM t",
    negated_length="SELECT -array_length([k]) FROM t",
    length_as_index="SELECT [k, x][array_length([k, x])] FROM t",
    column_as_default="SELECT id, lag(k, 1, x) OVER (ORDER BY id) FROM t",
    column_as_place="SELECT id, nth_value(x, k) OVER (ORDER BY id) FROM t",
    plain_qualify="SELECT id, sum(x) OVER () FROM t QUALIFY id > 3",
    bracketed_aggregates="SELECT sum(k - (x - id)) AS a, sum(k - x - id) AS b FROM t",
    bracketed_windows="SELECT id, sum((id + k) * 2) OVER () AS a, sum(id + k * 2) OVER () AS b FROM t",
    reused_name="WITH c AS (SELECT 1 AS x) SELECT * FROM (WITH c AS (SELECT 2 AS y) SELECT * FROM c) d, c",
    narrow_frame="SELECT id, sum(id) OVER (ORDER BY id RANGE BETWEEN 0.7 PRECEDING AND 0.2 PRECEDING) FROM t",
    median_of_times="SELECT id, median(ts) OVER () FROM t",
    alias_beside_star="SELECT DISTINCT -k AS x, t.* FROM t ORDER BY -k, id",
)
def test_a_valid_query_is_answered(judge, sql):
    judge.check(sql)
