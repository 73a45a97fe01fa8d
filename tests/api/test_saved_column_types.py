"""A saved table's columns mean what they did in its query."""

import pytest

from support.binary import Firstlight
from support.bugs import control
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
def test_a_saved_column_gives_duckdbs_answer(cluster, kind, column, total, expected):
    saving = cluster.api.run(f"CREATE OR REPLACE {kind} saved_{kind} AS SELECT {column} AS v FROM {PARCELS}")
    assert saving[-1]["type"] == "final"
    (row,) = answer(cluster.api, f"SELECT {total}::DOUBLE AS total FROM saved_{kind}")
    assert row["total"] == expected, "the column has another meaning"


def save(cluster, name: str, query: str) -> None:
    assert (last := cluster.api.run(f"CREATE OR REPLACE TABLE {name} AS {query}")[-1])["type"] == "final", last


@pytest.mark.parametrize(
    ("column", "total", "expected"),
    [
        ("{'json': attrs -> 'kg', 'text': '\"5\"'}", "sum(TRY_CAST(v.json AS INT))", 12),
        ("{'json': attrs -> 'kg', 'text': '\"5\"'}", "count(TRY_CAST(v.text AS INT))", 0),
        ("[attrs -> 'kg']", "sum(TRY_CAST(v[1] AS INT))", 12),
        ("(attrs -> 'kg') || ''", "sum(TRY_CAST(v AS INT))", 7),
        ("sum(id) OVER (ORDER BY id DESC)", "median(v)", 2.5),
        ("id::DECIMAL(38,0)", "median(v)", 1),
        ("id::DECIMAL(38,0)", "sum(v // 2)", 1.5),
        ("id::HUGEINT", "sum(v // 2)", 1),
    ],
)
def test_a_copy_of_a_saved_table_means_what_the_first_query_did(cluster, column, total, expected):
    query = f'SELECT id, {column} AS "V" FROM {PARCELS}'
    save(cluster, "original", query)
    save(cluster, "copied", "SELECT v, id FROM original")
    for source in (f"({query})", "original", "copied"):
        assert answer(cluster.api, f"SELECT {total}::DOUBLE AS total FROM {source}") == [{"total": expected}], source


def test_a_saved_time_is_compared_with_an_offset_as_its_source_is(cluster, tmp_path):
    (file := tmp_path / "log.csv").write_text("t\n2027-01-09 08:00:00\n2027-01-09 09:00:00\n")
    cluster.add_table("log", file)
    save(cluster, "log_copy", "FROM log")
    for table in ("log", "log_copy"):
        sql = f"SELECT count(*) AS n FROM {table} WHERE t >= '2027-01-09 10:05:00+02'"
        assert answer(cluster.api, sql) == [{"n": 1}], table
