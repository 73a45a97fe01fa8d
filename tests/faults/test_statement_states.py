"""A statement's state says whether its change was made, and a late request changes nothing."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.faulty_s3 import faulty_s3
from support.machines import SMALL
from support.scans import answer
from support.storage_faults import state


@pytest.fixture
def cluster(tmp_path) -> Iterator[Cluster]:
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.mark.parametrize("case", ["late_request", "control"])
def test_a_drop_that_a_proxy_delivers_late_spares_a_later_table(cluster, tmp_path, case):
    """The proxy answers the first drop with 504, and passes it on when the table has been uploaded again."""
    (path := tmp_path / "goals.csv").write_text("n\n1\n")
    cluster.run("table", "upload", "goals", path)
    with faulty_s3(int(cluster.api.url.rsplit(":", 1)[1])) as proxy:
        proxy.holds = lambda method: method == "DELETE" and not proxy.held
        dropping = cluster.firstlight.attempt("table", "drop", "goals", cluster=f"http://127.0.0.1:{proxy.port}")
        if dropping.returncode:
            cluster.run("table", "drop", "goals")
        cluster.run("table", "upload", "goals", path)
        (deliver_late,) = proxy.held
        if case == "late_request":
            deliver_late()
    assert answer(cluster.api, "FROM goals") == [{"n": 1}], dropping


def first_ending(api, job: str, case: str) -> str:
    """How a job ends, for a client that polls its state. In the control, that first waits for its last event."""
    if case == "control":
        list(api.watch(job))
    while (found := state(api, job)) == "running":
        time.sleep(0.002)
    return found


@pytest.mark.parametrize("case", ["polled", "control"])
def test_a_statement_that_is_finished_has_made_its_change(cluster, case):
    api, found = cluster.api, []
    for number in range(10):
        job = api.submit(f"CREATE OR REPLACE TABLE goals AS SELECT {number} AS n")
        assert first_ending(api, job, case) == "finished"
        found.append(answer(api, "FROM goals"))
        list(api.watch(job))
    assert found == [[{"n": number}] for number in range(10)]


@pytest.mark.parametrize("second", ["t", "u"], ids=["one_name", "control"])
def test_a_statement_that_is_refused_is_never_said_to_be_finished(cluster, second):
    """Two users make a table at once."""
    api, found = cluster.api, []

    def make(name: str) -> tuple[str, str] | None:
        with suppress(RefusedError):
            job = api.submit(f"CREATE TABLE {name} AS SELECT 1 AS n")
            return job, list(api.watch(job))[-1]["type"]

    with ThreadPoolExecutor(2) as users:
        for number in range(10):
            found += filter(None, users.map(make, [f"t{number}", f"{second}{number}"]))
    time.sleep(20)
    listed = {it["job"]: it["state"] for it in api.json("GET", "/v1/jobs")}
    said = {(last, state(api, job), listed[job]) for job, last in found}
    assert said <= {("final", "finished", "finished"), ("error", "failed", "failed")}
