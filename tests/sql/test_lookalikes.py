"""Expressions and names that look alike are told apart, and those that are the same are matched."""

from support.judge import cases


@cases(
    cast="SELECT x::VARCHAR AS label, count(*) FROM t GROUP BY x::VARCHAR, x ORDER BY x",
    ordinal="SELECT x::VARCHAR, count(*) FROM t GROUP BY 1, x ORDER BY t.x DESC LIMIT 3",
    alias="SELECT x::VARCHAR AS label FROM t GROUP BY label, x ORDER BY -x",
    brackets="SELECT (x + id) * 3 AS z FROM t GROUP BY (x + id) * 3, x, id ORDER BY x + id * 3, id",
)
def test_a_sort_key_is_not_taken_for_a_group_s_key_that_looks_like_it(judge, sql):
    judge.check(sql, ordered=True)


@cases(
    cast="SELECT id, unnest([(x * 0.25)::INT]), unnest([x * 0.25]) FROM t",
    brackets="SELECT id, unnest([(x + k) * 2, 1]), unnest([x + k * 2, 1]), unnest([x + k * 2, 1]) + 1 FROM t",
)
def test_lists_that_look_alike_are_each_unnested(judge, sql):
    judge.check(sql)


@cases(
    function="SELECT DISTINCT year(dt) FROM t ORDER BY year(dt) DESC",
    cast="SELECT DISTINCT ts::DATE AS day, k FROM t ORDER BY ts::DATE, k LIMIT 4",
    aggregate="SELECT DISTINCT count(*) AS n FROM t GROUP BY x ORDER BY count(*) DESC",
    namesake="SELECT DISTINCT -k AS k FROM t ORDER BY -k",
    constant="SELECT DISTINCT 2, -k FROM t ORDER BY 2",
)
def test_distinct_rows_are_sorted_by_a_selected_expression(judge, sql):
    judge.check(sql, ordered=True)


@cases(
    alias="SELECT s.* FROM u s WHERE EXISTS (SELECT 1 FROM t WHERE t.k = s.k AND s <> '')",
    table="""WITH depot AS (SELECT id, 'depot' || k AS name FROM u)
        SELECT id, (SELECT count(*) FROM scans WHERE depot = depot.name) FROM depot""",
    beside_a_struct="""SELECT id FROM (SELECT id, k, {'k': k} AS pair FROM u) z
        WHERE EXISTS (SELECT 1 FROM (SELECT k + 1 AS z FROM t) q WHERE q.z = z.k)""",
    joined="SELECT t.id, y.id FROM t LEFT JOIN u y ON t.k = y.k AND y.id = (SELECT max(id) FROM u WHERE k = y.k)",
    member_and_column="""SELECT id, (SELECT count(*) FROM (SELECT {'k': id + 50} AS z FROM t) q WHERE z.k > 50),
        (SELECT count(*) FROM (SELECT k AS z FROM t) q WHERE z = z.k) FROM u z""",
    through_an_alias="SELECT id, k + 1 AS next FROM u s WHERE EXISTS (SELECT 1 FROM t WHERE t.k = next)",
    two_levels_down="""SELECT id FROM u s
        WHERE EXISTS (SELECT 1 FROM t WHERE EXISTS (SELECT 1 FROM (SELECT id, k FROM u) v
            WHERE v.k = s.k AND v.id = t.id))""",
)
def test_an_outer_table_may_have_the_name_of_a_subquery_s_column(judge, sql):
    judge.check(sql)


def test_a_subquery_s_struct_wins_over_an_outer_table_of_its_name(judge):
    judge.check("SELECT id, (SELECT max(z.k) FROM (SELECT {'k': id + 50} AS z FROM t) q) FROM u z")


@cases(
    star="SELECT * FROM (SELECT k, x FROM t) JOIN a USING (k) LEFT JOIN b USING (k) JOIN c USING (k)",
    key="SELECT k, p, q, r FROM t JOIN a USING (k) JOIN b USING (k) LEFT JOIN c USING (k) WHERE k > 1",
    full="SELECT * FROM b JOIN c USING (k) JOIN (SELECT k FROM u) USING (k) FULL JOIN a USING (k)",
    two_keys="SELECT t.id, k FROM t JOIN a USING (k) JOIN b USING (k) JOIN t e USING (k, x) ANTI JOIN c USING (k)",
)
def test_any_number_of_joins_may_use_one_column(judge, sql):
    judge.check(f"""WITH a AS (SELECT k, count(*) AS p FROM t GROUP BY k), b AS (SELECT k, id AS q FROM u),
        c AS (SELECT k, id AS r FROM t WHERE k < 2) {sql}""")
