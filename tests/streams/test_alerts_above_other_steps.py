"""An alert for silence fires, whatever lies between its windows and its count."""

import time

import pytest

from support import streams
from support.live_stream import record, send, stream
from support.watching import events

MINUTES = "TUMBLE(s, ts, INTERVAL '1 minute', empty_windows => true)"
COUNTED = {
    "control": f"(FROM {MINUTES} QUALIFY row_number() OVER (PARTITION BY id ORDER BY code) = 1) GROUP BY window_start",
    "distinct_on": f"(SELECT DISTINCT ON (id) window_start, id FROM {MINUTES} ORDER BY id, code) GROUP BY window_start",
    "unnest": f"{MINUTES}, unnest(string_split(code, ',')) AS parts(part) GROUP BY window_start",
    "rollup": f"{MINUTES} GROUP BY window_start, ROLLUP(code)",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """An hour ago, the feed was dead for its second minute of five."""
    began = int(time.time()) // 60 * 60 - 3600
    with stream(tmp_path_factory.mktemp("nodes"), "1s", partitions=1, idle="1s") as cluster:
        send(cluster, *[record(began + second, second) for second in [*range(60), *range(120, 300)]])
        assert streams.wait_for_records(cluster, "s", 240)["on_time"] == 240
        yield cluster


@pytest.mark.parametrize("case", COUNTED)
def test_a_count_by_window_has_a_row_in_an_empty_window(cluster, case):
    job = cluster.api.submit(f"SELECT count(*) AS n FROM {COUNTED[case]} HAVING count(*) < 5", since="start")
    first, empty, third, *_ = events(cluster, job, 50, until=lambda found: len(found) >= 3)
    cluster.api.cancel(job)
    assert first["rows"] == third["rows"] == []
    assert empty["rows"] == [{"n": 0}], "the alert did not fire"
