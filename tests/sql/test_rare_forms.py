"""Forms that DataFusion would refuse, or read otherwise, give DuckDB's rows."""

import csv
import json
from datetime import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.judge import cases


@cases(
    between="SELECT id, (k > 1) = x NOT BETWEEN 0 AND 9 FROM t",
    listed="SELECT id, (k > 1) <> x IN (7, 10) FROM t",
    subquery="SELECT id, (k > 1) = x IN (SELECT y FROM u WHERE y > 0) FROM t",
    like="SELECT id, (k > 1) = s LIKE 'a%' FROM t",
    brackets="SELECT id, (k > 1) IN (true) FROM t",
)
def test_a_comparison_applies_after_the_test_on_its_right(judge, sql):
    judge.check(sql)


@cases(
    constants="SELECT 1, 'a' FROM t GROUP BY ALL",
    subquery="SELECT (SELECT max(y) FROM u) FROM t GROUP BY ALL",
    beside_a_key="SELECT 1, k FROM t GROUP BY ALL",
    correlated="SELECT (SELECT max(y) FROM u WHERE u.k = t.k) FROM t GROUP BY ALL",
)
def test_group_by_all_groups_by_no_constant(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("first", ["UNION", "UNION ALL"])
@pytest.mark.parametrize("second", ["UNION", "UNION ALL"])
def test_a_chain_of_one_kind_of_union_is_widened_at_once(judge, first, second):
    judge.check(f"SELECT k::FLOAT FROM t {first} SELECT 123456789.12 {second} SELECT y::DOUBLE FROM u")


@cases(
    keys="SELECT unnest([k, k]) FROM t ORDER BY x DESC, s, id",
    aggregate="SELECT unnest([k, k]) FROM t GROUP BY k ORDER BY max(id)",
    computed="SELECT unnest([k, k]) + 1, s FROM t ORDER BY -id LIMIT 5",
)
def test_unnested_rows_follow_keys_that_are_not_shown(judge, sql):
    judge.check(sql, ordered=True)


@cases(
    unguarded="SELECT id FROM t WHERE id > 0 AND upper(s) <> 'Z' AND s::INT > 9",
    other_branch="SELECT id FROM t WHERE s LIKE '1%' OR s::INT > 9",
    guard_that_fails="SELECT id FROM t WHERE s::INT > 0 AND 70 // x > 0",
    alternative="SELECT id FROM t WHERE NOT regexp_full_match(s, '[0-9]+') OR s::INT > 9",
    join="SELECT t.id, u.id FROM t LEFT JOIN u ON abs(t.x - u.y) > 0 AND 100 // (t.x - u.y) > 9",
)
def test_a_guard_hides_only_the_errors_of_rows_that_it_decides(judge, sql):
    judge.check(sql)


@pytest.mark.parametrize("stored", [pa.time64("ns"), pa.time32("ms")], ids=str)
def test_times_of_day_in_two_units_meet_anywhere(judge, tmp_path, stored):
    pq.write_table(pa.table({"opens": pa.array([time(9), time(18), None], stored)}), tmp_path / "a.parquet")
    judge.cluster.add_table("doors", tmp_path / "a.parquet")
    nine = "TIME '09:00:00'"
    for condition in (
        f"opens BETWEEN {nine} AND '10:00:00'",
        f"opens IN ({nine}, TIME '18:00:00.000001')",
        f"opens IN (SELECT {nine})",
        f"coalesce(opens, {nine}) > {nine}",
        f"CASE WHEN opens IS NULL THEN {nine} ELSE opens END > {nine}",
        f"opens = (SELECT min(v) FROM (SELECT opens AS v FROM doors UNION ALL SELECT {nine}))",
    ):
        assert judge.ask(f"SELECT count(*) FROM doors WHERE {condition}") == [(1,)], condition


def test_csv_marks_only_the_instants_in_a_struct_as_utc(firstlight):
    local, instant = "TIMESTAMP '2026-01-01 05:15:00'", "TIMESTAMPTZ '2026-01-01 05:15:00+00'"
    value = f"{{'net, (kg)': 1.50, 'legs': [{{'at': {local}, 'seen': {instant}}}], 'by': 'Z', 'at': {local}}}"
    text = firstlight.run(
        "sql", f"SELECT {value} AS v, map([1], [{instant}]) AS m", format="csv", time_zone="Asia/Tokyo"
    )
    (row,) = csv.DictReader(text.splitlines())
    clock = "2026-01-01T05:15:00"
    assert json.loads(row["v"]) == {
        "net, (kg)": "1.50",
        "legs": [{"at": clock, "seen": clock + "Z"}],
        "by": "Z",
        "at": clock,
    }
    assert row["m"] == f"{{1: {clock}Z}}"
