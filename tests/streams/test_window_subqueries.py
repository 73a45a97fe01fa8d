"""A continuous query can read its windows only once, and may still have subqueries over small tables."""

import time

import pytest

from support.judge import Judge, cases
from support.live_stream import SECONDS, eventually, record, send, stream, windows

IDS = [1, 1, 2, 3, 4, 7]


@pytest.fixture(scope="module")
def judge(tmp_path_factory):
    """The stream has one closed window of `IDS`, which DuckDB has as the table `one_window`."""
    folder = tmp_path_factory.mktemp("subqueries")
    with stream(folder, lateness="1h", partitions=1) as cluster:
        judge, moment = Judge(cluster, folder), time.time() - 2 * 3600
        send(cluster, *(record(moment, id) for id in IDS), record(moment + 2 * 3600))
        records = f"SELECT unnest({IDS})::BIGINT id, to_timestamp({moment})::TIMESTAMP ts"
        judge.duck.execute(f"CREATE TABLE one_window AS {records}")
        yield judge


def check(judge, sql: str) -> None:
    job = judge.cluster.api.submit(sql.format(SECONDS), since="start")
    first, *_ = eventually(lambda: windows(judge.cluster, job), 60)
    judge.cluster.api.cancel(job)
    assert first["rows"] == judge.duck.sql(sql.format("one_window")).to_arrow_table().to_pylist()


COUNT = "SELECT count(*) n FROM {} w WHERE "


@cases(
    any=COUNT + "id * 4 > ANY (SELECT y FROM u WHERE u.k = w.id)",
    all=COUNT + "id * 4 > ALL (SELECT y FROM u WHERE u.k = w.id)",
    in_total=COUNT + "id IN (SELECT count(*) - 1 FROM u WHERE u.k = w.id)",
    in_distinct=COUNT + "id + 3 IN (SELECT DISTINCT y FROM u WHERE u.id > w.id)",
    nested_filter=COUNT + "id > (SELECT count(*) FROM (SELECT * FROM u WHERE u.k = w.id))",
    date_key=COUNT + "id > (SELECT count(*) + 1 FROM t WHERE t.dt = date_trunc('day', w.ts))",
    lateral="""SELECT count(*) n, sum(matches) matches, sum(most) most
        FROM {} w, LATERAL (SELECT count(*) + 1 matches, max(y) most FROM u WHERE u.k = w.id) q""",
)
def test_correlated_subquery_reads_the_windows_once(judge, sql):
    check(judge, sql)


@cases(
    having=COUNT + "id < (SELECT max(y) FROM u WHERE u.k = w.id HAVING count(*) > 1)",
    subquery_in_value=COUNT + "id < (SELECT max(y) / (SELECT count(*) FROM t) FROM u WHERE u.k = w.id)",
    subquery_in_condition=COUNT + "EXISTS (SELECT 1 FROM u WHERE u.k = w.id AND w.id > (SELECT min(k) FROM t))",
    having_none=COUNT + "id < (SELECT count(*) + 5 FROM u WHERE u.k = w.id HAVING count(*) < 2)",
    having_guards=COUNT + "id < (SELECT 9 // count(*) FROM u WHERE u.k = w.id HAVING count(*) > 0)",
    exists_having=COUNT + "NOT EXISTS (SELECT 1 FROM u WHERE u.k = w.id HAVING max(y) > 6)",
    in_having=COUNT + "id NOT IN (SELECT count(*) FROM u WHERE u.k = w.id HAVING max(y) < 50)",
    all_of_total=COUNT + "id > ALL (SELECT count(*) FROM u WHERE u.k = w.id HAVING count(*) > 0)",
    outer_in_value=COUNT + "7 < (SELECT max(y) + w.id FROM u WHERE u.k = w.id)",
    two_totals=COUNT + "3 < (SELECT max(y) / (SELECT count(*) FROM t WHERE t.k = w.id) FROM u WHERE u.k = w.id)",
    subquery_in_argument=COUNT + "id < (SELECT sum(y - (SELECT min(y) FROM u)) FROM u WHERE u.k = w.id)",
    subquery_in_key=COUNT + "0 < (SELECT count(*) FROM u WHERE u.k = w.id + (SELECT min(k) FROM t))",
    beside_a_count="""SELECT id, count(*) n FROM {} w GROUP BY id
        HAVING count(*) = (SELECT count(*) FROM u WHERE u.k = w.id HAVING max(y) > 5)""",
    lateral_having="""SELECT count(*) n, sum(most) most
        FROM {} w, LATERAL (SELECT max(y) most FROM u WHERE u.k = w.id HAVING count(*) > 1) q""",
    left_lateral_having="""SELECT count(*) n, count(matches) matched
        FROM {} w LEFT JOIN LATERAL (SELECT count(*) matches FROM u WHERE u.k = w.id HAVING count(*) < 2) q ON true""",
)
def test_other_correlated_subquery_reads_the_windows_once(judge, sql):
    check(judge, sql)
