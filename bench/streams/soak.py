"""A million scans a second go through Kafka, while 80 analysts query the stream's table.

It reports the nodes' memory, the windows' delays, and the waits for a usable estimate. Every window is checked
against the senders' own record, and so is the table, every 45 s. A retention bounds the disk.
"""

import argparse
import os
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import datetime
from decimal import Decimal
from itertools import count
from multiprocessing import get_context
from pathlib import Path
from random import Random

import numpy as np
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from bench.analysts import Day, script
from bench.driver import Played, play
from bench.scoring import percentile, print_table
from bench.streams.live import Run
from bench.streams.scans import BATCH, SLICES, Scans
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import Cluster, running_cluster
from support.etcd import running_etcd
from support.events import Event, final
from support.kafka import Kafka, running_kafka
from support.processes import cpu_s, memory_bytes
from support.windows import REQUEST_ERRORS
from support.workload import Query

SENDERS = 256
AUDIT_PERIOD_S = 45
# Otherwise a broker keeps what has been trimmed for up to five minutes.
BROKER_PROPERTIES = "log.retention.check.interval.ms=2000\nlog.initial.task.delay.ms=2000\n"

Batch = tuple[datetime, float, float]
"""Its event time, when it was due, and when it was acknowledged."""


@dataclass(frozen=True)
class Question:
    """The table keeps changing, so its true answer is not known beforehand, and the job says when it is usable."""

    query: Query

    def usable(self, answer: Event) -> bool:
        return answer["type"] == "final" or bool(answer.get("usable"))


@dataclass(frozen=True)
class Audit:
    """What the table held of each batch, at some time before `ended_s`."""

    ended_s: float
    times: np.ndarray
    charges: list[str]
    marked: set[datetime]


class Soak(Run):
    def __init__(self, cluster: Cluster, scans: Scans, options: argparse.Namespace):
        super().__init__(cluster, scans, options, f"{options.retention}s")
        self.numbers, self.batches, self.audits = count(), dict[int, Batch](), list[Audit]()

    def keep_sending(self) -> None:
        """A cluster that cannot keep up has taken fewer batches when the time is over."""
        while time.time() < self.ends_s:
            number = next(self.numbers)
            self.batches[number] = self.send(number)

    def keep_auditing(self) -> None:
        sql = f"SELECT scan_time, _timing, count(*) AS n, sum(charge) AS paid FROM {self.stream} GROUP BY ALL"
        while time.time() < self.ends_s:
            time.sleep(AUDIT_PERIOD_S)
            rows = final(self.cluster.sql(sql, blocking=True))["rows"]
            assert all(row["n"] == BATCH for row in rows), "the table has a part of a batch, or one twice"
            times = [datetime.fromisoformat(row["scan_time"][:-1]) for row in rows]
            marked = {at for at, row in zip(times, rows, strict=True) if row["_timing"] != "on_time"}
            self.audits.append(Audit(time.time(), np.array(times), [row["paid"] for row in rows], marked))

    def count_sampled_plans(self) -> None:
        """An estimate's `basis` cannot tell: it is `blocks` whenever the table has a file that its sample lacks."""
        plans, sql = Counter[bool](), f"SELECT depot, avg(charge) FROM {self.stream} GROUP BY depot"
        while time.time() < self.ends_s:
            time.sleep(1)
            if time.time() > self.began_s + self.options.retention:
                with suppress(*REQUEST_ERRORS):
                    plans["for its sample" in self.cluster.api.json("POST", "/v1/explain", {"sql": sql})["text"]] += 1
        print(f"Once the table had its full size, {plans[True]} of {plans.total()} plans began with its sample")

    def marked_times(self) -> set[datetime]:
        return super().marked_times().union(*(audit.marked for audit in self.audits))

    def check_audits(self) -> None:
        """Each batch has its own charge, and once it is in the table it stays for the whole retention."""
        numbers, charges = {at: number for number, (at, _, _) in self.batches.items()}, self.scans.charges()
        before: set[int] = set()
        for audit in self.audits:
            found = [numbers[at] for at in audit.times]
            assert [charges[number % SLICES] for number in found] == list(map(Decimal, audit.charges))
            gone = before.difference(found)
            assert all(self.batches[it][1] < audit.ended_s - self.options.retention for it in gone), "expired early"
            before = set(found)
        most = max(len(audit.times) for audit in self.audits) * BATCH
        print(f"All {len(self.audits)} audits of the table are right. It held at most {most:,} scans")

    def watch_resources(self, scratch: Path) -> list[list[str]]:
        """A row for each tenth of the run. The sending ends early if the disk passes its bound."""
        pids, rows = [node.pid for node in self.cluster.nodes], []
        for tenth in range(1, 11):
            began_s, used_s, taken, samples = time.time(), sum(map(cpu_s, pids)), len(self.batches), []
            while not samples or time.time() < min(self.ends_s, self.began_s + tenth * self.options.seconds / 10):
                time.sleep(1)
                disk_gb = int(subprocess.run(["du", "-sk", scratch], capture_output=True).stdout.split()[0]) * 1024e-9
                metrics = [node.api.metrics() for node in self.cluster.nodes]
                gauges = [sum(it.get(f"firstlight_{name}_bytes", 0) for it in metrics) for name in ("heap", "decoded")]
                samples.append((sum(memory_bytes(pid, "RssAnon") for pid in pids), *gauges, disk_gb))
                if disk_gb > self.options.disk and time.time() < self.ends_s:
                    print(f"Stopping early: the run takes {disk_gb:.1f} GB of disk", flush=True)
                    self.ends_s = time.time()
            seconds, (resident, heap, cached, disks_gb) = time.time() - began_s, zip(*samples, strict=True)
            counts = [time.time() - self.began_s, (len(self.batches) - taken) * BATCH / seconds]
            counts += [it / 2**20 for it in (np.median(resident), max(resident), np.median(heap), np.median(cached))]
            levels = [(sum(map(cpu_s, pids)) - used_s) / seconds, max(disks_gb), os.getloadavg()[0]]
            rows.append([*(f"{it:,.0f}" for it in counts), *(f"{it:.1f}" for it in levels)])
            print(*rows[-1], sep=" | ", flush=True)
        return rows


def report_analysts(day: Day, played: list[Played], filled_s: float) -> None:
    """An estimate's intervals are judged by the exact answer of its own job, where the analyst waited for that."""
    waits_s: dict[str, list[float]] = {"all": [], "in a rush": [], "at other times": []}
    kinds, endings, held = Counter[str](), Counter[str](), Counter[bool]()
    for it in played:
        events, keys = it.recording.events, it.ask.truth.query.keys
        usable, last = next(filter(it.ask.truth.usable, events), None), (events or [{"type": "none"}])[-1]
        for name in ("all", "in a rush" if day.is_in_rush(it.ask.at_s) else "at other times"):
            waits_s[name].append(it.recording.wait_s(usable))
        if it.ask.at_s > filled_s:
            kinds[usable["type"] if usable else "none"] += 1
        endings[last.get("message", last["type"])] += 1
        if usable and usable.get("intervals") and last["type"] == "final":
            exact = {tuple(row[key] for key in keys): row for row in last["rows"]}
            for row, intervals in zip(usable["rows"], usable["intervals"], strict=True):
                if truth := exact.get(tuple(row[key] for key in keys)):
                    held.update(low <= float(truth[column]) <= high for column, (low, high) in intervals.items())
    spread = [
        [name, str(len(waits)), *(f"{percentile(waits, share):.2f}" for share in (0.5, 0.9, 0.99, 1))]
        for name, waits in waits_s.items()
        if waits
    ]
    print_table(["seconds until usable", "asks", "median", "p90", "p99", "slowest"], spread)
    print(f"The first usable answers, once the table had its full size: {dict(kinds)}")
    print(f"The jobs' endings: {dict(endings)}")
    print(f"Of {held.total():,} of their intervals, {held[True] / max(1, held.total()):.1%} held")


def shorten_segments(kafka: Kafka) -> None:
    """A broker deletes only whole segments, and those of a stream's log would take a gigabyte by themselves."""
    admin, size = (
        kafka.admin(),
        ConfigEntry("segment.bytes", str(16 << 20), incremental_operation=AlterConfigOpType.SET),
    )
    topics = [ConfigResource("topic", name, incremental_configs=[size]) for name in admin.list_topics().topics]
    for change in admin.incremental_alter_configs(topics).values():
        change.result()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to measure (default: this checkout's)")
    add("--rate", type=int, default=1_000_000, help="scans a second (default: 1,000,000)")
    add("--seconds", type=int, default=1200, help="for how long (default: 1,200)")
    add("--analysts", type=int, default=80, help="who each ask every 30 s on average (default: 80)")
    add("--rushes", type=int, default=4, help="how often they all ask at once (default: 4)")
    add("--nodes", type=int, default=8, help="how many nodes share this machine (default: 8)")
    add("--memory", default="2GiB", help="of each node (default: 2GiB)")
    add("--brokers", type=int, choices=(1, 3), default=1, help="three take about 3 GB more of disk (default: 1)")
    add("--partitions", type=int, default=8, help="of the log (default: 8)")
    add("--windows", type=int, nargs="+", default=[60, 1], help="a query for each length in seconds (default: 60 1)")
    add("--retention", type=int, default=60, help="of the stream, in seconds (default: 60)")
    add("--disk", type=float, default=12, help="the GB at which to stop early (default: 12)")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    firstlight, day = Firstlight(options.binary.resolve()), Day(options.analysts, options.seconds, 30, options.rushes)
    brokers = {"size": options.brokers, "controllers": options.brokers, "more_properties": BROKER_PROPERTIES}
    nodes = {"nodes": options.nodes, "memory": options.memory}
    # Ended jobs keep the replaced segments of the table's sample on the disk.
    nodes["node_options"] = ("--retention", "30s")
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_kafka(Path(scratch, "kafka"), "2g", warms_up=True, own_sessions=True, **brokers) as kafka,
        running_etcd(Path(scratch, "etcd"), own_sessions=True) as etcd,
        running_cluster(firstlight, Path(scratch), etcd=etcd.endpoints, kafka=kafka.addresses, **nodes) as cluster,
        ThreadPoolExecutor(SENDERS + 2) as threads,
        # On a busy machine, the analysts must not use up the senders' share of it.
        ProcessPoolExecutor(1, get_context("spawn"), os.setsid) as analysts_session,
    ):
        scans = Scans(firstlight, Path(scratch, "sample"))
        cluster.add_table("depots", Path(scratch, "sample", "depots"))
        soak, apis = Soak(cluster, scans, options), [node.api for node in cluster.nodes]
        shorten_segments(kafka)
        works = [soak.keep_auditing, soak.count_sampled_plans, *[soak.keep_sending] * SENDERS]
        runs = [threads.submit(work) for work in works]
        analysts = script(Random(), day, apis, lambda it: Question(replace(it, sql=soak.of_the_stream(it.sql))))
        playing = analysts_session.submit(play, analysts)
        resources = soak.watch_resources(Path(scratch))
        memory = ["resident MiB: median", "most", "in use", "of that, cached columns"]
        print_table(["until s", "scans/s", *memory, "cores", "disk GB", "load"], resources)
        for run in runs:
            run.result()
        report_analysts(day, playing.result()[0], options.retention)
        soak.check_audits()
        soak.judge([soak.batches[number] for number in range(len(soak.batches))])


if __name__ == "__main__":
    main()
