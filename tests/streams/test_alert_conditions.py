"""A condition that would pass an empty window is refused wherever it stands, and a report is not taken for one."""

import time

import pytest

from support.api import RefusedError
from support.bugs import known_bug
from support.live_stream import SECONDS, stream

TOTAL = f"(SELECT window_start, count(*) AS n FROM {SECONDS} GROUP BY ALL)"
JOINED = f"depots LEFT JOIN (SELECT window_start, code, count(*) AS n FROM {SECONDS} GROUP BY ALL) USING (code)"
REFUSAL = "would pass a window with no records"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with stream(tmp_path_factory.mktemp("conditions"), "1s", {"nodes": 1}, partitions=1) as cluster:
        cluster.sql("CREATE TABLE depots AS FROM (VALUES ('a', 0), ('b', 5)) AS v(code, usual)")
        cluster.sql("CREATE TABLE hours AS FROM generate_series(0, 23) AS v(hour)")
        yield cluster


ALERTS = {
    "joined_threshold": f"SELECT code FROM {TOTAL}, depots WHERE n < usual",
    "joined_value": f"SELECT code FROM {TOTAL} JOIN depots ON n = usual",
    "bound_filled_in": f"FROM (SELECT code, n, max(window_start) OVER () AS start FROM {JOINED}) WHERE n IS NULL",
    "share": f"SELECT code FROM {JOINED} QUALIFY coalesce(n, 0) <= coalesce(sum(n) OVER (), 0) / 10",
    "absent": f"SELECT code FROM depots WHERE code NOT IN (SELECT code FROM {SECONDS} GROUP BY code)",
    "exists": f"SELECT n FROM {TOTAL} WHERE EXISTS (FROM depots WHERE n < usual)",
}


@pytest.mark.parametrize("case", ALERTS)
def test_a_condition_that_passes_an_empty_window_is_refused(cluster, case):
    with pytest.raises(RefusedError, match=REFUSAL):
        cluster.api.submit(ALERTS[case])


REPORTS = {
    "top": f"SELECT code, n FROM {JOINED} QUALIFY rank() OVER (ORDER BY n DESC) = 1",
    "some_depots": f"SELECT code, n FROM {JOINED} WHERE usual IN (SELECT hour FROM hours)",
    "second_table": f"SELECT code, n FROM {JOINED} JOIN hours ON hour = usual",
    "calendar": f"SELECT hour, n FROM {TOTAL} JOIN hours ON hour = hour(window_start)",
    "busy_depots": f"SELECT count(*) FROM (SELECT code FROM {SECONDS} GROUP BY code HAVING count(*) > 9)",
    "active_depots": f"SELECT count(*) FROM depots WHERE code IN (SELECT code FROM {SECONDS} GROUP BY code)",
    "too_many": f"SELECT code FROM {TOTAL}, depots WHERE n > usual",
}


@pytest.mark.parametrize("case", REPORTS)
def test_a_query_that_is_no_alert_for_silence_is_accepted(cluster, case):
    job = cluster.api.submit(REPORTS[case])
    assert job in cluster.running_jobs()
    cluster.api.cancel(job)


@pytest.mark.parametrize("comparison", ["=", "<>"], ids=["one_minute", "control"])
@known_bug("windows-alert-between-the-probes", raises=pytest.fail.Exception, match="DID NOT RAISE")
def test_an_alert_for_part_of_each_hour_is_refused(cluster, comparison):
    minute = (time.gmtime().tm_min + 30) % 60
    with pytest.raises(RefusedError, match=REFUSAL):
        cluster.api.submit(f"FROM {TOTAL} WHERE n = 0 AND minute(window_start) {comparison} {minute}")
