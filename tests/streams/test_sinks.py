"""Sinks that post to a webhook. `external/test_topic_sinks.py` has those that write to Kafka."""

import json
import threading
from dataclasses import replace

import pytest

import firstlight
from support import scans
from support.api import RefusedError
from support.live_stream import SECONDS, record, send, stream
from support.processes import kill, wait_until
from support.webhook import running_webhook

FIRST_S = 1_000_000_000
COUNT = f"SELECT count(*) AS n FROM {SECONDS}"


@pytest.fixture
def webhook():
    with running_webhook() as webhook:
        yield webhook


@pytest.fixture(scope="module")
def loaded(tmp_path_factory):
    """The query `counts` has published four windows, with 1, 2, 1 and 3 records."""
    with stream(tmp_path_factory.mktemp("sinks"), "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        send(cluster, *(record(FIRST_S + second) for second in (0, 1, 1, 2, 3, 3, 3)))
        cluster.api.submit(COUNT, name="counts", since="start")
        assert len(scans.windows(cluster.api, "counts", 4, 60)[0]) == 4
        yield cluster


def status(api, name: str) -> dict:
    return api.json("GET", f"/v1/sinks/{name}")


def error_of(api, name: str) -> str:
    return wait_until(lambda: status(api, name).get("error"), f"{name} has failed")


def as_user(cluster, user: str, role: str = "analyst"):
    return replace(cluster.api, token=cluster.api.json("POST", "/v1/tokens", {"user": user, "role": role})["token"])


def refusal(api, name: str, url: str, **more) -> int:
    with pytest.raises(RefusedError) as refused:
        api.json("PUT", f"/v1/sinks/{name}", {"query": "counts", "to": {"webhook": url}} | more)
    return refused.value.status


def test_a_sink_that_is_down_delays_only_itself(loaded, webhook):
    webhook.answer = lambda path: 503 if path == "/down" else 200
    loaded.run("sink", "allow", webhook=f"{webhook.url}/")
    for name in ("down", "up"):
        loaded.run("sink", "create", name, query="counts", webhook=f"{webhook.url}/{name}")
    published, _ = scans.windows(loaded.api, "counts", 4)
    wait_until(lambda: webhook.taken("/up") == published, "the sink that is up has sent every window")
    assert "503" in error_of(loaded.api, "down")
    assert loaded.api.metrics()['firstlight_sink_failing{sink="down"}'] == 1
    assert {post.key for post in webhook.posts if post.path == "/down"} == {f"{published[0]['job']}-1"}

    webhook.answer = lambda _path: 200
    wait_until(lambda: status(loaded.api, "down")["delivered"] == 4, "the other has caught up")
    assert (webhook.taken("/down"), status(loaded.api, "down").get("error")) == (published, None)
    assert f"{webhook.url}/down" in loaded.run("sink", "list")
    loaded.run("sink", "drop", "down")
    assert "no sink named down" in loaded.fail("sink", "drop", "down")


def test_python_sends_only_the_windows_in_which_an_alert_fires(loaded, webhook):
    with firstlight.connect(loaded.folder) as db:
        job = loaded.api.submit(f"{COUNT} HAVING count(*) > 1", since="start")
        db.allow_destination(webhook=f"{webhook.url}/pager?key=1")
        for _ in range(2):
            db.create_sink("pager", job, webhook=f"{webhook.url}/pager?key=1", only_with_rows=True)
        wait_until(lambda: db.sinks()["pager"].delivered == 4, "the sink has passed every window")
        assert [(it["seq"], it["rows"]) for it in webhook.taken("/pager?key=1")] == [(2, [{"n": 2}]), (4, [{"n": 3}])]
        db.drop_sink("pager")
        assert "pager" not in db.sinks()


def test_python_and_a_sink_get_the_rows_of_emit_final(loaded, webhook):
    crowded = "count(*) OVER (PARTITION BY id ORDER BY ts RANGE INTERVAL '1 second' PRECEDING)"
    with firstlight.connect(loaded.folder) as db:
        query = db.sql(f"SELECT {crowded} AS n FROM s QUALIFY n IN (1, 4) EMIT FINAL", since="start")
        db.allow_destination(webhook=f"{webhook.url}/final")
        db.create_sink("final", query.job, webhook=f"{webhook.url}/final")
        assert next(query.windows()).rows == [{"n": 1}]
        wait_until(lambda: db.sinks()["final"].delivered == 2, "the sink has sent both steps")
        assert [it["rows"] for it in webhook.taken("/final")] == [[{"n": 1}], [{"n": 4}] * 3]
        db.drop_sink("final")


def test_only_an_allowed_url_is_ever_asked(loaded, webhook):
    ana, allowed = as_user(loaded, "ana"), f"{webhook.url}/team/"
    assert refusal(ana, "a", f"{allowed}a") == 403
    with pytest.raises(RefusedError, match="administrator"):
        ana.json("POST", "/v1/destinations", {"webhook": allowed})
    loaded.run("sink", "allow", webhook=allowed)
    for path in ("/teams", "/team/../other", "/team/%2e%2e/other", "/team/..%2fother", "/team/a?then=other"):
        assert refusal(ana, "a", webhook.url + path) == 403
    assert refusal(ana, "a", allowed.replace("//", "//user@")) == 400
    assert refusal(ana, "a", f"{allowed}a", after=5) == 400

    webhook.answer = lambda _path: 307
    ana.json("PUT", "/v1/sinks/moved", {"query": "counts", "to": {"webhook": f"{allowed}secret"}, "after": 3})
    assert "follows no redirect" in error_of(ana, "moved")
    loaded.run("sink", "disallow", webhook=allowed)
    wait_until(lambda: "no longer allowed" in error_of(ana, "moved"), "the sink has noticed")
    assert {(post.path, json.loads(post.body)["seq"]) for post in webhook.posts} == {("/team/secret", 4)}

    ben = as_user(loaded, "ben")
    assert "secret" not in json.dumps(ben.json("GET", "/v1/sinks")) + (
        loaded.folder / "logs/node0.log"
    ).read_text().replace("secrets", "")
    with pytest.raises(RefusedError, match="dropping another user"):
        ben.text("DELETE", "/v1/sinks/moved")
    loaded.run("sink", "allow", webhook=allowed)
    assert refusal(ben, "moved", f"{allowed}secret") == 409
    ana.text("DELETE", "/v1/sinks/moved")


def test_a_cluster_without_kafka_refuses_a_topic(loaded):
    loaded.run("sink", "allow", topic="out")
    assert "has no Kafka" in loaded.fail("sink", "create", "out", query="counts", topic="out")


def test_a_window_whose_reply_was_lost_with_its_node_comes_again_with_the_same_key(tmp_path, webhook):
    with stream(tmp_path, "1s", partitions=1, idle="1s") as cluster:
        send(cluster, *(record(FIRST_S + second) for second in range(6)))
        cluster.api.submit(COUNT, name="counts", since="start")
        arrived, killed = threading.Event(), threading.Event()

        def hold_the_third(_path: str) -> int:
            if len(webhook.posts) == 2 and not arrived.is_set():
                arrived.set()
                killed.wait(60)
            return 200

        webhook.answer = hold_the_third
        cluster.run("sink", "allow", webhook=f"{webhook.url}/")
        cluster.run("sink", "create", "out", query="counts", webhook=f"{webhook.url}/out")
        assert arrived.wait(60)
        sender = status(cluster.api, "out")["node"]
        victim, survivor = sorted(cluster.nodes, key=lambda node: node.id != sender)
        kill(victim.pid)
        killed.set()
        wait_until(lambda: len(webhook.taken("/out")) == 6, "the other node has sent the rest")
        assert webhook.taken("/out") == scans.windows(survivor.api, "counts", 6)[0]
        third = [(post.key, post.body) for post in webhook.posts if json.loads(post.body)["seq"] == 3]
        assert len(third) >= 2
        assert len(set(third)) == 1


def test_a_sink_catches_up_through_cancelled_jobs_of_its_name_but_not_another_users(tmp_path, webhook):
    with stream(tmp_path, "1s", {"nodes": 1, "retention": "1s"}, partitions=1, idle="1s") as cluster:
        send(cluster, record(FIRST_S), record(FIRST_S + 1))
        webhook.answer = lambda _path: 500
        cluster.run("sink", "allow", webhook=f"{webhook.url}/")

        def run(api, name: str, number: int) -> str:
            job = api.submit(f"SELECT count(*) * {number} AS n FROM {SECONDS}", name=name, since="start")
            assert len(scans.windows(api, job, 2, 60)[0]) == 2
            if number == 1:
                cluster.run("sink", "create", "out", query=name, webhook=f"{webhook.url}/out")
            api.cancel(job)
            return job

        def listed() -> set[str]:
            return {job["job"] for job in cluster.api.json("GET", "/v1/jobs")}

        awaited = {run(cluster.api, "counts", number) for number in (1, 2, 3)}
        run(as_user(cluster, "ben"), "counts", 4)
        control = run(cluster.api, "control", 5)
        wait_until(lambda: control not in listed(), "a later job that no sink awaits has been collected")

        webhook.answer = lambda _path: 200
        wait_until(lambda: "another user's job" in error_of(cluster.api, "out"), "the sink has come to the last job")
        assert [(it["seq"], it["rows"][0]["n"]) for it in webhook.taken("/out")] == list(
            enumerate([1, 1, 2, 2, 3, 3], 1)
        )
        wait_until(lambda: not awaited & listed(), "the jobs that were sent have been collected")


def test_some_node_reports_a_failing_sink_while_the_next_in_turn_waits_for_a_reply(tmp_path, webhook):
    with stream(tmp_path, "1s", {"nodes": 2}, partitions=1, idle="1s") as cluster:
        send(cluster, record(FIRST_S))
        cluster.api.submit(COUNT, name="counts", since="start")
        senders, is_passed_on, is_up = set(), threading.Event(), threading.Event()

        def fail_the_first_and_hold_the_next(_path: str) -> int:
            senders.add(status(cluster.api, "out")["node"])
            if len(senders) == 1:
                return 503
            is_passed_on.set()
            is_up.wait(60)
            return 200

        def is_reported() -> bool:
            return any(node.api.metrics().get('firstlight_sink_failing{sink="out"}') for node in cluster.nodes)

        webhook.answer = fail_the_first_and_hold_the_next
        cluster.run("sink", "allow", webhook=f"{webhook.url}/")
        cluster.run("sink", "create", "out", query="counts", webhook=f"{webhook.url}/")
        wait_until(is_passed_on.is_set, "the sink has been passed on")
        assert not scans.within(12, lambda: not is_reported()), "no node says that the sink is failing"
        is_up.set()
        wait_until(lambda: not is_reported(), "both nodes know that the sink is well")
