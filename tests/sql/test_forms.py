"""The clauses and tables of DuckDB's SQL that DataFusion lacks."""

import pytest

from support.judge import cases

IN_STAGES = pytest.mark.parametrize("small_rows", [None, 1], ids=["whole", "in stages"])
RATES = "(VALUES (1, 0, 'a'), (1, 15, 'b'), (1, 20, 'c'), (3, 7, 'd'), (3, NULL, 'e'), (NULL, 1, 'f')) r(k, x, rate)"


def check_with_names(judge, sql: str, **options) -> None:
    judge.check(sql, **options)
    columns = judge.cluster.api.result(judge.cluster.api.run(sql)[-1]["job"]).column_names
    assert columns == judge.duck.sql(sql).columns


@cases(
    fetch="SELECT id FROM t ORDER BY id DESC FETCH FIRST 3 ROWS ONLY",
    nulls_in_the_brackets="SELECT id, lag(x IGNORE NULLS) OVER (ORDER BY id) FROM t ORDER BY id",
    rollup_of_rows="SELECT k, x, s, grouping(x), count(*) FROM t GROUP BY ROLLUP ((k, x), s) ORDER BY ALL",
    cube_of_rows="SELECT k, x, s, count(*) FROM t GROUP BY CUBE ((1, x), s) ORDER BY ALL",
    negative_interval="SELECT ts + INTERVAL (-2) DAY FROM t ORDER BY id",
    fetch_one="SELECT id FROM t ORDER BY id OFFSET 2 ROWS FETCH NEXT ROW ONLY",
    from_first="FROM t WHERE x > 7 ORDER BY id",
    from_then_select="FROM t SELECT k, count(*) WHERE id > 1 GROUP BY k ORDER BY k",
    from_everywhere="""WITH a AS (FROM u WHERE y > 5) FROM (FROM a WHERE k = 1 UNION ALL FROM u WHERE k = 2) b
        WHERE EXISTS (FROM t WHERE t.k = b.k) ORDER BY id""",
    from_after_names="""SELECT substring(name FROM 2), trim(name FROM 'axb') AS except
        FROM (SELECT s AS name FROM t) ORDER BY ALL""",
    from_after_quantifiers="FROM (FROM u UNION ALL BY NAME FROM u) ORDER BY ALL",
    other_froms="SELECT extract(day FROM dt), k IS DISTINCT FROM x, substring((s) FROM 2) FROM t ORDER BY id",
)
def test_a_clause_is_duckdbs(judge, sql):
    judge.check(sql, ordered=True)


@IN_STAGES
@cases(
    series="SELECT * FROM generate_series(1, 7, 3)",
    range="SELECT * FROM range(3) a(i), range(5, 0, -2) b(j)",
    empty="SELECT * FROM range(0)",
    calendar="""SELECT day, count(id) n FROM generate_series(DATE '2024-01-31', DATE '2024-04-01',
        INTERVAL 1 DAY) c(day)
        LEFT JOIN t ON t.dt = day GROUP BY 1""",
    bounds_from_a_table="SELECT i FROM range((SELECT min(x) FROM t), (SELECT max(k) FROM t)) r(i)",
    unnest="SELECT least_x, count_if(x >= least_x) n FROM t CROSS JOIN unnest([0, 7, NULL]) v(least_x) GROUP BY 1",
    own_list="SELECT id, item FROM (SELECT id, CASE WHEN k > 1 THEN [k, x] END l FROM t) a, unnest(a.l) v(item)",
    own_columns="SELECT id, item FROM t, unnest([k, x + 1]) v(item)",
    own_series="SELECT id, i FROM t JOIN LATERAL range(k) r(i) ON i <> id",
    kept_rows="SELECT id, i FROM t LEFT JOIN LATERAL unnest(range(k - 1)) r(i) ON true",
    two_lists="SELECT id, i, j FROM t, range(k) a(i), range(i, k) b(j)",
    pivot="FROM (SELECT k, s, x FROM t) PIVOT (sum(x) FOR k IN (1, 2 AS two, NULL, 9))",
    pivot_of_two="FROM (SELECT depot, late, id FROM scans) PIVOT (count(*), max(id) AS top FOR late IN (0, 1)) p",
    pivot_by_two="FROM (SELECT k, s, x FROM t) PIVOT (arg_max(x, x) FOR (k, s) IN ((1, 'axb'), (3, '9')))",
    pivot_of_nothing="FROM (SELECT k, x FROM t WHERE id > 99) PIVOT (count(x) FOR k IN (1))",
    pivot_on="PIVOT t ON k IN (1, 2 AS two) USING sum(x) AS total, count(*) AS n GROUP BY s, dt ORDER BY s, dt LIMIT 5",
    pivot_on_counts="WITH a AS (SELECT k, s FROM t) PIVOT a ON k IN (1, 3)",
    pivot_on_inside='SELECT max("1") AS most FROM (PIVOT (FROM t WHERE id > 1) ON k IN (1, 3) GROUP BY s) p',
    unpivot_on="WITH a AS (SELECT id, k, x FROM t) UNPIVOT a ON k, x",
    unpivot_of_pivot="UNPIVOT (PIVOT t ON k IN (1 AS a, 2 AS b) GROUP BY s) ON a, b AS two INTO NAME kind VALUE n;",
    other_means="""SELECT k, geomean(id) AS a, weighted_avg(x, id) AS b, yearweek(max(dt)) AS c
        FROM t GROUP BY ALL""",
    unpivot="FROM t UNPIVOT (amount FOR measure IN (k, x AS other, id))",
    unpivot_nulls="SELECT measure, count(*) n FROM u UNPIVOT INCLUDE NULLS (v FOR measure IN (k, y)) p GROUP BY 1",
    columns="SELECT count(COLUMNS(*)) FROM t",
    columns_by_pattern="""SELECT k, max(COLUMNS('^(x|id)$')) + 1 AS "top_\\0" FROM t GROUP BY ALL""",
    columns_but_some="SELECT COLUMNS(* EXCLUDE (s, ts)) IS NULL FROM t WHERE COLUMNS('^[kx]') > 0",
    columns_but_one_tables="SELECT COLUMNS(* EXCLUDE (u.id, t.k)) FROM t JOIN u ON t.id = u.k",
    columns_of_a_join="SELECT count(COLUMNS(*)) FROM (SELECT k, x FROM t) a FULL JOIN (SELECT k, y FROM u) b USING (k)",
)
def test_a_table_has_duckdbs_rows_and_columns(judge, sql, small_rows):
    check_with_names(judge, sql, small_rows=small_rows)


@IN_STAGES
@cases(
    **{
        f"{kind} {op}": f"SELECT id, rate FROM t ASOF {kind} JOIN {RATES} ON t.k = r.k AND t.x {op} r.x"
        for kind, op in [("", ">="), ("", "<"), ("LEFT", ">"), ("LEFT", "<=")]
    },
    no_keys=f"SELECT id, rate FROM t ASOF JOIN {RATES} ON r.x <= t.x",
    using=f"SELECT * FROM t ASOF LEFT JOIN {RATES} USING (k, x)",
    null_keys=f"SELECT id, rate FROM t ASOF JOIN {RATES} ON t.k IS NOT DISTINCT FROM r.k AND t.x >= r.x",
    tables="SELECT a.id, b.id other FROM scans a ASOF JOIN scans b ON a.depot = b.depot AND a.due > b.arrived + 9000",
    twice="SELECT t.id, u.y, b.s FROM t ASOF JOIN u ON t.id >= u.id ASOF LEFT JOIN t b ON t.ts > b.ts",
    no_rows="SELECT t.id, y FROM t ASOF LEFT JOIN (FROM u WHERE id > 99) b ON t.id >= b.id",
)
def test_an_asof_join_is_duckdbs(judge, sql, small_rows):
    judge.check(sql, small_rows=small_rows)


def test_keys_that_are_equal_as_floats_give_an_asof_join_one_match(judge):
    sql = """SELECT count(*) FROM t ASOF JOIN (SELECT id, 9007199254740992 + id % 2 AS large FROM u) b
        ON (t.id * 0 + 9007199254740992)::DOUBLE = b.large AND t.id >= b.id"""
    assert judge.ask(sql) == [(8,)]


@cases(
    table="FROM u UNPIVOT (v FOR name IN (K, y))",
    label="FROM u UNPIVOT (v FOR name IN (K AS Kk, Y))",
    alias="FROM (SELECT k AS Kk, y AS Y FROM u) UNPIVOT (v FOR name IN (kK, y))",
    selected="FROM (SELECT KK, a.Y FROM (SELECT k AS Kk, y FROM u) a) UNPIVOT (v FOR name IN (kk, Y))",
    listed="WITH a(Id, Kk) AS (SELECT id, k FROM u) FROM a UNPIVOT (v FOR name IN (id, kk))",
    listed_for_a_table="FROM u a(ID, Kk, y) UNPIVOT (v FOR name IN (id, kk))",
    other_alias="SELECT name, sum(v) AS K FROM u UNPIVOT (v FOR name IN (K, y)) GROUP BY 1",
    union="FROM (SELECT k AS Kk FROM u UNION ALL SELECT y AS KK FROM u) UNPIVOT (v FOR name IN (kk))",
    merged="""FROM (SELECT * FROM (SELECT k AS Kk FROM t) a FULL JOIN (SELECT k AS Kk FROM u) b USING (KK))
        UNPIVOT (v FOR name IN (kk))""",
    columns="FROM (SELECT COLUMNS(*) FROM (SELECT k AS Kk FROM u)) UNPIVOT (v FOR name IN (kk))",
    pivoted="FROM (SELECT s, id FROM t) PIVOT (sum(id) FOR s IN ('A', 'z')) UNPIVOT (v FOR name IN (a, Z))",
    replaced="FROM (SELECT * REPLACE (k + 1 AS K) FROM u) UNPIVOT (v FOR name IN (k))",
)
def test_unpivot_names_a_column_as_its_table_spells_it(judge, sql):
    judge.check(sql)


def test_a_weighted_mean_takes_a_filter_and_a_window(judge):
    rows = "FROM (VALUES (1, 10, 1), (2, 20, 3), (3, NULL, 5), (4, 99, 1)) v(id, x, w) ORDER BY id"
    means = judge.ask(f"SELECT wavg(x, w) FILTER (id < 4) OVER (ORDER BY id) AS mean {rows}")
    assert means == [(10,), (17.5,), (17.5,), (17.5,)]


def test_a_table_may_be_called_pivot(judge):
    assert judge.ask("WITH pivot AS (SELECT 1 AS k) SELECT p.k FROM pivot JOIN pivot p ON p.k IN (1, 2)") == [(1,)]


def test_unpivot_keeps_the_capitals_of_a_files_column(judge, tmp_path):
    (tmp_path / "boxes.csv").write_text("NetKg,TARE\n3,1\n")
    judge.cluster.add_table("boxes", tmp_path / "boxes.csv")
    assert sorted(judge.ask("FROM boxes UNPIVOT (v FOR name IN (netkg, Tare))")) == [("NetKg", 3), ("TARE", 1)]


@IN_STAGES
def test_of_tied_rows_an_asof_join_takes_only_the_greatest(judge, small_rows):
    sql = "SELECT t.id, u.id other FROM t ASOF JOIN u ON t.id >= u.k WHERE t.id IN (1, 8) ORDER BY 1"
    assert judge.ask(sql, small_rows=small_rows) == [(1, 2), (8, 6)]


def test_snowflakes_asof_join_keeps_every_row(judge):
    sql = f"SELECT id, rate FROM t ASOF JOIN {RATES} MATCH_CONDITION (t.x >= r.x) ON t.k = r.k WHERE id IN (2, 3)"
    assert judge.ask(sql) == [(2, "c"), (3, None)]


@pytest.mark.parametrize(
    ("sql", "advice"),
    [
        ("PIVOT t ON k USING sum(x)", "list the values"),
        ("WITH a AS (FROM t) UNPIVOT a ON (k, x) INTO NAME n VALUE a, b", "UNPIVOT (value FOR name IN"),
        ("PIVOT t ON k IN (1), s IN ('a') USING sum(x)", "list the values"),
        ("PIVOT t ON k IN (1) GROUP BY id + 1", "names of columns"),
        ("SUMMARIZE t", "min(COLUMNS(*))"),
        ("SELECT * RENAME (k AS j) FROM t", "* EXCLUDE (a), a AS b"),
        ("SELECT string_agg(s) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t", "list(x) OVER"),
        ("FROM t PIVOT (sum(x) FOR k IN (SELECT k FROM u))", "list the values"),
        ("SELECT id FROM t ORDER BY k FETCH FIRST 1 ROW WITH TIES", "QUALIFY rank()"),
        ("FROM t ASOF JOIN u ON t.k = u.k", "one of >=, >, <= and <"),
        ("FROM t ASOF JOIN u ON t.k >= u.k AND y > 5", "Filter in a subquery"),
        ("FROM u ASOF JOIN t ON u.k >= t.s", "from text"),
        ("FROM unnest([1]) WITH ORDINALITY", "list[n]"),
        ("FROM flatten([[1]])", "takes only generate_series()"),
        ("FROM read_csv('a.csv')", "table add"),
        ("FROM range(10000000000)", "Ask for less"),
        ("SELECT k FROM t ORDER BY COLUMNS(*)", "in the SELECT list or in WHERE"),
        ("SELECT COLUMNS('k') + COLUMNS('x') FROM t", "only one of them"),
        ("SELECT COLUMNS('nothing') FROM t", "No column matches"),
        ("SELECT list_transform([1], x -> x + 1)", "no lambda functions"),
        ("SELECT hash(id) FROM t", "md5()"),
        ("SELECT INTERVAL (id) FROM t", "Put a unit"),
        ("SELECT date_add('fortnight', 1, ts) FROM t", "must be one of 'year'"),
    ],
)
def test_what_is_refused_comes_with_advice(judge, sql, advice):
    refusal = judge.ask(sql)
    assert advice in refusal
    assert "Span(" not in refusal
