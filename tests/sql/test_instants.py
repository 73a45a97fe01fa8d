"""`now()` and `to_timestamp` of a number are instants, and months are kept beside a difference of times."""

from support.judge import cases

SECONDS = "(SELECT id, 1800000000 + 3600 * x AS n FROM t)"


@cases(
    now="SELECT date_diff('hour', now()::TIMESTAMP, (now() AT TIME ZONE 'Asia/Tokyo')::TIMESTAMP)",
    current="SELECT epoch((current_timestamp AT TIME ZONE 'America/Phoenix')::TIMESTAMP - now()::TIMESTAMP)",
    ago="SELECT epoch(timezone('Asia/Tokyo', now() - INTERVAL 1 HOUR)::TIMESTAMP - now()::TIMESTAMP)",
    integer=f"SELECT id, to_timestamp(n) AT TIME ZONE 'Europe/Berlin' FROM {SECONDS}",
    decimal=f"SELECT id, to_timestamp(n + 0.5) AT TIME ZONE 'Europe/Berlin' FROM {SECONDS}",
    double=f"SELECT id, to_timestamp(n / 2) AT TIME ZONE 'Europe/Berlin' FROM {SECONDS}",
    in_a_subquery=f"SELECT hour(v AT TIME ZONE 'Asia/Tokyo') FROM (SELECT max(to_timestamp(n)) v FROM {SECONDS})",
    beside_an_offset=f"SELECT id FROM {SECONDS} WHERE to_timestamp(n) > '2027-01-15 09:00:00+02'",
)
def test_an_instant_is_shifted_to_the_local_time(judge, sql):
    judge.check(sql)


@cases(
    compared="SELECT id, ts < now(), dt < now(), ts BETWEEN '2024-01-01' AND now(), now() - ts > INTERVAL 1 DAY FROM t",
    today="SELECT now()::DATE = current_date, date_trunc('day', now()) = current_date, to_timestamp(NULL)",
    alternative="SELECT id, least(ts, now()) = ts, coalesce(ts, to_timestamp(id)), epoch(ts - to_timestamp(id)) FROM t",
    union="SELECT ts FROM t UNION ALL SELECT to_timestamp(id) FROM u",
    joined="SELECT a.id FROM t a JOIN t b ON a.ts = to_timestamp(epoch(b.ts)::BIGINT)",
)
def test_an_instant_meets_times_that_have_no_zone(judge, sql):
    judge.check(sql)


WAITS = "(SELECT id, ts, CASE WHEN id > 5 THEN ts - dt::TIMESTAMP END AS wait, INTERVAL 1 MONTH AS term FROM t)"


@cases(
    coalesce=f"SELECT id, ts + coalesce(wait, INTERVAL 1 MONTH), ts - ifnull(wait, INTERVAL 1 YEAR) FROM {WAITS}",
    case=f"SELECT id, ts + CASE WHEN id < 7 THEN -INTERVAL 2 MONTH ELSE wait END FROM {WAITS}",
    sum=f"SELECT id, ts + (wait + INTERVAL 2 MONTH), ts + (INTERVAL 2 MONTH - wait) FROM {WAITS}",
    column=f"SELECT id, ts + coalesce(wait, term) FROM {WAITS}",
    text=f"SELECT id, ts + coalesce(wait, '1 month'), ts + coalesce(wait, '1 month'::INTERVAL) FROM {WAITS}",
    list=f"SELECT id, ts + [wait, term][2] FROM {WAITS}",
    compared=f"SELECT wait < term, coalesce(wait, term) = INTERVAL 30 DAY, coalesce(wait, term) > wait FROM {WAITS}",
    days_as_a_key=f"SELECT count(*) FROM {WAITS} GROUP BY coalesce(wait, INTERVAL 1 DAY), wait + '1 day'::INTERVAL",
)
def test_months_are_kept_beside_a_difference_of_times(judge, sql):
    judge.check(sql)


def test_the_greatest_of_months_and_a_difference_is_right_or_refused(judge):
    judge.check(f"SELECT id, ts + greatest(wait, INTERVAL 1 MONTH) FROM {WAITS}", may_refuse=True)


def test_bins_from_an_instant_can_be_read(judge):
    got = judge.ask("SELECT date_bin(INTERVAL '1 hour', ts, to_timestamp(0)) FROM t WHERE id = 7")
    assert got == judge.ask("SELECT TIMESTAMP '2024-03-31 01:00:00'")
