"""What a node holds does not grow with the records that a stream has taken in."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from support.api import RefusedError
from support.live_stream import eventually, record, stream
from support.processes import memory_bytes, peak_memory_bytes


@pytest.mark.measured
def test_a_node_stays_within_its_memory_however_many_records_it_has_taken(tmp_path):
    """One node of 128 MiB takes 200 million records, which is 17 minutes of the brief's load, with no query. What it
    holds must not grow with their number until it is over 1.25 times `--memory`. This takes some minutes."""
    with stream(tmp_path, lateness="1m", cluster_options={"nodes": 1, "memory": "128MiB"}) as cluster:
        rng, pid = random.Random(1), cluster.nodes[0].pid
        body = "\n".join(
            f'{{"ts":"@","id":{rng.randrange(1000)},"code":"D{rng.randrange(500)}"}}' for _ in range(10_000)
        )

        def post(_) -> None:
            while True:
                with suppress(RefusedError):
                    return cluster.api.json(
                        "POST", "/v1/streams/s/records", body.replace("@", record(time.time())["ts"]).encode()
                    )
                time.sleep(0.1)

        def backlog() -> int:
            found = cluster.api.json("GET", "/v1/streams/s")["partitions"]
            return sum(it["untabled_records"] + (it["lag_messages"] or 0) for it in found)

        with ThreadPoolExecutor(2) as threads:
            for millions in range(5, 205, 5):
                list(threads.map(post, range(500)))
                eventually(lambda: backlog() == 0, 60)
                resident = memory_bytes(pid, "VmRSS") >> 20
                print(millions, resident, memory_bytes(pid, "RssAnon") >> 20, flush=True)
                assert resident <= 160, f"at rest, after {millions} million records"
                assert peak_memory_bytes(pid) >> 20 <= 160, f"at its peak, within {millions} million records"
