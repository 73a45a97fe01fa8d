"""Makes the archive of a stopped cluster whose continuous queries sort a subquery by a column that nothing else reads.

cd tests && TMPDIR=/tmp python -m faults.stopped_sorted_queries BINARY_OF_6bb287f8
"""

import sys
import tarfile
import tempfile
from dataclasses import replace
from pathlib import Path

from support.api import Api
from support.machines import Nodes
from support.scans import windows

ARCHIVE = Path(__file__).with_name("sorted_queries_of_6bb287f8.tar.xz")
PUBLISHED = 3
GROUPS = "SELECT window_start, depot, count(*) AS n, sum(kg) AS kg FROM TUMBLE(s, t, INTERVAL '1 minute') GROUP BY ALL"
SO_FAR = "OVER (PARTITION BY depot ORDER BY window_start)"
TOTAL = f"SELECT sum(n) {SO_FAR} AS x FROM (SELECT *, sum(kg) {SO_FAR} AS all_kg FROM ({GROUPS}) {{}})"
JOINED = f"SELECT region AS x, rank() OVER (ORDER BY n) FROM (SELECT * FROM ({GROUPS}) JOIN depots USING (depot) {{}})"
QUERIES = {
    "total": TOTAL.format(""),
    "sorted_total": TOTAL.format("ORDER BY all_kg DESC"),
    "joined": JOINED.format(""),
    "sorted_joined": JOINED.format("ORDER BY bays"),
}


def send(api: Api, minutes: range) -> None:
    """Six records of 100 kg in each minute."""
    for minute in minutes:
        for second in range(0, 60, 10):
            line = f'{{"t": "2026-01-01 00:{minute:02}:{second:02}", "depot": "Leeds", "kg": 100}}'
            api.json("POST", "/v1/streams/s/records", line.encode(), {"Idempotency-Key": f"{minute}:{second}"})


def make_archive(binary: Path, folder: Path) -> None:
    with Nodes(folder, retention="100years") as nodes:
        nodes.firstlight = replace(nodes.firstlight, path=binary)
        api = nodes.start("a")
        (file := folder / "depots.csv").write_text("depot,region,bays\nLeeds,north,4\nDover,south,9\n")
        nodes.firstlight.run("table", "add", "depots", file, cluster=api.url)
        stream = {"schema": "t TIMESTAMP, depot VARCHAR, kg BIGINT", "time": "t", "lateness": "10s", "partitions": 1}
        api.json("PUT", "/v1/streams/s", stream | {"idle": "100years", "history": "100years"})
        for name, sql in QUERIES.items():
            api.submit(sql, name=name, since="start")
        send(api, range(PUBLISHED + 1))
        for name in QUERIES:
            found, error = windows(api, name, PUBLISHED)
            assert len(found) == PUBLISHED, error
        nodes.stop("a")
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        archive.add(folder / "shared", "shared")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_archive(Path(sys.argv[1]), Path(scratch))
