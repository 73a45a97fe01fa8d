"""Intervals and early stops are honest over rare, heavy, late and missing values."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from support.binary import Firstlight
from support.bugs import repeated
from support.cluster import running_cluster
from support.landing import ending, exact, write


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with running_cluster(Firstlight(), tmp_path_factory.mktemp("nodes"), nodes=2, threads=2, memory="2GiB") as running:
        yield running


@pytest.fixture(scope="module")
def scans(cluster, tmp_path_factory) -> Path:
    """The table `scans`, of 12 million rows. Four of them are of the service 9."""
    folder, rows = tmp_path_factory.mktemp("scans"), 1_000_000
    for number in range(12):
        draw = np.random.default_rng(number).integers
        columns = {name: draw(0, values, rows, dtype="int8") for name, values in [("service", 3), ("kind", 4)]}
        columns |= {"depot": draw(0, 60, rows, dtype="int8"), "weight": draw(1, 60, rows, dtype="int8")}
        if number % 3 == 0:
            columns["service"][1234] = 9
        write(folder, f"part-{number}.parquet", pa.table(columns), row_group_size=50_000)
    cluster.add_table("scans", folder, sample=None, sample_seed=1)
    cluster.run("table", "wait", "scans")
    return folder


PRICE = "CASE WHEN service = 9 THEN 3000000 ELSE 1 END"

GROUPS = "SELECT least(depot, 50) AS hub, service, kind, count(*) AS n, sum(weight) AS kg FROM scans GROUP BY"


def endings_by_seed(cluster, folder: Path, sql: str, **options) -> list[dict]:
    """How a query of the table `t` ends with each of eight samples."""
    endings = []
    for seed in range(1, 9):
        cluster.add_table("t", folder, sample=None, sample_seed=seed, reset=True)
        cluster.run("table", "wait", "t")
        endings.append(ending(cluster, sql, **options))
    return endings


@pytest.fixture(scope="module")
def parcels(tmp_path_factory) -> Path:
    """Ten depots with a tenth of the rows each. Depot 0 loses many parcels, and depots 1 to 3 a few.
    Depot 1 has the greatest mean claim, 49.5. Depot 9 has only 30 claims, with a mean of 34."""
    folder, rows, random = tmp_path_factory.mktemp("parcels"), 12_000_000, np.random.default_rng(3)
    depot = random.integers(0, 10, rows, dtype="int8")
    lost = (depot == 0) & (random.random(rows) < 0.3)
    for number in (1, 2, 3):
        lost[np.flatnonzero(depot == number)[::300_000]] = True
    claim, lacks_claim = (random.integers(0, 60, rows) + 20 * (depot == 1)).astype("int8"), depot == 9
    few = np.flatnonzero(lacks_claim)[::40_000]
    lacks_claim[few], claim[few] = False, np.where(np.arange(len(few)) % 3, 1, 100)
    columns = {"depot": depot, "lost": lost, "value": random.integers(5000, 10_000, rows, dtype="int16")}
    write(
        folder, "all.parquet", pa.table(columns | {"claim": pa.array(claim, mask=lacks_claim)}), row_group_size=50_000
    )
    return folder


@pytest.mark.parametrize(
    "loss", ["sum(value) FILTER (WHERE lost)", "sum(CASE WHEN lost THEN value ELSE 0 END)"], ids=["control", "zeros"]
)
def test_until_error_does_not_stop_while_having_may_hide_a_large_group(cluster, parcels, loss):
    sql = f"SELECT depot, {loss} AS loss FROM t GROUP BY depot HAVING {loss} > 10000 ORDER BY depot"
    depots = [[row["depot"] for row in it["rows"]] for it in endings_by_seed(cluster, parcels, sql, until_error="5%")]
    assert depots == [[0, 1, 2, 3]] * 8


@pytest.mark.parametrize("also", [", avg(claim) AS mean", ""], ids=["control", "key_not_selected"])
def test_until_error_does_not_stop_on_a_top_row_that_is_there_by_chance(cluster, parcels, also):
    sql = f"SELECT depot, count(*) AS n {also} FROM t GROUP BY depot ORDER BY avg(claim) DESC LIMIT 1"
    assert [it["rows"][0]["depot"] for it in endings_by_seed(cluster, parcels, sql, until_error="2%")] == [1] * 8


@pytest.mark.parametrize("case", ["control", "second_branch"])
def test_a_union_does_not_stop_on_renamed_files_counted_twice(cluster, scans, tmp_path, case):
    for file in scans.iterdir():
        (tmp_path / file.name).write_bytes(file.read_bytes())
    cluster.add_table("other", tmp_path, sample=None, sample_seed=2, reset=True)
    cluster.run("table", "wait", "other")
    for number in range(4):
        (tmp_path / f"part-{number}.parquet").rename(tmp_path / f"renamed-{number}.parquet")
    first, second = ("other", "scans") if case == "control" else ("scans", "other")
    sql = f"SELECT count(*) AS n FROM (SELECT weight FROM {first} UNION ALL SELECT weight FROM {second})"
    last = ending(cluster, sql, until_error="1%")
    assert last["type"] == "error" or last["rows"][0]["n"] == pytest.approx(24e6, rel=0.02), last


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT sum({PRICE}) AS total FROM scans",
        f"SELECT sum(n * {PRICE}) AS total FROM (SELECT service, count(*) AS n FROM scans GROUP BY service)",
        f"SELECT service, sum(count(*) * {PRICE}) OVER () AS total FROM scans GROUP BY service ORDER BY service",
    ],
    ids=["control", "sum_of_sums", "window"],
)
def test_a_weighted_total_of_groups_leaves_room_for_a_group_that_was_not_sampled(cluster, scans, sql):
    truth, misses = float(exact(cluster, sql)[0]["total"]), []
    for seed in range(1, 7):
        cluster.add_table("reseeded", scans, sample=None, sample_seed=seed, reset=True)
        cluster.run("table", "wait", "reseeded")
        last = ending(cluster, sql.replace("scans", "reseeded"), until_error="2%")
        if abs(float(last["rows"][0]["total"]) / truth - 1) > 0.1:
            misses.append((truth, last["type"], last["rows"][0], last["intervals"][0], last.get("usable")))
    assert not misses


@pytest.mark.parametrize("case", ["control", "not_yet_sampled"])
@repeated(3)
def test_a_large_id_in_a_new_file_is_not_left_out_of_an_estimate_by_ids(cluster, tmp_path, case):
    """Shipments have five scans each. A new file has 900,000 scans whose shipment is 0, for unknown."""
    for number in range(9):
        ids = np.arange(number * 1_000_000, (number + 1) * 1_000_000) // 5 + 1
        write(tmp_path, f"part-{number}.parquet", pa.table({"shipment_id": ids}), row_group_size=50_000)
    cluster.add_table("shipments", tmp_path, sample=None, sample_seed=1, reset=True)
    cluster.run("table", "wait", "shipments")
    write(tmp_path, "new.parquet", pa.table({"shipment_id": np.zeros(900_000, "int64")}), row_group_size=50_000)
    if case == "control":
        cluster.run("table", "wait", "shipments")
    sql = "SELECT sum(n) AS scans, avg(n) AS mean FROM (SELECT count(*) AS n FROM shipments GROUP BY shipment_id)"
    last = ending(cluster, sql, until_error="2%")
    cluster.run("table", "drop", "shipments")
    assert float(last["rows"][0]["scans"]) == pytest.approx(9_900_000, rel=0.04), (last["rows"], last["intervals"])


@pytest.mark.parametrize("case", ["control", "null_dates"])
@repeated(4)
def test_days_from_blocks_leave_room_for_rows_with_no_date(cluster, tmp_path, case):
    """A log of 30 days with no sample. In three short outages, 0.5% of all the rows got no date."""
    days, has_none = (np.arange(12_000_000) // 400_000 + 20454).astype("int32"), np.zeros(12_000_000, bool)
    for block in (47, 291, 493):
        has_none[block * 20_000 + 10 : (block + 1) * 20_000 - 10] = case == "null_dates"
    write(tmp_path, "log.parquet", pa.table({"day": pa.array(days, pa.date32(), has_none)}), row_group_size=20_000)
    cluster.add_table("t", tmp_path, reset=True)
    sql = "SELECT day, count(*) AS n FROM t GROUP BY day"
    truth, wrong = {row["day"]: row["n"] for row in exact(cluster, sql)}, []
    for seed in range(40):
        last = ending(cluster, sql, until_error="1%", seed=seed)
        counts = {row["day"]: row["n"] for row in last["rows"]}
        wrong += [(day, n, counts.get(day)) for day, n in truth.items() if abs(counts.get(day, 0) / n - 1) > 0.03]
    assert not wrong


@pytest.mark.parametrize("case", ["control", "misdated", "backfill"])
def test_an_hour_is_not_called_exact_while_an_unread_block_may_hold_it(cluster, tmp_path, case):
    """A log of 30 days with no sample. It has 100 scans dated 1970, or 12 blocks of late scans of all earlier days."""
    rows, random = 6_000_000, np.random.default_rng(3)
    seconds = np.arange(rows) * 30 * 86_400 // rows + 1_796_083_200
    if case == "misdated":
        seconds[random.integers(0, rows, 100)] = 0
    for first in 5000 * random.integers(600, 1200, 12 if case == "backfill" else 0):
        seconds[first : first + 5000] = random.integers(seconds[0], seconds[first], 5000)
    write(tmp_path, "log.parquet", pa.table({"t": pa.array(seconds * 10**6, pa.timestamp("us"))}), row_group_size=5000)
    cluster.add_table("t", tmp_path, reset=True)
    sql, wrong, certain = "SELECT date_trunc('hour', t) AS hour, count(*) AS n FROM t GROUP BY 1", [], 0
    for seed in range(10):
        *events, last = cluster.api.run(sql, every="100ms", seed=seed)
        truth = {row["hour"]: row["n"] for row in last["rows"]}
        for estimate in (event for event in events if event["type"] == "estimate"):
            for row, bounds in zip(estimate["rows"], estimate.get("intervals") or [], strict=False):
                if bounds.get("n") and bounds["n"][0] == bounds["n"][1]:
                    certain += 1
                    wrong += [(row, truth[row["hour"]])] * (row["n"] != truth[row["hour"]])
    assert not wrong, f"{len(wrong)} of {certain} intervals of no width are wrong, such as {wrong[0]}"


@pytest.mark.parametrize(
    "sql",
    [
        f"{GROUPS} hub, service, kind",
        f"{GROUPS} CUBE (hub, service, kind)",
        f"{GROUPS} ROLLUP (hub, service, kind)",
        f"SELECT * FROM ({GROUPS} hub, service, kind) CROSS JOIN (VALUES (1), (2), (3), (4), (5)) AS plans(plan)",
    ],
    ids=["control", "cube", "rollup", "join_that_repeats_groups"],
)
def test_until_error_waits_for_every_group_with_a_thousandth_of_the_rows(cluster, scans, sql):
    last = ending(cluster, sql, until_error="3%")
    assert last["type"] in ("stopped", "final"), last
    cells = zip(last["rows"], last.get("intervals") or [], strict=False)
    widths = [(bounds["kg"][1] - bounds["kg"][0]) / 2 / float(row["kg"]) for row, bounds in cells if row["n"] > 14_000]
    too_wide = [width for width in widths if width > 0.03]
    assert not too_wide, f"{len(too_wide)} of {len(widths)} are too wide, by up to {max(too_wide):.1%}"
