"""What many small nodes and a stream ask of etcd, and whether they let it recover from an overload.

Each of etcd's three members is held to a share of one core by being stopped and woken. For 15 s that is cut. The
stream has small batches, since etcd's work depends only on their number. Every record and window is checked at the end.
"""

import argparse
import json
import math
import multiprocessing
import os
import signal
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from itertools import count
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path
from random import choice, random
from threading import Event

from bench.scale.overheads import cpu_s
from bench.scoring import print_table
from support import streams
from support.api import Api
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import Cluster, running_cluster
from support.etcd import Etcd, running_etcd
from support.processes import last_cores, pinned_to, raise_open_file_limit
from support.windows import REQUEST_ERRORS, Follower, Judge, bounds_of

STREAM, LATENESS_S, WINDOW_S = "scans", 2, 2
QUERY = f"SELECT depot, count(*) AS n FROM TUMBLE({STREAM}, scan_time, INTERVAL '{WINDOW_S} seconds') GROUP BY depot"
METHODS = {"renewals": "LeaseKeepAlive", "grants": "LeaseGrant", "reads": "Range", "writes": "Txn", "watches": "Watch"}
COUNTERS = {name: f'grpc_server_started_total{{grpc_method="{method}"' for name, method in METHODS.items()} | {
    "events": "etcd_debugging_mvcc_events_total",
    "bytes out": "etcd_network_client_grpc_sent_bytes_total",
}
HEADER = ["a second, in all", "cores", *COUNTERS, "batches", "windows' lag s"]
ROW_S, LAST_TRIES = 15, 6
# A member may save up its share for this long.
BURST_S, TICK_S = 0.2, 0.01


def govern(pids: list[int], share: Synchronized) -> None:
    credits_s, used_s, last = dict.fromkeys(pids, 0.0), {pid: cpu_s(pid) for pid in pids}, time.monotonic()
    while True:
        time.sleep(TICK_S)
        earned_s, last = (time.monotonic() - last) * share.value, time.monotonic()
        for pid in pids:
            before_s, used_s[pid] = used_s[pid], cpu_s(pid)
            credits_s[pid] = min(credits_s[pid] + earned_s - used_s[pid] + before_s, BURST_S * share.value)
            os.kill(pid, signal.SIGCONT if credits_s[pid] > 0 else signal.SIGSTOP)


@contextmanager
def governed(etcd: Etcd, cores: float) -> Iterator[Synchronized]:
    """Holds each member to so many cores, which can be changed through the value that is yielded."""
    share, pids = multiprocessing.Value("d", cores), [member.process.pid for member in etcd.members]
    governor = multiprocessing.Process(target=govern, args=(pids, share))
    governor.start()
    try:
        yield share
    finally:
        governor.kill()
        governor.join()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextmanager
def sending(cluster: Cluster, senders: int, sent: streams.Sent) -> Iterator[None]:
    """Each sender has a batch of one scan a second, which it sends to random nodes until one takes it."""
    apis, numbers, is_over = [replace(node.api, silence_s=3) for node in cluster.nodes], count(), Event()

    def try_to_send(scan: dict, key: str) -> bool:
        with suppress(*REQUEST_ERRORS):
            return bool(streams.post(choice(apis), STREAM, [scan], key))
        return False

    def send() -> None:
        pause_s = random()
        while not is_over.wait(pause_s):
            began_s, number, key = time.time(), next(numbers), uuid.uuid4().hex
            scan = streams.scan(number, began_s + 3600 * (number % 500 == 499))
            tries_left = LAST_TRIES
            while not try_to_send(scan, key):
                tries_left -= is_over.is_set()
                assert tries_left, "the cluster has not recovered, even with no limit on etcd"
                time.sleep(1 if is_over.is_set() else 0.02)
            sent.scans.append(scan)
            pause_s = began_s + 1 - time.time()

    with ThreadPoolExecutor(senders) as threads:
        running = [threads.submit(send) for _ in range(senders)]
        try:
            yield
        finally:
            is_over.set()
    for sender in running:
        sender.result()


class Meter:
    """Makes a row of rates for each period."""

    def __init__(self, etcd: Etcd, sent: streams.Sent):
        self.etcd, self.sent, self.rows = etcd, sent, []

    def read(self) -> Counter:
        """An etcd that has collapsed may not even give its counters, which are then not numbers."""
        members = [dict.fromkeys(COUNTERS.values(), math.nan)]
        with suppress(*REQUEST_ERRORS), ThreadPoolExecutor() as threads:
            members = list(threads.map(lambda it: Api(it.url, None, silence_s=ROW_S).metrics(), self.etcd.members))
        counts = Counter(seconds=time.monotonic(), batches=len(self.sent.scans))
        counts["cores"] = sum(cpu_s(member.process.pid) for member in self.etcd.members)
        for name, prefix in COUNTERS.items():
            counts[name] = sum(value for it in members for key, value in it.items() if key.startswith(prefix))
        return counts

    def measure(self, name: str, periods: int, follower: Follower | None = None) -> None:
        after = self.read()
        for _ in range(periods):
            time.sleep(ROW_S)
            before, after = after, self.read()
            rates = {it: (after[it] - before[it]) / (after["seconds"] - before["seconds"]) for it in after}
            last_end = follower and follower.lines and bounds_of(json.loads(follower.lines[-1]))[1]
            lag = f"{max(0, time.time() - last_end.timestamp() - LATENESS_S - WINDOW_S):.0f}" if last_end else ""
            counts = [f"{rates[it]:,.0f}" for it in (*COUNTERS, "batches")]
            self.rows.append([name, f"{rates['cores']:.2f}", *counts, lag])
            print(*self.rows[-1], sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to measure (default: this checkout's)")
    add("--nodes", type=int, default=150, help="(default: 150)")
    add("--batches", type=int, default=100, help="a second (default: 100)")
    add("--cores", type=float, default=0.4, help="for each member (default: 0.4)")
    add("--squeeze", type=float, default=0.03, help="its cores during the overload (default: 0.03)")
    add("--periods", type=int, default=4, help=f"of {ROW_S} s after the overload (default: 4)")
    options, sent = parser.parse_args(), streams.Sent()
    raise_open_file_limit()
    sizes = {"nodes": options.nodes, "threads": 1, "memory": "256MiB"}
    firstlight, etcd_cores = Firstlight(options.binary.resolve()), last_cores(3)
    with ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        # As three processes among hundreds, the members would not get their shares.
        with pinned_to(etcd_cores):
            etcd = stack.enter_context(running_etcd(scratch / "etcd", size=3, own_sessions=True))
        with pinned_to(os.sched_getaffinity(0) - etcd_cores):
            cluster = stack.enter_context(running_cluster(firstlight, scratch, etcd=etcd.endpoints, **sizes))
        meter = Meter(etcd, sent)
        meter.measure("idle", 1)
        streams.create(cluster, STREAM, f"{LATENESS_S}s", partitions=32, idle="2s")
        follower = Follower(cluster, cluster.api.submit(QUERY, since="start"))
        with sending(cluster, options.batches, sent):
            time.sleep(5)
            with governed(etcd, options.cores) as share:
                meter.measure("with the stream", 1, follower)
                share.value = options.squeeze
                time.sleep(ROW_S)
                share.value = options.cores
                meter.measure("after the overload", options.periods, follower)
            print_table(HEADER, meter.rows)
        Judge(cluster, STREAM, sent).check(QUERY, WINDOW_S, WINDOW_S, follower)
        print(f"All {len(sent.scans):,} records and {len(follower.lines)} windows are right")


if __name__ == "__main__":
    main()
