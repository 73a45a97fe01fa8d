"""A file on HDFS that has been replaced is never read as it was."""

import pytest

from support.bugs import known_bug
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, last_event
from support.hdfs import running_hdfs


@pytest.fixture(scope="module")
def hdfs(tmp_path_factory):
    with running_hdfs(tmp_path_factory.mktemp("hdfs")) as running:
        yield running


@pytest.mark.parametrize(
    "case",
    [
        "not_added_again",
        "added_again",
        "control",
        pytest.param("middle", marks=known_bug("tables-hdfs-middle-overwritten")),
    ],
)
def test_an_hdfs_file_that_is_overwritten_with_the_same_size_and_time(tmp_path, hdfs, case):
    """`hdfs dfs -put -f -p` can keep both. The old contents must not be the exact answer, least of all after the table
    has been added again."""

    def put(content: bytes, millis: int) -> None:
        padding = b"0\n" * 50_000 if case == "middle" else b""
        hdfs.write(f"{case}/a.csv", b"k\n" + padding + content + padding)
        hdfs._call("PUT", f"{case}/a.csv", f"SETTIMES&modificationtime={millis}")

    with running_cluster(FIRSTLIGHT.with_variables(**hdfs.variables), tmp_path, nodes=1, **SMALL) as cluster:
        ask = {"firstlight": cluster.firstlight, "cluster": cluster.urls}
        put(b"1\n2\n", 1_700_000_000_000)
        cluster.add_table("t", f"{hdfs.url}/{case}")
        assert last_event("sql", "SELECT sum(k) AS k FROM t", **ask)["rows"] == [{"k": 3}]
        put(b"7\n8\n", 1_700_000_000_000 + (case == "control"))
        if case != "not_added_again":
            cluster.add_table("t", f"{hdfs.url}/{case}")
        event = last_event("sql", "SELECT sum(k) AS k FROM t", **ask)
        assert (event is None and case == "not_added_again") or event["rows"] == [{"k": 15}]
