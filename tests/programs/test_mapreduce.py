"""`firstlight mapreduce` runs Hadoop Streaming programs as they are, and contains those that misbehave."""

import os
import signal
import subprocess
from collections import Counter

import pytest

from support import words
from support.cluster import running_cluster
from support.events import estimates, final, parse_event, parse_events
from support.folders import found_below
from support.processes import peak_memory_bytes, wait_until
from support.words import AWK, AWK_FILES


@pytest.fixture
def cluster(programs_cluster):
    yield programs_cluster
    wait_until(lambda: not words.processes_in(programs_cluster.folder), "no process is left")
    wait_until(lambda: not found_below(programs_cluster.folder, "task-*"), "no scratch folder is left")


@pytest.fixture
def few_lines(tmp_path):
    (tmp_path / "in.txt").write_text("b\t2\na\t9\nb\t10\na b\nb\t2\n")
    return tmp_path / "in.txt"


def run(cluster, *words, **options):
    return parse_events(cluster.run("mapreduce", *words, format="jsonl", **options))


def test_the_awk_example_counts_words_into_sorted_parts(cluster, text, output):
    firstlight = cluster.firstlight
    environment = firstlight.environment() | {"PATH": f"{firstlight.path.parent}:{os.environ['PATH']}"}
    command = [AWK / "run", text, output, "--cluster", cluster.urls, "--reducers", "4", "--format", "jsonl"]
    answer = final(parse_events(subprocess.check_output(command, env=environment, text=True)))

    expected = words.word_counts(words.texts(text))
    assert words.written_counts(output) == expected
    assert [part == sorted(part, key=str.encode) and len(part) > 0 for part in words.parts(output)] == [True] * 4
    assert (answer["row_count"], answer["rows"]) == (len(expected), [])
    assert answer["counters"] == {"text": {"lines": words.line_count(words.texts(text))}}


@pytest.mark.parametrize("combiner", [None, "sum.awk"])
def test_an_early_answer_is_the_reducer_run_over_exactly_its_cut(cluster, text, combiner):
    job = {"mapper": "sleep 0.05; words.awk", "combiner": combiner, "reducer": "sum.awk"}
    events = run(cluster, *AWK_FILES, input=text, **job, reducers=3, every="10ms", receipt=True)
    assert estimates(events)
    for estimate in estimates(events):
        read = words.texts_in_cut(text, events[0], estimate)
        assert Counter({row["key"]: int(row["value"]) for row in estimate["rows"]}) == words.word_counts(read)
        assert estimate["receipt"]["rows"] == estimate["rows"]
        assert estimate["counters"] == {"text": {"lines": words.line_count(read)}}
        assert "so far" in estimate["no_interval"]["value"]


def test_a_reducer_gets_keys_and_then_values_in_the_order_of_their_bytes(cluster, few_lines, output):
    run(cluster, input=few_lines, mapper="cat", reducer="cat", output=output)
    assert words.parts(output) == [["a\t9", "a b\t", "b\t10", "b\t2", "b\t2"]]


def test_the_result_does_not_depend_on_merging_even_if_the_combiner_is_not_associative(cluster, text):
    mean = "awk -F'\\t' '{ s[$1] += $2; n[$1]++ } END { for (k in s) printf \"%s\\t%.17g\\n\", k, s[k] / n[k] }'"
    job = {"input": text, "mapper": "awk '{ print $1 \"\\t\" length($0) / 7 }'", "combiner": mean, "reducer": mean}
    variants = [{"seed": 1, "every": "10ms"}, {"seed": 2, "maps": 1, "reducers": 5}, {"blocking": True}]
    results = [{row["key"]: row["value"] for row in final(run(cluster, **job, **it))["rows"]} for it in variants]
    assert results[0] == results[1] == results[2]


def test_a_command_has_its_files_and_variables_and_no_token_and_its_errors_are_logged(cluster, few_lines, tmp_path):
    (tmp_path / "note.txt").write_text("shipped\n")
    mapper = "cat note.txt; env; echo mapping >&2; echo reporter:status:busy >&2"
    job = {"input": few_lines, "mapper": mapper, "reducer": "cat; printf reducing >&2", "file": tmp_path / "note.txt"}
    answer = final(run(cluster, **job, env="LIMIT=10"))
    lines = [row["key"] for row in answer["rows"]]
    assert {"shipped", "LIMIT=10", f"mapreduce_map_input_file={few_lines}"} <= set(lines)
    assert not [line for line in lines if "FIRSTLIGHT" in line or cluster.api.token in line]

    log = cluster.run("log", answer["job"]).splitlines()
    assert [line for line in log if not line.startswith("==")] == ["mapping", "reducing"]
    assert f"mapper on {few_lines}" in log[0]


@pytest.mark.parametrize("role", ["mapper", "combiner", "reducer"])
def test_an_attempt_that_crashes_leaves_neither_lines_nor_counts(cluster, few_lines, tmp_path, output, role):
    flaky = f"cat; echo reporter:counter:runs,{role},1 >&2; ! mkdir {tmp_path}/crashed 2>/dev/null"
    job = {"mapper": "cat", "combiner": "cat", "reducer": "cat", role: flaky}
    answer = final(run(cluster, input=few_lines, **job, output=output))
    assert (len(words.parts(output)[0]), answer["counters"]) == (5, {"runs": {role: 1}})


@pytest.mark.parametrize("role", ["mapper", "reducer"])
@pytest.mark.parametrize(
    ("misdeed", "told"),
    [("exit 3", "exit status: 3"), ("kill -9 $$", "SIGKILL"), ("sleep 999", "hung"), ("kill -STOP 0", "hung")],
)
def test_a_command_that_always_fails_fails_its_job_and_leaves_nothing(cluster, few_lines, output, role, misdeed, told):
    job = {"mapper": "cat", "reducer": "cat", role: f"sleep 999 & cat; printf '%s words\\n' last >&2; {misdeed}"}
    error = cluster.fail("mapreduce", input=few_lines, **job, output=output, timeout="2s" if told == "hung" else None)
    assert all(piece in error for piece in (f"the {role}", "3 times", told, "last words")), error
    assert not os.listdir(output.parent)


def test_a_reducer_that_fails_on_part_of_the_input_costs_only_early_answers(cluster, text):
    lines = words.line_count(words.texts(text))
    reducer = f"awk '{{ n += $1 }} END {{ print n; exit n != {lines} }}'"
    events = run(cluster, input=text, mapper="sleep 0.05; wc -l", reducer=reducer, reducers=1, every="10ms")
    assert (estimates(events), final(events)["rows"]) == ([], [{"key": str(lines), "value": ""}])


def test_commands_that_hold_every_thread_do_not_hold_up_sql_and_end_with_a_cancel(cluster, text, output):
    job = {"input": text, "mapper": "sleep 999 & sleep 999", "reducer": "cat", "output": output}
    client = cluster.firstlight.start("mapreduce", **job, cluster=cluster.urls, format="jsonl")
    assert parse_event(client.stdout.readline())["type"] == "started"
    wait_until(lambda: all(len(words.processes_in(node.dir)) >= 6 for node in cluster.nodes), "all threads are held")
    assert final(cluster.sql("SELECT 1 AS one"))["rows"] == [{"one": 1}]

    client.send_signal(signal.SIGINT)
    assert parse_events(client.communicate()[0])[-1]["type"] == "stopped"
    assert not os.listdir(output.parent)


def test_an_empty_input_gives_empty_parts_and_a_missing_one_is_refused(cluster, tmp_path, output):
    run(cluster, input=tmp_path, mapper="cat", reducer="cat", reducers=2, output=output)
    assert words.parts(output) == [[], []]
    assert "check the path" in cluster.fail("mapreduce", input=tmp_path / "missing", mapper="cat", reducer="cat")


def test_one_key_with_more_values_than_fit_in_memory(firstlight, text, tmp_path):
    values = r'{ for (i = 0; i < 30; i++) printf "hot\t%d %d %d %0100d\n", start, NR, i, 0 }'
    mapper = f"awk -v start=$mapreduce_map_input_start '{values}'"
    with running_cluster(firstlight, tmp_path, nodes=1, threads=1, memory="128MiB") as cluster:
        events = run(cluster, input=text / "large", mapper=mapper, reducer="uniq | wc -l", blocking=True)
        assert final(events)["rows"] == [{"key": "3000000", "value": ""}]
        assert peak_memory_bytes(cluster.nodes[0].pid) < 3_000_000 * 120


def test_with_no_cluster_it_runs_by_itself(firstlight, few_lines):
    printed = firstlight.run("mapreduce", input=few_lines, mapper="cut -f1", reducer="uniq | head -n2", format="csv")
    assert printed == 'key,value\na,""\na b,""\n'


def test_a_pipeline_whose_first_command_is_killed_is_run_again(cluster, few_lines, tmp_path):
    """The first attempt is killed after one line, as by the kernel when memory is short."""
    first = f"if mkdir {tmp_path}/once; then head -n 1; kill -9 $$; fi; cat"
    answer = final(run(cluster, input=few_lines, mapper=f"sh -c '{first}' | cat", reducer="wc -l", reducers=1))
    assert answer["rows"] == [{"key": "5", "value": ""}]


@pytest.mark.parametrize(
    ("mapper", "told"),
    [
        ("sh -c 'kill -KILL $$' | grep x | cat", "SIGKILL"),
        ("cat | sh -c 'kill -TERM $$' | cat", "SIGTERM"),
        ("timeout -s KILL 0.1 sleep 999 | cat", "SIGKILL"),
        ("echo $(sh -c 'kill -USR1 $$')", "SIGUSR1"),
        ("timeout 999 script", "SIGKILL"),
    ],
    ids=["before-a-grep", "middle", "deliberate", "substitution", "in-a-script"],
)
def test_a_member_of_a_pipeline_that_is_always_killed_fails_the_job(cluster, few_lines, tmp_path, mapper, told):
    (tmp_path / "script").write_text("#!/bin/bash\nsh -c 'kill -KILL $$' | cat\necho done\n")
    error = cluster.fail("mapreduce", input=few_lines, file=tmp_path / "script", mapper=mapper, reducer="cat")
    assert all(piece in error for piece in ("3 times", "had a command", told)), error


@pytest.mark.parametrize(
    "mapper",
    [
        "yes | head -n 5",
        "cat; echo a | grep x | cat",
        "(cat; exit 137) | cat",
        "sleep 999 & cat; kill $!; wait",
        "timeout 0.1 sleep 999 | cat; cat",
        "sleep 999 & kill -STOP $!; kill -CONT $!; cat; kill $!",
    ],
    ids=["broken-pipe", "no-match", "exit-status", "background-job", "child-of-a-program", "stopped-and-resumed"],
)
def test_the_usual_ends_of_a_commands_processes_are_no_failure(cluster, few_lines, mapper):
    answer = final(run(cluster, input=few_lines, mapper=mapper, reducer="wc -l", reducers=1))
    assert answer["rows"] == [{"key": "5", "value": ""}]
