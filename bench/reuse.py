"""What reuse saves a repeated query and a dashboard, and what it costs a query that nobody repeats."""

import re
import shutil
import statistics
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from itertools import count
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import pyarrow.parquet as pq

from bench.questions import LOG_START, questions
from bench.scoring import print_table
from bench.stage import SCRATCH, common_options, prepare_tables
from support.api import Api, RefusedError
from support.binary import REUSE, Firstlight
from support.cluster import Cluster, running_cluster
from support.events import final
from support.workload import LATE_BY_DEPOT

PANELS, REFRESH_S = 50, 10
GROWTH_ROWS, GROWTH_S = 50_000, 3
# The log has only a month, so a range of 27 days moves by the share that a day is of 90.
RANGE = timedelta(days=27)


class Scans:
    """A copy of the scans, which gains and loses files."""

    def __init__(self, cluster: Cluster, source: Path, folder: Path):
        self.cluster, self.folder, self.names = cluster, shutil.copytree(source, folder), count()
        files = sorted(folder.rglob("*.parquet"))
        self.rows, self.newest = sum(pq.read_metadata(file).num_rows for file in files), pq.read_table(files[-1])

    def grow(self, rows: int) -> None:
        draft = self.folder.with_name("draft.parquet")
        pq.write_table(self.newest.slice(0, rows), draft, row_group_size=1 << 17, store_decimal_as_integer=True)
        draft.rename(self.folder / f"z{next(self.names):05}.parquet")

    def expire(self) -> None:
        min(self.folder.rglob("*.parquet")).unlink()

    def settle(self) -> None:
        """Waits until the table and its sample have the change, so that the build's CPU is not counted."""
        final(self.cluster.api.run("SELECT * FROM scans LIMIT 1"))
        self.cluster.run("table", "wait", "scans")


def cpu_ms(cluster: Cluster) -> float:
    """By the processes' own clocks. Those of `/proc` tick only every 10 ms."""
    return 1000 * sum(time.clock_gettime(~node.pid << 3 | 2) for node in cluster.nodes)


def timed(cluster: Cluster, sql: str, copies: int = 1, **options) -> tuple[float, list]:
    before = cpu_ms(cluster)
    with ThreadPoolExecutor(copies) as askers:
        recordings = list(askers.map(lambda _: cluster.api.record(sql, **options), range(copies)))
    return cpu_ms(cluster) - before, final(recordings[-1].events)["rows"]


def compare(cluster: Cluster, sql: str, copies: int = 1) -> tuple[float, float]:
    """The CPU with reuse, and then without."""
    (reusing_ms, rows), (afresh_ms, expected) = (timed(cluster, sql, copies, reuse=it) for it in (True, False))
    assert sorted(map(str, rows)) == sorted(map(str, expected)), f"reuse has changed the answer of {sql}"
    return reusing_ms, afresh_ms


def repeats(cluster: Cluster, scans: Scans, runs: int) -> list[list[str]]:
    sql, numbers = LATE_BY_DEPOT.sql, count(2)

    def in_range(step: int) -> str:
        start = LOG_START + step * RANGE / 90
        return sql.replace("WHERE", f"WHERE scan_time >= '{start}' AND scan_time < '{start + RANGE}' AND")

    def after(change: Callable[[], None]) -> str:
        change()
        scans.settle()
        return sql

    cases: dict[str, tuple[Callable[[int], str], int]] = {
        "the same again": (lambda _: sql, 1),
        "another HAVING": (lambda run: f"{sql} HAVING count(*) > {run}", 1),
        "after growth of 1%": (lambda _: after(lambda: scans.grow(scans.rows // 100)), 1),
        "after an expiry": (lambda _: after(scans.expire), 1),
        "a range, a 90th later": (in_range, 1),
        "20 at once, all new": (lambda _: sql.replace("THEN 1", f"THEN {next(numbers)}"), 20),
    }
    lines = []
    for name, (query_of, copies) in cases.items():
        timed(cluster, query_of(0))
        pairs = [compare(cluster, query_of(run), copies) for run in range(1, runs + 1)]
        lines.append([name, *(f"{reusing:.0f} / {afresh:.0f} = {reusing / afresh:.1%}" for reusing, afresh in pairs)])
    return lines


def never_repeated(cluster: Cluster, random: Random, runs: int) -> list[str]:
    """Each query has its own alias for the table, so no two share a memo. The two ways take turns to go first."""
    shares, aliases = [], count()
    for _ in range(runs):
        spent = {True: 0.0, False: 0.0}
        for place, query in enumerate(questions(random, 40)):
            sql = re.sub(r"\bs\b", f"s{next(aliases)}", query.sql)
            timed(cluster, sql, reuse=False)
            for reuse in (place % 2 == 0, place % 2 == 1):
                spent[reuse] += timed(cluster, sql, reuse=reuse)[0]
        shares.append(f"{spent[True]:.0f} / {spent[False]:.0f} = {spent[True] / spent[False]:.1%}")
    return ["40 that nobody repeats", *shares]


def dashboard(cluster: Cluster, scans: Scans, panels: list[str], viewers: int, reuse: bool, seconds: int) -> list[str]:
    """Each viewer has a token, and asks for each panel at a time of its own. A wait counts from that time."""
    random, asks = Random(viewers), []
    for viewer in range(viewers):
        token = cluster.api.json("POST", "/v1/tokens", {"user": f"viewer{viewer}", "role": "analyst"})["token"]
        api = Api(cluster.nodes[viewer % len(cluster.nodes)].api.url, token)
        for sql in panels:
            phase_s = random.uniform(0, REFRESH_S)
            asks += [(start_s + phase_s, api, sql) for start_s in range(0, seconds, REFRESH_S)]

    def ask(due: float, api: Api, sql: str) -> float | None:
        try:
            is_exact = api.record(sql, reuse=reuse).lines[-1].startswith(b'{"type":"final"')
        except RefusedError:
            return None
        return time.monotonic() - due if is_exact else None

    def grow() -> None:
        while not is_over.wait(GROWTH_S):
            scans.grow(GROWTH_ROWS)

    is_over, began, before_ms, asked = threading.Event(), time.monotonic(), cpu_ms(cluster), []
    with ThreadPoolExecutor(1000) as threads:
        growing = threads.submit(grow)
        for at_s, api, sql in sorted(asks, key=lambda it: it[0]):
            time.sleep(max(0.0, began + at_s - time.monotonic()))
            asked.append(threads.submit(ask, began + at_s, api, sql))
        is_over.set()
        growing.result()
    waits = sorted(wait for it in asked if (wait := it.result()) is not None)
    cores = (cpu_ms(cluster) - before_ms) / 1000 / (time.monotonic() - began)
    figures = [f"{statistics.median(waits):.2f}", f"{waits[len(waits) * 99 // 100]:.2f}", f"{cores:.2f}"]
    return [str(viewers), "on" if reuse else "off", f"{1 - len(waits) / len(asks):.1%}", *figures]


def main() -> None:
    parser = common_options(__doc__)
    parser.add_argument("--viewers", type=int, nargs="*", default=[4, 20, 100], help="of the dashboard, in turn")
    parser.add_argument("--seconds", type=int, default=30, help="for how long they view it")
    parser.set_defaults(rows=100_000_000, layout="compacted")
    options = parser.parse_args()
    firstlight, random = Firstlight(options.binary.resolve(), {REUSE: "on"}), Random(options.seed)
    SCRATCH.mkdir(exist_ok=True)
    with TemporaryDirectory(prefix="bench-", dir=options.data or SCRATCH) as name:
        scratch = Path(name)
        tables = prepare_tables(firstlight, scratch, options, options.layout)
        with running_cluster(firstlight, scratch, options.store, nodes=options.nodes, memory=options.memory) as cluster:
            scans = Scans(cluster, tables["scans"].path, scratch / "scans")
            sample = None if options.sample == "default" else options.sample
            cluster.add_table("depots", tables["depots"].path)
            cluster.add_table("scans", scans.folder, sample, sample_ids=0, overlaps="append")
            scans.settle()
            panels = [query.sql for query in questions(random, PANELS)]
            for sql in [LATE_BY_DEPOT.sql, *panels] * 2:
                timed(cluster, sql, reuse=False)
            if options.runs:
                lines = [*repeats(cluster, scans, options.runs), never_repeated(cluster, random, options.runs)]
                print_table(["CPU ms, with reuse / without", *(f"run {it + 1}" for it in range(options.runs))], lines)
            for sql in panels:
                timed(cluster, sql)
            loads = [(viewers, False) for viewers in options.viewers[:1]] + [(it, True) for it in options.viewers]
            lines = [dashboard(cluster, scans, panels, *load, options.seconds) for load in loads]
            print_table(["viewers", "reuse", "refused or failed", "median s", "p99 s", "cores"], lines)


if __name__ == "__main__":
    main()
