"""A job that ends before its exact answer passes for a success only if that is what its client asked for."""

import json
import threading
from contextlib import suppress

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firstlight
from support import endless
from support.binary import Firstlight
from support.clients import SMALL, add_endless_table, started
from support.cluster import running_cluster
from support.pause_points import paced
from support.processes import wait_until


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def db(cluster):
    return firstlight.connect(cluster.folder)


@pytest.mark.parametrize("case", ["csv", "output"])
def test_the_command_fails_if_someone_else_cancels_its_job(tmp_path, case):
    """`firstlight ... > report.csv && publish` must not go on with an estimate, or with no output folder. The Python
    client raises an error here."""
    lines = tmp_path / "in"
    lines.mkdir()
    for n in range(200):
        (lines / f"{n}.txt").write_text("a\n" * 10)
    with running_cluster(Firstlight(), tmp_path, nodes=1, allow_output=tmp_path / "out", **SMALL) as cluster:
        options = {"format": "csv"} if case == "csv" else {"output": tmp_path / "out" / "counts"}
        mapper = f"echo >> {tmp_path}/mapped; sleep 0.2; cat"
        job = cluster.firstlight.start(
            "mapreduce", input=lines, mapper=mapper, reducer="wc -l", cluster=cluster.urls, **options
        )
        try:
            wait_until(lambda: (tmp_path / "mapped").exists() and (tmp_path / "mapped").stat().st_size > 5, "it maps")
            cluster.run("cancel", next(it.split()[0] for it in cluster.run("jobs").splitlines() if "running" in it))
            printed, _ = job.communicate(timeout=40)
        finally:
            job.kill()
        assert job.returncode != 0, printed


@pytest.mark.parametrize("client", ["python", "command"])
def test_an_error_bound_is_not_taken_as_met_when_someone_else_cancels(cluster, db, tmp_path, client):
    """With until_error, an answer that is returned with no error is within the bound, even if the job was cancelled."""
    add_endless_table(cluster, tmp_path)
    if client == "command":
        with started(cluster, "sql", endless.SQL, "--until-error", "0.01%", "--format", "jsonl") as command:
            estimate = endless.next_estimate(map(json.loads, command.stdout))
            cluster.api.cancel(estimate["job"])
            printed, _ = command.communicate(timeout=60)
        assert json.loads(printed.splitlines()[-1])["type"] == "stopped"
        assert command.returncode != 0
        return
    query = db.sql(endless.SQL, until_error="0.01%")
    endless.next_estimate(cluster.api.watch(query.job))
    cluster.api.cancel(query.job)
    with pytest.raises(firstlight.FirstlightError):
        print(query.wait())


def cancel_at_its_first_estimate(cluster) -> None:
    (running,) = wait_until(lambda: cluster.api.json("GET", "/v1/jobs"), "the job has started")
    endless.next_estimate(cluster.api.watch(running["job"]))
    cluster.api.cancel(running["job"])


def test_a_script_of_the_shell_fails_if_someone_else_cancels_a_statement(cluster, tmp_path):
    add_endless_table(cluster, tmp_path)
    with started(cluster, "shell") as shell:
        shell.stdin.write(f"{endless.SQL};\nSELECT 'went on';\n".encode())
        cancel_at_its_first_estimate(cluster)
        printed, said = shell.communicate()
    assert (shell.returncode, b"went on" in printed, b"cancelled" in said) == (1, False, True)


def test_postgres_does_not_take_a_cancel_for_its_error_bound(cluster, tmp_path):
    add_endless_table(cluster, tmp_path)
    with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token) as connection:
        connection.execute("SET firstlight.until_error = '0.01%'")
        threading.Thread(target=cancel_at_its_first_estimate, args=[cluster]).start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(endless.SQL)


def test_a_stopped_event_says_why_and_no_other_event_does(cluster, tmp_path):
    add_endless_table(cluster, tmp_path)
    job = cluster.api.submit(endless.SQL, until_error="0.01%")
    cancel_at_its_first_estimate(cluster)
    assert list(cluster.api.watch(job))[-1]["reason"] == "cancelled"
    *earlier, last = cluster.api.run(
        endless.SQL.replace("SELECT lane,", "SELECT").split("GROUP BY")[0], until_error="20%", every="20ms"
    )
    assert (last["type"], last["reason"]) == ("stopped", "until_error")
    assert not any("reason" in event for event in earlier)


def test_the_frame_of_an_estimate_says_that_it_lacks_rows(cluster, db, tmp_path):
    add_endless_table(cluster, tmp_path)
    slow = "levenshtein(repeat(CAST(id AS VARCHAR), 30), repeat(lane, 30)) >= 0"
    for answer in db.sql(f"SELECT id, count(*) FROM endless WHERE {slow} GROUP BY id"):
        if answer.row_count > 10_000:
            break
    with pytest.warns(UserWarning, match="only the first 10,000"):
        assert answer.to_pandas().attrs["row_count"] == answer.row_count


def test_a_frame_of_an_early_stop_has_every_group_or_says_that_it_does_not(cluster, db, tmp_path):
    """An answer that until_error ends on must not become a frame that silently lacks half of its groups."""
    ids = range(3_000_000)
    table = pa.table({"id": ids, "g": [0 if id % 2 else id // 2 % 20_000 for id in ids]})
    pq.write_table(table, tmp_path / "t.parquet", row_group_size=2_000)
    cluster.add_table("t", tmp_path / "t.parquet")
    sql = f"SELECT g, count(*) AS n FROM t WHERE {paced('id')} GROUP BY g ORDER BY g"
    answer = db.sql(sql, until_error="1%", every="10ms").wait()
    with suppress(firstlight.FirstlightError):
        frame = answer.to_pandas()
        assert len(frame) == answer.row_count, f"{len(frame)} of {answer.row_count} rows, with {frame.attrs}"
