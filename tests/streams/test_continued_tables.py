"""A table's history and a live stream are one table, with a stated cut-over."""

from datetime import UTC, datetime

import psycopg
import pyarrow as pa
import pytest

import firstlight
from functions import depot_of, total
from support import streams
from support.cluster import running_cluster
from support.files import FIRSTLIGHT, SMALL, folder_of, parquet

START_S = int(datetime(2026, 1, 1, tzinfo=UTC).timestamp())
AT_30 = {"stream": "live", "cut_over": "2026-01-01 00:00:30"}
SIDES = """SELECT count(*) AS n, count(DISTINCT s.id) AS ids, count(bay) AS old, count(scan_time) AS timed
           FROM scans s"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Its stream has the ids from 20 to 59, each at that second."""
    with running_cluster(FIRSTLIGHT, tmp_path_factory.mktemp("continued"), nodes=2, **SMALL) as cluster:
        streams.create(cluster, "live")
        streams.post(cluster.api, "live", [streams.scan(n, START_S + n + n % 2 / 1e6) for n in range(20, 60)])
        streams.wait_for_records(cluster, "live", 40)
        yield cluster


def history(folder, **columns):
    """The ids from 0 to 39, and one row with no time."""
    times = pa.array([*range(START_S, START_S + 40), None], pa.timestamp("s"))
    usual = {"ID": [*range(40), -1], "scan_time": times, "bay": ["b"] * 41}
    return folder_of(folder, {"a.parquet": parquet(usual | columns)})


def test_a_record_that_both_sides_have_counts_once_wherever_the_cut_over_is(cluster, tmp_path):
    cluster.add_table("scans", history(tmp_path), **AT_30)
    cluster.add_table("scans", tmp_path)
    assert streams.rows(cluster, SIDES) == [{"n": 61, "ids": 61, "old": 31, "timed": 60}]
    assert set(cluster.sql(SIDES)[0]["as_of"]) == {"scans", "live"}
    last = {"ID": 59, "scan_time": "2026-01-01T00:00:59.000001Z", "bay": None}
    assert streams.rows(cluster, "SELECT * FROM scans WHERE scan_time > '2026-01-01 00:00:59'") == [last]
    assert streams.rows(cluster, "SELECT count(scans.bay) AS n FROM scans JOIN live USING (id)") == [{"n": 10}]

    later = datetime(2026, 1, 1, 0, 0, 40)
    firstlight.connect(cluster.folder).add_table("scans", tmp_path, stream="live", cut_over=later)
    assert streams.rows(cluster, SIDES) == [{"n": 61, "ids": 61, "old": 41, "timed": 60}]


def test_a_temporary_table_never_stands_in_for_the_stream(cluster, tmp_path):
    cluster.add_table("whole", history(tmp_path), **AT_30)
    with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token, autocommit=True) as db:
        db.execute("CREATE TEMP TABLE live AS FROM live WHERE id < 35")
        assert db.execute("SELECT count(*) FROM live").fetchone() == (15,)
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="continued by live"):
            db.execute("SELECT count(*) FROM whole JOIN live USING (id)")


def test_a_stream_that_does_not_fit_is_refused_with_the_cause(cluster, tmp_path):
    def refusal(stream="live", **columns) -> str:
        return cluster.fail("table", "add", "t", history(tmp_path, **columns), **AT_30 | {"stream": stream})

    assert "no stream named other" in refusal("other")
    assert "depot is BIGINT in the table, and VARCHAR in the stream" in refusal(depot=[1] * 41)
    assert "no TIMESTAMP called scan_time" in refusal(scan_time=["x"] * 41)
    within_a_tick = AT_30 | {"cut_over": "2026-01-01 00:00:30.0005"}
    assert "round the cut-over" in cluster.fail("table", "add", "t", history(tmp_path), **within_a_tick)


def test_nothing_reads_the_history_as_if_it_were_the_whole(cluster, tmp_path):
    streams.create(cluster, "brief")
    cluster.add_table("t", history(tmp_path), **AT_30 | {"stream": "brief"})
    with pytest.raises(firstlight.FirstlightError, match="only SQL can read t"):
        firstlight.connect(cluster.folder).run(firstlight.Job(map=depot_of, reduce=total), firstlight.Table("t"))
    cluster.run("stream", "drop", "brief")
    assert "brief, which continues t, is gone" in cluster.fail("sql", "SELECT count(*) FROM t")
