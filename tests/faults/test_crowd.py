"""More nodes than a first estimate needs. `make bench NAME=crowd` does the same with 200, and times it."""

from support import endless
from support.cluster import running_cluster
from support.events import final, parse_event
from support.oracle import Oracle
from support.pause_points import held_in_scan
from support.processes import kill, memory_bytes
from support.promises import assert_promises_kept

NODES = 36
IDLE_BYTES_MAX = 60e6
# The filter is always true. It makes the job last well beyond its first estimate.
SQL = """
SELECT id % 5000 AS route, count(*) AS n, sum(kg) AS kg FROM endless
WHERE levenshtein(repeat(CAST(id AS VARCHAR), 8), repeat(lane, 8)) >= 0 GROUP BY id % 5000"""


def test_a_job_of_6000_maps_and_200_reducers_is_exact_through_a_kill(firstlight, endless_tables, tmp_path):
    with running_cluster(firstlight, tmp_path, "etcd", nodes=NODES, threads=1, memory="256MiB") as cluster:
        # The executable's memory pages are shared by all nodes.
        assert max(memory_bytes(node.pid, "RssAnon") for node in cluster.nodes) < IDLE_BYTES_MAX
        cluster.add_tables(endless_tables)
        options = {"maps": 6000, "reducers": 200, "format": "jsonl"}
        with held_in_scan(95) as pause:
            client = cluster.firstlight.start("sql", f"{SQL} {pause}", cluster=cluster.urls, **options)
            stream = map(parse_event, client.stdout)
            events = [next(stream), endless.next_estimate(stream)]
            kill(next(node.pid for node in cluster.nodes if node.id != events[0]["coordinator"]))
        with client:
            events += stream
    assert_promises_kept(events, SQL, Oracle(endless_tables, threads=2))
    assert final(events)["stats"]["partitions_rebuilt"] >= 200 // NODES
