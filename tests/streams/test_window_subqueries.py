"""A continuous query can read its windows only once, and may still have subqueries over small tables."""

import time

import pytest

from support.bugs import known_bug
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


@known_bug("sql-window-subqueries-refused")
@cases(
    having=COUNT + "id < (SELECT max(y) FROM u WHERE u.k = w.id HAVING count(*) > 1)",
    subquery_in_value=COUNT + "id < (SELECT max(y) / (SELECT count(*) FROM t) FROM u WHERE u.k = w.id)",
    subquery_in_condition=COUNT + "EXISTS (SELECT 1 FROM u WHERE u.k = w.id AND w.id > (SELECT min(k) FROM t))",
)
def test_other_correlated_subquery_reads_the_windows_once(judge, sql):
    check(judge, sql)
