"""The honesty gate for correlations and rare counts, and for the narrowing of percentiles and of counts of keys."""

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
from support.seeded_jobs import add, widths
from support.tables import Tables
from support.workload import Query

ROWS = 400_000
COLUMNS = f"""i // 4 AS id, i % 4 AS step, floor(pow(60000, sqrt(unit(i, 4))))::INT AS customer,
    floor(6 * i / {ROWS})::INT AS sorted, floor(pow(12, unit(i, 0)))::INT AS mixed,
    pow(unit(i, 1), -1 / 3) AS kg, kg * (1 + 3 * unit(i, 2)) + i / {ROWS} AS charge,
    if(i // 2000 = 77, 3, 1) * unit(i, 3) AS noise"""
#: A column's name starts with its kind. Each kind is judged alone.
MANY_KINDS = """corr(kg, charge) AS corr_strong, corr(noise, -charge) AS corr_weak, corr(id, -charge) AS corr_drift,
    covar_samp(kg, charge) AS covar, regr_slope(charge, kg) AS regr_slope, regr_intercept(charge, noise) AS regr_start,
    median(charge) AS rank_50, quantile_cont(noise, 0.95) AS rank_95, quantile_disc(id, 0.1) AS rank_10,
    count(*) FILTER (WHERE noise < 0.001) AS rare"""
MIXED = f"SELECT mixed AS k, {MANY_KINDS} FROM t GROUP BY k"
FROM_ROWS = [MIXED, MIXED.replace("mixed", "sorted"), "SELECT 0 AS k, count(*) AS rare FROM t WHERE noise < 0.00004"]
FROM_KEYS = [
    """SELECT sorted AS k, count(DISTINCT customer) AS keys_all, count(*) AS n,
       count(DISTINCT customer) FILTER (WHERE step = 0) AS keys_some FROM t GROUP BY k""",
    """SELECT 0 AS k, count(*) AS rare
       FROM (SELECT customer, id FROM t WHERE customer > 999 GROUP BY ALL HAVING count(*) > 2)""",
]
#: The most that the last intervals of these kinds may be of those at the end of the sample.
NARROWED_KINDS, WIDTH_RATIO_MAX = ("rank", "keys"), 0.8


@pytest.fixture(scope="module")
def tables(made_once) -> Tables:
    def write(folder: Path) -> Tables:
        rows = data.select(f"SELECT {COLUMNS} FROM range({ROWS}) r(i)")
        return {"t": data.write_parquet_folder(folder / "t", rows, 2000)}

    return made_once("more intervals", write)


def only(kind: str, estimate: Event) -> Event:
    cells = [{name: ends for name, ends in it.items() if name.startswith(kind)} for it in estimate["intervals"]]
    return estimate | {"intervals": cells}


@pytest.mark.parametrize(
    ("queries", "sample"),
    [
        pytest.param(FROM_ROWS, {"sample": "1/16"}, id="rows"),
        pytest.param(FROM_KEYS, {"sample": "1/16", "sample_by": "customer"}, id="keys"),
        pytest.param([MIXED], None, id="blocks"),
    ],
)
def test_the_honesty_gate(cluster_on, tables, queries, sample):
    cluster: Cluster = cluster_on("embedded")
    oracle, gates, ratios = Oracle(tables, threads=2), defaultdict(Gate), defaultdict(list)
    truths = [(Truth(Query("", "estimate", ("k",), sql), oracle), oracle.run(sql)) for sql in queries]
    for seed in range(GATE_RUNS):
        add(cluster, "t", tables["t"].path, **(sample | {"sample_seed": seed} if sample else {"sample": "off"}))
        for number, (truth, exact) in enumerate(truths):
            events = cluster.api.run(f"{truth.query.sql} {between_cuts(6)}", seed=seed, every="10ms")
            assert not exact.difference(final(events)["rows"])
            stated = [it for it in estimates(events) if it["coverage"] > 0.05 and any(it["intervals"])]
            assert not (sample and stated[0].get("no_interval")), truth.query.sql
            for kind in {name.split("_")[0] for name in truth.values} - (set() if sample else {"rank", "rare"}):
                first, last = only(kind, stated[0]), only(kind, stated[-1])
                gates[number, kind, "first"].add(truth, first)
                gates[number, kind, "last"].add(truth, last)
                if kind in NARROWED_KINDS:
                    ratios[number, kind] += [widths(last)[cell] / width for cell, width in widths(first).items()]
    report = "\n".join(f"{name}: {gate}" for name, gate in sorted(gates.items()))
    narrowed_to = {name: median(found) for name, found in ratios.items()}
    print(report, narrowed_to, sep="\n")
    assert all(gate.honest and gate.conclusive for gate in gates.values()), report
    assert all(ratio < WIDTH_RATIO_MAX for ratio in narrowed_to.values()), narrowed_to
