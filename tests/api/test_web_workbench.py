"""An analyst's day on the web page: typing, running again, saving, and reading a chart on a small laptop."""

import json
import re
from collections.abc import Iterator

import pytest
from playwright.sync_api import expect

from support.browser import Tab, running_chromium
from support.clients import create_stream
from support.cluster import Cluster, running_cluster
from support.pause_points import held_in_scan

LATE_BY_REGION_AND_DAY = """
    SELECT region, date_trunc('day', scan_time) AS day, avg((scan_time > promised_time)::INT) AS late_rate
    FROM scans JOIN depots USING (depot) WHERE event = 'delivered' GROUP BY 1, 2 ORDER BY 1, 2
"""


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory, reference) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("page"), nodes=1, threads=2, memory="1GiB") as cluster:
        cluster.add_sampled_tables(reference)
        yield cluster


@pytest.fixture
def tab(cluster) -> Iterator[Tab]:
    with running_chromium() as browser:
        tab = Tab(browser, viewport={"width": 1366, "height": 650})
        tab.sign_in(cluster.api)
        tab.wait_for("3M rows")
        yield tab
    assert not tab.complaints


def type_with_pauses(tab: Tab, text: str) -> None:
    """Types key by key. At each `|` it waits, as a person who thinks would, until completions have opened."""
    for piece in text.split("|")[:-1]:
        tab.editor.press_sequentially(piece)
        tab.page.locator(".cm-tooltip-autocomplete:not(.cm-tooltip-autocomplete-disabled)").wait_for()
    tab.editor.press_sequentially(text.split("|")[-1])


def test_typed_sql_stays_as_it_was_typed(tab):
    typed = "SELECT depot, count(*) AS n|\nFROM scans|\nWHERE event IN (\n'it''s', 'delivered'\n)\nGROUP BY depot"
    type_with_pauses(tab, typed)
    assert [line.strip() for line in tab.editor.inner_text().splitlines()] == typed.replace("|", "").splitlines()
    type_with_pauses(tab, ", servi|")
    tab.page.keyboard.press("Tab")
    expect(tab.editor).to_contain_text("GROUP BY depot, service")
    tab.page.keyboard.press("Control+Enter")
    tab.wait_until_exact()


def test_a_time_axis_has_a_line_and_a_band_for_each_series(tab, reference_oracle):
    rows = reference_oracle.run(LATE_BY_REGION_AND_DAY).rows
    regions = sorted({row["region"] for row in rows})
    with held_in_scan(50) as pause:
        tab.run(LATE_BY_REGION_AND_DAY.strip() + pause)
        expect(tab.page.locator(".bands path")).to_have_count(len(regions))
    tab.wait_until_exact()
    expect(tab.page.locator(".series path")).to_have_count(len(regions))
    expect(tab.page.get_by_role("group", name="Series").get_by_role("button")).to_have_text(regions)
    expect(tab.row(1).first).to_be_in_viewport()
    expect(tab.page.locator(".ages")).to_contain_text(re.compile(r"scans as of .*\d UTC"))

    region, day, rate = tab.row(9).all_inner_texts()
    assert (region, day, float(rate)) == (regions[0], "2026-12-10", pytest.approx(rows[9]["late_rate"], abs=1e-4))
    assert len(rate) <= 8
    assert float(tab.download()[1][9]["late_rate"]) == pytest.approx(rows[9]["late_rate"], rel=1e-12)


def test_a_reload_keeps_the_draft_the_keys_and_the_saved_queries(tab):
    sql = "SELECT service, year(scan_time) AS y, count(*) AS n FROM scans GROUP BY 1, 2 ORDER BY 1"
    tab.run(sql)
    tab.wait_until_exact()
    tab.press("Save query")
    tab.page.get_by_label("Name").fill("<b>By service")
    tab.page.keyboard.press("Enter")
    tab.editor.press("Control+End")
    tab.editor.press_sequentially(" -- more")
    tab.page.reload()
    tab.wait_until_exact()
    expect(tab.page.get_by_role("group", name="Column to draw").get_by_role("button")).to_have_text(["n"])
    expect(tab.row(0).nth(1)).to_have_text("2026")
    expect(tab.editor).to_have_text(sql + " -- more")
    tab.page.once("dialog", lambda question: question.accept())
    tab.press("<b>By service")
    expect(tab.editor).to_have_text(sql)


def test_a_double_click_starts_one_continuous_query_whatever_error_is_selected(tab, cluster):
    create_stream(cluster)
    tab.page.get_by_label("When to stop").select_option("5%")
    tab.editor.fill("SELECT count(*) AS n FROM TUMBLE(s, at, INTERVAL '1 minute')")
    tab.page.get_by_role("button", name="Run").dblclick()
    tab.wait_for("No windows yet")
    tab.page.on("dialog", lambda dialog: dialog.accept())
    tab.press("Stop")
    tab.wait_for("Ended")
    assert [job["state"] for job in cluster.api.json("GET", "/v1/jobs") if "TUMBLE" in job["sql"]] == ["stopped"]


def test_an_early_stop_names_its_bound_and_offers_the_exact_answer(tab):
    tab.page.get_by_label("When to stop").select_option("5%")
    with held_in_scan(50) as pause:
        tab.run(f"SELECT avg((scan_time > promised_time)::INT) AS late_rate FROM scans {pause}")
        tab.wait_for("stopped within ±5%")
    tab.wait_for("A rate p is judged against")
    tab.press("Get the exact answer")
    tab.wait_until_exact()


def test_an_answer_too_large_for_a_browser_is_no_failure(tab):
    tab.run(f'SELECT scanner_id AS "{"x" * 500}" FROM scans LIMIT 700000')
    tab.wait_for("700,000 rows, too many to show here")
    tab.wait_until_exact()


def test_a_queued_job_shows_its_place(tab):
    started = {"type": "started", "job": "0123456789abcdef", "coordinator": "node1", "columns": []}
    events = [started, {"type": "status", "state": "queued", "place": 3, "message": ""}]
    body = "".join(json.dumps(event) + "\n" for event in events)
    tab.page.route(re.compile("/v1/jobs"), lambda route: route.fulfill(body=body))
    tab.run("SELECT 1")
    tab.wait_for("3rd in the queue")


def test_an_upload_and_a_view_of_it_appear_in_the_catalog_at_once(tab, cluster, tmp_path):
    (tmp_path / "Q3 targets.csv").write_text("depot,goal\nD001,41\n")
    catalog = tab.page.get_by_label("Catalog")
    catalog.locator("input[type=file]").set_input_files(tmp_path / "Q3 targets.csv")
    expect(catalog.locator("summary", has_text="q3_targets")).to_be_visible()
    tab.run("CREATE VIEW raised AS SELECT goal + 1 AS goal FROM q3_targets")
    tab.wait_for("Created view raised")
    expect(catalog.locator("summary", has_text="raised")).to_have_text("raised view")
    assert cluster.run("sql", "FROM raised", format="csv") == "goal\n42\n"
    for name in ("raised", "q3_targets"):
        cluster.run("table", "drop", name)
