"""A job's output appears whole or not at all, and only where the cluster allows."""

import fcntl
import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from support import endless
from support.api import RefusedError
from support.cluster import Cluster, running_cluster
from support.events import final
from support.processes import kill, trap, wait_until

QUERY = "SELECT n % 7 AS k, count(*) AS n, min(word) AS word, sum(n / 4) AS total FROM t GROUP BY k ORDER BY k"


@pytest.fixture(scope="module")
def workdir(tmp_path_factory) -> Path:
    workdir = tmp_path_factory.mktemp("output").resolve()
    (workdir / "t.csv").write_text("n,word\n" + "".join(f'{n},"a, ""{n}"""\n' for n in range(1000)))
    return workdir


@pytest.fixture(scope="module")
def writer(firstlight, workdir) -> Iterator[Cluster]:
    with running_cluster(firstlight, workdir, nodes=2, threads=2, allow_output=workdir / "allowed") as cluster:
        cluster.add_table("t", workdir / "t.csv")
        yield cluster


@pytest.mark.parametrize("format", ["parquet", "csv", "jsonl"])
def test_an_output_can_become_a_table(writer, workdir, format):
    target = workdir / "allowed" / format / "out"
    answer = final(writer.sql(QUERY, output=target, output_format=format))
    assert (answer["rows"], answer["row_count"], answer["output"]) == ([], 7, str(target))
    assert os.listdir(target.parent) == ["out"]
    assert {part.suffix or part.name for part in target.iterdir()} == {"_SUCCESS", f".{format}"}

    writer.add_table("written", target)
    assert final(writer.sql("SELECT * FROM written ORDER BY k"))["rows"] == final(writer.sql(QUERY))["rows"]
    assert "already exists" in writer.fail("sql", QUERY, output=target)


def test_nothing_is_written_outside_the_allowed_places(writer, workdir):
    (workdir / "allowed" / "up").symlink_to(workdir)
    for target in ("out", "allowed/../out", "allowed/up/out", "allowed-too/out"):
        assert "cannot write to" in writer.fail("sql", QUERY, output=workdir / target)
    assert not list(workdir.glob("*out*"))


def test_nothing_is_written_inside_a_finished_output(writer, workdir):
    target = workdir / "allowed" / "finished" / "out"
    final(writer.sql(QUERY, output=target))
    before = sorted(target.rglob("*"))
    for inside in ("more", "day=2/more"):
        assert "finished output" in writer.fail("sql", QUERY, output=target / inside)
    assert "already exists" in writer.fail("sql", QUERY, output=target.parent)
    assert sorted(target.rglob("*")) == before


def test_nothing_is_written_inside_or_around_a_running_jobs_output(writer, workdir, endless_tables):
    writer.add_tables(endless_tables)
    target = workdir / "allowed" / "running" / "out"
    job = writer.api.submit(endless.SQL, output=str(target))
    (hidden,) = target.parent.iterdir()
    for inside in (target / "more", hidden / "1"):
        assert f"job {job} is writing" in writer.fail("sql", QUERY, output=inside)
    assert "already exists" in writer.fail("sql", QUERY, output=target.parent)
    final(writer.sql(QUERY, output=target.with_name("outer")))

    writer.api.cancel(job)
    final(writer.sql(QUERY, output=target / "more"))


@pytest.mark.measured
def test_of_submits_that_race_for_one_output_exactly_one_is_admitted(writer, workdir, endless_tables):
    writer.add_tables(endless_tables)

    def submit(node: int, target: Path) -> str | None:
        with suppress(RefusedError):
            return writer.nodes[node].api.submit(endless.SQL, output=str(target))

    for attempt in range(10):
        with ThreadPoolExecutor() as pool:
            jobs = list(filter(None, pool.map(submit, [0, 1, 0], [workdir / "allowed" / f"race-{attempt}"] * 3)))
        for job in jobs:
            writer.api.cancel(job)
        assert len(jobs) == 1


def test_a_job_that_fails_leaves_nothing(writer, workdir):
    target = workdir / "allowed" / "failed" / "out"
    writer.fail("sql", "SELECT n % 7, min(CAST(word AS INT)) FROM t GROUP BY 1", output=target)
    assert not list(target.parent.glob("*"))


def test_a_job_stays_finished_if_its_output_is_moved_and_its_node_dies_at_once(firstlight, workdir, tmp_path):
    """A successor that finds no output must not take a job for failed once its client has been told `final`."""
    place = tmp_path.resolve() / "allowed"
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2, allow_output=place) as cluster:
        cluster.add_table("t", workdir / "t.csv")
        for attempt in range(2):
            job = cluster.api.submit(QUERY, output=str(place / "out"))
            final(list(cluster.api.watch(job)))
            kill(cluster.nodes[0].pid)
            (place / "out").rename(place / f"moved-{attempt}")
            cluster.up()
            assert final(list(cluster.api.watch(job)))["row_count"] == 7
        assert cluster.run("jobs").count(" finished ") == 2


def test_a_node_that_dies_in_a_submit_leaves_nothing_once_the_retry_has_won(firstlight, workdir, tmp_path):
    place = tmp_path.resolve() / "allowed"
    place.mkdir()
    with running_cluster(firstlight, tmp_path, nodes=2, threads=2, allow_output=place) as cluster:
        cluster.add_table("t", workdir / "t.csv")
        (doomed, survivor), submit = cluster.nodes, {"idempotency_key": "once", "output": str(place / "out")}
        with trap(place, fcntl.DN_CREATE, doomed.pid, signal.SIGKILL), pytest.raises(ConnectionError):
            doomed.api.submit(QUERY, **submit)
        (left,) = os.listdir(place)
        assert left.startswith(".")
        assert final(list(survivor.api.watch(survivor.api.submit(QUERY, **submit))))["row_count"] == 7
        wait_until(lambda: os.listdir(place) == ["out"], "the dead submit's hidden folder is gone")


def test_a_query_with_no_cluster_writes_wherever_its_user_may(firstlight, workdir, tmp_path):
    firstlight.run("sql", QUERY, table=f"t={workdir / 't.csv'}", output=tmp_path / "out")
    assert (tmp_path / "out" / "_SUCCESS").exists()
