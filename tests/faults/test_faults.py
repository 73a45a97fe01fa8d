"""The short form of the fault test: every kind of fault once, under load. `make chaos` is the long form."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import STORES

# Each run keeps several cores busy, and limits how long its jobs may take, so it needs cores that no other test uses.
pytestmark = [pytest.mark.usefixtures("firstlight"), pytest.mark.measured(heavy=True)]

# A subset of the faults that target a stream, in groups that run concurrently. `make chaos` runs them all.
ROLES = ["ingest_node", "sequencer", "window_reducer", "window_publisher"]
AT_A_STREAM = {
    "kills": ("embedded", [*(f"kill_{role}" for role in [*ROLES, "window_mapper"]), "kill_all"]),
    "pauses": ("embedded", [*(f"pause_{role}" for role in ROLES), "kill_coordinator"]),
    "partitions": ("etcd", [*(f"partition_{role}" for role in [*ROLES, "sequencer_from_brokers"]), "kill_coordinator"]),
    "brokers": ("etcd", ["kill_broker", "pause_broker", "kill_all_brokers", "restart_beside_a_deposed_broker"]),
}


def assert_every_promise_holds(store: str, folder: Path, *arguments: str) -> None:
    command = [sys.executable, "-m", "faults.chaos", "--store", store, "--folder", folder, *arguments]
    done = subprocess.run(command, env=os.environ | {"PYTHONPATH": str(Path(__file__).parents[1])})
    assert done.returncode == 0, "the captured output says which promise broke"


@pytest.mark.parametrize("store", STORES)
def test_every_promise_holds_under_every_kind_of_fault(store, tmp_path):
    assert_every_promise_holds(store, tmp_path)


@pytest.mark.parametrize("store", STORES)
def test_every_promise_holds_while_samples_are_read_and_built(store, tmp_path):
    assert_every_promise_holds(store, tmp_path, "--samples")


def test_every_promise_holds_while_unions_are_sampled(tmp_path):
    kinds = ["kill_mapper", "kill_reducer", "kill_coordinator", "kill_all"]
    assert_every_promise_holds("embedded", tmp_path, "--unions", "--kinds", *kinds)


def test_every_promise_holds_while_a_streams_sample_follows_it(tmp_path):
    store, kinds = AT_A_STREAM["kills"]
    assert_every_promise_holds(store, tmp_path, "--stream", "--samples", "--kinds", *kinds, "kill_coordinator")


def test_every_promise_holds_while_columns_come_from_the_cache(tmp_path):
    """Tables, samples and a stream's table are all read through it, and change while it holds their columns."""
    kinds = ["kill_mapper", "kill_reducer", "kill_coordinator", "pause_reducer", "kill_ingest_node", "kill_all"]
    assert_every_promise_holds("embedded", tmp_path, "--cached", "--stream", "--samples", "--kinds", *kinds)


@pytest.mark.parametrize("share", AT_A_STREAM)
def test_every_promise_holds_while_a_stream_is_struck(share, tmp_path):
    store, kinds = AT_A_STREAM[share]
    assert_every_promise_holds(store, tmp_path, "--stream", "--kinds", *kinds)
