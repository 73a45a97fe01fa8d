"""Runs the guides as a reader would: their `sh` and `python` blocks in order, and looks for their `output` blocks.

A `text` block shows what differs from run to run.
"""

import re
import shlex
import subprocess
import sys
from itertools import groupby
from pathlib import Path

import pytest

from support.binary import RELEASE_BUILD, WITH_PACKAGE

ROOT = Path(__file__).resolve().parents[2]


def blocks_of(guide: str, *kinds: str) -> list[tuple[str, str]]:
    blocks = re.findall(r"^```(\w+)\n(.*?)^```$", (ROOT / "docs" / guide).read_text(), re.DOTALL | re.MULTILINE)
    return [(kind, text) for kind, text in blocks if kind in kinds]


def follow(guide: str, folder: Path, environment: dict[str, str]) -> None:
    """Runs a guide's blocks in one shell. Consecutive Python blocks share one interpreter session."""
    script = []
    for kind, blocks in groupby(blocks_of(guide, "sh", "python"), key=lambda block: block[0]):
        code = "".join(text for _, text in blocks)
        script.append(code if kind == "sh" else f"python -c {shlex.quote(code)}\n")
    command = ["bash", "-e", "-o", "pipefail", "-c", "".join(script)]
    done = subprocess.run(
        command, cwd=folder, env=environment, stdin=subprocess.DEVNULL, capture_output=True, text=True
    )
    assert done.returncode == 0, f"{done.stdout}\n{done.stderr}"
    printed = done.stdout
    for _, expected in blocks_of(guide, "output"):
        assert expected in printed
        printed = printed.split(expected, 1)[1]


def test_the_tutorial_from_its_pip_install_on_which_builds_nothing_again(firstlight, tmp_path):
    (tmp_path / "python").symlink_to(ROOT / "python")
    environment, built_ns = firstlight.environment(), RELEASE_BUILD.stat().st_mtime_ns
    environment.pop("PYTHONPATH", None)
    try:
        follow("tutorial.md", tmp_path, environment)
    finally:
        if (tmp_path / "tour" / "cluster").exists():
            firstlight.attempt("cluster", "down", dir=tmp_path / "tour" / "cluster")
    assert RELEASE_BUILD.stat().st_mtime_ns == built_ns


@pytest.mark.parametrize("guide", ["reading-estimates.md", "python.md"])
def test_a_guide_that_uses_the_tutorials_data(firstlight, tmp_path, guide):
    environment = firstlight.environment() | WITH_PACKAGE
    environment["PATH"] = f"{RELEASE_BUILD.parent}:{Path(sys.executable).parent}:{environment['PATH']}"
    (generate,) = re.findall(r"firstlight generate .*", (ROOT / "docs" / "tutorial.md").read_text())
    subprocess.run(shlex.split(generate), cwd=tmp_path, env=environment, check=True)
    follow(guide, tmp_path, environment)
