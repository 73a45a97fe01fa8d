"""Sends scans at a fixed rate, times their windows, and checks every window against the senders' own record.

A window's delay runs from its end plus the lateness, the soonest that a watermark could pass it, until a client has it.
Without --urls, four nodes, etcd and three Kafka brokers are started on this machine.
"""

import argparse
import json
import os
import tempfile
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from datetime import datetime, timedelta
from itertools import count
from pathlib import Path
from random import Random

import numpy as np

from bench.questions import questions
from bench.scoring import print_table
from bench.streams.scans import BATCH, LATENESS_S, SCHEMA, Scans, check, moment, query
from support import streams
from support.api import Api
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import Cluster, Node, running_cluster
from support.events import final
from support.kafka import running_kafka
from support.processes import kill, memory_bytes
from support.windows import REQUEST_ERRORS, Follower, bounds_of

# Not a multiple of the time between batches, so that an event time identifies its batch.
DISORDER_S = 2.995
ANALYSTS = 80


class Run:
    def __init__(self, cluster: Cluster, scans: Scans, options: argparse.Namespace, retention: str | None = None):
        self.cluster, self.scans, self.options, self.stream = cluster, scans, options, f"scans_{uuid.uuid4().hex[:8]}"
        stream = {"schema": SCHEMA, "time": "scan_time", "lateness": f"{LATENESS_S}s", "partitions": options.partitions}
        cluster.run("stream", "create", self.stream, retention=retention, **stream)
        self.jobs = [cluster.api.submit(query(self.stream, window_s)) for window_s in options.windows]
        self.followers = [Follower(cluster, job) for job in self.jobs]
        self.began_s, self.apis = time.time(), [replace(node.api, silence_s=3) for node in cluster.nodes]
        self.ends_s = self.began_s + options.seconds
        print(f"Sending to {self.stream} from {moment(self.began_s)}, for the jobs {self.jobs}", flush=True)

    def send(self, number: int) -> tuple[datetime, float, float]:
        """Sends a batch; one in five is out of order. Returns its event time, due time and acknowledgement time."""
        due_s, key = self.began_s + number * BATCH / self.options.rate, {"Idempotency-Key": uuid.uuid4().hex}
        at = moment(due_s - DISORDER_S * (number % 5 == 4))
        body = self.scans.batch(number, at)
        time.sleep(max(0, due_s - time.time()))
        for turn in count(number):
            with suppress(*REQUEST_ERRORS):
                self.apis[turn % len(self.apis)].text("POST", f"/v1/streams/{self.stream}/records", body, key)
                return at, due_s, time.time()
            time.sleep(0.02)

    def of_the_stream(self, sql: str) -> str:
        """The scans are sent with new times, but their promises still span the month that analysts ask about."""
        sql = sql.replace("s.scan_time >=", "s.promised_time >=").replace("s.scan_time <", "s.promised_time <")
        return sql.replace("FROM scans", f"FROM {self.stream}")

    def rush(self) -> None:
        """Different queries of the stream's table, all at once and each to its exact answer."""
        asked = [it.sql for it in questions(Random(), 4 * ANALYSTS) if "JOIN" not in it.sql][:ANALYSTS]

        def ask(number: int) -> float:
            api = self.cluster.nodes[number % len(self.apis)].api
            recording = api.record(self.of_the_stream(asked[number]))
            return recording.wait_s(final(recording.events))

        with ThreadPoolExecutor(ANALYSTS) as threads:
            print(f"A rush ended after {max(threads.map(ask, range(ANALYSTS))):.1f} s", flush=True)

    def keep_rushing(self) -> None:
        while time.time() + self.options.rush < self.ends_s:
            time.sleep(self.options.rush)
            self.rush()

    def watch_nodes(self) -> list[int]:
        """Samples the nodes' memory in MiB every second. The first node coordinates the queries."""
        nodes, memory_mib = list(self.cluster.nodes), []
        while time.time() < self.ends_s:
            if self.options.kill and len(nodes) == len(self.apis) and time.time() > (self.began_s + self.ends_s) / 2:
                kill(nodes.pop(0).pid)
            memory_mib.append(sum(memory_bytes(node.pid, "VmRSS") for node in nodes) >> 20)
            time.sleep(1)
        return memory_mib

    def on_time(self, batches: list[tuple[datetime, float, float]]) -> dict[int, datetime]:
        """The batches that were on time.

        The table is trusted only for late marks, and a timely batch may not have one.
        """
        counts = streams.wait_for_records(self.cluster, self.stream, len(batches) * BATCH)
        print(counts)
        assert sum(counts.values()) == len(batches) * BATCH
        marked = self.marked_times()
        assert not marked & {at for at, _, stored_s in batches if moment(stored_s - LATENESS_S) < at}
        return {number: at for number, (at, _, _) in enumerate(batches) if at not in marked}

    def marked_times(self) -> set[datetime]:
        """The times of the batches that the table has as late or future."""
        sql = f"SELECT DISTINCT scan_time FROM {self.stream} WHERE _timing <> 'on_time'"
        return {datetime.fromisoformat(row["scan_time"][:-1]) for row in streams.rows(self.cluster, sql)}

    def judge(self, batches: list[tuple[datetime, float, float]]) -> None:
        table = [figures("acknowledgements", [(stored_s - due_s, due_s) for _, due_s, stored_s in batches])]
        for window_s, follower in zip(self.options.windows, self.followers, strict=True):
            ends_s = [bounds_of(json.loads(line))[1].timestamp() + LATENESS_S for line in list(follower.lines)]
            delays = [(at_s - due_s, due_s) for at_s, due_s in zip(follower.arrivals_s, ends_s, strict=False)]
            table.append(figures(f"windows of {window_s} s", [it for it in delays if it[1] < self.ends_s]))
        print_table(["seconds until", "count", "p50", "p99", "worst", "over 2 s", "worst was due at"], table)

        sent = self.on_time(batches)
        expected = {window_s: self.scans.windows(sent, window_s) for window_s in set(self.options.windows)}
        for window_s, follower in zip(self.options.windows, self.followers, strict=True):
            windows = follower.until(max(expected[window_s]) + timedelta(seconds=window_s))
            check([(bounds_of(window)[0], window["rows"]) for window in windows], expected[window_s])
        print(f"All {sum(len(it.lines) for it in self.followers):,} windows are right")

    def end(self) -> None:
        for job in self.jobs:
            self.cluster.run("cancel", job)
        self.cluster.run("stream", "drop", self.stream)


def is_alive(node: Node) -> bool:
    """The owner of a running cluster may have killed some of its nodes for good."""
    with suppress(*REQUEST_ERRORS):
        replace(node.api, silence_s=3).text("GET", "/healthz")
        return True
    return False


def figures(name: str, waits: list[tuple[float, float]]) -> list[str]:
    """The key figures. Each wait is paired with the time at which it began."""
    if not waits:
        return [name, "0", *[""] * 5]
    waits_s = np.array([wait_s for wait_s, _ in waits])
    spread = [f"{wait_s:.2f}" for wait_s in np.percentile(waits_s, [50, 99, 100])]
    return [name, f"{len(waits):,}", *spread, str((waits_s > 2).sum()), f"{moment(max(waits)[1]):%T}"]


@contextmanager
def cluster_for(firstlight: Firstlight, scratch: Path, options: argparse.Namespace) -> Iterator[Cluster]:
    if options.urls:
        token = os.environ["FIRSTLIGHT_TOKEN"]
        cluster = Cluster(firstlight.with_variables(FIRSTLIGHT_TOKEN=token), scratch)
        cluster.nodes = [Node(url, 0, scratch, Api(url, token), postgres="") for url in options.urls.split(",")]
        yield cluster
        return
    with ExitStack() as stack:
        nodes = {"nodes": 4, "memory": "4GiB"}
        if not options.embedded:
            nodes["kafka"] = stack.enter_context(running_kafka(scratch / "kafka", "2g", warms_up=True)).addresses
        yield stack.enter_context(running_cluster(firstlight, scratch, "etcd", **nodes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to measure (default: this checkout's)")
    add("--urls", help="of a running cluster's nodes, whose owner watches and strikes them; needs FIRSTLIGHT_TOKEN")
    add("--partitions", type=int, default=8, help="of the log (default: 8)")
    add("--rate", type=int, default=200_000, help="records a second (default: 200,000)")
    add("--seconds", type=int, default=1800, help="for how long (default: 1,800)")
    add("--windows", type=int, nargs="+", default=[60, 1], help="a query for each length in seconds (default: 60 1)")
    add("--rush", type=float, metavar="PAUSE", help="rushes of 80 batch queries, with so many seconds between them")
    add("--kill", action="store_true", help="kill the coordinator's node halfway")
    add("--embedded", action="store_true", help="use the embedded log instead of Kafka")
    options = parser.parse_args()
    firstlight = Firstlight(options.binary)
    with tempfile.TemporaryDirectory() as scratch, cluster_for(firstlight, Path(scratch), options) as cluster:
        run = Run(cluster, Scans(firstlight, Path(scratch, "sample")), options)
        with ThreadPoolExecutor(128) as senders, ThreadPoolExecutor(1) as analysts:
            sending = senders.map(run.send, range(options.rate * options.seconds // BATCH))
            rushing = options.rush and analysts.submit(run.keep_rushing)
            if not options.urls:
                sixths = np.array_split(np.array(run.watch_nodes()), 6)
                print("The nodes' most MiB in each sixth of the run:", [int(part.max()) for part in sixths])
                cluster.up()
            batches = list(sending)
        if rushing:
            rushing.result()
        cluster.nodes = list(filter(is_alive, cluster.nodes))
        run.judge(batches)
        run.end()


if __name__ == "__main__":
    main()
