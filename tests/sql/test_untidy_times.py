"""From blocks, estimates by time stay honest if some rows are misdated, late, or have no time."""

import numpy as np
import pyarrow as pa
import pytest

from support.cluster import running_cluster
from support.events import estimates
from support.landing import exact, write
from support.pause_points import between_cuts

ROWS, BLOCK = 1_200_000, 1000
LOGS = ["misdated", "backfill", "outages"]
FORMS = {
    "day": "SELECT t::DATE AS k, count(*) AS n FROM {} GROUP BY 1",
    "hour": "SELECT date_trunc('hour', t) AS k, count(*) AS n FROM {} GROUP BY 1",
    "weekday": "SELECT dayofweek(t) AS k, count(*) AS n FROM {} GROUP BY 1",
    "some days": "SELECT t::DATE AS k, count(*) AS n FROM {} WHERE t BETWEEN '2026-12-03' AND '2026-12-20' GROUP BY 1",
    "filter": "SELECT 0 AS k, count(*) AS n FROM {} WHERE t BETWEEN '2026-12-03' AND '2026-12-20'",
}


def log(kind: str) -> pa.Table:
    seconds, random = np.arange(ROWS) * 30 * 86_400 // ROWS + 1_796_083_200, np.random.default_rng(3)
    has_none = random.random(ROWS) < (0.1 if kind == "scattered_nulls" else 0)
    if kind == "misdated":
        seconds[random.integers(0, ROWS, 60)] = 0
    if kind == "weekends":
        seconds += (np.arange(ROWS) + 500) // 200_000 * 2 * 86_400
    for first in BLOCK * random.integers(600, 1200, 12):
        if kind == "backfill":
            seconds[first : first + BLOCK] = random.integers(seconds[0], seconds[first - 1] + 1, BLOCK)
        has_none[first + 5 : first + BLOCK - 5] |= kind == "outages"
    return pa.table({"t": pa.array(seconds * 10**6, pa.timestamp("us"), has_none)})


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory):
    folder = tmp_path_factory.mktemp("logs")
    with running_cluster(firstlight, tmp_path_factory.mktemp("nodes"), nodes=1, threads=2) as cluster:
        for kind in [*LOGS, "tidy", "weekends", "scattered_nulls"]:
            write(folder / kind, "0.parquet", log(kind), row_group_size=BLOCK)
            cluster.add_table(kind, folder / kind)
        yield cluster


@pytest.mark.parametrize("form", FORMS.values(), ids=FORMS)
@pytest.mark.parametrize("table", LOGS)
def test_intervals_hold_the_truth_and_one_of_no_width_always_does(cluster, table, form):
    cells = []
    for seed in range(6):
        events = cluster.api.run(f"{form.format(table)} {between_cuts(10)}", every="10ms", seed=seed)
        truth = {row["k"]: row["n"] for row in events[-1]["rows"]}
        for estimate in estimates(events):
            rows = zip(estimate["rows"], estimate["intervals"], strict=True)
            cells += [(*bounds["n"], truth[row["k"]]) for row, bounds in rows if "n" in bounds]
    misses = [(low, high, n) for low, high, n in cells if not low <= n <= high]
    assert not [miss for miss in misses if miss[0] == miss[1]]
    assert len(misses) < 0.1 * len(cells), misses[:10]


@pytest.mark.parametrize("table", ["tidy", "weekends", "scattered_nulls", "outages"])
def test_days_whose_sizes_the_index_shows_stop_early_with_every_group(cluster, table):
    sql = FORMS["day"].format(table)
    truth = {row["k"]: row["n"] for row in exact(cluster, sql) if row["n"] > ROWS / 1000}
    for seed in range(3):
        last = cluster.api.run(f"{sql} {between_cuts(10)}", every="10ms", seed=seed, until_error="5%")[-1]
        assert last["type"] == "stopped"
        assert {row["k"]: row["n"] for row in last["rows"] if row["k"] in truth} == pytest.approx(truth, rel=0.05)
