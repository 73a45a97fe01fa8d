"""`cluster up` and `cluster down` on Ray do what they report, when machines or Ray's head come and go."""

import fcntl
import json
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import pytest

from support.binary import Firstlight
from support.clients import eventually
from support.cluster import running_cluster
from support.processes import Pid, freeze, is_running
from support.ray import running_ray

HOSTS = ["127.0.0.3", "127.0.0.4"]


def listed(cluster):
    return {node["id"]: node["pid"] for node in json.loads((cluster.folder / "cluster.json").read_text())["nodes"]}


def machines_in_ray(cluster):
    """As the monitor last reported them. It does not write the file atomically."""
    with suppress(ValueError):
        return json.loads((cluster.folder / "run" / "status.json").read_text())["machines"]
    return {}


def members(api):
    return {node["id"] for node in api.json("GET", "/v1/nodes")}


@contextmanager
def ray_cluster(tmp_path, hosts, **variables):
    """A cluster on Ray. Whatever `cluster down` leaves of its nodes is killed afterwards."""
    with running_ray(*hosts) as ray:
        binary = Firstlight().with_variables(FIRSTLIGHT_PYTHON=sys.executable, **ray.variables, **variables)
        try:
            with running_cluster(
                binary, tmp_path, "etcd", ray=ray.address, tls=True, shared_store=tmp_path / "store"
            ) as cluster:
                yield ray, cluster
        finally:
            for life in (tmp_path / "cluster" / "run").glob("*.life"):
                with life.open() as file:
                    try:
                        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                    except BlockingIOError:
                        os.killpg(int(life.with_suffix(".group").read_text()), signal.SIGKILL)


@pytest.mark.parametrize("is_away", [True, False], ids=["machine-away-for-a-while", "control-only-the-raylet-dies"])
def test_cluster_down_ends_a_node_whose_machine_was_away_for_a_while(tmp_path, is_away):
    """A machine is cut off until it drops out of Ray, and its node then rejoins. `cluster down` ends that too."""
    with ray_cluster(tmp_path, HOSTS) as (ray, cluster):
        other, node = cluster.nodes
        pid = Pid(int((cluster.folder / "run" / f"{node.id}.node").read_text()))
        if is_away:
            freeze(pid)
        ray.destroy(node.id)
        assert eventually(lambda: len(machines_in_ray(cluster)) == 1, 120)
        eventually(lambda: node.id not in listed(cluster), 10)
        os.kill(pid, signal.SIGCONT)
        assert eventually(lambda: members(other.api) == set(HOSTS), 30)
        time.sleep(3)
        down = cluster.firstlight.attempt("cluster", "down", dir=cluster.folder)
        assert down.returncode != 0 or not is_running(pid), f"it said {down.stdout!r}, and {node.id} still runs"


@pytest.mark.parametrize("lingers", [True, False], ids=["old-raylet-lingers", "control-old-raylet-is-gone"])
def test_the_monitor_finds_the_node_that_runs_when_ray_is_started_again(tmp_path, lingers):
    """After the head is lost and Ray is started again at the same address, a machine still has one node."""
    with ray_cluster(tmp_path, HOSTS[:1]) as (ray, cluster):
        (node,) = cluster.nodes
        (old,) = eventually(lambda: machines_in_ray(cluster), 10)
        ray.destroy(ray.head)
        if lingers:
            ray.machines["old"] = ray.machines.pop(node.id)
        else:
            ray.destroy(node.id)
        # Ray starts no head where it can see a raylet of the last, so the head gets a process table of its own.
        head = ["--head", f"--port={ray.address.split(':')[1]}", f"--temp-dir={ray.folder}", "--num-cpus=0"]
        ray._start(ray.head, *head, "--include-dashboard=false", within=["unshare", "--pid", "--fork", "--mount-proc"])
        ray.join(node.id)
        assert eventually(
            lambda: any("placed" in it for key, it in machines_in_ray(cluster).items() if key != old), 100
        )
        time.sleep(5)
        assert set(listed(cluster)) == members(node.api) == {node.id}


@pytest.mark.parametrize(
    "option",
    [["--", "--no-such"], ["--", "--config=/missing"]],
    ids=["unknown", "unusable"],
)
def test_a_mistyped_option_on_a_running_ray_cluster_does_not_keep_restarted_nodes_down(tmp_path, option):
    """If `cluster up` reports success, a node that is drained afterwards is started again, as is promised on Ray."""
    with ray_cluster(tmp_path, HOSTS[:1]) as (_, cluster):
        (node,) = cluster.nodes
        again = cluster.firstlight.attempt("cluster", "up", "--dir", cluster.folder, *option)
        cluster.run("drain", node.id)
        assert eventually(lambda: not is_running(node.pid), 80)

        def serves():
            with suppress(Exception):
                return members(node.api)

        assert eventually(serves, 25), f"cluster up had exited with {again.returncode}: {again.stdout!r}"


def test_options_for_a_running_ray_cluster_are_stored_only_if_a_node_could_start_with_them(tmp_path):
    with ray_cluster(tmp_path, HOSTS[:1]) as (_, cluster):
        (node,) = cluster.nodes
        up, settings = ("cluster", "up", "--dir", cluster.folder, "--"), tmp_path / "node.toml"
        assert "/proc/nowhere" in cluster.firstlight.fail(*up, "--allow-output=/proc/nowhere")
        settings.write_text("max-jobs = 7\n")
        cluster.firstlight.run(*up, f"--config={settings}")
        assert listed(cluster) == {node.id: node.pid}


OCCUPY_EACH_MACHINE = """
import ray, sys, time
ray.init(sys.argv[1], log_to_driver=False)
@ray.remote(num_cpus=1)
class Occupant:
    def arrive(self): pass
occupants = [Occupant.remote(), Occupant.remote()]
ray.get([it.arrive.remote() for it in occupants])
print("occupied", flush=True)
for occupant, stay_s in zip(occupants, [70, 20]):
    time.sleep(stay_s)
    ray.kill(occupant)
"""


def test_cluster_up_waits_for_the_other_machines_if_the_first_node_took_a_minute(tmp_path):
    with running_ray(*HOSTS) as ray:
        binary = Firstlight().with_variables(FIRSTLIGHT_PYTHON=sys.executable, **ray.variables)
        command = [sys.executable, "-c", OCCUPY_EACH_MACHINE, ray.address]
        with subprocess.Popen(command, env=os.environ | ray.variables, stdout=subprocess.PIPE, text=True) as others:
            assert "occupied\n" in others.stdout
            with running_cluster(binary, tmp_path, ray=ray.address) as cluster:
                assert [node.id for node in cluster.nodes if node.pid] == HOSTS


def test_cluster_up_from_another_shell_does_not_silently_drop_the_stores_keys(tmp_path):
    """If `cluster up` is run again without the AWS variables, nodes that start later still get them, or it says so."""
    with ray_cluster(tmp_path, HOSTS[:1], AWS_SECRET_ACCESS_KEY="the-stores-key") as (_, cluster):
        (node,) = cluster.nodes
        bare = {name: value for name, value in cluster.firstlight.variables.items() if not name.startswith("AWS_")}
        again = replace(cluster.firstlight, variables=bare).attempt("cluster", "up", dir=cluster.folder)
        if again.returncode == 0 and "AWS_" not in again.stderr:
            cluster.run("drain", node.id)
            assert eventually(lambda: listed(cluster)[node.id] not in (0, node.pid), 80)
            has_key = b"the-stores-key" in Path(f"/proc/{listed(cluster)[node.id]}/environ").read_bytes()
            assert has_key, "the restarted node has no key"


def test_a_cluster_up_whose_options_are_refused_leaves_the_stores_keys_as_they_were(tmp_path):
    with ray_cluster(tmp_path, HOSTS[:1], AWS_SECRET_ACCESS_KEY="the-stores-key") as (_, cluster):
        mistaken = cluster.firstlight.with_variables(AWS_SECRET_ACCESS_KEY="another-key")
        assert "/missing" in mistaken.fail("cluster", "up", "--dir", cluster.folder, "--", "--config=/missing")
        stored = json.loads((cluster.folder / "secrets" / ".variables.json").read_text())
        assert stored["AWS_SECRET_ACCESS_KEY"] == "the-stores-key"


@pytest.mark.measured
def test_cluster_down_without_ray_ends_a_node_that_is_between_two_starts(tmp_path):
    with ray_cluster(tmp_path, HOSTS[:1]) as (ray, cluster):
        (node,) = cluster.nodes
        run = cluster.folder / "run"
        supervisor = Pid(int(Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[1]))
        for host in list(ray.machines):
            ray.destroy(host)
        # The lock file of a node on another machine cannot be seen from here.
        (run / f"{node.id}.life").rename(run / "elsewhere.life")
        (run / f"{node.id}.group").rename(run / "elsewhere.group")
        freeze(supervisor)
        os.kill(node.pid, signal.SIGKILL)
        with cluster.firstlight.start("cluster", "down", dir=cluster.folder) as down:
            assert any("Ray did not answer" in said for said in down.stderr)
            time.sleep(0.3)
            os.kill(supervisor, signal.SIGCONT)
            assert down.wait() == 0
        assert eventually(lambda: not is_running(supervisor), 30)


def test_cluster_down_names_a_machine_that_it_cannot_reach(tmp_path):
    """A port whose backlog is full ignores connections, as a machine that is cut off does."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as port, socket.create_connection(port.getsockname()):
        node = {"id": "far", "pid": 1, "dir": "/", "url": f"http://127.0.0.1:{port.getsockname()[1]}"}
        settings = {"ray": "127.0.0.1:1", "allow_output": [], "node_options": []}
        (tmp_path / "cluster.json").write_text(json.dumps({"token": "t", "nodes": [node], "settings": settings}))
        down = Firstlight().with_variables(FIRSTLIGHT_PYTHON="false").attempt("cluster", "down", dir=tmp_path)
    assert "Could not reach far" in down.stderr
