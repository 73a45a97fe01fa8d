"""A job that uses a relation which only its session can read is hidden from other analysts, on every route."""

import re
from dataclasses import replace

import psycopg
import pytest

from support.api import Api, RefusedError
from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.events import final

PAYROLL = "SELECT 'boss' AS who, 123456 AS pay"
PRIVATE = {
    "table": [f"CREATE TEMPORARY TABLE payroll AS {PAYROLL}", "SELECT max(pay) FROM payroll"],
    "view": [f"CREATE TEMPORARY VIEW payroll AS {PAYROLL}", "SELECT max(pay) FROM payroll"],
    "uncommitted": ["BEGIN", "CREATE TABLE payroll AS SELECT 123456 AS pay", "SELECT max(pay) FROM payroll"],
}


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory):
    with running_cluster(firstlight, tmp_path_factory.mktemp("nodes"), nodes=2, threads=1) as cluster:
        yield cluster


def holder(cluster, user: str, role: str) -> Api:
    token = cluster.api.json("POST", "/v1/tokens", {"user": user, "role": role})["token"]
    return replace(cluster.nodes[0].api, token=token)


def jobs_of(user: str, viewer: Api, query: str = "") -> list[dict]:
    return [job for job in viewer.json("GET", f"/v1/jobs{query}") if job["user"] == user]


@pytest.mark.parametrize("case", PRIVATE)
def test_only_its_user_and_administrators_see_a_job_of_a_sessions_own_relation(cluster, case):
    user = f"finance_{case}"
    owner, other = holder(cluster, user, "analyst"), holder(cluster, "intern", "programmer")
    with psycopg.connect(cluster.nodes[1].postgres, password=owner.token, autocommit=True) as session:
        for statement in [*PRIVATE[case], "SELECT 'for anyone' FROM range(3)"]:
            session.execute(statement)
        own = jobs_of(user, owner)
        (query,) = (job["job"] for job in own if "max(pay)" in job["sql"])
        assert [job["job"] for job in jobs_of(user, cluster.api)] == [job["job"] for job in own]
        for viewer in (owner, cluster.api):
            assert list(final(list(viewer.watch(query)))["rows"][0].values()) == [123456]

        seen = [job["sql"] for job in jobs_of(user, other)]
        assert any("for anyone" in sql for sql in seen)
        assert not [sql for sql in seen if "max(pay)" in sql or "boss" in sql]
        assert jobs_of(user, other, "?matching=max(pay)") == []
        for job in (job["job"] for job in own if job["private"]):
            for method, route in [("DELETE", ""), *(("GET", it) for it in ("", "/events", "/result", "/log"))]:
                with pytest.raises(RefusedError, match="there is no job"):
                    other.text(method, f"/v1/jobs/{job}{route}")
        assert query in [job["job"] for job in own if job["private"]]
        session.execute("ROLLBACK")


@known_bug("security-listings-show-temporary-relations", match="shown to another user")
@pytest.mark.parametrize(
    "statement",
    [
        control("SELECT * FROM payroll"),
        pytest.param("SHOW CREATE VIEW payroll", id="show"),
        pytest.param("DESCRIBE payroll", id="describe"),
        pytest.param(f"CREATE TEMPORARY TABLE IF NOT EXISTS payroll AS {PAYROLL}", id="kept"),
    ],
)
def test_no_statement_shows_a_temporary_view_to_another_user(cluster, request, statement):
    user = f"finance_{request.node.callspec.id}"
    owner, other = holder(cluster, user, "analyst"), holder(cluster, "intern", "analyst")
    with psycopg.connect(cluster.nodes[1].postgres, password=owner.token, autocommit=True) as session:
        session.execute(f"CREATE TEMPORARY VIEW payroll AS {PAYROLL}")
        session.execute(statement)
    seen = [(job["sql"], final(list(other.watch(job["job"])))["rows"]) for job in jobs_of(user, other)]
    assert not re.search(r"\bpay\b", str(seen)), f"shown to another user: {seen}"
