"""Jobs that all come through one node are coordinated by all, and a node that fails meanwhile costs only time."""

from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import data
from support.api import RefusedError
from support.cluster import Cluster, running_cluster
from support.events import final
from support.pause_points import held_in_scan
from support.processes import kill, wait_until
from support.throttling import frozen

NODES, KEPT, ROWS = 4, 8, 40_000


@pytest.fixture
def crowded(firstlight, tmp_path, request) -> Iterator[Cluster]:
    """Its first node has all the jobs that it keeps for itself."""
    options = {"nodes": NODES, "threads": 1, "node_options": getattr(request, "param", ())}
    with running_cluster(firstlight, tmp_path, **options) as cluster, held_in_scan(50) as comment:
        rows = data.select(f"SELECT range AS x FROM range({ROWS})")
        cluster.add_tables({"t": data.write_parquet(tmp_path / "t.parquet", rows, block_rows=1000)})
        for _ in range(KEPT):
            cluster.api.submit(f"SELECT sum(x) AS n FROM t {comment}")
        yield cluster


def ask(cluster: Cluster, number: int, comment: str = "") -> str:
    """Checks a query's answer, and returns its first coordinator."""
    events = cluster.api.run(f"SELECT sum(x) + {number} AS n FROM t {comment}")
    assert final(events)["rows"] == [{"n": ROWS * (ROWS - 1) // 2 + number}]
    return events[0]["coordinator"]


# A node that is late for a moment rightly misses its turn, so none may be taken for that.
@pytest.mark.parametrize("crowded", [("--timeout-scale=50",)], ids=["patient"], indirect=True)
def test_a_busy_node_passes_submits_to_each_member_in_turn(crowded):
    assert Counter(ask(crowded, number) for number in range(12)) == {node.id: 3 for node in crowded.nodes}
    assert len({crowded.api.submit("SELECT 1", idempotency_key="once") for _ in range(NODES)}) == 1
    for sql, key, status in [("SELECT 2", "once", 409), ("SELECT nothing FROM t", None, 400)]:
        for _ in range(NODES):
            with pytest.raises(RefusedError) as refusal:
                crowded.api.submit(sql, idempotency_key=key)
            assert refusal.value.status == status


def test_a_submit_that_is_passed_to_a_frozen_node_starts_one_job(crowded):
    with frozen([crowded.nodes[2]]):
        for number in range(NODES):
            ask(crowded, number)
    wait_until(lambda: ask(crowded, 9) == crowded.nodes[2].id, "the node is back")
    texts = Counter(job["sql"].strip() for job in crowded.api.json("GET", "/v1/jobs"))
    assert [texts[f"SELECT sum(x) + {number} AS n FROM t"] for number in range(NODES)] == [1] * NODES


def test_a_job_that_was_passed_on_outlives_its_coordinator(crowded):
    with ThreadPoolExecutor(NODES) as threads:
        with held_in_scan(50) as comment:
            asks = [threads.submit(ask, crowded, number, comment) for number in range(NODES)]
            wait_until(
                lambda: sum(job["coverage"] > 0 for job in crowded.api.json("GET", "/v1/jobs")) == KEPT + NODES,
                "all run",
            )
            kill(crowded.nodes[2].pid)
        assert {it.result() for it in asks} == {node.id for node in crowded.nodes}
