"""Nodes die during a `mapreduce` job, and during its commit. Commands wait at gates, so each kill lands where meant."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from support import words
from support.cluster import Cluster, Node, running_cluster
from support.events import Event, final, parse_event, parse_events
from support.processes import kill, wait_until
from support.words import AWK_FILES


@pytest.fixture
def cluster(firstlight, tmp_path, allowed) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path, nodes=3, threads=2, memory="1GiB", allow_output=allowed) as cluster:
        yield cluster


class Gate:
    """Blocks the job's commands until the test opens it."""

    def __init__(self, folder: Path):
        self.folder = folder / "gate"
        self.folder.mkdir()
        self.wait = f"mktemp -p {self.folder} >/dev/null; until [ -e {self.folder}.open ]; do sleep 0.02; done"

    def arrivals(self) -> int:
        return len(os.listdir(self.folder))

    def open(self) -> None:
        self.folder.with_suffix(".open").touch()


class Job:
    """A `mapreduce` that is running."""

    def __init__(self, cluster: Cluster, **options):
        self.client = cluster.firstlight.start("mapreduce", *AWK_FILES, cluster=cluster.urls, format="jsonl", **options)
        self.events = [parse_event(self.client.stdout.readline())]
        self.coordinator = next(node for node in cluster.nodes if node.id == self.events[0]["coordinator"])
        self.others = [node for node in cluster.nodes if node != self.coordinator]

    def end(self) -> list[Event]:
        self.events += parse_events(self.client.stdout.read())
        self.client.communicate()
        return self.events


def kill_with_its_programs(node: Node) -> None:
    kill(node.pid)
    wait_until(lambda: not words.processes_in(node.dir), "the dead node's programs are gone")


def assert_counted_once(events: list[Event], text: Path, output: Path) -> None:
    assert final(events)["counters"] == {"text": {"lines": words.line_count(words.texts(text))}}
    assert words.written_counts(output) == words.word_counts(words.texts(text))


@pytest.mark.parametrize("victim", ["coordinator", "other"])
def test_a_node_dies_while_its_mappers_run(cluster, text, output, tmp_path, victim):
    gate = Gate(tmp_path)
    job = Job(cluster, input=text, mapper=f"words.awk; {gate.wait}", reducer="sum.awk", reducers=3, output=output)
    wait_until(lambda: gate.arrivals() >= 6, "every thread is at the gate")
    kill_with_its_programs(job.coordinator if victim == "coordinator" else job.others[0])
    gate.open()
    assert_counted_once(job.end(), text, output)


@pytest.mark.parametrize("victim", ["coordinator", "other"])
def test_a_node_dies_with_its_part_half_written(cluster, text, output, tmp_path, victim):
    gate = Gate(tmp_path)
    reducer = f"sum.awk; {gate.wait}"
    job = Job(cluster, input=text, mapper="words.awk", reducer=reducer, reducers=3, output=output, blocking=True)
    wait_until(lambda: gate.arrivals() >= 3, "every reducer has written its lines")
    kill_with_its_programs(job.coordinator if victim == "coordinator" else job.others[0])
    assert not output.exists()
    gate.open()
    events = job.end()
    assert_counted_once(events, text, output)
    assert final(events)["stats"]["partitions_rebuilt"] > 0


def test_the_coordinator_dies_as_it_assembles_or_commits(cluster, text, output):
    job = Job(cluster, input=text, mapper="words.awk", reducer="sum.awk", reducers=40, output=output, blocking=True)
    (hidden,) = output.parent.iterdir()
    while not (hidden / "1").exists() and not output.exists():
        assert job.client.poll() is None or output.exists()
    kill(job.coordinator.pid)
    assert not output.exists() or len(os.listdir(output)) == 41
    assert_counted_once(job.end(), text, output)


def test_any_node_finishes_a_commit_before_it_says_final(cluster, text, output, tmp_path):
    gate = Gate(tmp_path)
    job = Job(cluster, input=text, mapper=f"words.awk; {gate.wait}", reducer="sum.awk", output=output)
    (hidden,) = output.parent.iterdir()
    gate.open()
    answer = final(job.end())

    # This is what a coordinator leaves if it dies between its job state and its rename.
    kill(job.coordinator.pid)
    shutil.copytree(output, tmp_path / "staging" / "1")
    shutil.rmtree(output)
    (tmp_path / "staging").rename(hidden)
    assert_counted_once(list(job.others[0].api.watch(answer["job"])), text, output)


def test_a_mapper_that_is_not_deterministic_fails_its_job_rather_than_mix_attempts(cluster, text, output, tmp_path):
    gate = Gate(tmp_path)
    # A blocking job has no checkpoints, so what the dead node had mapped must be mapped again.
    mapper = "od -N 100000 /dev/urandom"
    job = Job(cluster, input=text, mapper=mapper, reducer=f"{gate.wait}; wc", reducers=3, output=output, blocking=True)
    wait_until(lambda: gate.arrivals() >= 3, "every chunk is committed")
    for node in job.others:
        kill(node.pid)
    gate.open()
    assert "not deterministic" in job.end()[-1]["message"]
    assert not os.listdir(output.parent)


@pytest.mark.parametrize("fickle", [None, "reducer", "mapper", "combiner"])
def test_a_chain_whose_link_is_not_deterministic_fails_rather_than_mix_attempts(cluster, text, tmp_path, fickle):
    gate = Gate(tmp_path)
    link = dict.fromkeys(["reducer", "mapper", "combiner"], "cat")
    if fickle:
        link[fickle] = "cat; od -N 100 /dev/urandom"
    steps = [
        {"mapper": "cut -c 1-4", "reducer": link["reducer"]},
        {"mapper": link["mapper"], "combiner": link["combiner"], "reducer": f"{gate.wait}; wc -l"},
    ]
    program = {"input": {"lines": str(text)}, "code": {"commands": {"steps": steps}}}
    api = cluster.nodes[0].api
    job = api.json("POST", "/v1/jobs", {"program": program, "reducers": 3, "blocking": True})["job"]
    wait_until(lambda: gate.arrivals() >= 3, "every partition has read the link's first attempt")
    kill_with_its_programs(cluster.nodes[1])
    gate.open()
    events = list(api.watch(job))
    if fickle:
        assert "not deterministic: the reducer of step 1" in events[-1]["message"]
    else:
        assert sum(int(row["key"]) for row in final(events)["rows"]) == words.line_count(words.texts(text))
        assert final(events)["stats"]["partitions_rebuilt"] > 0
