"""A top k of state that fills many pages, where each page is first cut down by the k-th row so far."""

import duckdb

from support.binary import Firstlight
from support.cluster import running_cluster

ORDERS = [f"{direction} NULLS {end}" for direction in ("ASC", "DESC") for end in ("FIRST", "LAST")]


def test_the_bound_keeps_ties_nulls_and_nans(firstlight: Firstlight, tmp_path):
    """There are ten NULLs and ten NaNs, and some 60 of each number. So some limits end among each of those."""
    db, file = duckdb.connect(), tmp_path / "t.parquet"
    db.execute(f"""
        COPY (
            SELECT i AS id,
                CASE i % 6000 WHEN 1 THEN NULL WHEN 2 THEN 'NaN'::DOUBLE ELSE hash(i) % 1000 / 4 - 99 END AS x
            FROM range(60000) AS numbers(i)
        ) TO '{file}'""")
    db.execute(f"CREATE TABLE t AS FROM '{file}'")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory="128MiB") as cluster:
        cluster.add_table("t", file)
        for order, limit in [(order, limit) for order in ORDERS for limit in (5, 15, 100)]:
            sql = f"SELECT id FROM t GROUP BY id ORDER BY max(x) {order}, id DESC LIMIT {limit}"
            found = cluster.sql(sql, reducers=1)[-1]["rows"]
            assert [(row["id"],) for row in found] == db.execute(sql).fetchall(), sql
