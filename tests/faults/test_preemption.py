"""A task that is preempted holds nothing that the node's other threads need."""

import pyarrow as pa
import pyarrow.parquet as pq

from support.cluster import running_cluster
from support.events import final
from support.tables import Table


def test_an_expression_that_is_costly_to_evaluate_on_statistics_does_not_stop_the_node(firstlight, tmp_path):
    """Each reducer needs the expression's bounds in every block, which take many time slices to compute."""
    rows = pa.table({"k": range(100_000, 101_200), "g": [0, 1, 2, 3] * 300})
    pq.write_table(rows, tmp_path / "m.parquet", row_group_size=4)
    sql = "SELECT g, sum(levenshtein(repeat(k::varchar, 100), repeat('ab', 400))) AS n FROM m GROUP BY g ORDER BY g"
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2) as cluster:
        cluster.add_tables({"m": Table(tmp_path / "m.parquet")})
        assert final(cluster.api.run(sql, reducers=8))["rows"] == [{"g": g, "n": 300 * 800} for g in range(4)]
