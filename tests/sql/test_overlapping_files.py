"""New files that have the rows of older ones are neither left out nor counted, until the table's owner says which."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.compacting import Folder
from support.files import FIRSTLIGHT, SMALL
from support.landing import ending, exact, write

FEES = "SELECT sum(fee)::BIGINT AS fees FROM t"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(FIRSTLIGHT, tmp_path_factory.mktemp("nodes"), nodes=1, **SMALL) as running:
        yield running


def fees(customers: range) -> pa.Table:
    return pa.table({"customer": customers, "fee": [10] * len(customers)})


@pytest.mark.parametrize("february", [range(2000), range(0, 2000, 3)], ids=["all", "every third"])
def test_an_append_that_repeats_older_files_is_refused_until_it_is_called_one(cluster, tmp_path, february):
    write(tmp_path, "jan-east.parquet", fees(range(1000)))
    write(tmp_path, "jan-west.parquet", fees(range(1000, 2000)))
    cluster.add_table("t", tmp_path)
    write(tmp_path, "feb.parquet", fees(february))
    with ThreadPoolExecutor() as pool:
        for last in pool.map(lambda sql: ending(cluster, sql), [FEES, f"CREATE TABLE kept AS {FEES}"]):
            for words in ("feb.parquet", "jan-east.parquet, jan-west.parquet", "--overlaps append"):
                assert words in last.get("message", ""), last
    assert "feb.parquet" in cluster.api.json("GET", "/v1/tables/t")["source"]["error"]

    cluster.add_table("t", tmp_path, overlaps="append")
    assert exact(cluster, FEES) == [{"fees": 20_000 + 10 * len(february)}]
    write(tmp_path, "mar.parquet", fees(range(2000)))
    last = ending(cluster, FEES)
    assert (last["rows"], last.get("warnings")) == ([{"fees": 40_000 + 10 * len(february)}], None)


def test_a_compaction_is_refused_until_its_last_input_is_gone(cluster, tmp_path):
    folder = Folder(cluster, tmp_path)
    cluster.add_table("t", tmp_path, overlaps="refuse")
    folder.merge("m", "a", "c")
    for name in "ac":
        assert "m.parquet" in ending(cluster, "FROM t")["message"]
        folder.delete(name)
    folder.check()


@known_bug("tables-overlap-outlasts-its-inputs", match="Wait for one side to be deleted")
@pytest.mark.parametrize("follow_removals", [control(True), False])
def test_nobody_is_told_to_wait_for_a_deletion_that_has_happened(cluster, tmp_path, follow_removals):
    inputs = {"east.parquet": range(1000), "west.parquet": range(1000, 2000)}
    for name, customers in inputs.items():
        write(tmp_path, name, fees(customers))
    cluster.add_table("t", tmp_path, overlaps="refuse", follow_removals=follow_removals, reset=True)
    write(tmp_path, "all.parquet", fees(range(2000)))
    assert "all.parquet" in ending(cluster, FEES)["message"]
    for name in inputs:
        (tmp_path / name).unlink()
    last = ending(cluster, FEES)
    assert last.get("rows") == [{"fees": 20_000}] or "--follow-removals" in last["message"], last["message"]
