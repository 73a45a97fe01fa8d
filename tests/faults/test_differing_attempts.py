"""Two attempts at a chunk or stage have one digest from any source, and never meet in an answer if they differ."""

import random
import re
import shutil

import pytest

from support import data
from support.pause_points import held_in_scan
from support.processes import kill, wait_until
from support.small_jobs import cluster_in, ending

ROWS = 400_000
TABLES = {
    "scans": f"""SELECT i AS id, (unit(i, 1) * 200)::INT AS depot, 's' || (unit(i, 5) * 9)::INT AS status,
        CASE WHEN i % 10 > 0 THEN unit(i, 4) * 30 END AS kg,
        CASE WHEN unit(i, 2) >= 0.3 THEN (unit(i, 3) * 60000)::BIGINT END AS customer FROM range({ROWS}) t(i)""",
    "customers": "SELECT i AS customer, (i % 3)::INT AS tier FROM range(50000) t(i)",
    "depots": "SELECT i::INT AS depot, 'R' || (i % 2) AS region FROM range(150) t(i)",
}
SMALL_JOINS = ["", "LEFT JOIN depots USING (depot)", "ANTI JOIN depots USING (depot)"]
LARGE_JOINS = ["", "", *(f"{kind} JOIN customers USING (customer)" for kind in ("LEFT", "ANTI", "FULL", "INNER"))]
ENDINGS = [
    "SELECT status, count(*), sum(kg), min(kg) FROM {} GROUP BY 1",
    "SELECT customer, avg(kg) AS kg FROM {} GROUP BY 1 ORDER BY 2 LIMIT 5",
    "SELECT depot, median(kg), count(DISTINCT status) FROM {} GROUP BY 1",
    "SELECT id, status FROM {} ORDER BY status LIMIT 5",
    "SELECT id FROM {} QUALIFY row_number() OVER (PARTITION BY status ORDER BY kg, id) <= 2",
]


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tables")
    return {name: data.write_parquet_folder(folder / name, data.select(sql), 4096).path for name, sql in TABLES.items()}


def start(cluster, sql: str) -> str:
    return cluster.api.submit(sql, seed=1, reducers=3, small_rows=1000)


def digest_of(cluster, job: str) -> int:
    """The sum of the digests of the job's chunks, which its coordinator logs."""
    *_, last = cluster.api.watch(job)
    assert ending(last) == "final"

    def logged():
        logs = "".join(log.read_text() for log in (cluster.folder / "logs").iterdir())
        return re.search(rf"a job has ended.*{job}.*digest\W+(\d+)", logs)

    return int(wait_until(logged, "the job's end is logged")[1])


def test_random_queries_have_one_digest_from_the_sample_the_cache_and_the_table(tmp_path, tables):
    choose = random.Random(1).choice
    queries = [choose(ENDINGS).format(f"scans {choose(SMALL_JOINS)} {choose(LARGE_JOINS)}") for _ in range(16)]
    with cluster_in(tmp_path, nodes=1, threads=2, memory="1GiB") as cluster:
        for name, path in tables.items():
            cluster.add_table(name, path, sample="1/8" if name == "scans" else "off")
        cluster.run("table", "wait", "scans")
        first, *cached = ({sql: digest_of(cluster, start(cluster, sql)) for sql in queries} for _ in range(3))
        assert all(first.values())
        assert cached == [first, first]

        # These jobs pin the sample before it is lost, so its blocks are drawn from the table again.
        with held_in_scan(0) as pause:
            jobs = {sql: start(cluster, f"{sql} {pause}") for sql in queries}
            kill(cluster.nodes[0].pid)
            shutil.rmtree(cluster.nodes[0].dir)
            shutil.rmtree(cluster.store_folder / "samples")
        cluster.up()
        assert {sql: digest_of(cluster, job) for sql, job in jobs.items()} == first


@pytest.mark.parametrize(
    ("planted", "expected"),
    [("in-chunks", "input that was read again"), ("in-stages", "a stage that was run again"), ("control", "final")],
)
def test_a_planted_difference_fails_the_job(tmp_path, tables, planted, expected):
    """The first estimate shows that every reducer has the lost one's part of `customers`, which a stage scans once."""
    sql = f"SELECT tier, count(*) AS n FROM scans LEFT JOIN customers USING (customer) GROUP BY 1 /* plant {planted} */"
    patient = ("--timeout-scale", "5")  # On a busy machine, no work must move before the kill.
    with cluster_in(tmp_path, nodes=3, threads=1, memory="512MiB", node_options=patient) as cluster:
        for name, path in tables.items():
            cluster.add_table(name, path)
        # With a file in the way there is no checkpoint, so the lost node's chunks must be mapped again.
        (cluster.store_folder / "checkpoints").touch()
        with held_in_scan(50) as pause:
            events = cluster.api.watch(cluster.api.submit(f"{sql} {pause}", reducers=6, small_rows=1000, every="100ms"))
            for last in events:
                if last["type"] == "estimate" and last["coverage"] >= 0.4:
                    break
            kill(cluster.nodes[1].pid)
            kill(cluster.nodes[2].pid)
        *_, last = last, *events
    assert expected in ending(last)
    assert planted != "control" or sum(row["n"] for row in last["rows"]) == ROWS
