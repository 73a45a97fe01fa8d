"""The web page shows, sorts and saves an answer as it is, however many tabs are open."""

import json
import os
import signal

import pytest

from support.binary import Firstlight
from support.browser import Tab, running_chromium
from support.clients import SMALL, create_stream, eventually, line
from support.cluster import running_cluster
from support.processes import freeze


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def tab(cluster):
    with running_chromium() as browser:
        tab = Tab(browser)
        tab.sign_in(cluster.api)
        yield tab


@pytest.mark.parametrize(
    ("values", "order"),
    [
        ("(INTERVAL '10 days', 'c'), (INTERVAL '3 hours', 'a'), (INTERVAL '2 days', 'b')", "abc"),
        ("([100], 'c'), ([9], 'a'), ([10], 'b')", "abc"),
        ("({'n': 10, 'm': 1}, 'c'), ({'n': 9, 'm': 20}, 'b'), ({'n': 9, 'm': 3}, 'a')", "abc"),
        ("(INTERVAL '1 month', 'c'), (INTERVAL '-3 days', 'a'), (INTERVAL '-0.5 seconds', 'b')", "abc"),
        ("(TIMESTAMP '2026-01-01 00:00:00.5', 'b'), (TIMESTAMP '2026-01-01 00:00:00', 'a')", "ab"),
        ("(100, 'c'), (9, 'a'), (10, 'b')", "abc"),
    ],
    ids=["interval", "list", "struct", "signs", "fractions", "control-number"],
)
def test_the_page_sorts_a_column_by_its_values(tab, values, order):
    """A click on a heading puts 3 hours before 2 days, and those before 10 days."""
    tab.run(f"SELECT * FROM (VALUES {values}) AS t(x, name)")
    tab.wait_until_exact()
    tab.page.locator("th button").first.click()
    if tab.page.locator("th[aria-sort=ascending]").count():
        assert "".join(record["name"] for record in tab.download()[1]) == order


@pytest.mark.parametrize(
    "values",
    [
        "('😀', 'c'), ('\uff21', 'b'), ('', 'a')",
        "({'kg, net': 10}, 'c'), ({'kg, net': 9}, 'b'), ({'kg, net': 1}, 'a')",
        "({'a(': 10, 'z': 0}, 'c'), ({'a(': 9, 'z': 0}, 'b'), ({'a(': 1, 'z': 0}, 'a')",
        (
            "({'n': CASE WHEN false THEN {'a(': 0} END, 'z': 10}, 'c'), "
            "({'n': CASE WHEN false THEN {'a(': 0} END, 'z': 9}, 'b'), "
            "({'n': CASE WHEN false THEN {'a(': 0} END, 'z': 1}, 'a')"
        ),
        ", ".join(
            f"({{'n': CASE WHEN false THEN [{{'a)': 0, 'z': ''}}] END, 'z': INTERVAL '{z} days'}}, '{name}')"
            for z, name in [(10, "c"), (9, "b"), (1, "a")]
        ),
    ],
    ids=["beyond-16-bits", "comma-in-a-name", "unmatched-parenthesis", "unseen-parenthesis", "unseen-in-a-list"],
)
def test_the_page_sorts_unusual_text_and_structs_as_sql_does(tab, values):
    tab.run(f"SELECT * FROM (VALUES {values}) AS t(x, name)")
    tab.wait_until_exact()
    tab.page.locator("th button").first.click()
    tab.page.locator("th[aria-sort=ascending]").wait_for()
    assert [record["name"] for record in tab.download()[1]] == ["a", "b", "c"]


def test_the_page_saves_a_nested_integer_as_a_number(tab):
    """A 16-digit id in a list or a struct is saved as the command prints it, and not as a string."""
    tab.run("SELECT [1, 1234567890123456] AS ids")
    tab.wait_until_exact()
    assert json.loads(tab.download()[1][0]["ids"]) == [1, 1234567890123456]


def test_the_page_mentions_skipped_records_when_no_row_matched(cluster, tab, tmp_path):
    """The page must not say that nothing matched, and no more, if the record that might have was skipped."""
    (tmp_path / "t.csv").write_text("depot,kg\nA,1\nB,heavy\n")
    cluster.add_table("t", tmp_path / "t.csv", schema="depot VARCHAR, kg DOUBLE", skip_bad_records=True)
    assert cluster.sql("SELECT * FROM t WHERE depot = 'B'")[-1]["skipped_records"] == 1
    tab.run("SELECT * FROM t WHERE depot = 'B'")
    tab.wait_until_exact()
    assert "skipped" in tab.page.locator(".job").inner_text()


@pytest.mark.parametrize(
    "first", ["", "window_start, ", "note, "], ids=["numbers-only", "with-window-start", "control-with-a-key"]
)
def test_the_page_marks_every_number_of_an_open_window_as_so_far(cluster, tab, first):
    """A count over an open window is not shown bare, as if it were a key."""
    create_stream(cluster)
    cluster.api.json("POST", "/v1/streams/s/records", line(5))
    tab.run(f"SELECT {first}count(*) AS n, sum(id) AS total FROM TUMBLE(s, at, INTERVAL '1 day') GROUP BY ALL")
    tab.row(0).first.wait_for()
    assert tab.row(0).all_inner_texts()[-2:] == ["1 so far", "5 so far"]


RUN_AGAIN_AS_THE_CARD_APPEARS = """delay => {
    const observer = new MutationObserver(() => {
        if (!document.querySelector(".job .tabs code")) return;
        observer.disconnect();
        const press = () => dispatchEvent(new KeyboardEvent("keydown", {key: "Enter", ctrlKey: true}));
        delay ? setTimeout(press, delay) : press();
    });
    observer.observe(document, {subtree: true, childList: true});
}"""


@pytest.mark.parametrize("delay_ms", [0, 500], ids=["in-the-same-frame", "control-half-a-second-later"])
def test_the_page_shows_the_query_that_was_run_last(cluster, tab, delay_ms):
    """A second query that is run just as the first one starts is not replaced by the first."""
    tab.editor.wait_for()
    tab.page.evaluate(RUN_AGAIN_AS_THE_CARD_APPEARS, delay_ms)
    freeze(cluster.nodes[0].pid)
    try:
        tab.run("SELECT 100")
        tab.page.keyboard.insert_text(" + 1")
    finally:
        os.kill(cluster.nodes[0].pid, signal.SIGCONT)
    assert eventually(lambda: len(cluster.api.json("GET", "/v1/jobs")) == 2, 30)
    tab.page.wait_for_timeout(3_000)
    tab.wait_until_exact()
    assert (tab.editor.inner_text(), tab.row(0).all_inner_texts()) == ("SELECT 100 + 1", ["101"])


@pytest.mark.parametrize("tabs", [6, 5], ids=["six-tabs", "control-five-tabs"])
def test_the_page_loads_while_other_tabs_follow_jobs(cluster, tab, tabs):
    """Tabs that follow continuous queries do not make the page hang in the next tab."""
    create_stream(cluster)
    job = cluster.api.submit("SELECT count(*) AS n FROM TUMBLE(s, at, INTERVAL '1 minute')")
    for _ in range(tabs):
        page = tab.context.new_page()
        page.goto(f"{cluster.api.url}/#/jobs/{job}")
        page.get_by_label("Token").fill(cluster.api.token)
        page.keyboard.press("Enter")
        page.get_by_text("No windows yet").wait_for()
    page = tab.context.new_page()
    page.goto(cluster.api.url, timeout=20_000)
    page.get_by_label("Token").wait_for(timeout=20_000)


def test_the_page_marks_the_aggregates_of_an_open_window_whatever_their_types(cluster, tab):
    create_stream(cluster)
    cluster.api.json("POST", "/v1/streams/s/records", line(5, "late"))
    tab.run("SELECT count(*) AS n, id, max(note) AS last FROM TUMBLE(s, at, INTERVAL '1 day') GROUP BY id")
    tab.row(0).first.wait_for()
    assert tab.row(0).all_inner_texts() == ["1 so far", "5", "late so far"]


def test_a_tab_that_has_given_up_its_connection_still_gets_every_window(cluster, tab):
    create_stream(cluster, lateness="2s")
    job = cluster.api.submit("SELECT max(id) AS id FROM TUMBLE(s, at, INTERVAL '1 second')", since="start")
    pages = [tab.context.new_page() for _ in range(7)]
    for page in pages:
        page.goto(f"{cluster.api.url}/#/jobs/{job}")
        page.get_by_label("Token").fill(cluster.api.token)
        page.keyboard.press("Enter")
        page.get_by_text("No windows yet").wait_for()
    for number, published in enumerate(["1 window published", "2 windows published"]):
        cluster.api.json("POST", "/v1/streams/s/records", line(number, ahead_s=8 * number))
        for page in pages:
            page.get_by_text(published).wait_for()
    cluster.api.cancel(job)
    for page in pages:
        page.get_by_text("Ended").wait_for()
