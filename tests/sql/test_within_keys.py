"""Self-joins and windows by the id that a table is sampled by have honest intervals, from one scan."""

import re
from collections import defaultdict
from pathlib import Path

import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster
from support.events import estimates, final
from support.oracle import Oracle
from support.pause_points import between_cuts
from support.promises import assert_promises_kept
from support.tables import Tables
from support.workload import Query

PARCELS = 60_000
#: A parcel has up to six rows that lie far apart. Early parcels have fewer, and a few are very slow.
ROWS = f"""SELECT id, step, floor(8 * pow(unit(id, 0), 2))::INT AS service,
    floor(12 * unit(id, 8 + step))::INT AS depot, id // 600 + step * (1 + service) * pow(unit(id, 1), -1 / 3) AS hour,
    CASE WHEN unit(id, 2) < 0.1 THEN NULL WHEN unit(id, 2) < 0.2 THEN -1 ELSE id END AS uneven
    FROM range(6) s(step), range({PARCELS}) r(id) WHERE step < 3 + 4 * id / {PARCELS} * unit(id, 3) ORDER BY step, id"""
WINDOW = "OVER (PARTITION BY {id} ORDER BY step, id)"
CASES = {
    "a self-join": """SELECT a.service AS k, count(*) AS n, avg(b.hour - a.hour) AS hours
        FROM t a JOIN t b USING ({id}) WHERE a.step = 0 AND b.step = 2 GROUP BY 1""",
    "every pair": """SELECT a.depot AS k, count(*) AS n, sum(b.step) AS steps
        FROM t a JOIN t b ON a.{id} = b.{id} AND a.step < b.step GROUP BY 1""",
    "a funnel": """SELECT a.service AS k, count(*) AS n, count(b.step) / count(*) AS done_rate
        FROM t a LEFT JOIN t b ON a.{id} = b.{id} AND b.step = 4 WHERE a.step = 0 GROUP BY 1""",
    "not exists": """SELECT service AS k, count(*) AS n FROM t a
        WHERE step = 0 AND NOT EXISTS (SELECT 1 FROM t b WHERE a.{id} = b.{id} AND b.step = 4) GROUP BY 1""",
    "a window": f"""SELECT region AS k, count(*) AS n, avg(gap) AS hours
        FROM (SELECT depot, lead(hour) {WINDOW} - hour AS gap FROM t) JOIN depots USING (depot)
        WHERE gap IS NOT NULL GROUP BY 1""",
    "a cohort": """SELECT first AS k, count(*) AS n, avg(step) AS step
        FROM t JOIN (SELECT {id}, min(depot) AS first FROM t WHERE step = 0 GROUP BY 1) USING ({id}) GROUP BY 1""",
}


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        queries = {"t": ROWS, "depots": "SELECT i::INT AS depot, i % 5 AS region FROM range(12) r(i)"}
        return {name: data.write_parquet_folder(folder / name, data.select(it), 4000) for name, it in queries.items()}

    return made_once("within keys", write)


def add(cluster: Cluster, tables: Tables, column: str, seed: int = 1) -> None:
    cluster.add_table("depots", tables["depots"].path)
    cluster.add_table("t", tables["t"].path, sample="1/12", sample_seed=seed, sample_by=column)
    cluster.run("table", "wait", "t")


@pytest.mark.parametrize("names", [list(CASES)[:3], list(CASES)[3:]], ids=["joins", "others"])
def test_the_honesty_gate(cluster, tables, names):
    oracle, gates = Oracle(tables, threads=2), defaultdict(Gate)
    truths = {name: Truth(Query(name, "estimate", ("k",), CASES[name].format(id="id")), oracle) for name in names}
    for seed in range(GATE_RUNS):
        add(cluster, tables, "id", seed)
        for name, truth in truths.items():
            events = cluster.api.run(
                f"{truth.query.sql} {between_cuts(2)}", seed=seed, every="10ms", reducers=1 + seed % 3
            )
            first = first_with_intervals(events)
            assert first["basis"] == "rows", name
            assert not first.get("so_far"), name
            gates[name, "first"].add(truth, first)
            gates[name, "last"].add(truth, estimates(events)[-1])
    report = "\n".join(f"{name}, {answer}: {gate}" for (name, answer), gate in gates.items())
    print(report)
    assert all(gate.honest and gate.conclusive for gate in gates.values()), report


def test_receipts_and_exact_answers_hold(cluster, tables):
    add(cluster, tables, "id")
    oracle = Oracle(tables, threads=2)
    others = [
        "SELECT count(*) AS n, sum(b.hour) AS s FROM t a JOIN t b USING (id) WHERE a.step > b.step + 9",
        """SELECT count(a.id) AS a, count(b.id) AS b, max(b.hour) AS last
           FROM (SELECT * FROM t WHERE step = 3) a FULL JOIN (SELECT * FROM t WHERE depot = 3) b ON a.id = b.id""",
        f"""SELECT nth, count(*) AS n FROM (SELECT row_number() {WINDOW.format(id="id")} AS nth FROM t WHERE depot < 9)
            GROUP BY nth HAVING count(*) > 10 ORDER BY nth LIMIT 4""",
    ]
    # The checker takes a column called `n` to grow in proportion to the rows that are read, which pairs of them do not.
    for sql in [case.format(id="id") for case in CASES.values()] + others:
        sql = re.sub(r"\bn\b", "pairs", sql)
        assert "for each key" in cluster.run("explain", sql), sql
        events = cluster.api.run(f"{sql} {between_cuts(3)}", every="10ms", receipt=True)
        assert_promises_kept(events, sql, oracle)
        assert final(events)["rows"] == final(cluster.api.run(sql, blocking=True))["rows"]


def test_a_window_breaks_its_ties_alike_in_any_order_of_blocks(cluster, tables):
    add(cluster, tables, "id")
    tied = "SELECT depot, lag(hour) OVER (PARTITION BY id ORDER BY service) AS before FROM t"
    sql = f"SELECT depot, count(before) AS n, sum(before) AS hours FROM ({tied}) GROUP BY 1 ORDER BY 1"
    assert "for each key" in cluster.run("explain", sql)
    in_stages = final(cluster.api.run(sql, blocking=True, small_rows=1000))["rows"]
    for seed in range(3):
        assert final(cluster.api.run(sql, seed=seed, reducers=1 + seed, maps=5 + seed))["rows"] == in_stages


@pytest.mark.parametrize(
    ("column", "sql"),
    [
        pytest.param("uneven", CASES["a window"].format(id="uneven"), id="a heavy hitter and NULL"),
        pytest.param("id", CASES["a window"].format(id="uneven"), id="another column"),
        pytest.param("id", "SELECT count(*) AS n FROM t a JOIN t b ON a.id = b.id + 1", id="another key"),
        pytest.param(
            "id",
            "SELECT a.hour, count(*) AS n FROM t a JOIN t b USING (id) WHERE b.step = 0 GROUP BY 1",
            id="many groups",
        ),
    ],
)
def test_what_spans_keys_or_has_a_part_of_one_is_not_run_key_by_key(cluster, tables, column, sql):
    add(cluster, tables, column)
    assert "for each key" not in cluster.run("explain", sql)


def test_groups_that_grow_with_the_keys_are_not_merged_on_the_coordinator(cluster, tmp_path):
    """Each parcel gives its customer four pairs, so no group is small."""
    rows = "SELECT (i // 2)::INT AS id, id * 7 AS customer, id % 500 AS depot FROM range(4000000) r(i)"
    cluster.add_table("t", data.write_parquet_folder(tmp_path, data.select(rows), 100_000).path, "1/64", sample_by="id")
    cluster.run("table", "wait", "t")
    sql = "SELECT a.{}, count(*) AS n FROM t a JOIN t b USING (id) GROUP BY 1 ORDER BY n DESC, 1 LIMIT 3"
    assert "for each key" in cluster.run("explain", sql.format("depot"))
    assert "for each key" not in cluster.run("explain", sql.format("customer"))
