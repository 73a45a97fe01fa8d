"""A `UNION ALL` has its first estimate as soon as any other query."""

from pathlib import Path

import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.slow_jobs import BY_DEPOT, slow, write_table
from support.timed_clients import FIRST_ESTIMATE_S, CommandClient

SHAPES = ["two_large_tables", "one_table_twice", "two_small_tables"]


@pytest.mark.measured
@pytest.mark.parametrize("shape", [*SHAPES, "control"])
def test_a_union_has_a_first_estimate_in_time(tmp_path, shape):
    """Each table takes a minute or more to read whole, and yet the first estimate is due in 20 s."""
    rows = 300_000 if shape == "two_small_tables" else 700_000
    a, b = write_table(tmp_path / "a", 6, rows), write_table(tmp_path / "b", 6, rows)
    first, second = (f"SELECT depot, cents FROM {name} WHERE {slow(90)}" for name in "ab")
    second = second.replace("FROM b WHERE", "FROM a WHERE cents > 1 AND") if shape == "one_table_twice" else second
    sql = BY_DEPOT.format(f"({first})" if shape == "control" else f"({first} UNION ALL {second})")
    assert_first_estimate_in_time(tmp_path, sql, a, b)


@pytest.mark.measured
def test_a_union_of_aggregates_has_a_first_estimate_in_time(tmp_path):
    a, b = write_table(tmp_path / "a", 6, 700_000), write_table(tmp_path / "b", 6, 700_000)
    sql = " UNION ALL ".join(f"SELECT '{name}' AS part, count(*) AS n FROM {name} WHERE {slow(90)}" for name in "ab")
    assert_first_estimate_in_time(tmp_path, sql, a, b)


@pytest.mark.measured
def test_a_union_of_unlike_aggregates_has_a_first_estimate_in_time(tmp_path):
    a, b = write_table(tmp_path / "a", 6, 700_000), write_table(tmp_path / "b", 6, 700_000)
    sql = f"SELECT count(*) AS n FROM a WHERE {slow(180)} UNION ALL SELECT sum(cents) FROM b WHERE {slow(180)}"
    assert_first_estimate_in_time(tmp_path, sql, a, b)


@pytest.mark.measured
def test_a_ratio_of_subqueries_has_a_first_estimate_in_time(tmp_path):
    a, b = write_table(tmp_path / "a", 6, 700_000), write_table(tmp_path / "b", 6, 700_000)
    sql = f"SELECT (SELECT count(*) FROM a WHERE {slow(180)}) / (SELECT sum(cents) FROM b WHERE {slow(180)}) AS n"
    assert_first_estimate_in_time(tmp_path, sql, a, b)


def assert_first_estimate_in_time(tmp_path: Path, sql: str, a: Path, b: Path) -> None:
    with running_cluster(Firstlight(), tmp_path, nodes=2, threads=1, memory="768MiB") as cluster:
        for name, table in (("a", a), ("b", b)):
            cluster.add_table(name, table, sample=None)
            cluster.run("table", "wait", name)
        with CommandClient(cluster.firstlight, "sql", sql, cluster=cluster.urls) as client:
            answer = client.next(FIRST_ESTIMATE_S)
    assert answer, f"no answer in {FIRST_ESTIMATE_S} s"
    assert answer["type"] in ("estimate", "final"), answer
