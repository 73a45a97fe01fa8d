"""An order that may stand for the window's time is refused, and one that is plainly within a window is not."""

import pyarrow as pa
import pytest

from support import scans
from support.api import RefusedError
from support.landing import write
from support.live_stream import SECONDS, record, send, stream

COUNTS = f"(SELECT window_start, window_end, code, max(ts) AS last, count(*) AS n FROM {SECONDS} GROUP BY ALL)"
JOINED = f"depots LEFT JOIN {COUNTS} USING (code)"
LATEST = f"(SELECT DISTINCT ON (code) window_start, code, id FROM {SECONDS} ORDER BY code, ts DESC)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with stream(tmp_path_factory.mktemp("orders"), "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        depots = "(VALUES ('a', 'Ash', 'north', 1), ('b', 'Bay', 'north', 2)) AS v(code, name, region, hours)"
        cluster.sql(f"CREATE TABLE depots AS SELECT *, TIMESTAMP '2000-01-01' AS opened FROM {depots}")
        seconds = "generate_series(1000000000, 1000000001) AS seconds(moment)"
        cluster.sql(f"CREATE TABLE calendar AS SELECT make_timestamp(moment * 1000000) AS tick FROM {seconds}")
        send(cluster, *(record(1_000_000_000 + id / 3, id, code) for id, code in enumerate("abba")))
        send(cluster, record(1_000_000_004))
        yield cluster


DOUBTFUL = {
    "arg_max": f"SELECT sum(count(*)) OVER (ORDER BY arg_max(window_start, id)) FROM {SECONDS} GROUP BY code",
    "second_branch": f"""SELECT sum(n) OVER (ORDER BY t)
        FROM (SELECT opened AS t, hours AS n FROM depots UNION ALL SELECT window_start, n FROM {COUNTS})""",
    "local_time": f"SELECT sum(n) OVER (ORDER BY epoch(window_start) + hours * 3600) FROM {JOINED}",
    "coalesce": f"SELECT sum(n) OVER (ORDER BY coalesce(window_start, opened)) FROM {JOINED}",
    "equal_column": f"SELECT sum(n) OVER (ORDER BY opened) FROM depots JOIN {COUNTS} ON opened = window_start::DATE",
    "unnest": f"SELECT sum(n) OVER (ORDER BY t) FROM (SELECT n, unnest([window_start, window_end]) t FROM {COUNTS})",
    "numbered": f"""SELECT sum(n) OVER (ORDER BY place)
        FROM (SELECT n, row_number() OVER (ORDER BY window_start, code) AS place FROM {COUNTS})""",
    "joined_name": f"SELECT lag(n) OVER (PARTITION BY name ORDER BY last) FROM {JOINED}",
    "joined_first": f"""SELECT lag(count(*)) OVER (PARTITION BY code ORDER BY max(ts))
        FROM {SECONDS} JOIN depots USING (code) GROUP BY code, name""",
    "joined_row_number": f"SELECT row_number() OVER (PARTITION BY code ORDER BY last) FROM {JOINED}",
    "lag_of_records": f"SELECT lag(ts) OVER (PARTITION BY id ORDER BY ts) FROM {SECONDS}",
    "second_key": f"SELECT lead(code) OVER (ORDER BY id, ts) FROM {SECONDS}",
    "frame_of_records": f"""SELECT count(*) OVER (PARTITION BY code ORDER BY ts RANGE INTERVAL '1 hour' PRECEDING)
        FROM {SECONDS}""",
    "numbered_after_a_join": f"SELECT row_number() OVER (PARTITION BY region ORDER BY last) FROM {JOINED}",
    "joined_without_order": f"SELECT lag(n) OVER (PARTITION BY code) FROM {JOINED}",
}


@pytest.mark.parametrize("case", DOUBTFUL)
def test_an_order_that_may_be_the_windows_time_is_refused(cluster, case):
    with pytest.raises(RefusedError, match="cannot reach across windows"):
        cluster.api.submit(DOUBTFUL[case])


WITHIN = {
    "rate": ("rank() OVER (ORDER BY n / (epoch(window_end) - epoch(window_start)))", COUNTS, [1, 2]),
    "silence": ("rank() OVER (ORDER BY date_diff('millisecond', last, window_end))", JOINED, [2, 1]),
    "latest_of_a_region": ("row_number() OVER (PARTITION BY region ORDER BY last DESC)", JOINED, [2, 1]),
    "cumulative_share": ("sum(n) OVER (PARTITION BY region ORDER BY n DESC)", JOINED, [3, 2]),
    "best_match": ("first_value(hours) OVER (PARTITION BY code ORDER BY opened)", JOINED, [1, 2]),
    "latest_value": ("sum(id) OVER (ORDER BY id)", f"{LATEST} JOIN depots USING (code)", [0, 2]),
    "by_window": ("sum(n) OVER (PARTITION BY window_start ORDER BY last)", JOINED, [1, 3]),
    "by_a_copy_of_the_bound": ("sum(id) OVER (PARTITION BY window_start ORDER BY window_start, id)", LATEST, [0, 2]),
    "records_by_window": ("count(*) OVER (PARTITION BY window_start ORDER BY ts)", f"{SECONDS} WHERE id < 2", [1, 2]),
    "items_of_a_list": (
        "max(id) OVER (PARTITION BY code ORDER BY id DESC)",
        f"(SELECT code, unnest([min(id), max(id)]) AS id FROM {SECONDS} GROUP BY code)",
        [0, 0, 2, 2],
    ),
}


@pytest.mark.parametrize("case", WITHIN)
def test_an_order_within_a_window_runs(cluster, case):
    call, source, values = WITHIN[case]
    job = cluster.api.submit(f"SELECT {call} AS v FROM {source} ORDER BY code", since="start")
    found, _ = scans.windows(cluster.api, job, 1, 60)
    assert [int(row["v"]) for row in found[0]["rows"]] == values


TOTALS = {
    "latest_record": f"SELECT sum(n) OVER (ORDER BY last) AS v FROM {COUNTS}",
    "rounded_time": f"""SELECT sum(n) OVER (ORDER BY t) AS v
        FROM (SELECT date_trunc('second', ts) AS t, count(*) AS n FROM {SECONDS} GROUP BY ALL)""",
    "joined_by_a_range": f"""SELECT sum(n) OVER (ORDER BY tick) AS v
        FROM calendar JOIN {COUNTS} ON tick >= window_start AND tick < window_end""",
    "control": f"SELECT sum(n) OVER (ORDER BY window_start) AS v FROM {COUNTS}",
}


@pytest.mark.parametrize("case", TOTALS)
def test_a_total_in_the_order_of_time_sees_earlier_windows_or_is_refused(cluster, case):
    try:
        job = cluster.api.submit(TOTALS[case], since="start")
    except RefusedError as refusal:
        if "cannot reach across windows" not in refusal.body:
            raise
        return
    found, _ = scans.windows(cluster.api, job, 2, 60)
    assert [max(int(row["v"]) for row in it["rows"]) for it in found[:2]] == [3, 4]


@pytest.mark.parametrize("kind", ["saved", "added"])
def test_the_status_of_a_query_says_that_its_joined_table_has_changed(cluster, tmp_path, kind):
    def fill(region: str) -> None:
        if kind == "saved":
            cluster.sql(f"CREATE OR REPLACE TABLE saved AS SELECT 'a' AS code, '{region}' AS region")
        else:
            write(tmp_path, f"{region}.parquet", pa.table({"code": ["a"], "region": [region]}))

    fill("north")
    if kind == "added":
        cluster.add_table("added", tmp_path)
    job = cluster.api.submit(f"SELECT region, count(*) AS n FROM {SECONDS} JOIN {kind} USING (code) GROUP BY 1")
    assert "warnings" not in cluster.api.json("GET", f"/v1/jobs/{job}")
    fill("south")
    (warning,) = cluster.api.json("GET", f"/v1/jobs/{job}")["warnings"]
    assert warning.startswith(f"The table {kind} has changed")
    assert warning in cluster.run("progress", job)
