"""A saved table's columns mean what they did in its query."""

import pytest

from support.binary import Firstlight
from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.files import SMALL
from support.scans import answer

PARCELS = """(VALUES (1, '{"kg": "5"}'), (2, '{"kg": 7}')) AS parcels(id, attrs)"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("nodes"), nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.mark.parametrize("kind", [control("VIEW"), "TABLE"])
@pytest.mark.parametrize(
    ("column", "total", "expected"),
    [("attrs -> 'kg'", "sum(TRY_CAST(v AS INT))", 12), ("id::HUGEINT", "median(v)", 1.5)],
    ids=["json", "hugeint"],
)
@known_bug("saved-table-forgets-json-and-hugeint", match="the column has another meaning")
def test_a_saved_column_gives_duckdbs_answer(cluster, kind, column, total, expected):
    saving = cluster.api.run(f"CREATE OR REPLACE {kind} saved_{kind} AS SELECT {column} AS v FROM {PARCELS}")
    assert saving[-1]["type"] == "final"
    (row,) = answer(cluster.api, f"SELECT {total}::DOUBLE AS total FROM saved_{kind}")
    assert row["total"] == expected, "the column has another meaning"
