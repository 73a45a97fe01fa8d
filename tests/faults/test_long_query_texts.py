"""A long query's text is in the shared store. Its loss, or that store's absence, harms no other job."""

import shutil

import pytest

from support import endless
from support.api import Api
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.folders import found_below
from support.processes import kill, wait_until
from support.valve import cluster_behind_valve

PADDING = f" /* {'x' * 9000} */"


def listed(api: Api) -> set[str]:
    return {it["job"] for it in api.json("GET", "/v1/jobs")}


def start_endless_job(cluster: Cluster) -> str:
    job = cluster.api.submit(endless.SQL + PADDING)
    wait_until(lambda: job in listed(cluster.api), "the job's first state is stored")
    return job


@pytest.mark.parametrize("damage", ["deleted", "truncated"])
def test_a_lost_text_fails_only_its_own_running_job(tmp_path, damage):
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=1) as cluster:
        cluster.add_tables(endless.write_tables(tmp_path / "t"))
        answer = cluster.api.run("SELECT count(*) AS n FROM endless" + PADDING)[-1]
        running = start_endless_job(cluster)
        kill(cluster.nodes[0].pid)
        if damage == "deleted":
            shutil.rmtree(cluster.store_folder / "queries")
        for text in found_below(cluster.store_folder, "queries/*/*"):
            text.write_bytes(text.read_bytes()[:100])
        cluster.up()
        assert listed(cluster.api) == {answer["job"], running}
        assert list(cluster.api.watch(answer["job"]))[-1]["rows"] == answer["rows"]
        assert "is lost from the shared store" in list(cluster.api.watch(running))[-1]["message"]


def test_jobs_are_listed_while_a_long_query_runs_and_the_store_is_away(tmp_path):
    with cluster_behind_valve(tmp_path) as (cluster, _, valve):
        cluster.add_tables(endless.write_tables(tmp_path / "t"))
        job = start_endless_job(cluster)
        with valve.shut():
            assert listed(cluster.api) == {job}
