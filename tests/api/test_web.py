"""The web page, served by the binary, in real Chromium."""

import json
import re
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import islice

import pytest
from playwright.sync_api import expect

from support import endless, processes, streams
from support.api import Api, RefusedError
from support.browser import Tab, running_chromium
from support.cluster import Cluster, running_cluster
from support.oracle import Oracle
from support.processes import wait_until
from support.terminal import CTRL_C, Terminal

ABOVE_ZERO = re.compile("^[1-9]")


@pytest.fixture
def new_tab() -> Iterator[Callable[..., Tab]]:
    tabs = []
    with running_chromium() as browser:
        yield lambda **options: tabs.append(Tab(browser, **options)) or tabs[-1]
    for tab in tabs:
        assert not tab.complaints
        assert all(re.match(r"https?://127\.0\.0\.1:", url) for url in tab.requested), "the page must work offline"
        assert not any("fl_" in url.split("#")[0] for url in tab.requested)


@pytest.fixture
def cluster(cluster_on, endless_tables) -> Iterator[Cluster]:
    """One metadata store is enough, since the page cannot tell them apart."""
    cluster = cluster_on("embedded")
    cluster.add_tables(endless_tables)
    yield cluster
    for job in cluster.api.json("GET", "/v1/jobs"):
        if job["state"] == "running":
            cluster.api.cancel(job["job"])


@pytest.fixture
def tab(new_tab, cluster) -> Tab:
    tab = new_tab()
    tab.sign_in(cluster.api)
    return tab


def analyst(api: Api, user: str) -> tuple[Api, str]:
    made = api.json("POST", "/v1/tokens", {"user": user, "role": "analyst"})
    return replace(api, token=made["token"]), made["id"]


def assert_honest(shown: list[dict]) -> None:
    """At no moment did coverage fall, or the mean go without its margin before it was exact."""
    coverages = [state["coverage"] for state in shown]
    assert coverages == sorted(coverages)
    answers = [state for state in shown if state["cells"]]
    assert any(state["word"] == "Estimate" for state in answers)
    for state in answers:
        assert (state["word"] == "Exact") == (state["coverage"] == 1) == ("±" not in state["cells"][-1]), state


def test_an_estimate_tightens_and_can_be_kept_saved_and_shared(tab, new_tab, cluster):
    tab.run(endless.SQL)
    expect(tab.row(0).last).to_have_text(re.compile(r"^[\d.]+ ± [\d.]+$"))
    bar, margin = tab.page.locator(".error-bars line").first, float(tab.row(0).last.inner_text().split("±")[1])

    def length():
        return bar.evaluate("line => Math.abs(line.y2.baseVal.value - line.y1.baseVal.value)")

    first_length = length()
    wait_until(lambda: length() < 0.7 * first_length, "the error bar has shrunk")
    assert float(tab.row(0).last.inner_text().split("±")[1]) < margin
    tab.wait_for("exact in about")
    expect(tab.page.get_by_role("img", name="mean_kg as it converged")).to_be_visible()

    tab.page.keyboard.press("Control+.")
    tab.wait_for("stopped: this is not the exact answer")
    *_, kept = cluster.api.watch(tab.job)
    assert (kept["type"], kept["coverage"]) == ("stopped", tab.coverage)
    assert_honest(tab.shown)
    name, records = tab.download()
    assert "estimate" in name
    for record, row, intervals in zip(records, kept["rows"], kept["intervals"], strict=True):
        saved = [float(record[field]) for field in ("mean_kg_estimate", "mean_kg_low", "mean_kg_high", "coverage")]
        assert saved == [row["mean_kg"], *intervals["mean_kg"], kept["coverage"]]

    tab.press("Share")
    link = tab.page.get_by_label("Link").input_value()
    assert link == f"{cluster.api.url}/#/jobs/{tab.job}"
    theirs, (api, token_id) = new_tab(color_scheme="dark"), analyst(cluster.api, "colleague")
    theirs.sign_in(api, link)
    expect(theirs.row(0)).to_have_text(tab.row(0).all_text_contents())
    expect(theirs.editor).to_have_text(endless.SQL)
    cluster.api.json("DELETE", f"/v1/tokens/{token_id}")
    theirs.wait_for("has been revoked")


def test_ten_thousand_rows_keep_every_digit_and_sort_by_keyboard(tab):
    tab.run("""SELECT id, 9007199254740993 + id AS big, 'a "' || id || '", <b>' AS note,
                      CAST('12345678901234567890.01' AS DECIMAL(38,2)) - CAST(id AS DECIMAL(10,0)) AS exact
               FROM endless WHERE id < 10000 ORDER BY id""")
    tab.wait_until_exact()
    expect(tab.row(0)).to_have_text(["0", "9,007,199,254,740,993", 'a "0", <b>', "12,345,678,901,234,567,890.01"])
    assert tab.page.locator("[aria-rowindex]").count() < 50

    tab.page.get_by_role("region", name="Rows").press("End")
    expect(tab.row(9999).nth(1)).to_have_text("9,007,199,254,750,992")
    expect(tab.row(9999).first).to_be_in_viewport()
    for key in ["Tab"] * 4 + ["Enter"]:
        tab.page.keyboard.press(key)
    expect(tab.page.locator("[aria-sort=ascending]")).to_have_text("exact")
    name, records = tab.download()
    assert name.endswith("-exact.csv")
    assert records == [
        {"id": str(i), "big": str(2**53 + 1 + i), "note": f'a "{i}", <b>', "exact": f"{12345678901234567890 - i}.01"}
        for i in reversed(range(10_000))
    ]


def test_the_editor_completes_from_the_catalog_and_mistakes_are_explained(tab, cluster):
    tab.wait_for("2M rows")
    for typed, offered in [("SELECT lan", "lane"), (" FROM endl", "endless")]:
        tab.editor.press_sequentially(typed)
        option = tab.page.get_by_role("option", name=re.compile(f"^{offered}\\b"))
        option.first.click()
    expect(tab.editor).to_have_text("SELECT lane FROM endless")

    tab.run("SELECT no_such_column FROM endless")
    expect(tab.page.get_by_role("alert")).to_contain_text(re.compile("cannot run.*no_such_column", re.S))
    tab.run("SELECT lane FROM endless WHERE kg < 0")
    tab.wait_for("nothing matched")
    tab.run("SELECT sum(CAST(lane AS INTEGER)) FROM endless")
    tab.wait_for("The job failed")
    tab.press("Jobs")
    expect(tab.page.get_by_role("row").filter(has_text="CAST(lane AS INTEGER)").first).to_contain_text("Failed")
    tab.page.goto(f"{cluster.api.url}/#/jobs/0123456789abcdef")
    tab.wait_for("there is no job 0123456789abcdef")

    tab.press("Sign out")
    assert "fl_" not in tab.page.evaluate("JSON.stringify([localStorage, sessionStorage])")
    tab.sign_in(replace(cluster.api, token="wrong"))
    tab.wait_for("That token is wrong")


@pytest.mark.parametrize("is_away", [False, True], ids=["open", "away"])
def test_signing_out_signs_out_the_other_tabs(new_tab, cluster, is_away):
    tab = new_tab()
    tab.page.goto(cluster.api.url)
    tab.page.get_by_role("checkbox").check()
    tab.page.get_by_label("Token").fill(cluster.api.token)
    tab.page.keyboard.press("Enter")
    expect(tab.editor).to_be_visible()
    other = tab.context.new_page()
    other.goto(cluster.api.url)
    expect(other.get_by_role("button", name="Sign out")).to_be_visible()
    if is_away:
        other.goto(f"{cluster.api.url}/healthz")
    tab.press("Sign out")
    if is_away:
        wait_until(lambda: other.evaluate("localStorage.getItem('signed-out')"), "the browser has stored the sign-out")
        other.go_back()
    expect(other.get_by_label("Token")).to_be_visible()
    assert "fl_" not in other.evaluate("JSON.stringify([localStorage, sessionStorage])")


def test_a_download_hands_no_formula_to_a_spreadsheet(tab, cluster):
    sql = """SELECT '=1+1' AS "=a", '+1' AS b, '-1' AS c, ' @A1' AS d, 'a=1' AS e, -1 AS f, -1.5::DECIMAL(3, 1) AS g"""
    tab.run(sql)
    tab.wait_until_exact()
    saved = {"'=a": "'=1+1", "b": "'+1", "c": "'-1", "d": "' @A1", "e": "a=1", "f": "-1", "g": "-1.5"}
    assert tab.download()[1] == [saved]
    assert cluster.run("sql", sql, format="csv") == "=a,b,c,d,e,f,g\n=1+1,+1,-1, @A1,a=1,-1,-1.5\n"


def test_a_downloaded_estimate_says_how_many_rows_it_lacks(tab, cluster):
    tab.run(endless.SQL.replace("SELECT lane", "SELECT id AS coverage").replace("BY lane", "BY 1"))
    tab.wait_for("only those are sorted and saved")
    tab.press("Stop and keep")
    *_, kept = cluster.api.watch(tab.job)
    wait_until(lambda: tab.coverage == kept["coverage"], "the last estimate is shown")
    _, records = tab.download()
    assert len(records) == len(kept["rows"]) < kept["row_count"]
    marks = {(float(record["coverage_"]), int(record["rows_omitted"])) for record in records}
    assert marks == {(kept["coverage"], kept["row_count"] - len(records))}
    assert "n" not in records[0]


def test_a_new_query_stops_the_last_unless_it_was_shared(tab, cluster):
    jobs = []
    for is_shared in (True, False):
        tab.run(endless.SQL)
        jobs.append(wait_until(lambda: tab.job not in jobs and tab.job, "the job has started"))
        if is_shared:
            tab.press("Share")
    tab.run(endless.QUICK_SQL)
    assert list(cluster.api.watch(jobs[1]))[-1]["type"] == "stopped"
    assert cluster.api.json("GET", f"/v1/jobs/{jobs[0]}")["state"] == "running"


def test_a_query_whose_address_may_have_been_copied_is_stopped_only_on_request(tab, cluster):
    tab.run(endless.SQL)
    job = wait_until(lambda: tab.job, "the job has started")
    # A headless browser has no address bar to take the focus.
    tab.page.evaluate("dispatchEvent(new FocusEvent('blur'))")
    tab.run(endless.QUICK_SQL)
    tab.wait_for("every record counted once")
    assert cluster.api.json("GET", f"/v1/jobs/{job}")["state"] == "running"
    tab.press("Stop it")
    assert list(cluster.api.watch(job))[-1]["type"] == "stopped"


@pytest.mark.parametrize("strike", [processes.kill, processes.freeze], ids=["killed", "frozen"])
def test_the_page_moves_on_when_its_node_fails(new_tab, firstlight, tmp_path, endless_tables, strike):
    """The node that served the page also coordinates the job, and the answer is exact all the same."""

    def narrow(sql):
        return sql.replace("FROM endless", "FROM (SELECT * FROM endless WHERE id < 200000)")

    with running_cluster(firstlight, tmp_path, nodes=3, threads=1, memory="1GiB") as cluster:
        tab, victim = new_tab(), cluster.nodes[0]
        tab.sign_in(victim.api)
        tab.wait_for("There are no tables yet")
        cluster.add_tables(endless_tables)
        tab.run(narrow(endless.SQL))
        tab.wait_for("± is a 95% interval")
        strike(victim.pid)
        try:
            tab.wait_for("Moved to node")
            tab.wait_until_exact()
        finally:
            processes.kill(victim.pid)
        assert_honest(tab.shown)
        rows = [{**it, "n": int(it["n"]), "mean_kg": float(it["mean_kg"])} for it in tab.download()[1]]
        assert Oracle(endless_tables).run(narrow(endless.QUICK_SQL)).difference(rows, ordered=True) is None

        tab.press("Execution")
        tab.wait_for(re.compile(r"[1-9]\d* takeover"))
        tab.press("Share")
        assert not tab.page.get_by_label("Link").input_value().startswith(victim.api.url)
        tab.press("Cluster")
        expect(tab.stat("Nodes")).to_have_text("2")
        for node in cluster.nodes:
            processes.kill(node.pid)
        tab.wait_for("No node answers")
        cluster.up()
        expect(tab.stat("Nodes")).to_have_text("3")
        expect(tab.page.get_by_role("alert")).to_have_count(0)


def test_maps_and_reducers_advance_together(tab):
    tab.run(endless.SQL)
    tab.press("Execution")
    for kind in ("maps", "reducers"):
        first = tab.page.locator(f"div.{kind} [role=progressbar]").first
        expect(first).to_have_attribute("aria-valuenow", re.compile(r"^0\.\d*[1-9]"))
    expect(tab.page.get_by_role("img", name="Shares mapped and reduced")).to_be_visible()
    tab.press("Cluster")
    expect(tab.stat("Busy threads")).to_have_text(ABOVE_ZERO)
    tab.press("Query")
    tab.press("Stop and keep")
    tab.wait_for("stopped:")


def test_an_ended_job_has_a_timeline_by_node(tab):
    tab.run(endless.QUICK_SQL)
    tab.wait_until_exact()
    tab.press("Execution")
    timeline = tab.page.get_by_role("img", name="When each node worked on each phase")
    expect(timeline).to_contain_text(re.compile(r"node\d: map, [\d.]+ m?s of CPU"))


def test_an_open_window_is_marked_and_an_idle_stream_has_no_lag(tab, cluster):
    streams.create(cluster, "seen_in_a_browser", lateness="1h")
    tab.run("SELECT depot, count(*) AS n FROM TUMBLE(seen_in_a_browser, scan_time, INTERVAL '1 second') GROUP BY depot")
    tab.wait_for("No windows yet")
    expect(tab.stat("Lag")).to_have_text("None")

    streams.post(cluster.api, "seen_in_a_browser", [streams.scan(1, time.time()), "not a record"])
    expect(tab.row(0)).to_have_text(["D1", "1 so far"])
    expect(tab.page.locator(".badge.estimate")).to_have_text("Still open")
    expect(tab.stat("Rejected")).to_have_text("1")
    expect(tab.stat("Lag")).not_to_have_text("None")
    cluster.run("stream", "drop", "seen_in_a_browser")


def test_a_window_that_could_not_be_computed_shows_its_error(tab, cluster):
    streams.create(cluster, "failed_in_a_browser", lateness="1s", partitions=1)
    tab.run("SELECT sum(depot::INT) AS n FROM TUMBLE(failed_in_a_browser, scan_time, INTERVAL '1 second')")
    tab.wait_for("No windows yet")
    streams.post(cluster.api, "failed_in_a_browser", [streams.scan(1, time.time() + 2)])
    tab.wait_for("This window could not be computed")
    expect(tab.page.locator(".notice")).to_contain_text("Cannot cast string 'D1'")
    cluster.run("stream", "drop", "failed_in_a_browser")


def test_the_rows_of_emit_final_are_shown(tab, cluster):
    streams.create(cluster, "final_in_a_browser", lateness="1s", partitions=1)
    earlier = "count(*) OVER (PARTITION BY id ORDER BY scan_time RANGE INTERVAL '1 minute' PRECEDING)"
    tab.run(f"SELECT depot, {earlier} AS n FROM final_in_a_browser EMIT FINAL")
    tab.wait_for("No windows yet")
    streams.post(cluster.api, "final_in_a_browser", [streams.scan(1, time.time() + 2)])
    expect(tab.row(0)).to_have_text(["D1", "1"])
    cluster.run("stream", "drop", "final_in_a_browser")


def test_windows_are_shown_with_the_warnings_of_a_joined_table(tab, cluster, tmp_path):
    (tmp_path / "limits.csv").write_text("depot,most\nD1,9\nD1,10\nD1,about 8\n")
    cluster.add_table("limits_as_text", tmp_path / "limits.csv")
    streams.create(cluster, "joined_in_a_browser")
    seconds = "TUMBLE(joined_in_a_browser, scan_time, INTERVAL '1 second')"
    tab.run(f"SELECT min(most::VARCHAR) FROM {seconds} JOIN limits_as_text USING (depot)")
    expect(tab.page.locator(".notice", has_text="about 8")).to_be_visible()
    cluster.run("stream", "drop", "joined_in_a_browser")
    cluster.run("table", "drop", "limits_as_text")


def test_the_demo_stays_up_with_a_continuous_query(new_tab, firstlight, tmp_path):
    with Terminal(firstlight.with_variables(TMPDIR=str(tmp_path)), "demo", rows=1_000_000, stay=True) as terminal:
        try:
            terminal.wait_for(lambda screen: "Ctrl-C stops the nodes" in screen)
            link, url, token = re.search(r"((http://\S+)/#token=(\w+))", terminal.text).groups()
            tab = new_tab()
            tab.page.goto(link)
            tab.press("Jobs")
            assert token not in tab.page.url
            tab.page.get_by_role("link", name="by_service").click()
            tab.wait_for(re.compile(r"^([3-9]|\d\d+) windows published"))
            expect(tab.stat("Late")).to_have_text(ABOVE_ZERO)
            expect(tab.stat("Lag")).to_have_text(re.compile(r"\d s"))
            expect(tab.page.get_by_role("img", name="scans, by window")).to_be_visible()

            # The page's node dies, and the windows go on with none missed or repeated.
            (manifest,) = tmp_path.glob("*/cluster/cluster.json")
            nodes = json.loads(manifest.read_text())["nodes"]
            assert nodes[0]["url"] == url
            processes.kill(nodes[0]["pid"])
            tab.wait_for("Moved to node")

            def published():
                return int(tab.page.locator(".coverage").inner_text().split()[0])

            before = published()
            wait_until(lambda: published() > before + 1, "more windows have come")
            saved = [(it["window_start"], it["service"], int(it["scans"]), it["charged"]) for it in tab.download()[1]]
            windows = (it for it in Api(nodes[1]["url"], token).watch(tab.job) if it["type"] == "window")
            rows = (tuple(row.values()) for window in windows for row in window["rows"])
            assert len(saved) > before
            assert saved == list(islice(rows, len(saved)))
        finally:
            terminal.press(CTRL_C)
            code = terminal.finish()
        assert code == 0
    assert not list(tmp_path.iterdir())


def test_the_page_needs_no_token_and_a_preflight_opens_nothing(cluster):
    stranger, origin = replace(cluster.api, token=None), {"Origin": "http://elsewhere"}
    with stranger.open("GET", "/") as page:
        policy, tag = page.headers["Content-Security-Policy"], page.headers["ETag"]
    assert "default-src 'none'" in policy
    assert "unsafe" not in policy
    assert stranger.text("OPTIONS", "/v1/tokens", headers=origin) == ""
    for path, headers, status in [("/", {"If-None-Match": tag}, "304"), ("/v1/me", origin, "401")]:
        with pytest.raises(RefusedError, match=status):
            stranger.text("GET", path, headers=headers)
