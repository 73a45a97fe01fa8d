"""A `UNION ALL` has its first estimate as soon as any other query."""

import pytest

from support.binary import Firstlight
from support.bugs import known_bug
from support.cluster import running_cluster
from support.slow_jobs import BY_DEPOT, slow, write_table
from support.timed_clients import FIRST_ESTIMATE_S, CommandClient

SHAPES = ["two_large_tables", "one_table_twice", "two_small_tables"]


@pytest.mark.measured
@pytest.mark.parametrize(
    "shape",
    [*(pytest.param(shape, marks=known_bug("jobs-union-has-no-early-estimate")) for shape in SHAPES), "control"],
)
def test_a_union_has_a_first_estimate_in_time(tmp_path, shape):
    """Each table takes a minute or more to read whole, and yet the first estimate is due in 20 s."""
    rows = 300_000 if shape == "two_small_tables" else 700_000
    a, b = write_table(tmp_path / "a", 6, rows), write_table(tmp_path / "b", 6, rows)
    first, second = (f"SELECT depot, cents FROM {name} WHERE {slow(90)}" for name in "ab")
    second = second.replace("FROM b WHERE", "FROM a WHERE cents > 1 AND") if shape == "one_table_twice" else second
    sql = BY_DEPOT.format(f"({first})" if shape == "control" else f"({first} UNION ALL {second})")
    with running_cluster(Firstlight(), tmp_path, nodes=2, threads=1, memory="768MiB") as cluster:
        for name, table in (("a", a), ("b", b)):
            cluster.add_table(name, table, sample=None)
            cluster.run("table", "wait", name)
        with CommandClient(cluster.firstlight, "sql", sql, cluster=cluster.urls) as client:
            answer = client.next(FIRST_ESTIMATE_S)
    assert answer, f"no answer in {FIRST_ESTIMATE_S} s"
    assert answer["type"] in ("estimate", "final"), answer
