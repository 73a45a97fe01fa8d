"""The shell runs what it is given, and the terminal shows nothing as more than it is."""

import pytest

import firstlight
from support.binary import Firstlight
from support.clients import SMALL, add_endless_table, create_stream, eventually, line, started
from support.cluster import running_cluster
from support.terminal import CTRL_C, Terminal


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.mark.parametrize("sql", ["SELECT 0x10 AS x", "SELECT length('a\r\nb') AS x"], ids=["hex", "crlf"])
def test_the_shell_runs_the_statement_that_it_was_given(cluster, sql):
    """The shell gives the same answer as `firstlight sql`, or refuses."""
    expected = cluster.firstlight.attempt("sql", sql, format="csv", cluster=cluster.urls)
    with started(cluster, "shell") as shell:
        printed, _ = shell.communicate(f"\\format csv\n{sql};\n".encode(), timeout=60)
    assert shell.returncode != 0 or printed.decode() == expected.stdout


def test_the_terminal_marks_a_maximum_of_text_or_time_as_so_far(cluster, tmp_path):
    """In an estimate, the latest time is no more final than the greatest number beside it."""
    add_endless_table(cluster, tmp_path)
    items = "max(kg) AS kg, max(to_timestamp(id)) AS latest"
    sql = f"SELECT {items} FROM endless WHERE levenshtein(repeat(CAST(id AS VARCHAR), 60), repeat(lane, 60)) >= 0"
    with Terminal(cluster.firstlight, "sql", sql, cluster=cluster.urls) as terminal:
        terminal.wait_for(lambda text: "ESTIMATE" in text and "1970-" in text)
        terminal.press(CTRL_C)
        terminal.finish()
        (row,) = (line for line in terminal.text.splitlines() if "1970-" in line)
    assert row.count("so far") == 2, row


def test_the_shell_cuts_a_script_at_its_semicolons_alone(cluster):
    script = "\\format csv\nSELECT 'é;' AS a; -- one; two\r\nSELECT 'x\n;' = 'y' AS b;; /* ; */ SELECT 3 AS c"
    with started(cluster, "shell") as shell:
        assert shell.communicate(script.encode())[0].decode() == "a\né;\nb\nfalse\nc\n3\n"


@pytest.mark.parametrize("command", ["sql", "progress", "python"])
def test_an_error_does_not_pass_a_records_escapes_to_the_terminal(cluster, command):
    """This escape, which an ingest token can send, sets the reader's clipboard."""
    create_stream(cluster)
    cluster.api.json("POST", "/v1/streams/s/records", line(1, "\x1b]52;c;ZXZpbA==\x07"))
    assert eventually(lambda: cluster.api.run("SELECT note FROM s")[-1]["rows"], 20)
    printed = cluster.fail("sql", "SELECT CAST(note AS INT) FROM s")
    if command == "progress":
        failed = [job for job in cluster.api.json("GET", "/v1/jobs") if job["state"] == "failed"]
        printed = "".join(cluster.run("progress", job["job"]) for job in failed)
    if command == "python":
        db = firstlight.connect(cluster.folder)
        with pytest.raises(firstlight.FirstlightError) as failure:
            db.sql("SELECT CAST(note AS INT) FROM s").exact()
        printed = f"{failure.value} {db.sql('SELECT note FROM s').exact()!r}"
    assert "\x1b]" not in printed
    assert "ZXZpbA" in printed


def test_an_explanation_does_not_pass_a_columns_escapes_to_the_terminal(cluster, tmp_path):
    (tmp_path / "t.jsonl").write_text('{"\\u001b]52;c;ZXZpbA==\\u0007": 1}\n')
    cluster.add_table("t", tmp_path / "t.jsonl")
    with started(cluster, "shell") as shell:
        in_the_shell = shell.communicate(b"EXPLAIN SELECT * FROM t;")[0].decode()
    for printed in (cluster.run("explain", "SELECT * FROM t"), in_the_shell):
        assert "\x1b]" not in printed
        assert "]52;c;" in printed
