"""Each row counts once while a folder holds both a compaction's inputs and its output."""

import pyarrow as pa
import pytest

from support.binary import Firstlight
from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.files import SMALL
from support.landing import exact, write

LIKE_AN_APPEND = known_bug("tables-unrecognised-compactions", match="(1000|2100) rows count twice")


def rows(start: int, end: int, depot: str = "d1") -> pa.Table:
    return pa.table({"id": range(start, end), "depot": [depot] * (end - start)})


@pytest.mark.parametrize(
    ("output", "is_before_the_add"),
    [
        control(rows(0, 2100), False),
        pytest.param(rows(0, 2100), True, id="control-before-the-add"),
        pytest.param(rows(0, 1500), False, id="control-first-output"),
        pytest.param(rows(0, 1500), True, id="first-output-before-the-add"),
        pytest.param(rows(0, 2100, "D1"), False, id="changes-a-value", marks=LIKE_AN_APPEND),
        pytest.param(rows(0, 1000), False, id="copies-one-file", marks=LIKE_AN_APPEND),
    ],
)
def test_a_compaction_that_is_under_way_doubles_no_row(tmp_path, output, is_before_the_add):
    folder = tmp_path / "files"
    write(folder, "part-0.parquet", rows(0, 1000))
    write(folder, "part-1.parquet", rows(1000, 2100))
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        if is_before_the_add:
            write(folder, "rolled-up.parquet", output)
        cluster.add_table("t", folder, follow_removals=True)
        if not is_before_the_add:
            write(folder, "rolled-up.parquet", output)
        [found] = exact(cluster, "SELECT count(*) AS n, count(DISTINCT id) AS ids FROM t")
        assert found["ids"] == 2100
        assert found["n"] == 2100, f"{found['n'] - 2100} rows count twice"
