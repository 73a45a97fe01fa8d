"""What nodes do only when there are over sixteen: they pass indexes to each other, and pace large slices."""

import re

from support import data
from support.cluster import running_cluster
from support.flaky_proxy import running_flaky_proxy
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
