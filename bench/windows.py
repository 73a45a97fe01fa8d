"""Times a continuous query on one machine, with the embedded log or three Kafka brokers.

live:    scans at a fixed rate: how long after its end and the lateness each window is shown, and the nodes' memory.
replay:  queries that start from the past, on what was just sent, in records per CPU-second of the nodes.
"""

import argparse
import json
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import datetime
from itertools import count
from pathlib import Path

import numpy as np

from bench.ingest import BATCH, LATENESS_S, QUERY, SCHEMA, counted, opening, sample_scans
from bench.meter import metered
from harness.binary import RELEASE_BUILD, Firstlight
from harness.cluster import STORES, Cluster, running_cluster
from harness.kafka import running_kafka
from harness.processes import kill, memory_bytes, wait_until
from harness.streams import settle
from harness.windows import MISHAPS, Follower, bounds_of


def send_for(cluster: Cluster, scans: list[bytes], options, stream: str = "scans") -> None:
    began_s = time.time()

    def send(number: int) -> None:
        due_s, key = began_s + number * BATCH / options.rate, {"Idempotency-Key": uuid.uuid4().hex}
        time.sleep(max(0, due_s - time.time()))
        start, first = opening(time.time()), number * BATCH % len(scans)
        body = start + (b"\n" + start).join(scans[first : first + BATCH])
        for turn in count(number):
            with suppress(*MISHAPS):
                return cluster.nodes[turn % len(cluster.nodes)].api.text(
                    "POST", f"/v1/streams/{stream}/records", body, key
                )
            time.sleep(0.02)

    with ThreadPoolExecutor(64) as threads:
        list(threads.map(send, range(options.rate * options.seconds // BATCH)))


def live(cluster: Cluster, scans: list[bytes], sql: str, options) -> Follower:
    jobs = [cluster.api.submit(sql) for _ in range(options.queries)]
    follower, nodes, memory_mib = Follower(cluster, jobs[0]), list(cluster.nodes), []
    death_s = time.time() + options.seconds / 2
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(send_for, cluster, scans, options)
        while not sending.done():
            if options.kill and time.time() > death_s and len(nodes) == len(cluster.nodes):
                kill(nodes.pop(0).pid)
            memory_mib.append(sum(memory_bytes(node.pid, "VmRSS") for node in nodes) >> 20)
            time.sleep(0.3)
        sending.result()
    ends_s = [bounds_of(json.loads(line))[1].timestamp() for line in list(follower.lines)]
    delays_s = [at_s - end_s - LATENESS_S for at_s, end_s in zip(follower.arrivals_s, ends_s, strict=False)]
    figures = np.percentile(delays_s, [50, 99, 100])
    print(f"{len(delays_s)} windows after p50 {figures[0]:.2f} s, p99 {figures[1]:.2f} s, worst {figures[2]:.2f} s")
    print("most MiB in each sixth of the run:", [int(part.max()) for part in np.array_split(np.array(memory_mib), 6)])
    cluster.up()
    records = settle(cluster, "scans", options.rate * options.seconds // BATCH * BATCH)
    wait_until(lambda: counted(follower) == records["on_time"], f"the windows add up to {records}")
    print("They add up:", records)
    for job in jobs:
        cluster.api.cancel(job)
    return follower


def replay(cluster: Cluster, sql: str, last_end: datetime) -> None:
    began = time.monotonic()
    with metered([node.pid for node in cluster.nodes]) as usage:
        job = cluster.api.submit(sql, since="start")
        windows = Follower(cluster, job).until(last_end)
    cluster.api.cancel(job)
    records = sum(row["n"] for window in windows for row in window["rows"])
    print(f"{records / usage.cpu_s:,.0f} records per CPU-second, in {time.monotonic() - began:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to measure (default: this checkout's)")
    add("--store", choices=STORES, default="etcd", help="where the metadata is kept (default: etcd)")
    add("--rate", type=int, default=200_000, help="records a second (default: 200,000)")
    add("--seconds", type=int, default=120, help="for how long (default: 120)")
    add("--window", type=int, default=1, help="its length in seconds (default: 1, for many samples)")
    add("--queries", type=int, default=1, help="how many copies share the stream (default: 1)")
    add("--kill", action="store_true", help="kill the coordinator's node halfway")
    add("--kafka", action="store_true", help="keep the log in three brokers")
    options = parser.parse_args()
    firstlight = Firstlight(options.binary)
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        nodes = {"nodes": 4, "threads": 4, "memory": "4GiB"}
        if options.kafka:
            nodes["kafka"] = stack.enter_context(running_kafka(Path(scratch, "kafka"), "2g", warms_up=True)).addresses
        cluster = stack.enter_context(running_cluster(firstlight, Path(scratch), options.store, **nodes))
        scans = sample_scans(firstlight, Path(scratch, "sample"))
        cluster.run(
            "stream", "create", "scans", schema=SCHEMA, time="scan_time", lateness=f"{LATENESS_S}s", partitions=8
        )
        sql = QUERY.format(f"TUMBLE(scans, scan_time, INTERVAL '{options.window} seconds')")
        last_end = bounds_of(json.loads(live(cluster, scans, sql, options).lines[-1]))[1]
        for _ in range(3):
            replay(cluster, sql, last_end)


if __name__ == "__main__":
    main()
