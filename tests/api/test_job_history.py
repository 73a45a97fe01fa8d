"""`system.jobs`: each ended job once, for those who may see it, and for longer than the job itself is kept."""

from collections.abc import Iterator

import psycopg
import pytest

from support import sessions
from support.api import Api, RefusedError
from support.cluster import Cluster, running_cluster
from support.events import final
from support.processes import wait_until

MARKED = (
    "SELECT job FROM system.jobs WHERE sql LIKE '%{}%' AND NOT list_contains(tables, 'system.jobs') ORDER BY submitted"
)


@pytest.fixture(scope="module", params=["1day", "4s"], ids=["from records", "from files"])
def retention(request) -> str:
    return request.param


@pytest.fixture(scope="module")
def own_cluster(firstlight, tmp_path_factory, retention) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("history"), nodes=2, threads=1, retention=retention) as it:
        final(it.api.run("CREATE TABLE parcels AS SELECT * FROM (VALUES (1), (2), (0)) AS v(kg)"))
        yield it


def analyst(cluster: Cluster, user: str) -> Api:
    token = cluster.api.json("POST", "/v1/tokens", {"user": user, "role": "analyst"})["token"]
    return Api(cluster.api.url, token)


def marked(api: Api, mark: str) -> list[str]:
    return [row["job"] for row in final(api.run(MARKED.format(mark)))["rows"]]


def settle(cluster: Cluster, retention: str, mark: str, count: int) -> list[str]:
    """Waits until so many marked jobs have their rows and, if they are kept only briefly, nothing else."""

    def is_settled() -> bool:
        jobs = marked(cluster.api, mark)
        assert len(jobs) == len(set(jobs))
        kept = {job["job"] for job in cluster.api.json("GET", "/v1/jobs")}
        return len(jobs) == count and (retention == "1day" or not kept & set(jobs))

    wait_until(is_settled, "the jobs have their rows")
    return marked(cluster.api, mark)


def test_each_ended_job_has_one_row_with_its_costs(own_cluster, retention):
    answer = final(own_cluster.api.run("SELECT sum(kg) AS kg FROM parcels -- costs"))
    failed = own_cluster.api.run("SELECT sum(('x' || kg)::INT) AS n FROM parcels -- costs")[0]["job"]
    assert settle(own_cluster, retention, "-- costs", 2) == [answer["job"], failed]
    sql = f"SELECT jobs.* FROM System.Jobs WHERE job IN ('{answer['job']}', '{failed}') ORDER BY submitted"
    good, bad = final(own_cluster.api.run(sql))["rows"]
    assert (good["user_name"], good["state"], good["tables"], good["error"]) == ("admin", "finished", ["parcels"], None)
    assert good["cpu_ms"] == pytest.approx(answer["stats"]["cpu_ms"], abs=1)
    assert good["rows_read"] >= 3
    assert bad["state"] == "failed"
    assert "x" in bad["error"]


def test_a_private_job_is_seen_only_by_its_user_and_administrators(own_cluster, retention):
    ada, bob = analyst(own_cluster, "ada"), analyst(own_cluster, "bob")
    for api in (ada, bob):
        with psycopg.connect(own_cluster.nodes[0].postgres, password=api.token, autocommit=True) as session:
            session.execute("CREATE TEMP TABLE pay AS SELECT 1 AS n")
            assert sessions.rows(session, "SELECT n AS secret FROM pay") == [(1,)]
    shared = final(ada.run("SELECT 1 AS secret"))["job"]
    of_ada, of_bob, last = settle(own_cluster, retention, "AS secret", 3)
    assert last == shared
    assert (marked(ada, "AS secret"), marked(bob, "AS secret")) == ([of_ada, shared], [of_bob, shared])

    # Nor can the rows be had from another's query of the table, or through another's view of it.
    with pytest.raises(RefusedError, match="no job"):
        bob.json("GET", f"/v1/jobs/{final(ada.run('FROM system.jobs'))['job']}")
    final(ada.run("CREATE VIEW all_jobs AS FROM system.jobs"))
    with psycopg.connect(own_cluster.nodes[1].postgres, password=bob.token, autocommit=True) as session:
        for table in ("all_jobs", "system.jobs"):
            assert sessions.rows(session, f"SELECT job FROM {table} WHERE job IN ('{of_ada}', '{of_bob}')") == [
                (of_bob,)
            ]
