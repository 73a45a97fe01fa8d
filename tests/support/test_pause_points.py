"""Pause points hold a job where a test asks, and only on nodes that were started for that."""

import time

import pytest

from support.cluster import running_cluster
from support.endless import next_estimate
from support.events import estimates, final
from support.pause_points import ENABLING, between_cuts, held_in_scan

SQL = "SELECT sum(id) AS ids FROM endless"
EXACT = [{"ids": sum(range(2_000_000))}]


@pytest.fixture
def api(cluster_on, endless_tables):
    cluster_on("embedded").add_tables(endless_tables)
    return cluster_on("embedded").api


def test_a_quick_job_that_pauses_between_cuts_gives_estimates_all_through_its_scan(api):
    events = api.run(f"{SQL} {between_cuts(50)}", every="10ms")
    assert final(events)["rows"] == EXACT
    assert final(events)["seq"] >= 40
    assert {int(4 * estimate["coverage"]) for estimate in estimates(events)} == {0, 1, 2, 3}


def test_a_blocking_job_waits_for_no_cut(api):
    assert final(api.run(f"{SQL} {between_cuts()}", blocking=True))["rows"] == EXACT


def test_a_job_stays_where_it_is_held(api):
    with held_in_scan(25) as pause:
        job = api.submit(f"{SQL} {pause}", every="10ms")
        events = iter(api.watch(job))
        while next_estimate(events)["coverage"] < 0.1:
            pass
        time.sleep(1)
        held = api.json("GET", f"/v1/jobs/{job}")
        assert held["state"] == "running"
        assert held["coverage"] <= 0.25
    assert final(list(events))["rows"] == EXACT


def test_the_clients_of_an_ordinary_cluster_cannot_pause_a_job(firstlight, endless_tables, tmp_path, monkeypatch):
    monkeypatch.delitem(ENABLING, *ENABLING)
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, memory="256MiB") as cluster:
        cluster.add_tables(endless_tables)
        with held_in_scan(0) as pause:
            assert final(cluster.api.run(f"{SQL} {pause}"))["rows"] == EXACT
    assert "PAUSE_POINTS" not in (cluster.folder / "logs" / "node0.log").read_text()


def test_a_node_that_obeys_pause_points_says_so(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, memory="256MiB") as cluster:
        log = cluster.folder / "logs" / "node0.log"
    assert "FIRSTLIGHT_TEST_PAUSE_POINTS is set" in log.read_text()
