"""The benchmarks still run, and end with their key figure. At this size the figure itself means nothing."""

import os
import re
import subprocess
import sys

import pytest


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
    done = subprocess.run(
        [sys.executable, "-m", "bench", *f"{command} --rows 2000000 --runs 1 --seed 1".split()],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"PYTHONPATH": "tests"},
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    assert re.search(r"[Uu]sable estimate.*: [\d.]+ s$", done.stdout)
