"""A query skips the blocks that it would with literals in place of its subqueries, joins and functions of time."""

import re
from collections.abc import Iterator

import duckdb
import pyarrow.parquet as pq
import pytest

from sql.fuzz.trial import events_of
from support.cluster import Cluster, running_cluster
from support.events import estimates
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import check_job
from support.tables import Table, Tables

# Sixty days from 1 December 2026, with one block for each.
DAY_ROWS = 2048
SOURCES = {
    "scans": f"""SELECT i AS id, TIMESTAMP '2026-12-01' + to_seconds(i * 86400 // {DAY_ROWS}) AS seen, i % 7 AS depot,
        (i // {DAY_ROWS})::INTEGER AS day_number FROM range({60 * DAY_ROWS}) t(i)""",
    "days": """SELECT i::INTEGER AS day_number, DATE '2026-12-01' + i::INTEGER AS day, i // 7 AS week
        FROM range(400) t(i)""",
}
LAST_WEEK = "seen >= (SELECT max(seen) FROM scans) - INTERVAL 7 DAY"

# What follows `FROM scans`, and how many blocks it needs.
NEEDED = {
    f"WHERE {LAST_WEEK}": 8,
    "WHERE seen::DATE = (SELECT max(seen::DATE) FROM scans WHERE depot = 3)": 1,
    "WHERE seen < (SELECT min(seen) + INTERVAL 2 DAY FROM scans)": 2,
    "WHERE seen >= (SELECT day FROM days WHERE day_number = 55)": 5,
    ", (SELECT max(seen) AS newest FROM scans) WHERE seen > newest - INTERVAL 1 HOUR": 1,
    "JOIN days USING (day_number) WHERE week = 2": 7,
    "JOIN days ON day = seen::DATE WHERE week IN (1, 5)": 14,
    "JOIN days ON day = date_trunc('day', seen) WHERE week BETWEEN 1 AND 4": 28,
    "WHERE day_number IN (SELECT day_number FROM days WHERE week > 90)": 0,
    "LEFT JOIN (SELECT * FROM days WHERE week = 2) d USING (day_number)": 60,
    "WHERE date_trunc('week', seen) = '2026-12-07'": 7,
    "WHERE year(seen) = 2027 AND day(seen) <= 3": 3,
    "WHERE extract(month FROM seen) = 12": 31,
    "WHERE dayofweek(seen) = 0": 8,
    "WHERE strftime(seen, '%Y-%m') = '2027-01'": 29,
    "WHERE date_diff('day', seen, TIMESTAMP '2027-01-29') < 7": 7,
    "WHERE seen + INTERVAL 2 DAY < '2026-12-05'": 2,
    "WHERE time_bucket(INTERVAL '6 hours', seen) = '2026-12-09 06:00:00'": 1,
    "WHERE (seen AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo')::DATE = '2026-12-09'": 5,
}


@pytest.fixture(scope="module")
def tables(tmp_path_factory) -> Tables:
    folder = tmp_path_factory.mktemp("skipping")
    for name, sql in SOURCES.items():
        duckdb.sql(f"COPY ({sql}) TO '{folder}/{name}.parquet' (ROW_GROUP_SIZE {DAY_ROWS})")
    return {name: Table(folder / f"{name}.parquet") for name in SOURCES}


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory, tables) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("cluster"), nodes=2, threads=2) as cluster:
        cluster.add_tables(tables)
        cluster.add_sampled_table("sampled", tables["scans"], "1/8")
        yield cluster


@pytest.mark.parametrize("rest", NEEDED)
def test_only_the_needed_blocks_are_read(cluster, tables, rest):
    sql = f"SELECT depot, count(*) AS n, max(id) AS id FROM scans {rest} GROUP BY 1"
    events = cluster.api.run(sql, receipt=True)
    assert not check_job(events, sql, Oracle(tables)).problems
    assert 60 - len(events[0]["plan"]["skipped"]) == NEEDED[rest]


@pytest.mark.parametrize(
    "form", ["{}", "SELECT ({}) AS n FROM days WHERE day_number = 0"], ids=["sampled", "read whole"]
)
@pytest.mark.parametrize("small_rows", [None, 1000])
def test_a_block_between_the_keys_of_a_join_is_not_read(cluster, tables, tmp_path, form, small_rows):
    data = bytearray(tables["scans"].path.read_bytes())
    # The block of day 30 cannot be decoded, and lies within the range of the keys.
    damaged = pq.read_metadata(tables["scans"].path).row_group(30).column(0)
    start = damaged.dictionary_page_offset or damaged.data_page_offset
    data[start : start + 100] = b"\xff" * 100
    (tmp_path / "holed.parquet").write_bytes(data)
    cluster.add_sampled_table("holed", Table(tmp_path / "holed.parquet"), "off")

    def last_event(condition: str) -> dict:
        sql = form.format(f"SELECT sum(id % 2) AS n FROM holed JOIN days USING (day_number) WHERE {condition}")
        return events_of(cluster, sql, small_rows=small_rows)[-1]

    assert last_event("week % 2 = 1").get("rows") == [{"n": 28 * DAY_ROWS // 2}]
    assert "is corrupt" in last_event("week % 2 = 0")["message"]


def test_the_last_days_of_a_large_table_are_planned_and_estimated_as_with_a_literal(cluster):
    def run(condition: str) -> tuple[list, list]:
        sql = f"SELECT depot, count(*) AS n FROM sampled WHERE {condition} GROUP BY 1 {between_cuts(4)}"
        options = {"seed": 1, "small_rows": 1000, "every": "10ms"}
        plan = cluster.api.json("POST", "/v1/explain", {"sql": sql, **options})["text"]
        return re.findall(r"Sampled: .*|Stage|Read whole", plan), cluster.api.run(sql, **options)

    (plan, events), (literal_plan, literal_events) = map(
        run, [LAST_WEEK.replace("scans", "sampled"), "seen >= TIMESTAMP '2027-01-22 23:59:17'"]
    )
    assert (plan, events[-1]["rows"]) == (literal_plan, literal_events[-1]["rows"])
    assert any(cells for estimate in estimates(events) for cells in estimate["intervals"])
