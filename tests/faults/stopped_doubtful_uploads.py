"""Makes the archive of a stopped cluster whose uploads have lines that today's rules refuse, or read otherwise.

cd tests && python -m faults.stopped_doubtful_uploads BINARY_OF_6bb287f8
"""

import json
import sys
import tarfile
import tempfile
from dataclasses import replace
from pathlib import Path

from support.machines import Nodes
from support.scans import answer

ARCHIVE = Path(__file__).with_name("doubts_uploaded_to_6bb287f8.tar.xz")
ALL_OF = "SELECT * FROM {} ORDER BY 1"
UPLOADS = {
    "years": ("depot,2025,2026\nYork,10,20\nHull,30,40\n", None),
    "codes": ("D7,in\nD12,out\n", None),
    "totals": ("depot,n\nYork,10\nHull,20\nTotal,30\n", None),
    "spaced": ('id, note\n1, "Fragile" goods\n2, b\n', None),
    "dittos": ('id, note\n1, a\n2, "\n3, "\n4, b\n', None),
    "gaps": ("depot,n\nYork,10\n,\nHull,20\n,\n", None),
    "declared_gaps": ("depot,n\nYork,10\n,\nHull,20\n", "depot TEXT, n INT"),
}


def make_archive(binary: Path, folder: Path) -> None:
    with Nodes(folder, retention="100years") as nodes:
        nodes.firstlight = replace(nodes.firstlight, path=binary)
        api = nodes.start("a")
        for name, (text, schema) in UPLOADS.items():
            (file := folder / "rows.csv").write_text(text)
            nodes.firstlight.run("table", "upload", name, file, cluster=api.url, schema=schema)
        (folder / "told.json").write_text(json.dumps({name: answer(api, ALL_OF.format(name)) for name in UPLOADS}))
        nodes.stop("a")
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        for name in ("shared", "told.json"):
            archive.add(folder / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_archive(Path(sys.argv[1]), Path(scratch))
