"""What nodes do only when there are over sixteen: they pass indexes on, pace large slices, and warm their cells."""

import re

from support import data
from support.cluster import running_cluster
from support.flaky_proxy import running_flaky_proxy
from support.processes import wait_until
from support.s3 import running_s3, variables

ROWS = 1_000_000
SQL = "SELECT n, count(*) AS parcels FROM (SELECT parcel, count(*) AS n FROM t GROUP BY parcel) GROUP BY n"


def test_a_new_version_is_answered_in_full_though_the_store_gives_no_node_its_index(firstlight, tmp_path):
    file = tmp_path / "t.parquet"
    data.write_parquet(file, data.select(f"SELECT 'parcel ' || i AS parcel FROM range({ROWS}) r(i)"), block_rows=20_000)
    with running_s3(tmp_path) as s3, running_flaky_proxy(s3.port) as proxy:
        binary = firstlight.with_variables(**variables(f"http://127.0.0.1:{proxy.port}"))
        with running_cluster(binary, tmp_path, shared_store=f"{s3.url}/store", nodes=17, threads=1) as cluster:
            proxy.strikes, proxy.chances = re.compile(b"GET /[^?]*/indexes/"), {"stall": 1}
            s3.write("t/first.parquet", file.read_bytes())
            cluster.add_table("t", f"{s3.url}/t")
            assert cluster.sql(SQL, reducers=4, blocking=True)[-1]["rows"] == [{"n": 1, "parcels": ROWS}]

            data.write_parquet(file, data.select("SELECT 'parcel 7' AS parcel"), block_rows=1)
            s3.write("t/second.parquet", file.read_bytes())
            rows = cluster.sql(f"{SQL} ORDER BY n", reducers=4)[-1]["rows"]
            assert rows == [{"n": 1, "parcels": ROWS - 1}, {"n": 2, "parcels": 1}]


def test_an_opening_decodes_nothing_through_any_node(firstlight, tmp_path):
    rows = data.select(f"SELECT i % 7 AS depot, unit(i, 0) AS kg FROM range({ROWS}) r(i)")
    table = data.write_parquet(tmp_path / "t.parquet", rows, block_rows=20_000)
    # A node that is late for a moment would rightly lose its lanes to one that lacks them.
    with running_cluster(firstlight, tmp_path, nodes=17, threads=1, node_options=("--timeout-scale=50",)) as cluster:

        def misses() -> float:
            return sum(node.api.metrics()["firstlight_decoded_misses_total"] for node in cluster.nodes)

        cluster.add_sampled_table("t", table, sample="1/4")
        logs = [cluster.folder / "logs" / f"{node.id}.log" for node in cluster.nodes]
        wait_until(lambda: all("preloaded the low levels" in log.read_text() for log in logs), "all have preloaded")
        before = misses()
        for node in cluster.nodes:
            last = node.api.run("SELECT depot, sum(kg) AS kg FROM t GROUP BY depot", until_error="20%", every="60s")[-1]
            assert (last["type"], last["basis"], len(last["rows"])) == ("stopped", "rows", 7)
        assert misses() == before
