"""The benchmarks still run, and end with their key figure. At this size the figure itself means nothing."""

import math
import os
import re
import shutil
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import duckdb
import pytest

from bench.driver import Ask
from bench.scale.oracle import Merger
from bench.scale.running import Fleet
from bench.scale.scores import score_all
from bench.scale.shares import answer_share, write_share
from bench.scale.workload import Workload
from support.cluster import running_cluster
from support.events import Recording
from support.pause_points import held_in_scan

KEY_FIGURE = r"[Uu]sable estimate.*: [\d.]+ s$"


def run(pytestconfig: pytest.Config, command: str, token: str = "") -> str:
    variables = os.environ | {"PYTHONPATH": "tests"} | ({"FIRSTLIGHT_TOKEN": token} if token else {})
    words = [sys.executable, "-m", *command.split()]
    done = subprocess.run(words, cwd=pytestconfig.rootpath, env=variables, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.parametrize(
    "command",
    [
        "reference --seeds 1",
        "rush --analysts 6 --layout by_depot --sample off",
        "layouts --layout compacted --seeds 1 --analysts 4",
        "analysts --analysts 6 --seconds 4 --think 2 --heavy 1",
    ],
)
def test_a_benchmark_runs(pytestconfig, command):
    assert re.search(KEY_FIGURE, run(pytestconfig, f"bench {command} --rows 2000000 --runs 1 --seed 1"))


@pytest.fixture(scope="module")
def day_table(firstlight, tmp_path_factory) -> Path:
    """The day's table, and an oracle whose two machines have rows of the same shipments."""
    folder = tmp_path_factory.mktemp("day")
    write_share(firstlight, 300_000, 1, folder)
    for machine, rows in enumerate(["day(scan_time) % 2 = 0", "day(scan_time) % 2 = 1"]):
        data = folder / str(machine)
        (data / "scans").mkdir(parents=True)
        (data / "depots").symlink_to(folder / "depots")
        duckdb.execute(f"COPY (FROM '{folder}/scans/*.parquet' WHERE {rows}) TO '{data}/scans/0.parquet'")
        answer_share(Workload.of(1), data, folder / "partials" / str(machine))
    return folder


def test_the_full_load_runs_on_a_cluster_whose_oracle_is_split(pytestconfig, firstlight, day_table, tmp_path):
    shutil.copytree(day_table / "scans", tmp_path / "scans")
    with running_cluster(firstlight, tmp_path, nodes=2, threads=1) as cluster:
        cluster.run("table", "add", "scans", tmp_path / "scans", "--follow-removals")
        cluster.run("table", "add", "depots", day_table / "depots")
        command = f"bench day day --seed 1 --day-seed 30 --url {cluster.api.url} --partials {day_table}/partials"
        command += " --unwatched --analysts 3 --dashboards 0 --seconds 3 --think 3 --heavy 1 --grace 60"
        printed = run(pytestconfig, f"{command} --gain 5000 --stream 2000 --partitions 2", cluster.api.token)
        assert cluster.api.json("GET", "/v1/tables/scans")["files"] == 1
    assert re.search(r"an exact lookup +\| +2 \| +0 \|", printed)
    assert re.search(r"a heavy job +\| +[1-9]\d* \| +0 \|", printed)
    assert "gained 1 files" in printed
    assert "windows are right" in printed
    assert re.search(KEY_FIGURE, printed)


def test_the_day_starts_a_cluster_and_says_where_the_time_went(pytestconfig, tmp_path):
    command = f"bench day grouping day --rows 300000 --seed 1 --nodes 2 --scratch {tmp_path} --grace 60"
    printed = run(pytestconfig, f"{command} --analysts 2 --dashboards 2 --dashboard-period 2 --seconds 2 --heavy 1")
    assert re.search(r"a grouping of a grouping by id +\| +[\d.]+ \|", printed)
    assert re.search(r"a dashboard's usable estimate +\| +2 \|", printed)
    assert re.search(r"the day +(\| +\d+% ){6}\|", printed)
    assert "Exact answers that never came: 0 of" in printed
    assert re.search(KEY_FIGURE, printed)


def test_the_split_oracle_agrees_with_one_duckdb(day_table):
    workload, merger, db = Workload.of(1), Merger(day_table / "partials"), duckdb.connect()
    db.execute(f"CREATE VIEW scans AS FROM '{day_table}/scans/*.parquet'")
    for query in [*workload.lookups[:20], *workload.distinct_counts, *workload.heavy]:
        assert sorted(merger.run(query.sql).fetchall()) == sorted(db.sql(query.sql).fetchall()), query.sql
    # Ids have no locality: a shipment's scans lie days apart.
    spans = "SELECT date_diff('day', min(scan_time), max(scan_time)) AS days FROM scans GROUP BY shipment_id"
    assert db.sql(f"SELECT median(days) FROM ({spans})").fetchall()[0][0] > 15


def test_a_day_tells_an_answer_that_never_came_from_a_wrong_one(firstlight, day_table, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1) as cluster, held_in_scan(50) as comment:
        cluster.add_table("scans", day_table / "scans")
        fleet = Fleet(cluster.api, Workload.of(1), day_table / "partials", [], comment)
        query = fleet.workload.heavy[-1]
        held = Ask(0, fleet.truth(replace(query, sql=comment + query.sql)), leave_at_s=1)
        left, right = (fleet.follow(ask, fleet.apis) for ask in (held, Ask(0, fleet.truth(query))))
    scores = score_all(fleet, [("analysts", left), ("analysts", right)])
    assert [it.exact_s == math.inf for it in scores] == [True, False]
    assert not fleet.judge.problems

    lines = [line.replace(b'"n":', b'"n":1') for line in right.recording.lines[-1:]]
    wrong = Recording(right.recording.waits_s, right.recording.lines[:-1] + lines)
    score_all(fleet, [("analysts", replace(right, recording=wrong))])
    assert any("the exact answer is wrong" in problem for problem in fleet.judge.problems)
