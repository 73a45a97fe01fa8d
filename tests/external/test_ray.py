"""A cluster on a real local Ray. Each test covers several scenarios, since Ray is slow to start."""

import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest

from support import endless
from support.cluster import Cluster, Node, running_cluster
from support.events import final, parse_event
from support.folders import found_below
from support.processes import Pid, is_running, kill, wait_until
from support.promises import assert_promises_kept
from support.ray import Ray, running_ray
from support.workload import LATE_BY_DEPOT

HOSTS = ["127.0.0.3", "127.0.0.4", "127.0.0.5"]
TCP_LISTEN = "0A"
LAST_PORT_OF_RAYS_WORKERS = 19999
SECRET = "a-key-that-only-nodes-may-see"

# The main job, slowed by a condition that is always true, so that it is still running when a node is killed.
SLOWED_SQL = LATE_BY_DEPOT.sql.replace(
    "WHERE", "WHERE levenshtein(repeat(CAST(scan_time AS VARCHAR), 3), repeat(depot, 25)) >= 0 AND"
)


def pids(cluster: Cluster) -> dict[str, int]:
    nodes = json.loads((cluster.folder / "cluster.json").read_text())["nodes"]
    return {node["id"]: Pid(node["pid"]) for node in nodes}


def ready(cluster: Cluster) -> set[str]:
    lines = cluster.firstlight.run("cluster", "status", dir=cluster.folder).splitlines()
    return {line.split()[0] for line in lines if " ready " in line}


def cut_the_power(cluster: Cluster, node: Node) -> None:
    """Simulates a power loss: the node and its supervisor end, and the files copied to it are left empty."""
    for file in [*cluster.folder.glob("bin/*"), *cluster.folder.glob("run/*port")]:
        file.unlink()
        file.touch(0o700)
    os.killpg(os.getpgid(node.pid), signal.SIGKILL)


def listened_ports(pid: int) -> set[int]:
    own = {os.path.realpath(link).rsplit("/", 1)[1] for link in Path(f"/proc/{pid}/fd").iterdir()}
    sockets = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {int(it[1].split(":")[1], 16) for it in sockets if it[3] == TCP_LISTEN and f"socket:[{it[9]}]" in own}


def assert_ray_has_no_secret(ray: Ray, cluster: Cluster) -> None:
    token = json.loads((cluster.folder / "cluster.json").read_text())["token"]
    key = (cluster.folder / "secrets" / "ca.key").read_text().splitlines()[1]
    logs = [path for path in found_below(ray.folder, "*") if path.is_file()]
    assert logs
    for path in [*logs, *Path("/proc").glob("[0-9]*/cmdline")]:
        with suppress(OSError):
            text = path.read_bytes()
            assert not any(secret.encode() in text for secret in (token, key, SECRET)), path


def test_nodes_follow_rays_machines_and_outlive_its_head(
    firstlight, reference, reference_oracle, endless_tables, tmp_path
):
    firstlight = firstlight.with_variables(FIRSTLIGHT_PYTHON=sys.executable, AWS_SECRET_ACCESS_KEY=SECRET)
    with (
        running_ray(*HOSTS[:2]) as ray,
        running_cluster(
            firstlight.with_variables(**ray.variables),
            tmp_path,
            "etcd",
            ray=ray.address,
            tls=True,
            shared_store=tmp_path / "store",
        ) as cluster,
    ):
        client, at = cluster.firstlight, {"cluster": cluster.folder}
        for name, table in (reference | endless_tables).items():
            client.run("table", "add", name, table.path, sample="off", **at)
        assert ready(cluster) == set(HOSTS[:2])
        assert ray.free_cores() == 0
        assert min(listened_ports(pids(cluster)[HOSTS[0]])) > LAST_PORT_OF_RAYS_WORKERS
        assert SECRET in Path(f"/proc/{pids(cluster)[HOSTS[0]]}/environ").read_text()

        ray.join(HOSTS[2])
        wait_until(lambda: ready(cluster) == set(HOSTS), "the new machine has a node")
        assert_ray_has_no_secret(ray, cluster)

        with client.start("sql", SLOWED_SQL, format="jsonl", receipt=True, **at) as job:
            stream = map(parse_event, job.stdout)
            events = [next(stream), endless.next_estimate(stream)]
            victim = events[0]["coordinator"]
            kill(killed := pids(cluster)[victim])
            events += stream
        assert final(events)["stats"]["partitions_rebuilt"] > 0
        assert_promises_kept(events, LATE_BY_DEPOT.sql, reference_oracle)
        wait_until(lambda: pids(cluster)[victim] not in (0, killed) and victim in ready(cluster), "it is restarted")

        # `ray stop` sends this signal, but to every raylet on the machine.
        leaver = pids(cluster)[HOSTS[2]]
        os.kill(ray.daemon(HOSTS[2], "raylet"), signal.SIGTERM)
        wait_until(lambda: not is_running(leaver) and set(pids(cluster)) == set(HOSTS[:2]), "its node has left too")

        before = pids(cluster)
        with client.start("sql", endless.SQL, format="jsonl", **at) as job:
            stream = map(parse_event, job.stdout)
            first = endless.next_estimate(stream)
            raylets = [ray.daemon(host, "raylet") for host in HOSTS[:2]]
            ray.destroy(ray.head)
            for raylet in raylets:
                ray.await_exit(raylet)
            assert all(map(is_running, before.values()))
            kill(before[HOSTS[0]])
            wait_until(lambda: ready(cluster) == set(HOSTS[:2]), "a node is restarted with no Ray at all")
            assert endless.next_estimate(stream)["coverage"] > first["coverage"]
            client.run("cancel", first["job"], **at)
            assert list(stream)[-1]["type"] == "stopped"
    assert not is_running(before[HOSTS[1]])


def test_a_node_outlives_a_power_cut_and_down_or_bad_settings_leave_nothing(firstlight, tmp_path):
    with running_ray(HOSTS[0]) as ray:
        firstlight = firstlight.with_variables(FIRSTLIGHT_PYTHON=sys.executable, **ray.variables)
        refusal = firstlight.fail(
            "cluster", "up", "--ray", ray.address, "--dir", tmp_path / "cluster", "--", "--no-such"
        )
        assert "--no-such" in refusal
        with running_cluster(firstlight, tmp_path, ray=ray.address, ports="7400-7499") as cluster:
            (first,) = cluster.nodes
            cut_the_power(cluster, first)
            wait_until(lambda: pids(cluster)[first.id] not in (0, first.pid) and ready(cluster), "it is started again")
            cluster.look_up()
            (node,) = cluster.nodes
            assert (node.api.url, node.postgres) == (first.api.url, first.postgres)
            with psycopg.connect(node.postgres, password=node.api.token) as db:
                assert db.execute("SELECT 1").fetchone() == (1,)
            assert set() < listened_ports(node.pid) < set(range(7400, 7500))
            assert final(cluster.sql("SELECT 1 AS one"))["rows"] == [{"one": 1}]
            cluster.up()
            assert cluster.nodes == [node]
        assert not is_running(node.pid)
        wait_until(lambda: ray.free_cores() == 1, "the core is free")


@pytest.mark.usefixtures("firstlight")
def test_machines_that_share_no_folder_get_the_binary_and_the_keys(tmp_path):
    command = [sys.executable, "-m", "faults.chaos.ray_hosts", tmp_path]
    assert subprocess.run(command, env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])}).returncode == 0
