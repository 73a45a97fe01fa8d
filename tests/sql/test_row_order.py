"""Which rows a sort or a limit gives, and in what order, when it is nested or reads columns that are not shown."""

import numpy as np
import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.judge import cases
from support.seeded_jobs import write


@cases(
    rows="SELECT id FROM scans ORDER BY arrived - due DESC LIMIT 3",
    groups="SELECT depot FROM scans GROUP BY depot ORDER BY sum(late) / count(*) DESC LIMIT 3",
    unlike_types="SELECT s FROM t ORDER BY x - id, s",
)
def test_order_by_an_expression_of_two_hidden_columns(judge, sql):
    """Each node puts the columns that only ORDER BY reads in an order of its own, so one node's rows are read by
    another with those columns swapped. That made about half the runs wrong, so all of 25 must be right."""
    # Six groups would get a single reducer, on the coordinator's node. A large GROUP BY gets several by itself.
    options = {"reducers": 3} if "GROUP BY" in sql else {}
    for _ in range(25):
        judge.check(sql, ordered=True, **options)


@cases(
    limit="SELECT * FROM (SELECT id FROM t ORDER BY id DESC) q LIMIT 3",
    with_limit="WITH ranked AS (SELECT id FROM t ORDER BY id DESC) SELECT * FROM ranked LIMIT 3",
    row_number="SELECT id, row_number() OVER () n FROM (SELECT id FROM t ORDER BY id DESC) q ORDER BY id",
    no_limit="SELECT id + 1 FROM (SELECT id FROM t ORDER BY id DESC) q WHERE id <> 3",
    hidden_key="SELECT s FROM (SELECT s FROM t ORDER BY x - id DESC, id) LIMIT 3 OFFSET 1",
    twice_wrapped="""SELECT * FROM (SELECT * FROM (SELECT depot FROM scans GROUP BY 1 ORDER BY sum(late) DESC) a) b
        LIMIT 2""",
    lag="SELECT id, lag(id) OVER () FROM (SELECT id FROM t ORDER BY id DESC) q",
    total="SELECT id, count(*) OVER () FROM (SELECT id FROM t ORDER BY id DESC) q LIMIT 3",
    inner_limit="SELECT sum(id) FROM (SELECT * FROM (SELECT id FROM t ORDER BY id DESC) a LIMIT 3) b",
)
def test_order_by_in_a_subquery_is_not_dropped(judge, sql):
    """Tools wrap a user's query in `SELECT * FROM (...) LIMIT n`. Its ORDER BY is then ignored, and the top three are
    the bottom three."""
    judge.check(sql, ordered=True)
    judge.check(sql, ordered=True, small_rows=1)


@pytest.mark.parametrize("small_rows", [None, 1], ids=["whole", "in stages"])
def test_order_of_a_subquery_outlasts_the_joins_that_other_subqueries_become(judge, small_rows):
    """PostgreSQL runs these subqueries row by row, and so keeps the order."""
    ranked = "(SELECT id, k FROM t ORDER BY id DESC) q"
    sql = f"SELECT id FROM {ranked} WHERE EXISTS (SELECT 1 FROM u WHERE u.k = q.k) LIMIT 3"
    assert judge.ask(sql, small_rows=small_rows) == [(4,), (3,), (2,)]
    sql = f"SELECT id, (SELECT count(*) FROM u WHERE u.id > q.id) FROM {ranked} LIMIT 2 OFFSET 2"
    assert judge.ask(sql, small_rows=small_rows) == [(6, 0), (5, 1)]


@pytest.mark.parametrize("small_rows", [None, 1], ids=["whole", "in stages"])
def test_order_of_a_subquery_outlasts_another_window_s(judge, small_rows):
    numbered = "SELECT id, row_number() OVER () n, rank() OVER (ORDER BY k) r FROM (SELECT * FROM t ORDER BY id DESC)"
    for sql in [
        f"SELECT count(*), max(r) FROM ({numbered}) WHERE n = 9 - id",
        f"WITH q AS ({numbered}) SELECT count(*), max(b.r) FROM q a JOIN q b ON a.n = 9 - b.id AND a.id = b.id",
    ]:
        assert judge.ask(sql, small_rows=small_rows) == [(8, 7)]


def test_order_that_nothing_can_see_is_not_sorted(judge):
    """A sort would end the estimates."""
    assert "Sort" not in judge.cluster.run("explain", "SELECT sum(due) FROM (SELECT * FROM scans ORDER BY id) q")


@pytest.mark.parametrize(
    "sql",
    [
        """WITH top AS (SELECT depot, id FROM scans ORDER BY late DESC LIMIT 3)
           SELECT count(*) FROM top a JOIN top b ON a.depot = b.depot AND a.id = b.id""",
        """SELECT count(n) FROM (SELECT (SELECT count(*) FROM u WHERE u.id < q.x) n
           FROM (SELECT x, id FROM t LIMIT 3) q)""",
        """WITH few AS (SELECT depot, id FROM scans LIMIT 3)
           SELECT count(*) FROM few a WHERE id IN (SELECT id FROM few)""",
        """WITH top AS (SELECT depot, id FROM scans QUALIFY row_number() OVER (ORDER BY late DESC) <= 3)
           SELECT count(*) FROM top a JOIN top b ON a.depot = b.depot AND a.id = b.id""",
        """WITH top AS (SELECT * FROM (SELECT id, map([1], [id]) m, INTERVAL 1 DAY i, X'00' b FROM t)
           QUALIFY row_number() OVER (ORDER BY id) <= 3) SELECT count(*) FROM top a JOIN top b USING (id)""",
    ],
    ids=["tied", "correlated", "unordered", "numbered", "odd_types"],
)
def test_a_limited_subquery_is_one_set_of_rows(judge, sql):
    """A LIMIT may pick any three rows, but each use of one WITH query picks three of its own, so that it does not match
    itself. The same happens unseen for a correlated count, which then is NULL."""
    got = judge.ask(sql)
    assert got == [(3,)]


@cases(
    sorted="SELECT id, 1 // x AS bad FROM t ORDER BY k LIMIT 3",
    unsorted="SELECT id, s::INT AS bad FROM t LIMIT 3",
    nested="SELECT * FROM (SELECT id, k, 1 // x AS bad FROM t) WHERE id > 2 ORDER BY k DESC LIMIT 3",
    grouped="SELECT id, sum(1 // x) AS bad FROM t GROUP BY id ORDER BY count(*) LIMIT 3",
    joined="SELECT q.* FROM (SELECT id, 1 // x AS bad FROM t) q LEFT JOIN u USING (id) LIMIT 3",
    numbered="SELECT * FROM (SELECT id, k, 1 // x AS bad FROM t) QUALIFY row_number() OVER (ORDER BY k) <= 3",
)
def test_a_limited_subquery_computes_no_column_that_is_never_read(judge, sql):
    twice = "SELECT count(*) FROM few a JOIN few b USING (id)"
    correlated = "SELECT count((SELECT count(*) FROM u WHERE u.id < few.id)) FROM few"
    for use in (twice, correlated):
        for small_rows in (None, 1):
            assert judge.ask(f"WITH few AS ({sql}) {use}", small_rows=small_rows) == [(3,)]


def test_a_limited_subquery_picks_the_same_zero_at_each_use(judge):
    few = "SELECT f, 1 / f AS inverse FROM zeros ORDER BY f LIMIT 1"
    sql = f"WITH few AS ({few}) SELECT count(*) FROM few a JOIN few b ON a.inverse = 1 / b.f"
    assert judge.ask(sql) == judge.ask(sql, small_rows=1) == [(1,)]


@cases(
    aggregate="SELECT k, max(t.x) FROM t GROUP BY k ORDER BY max(t.x) > (SELECT max(t.x) FROM t WHERE k = 3), k",
    column="SELECT id, x FROM (SELECT id, x + 0 AS x FROM t) ORDER BY abs(x - (SELECT x FROM t WHERE id = 5)), id",
    distinct="SELECT DISTINCT x FROM (SELECT x + 0 AS x FROM t) ORDER BY abs(x - (SELECT x FROM t WHERE id = 5)), x",
    grouped="""SELECT (SELECT max(y) FROM u WHERE u.k = t.k), count(*) FROM t GROUP BY 1
        ORDER BY (SELECT max(y) FROM u WHERE u.k = t.k)""",
)
def test_a_subquery_in_a_sort_key_is_not_taken_for_a_column_of_its_name(judge, sql):
    judge.check(sql, ordered=True)


@cases(
    qualified_in_expression="SELECT id + 1 AS k FROM t ORDER BY t.x - t.k, id LIMIT 3",
    beside_a_subquerys_total="SELECT -id AS x, (SELECT count(*) FROM u) n FROM t ORDER BY x + 0, id LIMIT 3",
    expression="SELECT id % 3 AS id FROM t ORDER BY abs(id) DESC LIMIT 2",
    negated="SELECT -id AS id FROM t ORDER BY id + 0",
    grouped="SELECT -k AS k, count(*) FROM t GROUP BY t.k ORDER BY k + 0",
    aggregate="SELECT k, -sum(x) AS x FROM t GROUP BY k ORDER BY sum(x), t.k + 0",
    having="SELECT -k AS k, count(*) FROM t GROUP BY t.k HAVING k > 1 ORDER BY k",
    having_aggregate="SELECT k, -sum(x) AS x FROM t GROUP BY k HAVING sum(x) > 0 ORDER BY k",
    qualify="SELECT -id AS id FROM t QUALIFY row_number() OVER (ORDER BY id) = 1",
    group_by="SELECT id % 2 AS id, count(*) FROM t GROUP BY id ORDER BY 1",
    unnamed_subquery="SELECT -id AS id FROM (SELECT id + 1 AS id FROM t) ORDER BY id + 0",
    qualified="SELECT -id AS id FROM t ORDER BY t.id",
    merged="SELECT -id AS id FROM t JOIN u USING (id) ORDER BY id + 0",
    merged_key="SELECT coalesce(k, 0) AS k, count(*) FROM t FULL JOIN u USING (k) GROUP BY k ORDER BY k IS NULL, k",
    merged_distinct="SELECT DISTINCT -k AS k FROM t JOIN u USING (k) ORDER BY -k",
    bracketed="(SELECT -id AS id FROM t) ORDER BY id + 0",
    bare_alias="SELECT -id AS id FROM t ORDER BY (id)",
)
def test_a_column_wins_over_an_alias_inside_an_order_by_expression(judge, sql):
    """PostgreSQL and DuckDB both read the table's column here."""
    judge.check(sql, ordered=True)


@cases(
    shown_columns="SELECT id, arrived, due FROM scans ORDER BY arrived - due DESC LIMIT 3",
    shown_rate="SELECT depot, sum(late) / count(*) rate FROM scans GROUP BY depot ORDER BY rate DESC LIMIT 3",
    inner_limit="SELECT * FROM (SELECT id FROM t ORDER BY id DESC LIMIT 3) q",
    untied="""WITH c AS (SELECT depot, id FROM scans ORDER BY id DESC LIMIT 5) SELECT count(*) FROM c JOIN c b USING
        (id)""",
)
def test_control(judge, sql):
    """The same checks pass on the nearest queries that lack the trigger."""
    for _ in range(5):
        judge.check(sql, ordered="ORDER BY" in sql, reducers=3)


@pytest.mark.parametrize(
    "join",
    [
        pytest.param("JOIN", id="control"),
        pytest.param("LEFT JOIN", id="outer"),
    ],
)
def test_pages_of_a_sorted_join_neither_repeat_a_row_nor_miss_one(judge, join):
    """Ties are broken in a fixed order, so each page is a part of it."""
    sql = f"SELECT scans.id, t.s FROM scans {join} t ON t.id = scans.id % 11 ORDER BY scans.depot"
    pages = [row for offset in range(0, 40, 10) for row in judge.ask(f"{sql} LIMIT 10 OFFSET {offset}")]
    assert len(set(pages)) == 40
    assert pages == judge.ask(sql)[:40]


@cases(
    control="SELECT id, unnest([k, x]) item FROM t ORDER BY id",
    hidden="SELECT unnest([k, x]) item FROM t ORDER BY id",
)
def test_unnested_rows_are_sorted_by_any_column(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("rows", [20_000, 140_000], ids=["control", "more"])
def test_the_first_rows_of_a_sorted_outer_join_need_little_memory(tmp_path, rows):
    ids, totals = np.arange(rows), "(SELECT k, count(*) AS n FROM scans GROUP BY k) totals"
    notes = write(tmp_path / "notes" / "0.parquet", id=ids, k=ids % 20, body=[f"{it:x>500}" for it in ids])
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=2, memory="256MiB") as cluster:
        cluster.add_table("notes", notes)
        cluster.add_table("scans", write(tmp_path / "scans" / "0.parquet", k=np.arange(1_000_000) % 20))
        last = cluster.api.run(f"SELECT * FROM notes LEFT JOIN {totals} USING (k) ORDER BY id DESC LIMIT 2")[-1]
    assert [row["id"] for row in last.get("rows", [])] == [rows - 1, rows - 2], last
