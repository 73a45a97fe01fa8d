"""Steady ingest into four nodes with one continuous query, printing each node's resident MiB once a minute.

PYTHONPATH=tests .venv/bin/python -m audit.streams.memory FOLDER MINUTES [RECORDS_A_SECOND [MEMORY]]
"""

import json
import random
import sys
import threading
import time
from datetime import UTC, datetime
from pathlib import Path

from support.binary import Firstlight
from support.cluster import running_cluster
from support.processes import cpu_s, memory_bytes

folder, minutes = Path(sys.argv[1]), int(sys.argv[2])
rate, memory = int((sys.argv[3:] or [40_000])[0]), (sys.argv[4:] or ["256MiB"])[0]
SENDERS, BATCHES = 4, 20  # each sender's batches a second


def send(number: int, api) -> None:
    row = lambda: json.dumps({"ts": "@", "depot": f"D{random.randrange(500)}", "v": random.randrange(1000)})  # noqa: E731
    bodies = ["\n".join(row() for _ in range(rate // SENDERS // BATCHES)) for _ in range(50)]
    for turn in range(minutes * 60 * BATCHES):
        time.sleep(max(0, began + turn / BATCHES - time.time()))
        body = random.choice(bodies).replace("@", datetime.now(UTC).isoformat()).encode()
        try:
            sent[number] += api.json("POST", "/v1/streams/s/records", body, {"Idempotency-Key": f"{number}-{turn}"})[
                "accepted"
            ]
        except Exception as error:
            print("not sent:", repr(error)[:200], file=sys.stderr)


with running_cluster(Firstlight(), folder, nodes=4, threads=1, memory=memory) as cluster:
    cluster.run("stream", "create", "s", schema="ts TIMESTAMP, depot VARCHAR, v BIGINT", time="ts", lateness="5s")
    cluster.api.submit(
        "SELECT depot, count(*) AS n, sum(v) AS v FROM TUMBLE(s, ts, INTERVAL '1 second') GROUP BY depot", name="q"
    )
    began, sent = time.time(), [0] * SENDERS
    for number in range(SENDERS):
        threading.Thread(target=send, args=(number, cluster.nodes[number].api), daemon=True).start()
    for minute in range(minutes + 1):
        time.sleep(max(0, began + 60 * minute - time.time()))
        rss, heap = ([memory_bytes(node.pid, kind) >> 20 for node in cluster.nodes] for kind in ("VmRSS", "RssAnon"))
        cpu = round(sum(cpu_s(node.pid) for node in cluster.nodes))
        print(
            f"minute {minute}: rss {sum(rss)} {rss}, of which anonymous {sum(heap)} {heap}; "
            f"{sum(sent)} records, {cpu} cpu s",
            flush=True,
        )
