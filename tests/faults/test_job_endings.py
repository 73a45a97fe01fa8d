"""A job ends, even if its state is too large to store or its last estimate is lost.

A case whose id starts with `control` takes the same steps without the trigger.
"""

import shutil
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from support import endless
from support.api import RefusedError
from support.binary import Firstlight
from support.cluster import running_cluster
from support.processes import kill, wait_until
from support.slow_jobs import COSTLY, write_query
from support.timed_clients import FIRST_ESTIMATE_S, TimedClient, as_user


@pytest.fixture(scope="module")
def endless_path(tmp_path_factory) -> Path:
    return endless.write_tables(tmp_path_factory.mktemp("endless") / "t")["endless"].path


@pytest.fixture
def folder(tmp_path) -> Iterator[Path]:
    """Some of these tests leave hundreds of megabytes."""
    yield tmp_path
    for heavy in ("etcd", "s3", "data", "long"):
        shutil.rmtree(tmp_path / heavy, ignore_errors=True)


@pytest.mark.measured
@pytest.mark.parametrize(
    ("store", "value_bytes"),
    [("etcd", 2_000_000), ("embedded", 17_000_000), ("etcd", 2000)],
    ids=["2 MB on etcd", "17 MB on the embedded store", "control"],
)
def test_a_job_whose_error_quotes_a_long_value_fails_and_does_not_hang(folder, store, value_bytes):
    """One row has a long text where a number is expected. The job must end with the error."""
    rows = f"SELECT i AS id, if(i = 777, repeat('x', {value_bytes}), i::VARCHAR) AS body FROM range(2000) AS r(i)"
    with running_cluster(Firstlight(), folder, store=store, nodes=2, threads=1, memory="1GiB") as cluster:
        cluster.add_table("docs", write_query(folder / "docs", rows, block_rows=100))
        client = TimedClient(cluster.api, "SELECT sum(CAST(body AS BIGINT)) AS total FROM docs", seed=1)
        client.join(10)
        if client.is_alive():
            try:
                cancel = cluster.api.cancel(client.job) or "worked"
            except RefusedError as refusal:
                cancel = refusal.body
            pytest.fail(f"the job has not ended after 10 s; a cancel: {cancel}")
        assert isinstance(client.error, RefusedError) or client.ending["type"] == "error"


@pytest.mark.measured
@pytest.mark.parametrize("request_bytes", [200_000, 1_500_000], ids=["scaled down", "control"])
def test_a_job_with_many_reducers_recovers_on_many_nodes(folder, monkeypatch, request_bytes):
    """A node dies with all of a job's reducers, and eleven others take over. The job state must stay small enough.

    This etcd takes an eighth of the usual 1.5 MiB. With the usual limit, the same happens on 72 nodes.
    """
    monkeypatch.setenv("ETCD_MAX_REQUEST_BYTES", str(request_bytes))
    rows = "SELECT i AS id, 'lane' || i % 4 AS lane, i % 10 AS kg FROM range(300000) AS r(i)"
    with running_cluster(Firstlight(), folder, store="etcd", nodes=1, threads=1, memory="256MiB") as cluster:
        cluster.add_table("endless", write_query(folder / "t", rows, block_rows=250))
        job = cluster.api.submit(endless.SQL, reducers=2000, maps=4, blocking=True)
        cluster.options["nodes"] = 12
        cluster.up()
        survivor = cluster.nodes[1].api
        wait_until(lambda: survivor.json("GET", "/v1/jobs")[0]["coverage"] > 0, "a map is committed")
        kill(cluster.nodes[0].pid)
        deadline = time.monotonic() + 120
        while survivor.json("GET", f"/v1/jobs/{job}")["state"] == "running":
            refusals = sum(log.read_text().count("request is too large") for log in folder.glob("cluster/logs/*.log"))
            assert refusals < 100, "the coordinator keeps sending etcd a job state that is too large"
            assert time.monotonic() < deadline, "the job has not recovered"
            time.sleep(1)
        assert list(survivor.watch(job))[-1]["type"] == "final"


def test_a_job_whose_state_etcd_will_never_take_fails(folder, endless_path, monkeypatch):
    """The places of 2,000 reducers do not fit in a request to this etcd until the job has given them up."""
    monkeypatch.setenv("ETCD_MAX_REQUEST_BYTES", "10000")
    with running_cluster(Firstlight(), folder, store="etcd", nodes=1, threads=1, memory="256MiB") as cluster:
        cluster.add_table("endless", endless_path)
        client = TimedClient(cluster.api, endless.SQL, reducers=2000)
        client.join(60)
        assert client.ending, (client.events, client.error)
        assert "too large to store" in client.ending["message"]


def test_submits_whose_plans_etcd_refuses_take_no_job_slots(folder, monkeypatch):
    """Otherwise a few of them would refuse everybody's queries for an hour."""
    monkeypatch.setenv("ETCD_MAX_REQUEST_BYTES", "5000")
    (folder / "node.toml").write_text("max-jobs = 4")
    with running_cluster(Firstlight(), folder, store="etcd", nodes=1, threads=1, memory="256MiB") as cluster:
        cluster.down()
        cluster.firstlight.run("cluster", "up", "--dir", cluster.folder, "--", "--config", folder / "node.toml")
        analyst = as_user(cluster, "analyst")
        for _ in range(8):
            with pytest.raises(RefusedError, match="too large"):
                analyst.submit(f"SELECT 1 /* {'x' * 7000} */")
            time.sleep(0.3)
        assert analyst.run("SELECT 1 AS n")[-1]["type"] == "final"


@pytest.mark.parametrize("divisor", [0, 1], ids=["its cut has no answer", "control"])
def test_a_cancelled_job_stops_after_its_coordinator_has_died(folder, endless_path, divisor):
    """The job has shown estimates, and its later cuts divide by zero. A cancel must stop it, and not fail it."""
    blocks = "count(DISTINCT id // 250)"
    sql = f"SELECT 1 // (CASE WHEN {blocks} BETWEEN 100 AND 7999 THEN {divisor} ELSE 1 END) FROM endless WHERE {COSTLY}"
    with running_cluster(Firstlight(), folder, nodes=2, threads=1, memory="512MiB") as cluster:
        cluster.add_table("endless", endless_path)
        client, survivor = TimedClient(cluster.api, sql), cluster.nodes[1].api
        assert client.await_answers(1, FIRST_ESTIMATE_S)
        wait_until(lambda: survivor.json("GET", f"/v1/jobs/{client.job}")["coverage"] > 0.02, "160 blocks are in")
        kill(cluster.nodes[0].pid)
        with suppress(RefusedError):
            survivor.cancel(client.job)
        ending = list(survivor.watch(client.job))[-1]
        assert ending["type"] == "stopped", ending
        same_seq = [it for _, it in client.events if it["type"] == "estimate" and it["seq"] == ending["seq"]]
        assert all(it["row_count"] == ending["row_count"] for it in same_seq), "one seq has two answers"


def test_a_submit_whose_hint_alone_is_not_written_starts_once_the_store_takes_it(folder):
    """Its plan is stored, so the job exists. It must not stay unseen for an hour, and then begin."""
    with running_cluster(Firstlight(), folder, nodes=1, threads=1, memory="256MiB") as cluster:
        hints = cluster.folder / "shared" / "metadata" / "keys" / "running%2F"
        hints.symlink_to(folder / "nowhere")
        with pytest.raises(RefusedError, match=r"503.*running/"):
            cluster.api.submit("SELECT 1 AS n")
        hints.unlink()
        wait_until(lambda: [it["state"] for it in cluster.api.json("GET", "/v1/jobs")] == ["finished"], "it has run")
