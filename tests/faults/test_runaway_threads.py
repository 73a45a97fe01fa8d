"""The backstop: a node restarts itself to get back what a step holds that no estimate foresaw, and nothing can stop.

If a better estimate comes to refuse one of these queries, give the test another that it does not foresee.
"""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

import pytest

from support.api import RefusedError
from support.binary import RELEASE_BUILD
from support.cluster import Node
from support.guarded import Guarded, ending, guarded, happens, request_unread
from support.processes import is_running, send_signal, wait_until
from support.throttling import frozen

pytestmark = pytest.mark.measured

# A list of nulls takes no memory, but copying one takes eight bytes for each.
UNFORESEEN = "SELECT max(cardinality(array_repeat(array_repeat(NULL, 3000000 + id), 60))) FROM scans WHERE id = 1"
# Each of three million matches reads to the end of the text, with no check between them.
UNSTOPPABLE = (
    "SELECT max(regexp_instr(repeat('a', CASE WHEN id = 7 THEN 3000000 ELSE 1 END), '.*b|a', 1, 2999999)) FROM scans"
)


def restarts(cluster: Guarded) -> int:
    return sum(log.read_text().count("the node restarts") for log in (cluster.folder / "logs").iterdir())


def started(cluster: Guarded) -> int:
    return sum(log.read_text().count("the node is up") for log in (cluster.folder / "logs").iterdir())


def busy_threads(pid: int) -> int:
    """How many threads have each computed for over 2 s. The first is left out, since its count outlives a restart."""
    count = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            ticks = int((thread / "stat").read_text().rpartition(")")[2].split()[11])
            count += thread.name != str(pid) and ticks > 2 * os.sysconf("SC_CLK_TCK")
    return count


def assert_serves_again(cluster: Guarded) -> None:
    def answers() -> bool:
        with suppress(OSError):
            return ending(cluster.user("bob"), "SELECT count(DISTINCT id) FROM scans") == "final"

    assert happens(lambda: restarts(cluster) or cluster.killed, 30), "no node gave the thread up"
    cluster.assert_unharmed()
    assert happens(answers, 20)
    assert happens(cluster.is_idle, 10), "a node is still computing"


def test_a_node_gets_back_a_thread_that_ignores_its_cancel(tmp_path):
    """Another user's job outlives the restart."""
    with guarded(tmp_path, threads=1) as cluster:
        cluster.add_scans()
        ana, bob = cluster.user("ana"), cluster.user("bob")
        job = ana.submit(UNSTOPPABLE, blocking=True)
        time.sleep(2)
        bystander = bob.submit("SELECT sum(id) AS n FROM scans")
        ana.cancel(job)
        assert_serves_again(cluster)
        assert ending(ana, UNSTOPPABLE) == "refused"
        assert list(bob.watch(bystander))[-1]["rows"] == [{"n": sum(range(20_000))}]


def test_a_node_outlives_a_step_that_ignores_the_memory_alarm(tmp_path):
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        assert ending(cluster.user("ana"), UNFORESEEN) in ("error", "broken")
        assert_serves_again(cluster)


def test_a_node_restarts_though_an_upgrade_has_replaced_its_file(tmp_path):
    binary = tmp_path / "firstlight"
    shutil.copy(RELEASE_BUILD, binary)
    with guarded(tmp_path, binary=binary) as cluster:
        cluster.add_scans()
        binary.unlink()
        binary.symlink_to(RELEASE_BUILD)
        ending(cluster.user("ana"), UNFORESEEN)
        assert_serves_again(cluster)


def test_a_node_that_is_told_to_stop_while_it_drains_to_restart_stays_stopped(tmp_path):
    """The other node is frozen, so that the drain takes a while."""
    with guarded(tmp_path, etcd=True, nodes=2) as cluster:
        cluster.add_scans()
        ana, (node, other) = cluster.user("ana"), cluster.nodes
        ana.submit("SELECT sum(levenshtein(repeat(depot, 999), repeat(id::VARCHAR, 999))) FROM scans", blocking=True)
        with frozen([other]):
            with request_unread(ana, "POST", "/v1/jobs", {"sql": UNFORESEEN}):
                wait_until(lambda: restarts(cluster), "the node begins to restart")
            send_signal(node.pid, signal.SIGTERM)
            assert happens(lambda: not is_running(node.pid), 20), "the node came back"


def test_a_node_that_is_told_to_stop_just_before_it_is_replaced_stays_stopped(tmp_path, monkeypatch):
    library, hold = tmp_path / "held_exec.so", tmp_path / "hold"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("held_exec.c"), "-o", library], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("HOLD", str(hold))
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        ana, (node,) = cluster.user("ana"), cluster.nodes
        hold.touch()
        with request_unread(ana, "POST", "/v1/jobs", {"sql": UNFORESEEN}):
            wait_until(hold.read_text, "the node is about to be replaced")
        send_signal(node.pid, signal.SIGTERM)
        time.sleep(1)
        hold.unlink()
        assert happens(lambda: not is_running(node.pid), 20), "the node came back"


def test_a_node_that_an_operator_drains_while_it_drains_to_restart_stays_stopped(tmp_path):
    """The other node is frozen at the last moment, so that it is still a member and the drain waits for it."""

    def overrun_node() -> Node | None:
        logs = {node: (cluster.folder / "logs" / f"{node.id}.log").read_text() for node in cluster.nodes}
        return next((node for node, log in logs.items() if "a query is bringing this node down" in log), None)

    def is_drain_heard() -> bool:
        with suppress(OSError, HTTPException, RefusedError):
            node.api.text("POST", f"/v1/nodes/{node.id}/drain")
            return True
        return not is_running(node.pid)

    with guarded(tmp_path, etcd=True, nodes=2) as cluster:
        cluster.add_scans()
        ana = cluster.user("ana")
        ana.submit("SELECT sum(levenshtein(repeat(depot, 999), repeat(id::VARCHAR, 999))) FROM scans", blocking=True)
        ana.submit(UNFORESEEN)
        node = wait_until(overrun_node, "a node is overrun")
        with frozen([other for other in cluster.nodes if other is not node]):
            wait_until(lambda: restarts(cluster), "the node begins to restart")
            wait_until(is_drain_heard, "the node has heard the operator")
            assert happens(lambda: not is_running(node.pid), 90), "the node came back"


def test_another_spelling_of_a_runaway_query_restarts_no_node(tmp_path):
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        ana = cluster.user("ana")
        ending(ana, UNFORESEEN)
        assert_serves_again(cluster)
        ending(ana, f"{UNFORESEEN} AND id < 2")
        assert not happens(lambda: restarts(cluster) > 1, 20)


def test_a_runaway_query_bars_its_functions_only_for_its_user_however_they_are_spelled(tmp_path):
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        ana, bob = cluster.user("ana"), cluster.user("bob")
        ending(ana, UNFORESEEN)
        assert_serves_again(cluster)
        for call in ["LIST_REPEAT(1, 2)", "array_repeat/**/(1, 2)", "array_repeat --\n(1, 2)"]:
            with pytest.raises(RefusedError, match="called array_repeat"):
                ana.submit(f"SELECT {call}")
        assert [ending(ana, "SELECT md5(depot) FROM scans"), ending(bob, "SELECT list_repeat(1, 2)")] == ["final"] * 2


def test_three_runaway_queries_bar_all_costly_functions_but_no_plain_query(tmp_path):
    """Others may share the token. All three are accepted first, and each becomes a runaway when it is cancelled."""
    with guarded(tmp_path, threads=4) as cluster:
        cluster.add_scans()
        jobs = [cluster.api.submit(f"{UNSTOPPABLE} WHERE id < {limit}", blocking=True) for limit in (10, 11, 12)]
        while jobs:
            assert happens(lambda: busy_threads(cluster.nodes[0].pid) >= len(jobs), 90), "a job does not run"
            job, starts = jobs.pop(), started(cluster)
            cluster.api.cancel(job)
            assert happens(lambda starts=starts: started(cluster) > starts, 90), "the node did not restart"
        assert_serves_again(cluster)
        with pytest.raises(RefusedError, match=r"3 of admin.* queries"):
            cluster.api.submit("SELECT md5(depot) FROM scans")
        assert ending(cluster.api, "SELECT max(length(depot)) FROM scans") == "final"
