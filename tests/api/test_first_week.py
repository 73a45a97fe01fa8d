"""A new user's ordinary work: zones, cut-overs, joins, exports and data frames."""

import csv
import io
import json
import warnings
from collections.abc import Iterator
from datetime import UTC, date, datetime
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import firstlight as client
from support import streams
from support.binary import Firstlight
from support.bugs import known_bug
from support.cluster import Cluster, running_cluster
from support.events import final

NEW_YORK = "America/New_York"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("newcomer")
    with running_cluster(Firstlight(), folder, nodes=1, threads=1, memory="256MiB", allow_output=folder) as running:
        yield running


@pytest.fixture
def name(request) -> str:
    """A name for a table or a stream that no other test uses."""
    return "t_" + "".join(each if each.isalnum() else "_" for each in request.node.name)[-40:].lower()


def values(cluster: Cluster, sql: str, **options) -> list[tuple]:
    return [tuple(row.values()) for row in final(cluster.sql(sql, **options))["rows"]]


def stream_of(cluster: Cluster, name: str, schema: str, records: list[dict]) -> None:
    cluster.run("stream", "create", name, schema=schema, time="at", lateness="1s", idle="1s", partitions=1)
    streams.post(cluster.api, name, records)
    streams.wait_for_records(cluster, name, len(records))


def continued(cluster: Cluster, folder: Path, name: str, stream_type: str, suffix: str) -> str:
    """One scan in the history and one in the stream, both at 02:00 UTC."""
    history = folder / f"history.{suffix}"
    if suffix == "csv":
        history.write_text("id,at\n1,2026-01-01T02:00:00Z\n")
    else:
        pq.write_table(pa.table({"id": [1], "at": [datetime(2026, 1, 1, 2, tzinfo=UTC)]}), history)
    stream_of(cluster, f"{name}_live", f"id BIGINT, at {stream_type}", [{"id": 2, "at": "2026-01-03T02:00:00Z"}])
    cluster.add_table(name, history, stream=f"{name}_live", cut_over="2026-01-02 00:00:00")
    return name


INSTANTS = [("2026-01-01T02:00:00Z",), ("2026-01-03T02:00:00Z",)]


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_a_continued_table_has_the_same_instants_in_any_zone(cluster, tmp_path, name, suffix):
    table = continued(cluster, tmp_path, name, "TIMESTAMP", suffix)
    assert values(cluster, f'SELECT "at" FROM {table} ORDER BY id', time_zone=NEW_YORK) == INSTANTS


def test_a_continued_table_has_the_right_local_days(cluster, tmp_path, name):
    table = continued(cluster, tmp_path, name, "TIMESTAMP", "parquet")
    days = values(cluster, f'SELECT "at"::DATE FROM {table} ORDER BY id', time_zone=NEW_YORK)
    assert days == [("2025-12-31",), ("2026-01-02",)]


@pytest.mark.parametrize(("stream_type", "zone"), [("TIMESTAMP", None), ("TIMESTAMPTZ", NEW_YORK)])
def test_control_in_utc_or_with_a_zoned_stream(cluster, tmp_path, name, stream_type, zone):
    table = continued(cluster, tmp_path, name, stream_type, "parquet")
    assert values(cluster, f'SELECT "at" FROM {table} ORDER BY id', time_zone=zone) == INSTANTS


def said_of_a_join(cluster: Cluster, folder: Path, name: str, is_continuous: bool, trouble: str) -> str:
    """All that a client is told, up to the first window or the answer, by a query that joins a table with a warning."""
    (folder / "a.csv").write_text("depot,kg\nD1,9\n" + ("D1,10\nD1,about 8\n" if trouble == "text" else ""))
    cluster.add_table(name, folder)
    stream_of(cluster, f"{name}_live", "at TIMESTAMP, depot VARCHAR", [{"at": "2026-01-01T10:00:00Z", "depot": "D1"}])
    source = f"TUMBLE({name}_live, at, INTERVAL '1 minute')" if is_continuous else f"{name}_live"
    sql = f"SELECT min(kg) AS kg FROM {source} JOIN {name} USING (depot)"
    with (folder / ("b.csv" if trouble == "open" else ".unused")).open("w") as being_written:
        being_written.write("depot,kg\nD1,100\n")
        being_written.flush()
        options = {"since": "start"} if is_continuous else {}
        process = cluster.firstlight.start("sql", sql, cluster=cluster.urls, format="jsonl", **options)
        said = ""
        for line in process.stdout:
            said += line
            if json.loads(line)["type"] in ("window", "final"):
                break
        process.terminate()
        said += process.communicate()[1]
    cluster.end_jobs()
    return said


TROUBLES = [("open", "b.csv"), ("text", "about 8")]


@pytest.mark.parametrize(("trouble", "named"), TROUBLES)
def test_a_continuous_query_passes_on_its_tables_warnings(cluster, tmp_path, name, trouble, named):
    """A refusal that names the file or the value would do too."""
    assert named in said_of_a_join(cluster, tmp_path, name, True, trouble)


@pytest.mark.parametrize(("trouble", "named"), TROUBLES)
def test_control_a_batch_query_does(cluster, tmp_path, name, trouble, named):
    assert named in said_of_a_join(cluster, tmp_path, name, False, trouble)


def local_time_of_the_old_row(folder: Path, old, new) -> tuple[list, list[str]]:
    for number, value in enumerate([old, new]):
        pq.write_table(pa.table({"id": [number], "v": [value]}), folder / f"{number}.parquet")
    sql = "SELECT strftime(v, '%Y-%m-%d %H:%M') AS v FROM t WHERE id = 0"
    answer = final(Firstlight().events("sql", sql, table=f"t={folder}", time_zone=NEW_YORK))
    return answer["rows"], answer.get("warnings", [])


OLD = [(datetime(2026, 1, 1, 2), "2026-01-01 02:00"), (date(2026, 1, 1), "2026-01-01 00:00")]


@pytest.mark.parametrize(("old", "expected"), OLD, ids=["timestamp", "date"])
def test_a_zoned_file_does_not_move_other_files_times(tmp_path, old, expected):
    rows, said = local_time_of_the_old_row(tmp_path, old, datetime(2026, 1, 2, 2, tzinfo=UTC))
    assert rows == [{"v": expected}] or said


@pytest.mark.parametrize(("old", "expected"), OLD, ids=["timestamp", "date"])
def test_control_a_file_with_no_zone_does_not(tmp_path, old, expected):
    assert local_time_of_the_old_row(tmp_path, old, datetime(2026, 1, 2, 2)) == ([{"v": expected}], [])


LOCAL = "SELECT (TIMESTAMPTZ '2026-01-01 10:15:00+00')::TIMESTAMP AS local_time"


def read_back(text: str) -> datetime:
    (row,) = csv.DictReader(io.StringIO(text))
    return datetime.fromisoformat(row["local_time"])


def test_a_local_time_in_csv_is_not_called_utc(cluster):
    assert read_back(cluster.run("sql", LOCAL, time_zone=NEW_YORK, format="csv")) == datetime(2026, 1, 1, 5, 15)


def test_a_csv_export_reads_back_with_the_same_hours(cluster, tmp_path):
    (tmp_path / "export.csv").write_text(cluster.run("sql", LOCAL, time_zone=NEW_YORK, format="csv"))
    sql = "SELECT hour(local_time) AS hour FROM t"
    events = Firstlight().events("sql", sql, table=f"t={tmp_path / 'export.csv'}", time_zone=NEW_YORK)
    assert final(events)["rows"] == [{"hour": 5}]


def test_control_an_output_in_csv_is_right(cluster):
    output = cluster.folder.parent / "local"
    cluster.run("sql", LOCAL, time_zone=NEW_YORK, output=output, output_format="csv")
    assert read_back((output / "part-00000.csv").read_text()) == datetime(2026, 1, 1, 5, 15)


def counts_after_adding_again(cluster: Cluster, folder: Path, name: str, spelling: str) -> list[tuple]:
    (folder / "reports").mkdir()
    (folder / "scans").mkdir()
    (folder / "scans" / "a.csv").write_text("at,depot\n2026-01-01 10:00:00,none\n")
    stream_of(cluster, f"{name}_live", "at TIMESTAMP, depot VARCHAR", [{"at": "2026-01-03T10:00:00Z", "depot": "D1"}])
    cluster.add_table(name, folder / "scans", null="none", stream=f"{name}_live", cut_over="2026-01-02 00:00:00")
    cluster.add_table(name, f"{folder}/{spelling}")
    return values(cluster, f"SELECT count(*) AS scans, count(depot) AS depots FROM {name}")


def test_the_same_folder_by_another_spelling_keeps_its_options(cluster, tmp_path, name):
    """That is the path which `firstlight table add NAME ../scans` sends from the folder `reports`."""
    assert counts_after_adding_again(cluster, tmp_path, name, "reports/../scans") == [(2, 1)]


@pytest.mark.parametrize("spelling", ["scans", "./scans/"])
def test_control_the_same_spelling_does(cluster, tmp_path, name, spelling):
    assert counts_after_adding_again(cluster, tmp_path, name, spelling) == [(2, 1)]


ROWS = 4_000_000


def rows_exported(cluster: Cluster, folder: Path, name: str, row_group_size: int) -> int:
    rows = f"SELECT range // 50 AS parcel, range % 500 AS depot, 'bay ' || range % 7 AS bay FROM range({ROWS})"
    duckdb.sql(f"COPY ({rows}) TO '{folder / 't.parquet'}' (ROW_GROUP_SIZE {row_group_size})")
    cluster.add_table(name, folder / "t.parquet")
    output = cluster.folder.parent / name
    cluster.run("sql", f"SELECT * FROM {name}", output=output)
    return pq.read_table(output).num_rows


@known_bug("tables-large-row-group-is-one-block", match="ran out of memory")
def test_a_file_of_one_row_group_can_be_exported(cluster, tmp_path, name):
    assert rows_exported(cluster, tmp_path, name, ROWS) == ROWS


def test_control_a_file_of_many_can(cluster, tmp_path, name):
    assert rows_exported(cluster, tmp_path, name, 122_880) == ROWS


def index_is_kept_or_missed(cluster: Cluster, name: str, index: pd.Index) -> bool:
    db = client.connect(cluster.folder)
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("always")
        table = db.upload_table(name, pd.DataFrame({"goal": [5, 6]}, index=index))
    return len(table.columns) == 2 or any("index" in str(each.message) for each in said)


INDEXES = [pd.date_range("2026-01-01", periods=2), pd.Index(["D001", "D002"])]


@pytest.mark.parametrize("index", INDEXES, ids=["dates", "labels"])
def test_an_index_of_data_is_kept_or_warned_of(cluster, name, index):
    assert index_is_kept_or_missed(cluster, name, index)


@pytest.mark.parametrize("index", INDEXES, ids=["dates", "labels"])
def test_control_a_named_index_is_kept(cluster, name, index):
    assert index_is_kept_or_missed(cluster, name, index.rename("key"))


def test_unnamed_levels_of_an_index_get_names_that_no_column_has(cluster, name):
    frame = pd.DataFrame({"Level_0": [5]}, index=pd.MultiIndex.from_tuples([("a", 1)]))
    client.connect(cluster.folder).upload_table(name, frame)
    [row] = cluster.api.run(f"FROM {name}")[-1]["rows"]
    assert list(row.values()) == [5, "a", 1]
    assert list(row)[1:] == ["level_0_", "level_1"]
