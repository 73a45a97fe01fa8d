"""A new Parquet file with the other kind of times does not move those of the older files."""

from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq

from support.events import final


def test_the_older_files_decide_whatever_their_names(cluster_on, tmp_path):
    cluster = cluster_on("embedded")

    def write(name: str, at: datetime) -> None:
        pq.write_table(pa.table({"day": [at.day], "v": [at], "legs": [[{"v": at}]]}), tmp_path / f"{name}.parquet")

    write("z", datetime(2026, 1, 1, 10))
    cluster.add_table("mixed_zones", tmp_path)
    write("a", datetime(2026, 1, 2, 11, tzinfo=UTC))
    sql = "SELECT hour(v) AS own, hour(legs[1].v) AS nested FROM mixed_zones WHERE v > '2026-01-01 09:00' ORDER BY day"
    answer = final(cluster.sql(sql, time_zone="America/New_York"))
    assert answer["rows"] == [{"own": 10, "nested": 10}, {"own": 11, "nested": 11}]
    assert ["a.parquet" in warning for warning in answer["warnings"]] == [True, True]
