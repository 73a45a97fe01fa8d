"""After the sample, intervals keep narrowing and stay honest, by every path that a row can take to its aggregate."""

from collections import defaultdict
from pathlib import Path
from statistics import median

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth
from support.cluster import Cluster
from support.events import Event, estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.tables import Tables
from support.workload import Query

ROWS = 400_000
COLUMNS = f"""i // 4 AS id, floor(8 * i / {ROWS})::INT AS sorted, floor(8 * unit(i, 0))::INT AS mixed,
    (10 * unit(i, 1) + 20 * i / {ROWS})::INT AS v, (unit(i, 2) < CASE WHEN i // 2000 = 77 THEN 0.95 ELSE 0.05 END) AS late,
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


def widths(estimate: Event) -> dict[tuple, float]:
    cells = zip(estimate["rows"], estimate["intervals"], strict=True)
    return {(row["k"], name): high - low for row, of_row in cells for name, (low, high) in of_row.items()}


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
    print(*gates.items(), median(against_theory))
    assert all(gate.honest for gate in gates.values()), gates
    # The room for unseen rows does not shrink. Widths that stayed the same would be twice the theory's.
    assert 0.9 < median(against_theory) < 1.35
