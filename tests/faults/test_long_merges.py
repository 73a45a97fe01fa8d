"""A query that groups twelve million rows in each chunk lets other users' queries run."""

import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.cluster import running_cluster
from support.processes import cpu_s
from support.timed_clients import as_user

#: Four times the 250 ms after which a query must give up its thread. Waits are in the node's processor time, so that
#: a busy machine does not lengthen them.
WAIT_CPU_S = 1
TRIAL_CPU_S = 60


@pytest.mark.measured
def test_a_large_distinct_count_gives_up_its_thread(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, memory="2GiB") as cluster:
        for name, rows in {"a": 4_000_000, "b": 600}.items():
            pq.write_table(pa.table({"id": range(rows)}), tmp_path / f"{name}.parquet", row_group_size=20_000)
            cluster.add_table(name, tmp_path / f"{name}.parquet")
        pid, eve = cluster.nodes[0].pid, as_user(cluster, "eve")
        job = eve.submit("SELECT count(DISTINCT a.id * 7 + b.id * 1000003) FROM a, b")
        try:
            while (before := cpu_s(pid)) < TRIAL_CPU_S:
                cluster.api.run("SELECT count(*) FROM b WHERE id % 2 = 0")
                assert cpu_s(pid) - before < WAIT_CPU_S, "the other query waited too long"
                # A job that had ended would keep nobody waiting, and the trial would prove nothing.
                assert eve.json("GET", f"/v1/jobs/{job}")["state"] == "running"
                time.sleep(0.05)
        finally:
            eve.json("DELETE", f"/v1/jobs/{job}")
