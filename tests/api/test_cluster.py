"""`cluster up` and `cluster down`. Faults during running jobs are tested in `faults`."""

import fcntl
import os
import shutil
import stat
from collections.abc import Iterator

import pytest

from support import endless
from support.cluster import STORES, Cluster, running_cluster
from support.etcd import running_etcd
from support.events import final
from support.oracle import Oracle
from support.processes import free_ports, is_running, kill
from support.promises import assert_promises_kept


@pytest.fixture(params=STORES)
def own_cluster(request, firstlight, endless_tables, tmp_path) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path, request.param, nodes=3, threads=2) as cluster:
        cluster.add_tables(endless_tables)
        yield cluster


@pytest.fixture(scope="module")
def assert_it_works(endless_tables):
    oracle = Oracle(endless_tables, threads=2)

    def assert_it_works(cluster: Cluster) -> None:
        for node in cluster.nodes:
            assert_promises_kept(node.api.run(endless.QUICK_SQL), endless.QUICK_SQL, oracle)

    return assert_it_works


def test_up_returns_with_ready_nodes_and_down_ends_them(own_cluster):
    nodes = own_cluster.nodes
    assert stat.S_IMODE((own_cluster.folder / "cluster.json").stat().st_mode) == 0o600
    assert len({node.pid for node in nodes}) == len({node.api.url for node in nodes}) == 3
    for node in nodes:
        assert node.dir.is_dir()
        assert {member["id"] for member in node.api.json("GET", "/v1/nodes")} == {node.id for node in nodes}
    own_cluster.down()
    assert not any(is_running(node.pid) for node in nodes)


def test_the_nodes_share_the_machine(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=2) as cluster:
        members = cluster.api.json("GET", "/v1/nodes")
    cores, memory_bytes = len(os.sched_getaffinity(0)), os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    assert all(1 <= member["threads"] <= (cores + 1) // 2 for member in members)
    assert 0 < sum(member["memory_bytes"] for member in members) <= memory_bytes


def test_up_again_leaves_living_nodes_alone(own_cluster):
    before = own_cluster.nodes
    own_cluster.up()
    assert own_cluster.nodes == before


@pytest.mark.parametrize("folder", ["intact", "gone"])
def test_up_again_restarts_a_dead_node_at_its_old_url(own_cluster, assert_it_works, folder):
    dead, *living = own_cluster.nodes
    kill(dead.pid)
    if folder == "gone":
        shutil.rmtree(dead.dir)
    own_cluster.up()
    restarted, *others = own_cluster.nodes
    assert (restarted.id, restarted.api, others) == (dead.id, dead.api, living)
    assert is_running(restarted.pid)
    assert_it_works(own_cluster)


@pytest.mark.parametrize("ending", ["down", "killed"])
def test_tables_and_answers_outlive_every_node(own_cluster, assert_it_works, ending):
    exact, apis = final(own_cluster.api.run(endless.QUICK_SQL)), [node.api for node in own_cluster.nodes]
    if ending == "down":
        own_cluster.down()
    for node in own_cluster.nodes:
        kill(node.pid)
        shutil.rmtree(node.dir, ignore_errors=True)
    own_cluster.up()
    assert [node.api for node in own_cluster.nodes] == apis
    assert final(list(own_cluster.api.watch(exact["job"])))["rows"] == exact["rows"]
    assert_it_works(own_cluster)


def test_a_client_skips_a_dead_url(cluster):
    [port] = free_ports(1)
    events = cluster.firstlight.events("sql", "SELECT 1 AS a", cluster=f"http://127.0.0.1:{port},{cluster.api.url}")
    assert final(events)["rows"] == [{"a": 1}]


def test_with_etcd_the_metadata_is_really_there(firstlight, endless_tables, assert_it_works, tmp_path):
    with running_etcd(tmp_path / "etcd", size=3) as etcd:
        assert etcd.key_count() == 0
        with running_cluster(firstlight, tmp_path, nodes=2, threads=2, etcd=etcd.endpoints) as cluster:
            with_members = etcd.key_count()
            cluster.add_tables(endless_tables)
            assert 0 < with_members < etcd.key_count()
            assert_it_works(cluster)


def test_a_node_that_listens_everywhere_must_say_how_it_is_reached(firstlight, tmp_path):
    common = {"name": "a", "dir": tmp_path / "a", "cluster_dir": tmp_path}
    assert "--advertise" in firstlight.fail("node", listen="0.0.0.0:0", **common)
    assert "--etcd" in firstlight.fail("node", exchange_listen="0.0.0.0:0", advertise="192.0.2.1", **common)


def test_a_budget_with_no_unit_is_refused(firstlight, tmp_path):
    assert "such as 4GiB" in firstlight.fail("cluster", "up", nodes=1, dir=tmp_path, memory=8)


def test_a_node_whose_pid_file_cannot_be_written_is_not_left_running(firstlight, tmp_path):
    """The write of the pid file fails, as it would on a full disk."""
    (tmp_path / "run" / "node0.pid").mkdir(parents=True)
    assert "could not start node0" in firstlight.fail("cluster", "up", nodes=1, dir=tmp_path)
    with open(tmp_path / "logs" / "node0.log") as log:
        # The kernel grants a lease only on a file that no process has open for writing.
        fcntl.fcntl(log, fcntl.F_SETLEASE, fcntl.F_RDLCK)


@pytest.mark.parametrize("tls", [False, True])
def test_a_stopped_cluster_starts_in_the_place_to_which_it_was_moved(firstlight, tmp_path, tls):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, tls=tls) as cluster:
        cluster.down()
        old = cluster.folder
        cluster.folder, cluster.firstlight = old.rename(tmp_path / "moved"), firstlight
        cluster.up()
        assert final(cluster.api.run("SELECT 1 AS n"))["rows"] == [{"n": 1}]
        assert not old.exists()


def test_a_copy_of_cluster_json_reaches_a_cluster_with_tls(firstlight, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, tls=True) as cluster:
        (copy := tmp_path / "copy").mkdir()
        (copy / "cluster.json").write_bytes((cluster.folder / "cluster.json").read_bytes())
        firstlight.run("jobs", cluster=copy)
