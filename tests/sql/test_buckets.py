"""A node's threads share the last pass over a large partition, and the answer is that of one thread."""

import pytest

from support import data
from support.cluster import running_cluster
from support.events import final
from support.oracle import Oracle
from support.promises import assert_promises_kept

ROWS = """SELECT id, step, 'd' || floor(12 * unit(id, 8 + step))::INT AS depot, unit(id, step) AS hours
    FROM range(3) s(step), range(600000) r(id) ORDER BY step, id"""
BY_ID = "SELECT id, min(depot) AS first, max(hours) AS longest, sum(hours) AS total FROM t GROUP BY 1"
IN_BUCKETS = [
    f"SELECT first, count(*) AS ids, sum(total) AS hours FROM ({BY_ID}) GROUP BY 1 ORDER BY 1",
    f"SELECT count(*) AS ids, sum(total) AS hours FROM ({BY_ID}) WHERE longest > 2",
    f"{BY_ID} ORDER BY longest DESC, id LIMIT 20 OFFSET 5",
    f"{BY_ID} HAVING sum(hours) > 2.9 ORDER BY id",
    """SELECT depot, count(gap) AS gaps, sum(gap) AS hours FROM
       (SELECT depot, hours + lag(hours) OVER (PARTITION BY id ORDER BY step) AS gap FROM t) GROUP BY 1 ORDER BY 1""",
]
#: Its rows are too large for the buckets to hold, so they are spilled by one pass.
TOO_LARGE = "SELECT id, max(depot || repeat('x', 150)) AS wide FROM t GROUP BY 1 ORDER BY id LIMIT 5 OFFSET 590000"


@pytest.fixture(scope="module")
def tables(made_once):
    return made_once(
        "buckets", lambda folder: {"t": data.write_parquet_folder(folder / "t", data.select(ROWS), 60_000)}
    )


def test_buckets_give_the_answer_of_a_whole_partition(firstlight, tables, tmp_path):
    logging = firstlight.with_variables(FIRSTLIGHT_LOG="info,firstlight_compute::program::buckets=debug")
    with running_cluster(logging, tmp_path, nodes=1, threads=3, memory="1GiB") as cluster:
        cluster.add_table("t", tables["t"].path, sample="1/64", sample_by="id")
        cluster.run("table", "wait", "t")
        oracle = Oracle(tables, threads=2)

        def passes_in_buckets() -> int:
            return (cluster.folder / "logs" / "node0.log").read_text().count("reduced a partition in buckets")

        for sql in [*IN_BUCKETS, TOO_LARGE]:
            before = passes_in_buckets()
            events = cluster.api.run(sql, reducers=1)
            assert_promises_kept(events, sql, oracle)
            # With a partition for each thread, none is shared.
            assert final(events)["rows"] == final(cluster.api.run(sql, reducers=3, blocking=True))["rows"], sql
            assert passes_in_buckets() - before == (sql in IN_BUCKETS), sql
