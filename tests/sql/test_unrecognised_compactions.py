"""Each row counts once while a folder holds both a compaction's inputs and its output."""

import pyarrow as pa
import pytest

from support.binary import Firstlight
from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.files import SMALL, folder_of
from support.landing import ending, exact, write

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
        cluster.add_table("t", folder, follow_removals=True, overlaps="compaction")
        if not is_before_the_add:
            write(folder, "rolled-up.parquet", output)
        [found] = exact(cluster, "SELECT count(*) AS n, count(DISTINCT id) AS ids FROM t")
        assert found["ids"] == 2100
        assert found["n"] == 2100, f"{found['n'] - 2100} rows count twice"


@pytest.mark.parametrize("depots", [1, 5])
@pytest.mark.parametrize("new_rows", [600, pytest.param(610, id="control")])
def test_an_append_beside_an_expiry_loses_no_row(tmp_path, depots, new_rows):
    def scans(count: int) -> str:
        return "depot,n\n" + "".join(f"D{number % depots},1\n" for number in range(count))

    folder = folder_of(tmp_path / "files", {f"{day}.csv": scans(300) for day in range(4)})
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("t", folder, follow_removals=True)
        # So no check can come between the two changes.
        cluster.down()
        folder_of(folder, {"4.csv": scans(new_rows)})
        (folder / "0.csv").unlink()
        cluster.up()
        if new_rows == 600:
            assert "--overlaps append" in ending(cluster, "SELECT count(*) AS n FROM t")["message"]
            cluster.add_table("t", folder, overlaps="append")
        [found] = exact(cluster, "SELECT count(*) AS n FROM t")
        assert found["n"] == 900 + new_rows, f"{900 + new_rows - found['n']} rows are missing"
