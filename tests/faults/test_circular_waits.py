"""Nothing waits in a bounded pool for work that needs that pool. Each test sets up such a circle on purpose."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet as pq

from support import data, s3
from support.api import Api
from support.binary import Firstlight
from support.cluster import running_cluster
from support.flaky_proxy import running_flaky_proxy
from support.valve import Valve


def rows_by(deadline: float, api: Api, job: str) -> list[dict]:
    while api.json("GET", f"/v1/jobs/{job}")["state"] == "running":
        assert time.monotonic() < deadline, "the job hangs"
        time.sleep(0.1)
    *_, last = api.watch(job)
    assert last["type"] == "final", json.dumps(last)
    return last["rows"]


def test_thousands_of_prefetches_that_want_the_same_footers_all_end(tmp_path):
    """The store is held until every job prefetches. They then get the files' tails at once, and the rest of each footer
    only half a second later."""
    rows = data.select(f"SELECT {', '.join(f'i % 100 AS c{n}' for n in range(10))} FROM range(200000) AS r(i)")
    pq.write_table(rows, file := tmp_path / "t.parquet", row_group_size=2048, write_page_index=True)
    with s3.running_s3(tmp_path / "s3") as bucket, running_flaky_proxy(bucket.port) as proxy:
        for number in range(4):
            bucket.write(f"t/{number}.parquet", file.read_bytes())
        valve = Valve(proxy.port)
        binary = Firstlight().with_variables(**s3.variables(valve.url))
        with valve.listener, running_cluster(binary, tmp_path, nodes=1, threads=4, memory="4GiB") as cluster:
            cluster.add_table("t", f"{bucket.url}/t")
            queries = [f"SELECT count(*) AS n FROM t WHERE c0 > {least}" for least in range(60)]
            with valve.shut(), ThreadPoolExecutor(len(queries)) as clients:
                jobs = list(clients.map(cluster.api.submit, queries))
                time.sleep(2)
                proxy.delay_s = 0.5
            time.sleep(2)
            proxy.delay_s, deadline = 0, time.monotonic() + 90
            for least, job in enumerate(jobs):
                assert rows_by(deadline, cluster.api, job) == [{"n": 8000 * (99 - least)}]


def test_a_task_ends_whose_helpers_all_wait_for_a_preempted_one(tmp_path):
    """The task takes the brief table, and then waits. Its helper takes the short block of the other table, and then
    waits for a second helper, whose long block outlasts a time slice. The node is too small to have extra threads.

    The kernel may let a helper take an item first, so this is repeated. The scheduler's own test fixes the order."""
    blocks = "SELECT i % 20000 AS k, CASE WHEN i < 10000 THEN 120 ELSE 240 END AS cost FROM range({}) AS r(i)"
    tables = {"brief": blocks.format(2000), "uneven": blocks.format(20_000), "large": blocks.format(200_000)}
    distances = "SELECT k, levenshtein(repeat('a', cost + k % 2), repeat('b', cost)) AS d FROM"
    sql = f"""SELECT count(*) AS n, min(a.d) AS a, max(b.d) AS b FROM large
        LEFT JOIN ({distances} brief) AS a ON large.k = a.k LEFT JOIN ({distances} uneven) AS b ON large.k = b.k"""
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=2, memory="500MiB") as cluster:
        for name, rows in tables.items():
            cluster.add_table(name, data.write_parquet(tmp_path / name / "0.parquet", data.select(rows), 10_000).path)
        for _ in range(10):
            job = cluster.api.submit(sql)
            assert rows_by(time.monotonic() + 45, cluster.api, job) == [{"n": 200_000, "a": 120, "b": 241}]
