"""No client shows an early value that misleads, or lets one pass for an estimate or for the exact answer."""

import csv
import io
import json
import re
from collections.abc import Iterator

import psycopg
import pytest

from firstlight import connect
from support.cluster import Cluster, running_cluster

ROWS = 2_000_000
SLOW = "levenshtein(repeat(CAST(id AS VARCHAR), 30), repeat(lane, 30)) >= 0"


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory, endless_tables) -> Iterator[Cluster]:
    with running_cluster(firstlight, tmp_path_factory.mktemp("early"), nodes=1, threads=2, memory="1GiB") as cluster:
        cluster.add_table("endless", endless_tables["endless"].path, sample="1/128", sample_seed=1)
        cluster.run("table", "wait", "endless")
        yield cluster


def cancelled_when(cluster, sql, is_ready=lambda estimate: any(estimate["intervals"]), **options):
    """The `stopped` event of a job that is cancelled at its first estimate that `is_ready`."""
    job = cluster.api.submit(sql, every="10ms", **options)
    next(event for event in cluster.api.watch(job) if event["type"] == "estimate" and is_ready(event))
    cluster.api.cancel(job)
    *_, stopped = cluster.api.watch(job)
    assert stopped["type"] == "stopped"
    return stopped


def as_csv(cluster, job):
    saved = cluster.firstlight.attempt("watch", job, cluster=cluster.urls, format="csv").stdout
    return list(csv.DictReader(io.StringIO(saved)))


def test_every_client_withholds_a_scaled_sum_divided_by_a_distinct_count(cluster):
    columns = "sum(kg) AS kg, count(DISTINCT id) AS ids, sum(kg) / count(DISTINCT id) AS per_id, 'a' AS coverage"
    stopped = cancelled_when(cluster, f"SELECT {columns} FROM endless WHERE {SLOW}")
    job, (row,) = stopped["job"], stopped["rows"]
    assert (row["per_id"], stopped["withheld"], stopped["so_far"]) == (None, ["per_id"], ["ids"])
    assert row["kg"] == pytest.approx(5 * ROWS, rel=0.2)
    assert json.loads(cluster.api.result(job).schema.metadata[b"withheld"]) == ["per_id"]

    watched = cluster.firstlight.attempt("watch", job, cluster=cluster.urls)
    answer = connect(cluster.folder).watch(job).wait()
    for text in (watched.stdout + watched.stderr, repr(answer)):
        assert re.search(r"\d so far +\? ", text)
        assert "Withheld in per_id" in text
    (framed,) = answer.to_polars().to_dicts()
    assert (framed["per_id"], framed["per_id_is_withheld"], framed["ids_is_so_far"]) == (None, True, True)

    (saved,) = as_csv(cluster, job)
    assert (saved.pop("per_id_withheld"), saved.pop("coverage")) == ("", "a")
    low, high = stopped["intervals"][0]["kg"]
    assert {name: float(value) for name, value in saved.items()} == {
        "kg_estimate": row["kg"],
        "kg_low": low,
        "kg_high": high,
        "ids_so_far": row["ids"],
        "coverage_": stopped["coverage"],
    }


def test_part_of_one_period_is_not_subtracted_from_all_of_another(cluster):
    sql = """WITH cur AS (SELECT lane, count(*) AS n FROM endless WHERE id % 2 = 0 AND {} GROUP BY 1),
        prev AS (SELECT lane, count(*) AS n FROM endless WHERE id % 2 = 1 GROUP BY 1)
        SELECT lane, cur.n, prev.n AS previous, cur.n - prev.n AS change FROM cur JOIN prev USING (lane)"""
    stopped = cancelled_when(cluster, sql.format(SLOW), lambda estimate: estimate["row_count"] == 4, small_rows=1000)
    assert [row["change"] for row in stopped["rows"]] == [None] * 4
    assert sum(row["previous"] for row in stopped["rows"]) == ROWS // 2
    assert (stopped["withheld"], stopped["so_far"], stopped["usable"]) == (["change"], ["n"], False)

    final = cluster.api.run(sql.format("true"), small_rows=1000)[-1]
    assert [row["change"] - row["n"] + row["previous"] for row in final["rows"]] == [0] * 4
    assert "withheld" not in final


def test_an_estimate_beside_a_value_so_far_may_stop_but_is_not_counted_as_usable(cluster):
    def stop_with(column):
        metric = "firstlight_usable_estimate_seconds_count"
        before = cluster.api.metrics()[metric]
        last = cluster.api.run(f"SELECT count(*), {column} FROM endless WHERE {SLOW}", until_error="20%")[-1]
        return last["type"], last["usable"], cluster.api.metrics()[metric] - before

    assert stop_with("avg(kg)") == ("stopped", True, 1)
    assert stop_with("max(kg)") == ("stopped", True, 1)
    assert stop_with("max(lane)") == ("stopped", False, 0)
    assert stop_with("max(kg) FILTER (WHERE kg * 2 < 5)") == ("stopped", False, 0)


def test_the_postgres_port_returns_no_value_so_far(cluster):
    sql = f"SELECT count(*), count(DISTINCT id), max(id) FROM endless WHERE {SLOW.replace('30', '4')}"
    notices = []
    with psycopg.connect(cluster.nodes[0].postgres, password=cluster.api.token, autocommit=True) as db:
        db.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        db.execute("SET firstlight.until_error = '20%'")
        assert db.execute(sql).fetchall() == [(ROWS, ROWS, ROWS - 1)]
    assert notices == []


def test_an_estimate_that_was_cut_off_says_so_in_its_csv(cluster):
    sql = f"SELECT id FROM endless WHERE {SLOW}"
    stopped = cancelled_when(cluster, sql, lambda estimate: estimate["row_count"] > 10_000)
    saved = as_csv(cluster, stopped["job"])
    assert list(saved[0]) == ["id", "coverage", "rows_omitted"]
    assert {len(saved) + int(row["rows_omitted"]) for row in saved} == {stopped["row_count"]}
