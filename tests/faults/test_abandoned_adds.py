"""Adding a table fails over from a node that freezes, and that node changes nothing when it wakes."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import firstlight
from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.flaky_proxy import running_flaky_proxy
from support.machines import SMALL
from support.processes import freeze, wait_until
from support.s3 import running_s3, variables
from support.scans import answer

COUNT = "SELECT count(*) AS n FROM t"


@pytest.mark.parametrize("client", ["python", "command"])
def test_adding_a_table_fails_over_from_a_node_that_freezes_while_it_indexes(tmp_path, client):
    (later := tmp_path / "later.csv").write_text("n\n1\n2\n")
    with running_s3(tmp_path / "s3") as s3, running_flaky_proxy(s3.port) as proxy, ThreadPoolExecutor() as threads:
        s3.write("t/a.csv", b"n\n1\n")
        build = Firstlight().with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(build, tmp_path, nodes=2, **SMALL) as cluster, firstlight.connect(cluster.folder) as db:
            add, other = db.add_table if client == "python" else cluster.add_table, cluster.nodes[1].api
            proxy.delay_s = 0.5
            adding = threads.submit(add, "t", f"{s3.url}/t", sample="off")
            wait_until(lambda: proxy.requests, "the first node is indexing")
            freeze(cluster.nodes[0].pid)
            try:
                proxy.delay_s = 0
                adding.result(timeout=90)
                assert answer(other, COUNT) == [{"n": 1}]
                other.json("PUT", "/v1/tables/t", {"path": str(later)})
            finally:
                os.kill(cluster.nodes[0].pid, signal.SIGCONT)
            time.sleep(3)
            assert answer(other, COUNT) == [{"n": 2}]


def test_an_attempt_that_was_replaced_changes_nothing_however_late_it_comes(tmp_path):
    (first := tmp_path / "first.csv").write_text("n\n1\n")
    (later := tmp_path / "later.csv").write_text("n\n1\n2\n")
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        api = cluster.api
        api.json("PUT", "/v1/tables/t?attempt=3&replaces=1&replaces=2", {"path": str(first)})
        api.json("PUT", "/v1/tables/t", {"path": str(later)})
        with pytest.raises(RefusedError, match="replaced"):
            api.json("PUT", "/v1/tables/t?attempt=1", {"path": str(first)})
        assert answer(api, COUNT) == [{"n": 2}]
        api.text("DELETE", "/v1/tables/t")
        with pytest.raises(RefusedError, match="replaced"):
            api.json("PUT", "/v1/tables/t?attempt=2", {"path": str(first)})
        assert api.json("GET", "/v1/tables") == []
