"""One step of planning or of a query, which cannot be interrupted, takes neither a node's memory nor its threads.

A case called "control" takes the same steps without the trigger.
"""

import shutil
import threading
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.api import RefusedError
from support.binary import RELEASE_BUILD, Firstlight
from support.cluster import running_cluster
from support.guarded import (
    cases,
    ending,
    guarded,
    happens,
    request_unread,
    resident_mib,
)
from support.processes import is_running, kill, peak_memory_bytes

pytestmark = pytest.mark.measured


def long_text(letter: str, times: int) -> str:
    return f"replace(repeat('a', 30000), 'a', repeat('{letter}', {times}))"


@cases(
    control=f"SELECT length({long_text('a', 10)})",
    replace=f"SELECT length(replace({long_text('a', 1000)}, 'a', repeat('a', 1000)))",
    array_to_string=f"SELECT length(array_to_string(range(4000), {long_text('a', 30)}))",
)
def test_folding_a_constant_stays_within_memory(tmp_path, case):
    """A hundred bytes of SQL ask for gigabytes. The client is told that the query was stopped, but it goes on."""
    with guarded(tmp_path) as cluster:
        ending(cluster.user("ana"), case)
        cluster.assert_unharmed()


@cases(
    control="SELECT levenshtein(repeat('a', 100), repeat('b', 100))",
    levenshtein=f"SELECT levenshtein({long_text('a', 100)}, {long_text('b', 100)})",
    regexp_count=f"SELECT regexp_count({long_text('a', 100)}, '.*b|a')",
)
def test_abandoned_statements_do_not_wedge_a_node(tmp_path, case):
    """One statement for each thread is sent, and its client hangs up. Planning must stop then, or after 10 s of
    processor time. It goes on, with no job to list or cancel, and nobody else's query runs."""
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        ana, bob = cluster.user("ana"), cluster.user("bob")
        for _ in range(2):
            with request_unread(ana, "POST", "/v1/explain", {"sql": case}):
                time.sleep(1)
        happens(lambda: cluster.is_idle() or cluster.cpu_s() > 25, 40)
        assert ending(bob, "SELECT count(*) FROM scans", 15) == "final"


@cases(
    control="SELECT 1",
    stars=f"SELECT {','.join(['*'] * 2000)} FROM (SELECT {','.join(f'{n} AS c{n}' for n in range(2000))})",
)
def test_planning_stops_when_its_client_goes(tmp_path, case):
    """One step of the planner cannot be interrupted, however long it is."""
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        ana, before = cluster.user("ana"), cluster.cpu_s()
        with request_unread(ana, "POST", "/v1/explain", {"sql": case}):
            happens(lambda: cluster.cpu_s() - before > 0.7, 3)
        hung_up = cluster.cpu_s()
        happens(lambda: cluster.is_idle() or cluster.cpu_s() - hung_up > 10, 40)
        assert cluster.cpu_s() - hung_up < 1.5, "seconds of processor time were spent after the client had gone"


@cases(
    control="SELECT length(lpad('a', 1000000, '😀'))",
    lpad_with_a_wide_character="SELECT length(lpad('a', 260000000, '😀'))",
    array_positions="SELECT array_length(array_positions(array_repeat(true, 250000000), true))",
    list_of_nulls="SELECT array_repeat(NULL, 200000000) AS x",
    nested_unnest="SELECT max(a), max(d) FROM (SELECT unnest(unnest(l)) AS a, d FROM "
    "(SELECT [range(id % 2 + 2000)] AS l, repeat(depot, 250) AS d FROM scans WHERE id < 2000))",
)
def test_one_step_of_a_query_stays_within_memory(tmp_path, case):
    """The step's output is underestimated. The memory alarm holds its thread for a moment, and then lets it go on."""
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        ending(cluster.user("ana"), case)
        cluster.assert_unharmed()


def test_mappers_that_are_all_in_the_fatal_step_do_not_all_die(tmp_path):
    """Every block has one row for which the query needs too much, so every node meets one at the same moment."""
    with guarded(tmp_path, nodes=3, threads=1) as cluster:
        cluster.add_scans(1_000_000)
        padded = "lpad(depot, CASE WHEN id % 50000 = 0 THEN 260000000 ELSE 1 END, '😀')"
        ending(cluster.user("ana"), f"SELECT max(length({padded})) FROM scans")
        cluster.assert_unharmed()


def count_matches(length: int) -> str:
    return f"SELECT max(regexp_count(repeat('a', CASE WHEN id = 125000 THEN {length} ELSE 1 END), '.*b|a')) FROM scans"


@cases(
    control=count_matches(1000),
    regular_expression_on_a_long_value=count_matches(3_000_000),
    window_with_many_keys=f"SELECT count(*) OVER (PARTITION BY {','.join(['depot'] * 80_000)}) FROM scans LIMIT 1",
)
def test_a_cancelled_job_gives_its_thread_back(tmp_path, case):
    """One call takes quadratic time, and has no check in it. The cancel succeeds, and the thread goes on."""
    with guarded(tmp_path) as cluster:
        cluster.add_scans(200_000)
        ana = cluster.user("ana")
        with suppress(RefusedError):
            job = ana.submit(case, seed=1)
            time.sleep(3)
            ana.cancel(job)
        assert happens(cluster.is_idle, 15), "the node is still computing"


def test_matches_are_counted_alike_in_long_and_short_texts(tmp_path):
    """A long text is searched one match at a time, so that a cancel can stop it."""
    calls = ["s, 'ab'", "s, 'ab', 4", "s, 'AB', 1, 'i'", "s, 'c|', 2", "s, ''", "s, 'ab', 99999", "s, NULL"]
    counts = ", ".join(f"regexp_count({call}) AS n{place}" for place, call in enumerate(calls))
    texts = "SELECT id, CASE WHEN id > 0 THEN repeat('éab', id) END AS s FROM scans WHERE id IN (0, {})"
    with guarded(tmp_path) as cluster:
        cluster.add_scans()
        for times in (10, 10_000):
            rows = cluster.api.run(f"SELECT {counts} FROM ({texts.format(times)}) ORDER BY id")[-1]["rows"]
            expected = [times, times - 1, times, 3 * times, 3 * times + 1, 0, None]
            assert [list(row.values()) for row in rows] == [[None] * 7, expected]


@pytest.mark.parametrize("keys", [45, 26, 3], ids=["aborts", "outgrows_memory", "control"])
def test_wide_cube_beside_another_key_harms_only_itself(tmp_path, keys):
    """Planning builds all 2^n grouping sets before it checks their number. The node must live, and stay under twice its
    256 MiB. The test itself ends a node that passes 1 GiB."""
    cube = ", ".join(f"x + {n}" for n in range(keys))
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=2, memory="256MiB") as cluster:
        pid, peak = cluster.nodes[0].pid, 0

        def submit():
            with suppress(Exception):
                cluster.api.run(f"SELECT count(*) FROM (VALUES (1, 2)) v(k, x) GROUP BY k, CUBE ({cube})")

        threading.Thread(target=submit, daemon=True).start()
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline and is_running(pid) and peak < 1024:
            peak = max(peak, resident_mib(pid))
            time.sleep(0.02)
        survived = is_running(pid)
        if survived and peak >= 1024:
            kill(pid)
        assert survived, "the query ended the node"
        assert peak < 512, f"a node with a budget of 256 MiB grew to {peak} MiB"


@pytest.mark.parametrize("function", ["strpos", "contains"], ids=["strpos", "control"])
def test_cancelled_text_search_frees_its_thread(tmp_path, function):
    """`strpos` of two long constants takes time in proportion to the product of their lengths, in one step that no
    cancel interrupts. As many of them as a node has threads shut out every query of a table."""
    pq.write_table(pa.table({"y": range(6)}), tmp_path / "u.parquet")
    with running_cluster(Firstlight(), tmp_path, nodes=1, threads=2, memory="512MiB") as cluster:
        cluster.add_table("u", tmp_path / "u.parquet")
        api, jobs, answers = replace(cluster.api, silence_s=30), [], []
        try:
            for n in range(2):
                with suppress(RefusedError):
                    jobs.append(api.submit(f"SELECT {function}(repeat('a', 10000000), repeat('a', 5000000) || 'b{n}')"))
            time.sleep(3)
            for job in jobs:
                with suppress(RefusedError):
                    api.cancel(job)

            def ask():
                with suppress(Exception):
                    answers.append(api.run("SELECT sum(y) FROM u")[-1]["type"])

            other = threading.Thread(target=ask, daemon=True)
            other.start()
            other.join(20)
            assert answers == ["final"], "a sum of six rows had no answer 20 s after both queries were cancelled"
        finally:
            if not answers:
                kill(cluster.nodes[0].pid)


def test_a_distinct_count_over_a_cross_join_stays_within_a_quarter_over_the_budget(tmp_path):
    """How far it goes depends on how the threads interleave, so several shapes are tried."""
    for attempt, (budget_mib, others, threads) in enumerate([(384, 60, 4), (384, 100, 2), (768, 300, 1)] * 3):
        (folder := tmp_path / str(attempt)).mkdir()
        with guarded(folder, memory=f"{budget_mib}MiB", threads=threads) as cluster:
            cluster.add_scans(600_000)
            pq.write_table(pa.table({"id": range(others)}), folder / "others.parquet")
            cluster.add_table("others", folder / "others.parquet")
            cluster.api.submit("SELECT count(DISTINCT a.id * 7 + b.id * 1000003) FROM scans a, others b")
            pid, limit_bytes = cluster.nodes[0].pid, 1.25 * (budget_mib << 20)
            assert not happens(lambda pid=pid, limit=limit_bytes: peak_memory_bytes(pid) > limit, 8)


@pytest.mark.parametrize(
    ("select", "others", "jobs"),
    [
        ("count(DISTINCT a.id * 7 + b.id * 1000003)", 300, 6),
        ("median(a.id * 7 + b.id * 1000003), count(DISTINCT a.id + b.id * 1000003)", 100, 8),
    ],
    ids=["many groups", "one large group"],
)
def test_cross_joins_that_fill_the_heap_together_stay_within_a_quarter_over_the_budget(tmp_path, select, others, jobs):
    # A fresh copy lies in the page cache's large folios, so nearly all of its code becomes resident.
    binary = Path(shutil.copy(RELEASE_BUILD, tmp_path))
    with guarded(tmp_path, binary=binary, memory="512MiB") as cluster:
        pid = cluster.nodes[0].pid
        for name, rows, block_rows in [("scans", 1_200_000, 8192), ("others", others, 50)]:
            pq.write_table(pa.table({"id": range(rows)}), tmp_path / f"{name}.parquet", row_group_size=block_rows)
            cluster.add_table(name, tmp_path / f"{name}.parquet")
        # A node releases its code once, 2 s after its start. The queries must be planned after that.
        time.sleep(2.5)
        for job in range(jobs):
            cluster.api.submit(f"SELECT {select} FROM scans a, others b -- {job}")
        assert not happens(lambda: peak_memory_bytes(pid) > 1.25 * (512 << 20), 12)
