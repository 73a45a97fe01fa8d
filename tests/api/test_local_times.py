"""CSV drops the `Z` of each local time, however it is nested, and of nothing else."""

import csv

import pytest

from support.browser import Tab, running_chromium
from support.cluster import running_cluster
from support.files import SMALL

LOCAL, INSTANT = "TIMESTAMP '2026-01-01 05:15:00'", "TIMESTAMPTZ '2026-01-01 05:15:00+00'"
CLOCK = "2026-01-01T05:15:00"
EXPECTED = {
    LOCAL: CLOCK,
    INSTANT: f"{CLOCK}Z",
    f"[{LOCAL}, NULL]": f'["{CLOCK}",null]',
    f"map([{INSTANT}], [{LOCAL}])": f"{{{CLOCK}Z: {CLOCK}}}",
    f"map([{LOCAL}], ['{CLOCK}Z'])": f"{{{CLOCK}: {CLOCK}Z}}",
    f"map(['it''s, Z}}', 'b,', 'c'], [[{LOCAL}, NULL], [], [{LOCAL}]])": (
        f"{{'it''s, Z}}': [{CLOCK}, NULL], b,: [], c: [{CLOCK}]}}"
    ),
    f"map([1, 2], [NULL, {{'a: b': {INSTANT}, 'm': map(['Z'], [{LOCAL}])}}])": (
        f"{{1: NULL, 2: {{a: b: {CLOCK}Z, m: {{Z: {CLOCK}}}}}}}"
    ),
    f"{{'m': map([1], [{LOCAL}])}}": f'{{"m":"{{1: {CLOCK}}}"}}',
}
SQL = "SELECT " + ", ".join(f"{value} AS c{place}" for place, value in enumerate(EXPECTED))


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory):
    with running_cluster(firstlight, tmp_path_factory.mktemp("nodes"), nodes=1, **SMALL) as cluster:
        yield cluster


def test_the_commands_csv_marks_only_instants_as_utc(cluster):
    (row,) = csv.DictReader(cluster.run("sql", SQL, format="csv", time_zone="Asia/Tokyo").splitlines())
    assert list(row.values()) == list(EXPECTED.values())


def test_the_pages_csv_marks_only_instants_as_utc(cluster):
    job = cluster.api.submit(SQL, time_zone="Asia/Tokyo")
    with running_chromium() as browser:
        tab = Tab(browser)
        tab.sign_in(cluster.api)
        tab.editor.wait_for()
        tab.page.goto(f"{cluster.api.url}/#/jobs/{job}")
        tab.wait_until_exact()
        _, (row,) = tab.download()
    assert list(row.values()) == list(EXPECTED.values())
