"""The backstop: a node restarts itself to get back what a step holds that no estimate foresaw, and nothing can stop.

If a better estimate comes to refuse one of these queries, give the test another that it does not foresee.
"""

import time
from contextlib import suppress

import pytest

from support.guarded import Guarded, ending, guarded, happens

pytestmark = pytest.mark.measured


def restarts(cluster: Guarded) -> int:
    return sum(log.read_text().count("the node restarts") for log in (cluster.folder / "logs").iterdir())


def assert_serves_again(cluster: Guarded) -> None:
    def answers() -> bool:
        with suppress(OSError):
            return ending(cluster.user("bob"), "SELECT count(DISTINCT id) FROM scans") == "final"

    assert happens(lambda: restarts(cluster) or cluster.killed, 30), "no node gave the thread up"
    cluster.assert_unharmed()
    assert happens(answers, 20)
    assert happens(cluster.is_idle, 10), "a node is still computing"


def test_a_node_gets_back_a_thread_that_ignores_its_cancel(tmp_path):
    """Each of three million matches reads to the end of the text. Another user's job outlives the restart."""
    text = "repeat('a', CASE WHEN id = 7 THEN 3000000 ELSE 1 END)"
    sql = f"SELECT max(length(regexp_replace({text}, '.*b|a', '', 'g'))) FROM scans"
    with guarded(tmp_path, threads=1) as cluster:
        cluster.add_scans()
        ana, bob = cluster.user("ana"), cluster.user("bob")
        job = ana.submit(sql, blocking=True)
        time.sleep(2)
        bystander = bob.submit("SELECT sum(id) AS n FROM scans")
        ana.cancel(job)
        assert_serves_again(cluster)
        assert ending(ana, sql) == "refused"
        assert list(bob.watch(bystander))[-1]["rows"] == [{"n": sum(range(20_000))}]


def test_a_node_outlives_a_step_that_ignores_the_memory_alarm(tmp_path):
    """A list of nulls takes no memory, but copying one takes eight bytes for each."""
    sql = "SELECT max(cardinality(array_repeat(array_repeat(NULL, 3000000 + id), 60))) FROM scans WHERE id = 1"
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        assert ending(cluster.user("ana"), sql) in ("error", "broken")
        assert_serves_again(cluster)
