"""What `make dist` builds, and a Git URL, installed outside the checkout. Nothing here compiles the engine."""

import json
import ntpath
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

from firstlight import program
from support.cluster import running_cluster

ROOT = Path(__file__).resolve().parents[2]

MAIN_JOB = """
    SELECT depot, count(*) AS n, avg(CASE WHEN scan_time > promised_time THEN 1 ELSE 0 END) AS late_rate
    FROM scans WHERE event = 'delivered' GROUP BY depot ORDER BY depot
"""

ANALYST = """
import json, sys, firstlight
sql, scans, *cluster = sys.argv[1:]
assert firstlight.__file__.startswith(sys.prefix)
db = firstlight.connect(*cluster)
db.add_table("scans", scans, sample="off")
print(json.dumps(db.sql(sql).exact().rows))
"""


def test_each_build_installs_and_runs_the_main_job(firstlight, reference, reference_oracle, tmp_path):
    dist, clone, commands = tmp_path / "dist", tmp_path / "clone", tmp_path / "venv" / "bin"
    environment = firstlight.environment() | {"PYTHONPATH": ""}

    def run(*words, **variables) -> subprocess.CompletedProcess:
        return subprocess.run(words, cwd=tmp_path, env=environment | variables, capture_output=True, text=True)

    def must(*words, **variables) -> str:
        done = run(*words, **variables)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def install(source, **variables) -> None:
        must(commands / "pip", "uninstall", "--yes", "firstlight")
        must(commands / "pip", "install", "--no-compile", source, **variables)

    analyst = [commands / "python", "-c", ANALYST, MAIN_JOB, reference["scans"].path]

    def check_main_job(*cluster, path="") -> None:
        rows = json.loads(must(*analyst, *cluster, PATH=str(path)))
        assert reference_oracle.run(MAIN_JOB).difference(rows, ordered=True) is None

    must(ROOT / "scripts" / "dist", dist)
    (client,), (with_engine,) = dist.glob("*-py3-none-any.whl"), dist.glob("*-linux_*.whl")
    assert client.stat().st_size < 200_000
    assert (dist / "firstlight").stat().st_size < firstlight.path.stat().st_size

    # This repository has no Rust in it, so an install that tried to compile would fail.
    shutil.copytree(ROOT / "python", clone / "python", ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copy(ROOT / "pyproject.toml", clone)
    for words in (["init"], ["add", "."], ["commit", "--message", "All"]):
        must("git", "-C", clone, "-c", "user.name=test", "-c", "user.email=test@example.com", *words)

    must(sys.executable, "-m", "venv", commands.parent)
    with running_cluster(firstlight, tmp_path, nodes=1, threads=2) as cluster:
        for source in (client, f"git+{clone.as_uri()}"):
            install(source)
            check_main_job(cluster.api.url, cluster.api.token)
    assert "only the client is installed" in run(*analyst, PATH="").stderr
    check_main_job(path=dist)

    for source in (with_engine, f"git+{clone.as_uri()}#subdirectory=python"):
        install(source, FIRSTLIGHT_BINARY=str(dist / "firstlight"))
        check_main_job()
        assert must(commands / "firstlight", "--version").startswith("firstlight")


def test_the_client_uses_nothing_that_windows_lacks(tmp_path):
    """The standard library's type stubs say what each platform has."""
    mypy = [sys.executable, "-m", "mypy", "--platform", "win32", "--cache-dir", tmp_path]
    done = subprocess.run(mypy, cwd=ROOT, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout


def test_a_path_of_the_nodes_gains_no_drive_on_windows(monkeypatch):
    monkeypatch.setattr(program, "os", SimpleNamespace(path=ntpath, fspath=str))
    assert program.absolute("/data/scans") == "/data/scans"
