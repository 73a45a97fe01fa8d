"""The nodes' CPU for each row that an answer rests on, with 80 queries at once: to a usable estimate, and to exact."""

import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from bench.meter import metered
from bench.orders import order_questions, write_orders
from bench.peer import Peer
from bench.questions import questions
from bench.scoring import Judge, print_table
from bench.stage import SCRATCH, add_with_sample, common_options, prepare_tables
from support.accuracy import Truth
from support.binary import Firstlight
from support.cluster import Cluster, running_cluster
from support.events import Recording, answers
from support.workload import Query

ANALYSTS = 80
UNTIL_USABLE = {"until_error": "5%"}


@dataclass(frozen=True)
class Rush:
    name: str
    queries: list[Query]
    options: dict


def run_at_once(cluster: Cluster, queries: list[Query], options: dict) -> list[Recording]:
    def ask(number: int) -> Recording:
        return cluster.nodes[number % len(cluster.nodes)].api.record(queries[number].sql, **options)

    with ThreadPoolExecutor(len(queries)) as analysts:
        return list(analysts.map(ask, range(len(queries))))


def stopping_early(cluster: Cluster, draw: Callable[[Random, int], list[Query]], random: Random) -> list[Query]:
    """Queries that the sample can answer. One that ran on to its exact answer would dilute the cost of a row."""
    found: list[Query] = []
    while len(found) < ANALYSTS:
        queries = draw(random, ANALYSTS)
        lasts = [answers(it.events)[-1] for it in run_at_once(cluster, queries, UNTIL_USABLE)]
        early = [query for query, last in zip(queries, lasts, strict=True) if last["coverage"] < 0.3]
        assert early, "no query stops early: give more --rows, or a denser --sample"
        found += early
    return found[:ANALYSTS]


def rows_in_period(peer: Peer, query: Query) -> int:
    """How many rows meet the query's first two conditions, which are its range of time."""
    source = re.search(r" FROM (scans s|orders).*? (WHERE .+? AND .+?'.+?')", query.sql)
    assert source
    return peer.run(f"SELECT count(*) AS n FROM {source[1]} {source[2]}").rows[0]["n"]


def measure(cluster: Cluster, judge: Judge, rush: Rush) -> list[str]:
    with metered([node.pid for node in cluster.nodes]) as usage:
        recordings = run_at_once(cluster, rush.queries, rush.options)
    rows = 0.0
    for query, recording in zip(rush.queries, recordings, strict=True):
        judge.score(recording, Truth(query, judge.peer), rush.name)
        rows += answers(recording.events)[-1]["coverage"] * rows_in_period(judge.peer, query)
    return [f"{rows / 1e6:,.0f}", f"{usage.cpu_s:.2f}", f"{usage.cpu_s * 1e9 / rows:.1f}"]


def main() -> None:
    parser = common_options(__doc__)
    parser.add_argument("--against", type=Path, help="another build, which takes turns with this one")
    parser.add_argument("--memory", help="of each node (default: its share of the machine)")
    parser.set_defaults(rows=150_000_000, layout="compacted")
    options = parser.parse_args()
    builds = [Firstlight(binary.resolve()) for binary in (options.binary, options.against) if binary]
    random, lines = Random(options.seed), []
    SCRATCH.mkdir(exist_ok=True)
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(TemporaryDirectory(prefix="bench-", dir=SCRATCH)))
        tables = prepare_tables(builds[0], scratch, options, options.layout)
        tables["orders"] = write_orders(tables["scans"].path.with_name("orders"), options.rows, options.seed)
        judge, clusters = Judge(stack.enter_context(Peer(tables))), []
        for number, build in enumerate(builds):
            sizes = {"nodes": options.nodes, "memory": options.memory}
            clusters.append(stack.enter_context(running_cluster(build, scratch / str(number), options.store, **sizes)))
            for name, table in tables.items():
                add_with_sample(clusters[-1], name, table, "off" if name == "depots" else options.sample, options.seed)
        for name, draw in (("scans", questions), ("orders", order_questions)):
            for cluster in clusters * 2:
                run_at_once(cluster, draw(random, ANALYSTS), {})
            for _ in range(options.runs):
                usable = Rush(f"{name}, to usable", stopping_early(clusters[0], draw, random), UNTIL_USABLE)
                for rush in (usable, Rush(f"{name}, to exact", draw(random, ANALYSTS), {})):
                    lines += [[rush.name, it.firstlight.path.name, *measure(it, judge, rush)] for it in clusters]
    print_table(["rush", "build", "million rows", "CPU s", "ns a row"], sorted(lines, key=lambda it: it[:2]), labels=2)
    judge.conclude([])


if __name__ == "__main__":
    main()
