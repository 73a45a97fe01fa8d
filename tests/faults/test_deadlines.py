"""With no node lost, every job has its estimates on time, and a late one starves no other work.

A case whose id starts with `control` takes the same steps without the trigger.
"""

import os
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

import pytest

from bench.questions import questions
from support import endless
from support.binary import Firstlight
from support.clients import create_stream, line, stored
from support.cluster import Cluster, running_cluster
from support.etcd import running_etcd
from support.processes import freeze, last_cores, pinned_to, wait_until
from support.slow_jobs import COSTLY, SMALL, write_lines, write_query
from support.throttling import frozen
from support.timed_clients import FIRST_ESTIMATE_S, REFRESH_S, CommandClient, TimedClient, as_user
from support.workload import TOP_CUSTOMERS

pytestmark = pytest.mark.measured


@pytest.fixture(scope="module")
def endless_path(tmp_path_factory) -> Path:
    return endless.write_tables(tmp_path_factory.mktemp("endless") / "t")["endless"].path


@pytest.fixture
def folder(tmp_path) -> Iterator[Path]:
    """Some of these tests leave hundreds of megabytes."""
    yield tmp_path
    for heavy in ("etcd", "s3", "data", "long"):
        shutil.rmtree(tmp_path / heavy, ignore_errors=True)


LONG_STAGE = f"""
    SELECT count(*) AS n FROM (SELECT id, 'air' || count(*) AS lane FROM endless GROUP BY id) WHERE {COSTLY}"""
"""Its scan takes a second, and its last stage takes minutes."""


@contextmanager
def beside_one_job(folder: Path, endless_path: Path, is_late: bool) -> Iterator[Cluster]:
    """One thread, and one other user's long job. If it `is_late`, it has had no refresh for a few seconds."""
    with running_cluster(Firstlight(), folder, nodes=1, threads=1, memory="1GiB") as cluster:
        cluster.add_table("endless", endless_path)
        other = TimedClient(as_user(cluster, "other"), LONG_STAGE, small_rows=10, blocking=not is_late)
        time.sleep(10)
        assert other.job, (other.ending, other.error)
        assert not other.ending, (other.ending, other.error)
        yield cluster


LATE_OR_NOT = pytest.mark.parametrize("is_late", [True, False], ids=["late", "control"])


@LATE_OR_NOT
def test_a_query_that_takes_a_while_to_plan_is_answered_beside_one_long_job(folder, endless_path, is_late):
    """Planning that lasts over a quarter of a second must go on while another user's job is late with a refresh."""
    rows = "SELECT i AS id, 'lane' || i % 4 AS lane, i % 10 AS kg FROM range(400000) AS r(i)"
    with beside_one_job(folder, endless_path, is_late) as cluster:
        cluster.add_table("blocks", write_query(folder / "blocks", rows, block_rows=4000))
        client = TimedClient(as_user(cluster, "analyst"), endless.SQL.replace("endless", "blocks"))
        assert client.await_answers(1, FIRST_ESTIMATE_S), f"no estimate in 20 s; its events: {client.events}"


def test_a_query_that_takes_a_second_to_plan_is_answered_beside_80_other_users(folder, endless_path):
    """With only a fair share of the one thread, its planning alone would take a minute."""
    rows = "SELECT i AS id, 'lane' || i % 4 AS lane, i % 10 AS kg FROM range(400000) AS r(i)"
    with running_cluster(Firstlight(), folder, nodes=1, threads=1, memory="1GiB") as cluster:
        cluster.add_table("endless", endless_path)
        cluster.add_table("blocks", write_query(folder / "blocks", rows, block_rows=8000))
        others = [TimedClient(as_user(cluster, f"user{number}"), endless.SQL, blocking=True) for number in range(80)]
        wait_until(lambda: all(other.job for other in others), "their jobs have begun")
        client = TimedClient(as_user(cluster, "analyst"), endless.SQL.replace("endless", "blocks"))
        assert client.await_answers(1, FIRST_ESTIMATE_S), f"no estimate in 20 s; its events: {client.events}"


@LATE_OR_NOT
def test_a_blocking_query_gets_its_share_beside_one_long_job(folder, endless_path, is_late):
    """Two users share a thread, so a blocking query of about three seconds must end in far less than forty."""
    with beside_one_job(folder, endless_path, is_late) as cluster:
        client = TimedClient(
            as_user(cluster, "analyst"), endless.SQL.replace("WHERE", "WHERE id < 30000 AND"), blocking=True
        )
        client.join(40)
        assert client.ending, cluster.api.json("GET", f"/v1/jobs/{client.job}")["coverage"]
        assert client.ending["type"] == "final"


@LATE_OR_NOT
def test_a_sample_is_built_beside_one_long_job(folder, endless_path, is_late):
    """A build has 15% of the node, which is ample for a sample that takes a fraction of a second."""
    rows = "SELECT i AS id, i % 10 AS kg FROM range(400000) AS r(i)"
    with beside_one_job(folder, endless_path, is_late) as cluster:
        cluster.add_table("new", write_query(folder / "new", rows, block_rows=50_000), sample="1/4")
        deadline = time.monotonic() + 40
        while (sample := cluster.api.json("GET", "/v1/tables/new")["sample"])["state"] != "ready":
            assert time.monotonic() < deadline, sample
            time.sleep(0.2)


@LATE_OR_NOT
def test_a_job_that_asks_for_a_refresh_every_9_s_gets_one_within_10(folder, endless_path, is_late):
    """A job must be given a thread before its refresh is late, not only afterwards."""
    with beside_one_job(folder, endless_path, is_late) as cluster:
        client = TimedClient(as_user(cluster, "analyst"), endless.SQL, every="9s")
        client.join(45)
        assert max(client.waits()[1:]) <= REFRESH_S, client.waits()


def costly_having(width: int) -> str:
    """A long scan with little state. Evaluating that takes about 0.4 s at a width of 40, and grows with its square."""
    having = f"levenshtein(repeat(CAST(count(*) + 1000000 AS VARCHAR), {width}), repeat('abcdefg', {width})) >= 0"
    return f"SELECT id % 250 AS k, count(*) AS n FROM endless WHERE {COSTLY} GROUP BY 1 HAVING {having}"


@pytest.mark.parametrize("pause_s", [3.5, 0.5], ids=["3.5 s", "control"])
def test_refreshes_resume_after_a_node_pauses_in_the_middle_of_an_estimate(folder, endless_path, pause_s):
    """The only node is stopped for a moment while it evaluates an estimate. The job's refreshes must go on."""
    with running_cluster(Firstlight(), folder, nodes=1, threads=1, memory="1GiB") as cluster:
        cluster.add_table("endless", endless_path)
        client = TimedClient(cluster.api, costly_having(45))
        assert client.await_answers(2, FIRST_ESTIMATE_S)

        def is_evaluating() -> bool:
            chunks = cluster.api.metrics()["firstlight_chunks_mapped_total"]
            time.sleep(0.1)
            return chunks == cluster.api.metrics()["firstlight_chunks_mapped_total"]

        wait_until(is_evaluating, "it maps nothing for a moment")
        with frozen(cluster.nodes):
            time.sleep(pause_s)
        assert client.await_answers(len(client.answer_times()) + 1, 15), client.waits()


@pytest.mark.parametrize("every", ["1s", "60s"], ids=["default", "control"])
def test_a_jobs_own_mapping_does_not_starve_its_estimate(folder, endless_path, every):
    """A job is alone on an idle node, and an estimate of it takes about three seconds to compute. One must come."""
    with running_cluster(Firstlight(), folder, nodes=1, threads=1, memory="1GiB") as cluster:
        cluster.add_table("endless", endless_path)
        # This makes the cost the same on any machine.
        trial = TimedClient(cluster.api, costly_having(70), every="60s")
        assert trial.await_answers(3, 60)
        cluster.api.cancel(trial.job)
        width = round(70 * (6 / min(trial.waits()[:3])) ** 0.5)

        client = TimedClient(cluster.api, costly_having(width), every=every)
        has_answer = client.await_answers(1, FIRST_ESTIMATE_S)
        chunks = cluster.api.metrics()["firstlight_chunks_mapped_total"]
        assert has_answer, f"no estimate in 20 s, while {chunks:.0f} chunks were mapped"


@pytest.mark.parametrize("outage_s", [18, 4], ids=["18 s", "control"])
def test_refreshes_resume_once_etcd_is_back(folder, endless_path, outage_s):
    """Answers wait while etcd is away. Once it is back, the job must not stay silent for as long again."""
    with (
        running_etcd(folder / "etcd") as etcd,
        running_cluster(Firstlight(), folder, etcd=etcd.endpoints, nodes=2, threads=1, memory="512MiB") as cluster,
    ):
        cluster.add_table("endless", endless_path, sample="1/100")
        cluster.run("table", "wait", "endless")
        client = TimedClient(cluster.api, endless.SQL.replace("60", "80"))
        wait_until(lambda: client.events and client.events[-1][1].get("coverage", 0) > 0.02, "it is past its sample")
        # The next write is then a cut's, as nearly all are.
        assert client.await_answers(len(client.answer_times()) + 1, REFRESH_S)
        freeze(etcd.members[0].process.pid)
        time.sleep(outage_s)
        answers = len(client.answer_times())
        os.kill(etcd.members[0].process.pid, signal.SIGCONT)
        client.await_answers(answers + 3, 25)
        assert max(client.waits()[answers + 1 :]) <= REFRESH_S, client.waits()


@pytest.mark.parametrize("stage_s", [4, 2], ids=["4 s", "control"])
def test_a_job_whose_stages_take_4_s_is_refreshed_every_10(folder, stage_s):
    """The node is otherwise idle, so an estimate every ten seconds would still leave most of its time for mapping."""
    steps = [{"mapper": "sleep 0.1; cat > /dev/null; echo a", "reducer": "cat"}]
    steps.append({"mapper": "cat", "reducer": f"sleep {stage_s}; wc -l"})
    (folder / "lines").mkdir()
    for number in range(3000):
        (folder / "lines" / f"{number}.txt").write_text("a line\n")
    program = {"input": {"lines": str(folder / "lines")}, "code": {"commands": {"steps": steps}}}
    with running_cluster(Firstlight(), folder, nodes=1, threads=2, memory="1GiB") as cluster:
        client = TimedClient(cluster.api, program=program, reducers=1)
        assert client.await_answers(4, 60), (client.events, client.error)
        assert max(client.waits()[1:]) <= REFRESH_S, client.waits()


@pytest.mark.measured(heavy=True)
@pytest.mark.parametrize("analysts", [80, 0], ids=["80 analysts", "control"])
def test_every_job_is_refreshed_within_10_s_under_the_full_load(folder, analysts):
    """Sixteen nodes share four cores, with no fault. An answer costs a heavy job 0.3 s, so there is time for all."""
    firstlight = Firstlight()
    firstlight.run("generate", rows=30_000_000, out=folder / "data", seed=1)
    (folder / "long").mkdir()
    for copy in range(20):
        for file in (folder / "data" / "scans").glob("*.parquet"):
            os.link(file, folder / "long" / f"{copy}-{file.name}")
    options = {"nodes": 16, "threads": 1, "memory": "512MiB"}
    with pinned_to(last_cores(4)), running_cluster(firstlight, folder, store="etcd", **options) as cluster:
        cluster.add_table("scans", folder / "long")
        cluster.add_table("depots", folder / "data" / "depots")
        users = [as_user(cluster, f"user{number}", number % 16) for number in range(4 + analysts)]
        clients = [TimedClient(user, TOP_CUSTOMERS.sql) for user in users[:4]]
        time.sleep(3)
        clients += [
            TimedClient(user, query.sql) for user, query in zip(users[4:], questions(Random(1), analysts), strict=True)
        ]
        time.sleep(55)
        waits = [client.waits() for client in clients]
        errors = [client.error for client in clients if client.error]
    late = [each for each in waits if each[0] > FIRST_ESTIMATE_S or max(each[1:], default=0) > REFRESH_S]
    if late and analysts and not errors and all(each[0] <= FIRST_ESTIMATE_S for each in late):
        gap_s = max(max(each[1:]) for each in late)
        pytest.xfail(f"journal/bugs/jobs-refreshes-are-late-around-faults.md: a refresh took {gap_s:.1f} s")
    assert late == [], f"a submit that is refused is not repeated, and the clients met these errors: {errors}"


@pytest.mark.parametrize("seconds", [4, pytest.param(1, id="control")])
def test_a_chain_whose_last_step_takes_seconds_is_refreshed_in_time(tmp_path, seconds):
    """Nothing fails, the machine is idle, and an answer takes only 4 s to make, so one is due every 10 s."""
    steps = [{"mapper": "sleep 0.2; cat", "reducer": "cat"}, {"mapper": "cat", "reducer": f"sleep {seconds}; cat"}]
    program = {"input": {"lines": str(write_lines(tmp_path / "lines", 1000))}, "code": {"commands": {"steps": steps}}}
    with running_cluster(Firstlight(), tmp_path, nodes=2, **SMALL) as cluster:
        job = cluster.api.json("POST", "/v1/jobs", {"program": program, "reducers": 1})["job"]
        with CommandClient(cluster.firstlight, "watch", job, cluster=cluster.urls) as client:
            waits = client.waits(4)[1:]
    assert max(waits) <= REFRESH_S, waits


def test_a_client_is_told_within_10_s_that_an_answer_takes_longer(folder):
    """No schedule can help an answer whose own last step takes 12 s, so the job must say that it is late."""
    steps = [{"mapper": "sleep 0.2; cat", "reducer": "cat"}, {"mapper": "cat", "reducer": "sleep 12; cat"}]
    program = {"input": {"lines": str(write_lines(folder / "lines", 1000))}, "code": {"commands": {"steps": steps}}}
    with running_cluster(Firstlight(), folder, nodes=1, **SMALL) as cluster:
        client = TimedClient(cluster.api, program=program, reducers=1)
        assert client.await_answers(1, FIRST_ESTIMATE_S)
        seen = len(client.events)
        wait_until(lambda: len(client.events) > seen, "the job says more")
        (answered, _), (told, status) = client.events[seen - 1 : seen + 1]
    assert status.get("state") == "waiting", status
    assert told - answered <= REFRESH_S


def test_a_continuous_query_that_has_fallen_behind_catches_up_beside_other_users_jobs(folder):
    """Its next cut needs 18 s of the one thread. With only a fair share of that, it would fall ever further behind."""
    batch = {"steps": [{"mapper": "sleep 0.3; cat", "reducer": "cat"}]}
    program = {"input": {"lines": str(write_lines(folder / "lines", 1000))}, "code": {"commands": batch}}
    with running_cluster(Firstlight(), folder, nodes=1, threads=1, memory="1GiB") as cluster:
        create_stream(cluster, lateness="0s")
        for number in range(60):
            cluster.api.json("POST", "/v1/streams/s/records", line(number))
            wait_until(lambda sent=number + 1: stored(cluster.api) == sent, "the record is a chunk of its own")
        users = [as_user(cluster, f"user{number}", role="programmer") for number in range(8)]
        others = [TimedClient(user, program=program, reducers=1, blocking=True) for user in users]
        wait_until(lambda: all(other.job for other in others), "their jobs have begun")
        query = {"stream": "s", "window": "1s", "since": "start", "mapper": "sleep 0.3; cat", "reducer": "wc -l"}
        with CommandClient(cluster.firstlight, "mapreduce", reducers=1, cluster=cluster.urls, **query) as client:
            assert client.next(50, ["window"]), "no window in 50 s"


def test_a_continuous_program_that_is_behind_runs_three_mappers_at_once_on_one_thread(folder):
    """Its mappers only wait, as they do for a core on a busy machine. One at a time they would take 24 s."""
    running, counts = folder / "running", folder / "counts"
    running.mkdir()
    (folder / "nodes").mkdir()
    mapper = f"mark=$(mktemp -p {running}); ls {running} | wc -l >> {counts}; sleep 0.8; rm $mark; cat"
    with running_cluster(Firstlight(), folder / "nodes", nodes=1, threads=1, memory="1GiB") as cluster:
        create_stream(cluster, lateness="0s")
        for number in range(30):
            cluster.api.json("POST", "/v1/streams/s/records", line(number))
            wait_until(lambda sent=number + 1: stored(cluster.api) == sent, "the record is a chunk of its own")
        query = {"stream": "s", "window": "1s", "since": "start", "mapper": mapper, "reducer": "wc -l"}
        with CommandClient(cluster.firstlight, "mapreduce", reducers=1, cluster=cluster.urls, **query) as client:
            assert client.next(50, ["window"]), "no window in 50 s"
    assert max(map(int, counts.read_text().split())) == 3
