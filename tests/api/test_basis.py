"""Every client says what an estimate rests on and what it could lack, and says nothing of the kind when it is exact."""

import re
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from firstlight import FirstlightError, connect
from support import data, endless
from support.browser import Tab, running_chromium
from support.cluster import Cluster, running_cluster
from support.pause_points import paced
from support.tables import table_flags
from support.terminal import Terminal

BY_ROWS = endless.SQL
UNGROUPED = endless.UNGROUPED_SQL
BY_BLOCKS = UNGROUPED.replace("FROM endless", "FROM unsampled")
NOTES = {
    BY_ROWS: r"Based on random rows: a group with up to ([\d.]+)% of the matching rows could be missing\.",
    UNGROUPED: r"Based on random rows\.",
    BY_BLOCKS: r"Based on whole blocks: anything confined to a few blocks could be missed\.",
}
LAYOUT_ADVICE = "layout is probably the cause"


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory, endless_tables) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("basis"), nodes=1, threads=2, memory="1GiB") as cluster:
        # So small a sample has whole levels, and so intervals, after a few seconds of the endless query.
        cluster.add_table("endless", endless_tables["endless"].path, sample="1/128", sample_seed=1)
        cluster.add_table("unsampled", endless_tables["endless"].path)
        cluster.run("table", "wait", "endless")
        yield cluster


def assert_note(sql: str, text: str, cluster: Cluster) -> None:
    """`text` has the note for `sql`, and any bound in it is that of the newest job's last estimate, rounded up."""
    note = re.search(NOTES[sql], text)
    assert note, text
    assert text.count("Based on") == 1
    if note.groups():
        newest = max(cluster.api.json("GET", "/v1/jobs"), key=lambda job: job["submitted"])
        *_, stopped = cluster.api.watch(newest["job"])
        assert stopped["unseen"] <= float(note[1]) / 100 < 2 * stopped["unseen"]


def test_the_command_says_it_on_a_terminal_and_beside_a_pipe(cluster):
    for sql in NOTES:
        with Terminal(cluster.firstlight, "sql", sql, cluster=cluster.urls, until_error="20%") as terminal:
            assert terminal.finish() == 0
        assert_note(sql, terminal.text, cluster)
    piped = cluster.firstlight.attempt("sql", BY_ROWS, cluster=cluster.urls, until_error="20%", format="csv")
    assert_note(BY_ROWS, piped.stderr, cluster)
    exact = cluster.firstlight.attempt("sql", endless.QUICK_SQL, cluster=cluster.urls)
    assert "Based on" not in piped.stdout + exact.stdout + exact.stderr


def test_python_has_it_in_attributes_and_in_both_displays(cluster):
    db = connect(cluster.folder)
    answers = {}
    for sql in NOTES:
        answers[sql] = db.sql(sql, until_error="20%").wait()
        assert_note(sql, repr(answers[sql]), cluster)
        assert_note(sql, answers[sql]._repr_html_(), cluster)
    assert [answer.basis for answer in answers.values()] == ["rows", "rows", "blocks"]
    assert 0 < answers[BY_ROWS].unseen < 0.001
    assert (answers[UNGROUPED].unseen, answers[BY_BLOCKS].unseen) == (0, None)
    exact = db.sql(endless.QUICK_SQL).exact()
    assert (exact.basis, exact.unseen) == (None, None)
    assert "Based on" not in repr(exact) + exact._repr_html_()


def test_the_postgres_notice_says_it(cluster):
    notices = []
    with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token, autocommit=True) as db:
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute(endless.QUICK_SQL)
        db.execute("SET firstlight.until_error = '20%'")
        for sql in NOTES:
            db.execute(sql)
            assert_note(sql, notices.pop(), cluster)
    assert not notices


def test_the_page_says_it(cluster):
    with running_chromium() as browser:
        tab = Tab(browser)
        tab.sign_in(cluster.api)
        for sql in NOTES:
            job = cluster.api.run(sql, until_error="20%")[0]["job"]
            tab.page.goto(f"{cluster.api.url}/#/jobs/{job}")
            tab.wait_for(re.compile(NOTES[sql]))
            assert_note(sql, tab.page.locator(".notes").inner_text(), cluster)
        tab.run(endless.QUICK_SQL)
        tab.wait_until_exact()
        assert "Based on" not in tab.page.locator(".notes").inner_text()


def test_every_client_marks_values_so_far_and_counts_undecided_groups(cluster):
    # Only `air` is shown. The mean of `rail` is about 5, so no estimate can rule out that it is exactly that.
    sql = endless.SQL.replace("AS mean_kg", "AS mean_kg, count(DISTINCT id) AS ids").replace(
        "ORDER BY lane", "HAVING lane = 'air' OR lane = 'rail' AND avg(kg) = 5"
    )
    hint = "1 group that is not shown could still be in the exact answer."
    job = cluster.api.submit(sql, every="10ms")
    estimate = next(it for it in cluster.api.watch(job) if any(it.get("intervals") or []))
    assert (estimate["so_far"], estimate["undecided"]) == (["ids"], 1)
    cluster.api.cancel(job)

    watched = cluster.firstlight.attempt("watch", job, cluster=cluster.urls)
    answer = connect(cluster.folder).watch(job).wait()
    assert (answer.so_far, answer.undecided) == (["ids"], 1)
    with running_chromium() as browser:
        tab = Tab(browser)
        tab.sign_in(cluster.api)
        tab.page.goto(f"{cluster.api.url}/#/jobs/{job}")
        tab.wait_for(re.compile(hint))
        page = tab.page.locator("main").inner_text()
    for text in (watched.stdout + watched.stderr, repr(answer), answer._repr_html_(), page):
        assert hint in text
        assert re.search(r"\d,\d{3} so far", text)
        assert "Only so far in ids" in text


def test_the_postgres_notice_names_undecided_groups(cluster):
    # The lanes are of equal size, so any of them could be the largest, and none by much.
    notices = []
    with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token, autocommit=True) as db:
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("SET firstlight.until_error = '20%'")
        db.execute(endless.SQL.replace("ORDER BY lane", "ORDER BY n DESC LIMIT 1"))
    assert re.search(r"\n[123] groups? that \w+ not shown could still be", notices[0])


def test_python_chooses_a_sample_waits_for_it_and_drops_the_table(cluster, endless_tables):
    db, path = connect(cluster.folder), endless_tables["endless"].path

    def stopped_with(sql: str, **options):
        db.add_table("own", path, **options)
        db.wait_for_table("own")
        return db.sql(sql.replace("FROM endless", "FROM own"), until_error="20%").wait()

    assert stopped_with(UNGROUPED, sample="off").basis == "blocks"
    answer = stopped_with(BY_ROWS, sample="1/128", sample_seed=1)
    assert answer.basis == "rows"
    assert answer.rows == db.sql(BY_ROWS, until_error="20%").wait().rows, "the same seed draws the same rows"
    db.drop_table("own")
    assert "own" not in db.tables()
    with pytest.raises(FirstlightError, match="own"):
        db.wait_for_table("own")


def by_depot(folder: Path, depot: str) -> list[str]:
    """The arguments of a query by `depot`, an expression of the row's number `i`, that lasts for many estimates."""
    rows = data.select(f"SELECT i AS id, ({depot})::INT AS depot, 10 * unit(i, 1) AS kg FROM range(1000000) AS r(i)")
    table = {"t": data.write_parquet_folder(folder, rows, block_rows=5000)}
    return ["sql", *table_flags(table), f"SELECT depot, avg(kg) AS kg FROM t WHERE {paced('id')} GROUP BY depot"]


def test_a_layout_that_delays_estimates_is_blamed_once(firstlight, tmp_path):
    words = by_depot(tmp_path, depot="i // 5000")
    piped = firstlight.attempt(*words, every="10ms")
    assert (piped.stderr.count(LAYOUT_ADVICE), piped.stdout.count(LAYOUT_ADVICE)) == (1, 0)
    assert "table add" in piped.stderr
    with Terminal(firstlight, *words, every="10ms") as terminal:
        assert terminal.finish() == 0
    assert [terminal.text.count(words) for words in (LAYOUT_ADVICE, "ESTIMATE", "EXACT")] == [1, 0, 1]


def test_a_well_mixed_table_is_not_blamed(firstlight, tmp_path):
    done = firstlight.attempt(*by_depot(tmp_path, depot="floor(20 * unit(i, 0))"), every="10ms")
    assert (done.returncode, done.stderr) == (0, "")
