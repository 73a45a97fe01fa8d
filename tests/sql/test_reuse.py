"""Work that has been done is not done again, and what is reused is never out of date."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from support import data, sessions, streams
from support.cluster import Cluster
from support.events import final
from support.oracle import Oracle
from support.pause_points import between_cuts, held_in_scan
from support.processes import wait_until
from support.promises import assert_promises_kept
from support.reuse import checked, outcome, reusing_cluster, total
from support.tables import Table

FILES, FILE_ROWS, BLOCK_ROWS = 8, 5000, 500
BLOCKS = FILES * FILE_ROWS // BLOCK_ROWS
BY_LANE = "SELECT lane, count(*) AS n, sum(kg) AS kg FROM t {} GROUP BY lane {} ORDER BY lane"
SQL = BY_LANE.format("", "")
SAMPLES = pytest.mark.parametrize("sample", ["off", "1/4"])


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory) -> Iterator[Cluster]:
    with reusing_cluster(firstlight, tmp_path_factory.mktemp("reuse")) as cluster:
        yield cluster


def write(folder: Path, number: int, salt: int = 0) -> None:
    rows = data.select(f"""
        SELECT i AS id, TIMESTAMP '2026-12-01' + INTERVAL (i) MINUTE AS stamp, 'L' || (i % 5) AS lane,
            round(10 * unit(i, {salt}), 2) AS kg
        FROM range({number * FILE_ROWS}, {(number + 1) * FILE_ROWS}) AS r(i)
    """)
    data.write_parquet(folder / f"{number:03}.parquet", rows, BLOCK_ROWS)


def add(cluster: Cluster, folder: Path, sample: str = "off") -> None:
    for number in range(FILES):
        write(folder, number)
    cluster.add_sampled_tables({"t": Table(folder)}, sample)


@SAMPLES
def test_a_repeat_reads_nothing_and_is_a_job_of_its_own(cluster, tmp_path, sample):
    add(cluster, tmp_path, sample)
    first = cluster.api.run(SQL)
    again = checked(cluster.api, SQL.lower().replace(" ", "  "))
    assert (again.rows, again.rows_read, again.reused_answer) == (final(first)["rows"], 0, True)
    started, last = cluster.api.run(SQL)
    assert started["job"] != first[0]["job"]
    assert [started[it] for it in ("columns", "keys")] == [first[0][it] for it in ("columns", "keys")]
    assert started["as_of"]["t"]["version"] == first[0]["as_of"]["t"]["version"]
    assert final(list(cluster.nodes[1].api.watch(last["job"])))["rows"] == again.rows

    # The other node has no answer, but the job's chunks are mapped where they were before.
    elsewhere = checked(cluster.nodes[1].api, SQL)
    assert not elsewhere.reused_answer
    assert elsewhere.reused_chunks >= BLOCKS / 2


@SAMPLES
@pytest.mark.parametrize("change", ["a new file", "an expiry", "a rewritten file"])
def test_after_a_change_only_what_has_changed_is_read(cluster, tmp_path, sample, change):
    add(cluster, tmp_path, sample)
    before = outcome(cluster.api, SQL)
    if change == "an expiry":
        (tmp_path / "000.parquet").unlink()
    else:
        write(tmp_path, FILES if change == "a new file" else 3, salt=1)
    # Adding it again takes any change at once.
    cluster.add_sampled_tables({"t": Table(tmp_path)}, sample)
    after = checked(cluster.api, SQL)
    assert after.rows != before.rows
    assert after.reused_chunks >= BLOCKS / 2


@SAMPLES
def test_another_range_or_having_shares_the_chunks(cluster, tmp_path, sample):
    add(cluster, tmp_path, sample)
    outcome(cluster.api, BY_LANE.format("WHERE stamp >= TIMESTAMP '2026-12-02' AND stamp < TIMESTAMP '2026-12-26'", ""))
    later = "WHERE stamp >= TIMESTAMP '2026-12-03 01:00:00' AND stamp < TIMESTAMP '2026-12-27'"
    for sql in (BY_LANE.format(later, ""), BY_LANE.format(later, "HAVING count(*) > 5") + " DESC LIMIT 2"):
        found = checked(cluster.api, sql)
        assert not found.reused_answer
        assert found.reused_chunks >= BLOCKS / 2


@SAMPLES
def test_estimates_from_memos_keep_their_promises(cluster, tmp_path, sample):
    add(cluster, tmp_path, sample)
    sql, oracle = f"{SQL} {between_cuts(4)}", Oracle({"t": Table(tmp_path)})
    outcome(cluster.api, SQL)
    hits = total(cluster, "memo_hits_total")
    assert_promises_kept(cluster.api.run(sql, receipt=True, every="10ms"), sql, oracle, recomputed_at_least=2)
    assert total(cluster, "memo_hits_total") - hits >= BLOCKS / 2


def test_a_running_job_leaves_its_chunks_to_its_twin_and_each_is_cancelled_alone(cluster, tmp_path):
    add(cluster, tmp_path)
    misses = total(cluster, "memo_misses_total")
    with held_in_scan(50) as comment:
        held = cluster.api.submit(f"{SQL} {comment}", blocking=False)
        wait_until(lambda: total(cluster, "memo_misses_total") - misses >= BLOCKS / 4, "the first job is under way")
        twin = checked(cluster.api, SQL)
        cluster.api.cancel(held)
    assert twin.reused_chunks >= BLOCKS / 8
    assert list(cluster.api.watch(held))[-1]["type"] == "stopped"
    assert outcome(cluster.api, SQL).rows == twin.rows


def test_queries_that_differ_in_one_detail_share_nothing_that_differs(cluster, tmp_path):
    add(cluster, tmp_path)
    measures = [
        *(f"sum(id + {it})" for it in ("1", "2", "1.0", "1.00", "1::DOUBLE", "NULL")),
        *(f"min((kg * 0 * {it})::VARCHAR)" for it in ("0.0::DOUBLE", "-0.0::DOUBLE")),
        *(
            f"count(*) FILTER (WHERE list_contains({it}, lane))"
            for it in ("['L1', 'L2']", "['L1, L2']", "['L1', NULL]")
        ),
        *(
            f"count(*) FILTER (WHERE lane {it})"
            for it in ("LIKE 'l1'", "ILIKE 'l1'", "NOT LIKE 'l1'", "IN ('L1', 'L3')")
        ),
        *(f"sum(hour(stamp AT TIME ZONE '{it}' AT TIME ZONE 'UTC') * id)" for it in ("Asia/Tokyo", "Europe/Paris")),
        *(f"quantile_cont(id % 50, {it})" for it in (0.25, 0.75)),
        *(f"first(id ORDER BY kg {it}, id)" for it in ("ASC", "DESC")),
        *(f"sum(id * (SELECT {it}(id) FROM t))" for it in ("min", "max")),
        *(f"{it}id % 7)" for it in ("sum(", "sum(DISTINCT ", "avg(")),
    ]
    for measure in measures:
        checked(cluster.api, f"SELECT lane, {measure} AS it FROM t GROUP BY lane ORDER BY lane")
    by_hour = "SELECT hour(to_timestamp(id * 60)) AS h, sum(id) AS ids FROM t GROUP BY 1 ORDER BY 1"
    zones = [checked(cluster.api, by_hour, time_zone=zone).rows for zone in ("UTC", "Asia/Tokyo", "Europe/Paris")]
    assert zones[0] != zones[1] != zones[2]
    assert [*checked(cluster.api, 'SELECT count(*) AS "N" FROM t').rows[0]] == ["N"]
    assert [*checked(cluster.api, 'SELECT count(*) AS "n" FROM t').rows[0]] == ["n"]


def test_the_clock_is_read_anew(cluster, tmp_path):
    add(cluster, tmp_path)
    sql = "SELECT max(CASE WHEN id >= 0 THEN now() END) AS clock FROM t"
    assert outcome(cluster.api, sql).rows != outcome(cluster.api, sql).rows


def test_the_tables_of_streams_and_saved_tables_are_reused_as_they_change(cluster):
    streams.create(cluster, "live", lateness="100000h")
    sql = "SELECT depot, count(*) AS n, sum(id) AS ids FROM {} GROUP BY depot ORDER BY depot"
    for batch in (1, 2):
        streams.post(cluster.api, "live", [streams.scan(batch * 100 + it, 1_796_083_200) for it in range(50)])
        streams.wait_for_records(cluster, "live", 50 * batch)
        final(cluster.api.run("CREATE OR REPLACE TABLE kept AS SELECT * FROM live"))
        for table in ("live", "kept"):
            assert sum(row["n"] for row in checked(cluster.api, sql.format(table)).rows) == 50 * batch
        assert checked(cluster.api, sql.format("kept") + " DESC").reused_chunks > 0


def test_each_client_can_do_without_and_the_profile_says_what_was_reused(cluster, tmp_path):
    add(cluster, tmp_path)
    outcome(cluster.api, SQL)
    assert any(row["plan"].startswith("Reused: ") for row in outcome(cluster.api, f"EXPLAIN ANALYZE {SQL}").rows)

    def counts() -> list[float]:
        return [total(cluster, f"{name}_total") for name in ("memo_hits", "memo_misses", "chunks_mapped")]

    hits, misses, mapped = counts()
    final(cluster.sql(SQL, no_reuse=True))
    with sessions.session(cluster) as db:
        db.execute("SET firstlight.reuse = off")
        db.execute(SQL).fetchall()
        assert counts()[:2] == [hits, misses]
        assert counts()[2] >= mapped + 2 * BLOCKS
        db.execute("RESET firstlight.reuse")
        mapped = counts()[2]
        db.execute(SQL).fetchall()
        assert counts()[2] == mapped


def test_a_private_job_leaves_no_trace_and_finds_none(cluster, tmp_path):
    add(cluster, tmp_path)
    with sessions.session(cluster) as db:
        db.execute("CREATE TEMP VIEW mine AS FROM t")
        before = [total(cluster, name) for name in ("memo_bytes", "memo_hits_total", "memo_misses_total")]
        for _ in range(2):
            db.execute(SQL.replace("FROM t", "FROM mine")).fetchall()
        assert [total(cluster, name) for name in ("memo_bytes", "memo_hits_total", "memo_misses_total")] == before
