"""Makes the archives of stopped clusters whose uploads were indexed before the first edition of the reading rules.

cd tests && python -m faults.stopped_text_uploads BINARY_OF_6bb287f8
"""

import sys
import tarfile
import tempfile
from dataclasses import replace
from pathlib import Path

from support.machines import Nodes

ARCHIVE = Path(__file__).with_name("text_uploaded_to_6bb287f8.tar.xz")
UPLOADS = {
    "mixed": (["2026-03-02 08:00:00", "2026-03-02 09:00:00+09:00"], {}),
    "day_first": (["01/03/2026", "02/04/2026"], {"date_format": "dmy"}),
    "slipped": (["01/03/2026", "03/13/2026"], {"date_format": "dmy"}),
    "commas": (["1.200", "3,5"], {"decimal_comma": True}),
}
POINTS_ARCHIVE = Path(__file__).with_name("points_uploaded_to_6bb287f8.tar.xz")
POINTS_UPLOADS = {
    "points": (["52.520", "48.1351"], {"decimal_comma": True}),
    "stray_point": (["1,200", "3.5"], {"decimal_comma": True}),
}


def make_archive(binary: Path, folder: Path, uploads: dict, target: Path) -> None:
    with Nodes(folder, retention="100years") as nodes:
        nodes.firstlight = replace(nodes.firstlight, path=binary)
        api = nodes.start("a")
        for name, (values, options) in uploads.items():
            (file := folder / "rows.csv").write_text("n;x\n" + "".join(f"{n};{x}\n" for n, x in enumerate(values)))
            nodes.firstlight.run("table", "upload", name, file, cluster=api.url, **options)
        nodes.stop("a")
    with tarfile.open(target, "w:xz") as archive:
        archive.add(folder / "shared", "shared")


if __name__ == "__main__":
    for tables, path in [(UPLOADS, ARCHIVE), (POINTS_UPLOADS, POINTS_ARCHIVE)]:
        with tempfile.TemporaryDirectory() as scratch:
            make_archive(Path(sys.argv[1]), Path(scratch), tables, path)
