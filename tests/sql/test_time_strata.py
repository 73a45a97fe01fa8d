"""From blocks, a key or filter of time gets honest intervals even if the blocks' bounds do not show its rows."""

import duckdb
import pytest

from support.cluster import running_cluster

TABLE = """SELECT scanned, CASE WHEN hash(i) % 10 > 0 THEN scanned END AS delivered
    FROM (SELECT i, TIMESTAMP '2026-12-20' + to_milliseconds(i * 700) AS scanned FROM range(3000000) r(i))"""
KEYS = {
    "true of NULL": "CASE WHEN delivered < '2027-01-13 03:00' THEN 'done' ELSE 'open' END",
    "NULL for NULL and for some times": "CASE WHEN delivered < '2027-01-13 03:00' THEN 'done' END",
    "a short span of each day": "scanned::TIME BETWEEN '06:00' AND '06:15'",
    "a minute of each hour": "minute(scanned) = 30",
}


@pytest.fixture(scope="module")
def both(firstlight, tmp_path_factory):
    folder, oracle = tmp_path_factory.mktemp("strata"), duckdb.connect(config={"threads": 1})
    oracle.execute(f"CREATE TABLE t AS {TABLE}; COPY t TO '{folder}/t.parquet' (ROW_GROUP_SIZE 4096)")
    with running_cluster(firstlight, folder, nodes=1, threads=1, memory="512MiB") as cluster:
        cluster.add_table("t", folder / "t.parquet")
        yield cluster.api, oracle


@pytest.mark.parametrize("key", KEYS.values(), ids=KEYS)
def test_a_stop_at_an_error_is_near_the_exact_answer(both, key):
    """Where a job stops depends on timing, so this allows three times the error that was asked for."""
    (api, oracle), sql = both, f"SELECT {key} AS k, count(*) AS n FROM t GROUP BY 1"
    exact = dict(oracle.sql(sql).fetchall())
    for seed in range(5):
        rows = api.run(sql, seed=seed, every="10ms", until_error="5%")[-1]["rows"]
        assert {row["k"]: row["n"] for row in rows} == pytest.approx(exact, rel=0.15)


def test_a_key_that_is_null_only_in_the_last_block_is_not_taken_for_exact(firstlight, tmp_path):
    """Of 3,174 blocks, only the last has times past the cut-off. All of them have NULLs."""
    path, oracle = tmp_path / "t.parquet", duckdb.connect(config={"threads": 1})
    oracle.execute(f"COPY ({TABLE.replace('3000000', '6500000')}) TO '{path}' (ROW_GROUP_SIZE 2048)")
    sql = "SELECT CASE WHEN delivered < '2027-02-10 15:50' THEN 'done' END AS k, count(*) AS n FROM {} GROUP BY 1"
    exact = dict(oracle.sql(sql.format(f"'{path}'")).fetchall())
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, memory="512MiB") as cluster:
        cluster.add_table("t", path)
        for seed in range(14):
            for event in cluster.api.run(sql.format("t"), seed=seed, every="10ms"):
                for row, intervals in zip(event.get("rows", []), event.get("intervals", []), strict=False):
                    assert intervals.get("n") != [row["n"]] * 2 or row["n"] == exact[row["k"]]
