"""A table that is sampled by a column: its keys stay whole, its answers exact, and its intervals honest."""

from collections import defaultdict
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest

from support import data
from support.accuracy import GATE_RUNS, Gate, Truth, first_with_intervals
from support.cluster import Cluster
from support.events import Event, estimates, final
from support.oracle import Oracle
from support.pause_points import paced
from support.promises import assert_promises_kept
from support.tables import Table, Tables
from support.workload import Query

ROWS = 600_000
HOT = -7
DRAG = paced("step")


def scans(rows: int) -> pa.Table:
    """A shipment has six rows that lie far apart and share most values. But a fifth of all rows have one hot id, and a
    tenth have none. Customers follow Zipf's law, and the larger ones are more often late."""
    return data.select(f"""
        WITH steps AS (SELECT i, i % {rows // 6} AS id, (i // {rows // 6})::INT AS step FROM range({rows}) r(i)),
        keys AS (SELECT *, floor(pow(100000, unit(id, 1)))::INT AS customer FROM steps)
        SELECT CASE WHEN unit(i, 0) < 0.4 AND id % 2 = 0 THEN {HOT}
                    WHEN unit(id, 6) >= 0.1 THEN id END AS shipment,
               customer, step, 'c' || customer AS name,
               floor(10 * pow(unit(id, 2), 2))::INT AS service,
               floor(12 * unit(id, 8 + step // 2))::INT AS depot,
               (unit(id, 3) < CASE WHEN customer < 3000 THEN 0.3 ELSE 0.05 END)::INT AS late,
               1 + 20 * unit(id, 4) AS kg, pow(unit(id, 5), -1 / 1.5) AS charge
        FROM keys""")


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        return {"t": data.write_parquet_folder(folder, scans(ROWS), block_rows=5000)}

    return made_once("scans with keys", write)


def add(cluster: Cluster, table: Table, column: str, share: str = "1/8", seed: int = 1) -> None:
    cluster.add_tables({"t": table}, sample=share, sample_seed=seed, sample_by=column)
    cluster.run("table", "wait", "t")


def run_and_check(cluster: Cluster, oracle: Oracle, sql: str) -> list[Event]:
    events = cluster.api.run(sql, receipt=True, every="10ms")
    assert_promises_kept(events, sql, oracle)
    final(events)
    assert events[0]["plan"]["sample"]
    return events


def queries(key: str) -> dict[str, Query]:
    def query(keys: str, sql: str, kind: str = "estimate") -> Query:
        return Query("by key", kind, tuple(keys.split()), sql)

    rows = f"FROM t WHERE {DRAG}"
    inner = (
        f"SELECT {key}, min(service) AS service, count(*) AS scans, max(late) AS late, sum(kg) AS kg {rows} GROUP BY 1"
    )
    return {
        "ordinary": query(
            "service",
            f"""SELECT service, count(*) AS n, avg(late) AS late_rate, sum(kg) AS kg, stddev_samp(kg) AS spread,
                       sum(kg) / sum(late) AS ratio {rows} GROUP BY service""",
        ),
        "a heavy tail": query("depot", f"SELECT depot, count(*) AS n, sum(charge) AS revenue {rows} GROUP BY depot"),
        "distinct": query(
            "depot",
            f"""SELECT depot, count(*) AS n, count(DISTINCT {key}) AS ids, count(*) / count(DISTINCT {key}) AS per_id,
                       count(DISTINCT {key}) FILTER (WHERE late = 1) AS late_ids {rows} AND step > 0 GROUP BY depot""",
        ),
        "distinct alone": query("", f"SELECT count(DISTINCT {key}) AS ids {rows}"),
        "percentiles": query(
            "service", f"SELECT service, median(kg) AS kg, quantile_cont(customer, 0.8) AS customers {rows} GROUP BY 1"
        ),
        "a count of groups": query("", f"SELECT count(*) AS ids FROM (SELECT max(kg) AS kg {rows} GROUP BY {key})"),
        "a median of groups": query("service", f"SELECT service, median(kg) AS kg FROM ({inner}) GROUP BY 1"),
        "nested": query(
            "service",
            f"""SELECT service, count(*) AS ids, avg(late) AS late_rate, avg(kg) AS kg, sum(scans) AS scans
                FROM ({inner}) WHERE scans >= 5 GROUP BY service""",
        ),
        "top keys": query(
            key, f"SELECT {key}, count(*) AS scans {rows} GROUP BY 1 ORDER BY scans DESC, 1 LIMIT 2", "topk"
        ),
    }


@pytest.mark.parametrize("key", ["shipment", "customer"])
def test_the_honesty_gate(cluster, tables, key):
    oracle, gates = Oracle(tables, threads=2), defaultdict(Gate)
    truths = {name: Truth(query, oracle) for name, query in queries(key).items()}
    # A job may end before it gives an estimate, and that run then counts for nothing.
    for seed in range(3 * GATE_RUNS):
        if not (wanted := {name: truth for name, truth in truths.items() if not gates[name, "last"].conclusive}):
            break
        add(cluster, tables["t"], key, "1/16", seed)
        for name, truth in wanted.items():
            events = cluster.api.run(truth.query.sql, seed=seed, every="10ms")
            assert all(estimate["basis"] == "rows" for estimate in estimates(events))
            assert not any(estimate.get("so_far") for estimate in estimates(events) if any(estimate["intervals"]))
            gates[name, "first"].add(truth, first_with_intervals(events))
            # By now the state holds many keys of which only some rows have been read.
            gates[name, "last"].add(truth, next(reversed(estimates(events)), None))

    report = "\n".join(f"{name}, {answer}: {gate}" for (name, answer), gate in gates.items())
    print(report)
    assert all(gate.honest for gate in gates.values()), report
    assert all(gate.conclusive for gate in gates.values()), report


def test_keys_are_whole_and_hot_ones_do_not_swamp_the_sample(cluster, tables):
    add(cluster, tables["t"], "SHIPMENT", "1/2")
    assert " 1/2 by shipment, " in cluster.run("table", "list")
    files = cluster.api.run("SELECT count(*) AS n, sum(kg) AS kg FROM t", receipt=True)[0]["plan"]["sample"]
    sizes = "SELECT shipment, count(*) AS n FROM read_parquet(?) GROUP BY 1"
    with duckdb.connect(config={"threads": 2}) as db:
        whole = dict(db.execute(sizes, [list(map(str, tables["t"].files()))]).fetchall())
        drawn = dict(db.execute(sizes, [files]).fetchall())
    for key in (HOT, None):
        assert drawn.pop(key) / whole.pop(key) == pytest.approx(0.5, abs=0.02)
    assert drawn.items() <= whole.items()
    assert len(drawn) / len(whole) == pytest.approx(0.5, abs=0.02)


@pytest.mark.parametrize("key", ["shipment", "name"])
def test_receipts_and_exact_answers_hold(cluster, tables, key):
    add(cluster, tables["t"], key, "1/2")
    oracle = Oracle(tables, threads=2)
    others = [
        f"SELECT service, step, count(*) AS n, count(DISTINCT {key}) AS ids FROM t WHERE {DRAG} GROUP BY ROLLUP (1, 2)",
        f"""SELECT depot, count(*) AS ids, max(kg) AS most
            FROM (SELECT {key}, depot, sum(kg) AS kg FROM t WHERE {DRAG} AND step = 4 GROUP BY 1, 2)
            GROUP BY depot HAVING count(*) > 10 ORDER BY depot LIMIT 5""",
    ]
    for sql in [query.sql for query in queries(key).values()] + others:
        run_and_check(cluster, oracle, sql)


def test_a_distinct_count_that_is_too_large_for_a_list_keeps_its_interval(cluster, tables):
    add(cluster, tables["t"], "shipment")
    oracle = Oracle(tables, threads=2)
    calls = """count(*) AS n, count(DISTINCT shipment) AS ids, count(shipment) AS known, min(kg) AS least,
        count(DISTINCT shipment) FILTER (WHERE step = late) AS some, avg(late) FILTER (WHERE step > 1) AS late_rate,
        sum(step) AS steps, sum(kg::DECIMAL(9, 2)) AS kg, avg(step) FILTER (WHERE kg < 0) AS none"""
    sql = f"SELECT {calls} FROM t"
    assert not oracle.run(sql).difference(final(cluster.api.run(sql, small_rows=100))["rows"])
    sql = f"SELECT service, {calls} FROM t WHERE {DRAG} GROUP BY service"
    events = cluster.api.run(sql, receipt=True, every="10ms", small_rows=100)
    assert_promises_kept(events, sql, oracle)
    assert {"n", "ids", "some", "kg"} <= first_with_intervals(events)["intervals"][0].keys()


def test_a_distinct_count_that_is_too_large_for_a_list_is_scaled_by_all_the_levels(cluster, tmp_path):
    """Percentiles that are too large use only five levels. This is the smallest sample that has six."""
    rows = data.select("SELECT i // 30 AS shipment, (i % 30)::INT AS step FROM range(9000000) r(i)")
    add(cluster, data.write_parquet_folder(tmp_path, rows, 100_000), "shipment", "1/2")
    sql = f"SELECT count(*) AS n, count(DISTINCT shipment) AS ids FROM t WHERE {DRAG}"
    # An error that is never met keeps the job answering level by level. Even so it may end before it answers the last.
    runs = (cluster.api.run(sql, every="10ms", small_rows=1000, until_error="0.01%") for _ in range(30))
    last = next(it for events in runs for it in estimates(events)[-1:] if it["coverage"] > 0.49)
    assert last["rows"] == [pytest.approx({"n": 9_000_000, "ids": 300_000}, rel=0.02)]


def test_a_whole_key_is_not_scaled_and_a_partly_read_one_makes_no_group(cluster, tables):
    add(cluster, tables["t"], "shipment")
    sql = f"SELECT shipment, count(*) AS n FROM t WHERE {DRAG} AND shipment % 50 = 1 GROUP BY 1"
    early = [it for it in estimates(cluster.api.run(sql, every="10ms")) if it["coverage"] < 0.25]
    assert early
    assert all(row["n"] <= 6 for estimate in early for row in estimate["rows"])

    # Odd ids are never replaced by the hot one, so each has all its six rows.
    inner = f"SELECT count(*) AS scans FROM t WHERE {DRAG} AND shipment % 2 = 1 GROUP BY shipment"
    events = cluster.api.run(f"SELECT scans, count(*) AS ids FROM ({inner}) GROUP BY scans", every="10ms")
    assert {row["scans"] for estimate in estimates(events) for row in estimate["rows"]} == {6}


@pytest.mark.parametrize("format", ["csv", "jsonl"])
def test_text_keeps_the_same_keys_as_parquet(cluster, tmp_path, format):
    rows = scans(60_000).select(["shipment", "step"])
    (tmp_path / "text").mkdir()
    (tmp_path / "text" / f"t.{format}").write_bytes((data.as_csv if format == "csv" else data.as_json_lines)(rows))
    narrow = rows.cast(pa.schema({"shipment": pa.int32(), "step": pa.int32()}))
    sql, drawn = "SELECT count(*) AS n, count(DISTINCT shipment) AS ids FROM t", []
    for table in (Table(tmp_path / "text"), data.write_parquet(tmp_path / "t.parquet", narrow, 7000)):
        add(cluster, table, "shipment")
        files = run_and_check(cluster, Oracle({"t": table}, threads=2), sql)[0]["plan"]["sample"]
        drawn.append(set(duckdb.execute("SELECT shipment FROM read_parquet(?)", [files]).fetchall()))
    assert drawn[0] == drawn[1]


def test_new_files_extend_the_sample_and_lost_ones_are_made_again(cluster, tmp_path):
    rows, table = scans(120_000), Table(tmp_path)
    sql = queries("shipment")["nested"].sql
    built = []
    for part in range(2):
        data.write_parquet(tmp_path / f"{part}.parquet", rows.slice(part * 100_000, 100_000), 5000)
        add(cluster, table, "shipment")
        built.append(run_and_check(cluster, Oracle({"t": table}, threads=2), sql)[0]["plan"]["sample"])
    assert set(built[0]) < set(built[1])

    expected = Oracle({"t": table}, threads=2).run(sql)
    for file in built[1]:
        Path(file).unlink()
    events = cluster.api.run(sql, receipt=True)
    assert events[0]["plan"]["sample"] == built[1]
    assert not expected.difference(final(events)["rows"])


def test_a_partition_column_can_be_the_key(cluster, tmp_path):
    for store in range(150):
        rows = data.select(f"SELECT {store} + i AS sales FROM range(40) r(i)")
        data.write_parquet(tmp_path / f"store={store}" / "0.parquet", rows, 100)
    add(cluster, Table(tmp_path), "store", "1/2")
    sql = "SELECT count(*) AS stores, avg(total) AS mean FROM (SELECT sum(sales) AS total FROM t GROUP BY store)"
    files = run_and_check(cluster, Oracle({"t": Table(tmp_path)}, threads=2), sql)[0]["plan"]["sample"]
    sizes = duckdb.execute("SELECT DISTINCT count(*) FROM read_parquet(?) GROUP BY store", [files]).fetchall()
    assert sizes == [(40,)]


def test_a_column_that_cannot_be_a_key_is_refused(cluster, tables):
    assert "kg, which is a DOUBLE" in cluster.fail("table", "add", "t", tables["t"].folder, sample_by="kg")
