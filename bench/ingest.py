"""Times records on their way into a stream and its table, through three Kafka brokers on this machine.

drain:   a backlog of plain JSON messages in an existing topic, into the table and a query's windows, in records per
         CPU-second of the nodes. The time includes the 5 s of silence that close the last window.
sustain: batches by HTTP at a fixed rate: how soon they are acknowledged, the watermark's delay, and the memory.
"""

import argparse
import json
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import duckdb
import numpy as np

from bench.meter import metered
from harness.api import RefusedError
from harness.binary import RELEASE_BUILD, Firstlight
from harness.cluster import STORES, Cluster, running_cluster
from harness.kafka import Kafka, running_kafka
from harness.processes import memory_bytes, wait_until
from harness.streams import settle, watermark_s
from harness.windows import Follower

SCHEMA = """scan_time TIMESTAMP, shipment_id BIGINT, event VARCHAR, depot VARCHAR, customer_id INTEGER, service VARCHAR,
            promised_time TIMESTAMP, weight_kg DOUBLE, charge DECIMAL(12,2), scanner_id INTEGER"""
LATENESS_S = 10
BATCH = 2000
QUERY = """SELECT window_start, depot, count(*) AS n, avg((scan_time > promised_time)::INT) AS late, sum(charge) AS paid
    FROM {} GROUP BY window_start, depot"""


def sample_scans(firstlight: Firstlight, folder: Path) -> list[bytes]:
    """A million reference scans as JSON, each without its opening brace and its time."""
    firstlight.run("generate", rows=1_000_000, out=folder)
    duckdb.sql(f"COPY (SELECT * EXCLUDE (scan_time) FROM '{folder}/scans/*.parquet') TO '{folder}/scans.jsonl'")
    return [line[1:] for line in (folder / "scans.jsonl").read_bytes().splitlines()]


def opening(at_s: float) -> bytes:
    return f'{{"scan_time":"{datetime.fromtimestamp(at_s, UTC):%FT%T.%f}Z",'.encode()


def counted(follower: Follower) -> int:
    return sum(row["n"] for line in list(follower.lines) for row in json.loads(line)["rows"])


def drain(cluster: Cluster, kafka: Kafka, scans: list[bytes], options) -> None:
    kafka.create_topic("backlog", options.partitions, replicas=1)
    producer, first_s = kafka.producer(linger_ms=50, compression_type=options.compression), time.time() - 3600
    for first in range(0, options.records, BATCH):
        start, partition = opening(first_s + first / 200_000), first // BATCH % options.partitions
        while len(producer) > 50_000:
            producer.poll(0.01)
        for scan in scans[first % len(scans) : first % len(scans) + BATCH]:
            producer.produce("backlog", start + scan, partition=partition)
    producer.flush()
    for run in range(options.runs):
        began = time.monotonic()
        with metered([node.pid for node in cluster.nodes]) as usage:
            cluster.run("stream", "create", f"s{run}", schema=SCHEMA, time="scan_time", lateness="10s", topic="backlog")
            sql = QUERY.format(f"TUMBLE(s{run}, scan_time, INTERVAL '1 minute')")
            follower = Follower(cluster, job := cluster.api.submit(sql, since="start"))
            settle(cluster, f"s{run}", options.records)
            wait_until(lambda follower=follower: counted(follower) == options.records, "the windows add up")
        cluster.api.cancel(job)
        rate, memory_mib = options.records / usage.cpu_s, usage.peak_memory_bytes >> 20
        print(f"{rate:,.0f} records per CPU-second, in {time.monotonic() - began:.1f} s and {memory_mib:,} MiB")
        cluster.run("stream", "drop", f"s{run}")


def sustain(cluster: Cluster, _: Kafka, scans: list[bytes], options) -> None:
    stream = {"schema": SCHEMA, "time": "scan_time", "lateness": f"{LATENESS_S}s", "partitions": options.partitions}
    cluster.run("stream", "create", "scans", **stream)
    began_s, batches = time.time(), options.rate * options.seconds // BATCH

    def send(number: int) -> float:
        """The wait from when the batch was due, so that falling behind shows."""
        due_s, key = began_s + number * BATCH / options.rate, {"Idempotency-Key": uuid.uuid4().hex}
        time.sleep(max(0, due_s - time.time()))
        start, first = opening(due_s), number * BATCH % len(scans)
        body = start + (b"\n" + start).join(scans[first : first + BATCH])
        while True:
            try:
                cluster.nodes[number % len(cluster.nodes)].api.text("POST", "/v1/streams/scans/records", body, key)
                return time.time() - due_s
            except RefusedError as refusal:
                assert refusal.status in (429, 503), refusal  # noqa: PT017
                time.sleep(0.05)

    pids, delays_s, memory_mib = [node.pid for node in cluster.nodes], [], []
    with metered(pids) as usage, ThreadPoolExecutor(64) as threads:
        sends = [threads.submit(send, number) for number in range(batches)]
        time.sleep(5)
        while not sends[-1].done():
            delays_s.append(-watermark_s(cluster.api, "scans") + time.time() - LATENESS_S)
            memory_mib.append(sum(memory_bytes(pid, "VmRSS") for pid in pids) >> 20)
            time.sleep(0.3)
    print(settle(cluster, "scans", batches * BATCH), f"at {batches * BATCH / usage.cpu_s:,.0f} per CPU-second")
    for name, waits_s in [("acknowledged after", [it.result() for it in sends]), ("watermark behind by", delays_s)]:
        print(name, "p50 {:.2f} s, p99 {:.2f} s, worst {:.2f} s".format(*np.percentile(waits_s, [50, 99, 100])))
    print("most MiB in each sixth of the run:", [int(part.max()) for part in np.array_split(np.array(memory_mib), 6)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("measure", choices=["drain", "sustain"])
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to measure (default: this checkout's)")
    add("--nodes", type=int, default=4, help="how many nodes share this machine (default: 4)")
    add("--store", choices=STORES, default="etcd", help="where the metadata is kept (default: etcd)")
    add("--partitions", type=int, default=8, help="of the log (default: 8)")
    add("--records", type=int, default=30_000_000, help="in the backlog (default: 30 million)")
    add("--compression", default="none", help="of the backlog's messages (default: none)")
    add("--runs", type=int, default=3, help="how often the backlog is drained (default: 3)")
    add("--rate", type=int, default=200_000, help="records a second to sustain (default: 200,000)")
    add("--seconds", type=int, default=1800, help="for how long (default: 1,800)")
    options = parser.parse_args()
    firstlight = Firstlight(options.binary)
    with (
        tempfile.TemporaryDirectory() as scratch,
        running_kafka(Path(scratch, "kafka"), heap="2g", warms_up=True) as kafka,
        running_cluster(
            firstlight, Path(scratch), options.store, nodes=options.nodes, memory="4GiB", kafka=kafka.addresses
        ) as cluster,
    ):
        scans = sample_scans(firstlight, Path(scratch, "sample"))
        {"drain": drain, "sustain": sustain}[options.measure](cluster, kafka, scans, options)


if __name__ == "__main__":
    main()
