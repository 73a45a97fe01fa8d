"""What a running cluster and its etcd counted during a measurement."""

import re
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

from bench.scoring import print_table
from support.api import Api
from support.windows import REQUEST_ERRORS

ETCD_COUNTERS = {
    "cores": "process_cpu_seconds_total",
    "writes/s": "etcd_mvcc_put_total",
    "reads/s": "etcd_mvcc_range_total",
    "bytes in/s": "etcd_network_client_grpc_received_bytes_total",
    "bytes out/s": "etcd_network_client_grpc_sent_bytes_total",
    "watch events/s": "etcd_debugging_mvcc_events_total",
}
CUMULATIVE = re.compile(r"_(total|sum|count)\b")
SILENCE_S = 5


@contextmanager
def etcd_load(urls: list[str]) -> Iterator[None]:
    """Prints the mean load of the busiest member."""
    before, began = [Api(url, None).metrics() for url in urls], time.monotonic()
    yield
    after, seconds = [Api(url, None).metrics() for url in urls], time.monotonic() - began
    for unit, name in ETCD_COUNTERS.items() if urls else []:
        rate = max(late.get(name, 0) - early.get(name, 0) for early, late in zip(before, after, strict=True)) / seconds
        print(f"etcd: {rate:,.2f} {unit}")


@contextmanager
def node_counters(apis: list[Api]) -> Iterator[None]:
    """Prints every counter that grew, such as verdicts and requests to the store. What a dead node counted is lost."""
    before, began = _scrape(apis), time.monotonic()
    yield
    after, seconds = _scrape(apis), time.monotonic() - began
    growths = [late - early for early, late in zip(before, after, strict=True) if early and late]
    rows = [
        [name.removeprefix("firstlight_"), f"{total:,.0f}", f"{max(growth[name] for growth in growths):,.0f}"]
        for name, total in sorted(sum(growths, Counter()).items())
    ]
    print_table([f"in {seconds:.0f} s", f"on {len(growths)} nodes", "most on one"], rows)


def _scrape(apis: list[Api]) -> list[Counter]:
    def counters(api: Api) -> Counter:
        try:
            metrics = replace(api, silence_s=SILENCE_S).metrics()
        except REQUEST_ERRORS:
            return Counter()
        return Counter({name: value for name, value in metrics.items() if CUMULATIVE.search(name)})

    with ThreadPoolExecutor(64) as threads:
        return list(threads.map(counters, apis))
