"""Groupings of a grouping with large state: their refreshes, and the memory of the node that finishes them."""

from pathlib import Path

import pytest

from support import data
from support.cluster import running_cluster
from support.events import final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.processes import peak_memory_bytes
from support.promises import assert_promises_kept
from support.tables import Tables

MIB = 1 << 20


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        rows = data.select("SELECT i AS id, i * 7919 % 3000000 AS k, i % 1000 / 8 AS v FROM range(4500000) AS r(i)")
        return {"t": data.write_parquet_folder(folder, rows, block_rows=20_000)}

    return made_once("outer groups", write)


def top_of_outer_groups(rows: int) -> str:
    inner = f"SELECT id, k, count(*) AS n, sum(v) AS v FROM t WHERE id < {rows} GROUP BY id, k"
    return f"SELECT k, max(n) AS n, sum(v) AS v FROM ({inner}) GROUP BY k ORDER BY v DESC, k LIMIT 5"


def test_three_million_outer_groups_are_spread_over_small_nodes(firstlight, tables, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory=384 * MIB) as cluster:
        cluster.add_tables(tables)
        sql = top_of_outer_groups(4_500_000)
        assert final(cluster.api.run(sql))["rows"] == Oracle(tables).compute(sql).rows
        assert all(peak_memory_bytes(node.pid) <= 1.25 * 384 * MIB for node in cluster.nodes)


def test_outer_groups_that_are_not_spread_fail_their_job_and_spare_its_nodes(firstlight, tables, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory=256 * MIB) as cluster:
        cluster.add_tables(tables)
        last = cluster.api.run(top_of_outer_groups(3_000_000), reducers=6)[-1]
        assert "spread it with a lower --small-rows" in last["message"]
        assert all(peak_memory_bytes(node.pid) <= 1.25 * 256 * MIB for node in cluster.nodes)


def test_refreshes_that_add_little_to_the_state_are_the_answers_for_their_cuts(firstlight, tables, tmp_path):
    costly = "levenshtein(repeat(id::VARCHAR, 6), repeat(k::VARCHAR, 6)) >= 0"
    inner = f"SELECT count(*) AS n, sum(v) AS v FROM t WHERE id < 1500000 AND {costly} GROUP BY k % 400000"
    sql = f"SELECT n, count(*) AS keys, avg(v) AS v FROM ({inner}) GROUP BY n"
    with running_cluster(firstlight, tmp_path, nodes=2, threads=1) as cluster:
        cluster.add_tables(tables)
        events = cluster.api.run(f"{sql} {between_cuts(5)}", receipt=True, every="100ms", reducers=2)
    assert_promises_kept(events, sql, Oracle(tables), recomputed_at_least=2)
