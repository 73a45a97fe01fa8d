"""A `RANGE` frame has just the rows whose keys lie within it, at the ends of months and of types."""

import pytest

from support.judge import cases

TIMES = """(SELECT id, late, id / 4 AS x, CASE WHEN id % 50 > 0 THEN TIMESTAMP '2024-01-01' + id // 2 * INTERVAL 7 HOUR
    + id // 2 * INTERVAL 100 MINUTE END AS t FROM scans)"""


@pytest.mark.parametrize("small_rows", [None, 1], ids=["whole", "in stages"])
@pytest.mark.parametrize(
    ("window", "condition"),
    [
        ("ORDER BY t RANGE {0} PRECEDING", "b.t BETWEEN a.t - {0} AND a.t OR {1}"),
        ("ORDER BY t DESC NULLS FIRST RANGE {0} PRECEDING", "b.t BETWEEN a.t AND a.t + {0} OR {1}"),
        ("ORDER BY t RANGE BETWEEN UNBOUNDED PRECEDING AND {0} PRECEDING", "b.t <= a.t - {0} OR a.t IS NULL"),
        ("ORDER BY t RANGE BETWEEN {0} FOLLOWING AND UNBOUNDED FOLLOWING", "b.t >= a.t + {0} OR b.t IS NULL"),
        (
            "PARTITION BY late ORDER BY t RANGE BETWEEN {0} PRECEDING AND {0} FOLLOWING",
            "a.late = b.late AND (b.t BETWEEN a.t - {0} AND a.t + {0} OR {1})",
        ),
    ],
    ids=["rising", "falling", "growing", "shrinking", "partitioned"],
)
def test_a_frame_of_months_has_the_rows_of_a_join(judge, window, condition, small_rows):
    window, condition = (it.format("INTERVAL 1 MONTH", "a.t IS NULL AND b.t IS NULL") for it in (window, condition))
    calls = ["count(b.id)", "sum(b.x)", "min(b.id)", "avg(b.id) FILTER (WHERE b.late = 1)", "median(b.x)"]
    over = ", ".join(f"{call} OVER w" for call in calls)
    got = judge.ask(f"SELECT id, {over} FROM {TIMES} b WINDOW w AS ({window}) ORDER BY 1", small_rows=small_rows)
    joined = f"SELECT a.id, {', '.join(calls)} FROM {TIMES} a LEFT JOIN {TIMES} b ON {condition} GROUP BY 1 ORDER BY 1"
    assert len(got) == 600
    assert got == judge.ask(joined)


@pytest.mark.parametrize("small_rows", [None, 1], ids=["whole", "in stages"])
@pytest.mark.parametrize("zone", ["Asia/Tokyo", "America/New_York", pytest.param("UTC", id="control")])
def test_a_frame_counts_the_months_of_the_querys_zone(judge, zone, small_rows):
    rows = f"(SELECT id, late, t AT TIME ZONE 'UTC' AS t FROM {TIMES} WHERE t IS NOT NULL)"
    over = "count(*) OVER (PARTITION BY late ORDER BY t RANGE INTERVAL 1 {} PRECEDING)"
    framed = f"SELECT id, {over.format('MONTH')}, {over.format('DAY')} FROM {rows} ORDER BY 1"
    joined = f"""SELECT a.id, count(*), count(*) FILTER (WHERE b.t >= a.t - INTERVAL 24 HOUR) FROM {rows} a
        JOIN {rows} b ON a.late = b.late AND b.t BETWEEN a.t - INTERVAL 1 MONTH AND a.t GROUP BY 1 ORDER BY 1"""
    got = judge.ask(framed, time_zone=zone, small_rows=small_rows)
    assert len(got) == 588
    assert got == judge.ask(joined, time_zone=zone)


def test_a_frame_of_months_starts_at_its_earliest_time(judge):
    sql = f"""SELECT id, first_value(t) OVER w, rank() OVER w FROM {TIMES} WHERE t IS NOT NULL
        WINDOW w AS (ORDER BY t RANGE INTERVAL 1 MONTH PRECEDING)"""
    judge.check(sql)


@cases(
    unsigned="SELECT count(*) OVER (ORDER BY v NULLS FIRST RANGE 5 PRECEDING) FROM (VALUES (2::UBIGINT), (NULL)) t(v)",
    falling="""SELECT count(*) OVER (ORDER BY v DESC NULLS FIRST RANGE 5 PRECEDING)
        FROM (VALUES (9223372036854775806), (NULL)) t(v)""",
)
def test_a_frame_past_the_end_of_its_type_has_no_null_keys(judge, sql):
    assert judge.ask(sql) == [(1,), (1,)]
