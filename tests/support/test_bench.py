"""The benchmarks still run, and end with their key figure. At this size the figure itself means nothing."""

import os
import re
import subprocess
import sys

import duckdb
import pytest

from support.cluster import running_cluster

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


def test_the_full_load_runs_on_a_cluster_whose_oracle_is_split(pytestconfig, firstlight, tmp_path):
    """The oracle's two machines have rows of the same shipments."""
    firstlight.run("generate", rows=300_000, out=tmp_path)
    questions = tmp_path / "questions.json"
    questions.write_text(run(pytestconfig, "bench.scale.fleet questions --seed 1"))
    for machine, rows in enumerate(["day(scan_time) % 2 = 0", "day(scan_time) % 2 = 1"]):
        data = tmp_path / str(machine)
        (data / "scans").mkdir(parents=True)
        (data / "depots").symlink_to(tmp_path / "depots")
        duckdb.execute(f"COPY (FROM '{tmp_path}/scans/*.parquet' WHERE {rows}) TO '{data}/scans/0.parquet'")
        run(pytestconfig, f"bench.scale.oracle {questions} --data {data} --out {tmp_path}/partials/{machine}")
    with running_cluster(firstlight, tmp_path, nodes=2, threads=1) as cluster:
        cluster.run("table", "add", "scans", tmp_path / "scans", "--follow-removals")
        cluster.run("table", "add", "depots", tmp_path / "depots")
        command = f"bench.scale.fleet day --seed 1 --day-seed 1 --url {cluster.api.url} --partials {tmp_path}/partials"
        command += " --analysts 3 --seconds 3 --think 3 --heavy 1 --lookups 2 --grace 60"
        printed = run(pytestconfig, f"{command} --gain 5000 --stream 2000 --partitions 2", cluster.api.token)
        assert cluster.api.json("GET", "/v1/tables/scans")["files"] == 1
    assert re.search(r"2 lookups.*\{'final': 2\}\n.* heavy jobs.*'final'", printed)
    assert "gained 1 files" in printed
    assert "windows are right" in printed
    assert re.search(KEY_FIGURE, printed)
