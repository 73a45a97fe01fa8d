"""A continuous query starts where its stream does, and only on tables that are whole."""

from datetime import UTC, datetime

import pytest

import firstlight
from support import scans
from support.api import RefusedError
from support.bugs import known_bug
from support.live_stream import SECONDS, eventually, record, send, state, stream
from support.watching import ALERT, seconds_of

FIRST_S = 1_000_000_000
JOIN = f"SELECT min(kg::VARCHAR) AS kg FROM {SECONDS} JOIN depots USING (code)"


@pytest.mark.parametrize(("earlier", "first"), [(range(10), 12), ((), 20)], ids=["after_the_first_record", "control"])
def test_an_alert_that_is_submitted_before_its_load_has_its_empty_windows(tmp_path, earlier, first):
    with stream(tmp_path, "1s", {"nodes": 1}, partitions=3, idle="1s") as cluster:
        job = cluster.api.submit(ALERT.format("1 second"), since=datetime.fromtimestamp(FIRST_S + 12, UTC).isoformat())
        send(cluster, *(record(FIRST_S + second) for second in [*earlier, *range(20, 30)]))
        found, _ = scans.windows(cluster.api, job, 21 - first, 60)
        cluster.api.cancel(job)
        counts = [(seconds_of(it["start"]) - FIRST_S, it["rows"][0]["n"]) for it in found[: 21 - first]]
        assert counts == [(second, int(second == 20)) for second in range(first, 21)]


def test_dropping_a_stream_ends_an_alert_that_is_working_off_a_silence(tmp_path):
    with stream(tmp_path, "1s", {"nodes": 1}, partitions=1, idle="1s") as cluster:
        job = cluster.api.submit(ALERT.format("1 second"))
        send(cluster, record(FIRST_S))
        assert len(scans.windows(cluster.api, job, 1500, 60)[0]) >= 1500
        cluster.run("stream", "drop", "s")
        eventually(lambda: state(cluster, job)[0] != "running", 60)
        assert state(cluster, job) == ("failed", "the stream s has been dropped")


def test_an_unfinished_file_bars_only_a_new_query_and_python_shows_other_warnings(tmp_path):
    (folder := tmp_path / "depots").mkdir()
    (folder / "a.csv").write_text("code,kg\na,9\na,10\na,about 8\n")
    with stream(tmp_path / "cluster", "1s", {"nodes": 1}) as cluster:
        cluster.add_table("depots", folder)
        job = cluster.api.submit(JOIN, name="least")
        with (folder / "b.csv").open("w") as being_written:
            being_written.write("code,kg\na,1\n")
            being_written.flush()
            with pytest.raises(RefusedError, match=r"b\.csv"):
                cluster.api.submit(JOIN)
            assert cluster.api.submit(JOIN, name="least") == job
        assert cluster.api.submit(JOIN) != job
        with pytest.warns(UserWarning, match="about 8"):
            firstlight.connect(cluster.folder, cluster.api.token).watch("least")


@pytest.mark.parametrize("table", ["least", "depots"], ids=["windows", "control"])
@known_bug("windows-table-lacks-joined-warnings", match="no warning")
def test_the_table_of_windows_has_the_warnings_of_the_joined_table(tmp_path, table):
    (tmp_path / "depots.csv").write_text("code,kg\na,9\na,10\na,about 8\n")
    with stream(tmp_path / "cluster", "1s", {"nodes": 1}, idle="1s") as cluster:
        cluster.add_table("depots", tmp_path / "depots.csv")
        job = cluster.api.submit(JOIN, name="least")
        send(cluster, record(FIRST_S, code="a"))
        assert scans.windows(cluster.api, job, 1, 60)[0]
        final = cluster.sql(f'SELECT min(kg::VARCHAR) FROM "{table}"')[-1]
        assert "about 8" in str(final.get("warnings")), "no warning"
