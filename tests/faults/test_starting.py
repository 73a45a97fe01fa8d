"""A node starts while etcd is away."""

import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.etcd import running_etcd
from support.machines import Nodes
from support.processes import freeze, wait_until


def test_a_node_waits_for_its_clusters_etcd_but_not_for_a_mistyped_one(tmp_path: Path) -> None:
    with socket.socket() as refusing, running_etcd(tmp_path / "etcd") as etcd, ThreadPoolExecutor() as starter:
        refusing.bind(("127.0.0.1", 0))
        wrong_address = f"127.0.0.1:{refusing.getsockname()[1]}"
        with (
            Nodes(tmp_path, etcd=etcd.endpoints, store=tmp_path / "store") as nodes,
            Nodes(tmp_path, etcd=wrong_address, store=tmp_path / "store") as mistyped,
        ):
            assert nodes.start("first")
            nodes.stop("first")
            freeze(etcd.members[0].process.pid)
            # It has a new name and an empty disk, so only the shared store can tell that its options are right.
            second = starter.submit(nodes.start, "second")

            assert mistyped.start("stray") is None
            error = (tmp_path / "stray.log").read_text()
            assert wrong_address in error
            assert "No node is known to have started with this --etcd" in error

            def has_outlasted_a_step() -> bool:
                """Warnings are 10 s apart, and a step that fails for any other reason is given up after 20 s."""
                return (tmp_path / "second.log").read_text().count("waits for the metadata store") >= 3

            wait_until(lambda: second.done() or has_outlasted_a_step(), "the node has waited")
            assert not second.done(), (tmp_path / "second.log").read_text()
            etcd.members[0].process.send_signal(signal.SIGCONT)
            assert second.result().run("SELECT 1 AS n")[-1]["rows"] == [{"n": 1}]
