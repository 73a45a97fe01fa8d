"""Aggregates that pick or collect values give DuckDB's answers, and break ties in the same way on any cluster."""

import pytest

from support import data
from support.cluster import running_cluster
from support.judge import cases, rows_of

IN_STAGES = pytest.mark.parametrize("small_rows", [None, 1], ids=["whole", "in stages"])


@IN_STAGES
@cases(
    arg_extremes="SELECT k, arg_max(s, id), arg_min(x, dt), max_by(ts, id), min_by(dt, s) FROM t GROUP BY k",
    null_values="SELECT k, arg_min(x, id), arg_min_null(x, id), arg_max_null(s, x) FROM t GROUP BY k",
    no_rows="SELECT arg_max(s, id), list(s), string_agg(s), mode(x), first(x), any_value(s) FROM t WHERE id > 99",
    filtered="""SELECT k, arg_max(s, id) FILTER (WHERE x > 7), list(x ORDER BY id) FILTER (WHERE x > 7) FROM t
        GROUP BY k""",
    first_and_last="""SELECT k, first(x ORDER BY id), last(x ORDER BY id), first(s ORDER BY x DESC NULLS FIRST, id),
        any_value(x ORDER BY id) FROM t GROUP BY k""",
    any_value="""SELECT id, any_value(s), any_value(ts), any_value([k]), any_value(k > 1), arbitrary(x) FROM t
        GROUP BY 1""",
    lists="SELECT k, list(x ORDER BY id DESC), array_agg(s ORDER BY dt, id), list([x] ORDER BY id) FROM t GROUP BY k",
    repeats="SELECT list(x ORDER BY x), list(DISTINCT x ORDER BY x DESC), list(DISTINCT k ORDER BY k) FROM t",
    strings="""SELECT k, string_agg(s, ' > ' ORDER BY id), string_agg(x ORDER BY id DESC), listagg(ts, '' ORDER BY id),
        group_concat(DISTINCT x ORDER BY x), string_agg(s, NULL) FROM t GROUP BY k""",
    top="SELECT k, arg_max(s, id, 2), arg_min(id, dt, 1), max(x, 2), min(x, 5) FROM t GROUP BY k",
    mode="SELECT depot, mode(late), mode() WITHIN GROUP (ORDER BY id // 500) FROM scans WHERE id % 6 <> 4 GROUP BY 1",
    keys_of_any_type="""SELECT arg_max(id, x / 3), arg_max(id, [k, x]), arg_min(id, ts - dt::TIMESTAMP + to_days(id)),
        arg_max(id, id::DECIMAL(30, 2)), arg_max(id, (k + 1, -id)), first(id ORDER BY (k, x) DESC, id) FROM t""",
    casts_of_a_key="SELECT first(id ORDER BY id DESC), first(id ORDER BY id::VARCHAR DESC) FROM scans",
    negative_zero="SELECT 1 / arg_min(f, id), 1 / list(f ORDER BY id)[1], len(list(DISTINCT f)) FROM zeros",
    rollup="SELECT k, arg_max(s, id), grouping(k), list(id ORDER BY id) FROM t GROUP BY ROLLUP (k)",
    having="SELECT k, count(*) FROM t GROUP BY ALL HAVING arg_max(x, id) > 0 ORDER BY arg_min(s, id)",
    nested="""SELECT last_one, count(*) FROM (SELECT id // 7, arg_max(depot, id) last_one FROM scans GROUP BY 1)
        GROUP BY 1""",
    correlated="""SELECT id, (SELECT arg_max(y, u.id) FROM u WHERE u.k = t.k),
        (SELECT list(y ORDER BY u.id) FROM u WHERE u.k = t.k) FROM t""",
    united="SELECT arg_max(x, id) FROM t UNION ALL SELECT arg_min(y, id) FROM u",
    over_windows="""SELECT id, arg_max(s, id) OVER w, arg_min(x, dt) OVER (PARTITION BY k), first(x) OVER w,
        last(x) OVER w,
        list(x) OVER w, string_agg(s) OVER (ORDER BY id) FROM t WINDOW w AS (ORDER BY id ROWS 2 PRECEDING)""",
    null_keys_over_a_window="SELECT id, arg_max(id, (k, id)) OVER (ORDER BY id), arg_min(id, (x, -id)) OVER () FROM t",
    regression="""SELECT k, regr_slope(x, id), regr_intercept(x, id), regr_r2(x, id), regr_count(x, id),
        regr_avgx(x, id),
        regr_avgy(x, id), regr_sxx(x, id), regr_syy(x, id), regr_sxy(x, id), regr_r2(k, id) FROM t GROUP BY k""",
    filtered_regression="""SELECT regr_slope(arrived, due) FILTER (WHERE late = 1),
        regr_count(id, due) FILTER (false) FROM scans""",
    percentiles="""SELECT k, quantile_cont(x, [0.25, 0.5]), quantile_disc(s, [0, 1]),
        quantile_cont(x, [0.5]) FILTER (id > 4),
        percentile_cont([0.1, 0.9]) WITHIN GROUP (ORDER BY id) FROM t GROUP BY k""",
)
def test_an_aggregate_is_duckdbs(judge, sql, small_rows):
    judge.check(sql, small_rows=small_rows)


@IN_STAGES
@cases(
    latest="SELECT DISTINCT ON (k) k, s, ts FROM t ORDER BY k, id DESC",
    star="SELECT DISTINCT ON (k) * FROM t ORDER BY k DESC, x NULLS FIRST, id",
    other_order="SELECT DISTINCT ON (k) s FROM t ORDER BY id DESC",
    computed="SELECT DISTINCT ON (id % 3, k > 1) id, x + 1 AS y FROM t ORDER BY y, id LIMIT 3",
    ordinal_and_alias="SELECT DISTINCT ON (1, odd) k, id % 2 AS odd, s FROM t ORDER BY 1, odd, id",
    shadowed="SELECT DISTINCT ON (k) -id AS id FROM t ORDER BY k, t.id",
    over_groups="SELECT DISTINCT ON (late) late, depot, count(*) FROM scans GROUP BY 1, 2 ORDER BY late, count(*) DESC",
    over_a_join="SELECT DISTINCT ON (k) k, y FROM t JOIN u USING (k) ORDER BY k, y, t.id",
    only_keys="SELECT * FROM (SELECT DISTINCT ON (k) k FROM t UNION ALL SELECT DISTINCT ON (k) k FROM u) ORDER BY k",
    subquery="SELECT sum(x), count(*) FROM (SELECT DISTINCT ON (k) x, s FROM t ORDER BY k, id DESC) WHERE s <> 'z'",
    correlated="""SELECT id, (SELECT max(y) FROM (SELECT DISTINCT ON (u.k) y FROM u WHERE u.k >= t.k ORDER BY u.k,
        u.id)) FROM t ORDER BY id""",
    no_rows="SELECT DISTINCT ON (1) 5, s FROM t WHERE id > 99",
)
def test_distinct_on_is_duckdbs(judge, sql, small_rows):
    judge.check(sql, ordered=True, small_rows=small_rows)


def test_the_spellings_of_trino_and_spark_are_understood(judge):
    sql = """SELECT approx_percentile(x, 0.5), percentile_approx(x, [0, 1], 100), percentile(id, 0.5), collect_set(k),
        collect_list(x), listagg(k, '') WITHIN GROUP (ORDER BY id DESC) FROM t"""
    assert judge.ask(sql) == [(7, (-5, 20), 4.5, (1, 2, 3), (-5, 0, 7, 7, 10, 20), "332211")]


# Each query, and DuckDB's with the ties broken in full.
TIES = {
    "SELECT g, arg_min(a, tied), arg_min(b, tied), arg_max(a, tied), arg_max(b, tied) FROM r GROUP BY g": """
        SELECT g, first(a ORDER BY tied, a, b), first(b ORDER BY tied, a, b), last(a ORDER BY tied, a, b),
        last(b ORDER BY tied, a, b) FROM r GROUP BY g""",
    "SELECT g, any_value(b), mode(a) FROM r GROUP BY g": """
        SELECT g, min(b), first(a ORDER BY n DESC, a) FROM (SELECT *, count(*) OVER (PARTITION BY g, a) n
        FROM r) GROUP BY g""",
    "SELECT g, list(a), list(b), string_agg(b ORDER BY tied) FROM r GROUP BY g": """
        SELECT g, list(a ORDER BY a, b), list(b ORDER BY a, b), string_agg(b ORDER BY tied, b) FROM r GROUP BY g""",
    "SELECT DISTINCT ON (g) g, b, a FROM r ORDER BY g, tied": """SELECT DISTINCT ON (g) g, b, a FROM r ORDER BY g,
        tied, b, a""",
}


def test_ties_are_broken_by_the_values_on_any_cluster(firstlight, tmp_path, judge):
    rows = "SELECT i % 97 g, hash(i, 1) % 3 tied, hash(i, 2) % 5 a, 'v' || hash(i, 3) % 50 b FROM range(20000) r(i)"
    table = data.write_parquet_folder(tmp_path / "r", data.select(rows), 500)
    judge.duck.execute(f"CREATE TABLE r AS {rows}")
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory="1GiB") as cluster:
        cluster.add_tables({"r": table})
        for sql, settled in TIES.items():
            wanted = rows_of(judge.duck.sql(f"FROM ({settled}) ORDER BY 1").to_arrow_table())
            for options in [{"seed": 1}, {"seed": 2, "maps": 7, "reducers": 5}, {"seed": 3, "blocking": True}]:
                job = cluster.api.run(sql, **options)[-1]["job"]
                assert rows_of(cluster.api.result(job)) == wanted, (sql, options)


@pytest.mark.parametrize(
    ("sql", "advice"),
    [
        ("SELECT list(DISTINCT s ORDER BY id) FROM t", "only by its own value"),
        ("SELECT arg_max(s) FROM t", "the key to rank it by"),
        ("SELECT mode(x) OVER () FROM t", "Aggregate in a subquery"),
        ("SELECT arg_max(s, to_months(k) + to_days(x)) OVER () FROM t", "epoch(x)"),
        ("SELECT first_value(x) FROM t", "first(x ORDER BY t)"),
        ("SELECT histogram(x) FROM t", "GROUP BY"),
        ("SELECT DISTINCT ON (k) k FROM t ORDER BY ALL", "List the columns"),
    ],
)
def test_what_is_refused_comes_with_advice(judge, sql, advice):
    assert advice in judge.ask(sql)


def test_a_list_of_over_a_gibibyte_is_refused(judge):
    """Which of two limits it meets first depends on how its rows are batched."""
    refusal = judge.ask("SELECT len(list(repeat('x', 400))) FROM scans a, scans b, t")
    assert "over 1 GiB" in refusal or "ran out of memory" in refusal
