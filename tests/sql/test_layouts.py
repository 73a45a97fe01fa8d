"""Each layout of `firstlight generate` has the property that defines it, and differs from the plain log in no other."""

from datetime import timedelta
from pathlib import Path

import duckdb
import pyarrow.parquet as pq
import pytest

from support.oracle import Oracle
from support.promises import assert_promises_kept
from support.tables import table_flags
from support.workload import LATE_BY_DEPOT, LAYOUTS, reference_tables

# Just over one file.
ROWS = 4_200_000
COLUMNS = "scan_time, shipment_id, event, depot, customer_id, service, promised_time, weight_kg, charge, scanner_id"


@pytest.fixture(scope="module")
def generated(firstlight, made_once):
    def generated(layout: str):
        def make(folder: Path):
            firstlight.run("generate", rows=ROWS, out=folder, seed=4, layout=layout)
            return reference_tables(folder)

        return made_once(f"layout-{layout}", make)

    return generated


@pytest.fixture
def ask(generated):
    """The one row of a query, in which `{by_depot}` and so on are the scans, with each row's file and place in it."""

    def ask(sql: str) -> tuple:
        sources = {
            layout: f"""(SELECT {COLUMNS}, filename AS file, file_row_number AS place
                FROM read_parquet('{generated(layout)["scans"].path}/**/*.parquet'))"""
            for layout in LAYOUTS
            if f"{{{layout}}}" in sql
        }
        with duckdb.connect(config={"threads": 2}) as db:
            return db.sql(sql.format(**sources)).fetchall()[0]

    return ask


def digest(layout: str, columns: str = COLUMNS) -> str:
    """A query whose result depends on the rows, but not on their order."""
    return f"SELECT count(*), sum(hash({columns})) FROM {{{layout}}}"


@pytest.mark.parametrize("layout", ["compacted", "by_depot"])
def test_only_the_order_differs_from_the_log(ask, layout):
    assert ask(digest(layout)) == ask(digest("in_order"))


@pytest.mark.parametrize(("layout", "key"), [("in_order", "scan_time"), ("compacted", "(depot, scan_time)")])
def test_each_file_is_sorted(ask, layout, key):
    descents = f"SELECT {key} < lag({key}) OVER (PARTITION BY file ORDER BY place) AS descends, file FROM {{{layout}}}"
    assert ask(f"SELECT count(*) FILTER (descends), count(DISTINCT file) FROM ({descents})") == (0, 2)


def test_by_depot_has_hive_partitions_and_row_groups_of_a_million(firstlight, tmp_path):
    firstlight.run("generate", rows=10_000_000, out=tmp_path, layout="by_depot")
    assert sorted(path.name for path in (tmp_path / "scans").iterdir()) == [f"depot=D{n:03}" for n in range(1, 501)]
    first, second = (pq.read_metadata(file) for file in sorted((tmp_path / "scans/depot=D001").iterdir()))
    assert (first.num_row_groups, first.num_rows) == (1, 1_000_000)
    assert second.num_rows > 0
    assert "depot" not in first.schema.names
    assert "part-00001.parquet" in firstlight.fail("generate", rows=100_000, out=tmp_path, layout="by_depot")


def test_firstlight_and_the_oracle_both_read_the_partitions(firstlight, generated):
    events = firstlight.events("sql", *table_flags(generated("by_depot")), LATE_BY_DEPOT.sql)
    for layout in ("in_order", "by_depot"):
        assert_promises_kept(events, LATE_BY_DEPOT.sql, Oracle(generated(layout), threads=2))


def test_bad_clocks_dates_a_few_scans_1970(ask):
    (in_1970,) = ask("SELECT count(*) FROM {bad_clocks} WHERE year(scan_time) = 1970")
    assert in_1970 == pytest.approx(ROWS / 200_000, abs=12)
    corrected = "if(year(scan_time) = 1970, TIMESTAMP '2026-12-01' + (scan_time - TIMESTAMP 'epoch'), scan_time)"
    assert ask(digest("bad_clocks", COLUMNS.replace("scan_time", corrected))) == ask(digest("in_order"))


def test_bad_clocks_stores_one_scan_in_50_up_to_a_day_late(ask):
    delays = """SELECT max(scan_time) OVER (ORDER BY file, place ROWS UNBOUNDED PRECEDING) - scan_time AS delay
        FROM {bad_clocks} WHERE year(scan_time) > 1970"""
    late, longest = ask(f"SELECT count(*), max(delay) FROM ({delays}) WHERE delay > INTERVAL 0 SECOND")
    assert late == pytest.approx(ROWS / 50, rel=0.01)
    assert timedelta(hours=23) < longest <= timedelta(days=1)


def test_each_incident_is_confined_to_its_stretch(ask):
    untouched = "file[-13:], place, scan_time, shipment_id, event, depot, customer_id, weight_kg, scanner_id"
    assert ask(digest("incidents", untouched)) == ask(digest("in_order", untouched))
    pairs = "{incidents} AS new JOIN {in_order} AS old ON new.file[-13:] = old.file[-13:] AND new.place = old.place"

    def incident(changed: str, among: str, holds: str) -> tuple[float, float]:
        """The hours from the first changed row to the last, and the share of those hours' rows of which it `holds`."""
        first, last = ask(f"SELECT min(new.scan_time), max(new.scan_time) FROM {pairs} WHERE {among} AND {changed}")
        during = f"new.scan_time BETWEEN '{first}' AND '{last}'"
        (share,) = ask(f"SELECT avg(({holds})::INTEGER) FROM {pairs} WHERE {among} AND {during}")
        return (last - first) / timedelta(hours=1), share

    overcharging = incident("new.charge <> old.charge", "true", "new.charge = 100 * old.charge")
    assert overcharging == (pytest.approx(0.0015 * 30 * 24, rel=0.01), 1)
    new_service = incident("new.service <> old.service", "true", "new.service = 'same_day'")
    assert new_service == pytest.approx((3, 0.5), rel=0.03)
    late = "new.scan_time > new.promised_time"
    gridlock = incident("new.promised_time <> old.promised_time", "new.event = 'delivered'", late)
    assert gridlock == pytest.approx((7, 0.5), rel=0.04)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_layout_depends_only_on_its_seed(firstlight, tmp_path, layout):
    def generate(name: str, seed: int, threads: int) -> list[bytes]:
        with_threads = firstlight.with_variables(RAYON_NUM_THREADS=str(threads))
        with_threads.run("generate", rows=200_000, out=tmp_path / name, seed=seed, layout=layout)
        return [file.read_bytes() for file in reference_tables(tmp_path / name)["scans"].files()]

    assert generate("a", seed=5, threads=1) == generate("b", seed=5, threads=3) != generate("c", seed=6, threads=3)
