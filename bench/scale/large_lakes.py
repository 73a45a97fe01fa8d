"""What very many files cost as a folder, as Delta Lake and as Iceberg. They are links to a few small local files."""

import argparse
import os
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from statistics import median

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake.transaction import AddAction
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

from bench.scale.large_table import cluster_for, first_estimate, megabytes, nodes_cpu_s
from bench.scoring import print_table
from bench.stage import SCRATCH, add_data_options
from support.binary import Firstlight
from support.cluster import Cluster
from support.events import final
from support.lakes import Delta, Iceberg
from support.processes import peak_memory_bytes

FIELDS = [pa.field(name, pa.int64(), metadata={"PARQUET:field_id": id}) for name, id in [("depot", "1"), ("kg", "2")]]
ROWS = pa.table({"depot": [number % 7 for number in range(100)], "kg": range(100)}, pa.schema(FIELDS))
LINKS_MAX = 50_000
COMMIT_FILES = 10_000


def link(folder: Path, numbers: range) -> list[Path]:
    folder.mkdir(exist_ok=True)
    files = [folder / f"{number:07}.parquet" for number in numbers]
    for number, file in zip(numbers, files, strict=True):
        if number % LINKS_MAX == 0:
            pq.write_table(ROWS, file)
        else:
            os.link(folder / f"{number // LINKS_MAX * LINKS_MAX:07}.parquet", file)
    return files


def commit(lake: Delta | Iceberg | None, files: list[Path]) -> None:
    size = files[0].stat().st_size
    if isinstance(lake, Delta):
        added = [AddAction(file.as_uri(), size, {}, 0, True, f'{{"numRecords": {len(ROWS)}}}') for file in files]
        lake.table.create_write_transaction(added, "append", ROWS.schema)
    elif isinstance(lake, Iceberg):
        facts = {"content": DataFileContent.DATA, "file_format": FileFormat.PARQUET, "partition": Record()}
        facts |= {"record_count": len(ROWS), "file_size_in_bytes": size}
        with lake.table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
            for file in files:
                append.append_data_file(DataFile.from_args(file_path=file.as_uri(), **facts))


def cost(cluster: Cluster, step: Callable[[], object]) -> str:
    began, before_s = time.monotonic(), nodes_cpu_s(cluster)
    step()
    return f"{time.monotonic() - began:.2f}; {nodes_cpu_s(cluster) - before_s:.2f}"


def measure(cluster: Cluster, path: Path, add_one_file: Callable[[], object], files: int) -> list[str]:
    check = partial(cluster.run, "table", "wait", "t")
    costs = [
        cost(cluster, lambda: cluster.add_table("t", path, check_every="1h", newest_metadata=True)),
        cost(cluster, check),
    ]
    add_one_file()
    costs.append(cost(cluster, check))
    peak = megabytes([max(peak_memory_bytes(node.pid) for node in cluster.nodes)])
    starts = [first_estimate(cluster, "SELECT depot, sum(kg) FROM t GROUP BY 1")[0] for _ in range(5)]
    assert final(cluster.api.run("SELECT count(*) AS n FROM t"))["rows"] == [{"n": (files + 1) * len(ROWS)}]
    return [*costs, f"{median(starts):.3f}", peak]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_data_options(parser)
    parser.add_argument("--files", type=int, default=250_000, help="(default: 250,000)")
    parser.add_argument("--nodes", type=int, default=2, help="how many nodes of two threads (default: 2)")
    options, lines = parser.parse_args(), []
    SCRATCH.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=options.data or SCRATCH) as folder:
        scratch = Path(folder)
        files, new = link(scratch / "files", range(options.files)), scratch / "files" / "new.parquet"

        def add_one_file(lake: Delta | Iceberg | None) -> None:
            pq.write_table(ROWS, new)
            commit(lake, [new])

        lakes = {"folder": None, "Delta": Delta(scratch, ROWS.schema), "Iceberg": Iceberg(scratch, ROWS.schema)}
        for name, lake in lakes.items():
            for first in range(0, len(files), COMMIT_FILES):
                commit(lake, files[first : first + COMMIT_FILES])
            with cluster_for(Firstlight(options.binary.resolve()), scratch / f"on-{name}", options) as cluster:
                path = lake.root if lake else new.parent
                lines.append([name, *measure(cluster, path, partial(add_one_file, lake), len(files))])
    print_table(["Seconds; CPU-s", "`table add`", "A check", "One new file", "To `started`", "A node's peak"], lines)


if __name__ == "__main__":
    main()
