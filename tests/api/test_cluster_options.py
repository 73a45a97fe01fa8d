"""`cluster up` on a cluster that exists: an option is applied, or stored with a note, or refused and forgotten."""

import json
from pathlib import Path

from support.binary import Firstlight
from support.clients import SMALL
from support.cluster import running_cluster


def test_cluster_up_does_not_discard_new_options_silently(tmp_path):
    """On a running cluster, `up --retention 30d` must fail, or say something about it, or at least keep the option for
    the next start."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        done = Firstlight().attempt("cluster", "up", dir=cluster.folder, retention="30d")
        kept = json.loads((cluster.folder / "cluster.json").read_text())["settings"]["retention"]
        assert done.returncode != 0 or "retention" in (done.stdout + done.stderr).lower() or kept == "30d"


def test_a_mistyped_option_does_not_stop_later_cluster_ups(tmp_path):
    """An `up` that failed over its options must not store them, or a plain `up` can no longer start the cluster."""
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        cluster.down()
        assert Firstlight().attempt("cluster", "up", "--dir", cluster.folder, "--", "--mistyped").returncode != 0
        done = Firstlight().attempt("cluster", "up", dir=cluster.folder)
        assert done.returncode == 0, done.stderr


def test_a_running_cluster_stores_a_new_option_and_refuses_a_bad_one(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        assert "--retention" in Firstlight().attempt("cluster", "up", dir=cluster.folder, retention="30d").stderr
        assert "soon" in Firstlight().fail("cluster", "up", dir=cluster.folder, retention="soon")
        cluster.down()
        # Only a node can tell that this is of no use.
        Firstlight().fail("cluster", "up", dir=cluster.folder, kafka_properties=tmp_path / "missing")
        cluster.up()
        assert b"--retention=30d" in Path(f"/proc/{cluster.nodes[0].pid}/cmdline").read_bytes()
