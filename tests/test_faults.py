"""The short form of the fault test: every kind of fault once, under load. `make chaos` is the long form."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.cluster import STORES


@pytest.mark.parametrize("store", STORES)
@pytest.mark.usefixtures("firstlight")
def test_every_promise_holds_under_every_kind_of_fault(store, tmp_path):
    command = [sys.executable, "-m", "chaos", "--store", store, "--folder", tmp_path]
    done = subprocess.run(command, env=os.environ | {"PYTHONPATH": str(Path(__file__).parent)})
    assert done.returncode == 0, "the captured output says which promise broke"
