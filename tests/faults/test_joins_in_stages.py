"""Queries wait for each other's joined tables, wherever in their plans they join them."""

import pytest

from support import data
from support.bugs import control, known_bug, repeated
from support.small_jobs import cluster_in, last_event

SCANS = "SELECT i AS id, i * 7919 % 200000 AS customer FROM range(600000) AS r(i)"
NOTES = "SELECT i AS id, repeat(md5(i::VARCHAR), 6) AS note FROM range(200000) AS r(i)"
JOIN_AFTER_A_WINDOW = """
    SELECT count(*) AS n, max(substr(note, visit, 3)) AS most
    FROM (SELECT customer, row_number() OVER (PARTITION BY customer ORDER BY id) AS visit FROM scans)
    JOIN notes ON notes.id = customer"""
QUERIES = 12


@pytest.mark.parametrize("at_once", [pytest.param(QUERIES, id="together"), control(1)])
@known_bug("memory-joins-in-stages-are-no-rivals", match="ran out of memory")
@repeated(4)
def test_queries_that_join_after_a_window_wait_for_each_others_memory(tmp_path, at_once):
    tables = {"scans": SCANS, "notes": NOTES}
    for name, sql in tables.items():
        data.write_parquet(tmp_path / name / "0.parquet", data.select(sql), 10_000)
    with cluster_in(tmp_path, nodes=1, threads=2, memory="256MiB") as cluster:
        for name in tables:
            cluster.add_table(name, tmp_path / name)
        for _ in range(QUERIES // at_once):
            for job in [cluster.api.submit(JOIN_AFTER_A_WINDOW) for _ in range(at_once)]:
                last = last_event(cluster, job)
                assert last["type"] == "final", last["message"]
                assert last["rows"][0]["n"] == 600_000
