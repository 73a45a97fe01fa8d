"""An estimate of a top k by a count or a sum skips the small groups, but none that belongs in it."""

import duckdb

from support.cluster import running_cluster
from support.events import estimates, final
from support.pause_points import between_cuts, held_in_scan
from support.tables import Table

# Keys 0 to 4 have 12,000 rows each, keys 5 to 44 half as many, and 300,000 others have one.
ROWS = "SELECT if(i % 2 = 0, i // 2 % 50 % 45, 100 + i) AS key FROM range(600000) AS numbers(i)"


def test_the_leaders_are_shown_wherever_they_lie_among_many_small_groups(firstlight, tmp_path):
    table = Table(tmp_path / "t.parquet")
    duckdb.sql(f"COPY ({ROWS}) TO '{table.path}' (ROW_GROUP_SIZE 20000)")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2) as cluster:
        cluster.add_sampled_table("t", table, "1/4")
        with held_in_scan(50) as comment:
            sql = f"SELECT key, count(*) AS n FROM t GROUP BY key ORDER BY n DESC LIMIT 5 {comment}"
            events = cluster.api.watch(cluster.api.submit(sql, reducers=1, every="20ms"))
            estimate = next(it for it in events if it["type"] == "estimate" and it["coverage"] > 0.2)
        for answer in (estimate, final(list(events))):
            assert {row["key"] for row in answer["rows"]} == set(range(5))


def test_a_top_k_of_sampled_keys_by_a_sum_has_the_greatest_sums_so_far(firstlight, tmp_path):
    """No key is scaled up, so an estimate must agree with its receipt, for which no group is skipped."""
    table = Table(tmp_path / "t.parquet")
    rows = "SELECT i % 200000 AS key, (hash(i) % 1000000)::BIGINT - 600000 AS amount FROM range(600000) AS numbers(i)"
    duckdb.sql(f"COPY ({rows}) TO '{table.path}' (ROW_GROUP_SIZE 20000)")
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2) as cluster:
        cluster.add_table("t", table.path, sample="1/4", sample_by="key")
        cluster.run("table", "wait", "t")
        sql = f"SELECT key, sum(amount) AS s FROM t GROUP BY key ORDER BY s DESC, key LIMIT 20 {between_cuts(8)}"
        early = estimates(cluster.api.run(sql, reducers=1, every="20ms", receipt=True))
        assert len(early) > 2
        for estimate in early:
            assert estimate["rows"] == estimate["receipt"]["rows"]
