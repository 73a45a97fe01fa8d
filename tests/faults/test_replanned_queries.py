"""A continuous query goes on after an upgrade, even if the new build plans it with a column that the old one pruned."""

import shutil
from pathlib import Path

import pytest

from faults.stopped_sorted_queries import ARCHIVE, PUBLISHED, send
from support.machines import Nodes
from support.scans import windows


def after_the_upgrade(folder: Path, name: str) -> tuple[list, str | None]:
    """The value of each of a query's first five windows, and the error that ended it, if one did."""
    shutil.unpack_archive(ARCHIVE, folder)
    with Nodes(folder, retention="100years") as nodes:
        api = nodes.start("a")
        send(api, range(PUBLISHED + 1, 6))
        found, error = windows(api, name, 5, seconds=120)
        return [window["rows"][0]["x"] for window in found], error


@pytest.mark.parametrize("name", ["sorted_total", "total"])
def test_a_running_total_goes_on(tmp_path, name):
    totals, error = after_the_upgrade(tmp_path, name)
    assert (totals, error) == ([6, 12, 18, 24, 30], None), f"the totals are {totals}"


@pytest.mark.parametrize("name", ["sorted_joined", "joined"])
def test_a_join_goes_on_without_its_tables_file(tmp_path, name):
    regions, error = after_the_upgrade(tmp_path, name)
    assert (regions, error) == (["north"] * 5, None), f"it ended with {error}"
