"""The web page loses none of a user's work: typed SQL, saved queries, tables, and statements that are under way."""

from dataclasses import replace

import pyarrow as pa
import pytest
from playwright.sync_api import expect

from support.binary import Firstlight
from support.browser import Tab, running_chromium
from support.bugs import control, known_bug
from support.cluster import running_cluster
from support.files import SMALL
from support.landing import write
from support.operating import upload
from support.pause_points import held_in_scan
from support.processes import wait_until
from support.refusable import trigger
from support.scans import answer, within

DRAFT = "SELECT 'an hour of work'"


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=2, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def tab():
    """It answers no to any question."""
    with running_chromium() as browser:
        yield Tab(browser)


def start_saving(tab: Tab, cluster, tmp_path, pause: str) -> str:
    write(tmp_path / "t", "a.parquet", pa.table({"lane": [1, 2, 3, 4] * 1000, "kg": range(4000)}), row_group_size=100)
    cluster.add_table("t", tmp_path / "t")
    tab.sign_in(cluster.api)
    tab.run(f"CREATE TABLE lanes AS SELECT lane, sum(kg) AS kg FROM t {pause} GROUP BY lane")
    wait_until(cluster.running_jobs, "the statement runs")
    return tab.job


@trigger("another-query")
def test_a_query_cancels_no_create_table(tab, cluster, tmp_path, triggered):
    with held_in_scan(50) as pause:
        job = start_saving(tab, cluster, tmp_path, pause)
        if triggered:
            tab.run("SELECT 1")
            within(30, lambda: job not in cluster.running_jobs())
    *_, last = cluster.api.watch(job)
    assert last["type"] == "final", f"the statement was {last.get('reason')}"
    assert answer(cluster.api, "SELECT count(*) AS n FROM lanes") == [{"n": 4}]


@trigger("cancelled")
def test_a_cancelled_create_table_does_not_read_as_a_query_with_no_match(tab, cluster, tmp_path, triggered):
    with held_in_scan(50) as pause:
        job = start_saving(tab, cluster, tmp_path, pause)
        stop = tab.page.get_by_role("button", name="Stop")
        expect(stop).to_be_visible()
        if triggered:
            cluster.api.cancel(job)
            expect(stop).to_be_hidden()
    expect(stop).to_be_hidden()
    card = tab.page.locator(".job").inner_text()
    assert "matched" not in card, card


@trigger("made-after-the-listing")
def test_an_upload_replaces_no_table_unasked(tab, cluster, triggered):
    if not triggered:
        upload(cluster.api, "goals", b"n\n1\n")
    upload(cluster.api, "other", b"n\n1\n")
    # The page's next listing, which is 15 s away, must not come early on a slow machine.
    listing = cluster.api.text("GET", "/v1/tables")
    tab.page.route("**/v1/tables", lambda route: route.fulfill(body=listing, content_type="application/json"))
    questions = []
    tab.page.on("dialog", lambda dialog: questions.append(dialog.dismiss()))
    tab.sign_in(cluster.api)
    expect(tab.page.locator("summary", has_text="other")).to_be_visible()
    if triggered:
        upload(cluster.api, "goals", b"n\n1\n")
    tab.upload("goals.csv", b"n\n2\n")
    wait_until(lambda: tab.page.get_by_text("Saved as").count() or questions, "the page has saved, or asked")
    assert answer(cluster.api, "FROM goals") == [{"n": 1}], "the table was replaced"


@pytest.mark.parametrize("names", [control(("goals", "aims")), pytest.param(("目标", "цели"), id="other-scripts")])
def test_files_of_different_names_become_different_tables(tab, cluster, names):
    tab.sign_in(cluster.api)
    made = []
    for name in names:
        tab.wait_for("There are no tables yet")
        tab.upload(f"{name}.csv", b"n\n1\n")
        tab.wait_for("Saved as")
        [table] = cluster.api.json("GET", "/v1/tables")
        made.append(table["name"])
        cluster.run("table", "drop", table["name"])
        tab.page.reload()
    assert made[0] != made[1], f"both became {made[0]}"


@trigger("opens-a-job")
def test_typed_sql_outlives_a_look_at_the_jobs(tab, cluster, triggered):
    job = cluster.api.run("SELECT 1 AS n")[-1]["job"]
    tab.sign_in(cluster.api)
    tab.editor.fill(DRAFT)
    tab.press("Jobs")
    tab.wait_for("SELECT 1 AS n")
    tab.page.goto(f"{cluster.api.url}/#/jobs/{job}" if triggered else f"{cluster.api.url}/#/")
    if triggered:
        tab.wait_until_exact()
    assert not within(15 if triggered else 1, lambda: DRAFT not in tab.editor.inner_text()), "the draft is gone"


@trigger("revoked")
def test_typed_sql_outlives_a_change_of_its_users_token(tab, cluster, triggered):
    old, new = (cluster.api.json("POST", "/v1/tokens", {"user": "ana", "role": "analyst"}) for _ in range(2))
    tab.sign_in(replace(cluster.api, token=old["token"]))
    tab.editor.fill(DRAFT)
    tab.press("Jobs")
    if triggered:
        cluster.api.json("DELETE", f"/v1/tokens/{old['id']}")
        tab.page.get_by_label("Token").fill(new["token"])
        tab.page.keyboard.press("Enter")
    tab.press("Query")
    assert tab.editor.inner_text() == DRAFT, "the draft is gone"


@pytest.mark.parametrize("node", [control(0), pytest.param(1, id="another-node")])
@known_bug("page-saved-queries-belong-to-a-node", match="the saved query is missing")
def test_a_saved_query_is_there_at_every_node(tab, cluster, node):
    tab.sign_in(cluster.nodes[0].api)
    tab.editor.fill(DRAFT)
    tab.press("Save query")
    tab.page.get_by_label("Name").fill("Monday's report")
    tab.page.keyboard.press("Enter")
    tab.wait_for("Monday's report")
    tab.press("Sign out")
    tab.page.get_by_label("Token").wait_for()
    tab.sign_in(cluster.nodes[node].api)
    tab.wait_for("There are no tables yet")
    assert within(2, tab.page.get_by_text("Monday's report").count), "the saved query is missing"


@pytest.mark.parametrize("name", [control("upload.csv"), "goals.csv"])
def test_an_uploads_error_names_the_users_file(tab, cluster, name):
    tab.sign_in(cluster.api)
    tab.upload(name, b"depot,goal\na,1\nb,2\nc,3,4\n")
    news = tab.page.get_by_label("Catalog").locator("p").filter(has_not_text="Uploading").inner_text()
    assert name in news, news


def test_an_empty_editor_replaces_no_saved_query_and_a_saved_query_no_draft(tab, cluster):
    tab.sign_in(cluster.api)
    for sql in ("SELECT 1", ""):
        tab.editor.fill(sql)
        tab.press("Save query")
        tab.page.get_by_label("Name").fill("report")
        tab.page.keyboard.press("Enter")
    tab.press("report")
    expect(tab.editor).to_have_text("SELECT 1")
    tab.editor.fill(DRAFT)
    tab.press("report")
    assert tab.editor.inner_text() == DRAFT
