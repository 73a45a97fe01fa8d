"""Fixtures. Each worker of the suite has its own clusters; tables are made once, and shared among the workers."""

import fcntl
import os
import pickle
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import cache
from pathlib import Path

import pytest

from support import data, endless, words
from support.binary import REUSE, Firstlight
from support.cluster import STORES, Cluster, running_cluster
from support.folders import in_memory_if_roomy
from support.oracle import Oracle
from support.tables import Tables

pytest_plugins = ["runner.durations", "runner.failures", "runner.known_bugs", "runner.lanes", "runner.scheduling"]

# Nodes keep memos and find them, but compute everything all the same, and compare. So a repeated query is as costly
# as its first run, and every repeat in the suite checks that a memo's name covers all that it depends on.
os.environ.setdefault(REUSE, "check")

Maker = Callable[[Path], Tables]


@pytest.fixture(scope="session")
def firstlight() -> Firstlight:
    firstlight = Firstlight()
    assert firstlight.path.exists(), "there is no binary to test: run `make build`"
    return firstlight


@pytest.fixture(scope="session")
def made_once(tmp_path_factory) -> Callable[[str, Maker], Tables]:
    """The tables that `make` writes into a folder. The first worker to ask makes them, and the rest wait for it."""
    shared = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        shared = shared.parent

    def made_once(name: str, make: Maker) -> Tables:
        with (shared / f"{name}.pickle").open("a+b") as note:
            fcntl.flock(note, fcntl.LOCK_EX)
            note.seek(0)
            if not (made := note.read()):
                made = pickle.dumps(make(shared / name))
                note.write(made)
        return pickle.loads(made)

    return made_once


@pytest.fixture(scope="session")
def reference(firstlight, made_once) -> Tables:
    return made_once("reference", lambda folder: data.write_reference(firstlight, folder, 3_000_000, block_rows=4096))


@pytest.fixture(scope="session")
def reference_oracle(reference) -> Oracle:
    return Oracle(reference, threads=2)


@pytest.fixture(scope="session")
def endless_tables(made_once) -> Tables:
    return made_once("endless", endless.write_tables)


@pytest.fixture(scope="session")
def cluster_on(firstlight, tmp_path_factory, request) -> Iterator[Callable[[str], Cluster]]:
    """This worker's four nodes on a store. They start when they are first asked for.

    They run thousands of jobs, each cut of which is synced, so on a disk they would slow every other test down.
    Measured tests alone get the disk, as users do."""
    is_measured = all(test.get_closest_marker("measured") for test in request.session.items)
    with ExitStack() as stack:

        @cache
        def cluster_on(store: str) -> Cluster:
            folder = tmp_path_factory.mktemp(store)
            if not is_measured:
                folder = stack.enter_context(in_memory_if_roomy(folder))
            return stack.enter_context(running_cluster(firstlight, folder, store, nodes=4, threads=2, memory="1GiB"))

        yield cluster_on


@pytest.fixture(params=STORES)
def cluster(request, cluster_on) -> Iterator[Cluster]:
    """A test that takes this runs against both stores. It may replace any table, but must not harm a node."""
    cluster = cluster_on(request.param)
    yield cluster
    for job in cluster.api.json("GET", "/v1/jobs?limit=0"):
        if job["state"] == "running":
            cluster.api.cancel(job["job"])


@pytest.fixture
def load(cluster) -> Callable[[Tables], Oracle]:
    """A function that adds tables to the cluster, with no samples, and to a new oracle. It is for tests of estimates
    from blocks, of which blocks are read, and of jobs that a build would disturb."""

    def load(tables: Tables) -> Oracle:
        cluster.add_tables(tables)
        return Oracle(tables, threads=2)

    return load


@pytest.fixture
def load_sampled(cluster) -> Callable[[Tables], Oracle]:
    """Like `load`, with the samples that tables get by default. It returns once they are built."""

    def load_sampled(tables: Tables) -> Oracle:
        cluster.add_sampled_tables(tables)
        return Oracle(tables, threads=2)

    return load_sampled


@pytest.fixture(scope="session")
def text(made_once) -> Path:
    return made_once("text", words.write_text)


@pytest.fixture(scope="session")
def allowed(tmp_path_factory) -> Path:
    return tmp_path_factory.mktemp("allowed").resolve()


@pytest.fixture
def output(allowed) -> Path:
    """A new folder that `programs_cluster` may write, with nothing beside it."""
    return Path(tempfile.mkdtemp(dir=allowed)) / "out"


@pytest.fixture(scope="session")
def programs_cluster(firstlight, tmp_path_factory, allowed) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("programs")
    with running_cluster(firstlight, folder, nodes=3, threads=2, memory="1GiB", allow_output=allowed) as cluster:
        yield cluster
