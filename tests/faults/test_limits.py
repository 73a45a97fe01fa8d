"""Memory and disk budgets, backpressure, stragglers, recovery fan-in and lost combining, on real nodes.

These tests check counts and outcomes. Timings are measured by `make bench NAME=limits`.
"""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import pytest

from support import data, endless
from support.bugs import known_bug
from support.cluster import Cluster, running_cluster
from support.events import estimates, final
from support.oracle import Oracle
from support.processes import kill, peak_memory_bytes, wait_until
from support.promises import assert_promises_kept
from support.tables import Tables
from support.throttling import frozen, slowed, total, wait_until_freed, wait_until_mapped
from support.workload import TOP_CUSTOMERS

MIB = 1 << 20
WIDE_ROWS, WIDE_BLOCK_ROWS = 2_400_000, 4000
WIDE_CHUNKS = WIDE_ROWS // WIDE_BLOCK_ROWS
ENDLESS_CHUNKS = 8000


def padded(width: int) -> str:
    """A key of its own for every row, of `width` bytes: much state from little data."""
    return f"rpad(CAST(id AS VARCHAR), {width}, '.')"


def many_groups(width: int) -> str:
    inner = f"SELECT {padded(width)} AS name, sum(grams) AS grams FROM wide GROUP BY 1"
    return f"SELECT count(*) AS names, max(length(name)) AS longest, sum(grams) AS grams FROM ({inner}) AS g"


def top_k(width: int) -> str:
    return f"SELECT {padded(width)} AS name, sum(grams) AS grams FROM wide GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"


def distinct(width: int) -> str:
    return f"SELECT lane, count(DISTINCT {padded(width)}) AS names FROM wide GROUP BY lane ORDER BY lane"


def write_wide(folder: Path) -> Tables:
    rows = data.select(
        f"SELECT i AS id, (i % 3)::INT AS lane, floor(1e6 * unit(i, 0))::INT AS grams FROM range({WIDE_ROWS}) AS r(i)"
    )
    return {"wide": data.write_parquet_folder(folder, rows, WIDE_BLOCK_ROWS)}


@pytest.fixture(scope="module")
def tables(made_once, endless_tables) -> Tables:
    return made_once("wide", write_wide) | endless_tables


@pytest.fixture(scope="module")
def oracle(tables) -> Oracle:
    return Oracle(tables, threads=2)


@pytest.fixture
def start(firstlight, tables, tmp_path) -> Iterator[Callable[..., Cluster]]:
    """Starts a cluster that the test may harm."""
    with ExitStack() as stack:

        def start(**options) -> Cluster:
            cluster = stack.enter_context(running_cluster(firstlight, tmp_path, **{"threads": 1} | options))
            cluster.add_tables(tables)
            return cluster

        yield start


@pytest.mark.parametrize(
    "queries",
    [[many_groups(600)], [top_k(600)], [distinct(600)], [many_groups(200), top_k(200), distinct(200)]],
    ids=["many groups", "top k", "distinct", "several jobs"],
)
def test_a_node_keeps_to_its_memory_with_ten_times_the_state(start, oracle, queries):
    budget_bytes = 128 * MIB
    assert 10 * budget_bytes < WIDE_ROWS * 600
    cluster = start(nodes=1, threads=8, memory=budget_bytes)
    with ThreadPoolExecutor() as clients:
        for sql, events in zip(queries, clients.map(cluster.api.run, queries), strict=True):
            assert_promises_kept(events, sql, oracle)
    assert peak_memory_bytes(cluster.nodes[0].pid) <= 1.25 * budget_bytes
    assert total(cluster.nodes, "spilled_bytes") > 0
    wait_until_freed(cluster)


def test_the_smallest_budgets_still_run_a_job_that_fits(start, reference, reference_oracle):
    cluster = start(nodes=3, memory="16MiB", disk="16MiB")
    cluster.add_tables(reference)
    events = cluster.api.run(TOP_CUSTOMERS.sql)
    assert_promises_kept(events, TOP_CUSTOMERS.sql, reference_oracle)
    assert total(cluster.nodes, "spilled_bytes") > 0
    wait_until_freed(cluster)


def test_a_job_that_fits_once_its_retained_runs_are_evicted_finishes(start, reference, reference_oracle):
    cluster = start(nodes=3, memory="16MiB", disk="7MiB")
    cluster.add_tables(reference)
    events = cluster.api.run(TOP_CUSTOMERS.sql)
    assert events[-1]["type"] == "final", events[-1]
    assert_promises_kept(events, TOP_CUSTOMERS.sql, reference_oracle)
    assert total(cluster.nodes, "evicted_runs") > 0, "the disk was never short"
    wait_until_freed(cluster)


@pytest.mark.parametrize("disk", ["4MiB", "8MiB"])
def test_a_job_that_barely_fits_is_exact_or_fails_with_the_cause(start, reference, reference_oracle, disk):
    cluster = start(nodes=3, memory="16MiB", disk=disk)
    cluster.add_tables(reference)
    events = cluster.api.run(TOP_CUSTOMERS.sql)
    if events[-1]["type"] == "error":
        assert "does not fit" in events[-1]["message"]
    else:
        assert_promises_kept(events, TOP_CUSTOMERS.sql, reference_oracle)
    assert total(cluster.nodes, "evicted_runs") > 0, "the disk was never short"
    wait_until_freed(cluster)


@pytest.mark.parametrize("disk", ["0", "1MiB"])
def test_state_that_cannot_fit_fails_with_the_cause_and_harms_no_other_job(start, oracle, disk):
    cluster = start(nodes=3, memory="16MiB", disk=disk)
    error = cluster.api.run(many_groups(100))[-1]
    assert error["type"] == "error"
    assert "does not fit" in error["message"]
    assert "--disk" in error["message"]
    wait_until_freed(cluster)
    # Its state has a record of each block, and for the whole table that would itself barely fit.
    fitting = endless.PLAIN_SQL.format("WHERE id < 1000000")
    assert final(cluster.api.run(fitting))["row_count"] == len(endless.LANES)


def test_a_cancel_frees_state_and_spills(start):
    cluster = start(nodes=2, memory="32MiB")
    sql = endless.SQL.replace("GROUP BY lane ORDER BY lane", f"GROUP BY lane, {padded(2000)} ORDER BY n LIMIT 1")
    job = cluster.api.submit(sql)
    wait_until(lambda: all(total([node], "spilled_bytes") for node in cluster.nodes), "every node has spilled")
    cluster.api.cancel(job)
    assert list(cluster.api.watch(job))[-1]["type"] == "stopped"
    wait_until_freed(cluster)


@pytest.mark.parametrize("throttle", [frozen, lambda nodes: slowed(nodes, 100)], ids=["frozen", "slowed"])
def test_jobs_finish_while_a_node_that_maps_and_reduces_is_frozen_or_slow(start, oracle, throttle):
    cluster, sql = start(nodes=5, memory="256MiB"), many_groups(1000)
    other_sql, other_chunks = f"SELECT sum(grams) AS grams FROM wide WHERE id < {10 * WIDE_BLOCK_ROWS}", 10
    victim = cluster.nodes[1]
    job = cluster.api.submit(sql, reducers=5)
    wait_until_mapped([victim], 1)
    mapped_before = total([victim], "chunks_mapped")
    with throttle([victim]):
        other, events = cluster.api.run(other_sql), list(cluster.api.watch(job))
        # A frozen node cannot be asked. Nor can a slowed one later: once resumed, it maps until it learns of the end.
        mapped_since = 0 if throttle is frozen else total([victim], "chunks_mapped") - mapped_before
    assert_promises_kept(other, other_sql, oracle)
    assert_promises_kept(events, sql, oracle)
    assert final(events)["stats"]["partitions_rebuilt"] >= 1, "the reducer was not moved"
    elsewhere = total([node for node in cluster.nodes if node is not victim], "chunks_mapped") - other_chunks
    assert elsewhere > 0.9 * WIDE_CHUNKS, "not even half of its chunks ran elsewhere"
    assert mapped_since < (WIDE_CHUNKS / 5 - mapped_before) / 2, "it was left to map half of its share itself"
    wait_until_freed(cluster)


@pytest.mark.measured
def test_a_single_reducer_with_large_state_is_moved_off_a_slow_node(start, oracle):
    """A reducer moves only if it holds an answer up for longer than its state would take to rebuild, here about 5 s.
    Hashing every group takes the slow node over a minute, so that is so on a fast machine too."""
    hashed = "md5(" * 4 + "name || CAST(grams AS VARCHAR)" + ")" * 4
    sql = many_groups(200).replace("AS longest", f"AS longest, max(length({hashed})) AS digits")
    cluster = start(nodes=4, memory="256MiB")
    job = cluster.api.submit(sql, reducers=1)
    # A job cannot be watched until its first state is stored, which a slowed node may take over a second to do.
    watching = cluster.nodes[-1].api.watch(job)
    events = [next(watching)]
    with slowed([cluster.nodes[0]], 20):
        events += watching
    assert_promises_kept(events, sql, oracle)
    assert final(events)["stats"]["partitions_rebuilt"] >= 1, "the reducer was not moved"


def test_a_job_is_not_left_with_a_slow_node_that_coordinates_and_reduces_it(start, oracle):
    cluster = start(nodes=4, memory="256MiB")
    job = cluster.api.submit(endless.QUICK_SQL)
    with slowed([cluster.nodes[0]], 100):
        events = list(cluster.nodes[-1].api.watch(job))
    assert_promises_kept(events, endless.QUICK_SQL, oracle)
    assert total([cluster.nodes[0]], "chunks_mapped") < total([cluster.nodes[1]], "chunks_mapped")


@dataclass
class Rebuild:
    stats: dict
    lost_chunks: float
    """How many chunks the dead node had mapped."""
    redone_chunks: float
    """How many were mapped twice: by the nodes' counters or by the job's own figure, whichever is more."""


def lose_a_reducer(cluster: Cluster, oracle: Oracle, pause_s: float = 0, filter_cost: int = 16, **options) -> Rebuild:
    """Kills a node once four fifths of a job are mapped, and at once stops a survivor for `pause_s`."""
    victim = cluster.nodes[1]
    survivors = [node for node in cluster.nodes if node is not victim]
    # Enough work that its last fifth outlasts many polls of the metrics.
    plain = "SELECT id % 50000 AS k, count(*) AS n FROM endless {} GROUP BY k ORDER BY n DESC, k LIMIT 10"
    costly = f"WHERE levenshtein(repeat(CAST(id AS VARCHAR), {filter_cost}), repeat(lane, {filter_cost})) >= 0"
    job = cluster.api.submit(plain.format(costly), maps=6000, **options)
    wait_until_mapped(cluster.nodes, 0.8 * ENDLESS_CHUNKS)
    lost_chunks = total([victim], "chunks_mapped")
    kill(victim.pid)
    with frozen(survivors[-1:] if pause_s else []):
        time.sleep(pause_s)
    events = list(cluster.api.watch(job))
    assert_promises_kept(events, plain.format(""), oracle)
    stats = final(events)["stats"]
    mapped_twice = total(survivors, "chunks_mapped") + lost_chunks - ENDLESS_CHUNKS
    return Rebuild(stats, lost_chunks, max(mapped_twice, stats["chunks_rerun"]))


@pytest.mark.measured
@pytest.mark.parametrize("pause_s", [0, 0.8], ids=["alone", "and a survivor pauses"])
def test_a_dead_reducer_is_rebuilt_with_a_fetch_for_each_node_and_little_mapping(start, oracle, pause_s):
    """With 200 partitions, checkpoints are six seconds apart, so retained runs must be what avoids mapping again."""
    nodes, reducers = 8, 200
    rebuild = lose_a_reducer(start(nodes=nodes, memory="256MiB"), oracle, pause_s, reducers=reducers)
    assert rebuild.stats["partitions_rebuilt"] == reducers / nodes
    assert rebuild.stats["recovery_fetches"] <= rebuild.stats["partitions_rebuilt"] * nodes
    assert rebuild.redone_chunks <= rebuild.lost_chunks + ENDLESS_CHUNKS / 50, "more was redone than the node had"


def test_checkpoints_spare_most_of_a_dead_reducers_chunks_from_being_mapped_again(start, oracle):
    """The node's retained runs die with it, so without checkpoints all of its own chunks would be mapped again."""
    # The job must last for many checkpoints, which are at least half a second apart.
    rebuild = lose_a_reducer(start(nodes=3, memory="256MiB"), oracle, filter_cost=24, reducers=3, every="250ms")
    assert rebuild.stats["partitions_rebuilt"] == 1
    assert rebuild.redone_chunks <= rebuild.lost_chunks / 3


def test_early_answers_shuffle_little_more_than_a_blocking_run(start, made_once):
    def write(folder: Path) -> Tables:
        rows = data.select("SELECT floor(100000 * unit(i, 0) ** 2)::INT AS customer FROM range(24000000) AS r(i)")
        return {"visits": data.write_parquet_folder(folder, rows, block_rows=40_000)}

    cluster = start(nodes=4, memory="512MiB")
    cluster.add_tables(made_once("visits", write))
    sql = "SELECT customer, count(*) AS n FROM visits GROUP BY customer ORDER BY n DESC, customer LIMIT 100"
    blocking, early = cluster.api.run(sql, maps=60, blocking=True), cluster.api.run(sql, maps=60)
    coverages = [estimate["coverage"] for estimate in estimates(early)]
    assert coverages
    assert coverages == sorted(set(coverages))
    assert final(early)["rows"] == final(blocking)["rows"]
    assert final(early)["stats"]["shuffle_bytes"] <= 1.25 * final(blocking)["stats"]["shuffle_bytes"]


SHUFFLES_MORE = known_bug("jobs-small-table-shuffles-more", raises=AssertionError, match=r"<= \(1\.25")


@pytest.mark.parametrize("rows", [1_000_000, pytest.param(3_000_000, marks=SHUFFLES_MORE)])
def test_early_answers_shuffle_little_more_than_a_blocking_run_on_a_small_table(start, firstlight, tmp_path, rows):
    cluster = start(nodes=4, memory="512MiB")
    cluster.add_tables(data.write_reference(firstlight, tmp_path / "small", rows, block_rows=122_880))
    blocking, early = (final(cluster.api.run(TOP_CUSTOMERS.sql, blocking=it)) for it in (True, False))
    assert early["stats"]["shuffle_bytes"] <= 1.25 * blocking["stats"]["shuffle_bytes"]


def test_a_query_that_fits_a_node_alone_does_not_fail_beside_others(start):
    def large_join(letter: str, condition: str) -> str:
        names = f"SELECT id, rpad(id::VARCHAR, 200, '{letter}') AS name FROM endless WHERE id < 200000 LIMIT 200000"
        return f"""SELECT lane, count(*) FILTER (WHERE name > lane) AS n
            FROM endless AS e JOIN ({names}) AS b ON e.id % 200000 = b.id WHERE {condition} GROUP BY lane"""

    cluster = start(nodes=1, memory="256MiB")
    final(cluster.api.run(large_join("a", "e.id < 2000")))
    costly = "levenshtein(repeat(e.id::VARCHAR, 60), repeat(lane, 60)) >= 0"
    jobs = [cluster.api.submit(large_join(letter, costly)) for letter in "bcdefghi"]
    # Each may wait for the memory of those before it, so these are cancelled in turn.
    for job in jobs:
        endless.next_estimate(cluster.api.watch(job))
        cluster.api.cancel(job)


LARGE_ANSWERS = {
    "groups": f"SELECT {padded(60)} AS name, sum(grams) AS grams FROM wide GROUP BY 1 ORDER BY 2 DESC, 1",
    "a slice": f"SELECT {padded(60)} AS name FROM wide ORDER BY grams, id LIMIT 1500000 OFFSET 300000",
    "in stages": f"SELECT {padded(60)} AS name, b.grams FROM wide JOIN wide AS b USING (id) ORDER BY name",
}


@pytest.mark.parametrize("sql", LARGE_ANSWERS.values(), ids=LARGE_ANSWERS)
def test_an_exact_answer_larger_than_the_memory_is_sent_within_it(start, oracle, sql):
    budget_bytes = 128 * MIB
    cluster = start(nodes=2, memory=budget_bytes)
    answer = final(cluster.api.run(sql, reducers=3, small_rows=100_000, every="60s"))
    assert answer["row_count"] == len(answer["rows"])
    assert answer["rows"] == oracle.compute(sql).rows
    assert cluster.nodes[1].api.result(answer["job"]).to_pylist() == answer["rows"]
    assert all(peak_memory_bytes(node.pid) <= 1.25 * budget_bytes for node in cluster.nodes)
    wait_until_freed(cluster)


def test_a_large_answer_survives_its_coordinator_once_rows_are_spilled(start, oracle):
    cluster = start(nodes=3)
    sql = "SELECT id, grams FROM wide WHERE lane = 0 ORDER BY grams DESC, id"
    job = cluster.api.submit(sql, reducers=3, blocking=True)
    wait_until(lambda: any(cluster.store_folder.glob(f"checkpoints/{job}/result_spill/*")), "rows are spilled")
    kill(cluster.nodes[0].pid)
    assert final(list(cluster.nodes[1].api.watch(job)))["rows"] == oracle.compute(sql).rows
    wait_until(lambda: not any(cluster.store_folder.glob("checkpoints/*/result_spill/*")), "the spill is deleted")


# Half of the rows have one key, and a quarter have none.
SKEWED = f"(SELECT id, {padded(100)} AS name, grams, if(id % 2 = 0, 7, if(id % 4 = 1, id, NULL)) AS k FROM wide)"
HOT_KEYS = {
    "a join": f"SELECT count(b.id) AS n, max(name) AS last FROM {SKEWED} AS a LEFT JOIN wide AS b ON k = b.id",
    "a rank": f"""SELECT sum(r % 1000 * lane) AS n, max(name) AS last
        FROM (SELECT name, id % 5 AS lane, rank() OVER (PARTITION BY k ORDER BY grams) AS r FROM {SKEWED})""",
    "a total": f"""SELECT sum(t % 1000) AS n, max(name) AS last
        FROM (SELECT name, sum(grams) OVER (PARTITION BY k) AS t FROM {SKEWED})""",
    "copies": f"""SELECT count(*) AS n
        FROM (SELECT rpad(k::VARCHAR, 100, '.') FROM {SKEWED} EXCEPT ALL SELECT name FROM {SKEWED})""",
    "a sort": f"SELECT id FROM {SKEWED} ORDER BY k, name LIMIT 10 OFFSET 1000000",
}


@pytest.mark.parametrize("sql", HOT_KEYS.values(), ids=HOT_KEYS)
def test_a_hot_key_and_a_flood_of_nulls_keep_to_the_memory(start, oracle, sql):
    budget_bytes = 128 * MIB
    cluster = start(nodes=2, memory=budget_bytes)
    assert_promises_kept(cluster.api.run(sql, small_rows=100_000, blocking=True), sql, oracle)
    assert all(peak_memory_bytes(node.pid) <= 1.25 * budget_bytes for node in cluster.nodes)


MEDIANS = "SELECT median(id) AS a, quantile_cont(id, 0.99) AS b, median(id + 1.5e0) AS c, count(*) AS n FROM wide"


def test_a_group_whose_values_cannot_fit_is_refused_or_spread_but_never_held(start, oracle):
    budget_bytes = 128 * MIB
    cluster = start(nodes=1, memory=budget_bytes)
    assert "One group's values take over" in cluster.fail("sql", MEDIANS)
    assert_promises_kept(cluster.api.run(MEDIANS, small_rows=100_000), MEDIANS, oracle)
    assert peak_memory_bytes(cluster.nodes[0].pid) <= 1.25 * budget_bytes
