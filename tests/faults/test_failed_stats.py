"""A `stat` that fails for a while in a shared folder may delay an answer, but must not change or end it.

A case whose id is `control` takes the same steps without the trigger.
"""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.events import parse_events
from support.live_stream import SCHEMA, eventually, restart_every_node, send_live, windows
from support.processes import kill

OUTAGE_S = 15
FAILS_OR_NOT = pytest.mark.parametrize("fails", [True, False], ids=["stat fails", "control"])


@pytest.fixture
def node(tmp_path) -> Iterator[Cluster]:
    """A cluster of one node, whose stats can be failed and whose renames can be held."""
    sources = [Path(__file__).with_name(name) for name in ("failing_stat.c", "held_renames.c")]
    subprocess.run(["cc", "-shared", "-fPIC", *sources, "-o", library := tmp_path / "faults.so"], check=True)
    (outputs := tmp_path / "outputs").mkdir()
    (holds := tmp_path / "holds").mkdir()
    firstlight = Firstlight().with_variables(
        LD_PRELOAD=str(library), FAILING=str(tmp_path / "failing"), HOLDS=str(holds)
    )
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, memory="512MiB", allow_output=outputs) as cluster:
        yield cluster


@contextmanager
def failing_stats(cluster: Cluster, text: str | None) -> Iterator[None]:
    """Fails each `stat` of a file whose path has this text in it."""
    (switch := Path(cluster.firstlight.variables["FAILING"])).write_text(text or "")
    try:
        yield
    finally:
        switch.unlink()


def run_in_outage(cluster: Cluster, text: str | None, *words, **options) -> tuple[str, str]:
    """The JSON lines and the errors of a command that starts while such stats fail, and may wait until they work."""
    with failing_stats(cluster, text):
        client = cluster.firstlight.start(*words, format="jsonl", cluster=cluster.urls, **options)
        eventually(lambda: client.poll() is not None, OUTAGE_S)
    return client.communicate(timeout=60)


def await_new_window(cluster: Cluster, job: str) -> None:
    before = len(windows(cluster, job))
    send_live(cluster, 2)
    assert eventually(lambda: len(windows(cluster, job)) > before, 60)


def kill_before_publishing(cluster: Cluster, job: str) -> int:
    """Kills the node once it has saved a window that it has not published. Gives the first such window's number."""
    holds, saved = Path(cluster.firstlight.variables["HOLDS"]), cluster.store_folder / "windows" / job / "events"
    (holds / "events").touch()
    send_live(cluster, 1)
    assert eventually((holds / "events.waiting").exists, 60)
    (job_state := holds / f"job_states%2F{job}").touch()
    seq = len(windows(cluster, job)) + 1
    (holds / "events").unlink()
    assert eventually(lambda: any(saved.glob(f"{seq:012}-?-{'?' * 16}")))
    kill(cluster.nodes[0].pid)
    job_state.unlink()
    return seq


@FAILS_OR_NOT
def test_a_query_outlives_failed_stats(node, tmp_path, fails):
    (tmp_path / "t.csv").write_text("id\n1\n")
    node.add_table("t", tmp_path / "t.csv")
    restart_every_node(node)
    lines, errors = run_in_outage(node, "/indexes/" if fails else None, "sql", "SELECT count(*) AS n FROM t")
    assert '"rows":[{"n":1}]' in lines, errors


@FAILS_OR_NOT
def test_a_window_is_the_same_for_a_reader_whose_stats_fail(node, fails):
    """A coordinator dies with a window saved and not published. The reducer gives other bytes each time, so a
    reader that gets the dead coordinator's copy shows."""
    node.run("stream", "create", "s", schema=SCHEMA, time="ts", lateness="1s")
    steps = [{"mapper": "cut -c1", "reducer": "cat >/dev/null; date +%N"}]
    program = {"input": {"windows": {"stream": "s", "size": "1s"}}, "code": {"commands": {"steps": steps}}}
    job = node.api.json("POST", "/v1/jobs", {"program": program})["job"]
    await_new_window(node, job)
    twice = kill_before_publishing(node, job)
    for _ in range(2):
        restart_every_node(node)
        await_new_window(node, job)
    node.api.cancel(job)
    published = windows(node, job)
    lines, errors = run_in_outage(node, f"/epoch_starts/{twice}-" if fails else None, "watch", job, after=0)
    read = [it for it in parse_events(lines) if it["type"] == "window"]
    assert read[twice - 1 : twice] == [published[twice - 1]], errors
    assert read == published, errors


@FAILS_OR_NOT
def test_an_output_outlives_failed_stats(node, tmp_path, fails):
    target = tmp_path / "outputs" / "monday"
    _, errors = run_in_outage(node, str(target) if fails else None, "sql", "SELECT 1 AS n", output=target)
    assert (target / "_SUCCESS").exists(), errors


@pytest.mark.parametrize(
    "fails",
    [pytest.param(True), False],
    ids=["stat fails", "control"],
)
def test_no_output_is_put_inside_a_finished_one_while_stats_fail(node, tmp_path, fails):
    finished = tmp_path / "outputs" / "monday"
    node.run("sql", "SELECT 1 AS n", output=finished)
    run_in_outage(node, f"{finished}/_SUCCESS" if fails else None, "sql", "SELECT 2 AS n", output=finished / "late")
    assert not (finished / "late").exists()


@pytest.mark.parametrize(
    "fails",
    [pytest.param(True), False],
    ids=["stat fails", "control"],
)
def test_an_output_outlives_failed_stats_of_the_allowed_folder(node, tmp_path, fails):
    target = tmp_path / "outputs" / "monday"
    _, errors = run_in_outage(node, f"+{target.parent}" if fails else None, "sql", "SELECT 1 AS n", output=target)
    assert (target / "_SUCCESS").exists(), errors


@pytest.mark.parametrize(
    "fails",
    [pytest.param(True), False],
    ids=["stat fails", "control"],
)
def test_a_job_whose_output_is_in_place_is_finished_though_stats_fail(node, tmp_path, fails):
    """Its coordinator dies between the rename and the record of the job's end."""
    target, hold = tmp_path / "outputs" / "monday", tmp_path / "holds" / "ended%2F"
    hold.touch()
    job = node.api.submit("SELECT 1 AS n", output=str(target))
    assert eventually(lambda: target.exists() and hold.with_suffix(".waiting").exists(), 60)
    kill(node.nodes[0].pid)
    hold.unlink()
    with failing_stats(node, f"{target}/_SUCCESS" if fails else None):
        node.up()
        eventually((node.folder / "shared/metadata/keys/ended%2F" / f"ended%2F{job}").exists, 2 * OUTAGE_S)
    assert eventually(lambda: [it["state"] for it in node.api.json("GET", "/v1/jobs")] == ["finished"], OUTAGE_S)


@pytest.mark.parametrize(
    "is_away",
    [pytest.param(True), False],
    ids=["link is away", "control"],
)
def test_a_query_outlives_the_absence_of_a_link_to_the_store(tmp_path, is_away):
    (store := tmp_path / "store").mkdir()
    (link := tmp_path / "link").symlink_to(store)
    (tmp_path / "t.csv").write_text("id\n1\n")
    with running_cluster(Firstlight(), tmp_path, shared_store=link, nodes=1, threads=2, memory="512MiB") as cluster:
        cluster.add_table("t", tmp_path / "t.csv")
        restart_every_node(cluster)
        if is_away:
            link.unlink()
        client = cluster.firstlight.start("sql", "SELECT count(*) AS n FROM t", format="jsonl", cluster=cluster.urls)
        eventually(lambda: client.poll() is not None, OUTAGE_S)
        if is_away:
            link.symlink_to(store)
        lines, errors = client.communicate(timeout=60)
        assert '"rows":[{"n":1}]' in lines, errors


def test_a_query_of_a_stream_outlives_the_absence_of_a_link_to_the_store(tmp_path):
    (store := tmp_path / "store").mkdir()
    (link := tmp_path / "link").symlink_to(store)
    with running_cluster(Firstlight(), tmp_path, shared_store=link, nodes=1, threads=2, memory="512MiB") as cluster:
        cluster.run("stream", "create", "s", schema=SCHEMA, time="ts", lateness="1s")
        sent, sql = send_live(cluster, 1, id=1), "SELECT sum(id) AS n FROM s"
        assert eventually(lambda: f'"rows":[{{"n":{sent}}}]' in cluster.run("sql", sql, format="jsonl"), 60)
        link.unlink()
        client = cluster.firstlight.start("sql", "SELECT max(code || id) FROM s", cluster=cluster.urls)
        eventually(lambda: client.poll() is not None, OUTAGE_S)
        link.symlink_to(store)
        _, errors = client.communicate(timeout=60)
        assert client.returncode == 0, errors
