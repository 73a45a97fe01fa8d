"""A node's wrong clock must not change which of a table's files count. A `control` has the right time."""

import json
import threading
import time
from datetime import datetime
from pathlib import Path

import pytest

from faults.chaos import sandbox
from support.bugs import known_bug
from support.machines import Nodes, run_in_sandbox, wrong_clock
from support.processes import wait_until

TRUE_FILES = {"NO_FAKE_STAT": "1"}


@pytest.mark.parametrize("offset", ["+2", "-2", pytest.param("+0", id="control")])
def test_a_file_that_is_growing_is_left_for_later_though_the_nodes_clock_is_two_seconds_out(tmp_path, offset):
    run_in_sandbox(beside_a_growing_file, tmp_path, offset)


def beside_a_growing_file(folder: Path, offset: str) -> None:
    """On ramfs, as on NFS, a node does not ask Linux whether a file is open."""
    (table := folder / "table").mkdir()
    sandbox.run("mount", "-t", "ramfs", "table", table)
    (table / "old.csv").write_text("cents\n1000\n")
    with Nodes(folder) as nodes, (table / ".new.csv").open("wb", buffering=0) as file:
        api = nodes.start("a", wrong_clock(offset) | TRUE_FILES)
        nodes.firstlight.run("table", "add", "charges", table, sample="off", cluster=api.url)

        def write() -> None:
            """Each write ends within a line, as a full buffer does. So no pause can change the outcome."""
            for _ in range(20):
                time.sleep(0.25)
                file.write(b"00\n10")

        file.write(b"cents\n10")
        (table / ".new.csv").rename(table / "new.csv")
        (writer := threading.Thread(target=write)).start()
        ends = [api.run("SELECT count(*) AS n, min(cents) AS least FROM charges")[-1] for _ in range(3)]
        writer.join()
        exact = [end for end in ends if end["type"] == "final"]
        assert exact, ends
        for end in exact:
            shown = json.dumps([end["rows"], end.get("warnings")])
            assert end["rows"] == [{"n": 1, "least": 1000}], f"an exact answer has part of a file: {shown}"


@pytest.mark.parametrize("offset", ["+2h", "-2h"])
def test_a_new_file_is_watched_for_a_second_whatever_the_nodes_clock_says(tmp_path, offset):
    run_in_sandbox(beside_a_new_file, tmp_path, offset)


def beside_a_new_file(folder: Path, offset: str) -> None:
    """Only its growth shows the writer of whole lines. A busy machine can only lengthen the time that is demanded."""
    (table := folder / "table").mkdir()
    sandbox.run("mount", "-t", "ramfs", "table", table)
    (table / "old.csv").write_text("cents\n1000\n")
    with Nodes(folder) as nodes:
        api = nodes.start("a", wrong_clock(offset) | TRUE_FILES)
        nodes.firstlight.run("table", "add", "charges", table, sample="off", cluster=api.url)
        began = time.monotonic()
        (table / ".new.csv").write_text("cents\n1000\n")
        (table / ".new.csv").rename(table / "new.csv")
        assert api.run("SELECT count(*) AS n FROM charges")[-1]["rows"] == [{"n": 2}]
        assert time.monotonic() - began >= 1


@pytest.mark.parametrize(
    "offset",
    [
        pytest.param("+2h", marks=known_bug("tables-as-of-by-a-wrong-clock", match="lacks a file")),
        pytest.param("+0", id="control"),
    ],
)
def test_an_answer_has_every_file_of_the_time_that_it_names(tmp_path, offset):
    (table := tmp_path / "table").mkdir()
    (table / "old.csv").write_text("cents\n1000\n")
    with Nodes(tmp_path) as nodes:
        _, _, api = nodes.start("a"), nodes.start("b"), nodes.start("c", wrong_clock(offset) | TRUE_FILES)
        wait_until(lambda: len(api.json("GET", "/v1/nodes")) == 3, "the node knows its peers")
        nodes.firstlight.run("table", "add", "charges", table, sample="off", cluster=api.url)
        started, *_, final = api.run("SELECT count(*) AS n FROM charges")
        (table / "new.csv").write_text("cents\n2000\n")
        before_s = datetime.fromisoformat(started["as_of"]["charges"]["time"]).timestamp() - time.time()
        assert final["rows"] == [{"n": 1}]
        assert before_s < 0, f"the answer lacks a file that was there {before_s:.0f} s before the time that it names"
