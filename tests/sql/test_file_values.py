"""Each value in a table's files is read as it was written, and once; or else its file or record is refused."""

import gzip
import json
import os
import subprocess
from datetime import UTC, datetime, time

import duckdb
import pyarrow as pa
import pytest

import firstlight
from support.cluster import running_cluster
from support.files import (
    FIRSTLIGHT,
    SMALL,
    assert_right,
    assert_right_or_refused,
    folder_of,
    is_control,
    last_event,
    parquet,
    refusal,
)
from support.processes import wait_until

OLD, NEW = {"depot": ["A", "B"], "kg": [1, 2]}, {"Depot": ["A", "B"], "KG": [10, 20]}


@pytest.mark.parametrize(
    "files",
    [
        pytest.param({"a.parquet": parquet(OLD), "b.parquet": parquet(NEW)}, id="parquet"),
        pytest.param({"a.csv": "depot,kg\nA,1\nB,2\n", "b.csv": "Depot,KG\nA,10\nB,20\n"}, id="csv"),
        pytest.param(
            {"depot=A/a.csv": "kg\n11\n", "Depot=B/a.csv": "kg\n22\n"},
            id="partition_folders",
        ),
        pytest.param({"a.csv": "depot,kg\nA,1\nB,2\n", "b.csv": "kg,depot\n10,A\n20,B\n"}, id="control"),
    ],
)
def test_a_column_whose_name_differs_in_case_between_files_is_one_column(tmp_path, request, files):
    """Names match in any case, so a file that spells a column `KG` must not be read as having NULL in `kg`."""
    sql = "SELECT depot, sum(kg) FROM t GROUP BY depot ORDER BY depot"
    table = folder_of(tmp_path / "t", files)
    assert_right_or_refused(table, sql, [("A", 11), ("B", 22)], may_refuse=not is_control(request))


@pytest.mark.parametrize("suffix", ["parquet", "csv", "jsonl"])
def test_names_in_another_case_are_matched_when_blocks_are_pruned_and_files_are_added(cluster, tmp_path, suffix):
    def write(number: int, name: str) -> None:
        encoded = {
            "parquet": parquet({name: [number]}),
            "csv": f"{name}\n{number}\n",
            "jsonl": json.dumps({name: number}),
        }
        folder_of(tmp_path, {f"{number}.{suffix}": encoded[suffix]})

    for number, name in [(2, "kg"), (3, "KG"), (1, "Kg")]:
        write(number, name)
        cluster.add_table("t", tmp_path)
    for number in (1, 2, 3):
        assert cluster.sql(f"SELECT sum(kg)::INT AS n FROM t WHERE kg = {number}")[-1]["rows"] == [{"n": number}]


@pytest.mark.parametrize(
    "files", [{"a.parquet": parquet({"x": [1], "X": [2]})}, {"a.csv": "x,X\n1,2\n"}, {"a.jsonl": '{"x":1,"X":2}'}]
)
def test_names_that_one_record_has_in_two_cases_stay_two_columns(tmp_path, files):
    assert_right(folder_of(tmp_path, files), "SELECT * FROM t", [(1, 2)])


@pytest.mark.parametrize("files", [{"a.parquet": parquet({"id": [1], "ID": [7]})}, {"a.csv": "id,ID\n1,7\n"}])
def test_a_name_that_a_table_has_in_two_cases_reads_its_own_column_or_is_refused(tmp_path, files):
    table = folder_of(tmp_path, files)
    _, shown_name = FIRSTLIGHT.events("sql", "SELECT * FROM t", table=f"t={table}")[-1]["rows"][0]
    assert_right_or_refused(table, f'SELECT "{shown_name}" FROM t', [(7,)])
    assert_right(table, 'SELECT id, "ID:1" FROM t', [(1, 7)])


@pytest.mark.parametrize("stored", [pa.time64("ns"), pa.time32("ms"), pa.time64("us")], ids=str)
def test_a_time_of_day_in_any_unit_meets_a_time(tmp_path, stored):
    table = folder_of(tmp_path, {"a.parquet": parquet({"opens": pa.array([time(9), time(18)], stored)})})
    assert_right(table, "SELECT count(*) FROM t WHERE opens > TIME '12:00:00'", [(1,)])


@pytest.mark.parametrize(
    ("late", "column", "right", "is_late"),
    [
        pytest.param("00501,2026-01-05,2", "zip::VARCHAR", "00501", True, id="leading_zeros"),
        pytest.param("10001,2026-01-05 23:30:00,2", "hour(day::TIMESTAMP)", 23, True, id="time_of_day"),
        pytest.param("00501,2026-01-05,2", "zip::VARCHAR", "00501", False, id="control"),
    ],
)
def test_a_value_beyond_the_inference_sample_is_not_altered(tmp_path, request, late, column, right, is_late):
    """Types are inferred from part of a table. A later value that the type would alter must be kept, or be a bad
    record."""
    usual, header = "10001,2026-01-05,1\n", "zip,day,kg\n"
    files = {f"{number:02}.csv.gz": gzip.compress((header + usual).encode()) for number in range(40)}
    body = usual * 600_000 + late + "\n" if is_late else late + "\n" + usual * 600_000
    table = folder_of(tmp_path / "t", files | {"40.csv.gz": gzip.compress((header + body).encode(), 1)})
    sql = f"SELECT {column} FROM t WHERE kg = 2"
    assert_right_or_refused(table, sql, [(right,)], may_refuse=not is_control(request))


def test_a_json_key_beyond_the_inference_sample_is_not_dropped(tmp_path):
    """With no declared schema, `SELECT *` must not leave out a field that only later records have."""
    usual = '{"id":1,"depot":"A"}\n'
    files = {f"{number:02}.jsonl.gz": gzip.compress(usual.encode()) for number in range(40)}
    body = usual * 600_000 + '{"id":2,"depot":"A","refund":9}\n'
    table = folder_of(tmp_path / "t", files | {"40.jsonl.gz": gzip.compress(body.encode(), 1)})
    assert_right_or_refused(table, "SELECT * FROM t WHERE id = 2", [(2, "A", 9)])


@pytest.mark.parametrize(
    ("files", "schema", "right"),
    [
        pytest.param({"a.jsonl": '{"id":1,"ID":99}\n'}, "t=id INT", [(1,)], id="json_key_in_another_case_wins"),
        pytest.param(
            {"a.csv": "id,depot,weight_kg,x\n1,A,2.5,3\n"},
            "t=id INT, depot VARCHAR, weight DOUBLE",
            [(1, "A", 2.5)],
            id="csv_column_that_no_header_has_is_null",
        ),
        pytest.param({"a.parquet": parquet({"x": [1.9]})}, "t=x INT", [(2,)], id="parquet_double_is_truncated"),
    ],
)
def test_a_declared_schema_does_not_change_values(tmp_path, files, schema, right):
    """A declared column must get its own value, or the table must be refused."""
    assert_right_or_refused(folder_of(tmp_path / "t", files), "SELECT * FROM t", right, schema=schema)


@pytest.mark.parametrize("column", ["s.valid_to", "l[1]", pytest.param("flat", id="control")])
def test_int96_inside_a_struct_or_a_list_keeps_its_date(tmp_path, request, column):
    """Spark writes timestamps as INT96. The year 9999 must not become 1816 because it is nested."""
    far, micros = datetime(9999, 12, 31), pa.timestamp("us")
    columns = {
        "s": pa.array([{"valid_to": far}], pa.struct([("valid_to", micros)])),
        "l": pa.array([[far]], pa.list_(micros)),
        "flat": pa.array([far], micros),
    }
    content = parquet(columns, use_deprecated_int96_timestamps=True, store_schema=False)
    table = folder_of(tmp_path / "t", {"a.parquet": content})
    assert_right_or_refused(table, f"SELECT year({column}) FROM t", [(9999,)], may_refuse=not is_control(request))


@pytest.mark.parametrize("column", ["s.term", "l[1]", pytest.param("flat", id="control")])
def test_an_interval_inside_a_struct_or_a_list_keeps_its_months(tmp_path, column):
    """A flat Parquet INTERVAL is refused since its months would be lost. A nested one must not lose them silently."""
    path = tmp_path / "a.parquet"
    term = "INTERVAL '14 months'"
    duckdb.sql(f"COPY (SELECT {{'term': {term}}} AS s, [{term}] AS l, {term} AS flat) TO '{path}'")
    assert_right_or_refused(path, f"SELECT year(TIMESTAMP '2026-01-01' + {column}) FROM t", [(2027,)])


def test_a_link_to_a_folder_of_the_same_table_does_not_count_it_twice(tmp_path):
    """`latest -> day=2` is a common convenience. Each record counts once."""
    table = folder_of(tmp_path / "t", {"day=1/a.csv": "kg\n5\n", "day=2/a.csv": "kg\n7\n"})
    assert_right_or_refused(table, "SELECT count(*), sum(kg) FROM t", [(2, 12)], may_refuse=False)
    (table / "latest").symlink_to("day=2")
    assert_right_or_refused(table, "SELECT count(*), sum(kg) FROM t", [(2, 12)])


def test_two_links_to_one_folder_outside_the_table_are_refused(tmp_path):
    folder_of(tmp_path, {"t/day=1/a.csv": "kg\n5\n", "elsewhere/a.csv": "kg\n7\n"})
    (tmp_path / "t" / "day=2").symlink_to(tmp_path / "elsewhere")
    assert_right(tmp_path / "t", "SELECT day, kg FROM t ORDER BY 1", [(1, 5), (2, 7)])
    (tmp_path / "t" / "latest").symlink_to("day=2")
    assert "same file" in refusal(tmp_path / "t")


def test_an_empty_file_of_another_format_is_left_out(tmp_path):
    assert_right(folder_of(tmp_path, {"a.csv": "", "b.parquet": parquet({"x": [1]})}), "SELECT * FROM t", [(1,)])


def test_json_with_too_many_keys_is_refused_and_can_be_given_a_schema(tmp_path):
    table = folder_of(tmp_path, {"a.jsonl": "".join(f'{{"k{n}":1}}\n' for n in range(150_000))})
    assert "columns: name those that you need with --schema" in refusal(table)
    assert_right(table, "SELECT count(*), sum(k7) FROM t", [(150_000, 1)], schema="t=k7 DOUBLE")


@pytest.mark.parametrize(
    "files",
    [
        pytest.param({"day=2/a.parquet": parquet({"day": pa.array([None], pa.int64()), "kg": [5]})}, id="parquet"),
        pytest.param({"day=2/a.csv": "day,kg\n1,5\n"}, id="csv"),
        pytest.param({"day=2/a.jsonl": '{"day":1,"kg":5}\n'}, id="control"),
    ],
)
def test_a_partition_folder_wins_over_a_stored_column_in_every_format(tmp_path, files):
    """As in DuckDB, and as for JSON here, the rows below `day=2` have day 2."""
    assert_right_or_refused(folder_of(tmp_path / "t", files), "SELECT count(*) FROM t WHERE day = 2", [(1,)])


@pytest.mark.parametrize("case", ["mapreduce_stdin", "sql_stdin", "mapreduce_named_pipe"])
def test_a_pipe_is_not_read_as_an_empty_file(tmp_path, case):
    """Five lines come through a pipe. The answer is five or an error: not zero, and not a wait without end."""
    lines, count = "1\n2\n3\n4\n5\n", {"mapper": "cat", "reducer": "wc -l"}
    if case == "sql_stdin":
        event = last_event("sql", "SELECT count(*) AS key FROM t", table="t=/dev/stdin", schema="t=a INT", stdin=lines)
    elif case == "mapreduce_stdin":
        event = last_event("mapreduce", input="/dev/stdin", stdin=lines, **count)
    else:
        os.mkfifo(tmp_path / "pipe")
        writer = subprocess.Popen(["sh", "-c", 'seq 5 > "$0"', tmp_path / "pipe"])
        try:
            event = last_event("mapreduce", input=tmp_path / "pipe", timeout=15, **count)
        finally:
            writer.kill()
            writer.wait()
    assert event is None or int(event["rows"][0]["key"]) == 5


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param("SELECT count(*) FROM scans JOIN depots USING (k)", id="join"),
        pytest.param("SELECT count(*) FROM (SELECT k FROM depots UNION ALL SELECT k FROM scans)", id="union"),
        pytest.param("SELECT count(*) FROM scans WHERE k < (SELECT max(k) FROM depots)", id="subquery"),
        pytest.param("SELECT count(*) FROM depots a JOIN depots b USING (k)", id="twice"),
        pytest.param("SELECT count(*) FROM depots", id="control"),
    ],
)
@pytest.mark.parametrize("small_rows", [None, 1])
def test_records_skipped_in_the_smaller_table_are_reported(tmp_path, sql, small_rows):
    """One bad record of `depots` takes a third of the join's rows with it. The answer must say that it was skipped."""
    scans = folder_of(tmp_path / "scans", {"a.csv": "k,v\n" + "".join(f"{n % 3},{n}\n" for n in range(90_000))})
    depots = folder_of(tmp_path / "depots", {"a.csv": "k,name\n0,a\n1,b,EXTRA\n2,c\n"})
    event = last_event(
        "sql", sql, "--table", f"scans={scans}", table=f"depots={depots}", skip_bad_records=True, small_rows=small_rows
    )
    assert event.get("skipped_records") == 1


def test_python_adds_a_polars_frame_with_a_categorical_column(monkeypatch):
    """Any data frame that can export Arrow is a table."""
    import polars as pl

    monkeypatch.delenv("FIRSTLIGHT_CLUSTER", raising=False)
    with firstlight.connect() as db:
        db.add_table("t", pl.DataFrame({"depot": pl.Series(["b", "a"], dtype=pl.Categorical)}), sample="off")
        assert db.sql("SELECT depot FROM t ORDER BY depot").exact().rows == [{"depot": "a"}, {"depot": "b"}]


def test_duckdbs_infinite_date_is_read_as_a_very_distant_one(tmp_path):
    """As the SQL guide says."""
    duckdb.sql(f"COPY (SELECT 'infinity'::DATE AS valid_to) TO '{tmp_path}/a.parquet'")
    assert last_event("sql", "SELECT valid_to FROM t", table=f"t={tmp_path}/a.parquet") is not None


def test_python_gives_dates_beyond_four_digit_years_as_arrow(monkeypatch):
    monkeypatch.delenv("FIRSTLIGHT_CLUSTER", raising=False)
    days = [-800_000, 0, 3_000_000]
    micros = [day * 86_400_000_000 + 123_456 for day in days]
    rows = pa.table({"d": pa.array([*days, None], pa.date32()), "t": pa.array([*micros, None], pa.timestamp("us"))})
    with firstlight.connect() as db:
        db.add_table("t", rows, sample="off")
        assert db.sql("SELECT * FROM t ORDER BY d").exact().to_arrow().columns == rows.columns


def test_python_prints_a_large_answer_with_dates_beyond_four_digit_years(monkeypatch):
    monkeypatch.delenv("FIRSTLIGHT_CLUSTER", raising=False)
    rows = pa.table({"id": range(1 << 20), "d": pa.array([3_000_000] * (1 << 20), pa.date32())})
    with firstlight.connect() as db:
        db.add_table("t", rows, sample="off")
        answer = db.sql("SELECT id, d, [d] AS l, {'d': d} AS s FROM t ORDER BY id").exact()
    assert not answer.event["rows"], "the rows were to come as Arrow"
    assert repr(answer).count("10183-09-21") == answer._repr_html_().count("10183-09-21") == 60


def test_records_skipped_in_a_table_that_windows_join_are_reported(tmp_path):
    depots = folder_of(tmp_path / "depots", {"a.csv": "k,name\n0,a\n1,b,EXTRA\n"})
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("depots", depots, skip_bad_records=True)
        cluster.run("stream", "create", "scans", schema="at TIMESTAMP, k BIGINT", time="at", lateness="1s", idle="1s")
        sql = "SELECT name, count(*) FROM TUMBLE(scans, at, INTERVAL '1 second') JOIN depots USING (k) GROUP BY name"
        job = cluster.api.submit(sql, since="start")
        db = firstlight.connect(cluster.folder, cluster.firstlight.variables["FIRSTLIGHT_TOKEN"])
        db.send("scans", [{"at": datetime.now(UTC), "k": k} for k in (0, 1)])
        window = next(event for event in cluster.api.watch(job) if event["type"] == "window")
        assert window.get("skipped_records") == 1


def test_windows_that_are_printed_as_csv_mention_skipped_records(tmp_path):
    depots = folder_of(tmp_path / "depots", {"a.csv": "k,name\n0,a\n1,b,EXTRA\n"})
    with running_cluster(FIRSTLIGHT, tmp_path, nodes=1, **SMALL) as cluster:
        cluster.add_table("depots", depots, skip_bad_records=True)
        cluster.run("stream", "create", "scans", schema="at TIMESTAMP, k BIGINT", time="at", lateness="1s", idle="1s")
        db = firstlight.connect(cluster.folder)

        def send_and_look() -> bool:
            db.send("scans", [{"at": datetime.now(UTC), "k": 0}])
            return db.sql("SELECT 1 FROM scans WHERE _timing = 'on_time'").exact().row_count > 0

        wait_until(send_and_look, "a record is on time")
        sql = "SELECT name, count(*) FROM TUMBLE(scans, at, INTERVAL '1 second') JOIN depots USING (k) GROUP BY name"
        query = db.sql(sql, since="start")
        next(query.windows())
        query.stop()
        assert (
            "1 bad record skipped"
            in cluster.firstlight.attempt("watch", query.job, format="csv", cluster=cluster.urls).stderr
        )


@pytest.mark.parametrize(("name", "value"), [("ID", 2), pytest.param("Id", 3)])
def test_the_name_that_a_refusal_advises_reads_the_column_that_was_meant(tmp_path, name, value):
    table = folder_of(tmp_path, {"a.parquet": parquet({"id": [1], "ID": [2], "Id": [3]})})
    _, advised, _ = FIRSTLIGHT.fail("sql", f"SELECT {name} FROM t", table=f"t={table}").split('"')
    assert_right(table, f'SELECT "{advised}" FROM t', [(value,)])
