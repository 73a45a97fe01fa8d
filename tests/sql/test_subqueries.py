"""Subqueries, joins and totals keep their meaning when the planner rearranges them."""

from support.judge import cases


@cases(
    exists="SELECT id FROM t WHERE EXISTS (SELECT * FROM u JOIN t v ON v.id = u.id + 2 WHERE v.id = t.id)",
    not_exists="""SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u JOIN t v ON v.k = u.k WHERE u.id = t.id AND v.id =
        t.k)""",
    is_in="SELECT id FROM t WHERE k IN (SELECT v.id FROM u JOIN t v ON v.k = u.k WHERE u.id = t.id)",
    value="SELECT id, (SELECT count(*) FROM u JOIN t v ON v.k = u.k WHERE u.id = t.id AND v.id = t.k) FROM t",
    lateral="SELECT t.id, q.id FROM t, LATERAL (SELECT v.id FROM u JOIN t v ON v.id = u.id + 1 WHERE u.id = t.id) q",
    any="SELECT id FROM t WHERE k > ANY (SELECT v.id FROM u JOIN t v ON v.k = u.k WHERE u.id = t.id)",
    not_in="SELECT id FROM t WHERE k NOT IN (SELECT v.id FROM u JOIN t v ON v.k = u.k WHERE u.id = t.id)",
    alias="SELECT id FROM t WHERE k IN (SELECT k AS id FROM u WHERE u.id = t.id)",
    same_table="SELECT id FROM t WHERE x > ALL (SELECT x FROM t WHERE id > 4 AND id < 8)",
)
def test_correlated_subquery_over_a_join_keeps_its_tables_apart(judge, sql):
    """When two tables in a correlated subquery both have a column called `id`, one is taken for the other."""
    judge.check(sql)
    judge.check(sql, small_rows=1)


@cases(
    total="SELECT id, (SELECT count(*) FROM (SELECT 1 FROM u WHERE u.k = t.k AND u.id = t.id) q) FROM t",
    exists="SELECT id FROM t WHERE EXISTS (SELECT 1 FROM (SELECT k FROM u WHERE u.y > t.x AND u.k = t.k) q)",
    twice="""SELECT t.id, q.y FROM t, LATERAL (SELECT y FROM
        (SELECT * FROM (SELECT * FROM u WHERE u.y > t.x AND u.k <= t.k) a WHERE a.id > t.id) b) q""",
)
def test_conditions_inside_a_derived_table_keep_their_columns(judge, sql):
    judge.check(sql)
    judge.check(sql, small_rows=1)


@cases(
    all_max="SELECT id FROM t WHERE x > ALL (SELECT max(y) FROM u WHERE u.k = t.k)",
    any_count="SELECT id FROM t WHERE x > ANY (SELECT count(*) FROM u WHERE u.k = t.k)",
    having="SELECT id, (SELECT max(y) FROM u WHERE u.k = t.k HAVING count(*) < 2) FROM t",
    distinct="SELECT t.id, q.y FROM t, LATERAL (SELECT DISTINCT y FROM u WHERE u.id > t.id) q",
    cast_key="SELECT id, (SELECT count(*) FROM (SELECT '7' s UNION ALL SELECT '07') b WHERE b.s = t.x) FROM t",
    in_count="SELECT id, id - 3 IN (SELECT count(*) FROM u WHERE u.k = t.k) FROM t",
    exists_total="SELECT id FROM t WHERE EXISTS (SELECT max(y) FROM u WHERE u.k = t.k HAVING count(*) = 0)",
    exists_groups="SELECT id FROM t WHERE EXISTS (SELECT y FROM u WHERE u.k = t.id GROUP BY y HAVING count(*) > 1)",
    exists_limit="SELECT id FROM t WHERE EXISTS (SELECT DISTINCT y FROM u WHERE u.id > t.id ORDER BY y LIMIT 1)",
    all_of_union="""SELECT id FROM t a WHERE k <> ALL (SELECT b.k AS k FROM u c JOIN u b ON c.k = b.k AND b.id = a.k
        UNION SELECT b.k FROM u b WHERE y = 7)""",
    no_rows="SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.id = t.id LIMIT 0)",
    grouped_value="SELECT id, (SELECT count(*) FROM u WHERE u.k = t.k GROUP BY u.k) FROM t",
    union="SELECT id FROM t WHERE x IN (SELECT y FROM u WHERE u.id < t.id UNION SELECT t.id * 10)",
    window="SELECT t.id, q.* FROM t, LATERAL (SELECT y, rank() OVER (ORDER BY y) FROM u WHERE u.id > t.id) q",
    left_lateral="SELECT * FROM t LEFT JOIN LATERAL (SELECT count(*) n FROM u WHERE u.k = t.k) q ON n < t.id",
    grouped_lateral="""SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u, LATERAL (SELECT k, count(*) n FROM t v
        WHERE v.k = u.k GROUP BY k) q WHERE n = t.id)""",
    two_levels="""SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.k = t.k AND NOT EXISTS (SELECT 1 FROM t v
        WHERE v.id = u.id + t.id AND v.x > 0))""",
    outer_total="""SELECT n FROM (SELECT count(*) - 7 n FROM t) a
        WHERE n IN (SELECT count(*) FROM u WHERE u.k > a.n GROUP BY y)""",
    renamed_below="SELECT id, (SELECT count(*) FROM (SELECT id k FROM u WHERE u.k = t.k) u WHERE u.k = t.id) FROM t",
    in_aggregate="SELECT sum((SELECT count(*) FROM u WHERE u.k = t.k)) FROM t",
    in_two_aggregates="""SELECT k, sum(CASE WHEN EXISTS (SELECT 1 FROM u WHERE u.id = t.id) THEN x END),
        count(*) FILTER (WHERE EXISTS (SELECT 1 FROM u WHERE u.id = t.id)) FROM t GROUP BY k""",
    lateral_count="SELECT * FROM t, LATERAL (SELECT count(*) + 1 id FROM u WHERE u.k = t.k) q",
    not_in_total="SELECT id, x NOT IN (SELECT max(y) FROM u WHERE u.k = t.id) FROM t",
    grouped_date="SELECT id, (SELECT count(*) FROM t b WHERE b.dt = t.ts GROUP BY b.dt) FROM t",
    full_join="""SELECT id, (SELECT count(*) FROM (SELECT * FROM u WHERE u.id < t.id) a FULL JOIN u b ON a.id = b.k)
        FROM t""",
)
def test_other_correlated_subqueries(judge, sql):
    """Turning these subqueries into joins loses the row of an empty aggregate, a HAVING or a DISTINCT, or repeats
    rows."""
    judge.check(sql)
    judge.check(sql, small_rows=1)


LATEST = "(SELECT max(id) FROM u b WHERE b.k = a.k)"


@cases(
    is_in="SELECT t.id, u.id FROM t JOIN u ON u.id IN (SELECT max(id) FROM u b WHERE b.k = u.k) AND u.k = t.k",
    value=f"SELECT t.id, a.id FROM t JOIN u a ON a.k = t.k AND a.id = {LATEST}",
    left_in=f"SELECT t.id, a.id FROM t LEFT JOIN u a ON a.k = t.k AND a.id IN {LATEST}",
    left_value="SELECT t.id, a.id FROM t LEFT JOIN u a ON a.id = (SELECT max(id) FROM u b WHERE b.k = t.k)",
    names_of_other_side="""SELECT u.id, a.id FROM t u LEFT JOIN u a ON a.k = 1
        AND EXISTS (SELECT 1 FROM zeros z WHERE z.id = u.id - 3)""",
)
def test_correlated_subquery_in_a_join_s_condition(judge, sql):
    judge.check(sql)
    judge.check(sql, small_rows=1)


@cases(
    label="SELECT * FROM (SELECT 't' tag, count(*) n FROM t UNION ALL SELECT 'u', count(*) FROM u) WHERE tag = 'u'",
    having="SELECT count(*) FROM t HAVING (SELECT max(y) FROM u) > 1000",
    rollup="SELECT * FROM (SELECT 't' tag, k, count(*) n FROM t GROUP BY ROLLUP (k)) WHERE tag = 'u'",
    join="SELECT u.id, q.n FROM u LEFT JOIN (SELECT count(*) n FROM t) q ON u.k = NULL",
    two_filters="SELECT * FROM (SELECT 't' tag, count(*) n FROM t HAVING count(*) < 9) WHERE tag = 'u'",
    exists="SELECT count(*) FROM t HAVING EXISTS (SELECT 1 FROM u WHERE y > 1000)",
    empty_rollup="SELECT k, count(*) FROM t WHERE false GROUP BY ROLLUP (k)",
    constant_key="SELECT 1 a, count(*) FROM t WHERE id > 99 GROUP BY 1",
)
def test_filter_above_a_total_stays_above_it(judge, sql):
    """A condition that reads none of a total's columns is moved below the total, which then comes back as 0 or NULL
    when it should be gone."""
    judge.check(sql)
    judge.check(sql, small_rows=1)


@cases(
    subquery="SELECT id FROM t WHERE x = (SELECT max(y) FROM u WHERE u.id > t.id)",
    outer_join="SELECT t.id, v.id FROM t LEFT JOIN t v ON t.k IS NOT DISTINCT FROM v.k WHERE t.x = v.x",
)
def test_null_does_not_equal_null(judge, sql):
    """An `=` in WHERE is merged into a join whose NULLs match, and so lets rows through that are NULL on both sides."""
    judge.check(sql)
    judge.check(sql, small_rows=1)


@cases(
    union="SELECT * FROM (SELECT k, id FROM u) z JOIN (SELECT k, x FROM t) a USING (k) UNION ALL SELECT 1, 2, 3",
    named="SELECT a1 FROM (SELECT * FROM (SELECT k, id FROM u) z JOIN (SELECT k, x FROM t) a USING (k)) q(a1, a2, a3)",
    three="SELECT * FROM u z JOIN (SELECT k, x FROM t) a USING (k) JOIN (SELECT s, k FROM t) m USING (k)",
    natural="SELECT * FROM u z NATURAL JOIN t a",
    right="SELECT * FROM (SELECT id, k, y FROM u) z RIGHT JOIN (SELECT x, k FROM t) a USING (k)",
    full="SELECT * FROM (SELECT id, k, y FROM u) FULL JOIN (SELECT x, k FROM t) a USING (k)",
    named_join="SELECT * FROM (t z JOIN u a USING (k)) j",
    same_names="SELECT * FROM t z, u a WHERE z.id = a.id AND EXISTS (SELECT 1 FROM t z JOIN u a USING (k))",
    excluded="SELECT * EXCLUDE (id, ts) REPLACE (y + 1 AS y) FROM u z JOIN t a USING (k)",
)
def test_star_keeps_a_using_column_in_its_place(judge, sql):
    """The shared column moves to the right when the right table's name is first in the alphabet, so whatever goes by
    position gets another column's values. PostgreSQL and DuckDB both put `k` first here."""
    judge.check(sql)
    judge.check(sql, small_rows=1)


def test_qualified_name_does_not_exclude_another_table_s_column(judge):
    judge.check("SELECT * EXCLUDE (a.k) FROM u z JOIN t a USING (id)", may_refuse=True)


@cases(
    negative_padding="SELECT lpad(s, x, '0') FROM t",
    one_key_twice="SELECT t.id, u.id FROM t FULL JOIN u ON t.k + 1 = u.k + 0 AND t.k + 1 = u.id",
    two_keys_of_one_column="SELECT t.id, u.id FROM t FULL JOIN u ON month(t.ts) = u.k AND day(t.ts) = u.y",
)
def test_valid_query_does_not_fail_inside_the_engine(judge, sql):
    """The first panics on a negative length. The second fails because two internal names clash."""
    judge.check(sql)
    judge.check(sql, small_rows=1)


# Its rows are unique by `k` and `x` together, but not by `k`.
REGROUPED = "SELECT d.k, x, count(*) n FROM (SELECT k FROM u GROUP BY k) d JOIN t ON t.id > d.k GROUP BY d.k, x"


@cases(
    order=f"{REGROUPED} ORDER BY d.k, x DESC",
    distinct=f"SELECT DISTINCT k FROM ({REGROUPED}) ORDER BY k",
    groups=f"SELECT k, count(*) FROM ({REGROUPED}) GROUP BY k ORDER BY k",
    unread_key=f"SELECT count(*) FROM (SELECT k FROM ({REGROUPED}) GROUP BY k, x)",
    join=f"SELECT u.id FROM u LEFT JOIN ({REGROUPED}) q ON q.k = u.k ORDER BY 1",
    peers=f"SELECT k, sum(n) OVER (ORDER BY k) s FROM ({REGROUPED}) ORDER BY 1, 2",
)
def test_key_of_a_subquery_is_not_unique_after_a_join_and_more_keys(judge, sql):
    judge.check(sql, ordered=True)


@cases(
    constant_alias="SELECT 1 a, a + 1, count(*) FROM t WHERE id > 99 GROUP BY ALL",
    huge_frame="""SELECT count(*) OVER (ORDER BY id GROUPS BETWEEN 9223372036854775807 FOLLOWING
        AND 18446744073709551615 FOLLOWING) FROM t""",
    large_frame="""SELECT count(*) OVER (ORDER BY id GROUPS BETWEEN 1 FOLLOWING AND 9223372036854775807 FOLLOWING) FROM
        t""",
)
def test_edge_of_the_syntax_is_answered_or_refused_as_in_duckdb(judge, sql):
    judge.check(sql)


@cases(
    member="SELECT * FROM (SELECT id FROM t UNION ALL SELECT id + 1 FROM t) WHERE id IN (SELECT id FROM u)",
    no_member="SELECT * FROM (SELECT id + 1 AS id FROM t) WHERE id NOT IN (SELECT id FROM u)",
    using="SELECT id FROM (SELECT min(id) AS id FROM t) JOIN u USING (id)",
    product="SELECT u.id FROM (SELECT max(id) AS id FROM t), u",
    replaced="SELECT id FROM (SELECT * REPLACE (id + 1 AS id) FROM t) WHERE id IN (SELECT id FROM u)",
    merged="SELECT id FROM (SELECT * FROM (SELECT id FROM t) a FULL JOIN u USING (id)) WHERE id IN (SELECT id FROM t)",
)
def test_subquery_without_an_alias_may_share_a_column_s_name(judge, sql):
    judge.check(sql)


@cases(
    inner="SELECT id, y FROM (SELECT id + 1 AS id FROM t) JOIN u USING (id) WHERE id > 5",
    full="SELECT id, y FROM u FULL JOIN (SELECT id + 1 AS id FROM t) USING (id) WHERE id > 0",
    twice="SELECT id, y FROM ((SELECT id + 1 AS id FROM t) JOIN u USING (id)) JOIN t USING (id) WHERE id > 2",
)
def test_using_column_of_a_subquery_without_an_alias_can_be_filtered(judge, sql):
    judge.check(sql)


@cases(
    exists="SELECT id FROM t WHERE EXISTS (SELECT 1 FROM (SELECT id FROM t) WHERE id > t.id)",
    total="SELECT id, (SELECT count(*) FROM (SELECT * FROM t) WHERE k = t.k) AS n FROM t",
    groups="SELECT id FROM t WHERE id = (SELECT max(id) FROM (SELECT k, max(id) id FROM t GROUP BY k) WHERE k = t.k)",
    beside="SELECT t.id FROM (SELECT id FROM t WHERE id < 3), t",
)
def test_a_subquery_without_an_alias_does_not_hide_an_outer_table(judge, sql):
    judge.check(sql)


def test_a_table_may_be_named_through_a_subquery_without_an_alias(judge):
    rest = "FROM (SELECT id, k + 1 AS k FROM t) WHERE k > (SELECT min(k) FROM u) ORDER BY id"
    judge.check(f"SELECT id {rest}")
    assert judge.ask(f"SELECT t.* {rest}") == judge.ask(f"SELECT id {rest}")


def test_a_total_in_a_correlated_subquery_may_be_within_not_in(judge):
    total = "(SELECT count(*) AS id, max(k) AS k FROM u) e"
    matched = f"SELECT b.k FROM t b WHERE b.id = (SELECT max(e.id) FROM {total} WHERE e.id - e.k + 1 = b.k)"
    judge.check(f"SELECT id FROM t WHERE k NOT IN ({matched})")


def test_a_name_that_two_tables_have_stays_ambiguous_without_an_alias(judge):
    assert "mbiguous" in judge.ask("SELECT id FROM (SELECT max(id) AS id FROM t), u")


def test_count_if_counts_the_numbers_that_are_not_zero(judge):
    assert judge.ask("SELECT count_if(x) FROM t") == [(5,)]


def test_key_of_a_map_is_not_folded_to_lower_case(judge):
    maps = "(SELECT map(['Key', 'key'], [1, 2]) AS m)"
    assert "m['Key']" in judge.ask(f'SELECT m."Key" FROM {maps}')
    assert judge.ask(f"SELECT m['Key'], m.key FROM {maps}") == [(1, 2)]


@cases(
    argument="SELECT max(b.id + sign(1 / a.f)) FROM zeros b",
    equated="SELECT max(s) FROM (SELECT 3 + sign(1 / a.f) s FROM zeros b WHERE b.f = a.f GROUP BY b.f)",
    nested="SELECT count(*) + 1 FROM zeros b WHERE b.id = 1 OR EXISTS (SELECT 1 FROM u WHERE u.id <= 1 / a.f)",
    single="SELECT max(b.id + sign(1 / a.single)) FROM zeros b",
    in_a_list="SELECT max(b.id + sign(1 / a.list[1])) FROM zeros b",
    in_a_struct="SELECT max(b.id + sign(1 / a.pair['f'])) FROM zeros b",
)
def test_subquery_sees_the_sign_of_an_outer_zero(judge, sql):
    outer = "SELECT id, f, f::REAL single, [f] list, {'f': f} pair FROM zeros"
    for small_rows in (None, 1):
        assert judge.ask(f"SELECT ({sql}) FROM ({outer}) a ORDER BY id", small_rows=small_rows) == [(2,), (4,), (4,)]


@cases(
    in_order_by="SELECT id FROM t ORDER BY (SELECT count(*) FROM u WHERE u.k = t.k), id",
    in_full_join="SELECT t.id, u.id FROM t FULL JOIN u ON t.k = u.k AND EXISTS (SELECT 1 FROM signs)",
    total_of_total="SELECT id FROM t WHERE id IN (SELECT max(n) FROM (SELECT count(*) n FROM u))",
    bare_elsewhere="""SELECT x FROM (SELECT x FROM t JOIN signs ON x = i) a
        WHERE EXISTS (SELECT 1 FROM t b JOIN t c ON b.id = c.id WHERE b.x = a.x)""",
    bare_and_ambiguous="SELECT id FROM t WHERE EXISTS (SELECT 1 FROM t b JOIN t c ON b.id = c.id WHERE x = t.x)",
    exists_in_order_by="SELECT id FROM t ORDER BY EXISTS (SELECT 1 FROM u WHERE u.y = t.x) DESC, id LIMIT 3",
    in_in_order_by="SELECT -id AS id FROM t ORDER BY k IN (SELECT k FROM u WHERE y > 5), t.id",
    selected_order_by="SELECT DISTINCT k FROM t ORDER BY (SELECT max(y) FROM u WHERE u.k > t.k), k",
    grouped_order_by="SELECT count(*) FROM t GROUP BY k ORDER BY (SELECT sum(y) FROM u WHERE u.k = t.k), k",
    inner_order_by="""SELECT id, id IN (SELECT id FROM t ORDER BY (SELECT sum(y) FROM u WHERE u.k = t.k), id LIMIT 3)
        FROM t""",
    order_by_beside_a_count="""SELECT k, count(*) FROM t GROUP BY k
        ORDER BY (SELECT count(*) FROM u WHERE u.k = t.k), k""",
    beside_a_count="SELECT k, (SELECT count(*) + t.k FROM u WHERE u.k = t.k), count(*) FROM t GROUP BY k",
    beside_a_namesake="SELECT n, (SELECT count(*) n FROM u WHERE u.k = key) FROM (SELECT k AS key, x n FROM t)",
    in_group_by="SELECT (SELECT count(*) FROM u WHERE u.k = t.k) n, count(*) FROM t GROUP BY 1",
    in_rollup="SELECT count(*) FROM t GROUP BY ROLLUP (k IN (SELECT k FROM u), x > ALL (SELECT k FROM u WHERE k > 0))",
    in_argument="SELECT count(*) FILTER (WHERE k IN (SELECT k FROM u)), max(x) FROM t",
    in_windows="""SELECT id, rank() OVER (ORDER BY (SELECT max(y) FROM u WHERE u.k = t.k)) r,
        sum(x) OVER (PARTITION BY k IN (SELECT k FROM u)) s FROM t""",
    column_and_alias="SELECT -id AS x FROM t ORDER BY (SELECT count(*) FROM u WHERE u.y > x), 1",
    alias_in_order_by="SELECT id AS z FROM t ORDER BY (SELECT max(y) FROM u WHERE u.id = z), z",
    alike_filters="""SELECT count(*) FILTER (WHERE k IN (SELECT k FROM u)), count(*) FILTER (WHERE k IN (SELECT id FROM
        u)), max(x) FROM t WHERE x > ANY (SELECT k FROM u)""",
    alike_groups="""SELECT (SELECT count(*) FROM u WHERE u.k = t.k) a, (SELECT count(*) FROM u WHERE u.id = t.k) b,
        count(*) FROM t GROUP BY a, (SELECT count(*) FROM u WHERE u.id = t.k)""",
    alike_windows="""SELECT id, sum((SELECT count(*) FROM u WHERE u.k = t.k)) OVER (ORDER BY id),
        sum((SELECT count(*) FROM u WHERE u.id = t.k)) OVER (ORDER BY id) FROM t""",
    on_kept_side="SELECT t.id, u.id FROM t LEFT JOIN u ON t.k = u.k AND t.x NOT IN (SELECT i + 4 FROM signs)",
    on_both_sides="SELECT t.id, u.id FROM t JOIN u ON t.k + u.k IN (SELECT i FROM signs)",
)
def test_subquery_is_answered_wherever_it_stands(judge, sql):
    for small_rows in (None, 1):
        judge.check(sql, ordered="ORDER BY" in sql and not sql.endswith("FROM t"), small_rows=small_rows)


@cases(
    negated="SELECT id AS z FROM t ORDER BY (SELECT -z)",
    grouping="SELECT k IN (SELECT k FROM u) a, grouping(a), count(*) FROM t GROUP BY CUBE (a, x > 5)",
    unary="SELECT id AS z, -z, x > 5 AS b, NOT b FROM t WHERE NOT b OR -z < -7",
    column_wins="SELECT id AS x, -x, (SELECT -x) FROM t",
    rewritten_keys="SELECT -k a, substr(s, 1, 1) b, grouping(a, b), count(*) FROM t GROUP BY ROLLUP (a, b)",
)
def test_subquery_is_answered_through_an_alias(judge, sql):
    judge.check(sql)


def test_subquery_in_a_sort_key_does_not_take_an_alias_for_a_group(judge):
    sql = "SELECT -x AS x FROM t GROUP BY t.x ORDER BY (SELECT count(*) FROM u WHERE u.y > x), 1"
    judge.check(sql, ordered=True, may_refuse=True)


@cases(
    other_names="""SELECT id FROM t WHERE EXISTS (SELECT * FROM u JOIN (SELECT id i FROM t) v ON i = u.id + 2 WHERE i =
        t.id)""",
    filter_on_total="""SELECT * FROM (SELECT 't' tag, count(*) n FROM t UNION ALL SELECT 'u', count(*) FROM u) WHERE n =
        6""",
    greater="SELECT id FROM t WHERE x > (SELECT max(y) FROM u WHERE u.id > t.id) ORDER BY id",
    inner_join="SELECT t.id, v.id FROM t JOIN t v ON t.k IS NOT DISTINCT FROM v.k WHERE t.x = v.x ORDER BY 1, 2",
    having_more="SELECT id, (SELECT max(y) FROM u WHERE u.k = t.k HAVING count(*) > 1) FROM t ORDER BY id",
    alphabetical="SELECT * FROM (SELECT k, id FROM u) a JOIN (SELECT k, x FROM t) z USING (k) ORDER BY 1, 2, 3",
)
def test_control(judge, sql):
    """The same checks pass on the nearest queries that lack the trigger."""
    for _ in range(5):
        judge.check(sql, ordered="ORDER BY" in sql, reducers=3)


@cases(
    namesake="""SELECT * FROM (SELECT k FROM u UNION ALL
        SELECT b.k FROM t a LEFT JOIN u b ON a.id = b.id + 1 AND a.k > 0 UNION ALL SELECT k FROM t) WHERE k > 1""",
    time="""SELECT * FROM (SELECT dt FROM t UNION ALL SELECT ts FROM t UNION ALL SELECT ts FROM t)
        WHERE dt = '2024-01-31'""",
    text="""SELECT * FROM (SELECT dt FROM t UNION ALL SELECT ts FROM t UNION ALL SELECT ts FROM t)
        WHERE dt::VARCHAR LIKE '%00:00:00'""",
)
def test_a_filter_on_a_union_of_three_reads_each_branch_s_own_column(judge, sql):
    judge.check(sql)


@cases(
    control="SELECT 'late' kind, count(*) / 8 FROM t WHERE id > 99 GROUP BY ALL",
    share="SELECT 'late' kind, count(*) / (SELECT count(*) FROM t) FROM t WHERE id > 99 GROUP BY ALL",
    beside="SELECT (SELECT max(y) FROM u), count(*) FROM t WHERE id > 99 GROUP BY ALL",
    with_rows="SELECT (SELECT max(y) FROM u) AS most, count(*) FROM t GROUP BY ALL ORDER BY most, sum(x)",
    member="SELECT 'a', sum(x) IN (SELECT y FROM u) FROM t WHERE id > 99 GROUP BY ALL",
    exists="SELECT EXISTS (SELECT 1 FROM u), count(*) FROM t WHERE id > 99 GROUP BY ALL",
    having="SELECT (SELECT max(y) FROM u) AS most, count(*) AS n FROM t WHERE id > 99 GROUP BY ALL HAVING n < most",
    having_none="SELECT (SELECT max(y) FROM u), count(*) FROM t WHERE id > 99 GROUP BY ALL HAVING count(*) > 0",
    nested="SELECT * FROM (SELECT (SELECT max(x) FROM t) AS most, count(*) AS n FROM t WHERE id > 99 GROUP BY ALL)",
    no_aggregate="SELECT (SELECT max(y) FROM u) FROM t WHERE id > 99 GROUP BY ALL",
    column="SELECT k, (SELECT max(y) FROM u), count(*) FROM t WHERE id > 99 GROUP BY ALL",
    correlated="SELECT (SELECT max(y) FROM u WHERE u.k = t.k), count(*) FROM t GROUP BY ALL",
    unqualified="SELECT (SELECT max(y) FROM u WHERE y > x), count(*) FROM t WHERE id > 99 GROUP BY ALL",
)
def test_group_by_all_with_no_column_to_group_by_is_a_total(judge, sql):
    judge.check(sql)


def test_group_by_all_sees_through_the_alias_of_a_subquery_which_duckdb_refuses(judge):
    sql = "SELECT (SELECT max(y) FROM u) AS most, most + 1, count(*) FROM t WHERE id > 99 GROUP BY ALL"
    assert judge.ask(sql) == [(100, 101, 0)]
