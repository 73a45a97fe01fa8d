"""Clients that run for long, while the nodes that they first knew are replaced by others."""

import subprocess
import sys
import time

import pytest

import firstlight
from support.binary import WITH_PACKAGE, Firstlight
from support.clients import SMALL, create_stream, eventually, line, started, stored
from support.cluster import running_cluster
from support.processes import is_running


def replace_the_first_node(cluster, joined):
    """Adds a second node, and drains the first. With `joined`, the second is there already."""
    if not joined:
        cluster.options["nodes"] = 2
        cluster.up()
        time.sleep(12)
    cluster.run("drain", cluster.nodes[0].id)
    assert eventually(lambda: not is_running(cluster.nodes[0].pid), 80)
    return cluster.nodes[1].api


JOINED = pytest.mark.parametrize("joined", [False, True], ids=["joins-later", "control-there-from-the-start"])


@JOINED
def test_stream_send_carries_on_at_a_node_that_joined_after_it_started(tmp_path, joined):
    """A sender that runs for long goes on when the nodes that it first knew have been replaced by others."""
    with running_cluster(Firstlight(), tmp_path, nodes=1 + joined, **SMALL) as cluster:
        create_stream(cluster)
        with started(cluster, "stream", "send", "s") as sender:
            sender.stdin.write(line(0))
            assert eventually(lambda: stored(cluster.api) == 1, 30)
            survivor = replace_the_first_node(cluster, joined)
            sender.stdin.write(line(1))
            assert eventually(lambda: stored(survivor) == 2, 25), "the cluster is healthy, but the sender is stuck"


@JOINED
@pytest.mark.parametrize("client", ["watch", "python"])
def test_a_reader_of_windows_carries_on_at_a_node_that_joined_after_it_started(tmp_path, client, joined):
    """A drained node's clients carry on at other nodes, including those that are newer than the client."""
    with running_cluster(Firstlight(), tmp_path, nodes=1 + joined, **SMALL) as cluster:
        create_stream(cluster, lateness="2s")
        cluster.api.submit("SELECT max(id) AS id FROM TUMBLE(s, at, INTERVAL '1 second')", name="w", since="start")
        code = "import firstlight\nfor w in firstlight.connect().watch('w').windows():"
        code += " print(w.rows[0]['id'], flush=True)"
        command = (
            [sys.executable, "-c", code]
            if client == "python"
            else cluster.firstlight.command("watch", "w", format="csv")
        )
        environment = cluster.firstlight.environment() | WITH_PACKAGE | {"FIRSTLIGHT_CLUSTER": cluster.urls}
        printed = tmp_path / "printed"
        with printed.open("w") as output:
            reader = subprocess.Popen(command, env=environment, stdout=output)
        try:
            cluster.api.json("POST", "/v1/streams/s/records", line(111111111))
            assert eventually(lambda: "111111111" in printed.read_text(), 40)
            survivor = replace_the_first_node(cluster, joined)
            survivor.json("POST", "/v1/streams/s/records", line(222222222, ahead_s=8))
            assert next(event for event in survivor.watch("w", after=1) if event["type"] == "window")
            assert eventually(lambda: "222222222" in printed.read_text(), 20), "a published window never arrives"
        finally:
            reader.kill()
            reader.wait()


@pytest.mark.measured
def test_idle_clients_hear_of_a_node_that_joined_just_before_theirs_was_drained(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        create_stream(cluster)
        db = firstlight.connect(cluster.urls, cluster.api.token)
        with started(cluster, "stream", "send", "s") as sender, started(cluster, "shell") as shell:
            sender.stdin.write(line(0))
            shell.stdin.write(b"\\format csv\nSELECT 1 AS n;\n")
            assert shell.stdout.readline() == b"n\n"
            assert eventually(lambda: stored(cluster.api) == 1, 30)
            cluster.options["nodes"] = 2
            cluster.up()
            replace_the_first_node(cluster, joined=True)
            assert db.sql("SELECT 2 AS n").exact().rows == [{"n": 2}]
            assert shell.communicate(b"SELECT 2 AS n;\n")[0].endswith(b"n\n2\n")
            assert b"Stored 2 records" in sender.communicate(line(1))[0]
