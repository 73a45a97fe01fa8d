"""A file that comes or goes gives no other file's values another meaning in silence."""

from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

from support.bugs import control
from support.cluster import running_cluster
from support.files import SMALL
from support.landing import ending, exact, write


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory):
    with running_cluster(firstlight, tmp_path_factory.mktemp("nodes"), nodes=1, **SMALL) as cluster:
        yield cluster


def assert_stays(cluster, sql: str, rows: list[dict], **options) -> None:
    last = ending(cluster, sql, **options)
    assert last["type"] == "error" or last.get("warnings") or last["rows"] == rows, "old rows have changed in silence"


@pytest.mark.parametrize("kg", [control("8"), pytest.param('"heavy"', id="text")])
def test_a_new_json_file_does_not_turn_a_member_into_text(cluster, tmp_path, kg):
    sql = "SELECT box.kg AS kg FROM boxes WHERE id = 2"
    (tmp_path / "a.jsonl").write_text('{"id": 1, "box": {"kg": 9}}\n{"id": 2, "box": {"kg": 10}}\n')
    cluster.add_table("boxes", tmp_path)
    assert exact(cluster, sql) == [{"kg": 10}]
    (tmp_path / "b.jsonl").write_text(f'{{"id": 3, "box": {{"kg": {kg}}}}}\n')
    assert_stays(cluster, sql, [{"kg": 10}])


@pytest.mark.parametrize("other", [control("A2"), pytest.param("2", id="only_numbers")])
def test_an_expired_file_does_not_turn_codes_into_numbers(cluster, tmp_path, other):
    sql = "SELECT count(DISTINCT bay) AS bays FROM bays WHERE id < 3"
    (tmp_path / "a.csv").write_text("id,bay\n4,A1\n")
    (tmp_path / "b.csv").write_text(f"id,bay\n1,1.1\n2,1.10\n3,{other}\n")
    cluster.add_table("bays", tmp_path, follow_removals=True)
    assert exact(cluster, sql) == [{"bays": 2}]
    (tmp_path / "a.csv").unlink()
    assert_stays(cluster, sql, [{"bays": 2}])


@pytest.mark.parametrize("day", [control("2026-03-02"), pytest.param("2026-03-02T00%3A00%3A00Z", id="instant")])
def test_a_new_partition_does_not_move_the_days_of_the_others(cluster, tmp_path, day):
    sql, zone = "SELECT day::DATE AS day FROM days WHERE id = 1", "America/New_York"
    write(tmp_path, "day=2026-03-01/0.parquet", pa.table({"id": [1]}))
    cluster.add_table("days", tmp_path)
    assert ending(cluster, sql, time_zone=zone)["rows"] == [{"day": "2026-03-01"}]
    write(tmp_path, f"day={day}/0.parquet", pa.table({"id": [2]}))
    assert_stays(cluster, sql, [{"day": "2026-03-01"}], time_zone=zone)


@pytest.mark.parametrize("stored", [control(pa.int64()), pytest.param(pa.decimal128(38, 0), id="decimal")])
def test_a_new_file_of_floats_does_not_merge_ids(cluster, tmp_path, stored):
    sql = "SELECT count(DISTINCT id) AS ids FROM parcels WHERE batch = 1"
    ids = pa.array([Decimal(10**18 + 1), Decimal(10**18 + 2)]).cast(stored)
    write(tmp_path, "a.parquet", pa.table({"batch": [1, 1], "id": ids}))
    cluster.add_table("parcels", tmp_path)
    assert exact(cluster, sql) == [{"ids": 2}]
    write(tmp_path, "b.parquet", pa.table({"batch": [2, 2], "id": [7.0, None]}))
    assert_stays(cluster, sql, [{"ids": 2}])


@pytest.mark.parametrize("saved", [control("other"), pytest.param("live", id="same_name")])
def test_only_a_stream_continues_a_table(cluster, tmp_path, saved):
    write(tmp_path, "0.parquet", pa.table({"ts": [datetime(2026, 1, 1, tzinfo=UTC)], "id": [1]}))
    cluster.api.run("DROP TABLE IF EXISTS live, other")
    cluster.run("stream", "create", "live", schema="ts TIMESTAMP, id BIGINT", time="ts", lateness="1s")
    cluster.add_table("history", tmp_path, stream="live", cut_over="2026-02-01 00:00:00")
    cluster.run("stream", "drop", "live")
    exact(cluster, f"CREATE TABLE {saved} AS SELECT TIMESTAMP '2026-03-01' AS ts, 99 AS id")
    last = ending(cluster, f"SELECT id FROM history WHERE id IN (SELECT id FROM {saved})")
    assert last.get("rows") != [{"id": 99}], "the saved table has continued it"


def test_a_filter_does_not_skip_an_integer_that_a_float_would_round(cluster, tmp_path):
    write(tmp_path, "a.parquet", pa.table({"v": [2**53 + 1]}))
    write(tmp_path, "b.parquet", pa.table({"v": [0.5]}))
    cluster.add_table("mixed", tmp_path)
    assert "cannot hold" in ending(cluster, f"SELECT count(*) FROM mixed WHERE v > {2**53}").get("message", "")


def test_a_blank_column_may_get_its_first_numbers(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("id,kg\n1,\n")
    cluster.add_table("blank", tmp_path)
    (tmp_path / "b.csv").write_text("id,kg\n2,7\n")
    assert exact(cluster, "SELECT sum(kg)::INT AS kg FROM blank") == [{"kg": 7}]
