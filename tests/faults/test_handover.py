"""A cluster that 96875c7 stopped cleanly goes on under this build, with each of its records and windows once.

`stopped_by_96875c7.tar.xz` is such a cluster's shared folder. `python -m faults.test_handover OLD_BINARY` made it.
"""

import shutil
import sys
import tarfile
import tempfile
from dataclasses import replace
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from support.machines import Nodes, away, flip_a_bit
from support.processes import wait_until
from support.scans import answer, create, deliver, tabled, windows, within
from support.streams import reply_status, scan

ARCHIVE = Path(__file__).with_name("stopped_by_96875c7.tar.xz")
SQL = "SELECT count(*) AS n, sum(id) AS ids FROM TUMBLE(scans, scan_time, INTERVAL '10 seconds')"
FIRST_S, TABLED, LOGGED = 1_700_000_000, 75, 85


def send(api, numbers: range) -> None:
    for number in numbers:
        deliver(api, [scan(number, FIRST_S + number)], str(number))


def make_archive(old_binary: Path, folder: Path) -> None:
    """Some records are in the table and some only in the log. Some windows are published, and one is half read."""
    with Nodes(folder) as nodes:
        nodes.firstlight = replace(nodes.firstlight, path=old_binary)
        api = nodes.start("a")
        create(api, "1s", partitions=2, idle="100years", history="100years")
        api.submit(SQL, name="busy", since="start")
        api.submit("SELECT 42 AS n", idempotency_key="finished")
        send(api, range(TABLED))
        assert within(60, lambda: tabled(api) == TABLED)
        assert len(windows(api, "busy", 6)[0]) == 6
        assert answer(api, "SELECT count(*) > 5 AS some FROM busy") == [{"some": True}]
        with away(next(folder.glob("shared/store/*/streams/*/table"))):
            send(api, range(TABLED, LOGGED))
            assert tabled(api) == TABLED
            nodes.stop("a")
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        archive.add(folder / "shared", "shared")


def test_a_cluster_that_96875c7_stopped_hands_over_each_record_and_window_once(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    with Nodes(tmp_path) as nodes:
        api, total = nodes.start("a"), 130
        assert reply_status(api, "scans", [scan(-1, FIRST_S)], str(LOGGED - 1)) == 409
        send(api, range(LOGGED - 1, total))
        assert within(60, lambda: tabled(api) == total)
        found = answer(api, "SELECT id, _timing FROM scans ORDER BY id")
        assert found == [{"id": number, "_timing": "on_time"} for number in range(total)]

        expected = [{"n": 10, "ids": sum(range(first, first + 10))} for first in range(0, 100, 10)]
        published, error = windows(api, "busy", len(expected), 60)
        assert (error, [window["rows"][0] for window in published]) == (None, expected)
        assert answer(api, "SELECT n, ids FROM busy WHERE window_seq <= 10 ORDER BY window_seq") == expected
        *_, final = api.watch(api.submit("SELECT 42 AS n", idempotency_key="finished"))
        assert final["rows"] == [{"n": 42}]


def finish_upgrade(nodes: Nodes) -> None:
    nodes.start("a")
    wait_until(lambda: "format 7 is complete" in (nodes.folder / "a.log").read_text(), "the upgrade is complete")
    nodes.stop("a")


def kill_while_it_seals(nodes: Nodes, file: Path) -> None:
    """A folder is in the way of one file's seal, so the node dies with only the others sealed."""
    (obstacle := file.with_suffix(".parquet.seal")).mkdir()
    api = nodes.start("a")
    wait_until(lambda: "cannot finish the upgrade" in (nodes.folder / "a.log").read_text(), "the upgrade is under way")
    assert within(60, lambda: tabled(api) == LOGGED)
    assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": number} for number in range(LOGGED)]
    nodes.running["a"].kill()
    nodes.running["a"].wait()
    obstacle.rmdir()


@pytest.mark.parametrize("is_killed", [False, True], ids=["undisturbed", "killed"])
def test_a_bit_that_flips_after_the_upgrade_in_a_file_that_96875c7_wrote_is_never_shown(tmp_path, is_killed):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    (file,) = tmp_path.glob("shared/store/*/streams/*/table/0-*.parquet")
    # Snappy keeps the start of the ids' dictionary as it is, so this turns the id 1 into 17.
    ids = next(it for it in pq.read_metadata(file).row_group(0).to_dict()["columns"] if it["path_in_schema"] == "id")
    at = file.read_bytes().index(b"\1\0", ids["dictionary_page_offset"])
    with Nodes(tmp_path) as nodes:
        if is_killed:
            kill_while_it_seals(nodes, file)
        finish_upgrade(nodes)
        flip_a_bit(file, at)
        api = nodes.start("a")
        assert within(60, lambda: tabled(api) == LOGGED)
        assert f"{file.name} is corrupt" in answer(api, "SELECT sum(id) AS ids FROM scans")

        flip_a_bit(file, at)
        assert answer(api, "SELECT id FROM scans ORDER BY id") == [{"id": number} for number in range(LOGGED)]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_archive(Path(sys.argv[1]), Path(scratch))
