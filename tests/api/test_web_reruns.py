"""The web page keeps a job's meaning when it runs it again, and tells what became of what it was asked to do."""

import pytest
from playwright.sync_api import expect

from support.api import RefusedError
from support.browser import Tab, running_chromium
from support.cluster import running_cluster
from support.operating import upload
from support.pause_points import held_in_scan
from support.processes import wait_until
from support.scans import answer


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory, reference):
    with running_cluster(firstlight, tmp_path_factory.mktemp("page"), nodes=1, threads=2, memory="1GiB") as cluster:
        cluster.add_tables(reference)
        yield cluster


@pytest.fixture
def tab(cluster):
    with running_chromium() as browser:
        tab = Tab(browser)
        tab.sign_in(cluster.api)
        tab.editor.wait_for()
        yield tab
    assert not tab.complaints


def test_the_exact_answer_is_in_the_time_zone_of_the_estimate(tab, cluster):
    sql = "SELECT count(*) AS n FROM scans WHERE hour(to_timestamp(epoch(scan_time) % 7200)) % 5 = 0"
    with held_in_scan(50) as pause:
        job = cluster.api.submit(f"{sql} {pause}", time_zone="Asia/Kolkata")
        tab.page.goto(f"{cluster.api.url}/#/jobs/{job}")
        wait_until(lambda: tab.coverage > 0, "there is an estimate")
        tab.press("Stop and keep")
        tab.wait_for("Times are in Asia/Kolkata.")
        expect(tab.page.get_by_role("button", name="Get the exact answer")).to_be_visible()
    tab.press("Get the exact answer")
    tab.wait_until_exact()
    (local,), (utc,) = cluster.api.run(sql, time_zone="Asia/Kolkata")[-1]["rows"], answer(cluster.api, sql)
    assert local != utc
    expect(tab.row(0)).to_have_text([f"{local['n']:,}"])


@pytest.mark.parametrize("content", [b"depot,goal\n", b"<html><body>Sign in</body></html>\n"])
def test_a_file_with_no_rows_replaces_no_table(cluster, content):
    upload(cluster.api, "goals", b"depot,goal\n1,2\n")
    with pytest.raises(RefusedError, match="has no rows"):
        upload(cluster.api, "goals", content)
    assert answer(cluster.api, "FROM goals") == [{"depot": 1, "goal": 2}]


def test_a_statement_that_was_left_to_finish_is_reported_as_finished(tab):
    with held_in_scan(50) as pause:
        tab.run(f"CREATE OR REPLACE TABLE totals AS SELECT depot, count(*) AS n FROM scans GROUP BY 1 {pause}")
        wait_until(lambda: tab.job, "the job has started")
        tab.run("SELECT 1")
        tab.wait_for("was left to finish")
    tab.wait_for("has finished")
    expect(tab.page.get_by_role("button", name="Stop it")).to_have_count(0)


@pytest.mark.parametrize(("days", "strokes"), [((1, 15, 29), 0), ((1, 8, 15), 2)])
def test_a_line_joins_only_adjacent_days_or_weeks(tab, days, strokes):
    values = ", ".join(f"(DATE '2026-01-{day:02}')" for day in days)
    tab.run(f"SELECT day, count(*) AS n FROM (VALUES {values}) t(day) GROUP BY day")
    tab.wait_until_exact()
    assert tab.page.locator(".series path").get_attribute("d").count("L") == strokes


def test_a_service_that_the_latest_window_lacks_keeps_its_line(tab, cluster):
    cluster.run("stream", "create", "s", schema="at TIMESTAMP, service VARCHAR", time="at", lateness="0s", idle="1s")
    tab.run("SELECT window_start, service, count(*) AS n FROM TUMBLE(s, at, INTERVAL '10 seconds') GROUP BY 1, 2")
    tab.wait_for("No windows yet")
    scans = [(second, "air" if second < 20 and second % 2 else "road") for second in range(46)]
    records = "".join(f'{{"at": "2026-01-01T00:00:{at:02}Z", "service": "{service}"}}\n' for at, service in scans)
    cluster.api.json("POST", "/v1/streams/s/records", records.encode())
    tab.wait_for("5 windows published")
    expect(tab.page.locator(".legend")).to_contain_text("air")


def test_signing_out_asks_before_it_discards_typed_sql(tab):
    questions = []
    tab.page.on("dialog", lambda dialog: questions.append(dialog.dismiss()))
    tab.editor.fill("SELECT 'half a thought'")
    tab.press("Sign out")
    assert len(questions) == 1
    expect(tab.editor).to_have_text("SELECT 'half a thought'")


def test_exact_floats_are_not_rounded_to_the_whole_or_past_their_own_rounding(tab):
    tab.run("SELECT avg(a) AS share, round(avg(b), 4) AS mean FROM (VALUES (0.999999953e0, 4350577.5757e0)) t(a, b)")
    tab.wait_until_exact()
    expect(tab.row(0)).to_have_text(["0.999999953", "4,350,577.5757"])
