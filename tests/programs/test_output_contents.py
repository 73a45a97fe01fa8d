"""An output holds the values of the answer, and its job is finished only if all of it is in place."""

import os
import re
import signal
import subprocess
import time

import pytest

from support.cluster import Cluster, running_cluster
from support.etcd import running_etcd
from support.files import FIRSTLIGHT, SMALL, assert_right, folder_of, last_event
from support.flaky_proxy import running_flaky_proxy
from support.processes import freeze, wait_until
from support.s3 import running_s3, variables


@pytest.mark.parametrize(
    ("output_format", "value"),
    [
        pytest.param("jsonl", "k / 0", id="jsonl_infinity"),
        pytest.param("jsonl", "'NaN'::DOUBLE", id="jsonl_nan"),
        pytest.param("csv", "''", id="csv_empty_string"),
        pytest.param("csv", "k / 0", id="control"),
    ],
)
def test_an_output_does_not_turn_a_value_into_null(tmp_path, output_format, value):
    """A row with the value and a row with NULL must not be written as the same bytes."""
    table = folder_of(tmp_path / "t", {"a.csv": "k\n1\n2\n"})
    sql = f"SELECT 0 AS z, CASE WHEN k = 1 THEN {value} END AS v FROM t"
    if last_event("sql", sql, table=f"t={table}", output=tmp_path / "out", output_format=output_format):
        lines = [line for part in (tmp_path / "out").glob("part-*") for line in part.read_text().splitlines()]
        assert lines[-1] != lines[-2]


@pytest.mark.parametrize("output_format", ["csv", "jsonl"])
def test_an_output_is_read_back_with_the_same_values(tmp_path, output_format):
    rows = [(1, "", "Infinity"), (2, None, None), (3, 'a "b",\nc', 0.1)]
    table = folder_of(tmp_path / "t", {"a.csv": 'k,s,x\n1,"",inf\n2,,\n3,"a ""b"",\nc",0.1\n'})
    FIRSTLIGHT.run("sql", "SELECT * FROM t", table=f"t={table}", output=tmp_path / "out", output_format=output_format)
    assert_right(tmp_path / "out", "SELECT * FROM t ORDER BY k", rows)


def test_of_two_jobs_that_commit_to_one_output_only_one_is_finished(tmp_path):
    """Two jobs reach their commits together, while etcd pauses for a moment. The one whose rows are not in the target
    must not be recorded as finished."""
    lines, out = folder_of(tmp_path / "in", {"a.txt": "x\n"}), tmp_path / "out"
    with running_etcd(tmp_path / "etcd") as etcd:
        cluster = Cluster(
            FIRSTLIGHT, tmp_path / "c", nodes=1, threads=2, memory="512MiB", etcd=etcd.endpoints, allow_output=out
        )
        pids, jobs = [member.process.pid for member in etcd.members], []
        cluster.up()
        try:
            for name in "ab":
                reducer = f"touch {tmp_path}/{name}; until [ -e {tmp_path}/go ]; do sleep 0.01; done; echo {name}"
                options = {"mapper": "cat", "reducer": reducer, "blocking": True, "output": out / "x"}
                jobs.append(cluster.firstlight.start("mapreduce", input=lines, cluster=cluster.urls, **options))
                # A second job for the same target may also be refused at once.
                wait_until(lambda: (tmp_path / name).exists() or jobs[-1].poll(), "its reducer runs")  # noqa: B023
            freeze(*pids)
            (tmp_path / "go").touch()
            time.sleep(1)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            for job in jobs:
                job.communicate(timeout=40)
            assert sorted(job.returncode for job in jobs) == [0, 1]
            assert cluster.run("jobs").count(" finished ") == 1
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            for job in jobs:
                job.kill()
            cluster.down()


@pytest.mark.parametrize("fate", ["forbidden", pytest.param("fail", id="control")])
def test_an_s3_output_is_whole_or_absent_after_a_short_refusal(tmp_path, fate):
    """For three seconds the store answers 403 to the copy of one part, as it does while a key is rotated. Afterwards
    the target must be completed or removed, and not stay for good with three parts of four."""
    lines = folder_of(tmp_path / "in", {"a.txt": "a\nb\nc\nd\ne\nf\n"})
    with running_s3(tmp_path / "s3") as s3, running_flaky_proxy(s3.port) as proxy:
        command = FIRSTLIGHT.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(command, tmp_path, nodes=2, allow_output=f"{s3.url}/out", **SMALL) as cluster:
            proxy.strikes, proxy.chances = re.compile(rb"PUT /data/out/x/part-00002"), {fate: 1}
            options = {"mapper": "cat", "reducer": "cat", "reducers": 4, "output": f"{s3.url}/out/x"}
            job = cluster.firstlight.start("mapreduce", input=lines, cluster=cluster.urls, **options)
            try:
                wait_until(lambda: proxy.outcomes[fate], "the copy is refused")
                time.sleep(3)
                listed = cluster.run("jobs")
                proxy.chances = {}
                job.communicate(timeout=40)
            finally:
                job.kill()
            deadline = time.monotonic() + 25
            while (names := s3.list("out/x")) and "_SUCCESS" not in names and time.monotonic() < deadline:
                time.sleep(0.5)
            assert not names or ("_SUCCESS" in names and sum(name.startswith("part-") for name in names) == 4), names
            assert " finished " not in listed


def test_a_command_with_no_cluster_leaves_no_hidden_folder_when_it_is_terminated(tmp_path):
    lines, place = folder_of(tmp_path / "in", {"a.txt": "x\n"}), tmp_path / "place"
    mapper = f"touch {tmp_path}/mapping; sleep 999"
    job = FIRSTLIGHT.start("mapreduce", input=lines, mapper=mapper, reducer="cat", output=place / "out")
    try:
        wait_until((tmp_path / "mapping").exists, "it maps")
        assert os.listdir(place)
    finally:
        job.terminate()
        job.communicate()
    assert os.listdir(place) == []


@pytest.mark.parametrize("is_ignored", [False, True], ids=["heeded", "under_nohup"])
def test_a_hang_up_is_cleaned_up_after_although_the_output_is_no_terminal(tmp_path, is_ignored):
    lines, place = folder_of(tmp_path / "in", {"a.txt": "x\n"}), tmp_path / "place"
    mapper = f"touch {tmp_path}/mapping; until [ -e {tmp_path}/go ]; do sleep 0.01; done"
    command = FIRSTLIGHT.command("mapreduce", input=lines, mapper=mapper, reducer="cat", output=place / "out")
    launcher = ["env", f"--{'ignore' if is_ignored else 'default'}-signal=HUP"]
    with subprocess.Popen(launcher + command, env=FIRSTLIGHT.environment(), stdout=subprocess.DEVNULL) as job:
        try:
            wait_until((tmp_path / "mapping").exists, "it maps")
            job.send_signal(signal.SIGHUP)
            if is_ignored:
                (tmp_path / "go").touch()
            job.wait(60)
        finally:
            job.kill()
    assert os.listdir(place) == (["out"] if is_ignored else [])


def test_an_output_goes_into_a_tables_folder_only_if_that_folder_is_itself_allowed(tmp_path):
    data, files = tmp_path / "data", {"a.csv": "id\n1\n"}
    (tmp_path / "link").symlink_to(folder_of(data / "scans", files))
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=1, allow_output=data, **SMALL) as cluster:
        cluster.add_table("scans", tmp_path / "link")
        assert "part of the table scans" in cluster.fail("sql", "SELECT * FROM scans", output=data / "scans/day=2/more")
        assert [it.name for it in (data / "scans").iterdir()] == ["a.csv"]
        cluster.add_table("everything", data)
        cluster.run("sql", "SELECT * FROM scans", output=data / "scans2")
