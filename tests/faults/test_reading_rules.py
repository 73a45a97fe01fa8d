"""Uploads that a release indexed under earlier rules are read by today's, with the options that they were given."""

import json
import shutil

from faults import stopped_doubtful_uploads as doubtful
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


def test_an_earlier_release_s_uploads_keep_their_records_and_their_warnings(tmp_path):
    shutil.unpack_archive(doubtful.ARCHIVE, tmp_path)
    with Nodes(tmp_path, retention="100years") as nodes:
        api = nodes.start("a")
        finals = {name: api.run(doubtful.ALL_OF.format(name))[-1] for name in doubtful.UPLOADS}
    assert {name: final.get("rows") for name, final in finals.items()} == json.loads(
        (tmp_path / "told.json").read_text()
    )
    doubts = {"years": "--header", "codes": "--header", "totals": "totals", "gaps": "all empty", "spaced": "spaces"}
    for name, doubt in doubts.items():
        assert doubt in " ".join(finals[name]["warnings"])
