"""What a program reads and writes reaches the answer unchanged, or the job fails."""

import importlib
import json
import subprocess
import uuid
from contextlib import suppress
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firstlight
from support.cluster import running_cluster
from support.files import (
    FIRSTLIGHT,
    SMALL,
    folder_of,
    is_control,
    last_event,
)

JOBS = """
import firstlight, numpy
def decimal(row): yield "k", row["charge"]
def numpy_integer(row): yield "k", numpy.int64(row["cents"])
def control(row): yield "k", row["cents"]
def nested(row): yield (row["charge"], "x"), {"c": [row["charge"]], "n": numpy.float32(0.5)}
def zeros(line): return ((key, 1) for it in line.split() for key in (eval(it), ("k", eval(it), -0.05)))
def a_set(row): yield "k", {1}
def each(key, values): return ((key, value) for value in values)
def largest(key, values): yield key, max(values)
def words(line): return ((word, 1) for word in line.split())
def total(key, values): yield key, sum(values)
def dots(line):
    firstlight.count("input", "lines")
    print(".", end="")
    yield "k", 1
def odd_counts(line):
    firstlight.count("input", "a\\nb", float(line))
    yield "k", 1
def mean(key, values):
    values = list(values)
    yield key, sum(values) / len(values)
"""


def module_of(tmp_path: Path, monkeypatch, source: str):
    name = f"job_{uuid.uuid4().hex}"
    (tmp_path / f"{name}.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delenv("FIRSTLIGHT_CLUSTER", raising=False)
    return importlib.import_module(name)


@pytest.mark.parametrize(("mapper", "right"), [("decimal", "100.25"), ("numpy_integer", "10025"), ("control", "10025")])
def test_a_python_job_does_not_turn_numbers_into_text(tmp_path, monkeypatch, mapper, right):
    """The largest of 9.50, 100.25 and 20.00 is 100.25. As strings, "9.50" would be."""
    jobs = module_of(tmp_path, monkeypatch, JOBS)
    charges = pa.array(map(Decimal, ["9.50", "100.25", "20.00"]), pa.decimal128(12, 2))
    with firstlight.connect() as db:
        db.add_table("scans", pa.table({"charge": charges, "cents": [950, 10025, 2000]}), sample="off")
        try:
            answer = db.run(firstlight.Job(map=getattr(jobs, mapper), reduce=jobs.largest), firstlight.Table("scans"))
        except firstlight.FirstlightError:
            assert mapper != "control"
            return
    assert Decimal(str(answer.pairs[0][1])) == Decimal(right)


def test_decimals_keep_their_digits_at_any_depth_and_what_json_cannot_hold_fails(tmp_path, monkeypatch):
    jobs, charge = module_of(tmp_path, monkeypatch, JOBS), Decimal("12345678901234567890.10")
    with firstlight.connect() as db:
        db.add_table("scans", pa.table({"charge": [charge]}), sample="off")
        answer = db.run(firstlight.Job(map=jobs.nested, reduce=jobs.each), firstlight.Table("scans"))
        assert answer.pairs == [((charge, "x"), {"c": [charge], "n": 0.5})]
        with pytest.raises(firstlight.FirstlightError, match="which is a set"):
            db.run(firstlight.Job(map=jobs.a_set, reduce=jobs.each), firstlight.Table("scans"))


@pytest.mark.parametrize("encoding", ["latin-1", pytest.param("utf-8", id="control")])
def test_a_python_job_does_not_merge_words_that_are_not_utf8(tmp_path, monkeypatch, encoding):
    """Two different words must be two keys, or the job must fail."""
    jobs = module_of(tmp_path, monkeypatch, JOBS)
    lines = folder_of(tmp_path / "in", {"a.txt": "Müller Möller\n".encode(encoding)})
    with firstlight.connect() as db, suppress(firstlight.FirstlightError):
        answer = db.run(firstlight.Job(map=jobs.words, reduce=jobs.total), lines)
        assert [count for _, count in answer.pairs] == [1, 1]


def test_a_commands_keys_that_are_not_utf8_are_not_sent_as_one(tmp_path):
    lines = folder_of(tmp_path / "in", {"a.txt": "Müller\nMöller\n".encode("latin-1")})
    assert "not UTF-8" in FIRSTLIGHT.fail("mapreduce", input=lines, mapper="cat", reducer="cat")


def test_a_python_counter_survives_a_print_with_no_newline(tmp_path, monkeypatch):
    """Progress dots in the log must not swallow the counter that follows them."""
    jobs = module_of(tmp_path, monkeypatch, JOBS)
    lines = folder_of(tmp_path / "in", {"a.txt": "x\n" * 5})
    with firstlight.connect() as db:
        assert db.run(firstlight.Job(map=jobs.dots, reduce=jobs.total), lines).counters == {"input": {"lines": 5}}


def test_a_python_counter_is_not_lost_for_its_name_or_the_type_of_its_amount(tmp_path, monkeypatch):
    jobs = module_of(tmp_path, monkeypatch, JOBS)
    job = firstlight.Job(map=jobs.odd_counts, reduce=jobs.total)
    with firstlight.connect() as db:
        assert db.run(job, folder_of(tmp_path / "whole", {"a.txt": "2\n3\n"})).counters == {"input": {"a b": 5}}
        with pytest.raises(firstlight.FirstlightError, match="whole numbers"):
            db.run(job, folder_of(tmp_path / "half", {"a.txt": "2.5\n"}))


def test_a_python_job_over_a_table_gives_the_same_result_with_and_without_its_sample(tmp_path, monkeypatch):
    """Results do not depend on timing, even with a combiner that is not associative. Whether the sample has been built
    yet is timing."""
    jobs = module_of(tmp_path, monkeypatch, JOBS)
    path = tmp_path / "a.parquet"
    pq.write_table(pa.table({"cents": np.arange(200_000) ** 2}), path, row_group_size=20_000)
    job, results = firstlight.Job(map=jobs.control, combine=jobs.mean, reduce=jobs.mean), []
    with firstlight.connect() as db:
        for sample in ["off", "1/9"]:
            db.add_table("t", path, sample=sample, sample_seed=None if sample == "off" else 1)
            db.wait_for_table("t")
            results.append(list(db.answers(job, firstlight.Table("t")))[-1].pairs)
    assert results[0] == results[1]


@pytest.mark.parametrize(
    ("mapper", "reducer"),
    [
        pytest.param("bash -c 'tee >(sleep 0.3; cat) > /dev/null'", "cat", id="mapper"),
        pytest.param("cat", "bash -c 'exec > >(sleep 0.3; sort); cat'", id="reducer"),
        pytest.param("sleep 0.3; cat", "cat", id="control"),
    ],
)
def test_what_a_commands_child_writes_after_the_command_exits_is_not_lost(tmp_path, request, mapper, reducer):
    """In a shell's pipeline, output is read until the pipe closes. A job must do the same."""
    lines = folder_of(tmp_path / "in", {"a.txt": "".join(f"{n}\n" for n in range(1000))})
    plain = subprocess.run(f"cat {lines}/a.txt | ({mapper}) | sort | ({reducer})", shell=True, capture_output=True)
    assert plain.stdout.count(b"\n") == 1000
    event = last_event("mapreduce", input=lines, mapper=mapper, reducer=reducer)
    assert (event is None and not is_control(request)) or event["row_count"] == 1000


def test_a_counter_that_passes_through_a_filter_of_standard_error_is_not_lost(tmp_path):
    """The filter holds the counter until the command has exited, and then for a moment more."""
    late_filter = "read -r line; read -r _; for _ in {1..5000}; do :; done; echo $line >&2"
    mapper = f"bash -c 'exec 2> >(exec > /dev/null; {late_filter}); cat; echo reporter:counter:input,files,1 >&2'"
    lines = folder_of(tmp_path, {f"{number}.txt": "x\n" for number in range(3)})
    assert last_event("mapreduce", input=lines, mapper=mapper, reducer="cat")["counters"] == {"input": {"files": 3}}


def test_a_child_that_keeps_the_output_open_fails_the_job_unless_it_is_redirected(tmp_path):
    job = {"input": folder_of(tmp_path / "in", {"a.txt": "x\n"}), "reducer": "cat"}
    assert "> /dev/null" in FIRSTLIGHT.fail("mapreduce", mapper="sleep 999 & cat", timeout="1s", **job)
    assert last_event("mapreduce", mapper="sleep 999 > /dev/null & cat", **job)["row_count"] == 1


@pytest.mark.parametrize(
    "written",
    [
        pytest.param(b"a,1\r\n", id="crlf"),
        pytest.param(b"\x1f\x8b\r", id="no_ending"),
        pytest.param(b"a,1\n", id="control"),
    ],
)
def test_a_reducers_output_is_written_as_it_is(tmp_path, written):
    """A reducer may write anything. Dropping a CR before an LF would change CSV, and corrupt gzip."""
    lines = folder_of(tmp_path / "in", {"a.txt": "x\n"})
    (tmp_path / "wanted").write_bytes(written)
    options = {"mapper": "cat", "reducer": "cat wanted", "file": tmp_path / "wanted", "output": tmp_path / "out"}
    assert last_event("mapreduce", input=lines, **options)
    assert (tmp_path / "out" / "part-00000").read_bytes() == written


def test_a_command_gets_a_windows_infinity_and_not_null(tmp_path):
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=1, **SMALL) as cluster:
        cluster.run("stream", "create", "s", schema="at TIMESTAMP, kg DOUBLE", time="at", lateness="1s", idle="1s")
        record = {"at": datetime.now(UTC).isoformat(), "kg": "Infinity"}
        assert cluster.api.json("POST", "/v1/streams/s/records", json.dumps(record).encode())["accepted"] == 1
        steps = [{"mapper": "cat", "reducer": "cat"}]
        program = {"input": {"windows": {"stream": "s", "size": "1s"}}, "code": {"commands": {"steps": steps}}}
        job = cluster.api.json("POST", "/v1/jobs", {"program": program, "since": "start"})["job"]
        window = next(event for event in cluster.api.watch(job) if event["type"] == "window")
        assert json.loads(window["rows"][0]["key"])["kg"] == "Infinity"


def test_a_node_does_not_delete_files_that_it_did_not_make(tmp_path):
    """A node that is started in a folder that already has a `programs` subfolder must leave it, or refuse to start."""
    home = folder_of(tmp_path / "home", {"programs/mine.py": "print('my work')\n", "spills/oil.spill": "a report"})
    command = FIRSTLIGHT.with_variables(FIRSTLIGHT_TOKEN="x" * 40)
    node = command.start("node", name="a", dir=home, cluster_dir=tmp_path / "shared", **SMALL)
    try:
        for line, _ in zip(node.stderr, range(100), strict=False):
            if "the node is up" in line:
                break
    finally:
        node.kill()
        node.wait()
    assert (home / "programs" / "mine.py").exists()
    assert (home / "spills" / "oil.spill").exists()


@pytest.mark.parametrize("zeros", ["0.0 -0.0 numpy.float32(-0.0)", "0 0.0 -0.0"])
def test_equal_numbers_are_one_key(tmp_path, monkeypatch, zeros):
    jobs, lines = module_of(tmp_path, monkeypatch, JOBS), folder_of(tmp_path / "in", {"a.txt": zeros})
    with firstlight.connect() as db:
        answer = db.run(firstlight.Job(map=jobs.zeros, reduce=jobs.total), lines)
    assert answer.pairs == [(0, 3), (("k", 0, -0.05), 3)]


KEY_JOBS = """
from decimal import Decimal
def pair(line): yield eval(line)
def each(key, values): return ((key, value) for value in values)
def shown(key, values): yield repr(key), list(values)
"""


@pytest.mark.parametrize("has_combiner", [False, True], ids=["plain", "combined"])
def test_equal_keys_arrive_in_one_fixed_spelling_with_their_values_in_order(tmp_path, monkeypatch, has_combiner):
    spellings = {
        "2.0": ["2", "Decimal(2)", "2.0"],
        "3.0": ["3.0", "3"],
        "4": ["4"],
        "Decimal('5')": ["Decimal('5.00')", "5"],
        "True": ["1", "True"],
        "Decimal('0.5')": ["Decimal('0.5')", "0.5"],
        "0.1": ["0.1"],
        "Decimal('0.1')": ["Decimal('0.1')"],
        "1e+19": ["10**19", "1e19"],
        "10000000000000000001": ["10**19 + 1"],
        "('1.0 true', 7.0)": ["('1.0 true', 7)", "('1.0 true', 7.0)"],
        "('1 1', 7)": ["('1 1', 7)"],
    }
    files = {f"{at}.txt": "".join(f"{it[at]}, {at}\n" for it in spellings.values() if it[at:]) for at in range(3)}
    jobs = module_of(tmp_path, monkeypatch, KEY_JOBS)
    job = firstlight.Job(map=jobs.pair, combine=jobs.each if has_combiner else None, reduce=jobs.shown)
    with firstlight.connect() as db:
        answer = db.run(job, folder_of(tmp_path / "in", files))
    assert sorted(answer.pairs) == sorted((key, list(range(len(it)))) for key, it in spellings.items())


BATCH_JOBS = """
import firstlight, pyarrow, pyarrow.compute
def weights(line): yield float(line), 1
@firstlight.batches
def halves(batch): return pyarrow.table({"key": batch["key"], "half": pyarrow.compute.divide(batch["key"], 2)})
"""


@pytest.mark.parametrize("weights", [(1.0, 3.0), (1.5, 1e19)], ids=["whole", "large"])
def test_a_batch_of_float_keys_is_a_column_of_floats(tmp_path, monkeypatch, weights):
    jobs = module_of(tmp_path, monkeypatch, BATCH_JOBS)
    lines = folder_of(tmp_path / "in", {"a.txt": "".join(f"{weight}\n" for weight in weights)})
    with firstlight.connect() as db:
        answer = db.run(firstlight.Job(map=jobs.weights, reduce=jobs.halves), lines)
    assert dict(answer.pairs) == {weight: weight / 2 for weight in weights}
