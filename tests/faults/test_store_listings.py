"""A `stat` that fails while a shared folder is listed must not make an object pass for lost.

A case whose id is `control` takes the same steps without the trigger.
"""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.live_stream import SCHEMA, SECONDS, eventually, restart_every_node, send_live, windows

CASES = [
    pytest.param(True, id="stat fails"),
    pytest.param(False, id="control"),
]
OUTAGE_S = 15


@contextmanager
def node_with_failing_stats(tmp_path: Path, folder: str) -> Iterator[Cluster]:
    """While the file `is_failing` exists, the node's every `stat` of a file below such a folder fails."""
    library = tmp_path / "failing_stat.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("failing_stat.c"), "-o", library], check=True)
    variables = {"LD_PRELOAD": str(library), "IS_FAILING": str(tmp_path / "is_failing"), "FAILING_FOLDER": folder}
    with running_cluster(Firstlight().with_variables(**variables), tmp_path, nodes=1, memory="512MiB") as cluster:
        yield cluster


@contextmanager
def outage(tmp_path: Path, fails: bool) -> Iterator[None]:
    if fails:
        (tmp_path / "is_failing").touch()
    yield
    (tmp_path / "is_failing").unlink(missing_ok=True)


def await_new_window(cluster: Cluster, job: str) -> None:
    before = len(windows(cluster, job))
    send_live(cluster, 2)
    assert eventually(lambda: len(windows(cluster, job)) > before, 60)


@pytest.mark.parametrize("fails", CASES)
def test_a_query_outlives_failed_stats(tmp_path, fails):
    (tmp_path / "t.csv").write_text("id\n1\n")
    with node_with_failing_stats(tmp_path, "/indexes/") as cluster:
        cluster.add_table("t", tmp_path / "t.csv")
        restart_every_node(cluster)
        with outage(tmp_path, fails):
            client = cluster.firstlight.start("sql", "SELECT count(*) FROM t", cluster=cluster.urls)
            eventually(lambda: client.poll() is not None, OUTAGE_S)
        _, errors = client.communicate(timeout=60)
        assert client.returncode == 0, errors


@pytest.mark.parametrize("fails", CASES)
def test_a_reader_of_old_windows_outlives_failed_stats(tmp_path, fails):
    with node_with_failing_stats(tmp_path, "/epoch_starts/") as cluster:
        cluster.run("stream", "create", "s", schema=SCHEMA, time="ts", lateness="1s")
        job = cluster.api.submit(f"SELECT count(*) AS n FROM {SECONDS}")
        await_new_window(cluster, job)
        restart_every_node(cluster)
        await_new_window(cluster, job)
        cluster.api.cancel(job)
        with outage(tmp_path, fails):
            client = cluster.firstlight.start("watch", job, after=0, format="jsonl", cluster=cluster.urls)
            eventually(lambda: client.poll() is not None, OUTAGE_S)
        events, errors = client.communicate(timeout=60)
        assert '"type":"window"' in events, errors
