"""What the guides tell an operator to do with `DIR/secrets` works on Ray."""

import os
import shutil
import signal
from contextlib import contextmanager

import pytest

from external.test_ray_control import HOSTS, listed, machines_in_ray, ray_cluster
from support.binary import flags
from support.bugs import known_bug
from support.processes import Pid, kill, wait_until
from support.scans import within

NEW_TOKEN = known_bug("ray-new-token-strands-the-nodes", match="has yet to free")
RESTORED = known_bug("ray-restored-secrets-make-a-new-cluster", match="the restored token was overwritten")


@contextmanager
def keeping_manifest(cluster):
    """Gives the manifest, and puts it back afterwards, so that `cluster down` finds the nodes."""
    link, file = cluster.folder / "cluster.json", cluster.folder / "secrets" / "cluster.json"
    text = file.read_text()
    try:
        yield file
    except BaseException:
        file.write_text(text)
        link.unlink(missing_ok=True)
        link.symlink_to(file)
        raise


def comes_up(cluster, *options: str) -> bool:
    """Whether `cluster up` succeeds. If no machine is placed, it would take five minutes to fail."""
    with cluster.firstlight.start("cluster", "up", "--dir", cluster.folder, *options) as up:
        within(20, lambda: up.poll() is not None)
        if not any("placed" in state for state in machines_in_ray(cluster).values()):
            up.kill()
        return up.wait() == 0


@pytest.mark.parametrize("case", ["restart_only", "control"])
def test_a_new_authority_stays_when_the_nodes_are_restarted(tmp_path, case):
    with ray_cluster(tmp_path, HOSTS[:1]) as (_, cluster):
        (node,), secrets = cluster.nodes, cluster.folder / "secrets"
        cluster.firstlight.run("cluster", "certify", tmp_path / "new")
        if case == "control":
            cluster.down()
        shutil.copytree(tmp_path / "new", secrets, dirs_exist_ok=True)
        if case == "control":
            cluster.up()
        else:
            os.kill(node.pid, signal.SIGTERM)
        wait_until(lambda: listed(cluster)[node.id] not in (0, node.pid), "the node has been started again")
        is_new = (secrets / "ca.key").read_bytes() == (tmp_path / "new" / "ca.key").read_bytes()
        assert is_new, "the old authority is back"


@pytest.mark.parametrize("case", [pytest.param("new_token", marks=NEW_TOKEN), "control"])
def test_cluster_up_finds_its_nodes_with_another_administrators_token(tmp_path, case):
    with ray_cluster(tmp_path, HOSTS[:1]) as (_, cluster), keeping_manifest(cluster) as manifest:
        token = cluster.api.json("POST", "/v1/tokens", {"user": "ops", "role": "administrator"})["token"]
        if case == "new_token":
            manifest.write_text(manifest.read_text().replace(cluster.api.token, token))
        assert comes_up(cluster), wait_until(lambda: machines_in_ray(cluster), "the monitor has reported")
        assert listed(cluster) == {node.id: node.pid for node in cluster.nodes}


@pytest.mark.parametrize("case", [pytest.param("secrets_only", marks=RESTORED), "control"])
def test_cluster_up_goes_on_from_a_restored_secrets_folder(tmp_path, case):
    """`DIR/cluster.json` is a link into that folder, and is lost with the monitor's machine."""
    with ray_cluster(tmp_path, HOSTS[:1]) as (_, cluster), keeping_manifest(cluster) as manifest:
        kill(Pid(int((cluster.folder / "run" / "monitor.pid").read_text())))
        if case == "secrets_only":
            (cluster.folder / "cluster.json").unlink()
        is_up = comes_up(cluster, *flags(**cluster.options))
        is_kept = cluster.api.token in manifest.read_text()
        assert is_kept, "the restored token was overwritten"
        assert is_up
        assert listed(cluster) == {node.id: node.pid for node in cluster.nodes}
