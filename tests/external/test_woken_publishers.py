"""A node that froze while it put an output in place must not touch the target when it wakes."""

import os
import re
import signal

import pytest

from support import s3
from support.flaky_proxy import running_flaky_proxy
from support.machines import Nodes
from support.processes import freeze, wait_until
from support.scans import within


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with s3.running_s3(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.mark.parametrize(
    ("marker", "fate"),
    [
        pytest.param("_SUCCESS", signal.SIGCONT, id="success"),
        pytest.param("_FIRSTLIGHT", signal.SIGCONT, id="claim"),
        pytest.param("_SUCCESS", signal.SIGKILL, id="control"),
    ],
)
def test_an_output_that_was_taken_away_stays_away(tmp_path, server, marker, fate):
    """S3 tells the coordinator to slow down, which holds it at that step until it is frozen."""
    target = f"outputs/{tmp_path.name}"
    with running_flaky_proxy(server.port) as proxy, Nodes(tmp_path, allow_output=f"{server.url}/outputs") as nodes:
        first = nodes.start("a", s3.variables(f"http://127.0.0.1:{proxy.port}"))
        second = nodes.start("b", server.variables)
        proxy.strikes, proxy.chances = re.compile(rf"PUT \S*/{marker} ".encode()), {"fail": 1}
        job = first.submit("SELECT 1 AS n", output=f"{server.url}/{target}")
        wait_until(lambda: proxy.outcomes["fail"], "the coordinator is about to write the marker")
        freeze(pid := nodes.running["a"].pid)
        proxy.chances = {}
        wait_until(lambda: list(second.watch(job))[-1]["type"] == "final", "the other node has finished the job")
        written = server.list(target)
        assert written == ["_FIRSTLIGHT", "_SUCCESS", "part-00000.parquet"]
        for name in written:
            server.delete(f"{target}/{name}")
        os.kill(pid, fate)
        assert not within(8, lambda: server.list(target)), f"the output has come back, as {server.list(target)}"
