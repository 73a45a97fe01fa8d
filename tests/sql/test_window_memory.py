"""A window function with a `PARTITION BY` runs within the nodes' memory, on a middling table as on a large one."""

from pathlib import Path

import duckdb
import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.events import Event

ROWS, KEYS = 2_400_000, 40_000
THIRDS = "SELECT id FROM {} QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) = 3"


def last_event(folder: Path, sql: str) -> Event:
    file = folder / "t.parquet"
    duckdb.sql(f"COPY (SELECT i AS id, i % {KEYS} AS k FROM range({ROWS}) r(i)) TO '{file}' (ROW_GROUP_SIZE 8192)")
    with running_cluster(Firstlight(), folder, nodes=2, threads=1, memory="256MiB") as cluster:
        cluster.add_table("t", file)
        return cluster.api.run(sql)[-1]


@pytest.mark.parametrize(
    "thirds",
    [
        pytest.param(THIRDS.format("t"), id="table"),
        pytest.param(THIRDS.format("(SELECT * FROM t JOIN (VALUES (0), (1)) v(odd) ON odd = id % 2)"), id="join"),
        pytest.param(THIRDS.format("(SELECT id, max(k) AS k FROM t GROUP BY id)"), id="groups"),
        pytest.param(f"SELECT id FROM t WHERE id IN ({THIRDS.format('t')})", id="second_table"),
    ],
)
def test_a_partitioned_window_over_a_middling_table_does_not_run_out_of_memory(tmp_path, thirds):
    last = last_event(tmp_path, f"SELECT count(*) AS n, min(id) AS least, max(id) AS most FROM ({thirds})")
    assert last.get("rows") == [{"n": KEYS, "least": 2 * KEYS, "most": 3 * KEYS - 1}], last


def test_a_partitioned_window_over_estimated_groups_does_not_run_out_of_memory(tmp_path):
    last = last_event(tmp_path, THIRDS.format("(SELECT id, sum(k) AS k FROM t GROUP BY id)") + " ORDER BY id LIMIT 1")
    assert last.get("rows") == [{"id": 2 * KEYS}], last
