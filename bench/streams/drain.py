"""Firstlight and Flink take turns to drain one topic's backlog of JSON scans into one-minute windows.

Firstlight's CPU is its nodes' and etcd's, from creating the stream until every record is in the stream's table and
every window is shown. Flink's is its JVM's. The brokers' is reported apart. DuckDB checks both results.
"""

import argparse
import os
import tempfile
import time
from collections.abc import Callable
from datetime import datetime, timedelta
from pathlib import Path
from statistics import median

from bench.meter import metered
from bench.streams.flink import running_flink
from bench.streams.scans import BATCH, LATENESS_S, SCHEMA, Scans, check, moment, query
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import Cluster, running_cluster
from support.etcd import running_etcd
from support.kafka import Kafka, running_kafka
from support.streams import wait_for_records
from support.windows import Follower, bounds_of

TOPIC, WINDOW_S, SCANS_A_SECOND = "backlog", 60, 200_000


def fill(kafka: Kafka, scans: Scans, options: argparse.Namespace) -> dict[int, datetime]:
    """Produces one scan per message, as an ordinary producer would. Returns the time of each batch."""
    kafka.create_topic(TOPIC, options.partitions, replicas=1, config={"message.timestamp.type": options.timestamps})
    producer, first_s = kafka.producer(linger_ms=50, compression_type=options.compression), time.time() - 3600
    sent = {number: moment(first_s + number * BATCH / SCANS_A_SECOND) for number in range(options.records // BATCH)}
    for number, at in sent.items():
        while len(producer) > 50_000:
            producer.poll(0.01)
        for scan in scans.batch(number, at).splitlines():
            producer.produce(TOPIC, scan, partition=number % options.partitions)
    producer.flush()
    return sent


def drain(cluster: Cluster, name: str, records: int, last_end: datetime) -> list:
    """Times Firstlight on the backlog, including the second of idleness that closes the last window."""
    stream = {"schema": SCHEMA, "time": "scan_time", "lateness": f"{LATENESS_S}s", "idle": "1s", "topic": TOPIC}
    cluster.run("stream", "create", name, **stream)
    follower = Follower(cluster, job := cluster.api.submit(query(name, WINDOW_S), since="start"))
    assert wait_for_records(cluster, name, records)["on_time"] == records
    windows = follower.until(last_end)
    cluster.api.cancel(job)
    return [(bounds_of(window)[0], window["rows"]) for window in windows]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to measure (default: this checkout's)")
    add("--nodes", type=int, default=4, help="how many nodes share this machine (default: 4)")
    add("--partitions", type=int, default=8, help="of the topic (default: 8)")
    add("--records", type=int, default=30_000_000, help="in the backlog, at 250 bytes each (default: 30 million)")
    add("--compression", default="none", help="of the backlog's messages (default: none)")
    add("--timestamps", default="CreateTime", help="or LogAppendTime, which needs no survey (default: CreateTime)")
    add("--runs", type=int, default=3, help="of each, after one that warms it up (default: 3)")
    options = parser.parse_args()
    firstlight, rates = Firstlight(options.binary), {"Firstlight": [], "Flink": []}
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_kafka(Path(scratch, "kafka"), heap="2g", warms_up=True) as kafka,
        running_etcd(Path(scratch, "etcd")) as etcd,
        running_cluster(
            firstlight, Path(scratch), nodes=options.nodes, memory="4GiB", etcd=etcd.endpoints, kafka=kafka.addresses
        ) as cluster,
        running_flink(Path(scratch, "flink"), min(options.partitions, os.cpu_count())) as flink,
    ):
        scans = Scans(firstlight, Path(scratch, "sample"))
        sent = fill(kafka, scans, options)
        records, expected = len(sent) * BATCH, scans.windows(sent, WINDOW_S)
        last_end = max(expected) + timedelta(seconds=WINDOW_S)

        def timed(engine: str, pids: list[int], work: Callable, *arguments):
            began = time.monotonic()
            with metered([broker.process.pid for broker in kafka.brokers]) as brokers, metered(pids) as usage:
                outcome = work(*arguments)
            rates[engine].append(records / usage.cpu_s)
            used = f"{time.monotonic() - began:5.1f} s, {usage.peak_memory_bytes >> 20:,} MiB"
            used += f", and {brokers.cpu_s:.1f} CPU-seconds of the brokers'"
            print(f"{engine:10} {rates[engine][-1]:9,.0f} records per CPU-second, {used}", flush=True)
            return outcome

        ours = [node.pid for node in cluster.nodes] + [member.process.pid for member in etcd.members]
        for name in (f"run{run}" for run in range(1 + options.runs)):
            check(timed("Firstlight", ours, drain, cluster, name, records, last_end), expected)
            cluster.run("stream", "drop", name)
            timed("Flink", [flink.process.pid], flink.drain, name, kafka.addresses, TOPIC, WINDOW_S)
            check(flink.windows(name), expected)
    ratio = median(rates["Firstlight"][1:]) / median(rates["Flink"][1:])
    print(f"All windows are right. Without the first run of each, the medians' ratio is {ratio:.2f}")


if __name__ == "__main__":
    main()
