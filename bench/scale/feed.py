"""Sends a running cluster 200,000 scans a second, and follows a continuous query on them. Run it beside `fleet`."""

import argparse
import json
import os
import tempfile
import uuid
from pathlib import Path

from bench.ingest import BATCH, LATENESS_S, SCHEMA, sample_scans
from bench.scoring import percentile
from bench.windows import QUERY, counted, send_for
from harness.api import Api
from harness.binary import RELEASE_BUILD, Firstlight
from harness.cluster import Cluster, Node
from harness.processes import wait_until
from harness.streams import settle
from harness.windows import Follower, bounds_of

# As if behind one load balancer.
DOORS = 32


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--url", required=True, help="any node's; the token is read from FIRSTLIGHT_TOKEN")
    add("--binary", type=Path, default=RELEASE_BUILD, help="the build to run commands with (default: this checkout's)")
    add("--rate", type=int, default=200_000, help="records a second (default: 200,000)")
    add("--seconds", type=int, default=120, help="for how long (default: 120)")
    add("--partitions", type=int, default=32, help="of the log (default: 32)")
    options, token, name = parser.parse_args(), os.environ["FIRSTLIGHT_TOKEN"], f"live_{uuid.uuid4().hex[:8]}"
    cluster = Cluster(Firstlight(options.binary, {"FIRSTLIGHT_TOKEN": token}), Path())
    members = Api(options.url, token).json("GET", "/v1/nodes")[-DOORS:]
    cluster.nodes = [Node(member["id"], 0, Path(), Api(member["url"], token, silence_s=5)) for member in members]
    with tempfile.TemporaryDirectory() as scratch:
        scans = sample_scans(cluster.firstlight, Path(scratch))

    stream = {"schema": SCHEMA, "time": "scan_time", "lateness": f"{LATENESS_S}s", "partitions": options.partitions}
    cluster.run("stream", "create", name, **stream)
    job = cluster.api.submit(QUERY.format(f"TUMBLE({name}, scan_time, INTERVAL '5 seconds')"))
    follower, sent = Follower(cluster, job), options.rate * options.seconds // BATCH * BATCH
    send_for(cluster, scans, options, name)

    ends_s = [bounds_of(json.loads(line))[1].timestamp() for line in list(follower.lines)]
    delays_s = [at_s - end_s - LATENESS_S for at_s, end_s in zip(follower.arrivals_s, ends_s, strict=False)]
    print(f"{len(delays_s)} windows, a median of {percentile(delays_s, 0.5):.2f} s after they could have closed")
    print(f"The slowest took {max(delays_s):.2f} s. The scans span {ends_s[-1] - ends_s[0]:.0f} s", flush=True)
    records = settle(cluster, name, sent)
    assert sum(records.values()) == sent, f"{sent} were acknowledged, and the stream has {records}"
    wait_until(lambda: counted(follower) == records["on_time"], f"the windows add up to {records}")
    print("The windows add up:", records)
    cluster.api.cancel(job)


if __name__ == "__main__":
    main()
