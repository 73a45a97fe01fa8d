"""Aggregates over a window have the values that `GROUP BY` gives, and a frame has just the rows within its offsets."""

import pytest

from support.judge import cases

in_stages_or_not = pytest.mark.parametrize("options", [{}, {"small_rows": 1, "reducers": 3}], ids=["small", "staged"])


@in_stages_or_not
@cases(
    interpolated="SELECT id, quantile_cont(arrived, 0.7777777) OVER (PARTITION BY depot) FROM scans",
    moving="SELECT id, quantile_cont(x + 100, 0.3333333) OVER (ORDER BY id ROWS 3 PRECEDING) FROM t",
    filtered="""SELECT id, quantile_cont(due, 0.7) FILTER (WHERE late = 1)
        OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND 9 FOLLOWING) FROM scans""",
    distinct="SELECT id, quantile_cont(DISTINCT x, 0.3333333) OVER () FROM t",
    wide="SELECT id, (median(id + 12345678901234567890.25) OVER (ORDER BY id ROWS 2 PRECEDING))::VARCHAR FROM t",
    infinite="SELECT id, median(CASE WHEN id = 1 THEN '-inf'::DOUBLE ELSE id END) OVER (PARTITION BY k) FROM t",
)
def test_a_percentile_over_a_window_is_exact(judge, sql, options):
    judge.check(sql, **options)


@in_stages_or_not
@cases(
    above_the_mean="SELECT id FROM scans QUALIFY id % 7 * 0.1 > avg(id % 7 * 0.1) OVER (PARTITION BY id % 7)",
    cancelling="SELECT id FROM scans QUALIFY avg([0.1, 0.2, -0.3][id % 3 + 1]) OVER (ORDER BY id ROWS 2 PRECEDING) = 0",
    huge="SELECT id, avg(CASE WHEN id % 2 = 0 THEN 9007199254740993 ELSE -9007199254740992 END) OVER () FROM t",
)
def test_a_mean_over_a_window_is_of_the_exact_sum(judge, sql, options):
    judge.check(sql, **options)


def test_a_regression_forgets_the_rows_that_have_left_its_frame(judge):
    huge_at_first = "CASE WHEN id = 1 THEN 1e30 ELSE id END"
    judge.check(f"SELECT id, regr_avgx(id, {huge_at_first}) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t")


def test_a_regression_counts_no_pairs_in_an_empty_frame(judge):
    judge.check("SELECT id, regr_count(x, id) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM t")


@cases(
    x="SELECT id, regr_avgx(x, 1 / (id - 1)) OVER (), regr_avgx(x, id) FILTER (WHERE k > 1) OVER (ORDER BY id) FROM t",
    y="SELECT id, regr_avgy(1 / (id - 1), x) OVER (ORDER BY id ROWS 2 PRECEDING) FROM t",
)
def test_a_regression_s_mean_is_of_the_whole_pairs_even_if_one_is_infinite(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("place", ["-1", "1 - 3", "0", "2"])
def test_nth_value_counts_only_from_the_frame_s_start(judge, place):
    judge.check(f"SELECT id, nth_value(x, {place}) OVER (ORDER BY id) FROM t")


@pytest.mark.parametrize("direction", ["ASC", "DESC"])
@pytest.mark.parametrize(
    ("key", "frame"),
    [
        ("id * 0.1", "0.19 PRECEDING AND 0.29 FOLLOWING"),
        ("id * 0.1", "0.31 PRECEDING AND 0.01 PRECEDING"),
        ("id * 0.1", "0.91 FOLLOWING AND 1.19 FOLLOWING"),
        ("id", "1.5 PRECEDING AND 0.5 FOLLOWING"),
        ("DATE '2024-02-27' + id::INT", "INTERVAL '36 hours' PRECEDING AND INTERVAL '12 hours' PRECEDING"),
        ("DATE '2024-02-27' + id::INT", "INTERVAL '1 second' FOLLOWING AND INTERVAL '48 hours' FOLLOWING"),
        ("DATE '2024-02-27' + id::INT", "INTERVAL 2 DAY PRECEDING AND CURRENT ROW"),
    ],
)
def test_a_range_has_the_rows_within_its_offsets(judge, key, frame, direction):
    judge.check(f"SELECT id, sum(id) OVER (ORDER BY {key} {direction} RANGE BETWEEN {frame}) FROM scans WHERE id < 20")
