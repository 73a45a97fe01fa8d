"""Makes the archive of a stopped cluster that keeps saved tables, uploads and a view in a folder.

    cd tests && python -m faults.stopped_saved_tables BINARY COMMIT

Unpacking it moves the cluster, and gives its files other inodes and times.
"""

import sys
import tarfile
import tempfile
from dataclasses import replace
from pathlib import Path

from faults.stopped_format_5 import wait_for_sample
from support.machines import Nodes
from support.saved import TABLES, save_tables, upload


def archive_of(commit: str) -> Path:
    return Path(__file__).with_name(f"saved_by_{commit}.tar.xz")


def make_archive(binary: Path, commit: str, folder: Path) -> None:
    with Nodes(folder, retention="100years") as nodes:
        nodes.firstlight = replace(nodes.firstlight, path=binary)
        save_tables(api := nodes.start("a"))
        for name in TABLES:
            wait_for_sample(api, name)
        # Those releases let an administrator add the files of a saved table, and then drop that.
        path = upload(api, "rescued", b"id\n7\n")["path"]
        api.text("DELETE", "/v1/tables/rescued")
        api.json("PUT", "/v1/tables/rescued", {"path": path, "sample": "off"})
        nodes.stop("a")
    with tarfile.open(archive_of(commit), "w:xz") as archive:
        archive.add(folder / "shared", "shared")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_archive(Path(sys.argv[1]), sys.argv[2], Path(scratch))
