"""The setup of a benchmark: its options, its data, a cluster, and DuckDB beside it."""

import argparse
import os
import random
import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from bench.peer import Peer
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import STORES, Cluster, running_cluster
from support.processes import pinned_to
from support.tables import Table, Tables
from support.workload import LATE_BY_DEPOT, LAYOUTS, reference_tables

FULL_ROWS = 600_000_000
# A row takes about 15 bytes. The rest is room for spills.
DISK_BYTES_PER_ROW = 40
SCRATCH = Path(__file__).resolve().parents[1] / ".cache"


@dataclass(frozen=True)
class Stage:
    cluster: Cluster
    peer: Peer
    random: random.Random
    tables: Tables

    @property
    def node_pids(self) -> list[int]:
        return [node.pid for node in self.cluster.nodes]


def add_data_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to measure (default: this checkout's)")
    add("--rows", type=int, help=f"how many scans to generate (default: {FULL_ROWS:,}, or as many as the disk allows)")
    add("--data", type=Path, help="a folder with scans/ and depots/ to reuse; if it has none, they are made and kept")
    add("--seed", type=int, default=random.randrange(2**31), help="of the data and the queries (default: a fresh one)")


def common_options(description: str) -> argparse.ArgumentParser:
    """A benchmark may add one of these options again, to give it another meaning."""
    parser = argparse.ArgumentParser(description=description, conflict_handler="resolve")
    add_data_options(parser)
    add = parser.add_argument
    add("--layout", choices=LAYOUTS, help="how the scans are stored (default: in_order, or as they are in --data)")
    add("--sample", default="default", metavar="default|off|1/N", help="the scans' sample (default: the build's own)")
    add("--nodes", type=int, default=4, help="how many nodes share this machine (default: 4)")
    add("--memory", help="of each node (default: its share of the machine's)")
    add("--store", choices=STORES, default="embedded", help="where the metadata is kept (default: embedded)")
    add("--runs", type=int, default=3, help="how often each measurement is made (default: 3)")
    return parser


def add_with_sample(cluster: Cluster, name: str, table: Table, sample: str, seed: int) -> None:
    """Adds a table, and waits until its sample, if it has one, is whole."""
    if sample == "off":
        cluster.add_table(name, table.path)
    else:
        cluster.add_table(name, table.path, sample=None if sample == "default" else sample, sample_seed=seed)
        cluster.run("table", "wait", name)


@contextmanager
def set_stage(options: argparse.Namespace, node_cores: set[int] | None = None) -> Iterator[Stage]:
    """DuckDB may use every core, even if the nodes keep to `node_cores`."""
    node_cores = node_cores or os.sched_getaffinity(0)
    firstlight = Firstlight(options.binary.resolve())
    # Not the system's temporary folder, which is often in memory.
    SCRATCH.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch:
        tables = prepare_tables(firstlight, Path(scratch), options, options.layout)
        size = {"nodes": options.nodes} | ({"memory": options.memory} if options.memory else {})
        with Peer(tables) as peer, ExitStack() as stack:
            with pinned_to(node_cores):
                cluster = stack.enter_context(running_cluster(firstlight, Path(scratch), options.store, **size))
            cluster.add_table("depots", tables["depots"].path)
            add_with_sample(cluster, "scans", tables["scans"], options.sample, options.seed)
            rows = peer.run("SELECT count(*) AS n FROM scans").rows[0]["n"]
            cores = len(node_cores)
            print(f"{rows:,} rows in the page cache; {options.nodes} nodes on {cores} cores; seed {options.seed}")
            print(f"{firstlight.path}; the machine's load before the start was {os.getloadavg()[0]:.1f}", flush=True)
            # Warm up: one-time work, such as loading the table's index, is not what is being measured.
            cluster.api.run(LATE_BY_DEPOT.sql)
            peer.time(LATE_BY_DEPOT.sql)
            yield Stage(cluster, peer, random.Random(options.seed), tables)


@contextmanager
def second_stage(first: Stage, binary: Path, options: argparse.Namespace) -> Iterator[Stage]:
    """A cluster of another build on the same tables, added with no sample, so that the two can take turns."""
    with (
        tempfile.TemporaryDirectory(prefix="bench-", dir=SCRATCH) as scratch,
        running_cluster(Firstlight(binary.resolve()), Path(scratch), options.store, nodes=options.nodes) as cluster,
    ):
        cluster.add_tables(first.tables)
        cluster.api.run(LATE_BY_DEPOT.sql)
        yield Stage(cluster, first.peer, random.Random(options.seed), first.tables)


def prepare_tables(
    firstlight: Firstlight, scratch: Path, options: argparse.Namespace, layout: str | None = None
) -> Tables:
    """The reference tables, in the page cache."""
    folder = options.data or scratch / "data"
    layout_note = folder / "layout.txt"
    if not (folder / "depots").exists():
        folder.mkdir(parents=True, exist_ok=True)
        rows = options.rows or min(FULL_ROWS, shutil.disk_usage(folder).free // DISK_BYTES_PER_ROW)
        print(f"Generating {rows:,} rows in {folder}", flush=True)
        firstlight.run("generate", rows=rows, out=folder, seed=options.seed, layout=layout)
        layout_note.write_text(layout or LAYOUTS[0])
        # Otherwise the kernel would be writing them out during the first measurements.
        os.sync()
    elif layout and layout_note.exists() and (found := layout_note.read_text()) != layout:
        sys.exit(f"{folder} holds the layout {found}, not {layout}: choose another --data")
    tables = reference_tables(folder)
    _fill_page_cache(tables)
    return tables


def _fill_page_cache(tables: Tables) -> None:
    for table in tables.values():
        for file in table.files():
            with file.open("rb") as source, open(os.devnull, "wb") as nowhere:
                shutil.copyfileobj(source, nowhere)
