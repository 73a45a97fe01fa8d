"""What is in the shared store is only ever read by the cluster, and the plan, that wrote it."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from support import streams
from support.cluster import Cluster, running_cluster
from support.etcd import Etcd, running_etcd
from support.events import final
from support.folders import found_below
from support.processes import freeze, is_running, kill, wait_until

TOTAL = "SELECT sum(n)::BIGINT AS n FROM t"
# Every result goes to the shared store, which is what these tests are about.
SMALL = {"threads": 1, "memory": "256MiB", "inline_results": "0B"}


def add_number(cluster: Cluster, folder: Path, n: int) -> None:
    (folder / f"{n}.csv").write_text(f"n\n{n}\n")
    cluster.add_table("t", folder / f"{n}.csv")


def total_of(cluster: Cluster, job: str) -> int:
    return final(list(cluster.api.watch(job)))["rows"][0]["n"]


def heartbeat(cluster: Cluster) -> int:
    names = [file.name for file in cluster.store_folder.glob("heartbeats/*")]
    return max((int(name) for name in names if name.isdigit()), default=0)


@pytest.fixture
def etcd(tmp_path) -> Iterator[Etcd]:
    with running_etcd(tmp_path / "etcd") as etcd:
        yield etcd


@pytest.fixture
def on_etcd(firstlight, etcd, tmp_path) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path, nodes=2, etcd=etcd.endpoints, **SMALL) as cluster:
        yield cluster


def test_two_clusters_on_one_store_neither_read_nor_collect_each_others_objects(firstlight, tmp_path):
    options = {"shared_store": tmp_path / "store", "nodes": 1, **SMALL}
    with (
        running_cluster(firstlight, tmp_path / "a", **options) as bystander,
        running_cluster(firstlight, tmp_path / "b", retention="4s", **options) as collector,
    ):
        add_number(bystander, tmp_path, 1)
        job = bystander.api.submit(TOTAL, idempotency_key="nightly")
        assert total_of(bystander, job) == 1
        kept = [*found_below(tmp_path / "store", "results/*/*"), *found_below(tmp_path / "store", "indexes/*/*")]
        assert len(kept) == 2

        add_number(collector, tmp_path, 2)
        assert collector.api.submit(TOTAL, idempotency_key="nightly") == job
        assert (total_of(collector, job), total_of(bystander, job)) == (2, 1)

        add_number(collector, tmp_path, 3)
        wait_until(lambda: len(found_below(tmp_path / "store", "indexes/*/*")) <= 2, "the replaced index is collected")
        assert all(file.exists() for file in kept)
        assert total_of(bystander, job) == 1


def test_a_plan_shares_no_key_with_an_earlier_one_of_the_same_job_id(on_etcd, etcd, tmp_path):
    add_number(on_etcd, tmp_path, 1)
    job = on_etcd.api.submit(TOTAL, idempotency_key="nightly")
    assert total_of(on_etcd, job) == 1
    wait_until(
        lambda: not any(key.endswith(f"running/{job}") for key in etcd.stored_keys()), "the job is cleared up after"
    )
    for key in etcd.stored_keys():
        if key.endswith(job):
            etcd.control("del", key)

    on_etcd.down()
    on_etcd.up()
    add_number(on_etcd, tmp_path, 2)
    assert on_etcd.api.submit(TOTAL, idempotency_key="nightly") == job
    assert total_of(on_etcd, job) == 2
    assert len(os.listdir(on_etcd.store_folder / "results" / job)) == 2


def test_no_node_starts_on_a_restored_etcd_and_a_new_cluster_may_use_the_store(on_etcd, etcd, tmp_path):
    streams.create(on_etcd, "live", partitions=1)
    etcd.control("snapshot", "save", tmp_path / "backup")
    seen = heartbeat(on_etcd)
    streams.post(on_etcd.api, "live", [streams.scan(1, 0)])
    streams.wait_for_records(on_etcd, "live", 1)
    wait_until(lambda: heartbeat(on_etcd) > seen + 1, "the store has seen more than the backup holds")
    for node in on_etcd.nodes:
        kill(node.pid)
    etcd.restore(tmp_path / "backup")
    assert "gone back in time" in on_etcd.firstlight.fail("cluster", "up", dir=on_etcd.folder, **on_etcd.options)

    on_etcd.down()
    etcd.control("del", "--prefix", "")
    on_etcd.up()
    add_number(on_etcd, tmp_path, 1)
    assert total_of(on_etcd, on_etcd.api.submit(TOTAL)) == 1
    assert "live" in on_etcd.fail("sql", "SELECT count(*) FROM live")


def test_a_backup_of_a_stopped_cluster_is_good_and_one_from_just_before_it_stopped_is_not(on_etcd, etcd, tmp_path):
    add_number(on_etcd, tmp_path, 1)
    etcd.control("snapshot", "save", tmp_path / "early")
    on_etcd.down()
    etcd.control("snapshot", "save", tmp_path / "late")

    etcd.restore(tmp_path / "early")
    assert "gone back in time" in on_etcd.firstlight.fail("cluster", "up", dir=on_etcd.folder, **on_etcd.options)
    on_etcd.down()
    etcd.restore(tmp_path / "late")
    on_etcd.up()
    assert total_of(on_etcd, on_etcd.api.submit(TOTAL)) == 1


def test_running_nodes_exit_when_etcd_is_restored_under_them(on_etcd, etcd, tmp_path):
    etcd.control("snapshot", "save", tmp_path / "backup")
    add_number(on_etcd, tmp_path, 1)
    for node in on_etcd.nodes:
        for _ in range(5):
            node.api.run(TOTAL)
    freeze(*(node.pid for node in on_etcd.nodes))
    etcd.restore(tmp_path / "backup")
    for node in on_etcd.nodes:
        os.kill(node.pid, signal.SIGCONT)
    wait_until(lambda: not any(is_running(node.pid) for node in on_etcd.nodes), "every node has exited")
    for node in on_etcd.nodes:
        assert "gone back in time" in found_below(on_etcd.folder, f"{node.id}.log")[0].read_text()
