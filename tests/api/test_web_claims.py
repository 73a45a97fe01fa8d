"""What the web page says of an answer, draws of it and exports is true."""

import re

import pyarrow as pa
import pytest
from playwright.sync_api import expect

from support.binary import Firstlight
from support.browser import Tab, running_chromium
from support.bugs import control
from support.cluster import running_cluster
from support.files import SMALL
from support.landing import write
from support.operating import upload
from support.pause_points import held_in_scan
from support.processes import wait_until
from support.refusable import trigger
from support.scans import answer


@pytest.fixture
def cluster(tmp_path):
    with running_cluster(Firstlight(), tmp_path, nodes=1, **SMALL) as cluster:
        yield cluster


@pytest.fixture
def tab(cluster):
    with running_chromium() as browser:
        tab = Tab(browser)
        tab.sign_in(cluster.api)
        tab.editor.wait_for()
        yield tab


@trigger("doubtful-header")
def test_a_warning_that_leaves_nothing_out_is_not_called_an_omission(tab, cluster, triggered):
    upload(cluster.api, "t", b"region,manager\ncoast,Ann\nmetro,Bob\n" if triggered else b"region,n\na,1\nb,2\n")
    tab.run("FROM t")
    tab.wait_until_exact()
    tab.wait_for("2 rows.")
    card = tab.page.locator(".job").inner_text()
    assert "left out" not in card, card


@trigger("bad-line")
def test_a_download_says_if_records_were_skipped(tab, cluster, tmp_path, triggered):
    (tmp_path / "t.jsonl").write_text('{"n": 1}\n' * 100 + '{"n": \n' * triggered + '{"n": 1}\n')
    cluster.add_table("t", tmp_path / "t.jsonl", skip_bad_records=True)
    tab.run("SELECT sum(n) AS n FROM t")
    tab.wait_for("1 bad record skipped" if triggered else "every record counted once")
    name, [record] = tab.download()
    looks_whole = name == f"{tab.job}-exact.csv" and record == {"n": "101"}
    assert looks_whole != triggered, f"the file says: {name} {record}"


@pytest.mark.parametrize("charge", [control(1365), 1364.75])
def test_a_margin_as_it_is_shown_holds_the_value(tab, cluster, tmp_path, charge):
    rows = pa.table({"charge": [1.5, charge] * 200_000, "kg": [number % 97 for number in range(400_000)]})
    write(tmp_path / "t", "a.parquet", rows, row_group_size=2000)
    cluster.add_table("t", tmp_path / "t", sample=None, sample_seed=1)
    cluster.run("table", "wait", "t")
    with held_in_scan(50) as pause:
        tab.run(f"SELECT max(charge) AS charge, avg(kg) AS kg FROM t {pause}")
        expect(tab.row(0).first).to_have_text(re.compile(r"± \d"))
        cell = tab.row(0).first.text_content()
    value, margin = map(float, cell.replace(",", "").split("±"))
    assert abs(value - charge) <= margin, cell


@trigger("days-with-no-row")
def test_a_time_chart_draws_no_count_for_days_that_have_none(tab, triggered):
    days = [1, 2, 3, 8, 9, 10] if triggered else range(1, 11)
    values = ", ".join(f"(DATE '2026-01-{day:02}')" for day in days)
    tab.run(f"SELECT day, count(*) AS n FROM (VALUES {values}) t(day) GROUP BY day ORDER BY day")
    tab.wait_until_exact()
    lines = tab.page.locator(".series path")
    path = "".join(wait_until(lambda: lines.evaluate_all("all => all.map(it => it.getAttribute('d'))"), "it is drawn"))
    is_flat = path.count("M") == len(set(re.findall(r",([\d.]+)", path))) == 1
    assert is_flat != triggered, f"one flat line: {is_flat}"


@pytest.mark.parametrize("column", [control("depot"), "Depot Code"])
def test_a_column_that_is_picked_from_the_catalog_can_be_queried(tab, cluster, column):
    tab.upload("t.csv", f"{column}\n7\n".encode())
    tab.wait_for("Saved as")
    tab.editor.fill("SELECT ")
    tab.page.get_by_label("Catalog").get_by_role("button", name=column).click()
    sql = f"{tab.editor.inner_text()} FROM t"
    assert answer(cluster.api, sql) in ([{column: 7}], [{column.lower(): 7}]), sql


@pytest.mark.parametrize("value", [control("2"), "NULL"])
def test_a_download_of_one_column_has_a_record_for_each_row(tab, value):
    tab.run(f"FROM (VALUES (1), ({value}), (3)) t(n)")
    tab.wait_until_exact()
    _, records = tab.download()
    assert len(records) == 3, f"a reader finds {len(records)} records"


def test_a_date_beside_its_hours_makes_one_line(tab):
    hours = ", ".join(f"(TIMESTAMP '2026-01-0{day} {hour:02}:00:00')" for day in (1, 2) for hour in range(24))
    tab.run(f"SELECT hour::DATE AS day, hour, count(*) AS n FROM (VALUES {hours}) t(hour) GROUP BY 1, 2")
    tab.wait_until_exact()
    expect(tab.page.locator(".series path")).to_have_attribute("d", re.compile(r"^M[^ML]*(L[^ML]*){47}$"))


def test_windows_make_one_line_whatever_their_start_is_called(tab, cluster):
    cluster.run("stream", "create", "s", schema="at TIMESTAMP", time="at", lateness="0s", idle="10s")
    records = "".join(f'{{"at": "2026-01-01T00:00:{second:02}Z"}}\n' for second in range(46))
    tab.run("SELECT window_start AS began, count(*) AS n FROM TUMBLE(s, at, INTERVAL '10 seconds') GROUP BY 1")
    tab.wait_for("No windows yet")
    cluster.api.json("POST", "/v1/streams/s/records", records.encode())
    line = tab.page.locator("[aria-label=line] path")
    expect(line).to_have_attribute("d", re.compile(r"^M[^ML]*(L[^ML]*){3,4}$"))


def test_rounded_floats_years_and_long_texts_are_shown_as_they_are(tab):
    tab.run(
        "SELECT round(avg(x), 6) AS constructor, min(y) AS first_year, max(repeat('long ', 12)) AS note "
        "FROM (VALUES (0.999999::DOUBLE, 2026)) t(x, y)"
    )
    tab.wait_until_exact()
    expect(tab.row(0)).to_have_text(["0.999999", "2026", "long " * 12])
    assert tab.row(0).last.evaluate("cell => cell.scrollWidth <= cell.clientWidth")
    tab.page.get_by_role("group", name="Column to draw").get_by_role("button", name="constructor").click()
    expect(tab.page.get_by_label("constructor, by row").locator("[aria-label=bar] > *")).to_be_visible()
    assert tab.complaints == []
