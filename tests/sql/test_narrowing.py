"""After the sample, intervals keep narrowing and stay honest, by every path that a row can take to its aggregate."""

from collections import defaultdict
from pathlib import Path
from statistics import median

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth
from support.cluster import Cluster
from support.events import estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import check_job
from support.seeded_jobs import widths
from support.tables import Tables
from support.workload import Query

ROWS = 400_000
COLUMNS = f"""i // 4 AS id, floor(8 * i / {ROWS})::INT AS sorted, floor(8 * unit(i, 0))::INT AS mixed,
    (10 * unit(i, 1) + 20 * i / {ROWS})::INT AS v, unit(i, 2) < if(i // 2000 = 77, 0.95, 0.05) AS late,
    CASE WHEN i % 9973 = 0 THEN 1e6 ELSE unit(i, 3) END AS spiky"""
CALLS = "count(*) AS n, sum(v) AS total, avg(late::INT) AS late_rate, sum(spiky) AS spikes"
REPEATED = "t JOIN (VALUES (0), (0), (1)) r(parity) ON parity = id % 2"
SHUFFLED = "t JOIN ids USING (id)"
IN_STAGES = {"small_rows": 1000, "reducers": 2}


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        queries = {"t": f"SELECT {COLUMNS} FROM range({ROWS}) r(i)", "ids": f"FROM range(0, {ROWS // 4}, 2) r(id)"}
        return {name: data.write_parquet_folder(folder / name, data.select(sql), 2000) for name, sql in queries.items()}

    return made_once("narrowing", write)


@pytest.mark.parametrize(
    ("key", "source", "options", "sample_by"),
    [
        pytest.param("sorted", "t", {}, None, id="sorted by the key"),
        pytest.param("mixed", REPEATED, {}, None, id="a join that repeats rows"),
        pytest.param("mixed", SHUFFLED, IN_STAGES, None, id="a join in stages"),
        pytest.param("sorted", "t", {}, "id", id="a sample of keys"),
    ],
)
def test_intervals_narrow_with_the_unread_share_and_pass_the_gate(cluster, tables, key, source, options, sample_by):
    sql = f"SELECT {key} AS k, {CALLS} FROM {source} GROUP BY k {between_cuts(10)}"
    truth = Truth(Query("narrowing", "estimate", ("k",), sql), Oracle(tables, threads=2))
    cluster.add_tables(tables)
    exact = final(cluster.api.run(sql, blocking=True))["rows"]
    gates, against_theory = defaultdict(Gate), []
    for seed in range(GATE_RUNS):
        cluster.add_table("t", tables["t"].path, sample="1/16", sample_seed=seed, sample_by=sample_by)
        cluster.run("table", "wait", "t")
        events = cluster.api.run(sql, seed=seed, every="10ms", **options)
        assert final(events)["rows"] == exact
        first, *later = (it for it in estimates(events) if it["coverage"] > 0.1)
        for estimate in later:
            gates[int(4 * estimate["coverage"])].add(truth, estimate)
            if 0.6 < estimate["coverage"] < 0.95:
                ratio = median(widths(estimate)[cell] / width for cell, width in widths(first).items())
                against_theory.append(ratio / ((1 - estimate["coverage"]) / (1 - first["coverage"])) ** 0.5)
    report = "\n".join(f"quarter {quarter}: {gate}" for quarter, gate in sorted(gates.items()))
    print(f"{report}\nwidths against the theory's: {median(against_theory):.2f}")
    assert all(gate.honest for gate in gates.values()), report
    # The room for unseen rows does not shrink. Widths that stayed the same would be twice the theory's.
    assert 0.9 < median(against_theory) < 1.35


def test_a_lone_distinct_count_narrows_and_passes_the_gate(cluster, tmp_path):
    """A large table's distinct count is run as these two aggregates. The keys are scattered over the blocks."""
    rows = data.select("SELECT floor(pow(40000, unit(i, 0)))::INT AS id, id % 12 AS k FROM range(120000) r(i)")
    tables = {"t": data.write_parquet_folder(tmp_path, rows, 2000)}
    sql = f"SELECT k, count(id) AS n FROM (SELECT DISTINCT k, id FROM t) GROUP BY k {between_cuts(4)}"
    oracle, gates, narrowed = Oracle(tables, threads=2), defaultdict(Gate), []
    truth = Truth(Query("distinct", "estimate", ("k",), sql), oracle)
    for seed in range(GATE_RUNS):
        cluster.add_table("t", tables["t"].path, sample="1/16", sample_seed=seed, sample_by="id")
        cluster.run("table", "wait", "t")
        events = cluster.api.run(sql, seed=seed, every="10ms")
        assert not check_job(events, sql, oracle).problems
        first, *later = (it for it in estimates(events) if any(it["intervals"]))
        for estimate in later:
            gates[int(2 * estimate["coverage"])].add(truth, estimate)
            if estimate["coverage"] > 0.6:
                narrowed.append(widths(estimate)[0, "n"] / widths(first)[0, "n"])
    assert not check_job(cluster.api.run(sql, every="10ms", receipt=True), sql, oracle).problems
    print(*gates.values(), f"late widths against the first: {median(narrowed):.2f}", sep="\n")
    assert all(gate.honest for gate in gates.values())
    assert median(narrowed) < 0.8


def test_a_group_that_no_unread_block_can_hold_has_no_room_left(cluster, tmp_path):
    """Each key has two blocks. One stray row of key 0, which few samples have, lies far from those."""
    rows = data.select("SELECT if(i = 199999, 0, i // 4000) AS k, unit(i, 0) AS x, i % 9 AS y FROM range(200000) r(i)")
    table, most_settled = data.write_parquet_folder(tmp_path, rows, 2000), 0
    cluster.add_sampled_table("t", table, "1/16")
    sql = f"""SELECT k, count(*) AS n, avg(x) AS mean, sum(x) / sum(y) AS ratio, stddev(x) AS spread,
        covar_samp(x, y) AS covariance, corr(x, y) AS r FROM t GROUP BY k {between_cuts(10)}"""
    truth = Truth(Query("settled", "estimate", ("k",), sql), Oracle({"t": table}, threads=2))
    for seed in range(5):
        for estimate in (it for it in estimates(cluster.api.run(sql, every="10ms", seed=seed)) if it["coverage"] > 0.1):
            settled = {key for (key, name), width in widths(estimate).items() if name == "n" and width <= 2}
            assert not [cell for cell, miss in truth.misses_by_cell(estimate) if cell[0][0] in settled and miss > 1]
            most_settled = max(most_settled, len(settled))
    assert most_settled > 10


def test_blocks_so_small_that_the_sample_takes_them_whole_do_not_bias_the_last_estimates(cluster, tmp_path):
    table = data.write_parquet_folder(tmp_path, data.select("SELECT i % 7 AS v FROM range(3000) r(i)"), 1)
    cluster.add_sampled_table("t", table, "1/4")
    events = cluster.api.run(f"SELECT sum(v) AS total FROM t {between_cuts(10)}", every="10ms")
    low, high = estimates(events)[-1]["intervals"][0]["total"]
    assert low - (high - low) <= final(events)["rows"][0]["total"] <= high + (high - low)


def test_a_job_takes_the_levels_that_its_question_needs_and_keeps_the_lowest(cluster, tmp_path):
    rows = 24_000_000
    table = data.select(f"SELECT (i % 500)::SMALLINT AS k, (i // 4000 % 8)::TINYINT AS stripe FROM range({rows}) r(i)")
    cluster.add_sampled_table("t", data.write_parquet_folder(tmp_path, table, 4000), "1/2")

    def share_taken(sql: str, **options) -> float:
        maps = cluster.api.run(sql, receipt=True, **options)[0]["plan"]["maps"]
        return sum(it["rows"] for chunks in maps for chunk in chunks for it in chunk if "sample" in it) / rows

    easy = "SELECT k % 2, sum(k) FROM t GROUP BY 1"
    assert share_taken(easy) == pytest.approx(1 / 8, rel=0.05)
    assert share_taken(easy, until_error="5%") == pytest.approx(1 / 2, rel=0.05)
    assert share_taken("SELECT k, sum(k) FROM t WHERE stripe % 8 = 0 GROUP BY 1") == pytest.approx(1 / 2, rel=0.05)
    assert share_taken("SELECT sum(stripe) FROM t WHERE k % 500 = 7") == pytest.approx(1 / 2, rel=0.05)
    # One group's values lie close together, and its room for unseen rows reaches to the other's.
    narrow = "SELECT k < 450, stddev(if(k < 450, k, 500 + k % 2)) FROM t GROUP BY 1"
    assert share_taken(narrow) == pytest.approx(1 / 2, rel=0.05)
    # This needs an eighth of the table's blocks, and every block of each level that it takes.
    assert 0 < share_taken("SELECT k, sum(k) FROM t WHERE stripe = 3 GROUP BY 1") < 1 / 8


def test_the_smallest_groups_can_be_read_first_and_stay_honest(cluster, tmp_path):
    rows = data.select(f"SELECT floor(pow(40, i / {ROWS}))::INT AS k, unit(i, 0) AS v FROM range({ROWS}) r(i)")
    tables, sql = {"t": data.write_parquet_folder(tmp_path, rows, 2000)}, "SELECT k, count(*) AS n, sum(v) AS v FROM t"
    sql, gate, narrowed = f"{sql} GROUP BY k {between_cuts(4)}", Gate(), []
    truth = Truth(Query("neediest", "estimate", ("k",), sql), Oracle(tables, threads=2))
    for seed in range(GATE_RUNS):
        cluster.add_sampled_table("t", tables["t"], "1/16", seed)
        events = cluster.api.run(sql, seed=seed, every="10ms", neediest_first=True)
        first = next(it for it in estimates(events) if it["coverage"] > 0.06)
        later = next(it for it in estimates(events) if it["coverage"] > 0.4)
        gate.add(truth, later)
        in_random_order = ((1 - later["coverage"]) / (1 - first["coverage"])) ** 0.5
        narrowed.append(widths(later)[38, "n"] / widths(first)[38, "n"] / in_random_order)
    assert gate.honest, gate
    assert median(narrowed) < 0.7
