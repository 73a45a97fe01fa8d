"""Records what this machine and its nodes have spent so far, and serves the record: `GET /?since=UNIX_TIME`.

It counts the cores that it may run on itself, and ends with its nodes. Their token is read from FIRSTLIGHT_TOKEN.
The record holds only counters, and is served to anyone who can reach `--listen`.
"""

import argparse
import json
import os
import re
import time
from collections import deque
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from urllib.parse import parse_qs, urlsplit

PORT = 7409
SAMPLES_MAX = 10_000
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
COMPUTE_THREADS = re.compile("compute|shuffle|relief|reading|catch-up|stage-")
METRICS = {
    "chunks": "chunks_mapped_total",
    "shuffled": "shuffle_bytes_total",
    "fetched": "cache_fetched_bytes_total",
}

Counters = dict[str, float]


def machine_counters(cores: set[int]) -> Counters:
    """Times are in seconds."""
    names = {f"cpu{core}" for core in cores}
    lines = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    by_core = [map(int, line[1:9]) for line in lines if line[0] in names]
    user, nice, system, idle, disk, irq, softirq, steal = (sum(it) * TICK_S for it in zip(*by_core, strict=True))
    links = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes pass two interfaces, so only the busiest is counted.
    sent, packets = max((int(link[8]), int(link[9])) for link in links)
    busy = user + nice + system + irq + softirq
    return {"busy": busy, "idle": idle, "disk": disk, "steal": steal, "sent": sent, "packets": packets}


class Node:
    def __init__(self, pid: str, url: str, timeout_s: float):
        self.url, self.folder = url, Path("/proc") / pid
        self._connection = HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)
        # The kernel forgets a thread that has ended, so each one's last reading is kept.
        self._threads: dict[str, tuple[int, ...]] = {}
        self._counters: Counters = dict.fromkeys(["cpu", "compute", "queued", "resident", *METRICS], 0)

    def counters(self) -> Counters:
        """What cannot be read keeps its last value."""
        with suppress(OSError):
            self._read_kernel()
        try:
            self._read_metrics()
        except (OSError, HTTPException):
            self._connection.close()
        return dict(self._counters)

    def _read_kernel(self) -> None:
        stat = (self.folder / "stat").read_text().rsplit(")", 1)[1].split()
        for task in (self.folder / "task").iterdir():
            with suppress(OSError):
                if COMPUTE_THREADS.match((task / "comm").read_text()):
                    self._threads[task.name] = tuple(map(int, (task / "schedstat").read_text().split()))
        ran, queued = (sum(thread[field] for thread in self._threads.values()) / 1e9 for field in (0, 1))
        cpu, resident = (int(stat[11]) + int(stat[12])) * TICK_S, int(stat[21]) * os.sysconf("SC_PAGE_SIZE")
        self._counters |= {"cpu": cpu, "compute": ran, "queued": queued, "resident": resident}

    def _read_metrics(self) -> None:
        headers = {"Authorization": f"Bearer {os.environ['FIRSTLIGHT_TOKEN']}"}
        self._connection.request("GET", "/metrics", headers=headers)
        text = self._connection.getresponse().read().decode()
        for name, metric in METRICS.items():
            if values := re.findall(rf"^firstlight_{metric}\S* (\S+)$", text, re.MULTILINE):
                self._counters[name] = sum(map(float, values))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", nargs="+", metavar="PID=URL")
    parser.add_argument("--listen", default=f"127.0.0.1:{PORT}", help="(default: %(default)s)")
    parser.add_argument("--period", type=float, default=0.5, help="the seconds between readings (default: 0.5)")
    options = parser.parse_args()
    nodes = [Node(*node.split("=", 1), 0.8 * options.period) for node in options.nodes]
    cores, samples = os.sched_getaffinity(0), deque[dict](maxlen=SAMPLES_MAX)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            since = float(parse_qs(urlsplit(self.path).query).get("since", ["0"])[0])
            recent = [sample for sample in samples.copy() if sample["time"] >= since]
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"cores": len(cores), "period_s": options.period, "samples": recent}).encode())

        def log_message(self, *_: object) -> None:
            pass

    host, port = options.listen.rsplit(":", 1)
    Thread(target=ThreadingHTTPServer((host, int(port)), Handler).serve_forever, daemon=True).start()
    while any(node.folder.exists() for node in nodes):
        time.sleep(options.period - time.time() % options.period)
        sample = {"time": time.time(), "machine": machine_counters(cores)}
        samples.append(sample | {"nodes": {node.url: node.counters() for node in nodes}})


if __name__ == "__main__":
    main()
