"""No query's zone moves a time, where some Parquet files have instants and others have local times."""

from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.binary import Firstlight
from support.events import final


def test_the_older_files_decide_whatever_their_names(cluster_on, tmp_path):
    cluster = cluster_on("embedded")

    def write(name: str, at: datetime) -> None:
        pq.write_table(pa.table({"day": [at.day], "v": [at], "legs": [[{"v": at}]]}), tmp_path / f"{name}.parquet")

    write("z", datetime(2026, 1, 1, 10))
    cluster.add_table("mixed_zones", tmp_path)
    write("a", datetime(2026, 1, 2, 11, tzinfo=UTC))
    sql = "SELECT hour(v) AS own, hour(legs[1].v) AS nested FROM mixed_zones WHERE v > '2026-01-01 09:00' ORDER BY day"
    older = final(cluster.sql(sql.replace("WHERE", "WHERE day = 1 AND"), time_zone="America/New_York"))
    assert older["rows"] == [{"own": 10, "nested": 10}]
    assert "a.parquet" in cluster.fail("sql", sql, time_zone="America/New_York")
    answer = final(cluster.sql(sql))
    assert answer["rows"] == [{"own": 10, "nested": 10}, {"own": 11, "nested": 11}]
    assert ["a.parquet" in warning for warning in answer["warnings"]] == [True, True]


@pytest.mark.parametrize("zones", [(None, UTC), (UTC, None)], ids=["local first", "instant first"])
def test_a_zone_reads_no_time_of_the_other_kind(tmp_path, zones):
    for number, zone in enumerate(zones):
        rows = {"id": [number], "At": [datetime(2026, 1, 1, 10, tzinfo=zone)]}
        pq.write_table(pa.table(rows), tmp_path / f"{number}.parquet")

    def ask(sql: str, **options):
        return Firstlight().attempt("sql", sql, table=f"t={tmp_path}", time_zone="Asia/Tokyo", format="csv", **options)

    for sql in ("SELECT hour(t.at) FROM t", "SELECT 1 WHERE now() > (SELECT max(t.at) FROM t)"):
        refused = ask(sql)
        assert refused.returncode != 0
        assert "1.parquet" in refused.stderr
    assert ask("SELECT sum(id) AS n FROM t").stdout.split() == ["n", "1"]
    declared = ask("SELECT hour(t.at) AS h FROM t", schema="t=id BIGINT, at TIMESTAMP")
    assert declared.stdout.split() == ["h", "10", "10"]
