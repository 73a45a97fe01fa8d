"""A doubtful file or value is read rightly, or is refused."""

import os
import shutil
import struct
import time
from datetime import datetime, timedelta
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.binary import Firstlight
from support.cluster import running_cluster
from support.files import folder_of, parquet
from support.lakes import Iceberg
from support.refusable import LIBC, REFUSED, SMALL, answer, assert_right, in_a_thread, trigger


@pytest.fixture(scope="module")
def outputs(tmp_path_factory) -> Path:
    return tmp_path_factory.mktemp("outputs")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, outputs):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("nodes"), allow_output=outputs, **SMALL) as running:
        yield running


def answer_over(cluster, path: Path, sql: str, **options):
    """Adds the table `t` as a user would, gives its sample the time to be built, and queries it."""
    if cluster.firstlight.attempt("table", "add", "t", path, cluster=cluster.urls, reset=True, **options).returncode:
        return REFUSED
    cluster.firstlight.attempt("table", "wait", "t", cluster=cluster.urls)
    return answer(cluster, sql)


def give_up_privileges() -> None:
    """Nodes that root starts then have no more rights over others' files than an ordinary user's nodes."""
    drop_from_bounding_set, override_modes, read_anything, lease_anything = 24, 1, 2, 28
    for capability in (override_modes, read_anything, lease_anything):
        LIBC.prctl(drop_from_bounding_set, capability, 0, 0, 0)


@trigger("wrong-maximum")
@pytest.mark.parametrize(
    ("sql", "right"),
    [("SELECT count(*) FROM t WHERE x > 5000000", 1), ("SELECT max(x) FROM t WHERE x < 1100000", 1_099_999)],
    ids=["skipped", "let-through"],
)
def test_bounds_that_the_rows_contradict_give_no_wrong_answer(cluster, tmp_path, sql, right, triggered):
    """The sample's build has read every row by then, and the second query itself reads the row that is out
    of bounds."""
    values, stored = np.arange(1_000_000, 4_000_000), struct.Struct("<q").pack
    values[5] = 7_777_777
    file = parquet({"x": values}, row_group_size=100_000, compression="zstd")
    writer = pq.read_metadata(pa.BufferReader(file)).created_by.encode()
    start = len(file) - 8 - int.from_bytes(file[-8:-4], "little")
    footer = file[start:].replace(writer, b"acme-parquet version 1.0.0".ljust(len(writer)))
    if triggered:
        footer = footer.replace(stored(7_777_777), stored(1_099_999))
    found = answer_over(cluster, folder_of(tmp_path, {"a.parquet": file[:start] + footer}), sql)
    assert_right(found, [(right,)], triggered)


@trigger("years")
def test_a_header_of_years_is_not_counted_as_a_record(cluster, tmp_path, triggered):
    """The control has no header, and must still be read with no option."""
    text = "depot,2025,2026\n" * triggered + "York,10,20\nHull,30,40\n"
    assert_right(
        answer_over(cluster, folder_of(tmp_path, {"a.csv": text}), "SELECT count(*) FROM t"), [(2,)], triggered
    )


@pytest.mark.parametrize("form", ["parquet", "csv"], ids=["control", "csv"])
def test_a_row_of_nulls_that_was_written_is_read_back(cluster, outputs, form):
    sql = "SELECT * FROM (VALUES ('York', 1), (NULL, NULL), ('Hull', 2)) v(depot, n)"
    cluster.run("sql", sql, output=outputs / form, output_format=form)
    assert answer_over(cluster, outputs / form, "SELECT count(*) FROM t") == [(3,)]


@trigger("as-text")
@pytest.mark.parametrize(("unit", "odd"), [("$", ""), ("", "3,about 8\n")], ids=["amounts", "one-odd-value"])
def test_numbers_are_not_ordered_as_text(cluster, tmp_path, unit, odd, triggered):
    unit, odd = (unit, odd) if triggered else ("", "")
    table = folder_of(tmp_path, {"a.csv": f"id,fee\n1,{unit}9.50\n2,{unit}10.25\n{odd}"})
    assert_right(
        answer_over(cluster, table, "SELECT id FROM t WHERE id < 3 ORDER BY fee DESC"), [(2,), (1,)], triggered
    )


@pytest.mark.parametrize(("last", "right"), [(7, 37), (30, 30)], ids=["control", "totals"])
def test_a_line_of_totals_does_not_double_a_sum(cluster, tmp_path, last, right):
    """In the control, Total is a customer: its number is not the sum of the others."""
    table = folder_of(tmp_path, {"a.csv": f"customer,n\nEsso,10\nShell,20\nTotal,{last}\n"})
    assert_right(answer_over(cluster, table, "SELECT sum(n) FROM t"), [(right,)], last == 30)


@pytest.fixture(scope="module", params=[10, 68_000], ids=["control", "261-MiB"])
def surveyed(request, tmp_path_factory):
    """Above 256 MiB the survey takes every second block, and so misses `b.csv`."""
    header, plain = "depot,seen,fee,due,note\n", f"York,2026-01-01 00:00:00,,,{'x' * 4000}\n"
    rare = "Hull,2026-12-31T23:30:00Z,9.5,30/12/2026,y\n,,,,\nLeeds,2026-01-01 00:00:00,1250.75,13/01/2027,y\n"
    files = {"a.csv": header + plain, "b.csv": header + rare, "c.csv": header + plain * request.param}
    yield (folder := folder_of(tmp_path_factory.mktemp("surveyed"), files)), request.param
    shutil.rmtree(folder)


@pytest.mark.parametrize(
    ("sql", "right"),
    [
        ("SELECT max(fee)::DOUBLE FROM t", 1250.75),
        ("SELECT max(due)::VARCHAR FROM t", "2027-01-13"),
        ("SELECT (seen AT TIME ZONE 'Europe/Berlin')::VARCHAR FROM t WHERE depot = 'Hull'", "2027-01-01 00:30:00"),
    ],
    ids=["numbers", "dates", "zone"],
)
def test_a_value_means_the_same_beyond_the_survey(cluster, surveyed, sql, right):
    folder, plain_rows = surveyed
    assert_right(answer_over(cluster, folder, sql), [(right,)], plain_rows > 10)


def test_a_row_of_nulls_beyond_the_survey_is_not_dropped_in_silence(cluster, surveyed):
    """This is the least that must hold. Another test demands that the row counts."""
    folder, plain_rows = surveyed
    cluster.add_table("t", folder, reset=True)
    last = cluster.api.run("SELECT count(*) AS n FROM t")[-1]
    assert last["rows"] == [{"n": plain_rows + 4}] or "empty" in str(last.get("warnings")), last


@trigger("by-its-root")
def test_a_commit_that_the_catalog_lacks_is_not_read(cluster, tmp_path, triggered):
    """The catalog is left as by a writer that died just before its commit. The control names the catalog's file."""
    lake = Iceberg(tmp_path, pa.schema([("id", pa.int64())]))
    lake.table.append(pa.table({"id": [1, 2]}))
    before = (catalog := next(tmp_path.glob("*.db"))).read_bytes()
    lake.table.append(pa.table({"id": [3]}))
    catalog.write_bytes(before)
    assert lake.table.scan().to_arrow()["id"].to_pylist() == [1, 2]
    path = lake.root if triggered else lake.table.metadata_location.removeprefix("file://")
    assert_right(answer_over(cluster, path, "SELECT id FROM t ORDER BY id"), [(1,), (2,)], triggered)


@trigger("unlistable")
def test_data_beside_a_log_that_may_not_be_listed_is_refused(tmp_path, triggered):
    lake = Iceberg(tmp_path / "lake", pa.schema([("id", pa.int64())]))
    lake.table.append(pa.table({"id": [1, 2, 3]}))
    lake.delete("id = 3")
    (lake.root / "metadata").chmod(0o100 if triggered else 0o700)

    def query():
        give_up_privileges()
        with running_cluster(Firstlight(), tmp_path, **SMALL) as cluster:
            return answer_over(cluster, lake.root / "data", "SELECT count(*) FROM t")

    try:
        assert_right(in_a_thread(query), [(2,)], may_refuse=True)
    finally:
        (lake.root / "metadata").chmod(0o700)


@pytest.mark.skipif(os.geteuid() != 0, reason="gives a file to another user")
@trigger("another-users")
def test_half_a_number_in_an_open_file_is_not_a_value(tmp_path, triggered):
    """The writer's buffer ends within 1250, and it pauses. The table's other file ends with a line break."""
    folder = folder_of(tmp_path / "t", {"a.csv": "id,kg\n1,500\n"})

    def query():
        give_up_privileges()
        with running_cluster(Firstlight(), tmp_path, **SMALL) as cluster, (folder / "b.csv").open("wb", 0) as file:
            cluster.add_table("t", folder)
            os.fchown(file.fileno(), 12345 if triggered else 0, -1)
            os.fchmod(file.fileno(), 0o644)
            file.write(b"id,kg\n2,12")
            time.sleep(2)
            return cluster.sql("SELECT min(kg) AS kg FROM t")[-1]["rows"]

    assert in_a_thread(query) == [{"kg": 500}]


UNION = (
    "SELECT max(v) FROM (SELECT {} AS v FROM t UNION ALL SELECT 123456789.12::DECIMAL(12,2) UNION ALL SELECT {} FROM t)"
)
LIKE_DUCKDB = {
    "k22-least-control": "SELECT (1 / minus_zero)::VARCHAR FROM t",
    "k22-least": "SELECT (1 / least(minus_zero, 1.0))::VARCHAR FROM t",
    "k22-greatest": "SELECT (1 / greatest(minus_zero, -1.0))::VARCHAR FROM t",
    "k22-union-control": UNION.format("minus_zero", "single"),
    "k22-union": UNION.format("single", "minus_zero"),
    "k24-median-control": "SELECT median(x)::DOUBLE FROM (SELECT unnest([1, 2]::BIGINT[]) AS x)",
    "k24-median": "SELECT median(x)::DOUBLE FROM (SELECT unnest([1, 2]::HUGEINT[]) AS x)",
    "k24-division-control": "SELECT (seven::HUGEINT // 2::DECIMAL(10,0))::DOUBLE FROM t",
    "k24-division": "SELECT (seven::HUGEINT // 2::DECIMAL(38,0))::DOUBLE FROM t",
    "k24-interval-control": "SELECT epoch(TRY_CAST('1 day 10:00:00' AS INTERVAL))",
    "k24-interval-point": "SELECT epoch(TRY_CAST('1.h' AS INTERVAL))",
    "k24-interval-zone": "SELECT epoch(TRY_CAST('1 day 10:00:00Z' AS INTERVAL))",
}


@pytest.mark.parametrize("case", LIKE_DUCKDB)
def test_a_value_is_duckdbs_or_is_refused(cluster, tmp_path, case):
    rows = pa.table({"minus_zero": [-0.0], "single": pa.array([1.5], pa.float32()), "seven": [7]})
    pq.write_table(rows, tmp_path / "a.parquet")
    right = duckdb.connect().register("t", rows).sql(LIKE_DUCKDB[case]).fetchall()
    assert_right(answer_over(cluster, tmp_path, LIKE_DUCKDB[case]), right, "control" not in case)


@trigger("duration")
def test_an_output_reads_back_in_duckdb_as_it_was_computed(cluster, tmp_path, outputs, triggered):
    times = {"left_at": [datetime(2026, 1, 1)], "came_at": [datetime(2026, 1, 1, 2)]}
    cluster.add_table("t", folder_of(tmp_path, {"a.parquet": parquet(times)}), reset=True)
    value, right = ("came_at - left_at", timedelta(hours=2)) if triggered else ("came_at", times["came_at"][0])
    output = outputs / f"times-{triggered}"
    done = cluster.firstlight.attempt("sql", f"SELECT {value} AS v FROM t", cluster=cluster.urls, output=output)
    found = REFUSED if done.returncode else duckdb.sql(f"FROM '{output}/*.parquet'").fetchall()
    assert_right(found, [(right,)], triggered)
