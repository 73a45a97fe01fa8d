"""What a person sees: the commands that look after jobs, piped output, and the terminal."""

import csv
import io
import re
import signal

import pytest

from support import endless
from support.endless import next_estimate
from support.events import parse_event
from support.promises import assert_promises_kept
from support.tables import table_flags
from support.terminal import CTRL_C, Terminal

COMMANDS = ["demo", "generate", "sql", "watch", "jobs", "cancel", "explain", "table", "cluster"]
SUBCOMMANDS = ["table add", "table wait", "table list", "table drop", "cluster up", "cluster down", "cluster status"]


@pytest.fixture
def oracle(cluster, load, endless_tables):
    cluster.end_jobs()
    return load(endless_tables)


def line_with(word: str, text: str) -> str:
    [line] = [line for line in text.splitlines() if word in line]
    return line


def test_every_command_has_help(firstlight):
    overview = firstlight.run("--help")
    assert all(re.search(rf"^ +{command} +\w", overview, re.MULTILINE) for command in COMMANDS), overview
    for command in COMMANDS + SUBCOMMANDS:
        assert f"firstlight {command}" in firstlight.run(*command.split(), "--help")


def test_a_wrong_or_missing_token_is_explained(firstlight, cluster):
    for stranger in (firstlight, firstlight.with_variables(FIRSTLIGHT_TOKEN="wrong")):
        assert "token" in stranger.fail("jobs", cluster=cluster.urls).lower()


def test_a_job_is_listed_watched_and_cancelled(cluster, oracle):
    job = cluster.api.submit(endless.SQL, receipt=True, every="20ms")
    with cluster.firstlight.start("watch", job, cluster=cluster.nodes[2].api.url, format="jsonl") as watcher:
        watching = map(parse_event, watcher.stdout)
        events = [next(watching), next_estimate(watching)]
        assert "running" in line_with(job, cluster.run("jobs"))
        cluster.run("cancel", job)
        events += watching
    assert (watcher.returncode, events[-1]["type"]) == (0, "stopped")
    assert_promises_kept(events, endless.QUICK_SQL, oracle, recomputed_at_least=2)
    assert "stopped" in line_with(job, cluster.run("jobs"))


def test_watching_a_finished_job_shows_what_sql_showed(cluster, oracle):
    job = cluster.sql(endless.QUICK_SQL)[0]["job"]
    assert cluster.run("watch", job, format="csv") == cluster.run("sql", endless.QUICK_SQL, format="csv")
    assert "finished" in line_with(job, cluster.run("jobs"))


@pytest.mark.parametrize("command", ["watch", "cancel"])
def test_an_unknown_job_is_named(cluster, command):
    assert "0123456789abcdef" in cluster.fail(command, "0123456789abcdef")


def test_tables_and_nodes_are_listed(cluster, oracle):
    (line,) = re.findall(r"(?m)^\s*endless .*", cluster.run("table", "list"))
    assert re.search(r"parquet.*2,?000,?000|2,?000,?000.*parquet", line)
    status = cluster.run("cluster", "status")
    assert all(node.api.url in line_with(node.id, status) for node in cluster.nodes)


def test_explain_tells_the_plan_and_runs_nothing(cluster, oracle):
    text = cluster.run("explain", endless.SQL)
    assert all(word in text.lower() for word in ("endless", "lane", "block", "map", "reducer")), text
    assert not cluster.running_jobs()


def test_piped_output_is_just_the_exact_answer(firstlight, endless_tables):
    output = firstlight.run("sql", *table_flags(endless_tables), endless.QUICK_SQL, every="10ms")
    assert not re.search("[\x1b\r±]", output)
    assert [output.count(word) for word in ("mean_kg", *endless.LANES)] == [1] * 5


def test_csv_output_can_be_read_back(cluster, oracle):
    sql = """SELECT lane || ', "x"' || chr(10) AS k, sum(id) AS ids, NULL AS z FROM endless GROUP BY 1 ORDER BY 1"""
    rows = list(csv.DictReader(io.StringIO(cluster.run("sql", sql, format="csv", every="10ms"))))
    assert rows == [{"k": row["k"], "ids": str(row["ids"]), "z": ""} for row in oracle.run(sql).rows]


def test_a_closed_pipe_is_no_crash(firstlight, endless_tables):
    with firstlight.start("sql", *table_flags(endless_tables), endless.SQL, format="jsonl", every="20ms") as command:
        command.stdout.readline()
        command.stdout.close()
        assert "panicked" not in command.stderr.read()


def test_an_interrupt_ends_the_events_with_the_last_estimate(cluster, oracle):
    with cluster.firstlight.start("sql", endless.SQL, cluster=cluster.urls, format="jsonl", receipt=True) as command:
        watching = map(parse_event, command.stdout)
        events = [next(watching), next_estimate(watching)]
        command.send_signal(signal.SIGINT)
        events += watching
    assert events[-1]["type"] == "stopped"
    assert_promises_kept(events, endless.QUICK_SQL, oracle, recomputed_at_least=2)
    assert not cluster.running_jobs()


def coverage_shown(screen: str) -> str | None:
    """The coverage on screen, once a whole estimate is drawn: its intervals, a bar, the coverage and the time left."""
    progress = re.search(r"[█━▏▎▍▌▋▊▉░─].*?([\d.]+%).*left", screen)
    return progress[1] if progress and screen.count("±") >= 2 * len(endless.LANES) else None


def assert_one_table(screen: str) -> None:
    assert [screen.count(word) for word in ("mean_kg", *endless.LANES)] == [1] * 5, screen


def test_the_table_refreshes_in_place_and_ctrl_c_leaves_the_last_estimate(cluster, oracle):
    with Terminal(cluster.firstlight, "sql", endless.SQL, cluster=cluster.urls, every="50ms") as terminal:
        seen = {None}
        while len(seen) <= 3:
            seen.add(terminal.wait_for(lambda screen: (it := coverage_shown(screen)) not in seen and it))
        assert cluster.running_jobs()
        terminal.press(CTRL_C)
        assert terminal.finish() in (0, 130)
    assert_one_table(terminal.text)
    assert "±" in terminal.text
    assert "stopped" in terminal.text.lower()
    assert not terminal.screen.cursor.hidden
    assert not cluster.running_jobs()


def test_the_exact_answer_replaces_the_estimates(firstlight, endless_tables):
    with Terminal(firstlight, "sql", *table_flags(endless_tables), endless.QUICK_SQL, every="10ms") as terminal:
        assert terminal.finish() == 0
    assert_one_table(terminal.text)
    assert "±" not in terminal.text
    assert "exact" in terminal.text.lower()


def test_an_estimate_that_is_larger_than_the_screen_does_not_scroll(cluster, oracle):
    sql = endless.SQL.replace("SELECT lane,", "SELECT id % 100 AS bay, repeat(lane, 30) AS wide,")
    sql = sql.replace("GROUP BY lane ORDER BY lane", "GROUP BY 1, 2")
    with Terminal(cluster.firstlight, "sql", sql, cluster=cluster.urls, every="50ms", lines=12, columns=60) as terminal:
        screens = set()
        while len(screens) < 5:
            screens.add(terminal.wait_for(lambda screen: "%" in screen and screen not in screens and screen))
        assert not terminal.screen.history.top


def test_the_demo_shows_estimates_and_cleans_up(firstlight, tmp_path):
    with Terminal(firstlight.with_variables(TMPDIR=str(tmp_path)), "demo", rows=12_000_000) as terminal:
        terminal.wait_for(lambda screen: "±" in screen and "D001" in screen)
        assert terminal.finish() == 0
    assert "exact" in terminal.text.lower()
    assert not list(tmp_path.iterdir())
