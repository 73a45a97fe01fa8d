"""An estimate allows for a misdated block, a missing group or a grown id, however few the keys or odd the formula."""

import numpy as np
import pyarrow as pa
import pytest

from support.bugs import control, known_bug, repeated
from support.cluster import running_cluster
from support.events import estimates
from support.landing import exact, write
from support.pause_points import between_cuts

GROUPS = "(SELECT service, count(*) AS n, avg(depot + 1) AS mean FROM {} GROUP BY 1)"
PRICE = "CASE WHEN service = 3 THEN 2000000 ELSE 20000 END"


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory):
    with running_cluster(firstlight, tmp_path_factory.mktemp("nodes"), nodes=1, threads=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def samples(cluster, tmp_path_factory) -> list[str]:
    """The names of one table with six samples. Two of its rows are of the service 3, and its refunds are noise."""
    folder, rows, draw = tmp_path_factory.mktemp("parcels"), 2_000_000, np.random.default_rng(1).integers
    service = 2 * draw(0, 3, rows)
    service[[1234, 1_500_000]] = 3
    columns = {"service": service, "depot": draw(0, 10, rows), "refund": draw(-1000, 1001, rows)}
    write(folder, "0.parquet", pa.table(columns), row_group_size=20_000)
    for seed in range(1, 7):
        cluster.add_table(f"t{seed}", folder, "1/16", sample_seed=seed)
        cluster.run("table", "wait", f"t{seed}")
    return [f"t{seed}" for seed in range(1, 7)]


def run(cluster, sql: str, seed: int = 1, **options) -> list[dict]:
    return cluster.api.run(f"{sql} {between_cuts(8)}", every="10ms", seed=seed, **options)


def is_far_off(truth: float, low: float, high: float) -> bool:
    return not low - (high - low) / 2 <= truth <= high + (high - low) / 2


@pytest.mark.parametrize("key", ["date_trunc('month', t)", "t > '2026-12-10'"], ids=["month", "before_or_after"])
@pytest.mark.parametrize("wrong_time", [0, 4_102_444_800], ids=["1970", "2100"])
def test_a_coarse_key_of_time_allows_for_misdated_rows(cluster, tmp_path, key, wrong_time):
    """A log of 30 days with no sample, in which one block in twenty has a row with the wrong time."""
    rows = 1_200_000
    seconds = np.arange(rows) * 30 * 86_400 // rows + 1_796_083_200
    seconds[np.random.default_rng(3).integers(0, rows, 60)] = wrong_time
    write(tmp_path, "0.parquet", pa.table({"t": pa.array(seconds * 10**6, pa.timestamp("us"))}), row_group_size=1000)
    cluster.add_table("log", tmp_path, reset=True)
    cells = []
    for seed in range(8):
        sql = f"SELECT {key} AS k, count(*) AS n FROM log GROUP BY 1 {between_cuts(40)}"
        events = cluster.api.run(sql, every="10ms", seed=seed)
        truth = {row["k"]: row["n"] for row in events[-1]["rows"]}
        for estimate in estimates(events)[:6]:
            shown = zip(estimate["rows"], estimate["intervals"], strict=True)
            cells += [(truth[row["k"]], *bounds["n"]) for row, bounds in shown if "n" in bounds]
    assert cells
    assert not [cell for cell in cells if is_far_off(*cell)]


@pytest.mark.parametrize("stray", [0, -5 * 86_400, 4_102_444_800], ids=["same", "days_before", "far_ahead"])
def test_keys_of_two_times_allow_for_rows_that_are_misdated_in_the_coarser(cluster, tmp_path, stray):
    """A log of 10 days with no sample, in which one block in twenty has a row whose second time is off by `stray`."""
    rows = 1_200_000
    scanned = np.arange(rows) * 10 * 86_400 // rows + 1_796_083_200
    billed = scanned.copy()
    billed[np.random.default_rng(3).integers(0, rows, 60)] += stray
    times = {name: pa.array(it * 10**6, pa.timestamp("us")) for name, it in [("t", scanned), ("billed", billed)]}
    write(tmp_path, "0.parquet", pa.table(times), row_group_size=1000)
    cluster.add_table("log", tmp_path, reset=True)
    keys, cells = "time_bucket(INTERVAL 6 HOUR, t) AS k, date_trunc('day', billed) AS day", []
    for seed in range(8):
        sql = f"SELECT {keys}, count(*) AS n FROM log GROUP BY 1, 2 {between_cuts(20)}"
        events = cluster.api.run(sql, every="10ms", seed=seed)
        truth = {(row["k"], row["day"]): row["n"] for row in events[-1]["rows"]}
        for estimate in estimates(events):
            shown = zip(estimate["rows"], estimate["intervals"], strict=True)
            cells += [(truth[row["k"], row["day"]], *bounds["n"]) for row, bounds in shown if "n" in bounds]
    far_off = [cell for cell in cells if is_far_off(*cell)]
    assert cells
    assert len(far_off) <= len(cells) / 200, f"{len(far_off)} of {len(cells)}, such as {far_off[:5]}"


def check_the_last_row(cluster, samples: list[str], value: str) -> None:
    sql = f"SELECT service, {value} AS x FROM {GROUPS} ORDER BY 1"
    truth = float(exact(cluster, sql.format(samples[0]))[-1]["x"])
    for table in samples:
        last = run(cluster, sql.format(table), until_error="5%")[-1]
        assert float(last["rows"][-1]["x"]) == pytest.approx(truth, rel=0.1), "stopped far from the truth"


@pytest.mark.parametrize(
    "value",
    [f"avg(mean * {PRICE}) OVER ()", f"n + sum(CASE WHEN n > 1 THEN {PRICE} END) OVER ()"],
    ids=["weighted_mean", "step"],
)
def test_a_weight_that_does_not_grow_with_the_rows_has_room_too(cluster, samples, value):
    check_the_last_row(cluster, samples, value)


@pytest.mark.parametrize(
    "value",
    [
        control("sum(n) OVER ()"),
        "avg(n) OVER ()",
        "avg(n * (service + 1)) OVER ()",
        "sum(mean) OVER ()",
        "lag(n) OVER (ORDER BY service)",
    ],
)
def test_a_window_function_allows_for_a_group_that_its_frame_lacks(cluster, samples, value):
    check_the_last_row(cluster, samples, value)


@pytest.mark.parametrize("value", [control("sum(n) OVER ()"), "avg(n) OVER ()"])
@known_bug("estimates-frame-lacks-a-group", match="an interval is far from the truth")
def test_a_window_functions_interval_allows_for_a_group_that_its_frame_lacks(cluster, samples, value):
    for table in samples:
        events = run(cluster, f"SELECT service, {value} AS x FROM {GROUPS.format(table)} ORDER BY 1")
        truth, first = float(events[-1]["rows"][-1]["x"]), estimates(events)[0]
        bounds = first["intervals"][-1].get("x")
        assert not (bounds and is_far_off(truth, *bounds)), "an interval is far from the truth"


@pytest.mark.parametrize("limit", [control("LIMIT 10"), pytest.param("", id="no_limit")])
def test_a_stop_is_in_the_order_of_an_aggregate_that_is_not_selected(cluster, samples, limit):
    sql = f"SELECT depot, count(*) AS n FROM {samples[0]} GROUP BY 1 ORDER BY sum(refund) {limit}"
    shown = [row["depot"] for row in run(cluster, sql, until_error="5%")[-1]["rows"]]
    assert shown == [row["depot"] for row in exact(cluster, sql)], "stopped in the wrong order"


@pytest.mark.parametrize("size", [control(41), 39])
@repeated(8)
def test_an_estimate_by_ids_allows_for_a_new_id_of_several_times_the_usual_size(cluster, tmp_path, size):
    write(tmp_path, "old.parquet", pa.table({"id": np.arange(2_000_000) // 5 + 1}), row_group_size=20_000)
    table = f"scans_{size}_{tmp_path.name[-1]}"
    cluster.add_table(table, tmp_path, "1/16", sample_by="id", sample_seed=1)
    cluster.run("table", "wait", table)
    write(tmp_path, "new.parquet", pa.table({"id": -1 - np.arange(3 * size) // size}))
    sql = f"SELECT avg(pow(n, 5)) AS x FROM (SELECT count(*) AS n FROM {table} GROUP BY id)"
    shown = run(cluster, sql, until_error="5%")[-1]["rows"][0]["x"]
    assert shown == pytest.approx(exact(cluster, sql)[0]["x"], rel=0.1), "stopped far from the truth"
