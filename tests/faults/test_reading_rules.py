"""Uploads that a release indexed under earlier rules are read by today's, with the options that they were given."""

import shutil

from faults.stopped_text_uploads import ARCHIVE, POINTS_ARCHIVE
from support.machines import Nodes
from support.scans import answer


def test_an_earlier_release_s_uploads_are_indexed_again(tmp_path):
    shutil.unpack_archive(ARCHIVE, tmp_path)
    with Nodes(tmp_path, retention="100years") as nodes:
        api = nodes.start("a")
        assert answer(api, "SELECT hour(x) AS x FROM mixed ORDER BY n") == [{"x": 8}, {"x": 0}]
        assert answer(api, "SELECT month(x) AS x FROM day_first ORDER BY n") == [{"x": 3}, {"x": 4}]
        assert answer(api, "SELECT x FROM commas ORDER BY n") == [{"x": 1200}, {"x": 3.5}]
        assert "contradict --date-format" in nodes.firstlight.fail("sql", "FROM slipped", cluster=api.url)
        assert "with an offset" in nodes.firstlight.fail("sql", "FROM mixed", cluster=api.url, time_zone="Asia/Tokyo")


def test_an_upload_keeps_the_only_decimal_mark_that_its_column_has(tmp_path):
    shutil.unpack_archive(POINTS_ARCHIVE, tmp_path)
    with Nodes(tmp_path, retention="100years") as nodes:
        api = nodes.start("a")
        assert answer(api, "SELECT x FROM points ORDER BY n") == [{"x": 52.52}, {"x": 48.1351}]
        assert "contradict --decimal-comma" in nodes.firstlight.fail("sql", "FROM stray_point", cluster=api.url)
