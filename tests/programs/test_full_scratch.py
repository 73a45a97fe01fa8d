"""A command's output does not count if its node's disk was full while it ran."""

from pathlib import Path

import pytest

from faults.chaos import sandbox
from support.machines import Nodes, run_in_sandbox
from support.small_jobs import commands

PARCELS = 600_000


@pytest.mark.parametrize("disk", ["full", "control"])
def test_a_pipeline_counts_every_record_or_fails_on_a_full_disk(tmp_path, disk):
    run_in_sandbox(counting_distinct_parcels, tmp_path, disk)


def counting_distinct_parcels(folder: Path, case: str) -> None:
    """Nothing of the node's own spills, but `sort` needs temporary files."""
    (lines := folder / "parcels.txt").write_text("".join(f"P{number}\n" for number in range(PARCELS)))
    disk = sandbox.mount_disk(folder / "a", 64)
    with Nodes(folder, memory="1GiB") as nodes:
        api = nodes.start("a")
        if case == "full":
            sandbox.fill(disk)
        body = commands(lines, "cat", "cut -f 1 | sort -u | wc -l", reducers=1, blocking=True)
        *_, last = api.watch(api.json("POST", "/v1/jobs", body)["job"])
        if case == "control" or last["type"] == "final":
            found = int(last["rows"][0]["key"])
            assert found == PARCELS, f"it counted {found}"
