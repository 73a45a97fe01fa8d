"""Python functions and Rust programs as jobs, and the examples of each."""

import json
import os
import subprocess
import sys
from collections import Counter
from contextlib import closing
from functools import partial
from xml.etree import ElementTree

import pytest

import functions
from firstlight import Cluster, FirstlightError, Job, Table, program
from support import words
from support.api import Api, RefusedError
from support.binary import RELEASE_BUILD, WITH_PACKAGE
from support.cluster import running_cluster
from support.events import final
from support.processes import kill, wait_until
from support.words import EXAMPLES


def three_steps(gate) -> Job:
    word_count = Job(partial(functions.gated_words, gate=gate), functions.total, combine=functions.total)
    return word_count.then(Job(functions.by_count, functions.total).then(Job(functions.by_digits, functions.total)))


@pytest.fixture
def cluster(programs_cluster):
    yield Cluster(programs_cluster.folder)
    wait_until(lambda: not words.processes_in(programs_cluster.folder), "no process is left")


def run_example(programs_cluster, script, *arguments) -> str:
    variables = {"FIRSTLIGHT_CLUSTER": programs_cluster.urls} | WITH_PACKAGE
    environment = programs_cluster.firstlight.environment() | variables
    return subprocess.check_output([sys.executable, EXAMPLES / script, *arguments], env=environment, text=True)


def words_by_digits_of_count(text) -> Counter:
    return Counter(len(str(count)) for count in words.word_counts(words.texts(text)).values())


def test_the_word_count_example(programs_cluster, text, output):
    printed = run_example(programs_cluster, "word-count-python/word_count.py", text, output)
    expected = words.word_counts(words.texts(text))
    assert printed.endswith(f"100% read: {words.line_count(words.texts(text))} lines, {len(expected)} words\n")
    assert words.written_counts(output) == {json.dumps(word): count for word, count in expected.items()}


def test_the_top_words_example(programs_cluster, text, tmp_path):
    printed = run_example(programs_cluster, "top-words/top_words.py", text, tmp_path / "plot.svg")
    ranked = sorted(((count, word) for word, count in words.word_counts(words.texts(text)).items()), reverse=True)
    assert printed.splitlines() == [f"{word}\t{count}" for count, word in ranked[:20]]
    assert len(ElementTree.parse(tmp_path / "plot.svg").findall("{*}polyline")) == 3


def test_early_answers_and_counters_flow_through_chained_jobs(cluster, text, tmp_path):
    answers = cluster.answers(three_steps(tmp_path / "gate"), text, reducers=3, every="10ms")
    first = next(answers)
    (tmp_path / "gate").touch()
    *early, exact = first, *answers
    assert dict(exact.pairs) == words_by_digits_of_count(text)
    assert early
    for answer in [*early, exact]:
        assert answer.counters == {"steps": {"words": sum(count for _, count in answer.pairs)}}


def test_a_chain_survives_the_node_that_its_client_follows(firstlight, text, tmp_path):
    with running_cluster(firstlight, tmp_path, nodes=3, threads=2) as nodes:
        answers = Cluster(nodes.folder).answers(three_steps(tmp_path / "gate"), text, reducers=3, every="10ms")
        first = next(answers)
        kill(nodes.nodes[0].pid)
        (tmp_path / "gate").touch()
        coverages, last = zip(*((answer.coverage, answer) for answer in [first, *answers]), strict=True)
        assert list(coverages) == sorted(set(coverages))
        assert dict(last[-1].pairs) == words_by_digits_of_count(text)


def test_python_starts_once_for_many_blocks_and_what_it_prints_is_logged(cluster, text):
    answer = cluster.run(Job(functions.process_and_block, functions.distinct), text / "large")
    assert len(answer.pairs) <= 6 < sum(blocks for _, blocks in answer.pairs)
    assert "reducing\n" in cluster.log(answer.job)


@pytest.mark.parametrize(
    "job", [Job(functions.sum_of_row, functions.total), Job(*[functions.sum_of_batch] * 3)], ids=["rows", "batches"]
)
def test_a_table_is_read_as_rows_or_as_batches(cluster, programs_cluster, tmp_path, job):
    (tmp_path / "t.csv").write_text("n,unread,word\n" + "".join(f"{n},x,w{n % 3}\n" for n in range(30_000)))
    programs_cluster.add_table("t", tmp_path / "t.csv", sample=None)
    programs_cluster.run("table", "wait", "t")
    answer = cluster.run(job, Table("t", ["word", "n"]))
    assert answer.pairs == [(f"w{rest}", sum(range(rest, 30_000, 3))) for rest in range(3)]
    with pytest.raises(FirstlightError, match="no column"):
        cluster.run(job, Table("t", ["missing"]))


def test_an_exception_fails_the_job_with_its_traceback(cluster, text):
    with pytest.raises(FirstlightError, match=r"(?s)functions\.py.*in broken.*ZeroDivisionError"):
        cluster.run(Job(functions.broken, functions.total), text)
    with pytest.raises(TypeError, match="top level"):
        cluster.run(Job(lambda line: [], functions.total), text)


def test_a_client_that_has_seen_enough_stops_its_job(cluster, programs_cluster, text, tmp_path):
    with closing(cluster.answers(three_steps(tmp_path / "gate"), text, every="10ms")) as answers:
        job = next(answers).job
    assert [each["state"] for each in programs_cluster.api.json("GET", "/v1/jobs") if each["job"] == job] == ["stopped"]


def test_the_rust_example(programs_cluster, text, tmp_path):
    body = {
        "program": {"input": {"lines": str(text)}, "code": {"registered": {"name": "line-lengths", "argument": "5"}}}
    }
    with pytest.raises(RefusedError, match="no program called"):
        programs_cluster.api.json("POST", "/v1/jobs", body)

    command = [
        RELEASE_BUILD.with_name("line-lengths"),
        "--name",
        "a",
        "--dir",
        tmp_path / "a",
        "--cluster-dir",
        tmp_path,
    ]
    with subprocess.Popen(
        command, env=os.environ | {"FIRSTLIGHT_TOKEN": "t"}, stdout=subprocess.PIPE, text=True
    ) as node:
        try:
            api = Api(node.stdout.readline().strip(), "t")
            events = list(api.watch(api.json("POST", "/v1/jobs", body | {"reducers": 3})["job"]))
        finally:
            node.kill()
    lengths = Counter(len(line.encode()) // 5 * 5 for each in words.texts(text) for line in each.splitlines())
    assert final(events)["rows"] == [{"length": length, "lines": lines} for length, lines in sorted(lengths.items())]


@pytest.mark.parametrize("names", [("a/rates.csv", "b/rates.csv"), ("a/functions.py",)], ids=["two", "the_jobs_own"])
def test_files_of_one_name_are_refused(tmp_path, names):
    paths = [tmp_path / name for name in names]
    for path in paths:
        path.parent.mkdir()
        path.write_text(str(path))
    job = Job(functions.by_count, functions.total)
    with pytest.raises(FirstlightError, match=f"two files are called {paths[0].name}"):
        program.submission(job, tmp_path, paths, python=None, timeout="2m")
    assert program.submission(job, tmp_path, [functions.__file__], python=None, timeout="2m")
