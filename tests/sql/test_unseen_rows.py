"""Estimates from a kept sample leave room for the rare rows and keys that it lacks, or give no interval.

The cases named `control` take the same steps without the rare rows.
"""

import math
import shutil

import numpy as np
import pyarrow as pa
import pytest

from support import data
from support.cluster import Cluster
from support.events import estimates
from support.seeded_jobs import DRAG, ROWS, SEEDS, JobsGate, add, early, exact, misses, write


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


# The table's own blocks, after the sample


@pytest.mark.parametrize("until_error", [None, "5%"], ids=["refreshes", "until_error"])
@pytest.mark.parametrize("has_incident", [True, False], ids=["incident", "control"])
def test_blocks_do_not_replace_an_interval_that_the_rows_contradict(cluster, tmp_path, has_incident, until_error):
    """One depot of 200 uploads a block of late scans. The sample sees that plainly, so no later answer may give that
    depot a narrow interval around its usual rate."""
    random, block = np.random.default_rng(1), np.arange(2 * ROWS) // 4096
    is_incident = (block == 250) & (random.random(2 * ROWS) < 0.9) & has_incident
    depot = np.where(is_incident, 7, random.integers(0, 200, 2 * ROWS))
    late = (random.random(2 * ROWS) < np.where(is_incident, 0.95, 0.05)).astype("int32")
    folder = write(tmp_path / "t" / "0.parquet", 4096, k=depot, late=late)
    sql = f"SELECT k, avg(late) AS late_rate FROM t WHERE {DRAG} GROUP BY k"
    truth, far_off = exact(sql, t=folder), {}
    for seed in SEEDS:
        add(cluster, "t", folder, sample_seed=seed)
        answers = early(cluster.api.run(sql, seed=seed, every="10ms", until_error=until_error))
        for answer in (it for it in answers if it["type"] == "stopped" or not until_error):
            far_off.update((seed, words) for miss, words in misses(answer, truth) if miss > 10)
    assert not far_off, f"in {len(far_off)} of {len(SEEDS)} runs, such as {[*far_off.values()][:3]}"


# Estimates from a sample of rows


def bad_clocks(random, is_rare):
    promised = 1_796_083_200 + np.arange(ROWS)
    scanned = np.where(is_rare, 0, promised + random.integers(0, 7200, ROWS))
    times = {"scan_time": scanned.astype("datetime64[s]"), "promised_time": promised.astype("datetime64[s]")}
    return times, None, "avg(date_diff('minute', promised_time, scan_time)) AS x FROM t"


def ratio(random, is_rare):
    weight = np.where(is_rare, 0.0001, random.uniform(1, 10, ROWS))
    return {"charge": random.uniform(10, 100, ROWS), "weight": weight}, None, "avg(charge / weight) AS x FROM t"


def text_cast(random, is_rare):
    amount = pa.array(np.where(is_rare, 1_000_000, random.integers(1, 10, ROWS))).cast(pa.string())
    return {"amount": amount}, None, "sum(amount::INT) AS x FROM t"


def joined_value(random, is_rare):
    products = {"product": np.arange(51), "price": np.where(np.arange(51) == 0, 1_000_000, 10)}
    product = np.where(is_rare, 0, random.integers(1, 51, ROWS))
    return {"product": product}, products, "sum(price) AS x FROM t JOIN small USING (product)"


def many_matches(random, is_rare):
    parts = {"product": np.concatenate([np.arange(1, 51), np.zeros(50_000, "int64")])}
    product = np.where(is_rare, 0, random.integers(1, 51, ROWS))
    return {"product": product}, parts, "count(*) AS x FROM t JOIN small USING (product)"


def tail_within_the_bounds(random, is_rare):
    """Group 0 is in a currency whose usual amounts are as large as the other groups' extreme ones."""
    k = random.integers(0, 20, ROWS)
    amount = np.where(k == 0, random.uniform(0, 1e6, ROWS), np.where(is_rare, 500_000, random.uniform(0, 100, ROWS)))
    return {"k": k, "amount": amount}, None, "sum(amount) AS x FROM t"


RARE_ROWS = [bad_clocks, ratio, text_cast, joined_value, many_matches, tail_within_the_bounds]


@pytest.mark.parametrize(
    ("case", "one_in"),
    [*((case, 50_000) for case in RARE_ROWS), (bad_clocks, math.inf), (ratio, math.inf), (joined_value, math.inf)],
    ids=lambda it: getattr(it, "__name__", "control" if it == math.inf else "rare"),
)
def test_rare_rows_that_are_not_kept_as_extreme_do_not_leave_narrow_intervals(cluster, tmp_path, case, one_in):
    """One row in 50,000 decides the answer, but no numeric column of it is far out, so the sample mostly lacks it."""
    random = np.random.default_rng(2)
    columns, small, aggregate = case(random, random.random(ROWS) < 1 / one_in)
    folders = {"t": write(tmp_path / "t" / "0.parquet", **{"k": random.integers(0, 20, ROWS)} | columns)}
    if small:
        folders["small"] = write(tmp_path / "small" / "0.parquet", **small)
        add(cluster, "small", folders["small"], sample="off")
    sql = f"SELECT k, {aggregate} WHERE {DRAG} GROUP BY k"
    gate = JobsGate(exact(sql, **folders))
    for seed in SEEDS:
        add(cluster, "t", folders["t"], sample_seed=seed)
        gate.run(cluster, sql, seed)
    gate.check()


@pytest.mark.parametrize("is_extended", [True, False], ids=["extended", "control"])
def test_giant_values_in_a_file_that_extends_the_sample_are_extreme_rows_too(cluster, tmp_path, is_extended):
    """A small file of large corrections is appended. Its rows must count as they do when the sample is built afresh."""
    random = np.random.default_rng(3)
    folder = write(tmp_path / "t" / "0.parquet", k=random.integers(0, 20, ROWS), v=random.uniform(10, 100, ROWS))
    new = write(tmp_path / "new" / "1.parquet", k=random.integers(0, 20, 200), v=random.uniform(30e3, 33e3, 200))
    shutil.copy(new / "1.parquet", folder)
    sql = f"SELECT k, sum(v) AS total FROM t WHERE {DRAG} GROUP BY k"
    gate = JobsGate(exact(sql, t=folder))
    for seed in SEEDS:
        if is_extended:
            (folder / "1.parquet").unlink()
            add(cluster, "t", folder, sample_seed=seed)
            shutil.copy(new / "1.parquet", folder)
        add(cluster, "t", folder, sample_seed=seed)
        gate.run(cluster, sql, seed)
    gate.check()


@pytest.mark.parametrize("odd", [math.inf, math.nan, 1e30], ids=["infinity", "nan", "control"])
def test_a_sum_that_is_not_finite_gets_no_narrow_interval(cluster, tmp_path, odd):
    """One value is infinite or NaN, and so is the exact sum. The build reads it, as it does a finite giant."""
    random = np.random.default_rng(4)
    values = np.where(np.arange(ROWS) == 123_456, odd, random.random(ROWS))
    folder = write(tmp_path / "t" / "0.parquet", k=random.integers(0, 20, ROWS), v=values)
    sql = f"SELECT sum(v) AS total FROM t WHERE {DRAG}"
    gate = JobsGate(exact(sql, t=folder))
    for seed in SEEDS[:10]:
        add(cluster, "t", folder, sample_seed=seed)
        gate.run(cluster, sql, seed)
    gate.check()


def test_a_sample_of_keys_gives_no_interval_for_a_sum_with_a_nan(cluster, tmp_path):
    random = np.random.default_rng(4)
    values = np.where(np.arange(ROWS) == 123_456, math.nan, random.random(ROWS))
    folder = write(tmp_path / "t" / "0.parquet", k=random.integers(0, 100_000, ROWS), v=values)
    add(cluster, "t", folder, sample_seed=1, sample_by="k")
    answers = early(cluster.api.run(f"SELECT sum(v) AS total FROM t WHERE {DRAG}", every="10ms"))
    assert answers
    assert not any(any(answer["intervals"]) for answer in answers)


def test_a_median_leaves_room_for_a_rare_row_that_a_join_repeats(cluster, tmp_path):
    """Two rows match 150,000 rows each, which moves the median by a seventh of its range."""
    random = np.random.default_rng(14)
    is_rare = np.isin(np.arange(ROWS), [100_000, 700_000])
    columns, parts, _ = many_matches(random, is_rare)
    columns |= {"k": random.integers(0, 20, ROWS), "v": np.where(is_rare, 100, random.integers(0, 100, ROWS))}
    folders = {"t": write(tmp_path / "t" / "0.parquet", **columns)}
    folders["small"] = write(tmp_path / "small" / "0.parquet", product=np.pad(parts["product"], (0, 100_000)))
    add(cluster, "small", folders["small"], sample="off")
    sql = f"SELECT median(v) AS x FROM t JOIN small USING (product) WHERE {DRAG}"
    gate = JobsGate(exact(sql, **folders))
    for seed in SEEDS[:5]:
        add(cluster, "t", folders["t"], sample_seed=seed)
        gate.run(cluster, sql, seed, until_error=None)
    gate.check()


# --until-error


@pytest.mark.parametrize("sample", ["1/9", "off"], ids=["rows", "blocks"])
@pytest.mark.parametrize(
    "call",
    ["sum(refund)", "avg(charge) FILTER (WHERE is_lost)", "sum(coalesce(is_lost::INT, 0))"],
    ids=["sparse_column", "rare_filter", "control"],
)
def test_until_error_does_not_stop_while_a_cell_is_null_for_lack_of_rows(cluster, tmp_path, call, sample):
    """Three rows have a refund. A job that has met none of them must not stop and show NULL."""
    random = np.random.default_rng(5)
    is_lost = np.isin(np.arange(ROWS), [100_000, 500_000, 900_000])
    refund = pa.array(np.full(ROWS, 1_000_000), mask=~is_lost)
    columns = {"k": random.integers(0, 20, ROWS), "charge": random.uniform(10, 100, ROWS)}
    folder = write(tmp_path / "t" / "0.parquet", 2048, **columns, is_lost=is_lost, refund=refund)
    sql, wrong = f"SELECT sum(charge) AS charged, {call} AS x FROM t WHERE {DRAG}", []
    for seed in SEEDS[:10]:
        add(cluster, "t", folder, sample=sample, **({} if sample == "off" else {"sample_seed": seed}))
        last = cluster.api.run(sql, seed=seed, every="10ms", until_error="2%")[-1]
        if not last["rows"][0]["x"]:
            wrong.append(f"{last['type']} at {last['coverage']:.0%} with {last['rows']}")
    assert not wrong, f"{len(wrong)} of 10 runs, such as {wrong[0]}; it is {exact(sql, t=folder)[None]}"


# Samples of keys


@pytest.mark.parametrize("sample_by", ["customer", None], ids=["by_key", "control"])
def test_one_key_with_large_values_does_not_leave_a_narrow_interval(cluster, tmp_path, sample_by):
    """One customer of 2,000 has as many rows as any other, but pays a flat 10,000. Most samples lack it."""
    random = np.random.default_rng(6)
    customer = random.integers(0, 2000, ROWS)
    charge = np.where(customer == 777, 10_000, random.uniform(10, 100, ROWS))
    folder = write(
        tmp_path / "t" / "0.parquet", 16384, k=random.integers(0, 20, ROWS), customer=customer, charge=charge
    )
    sql = f"SELECT avg(charge) AS mean FROM t WHERE {DRAG}"
    gate = JobsGate(exact(sql, t=folder))
    for seed in SEEDS:
        add(cluster, "t", folder, sample_seed=seed, sample_by=sample_by)
        gate.run(cluster, sql, seed)
    gate.check()


@pytest.mark.parametrize("first_block", [845, 843], ids=["between_the_surveyed_blocks", "control"])
def test_unseen_allows_for_a_large_key_wherever_it_is_stored(cluster, tmp_path, first_block):
    """One shipment fills 7 blocks of 2,048, and is a group of its own. An answer that lacks that group must not say
    that no group so large can be missing, nor stop."""
    row = np.arange(2 * ROWS)
    is_bulk = (first_block <= row // 1024) & (row // 1024 < first_block + 7)
    folder = write(
        tmp_path / "t" / "0.parquet", 1024, shipment=np.where(is_bulk, -1, row // 6), k=is_bulk.astype("int32")
    )
    sql, wrong = f"SELECT k, count(*) AS n FROM t WHERE {DRAG} GROUP BY k", []
    for seed in SEEDS[:10]:
        add(cluster, "t", folder, sample_seed=seed, sample_by="shipment")
        for answer in early(cluster.api.run(sql, seed=seed, every="10ms", until_error="5%"))[-1:]:
            if answer["type"] == "stopped" and len(answer["rows"]) < 2:
                wrong.append(f"unseen {answer.get('unseen')}")
    assert not wrong, (
        f"{len(wrong)} of 10 stopped without a group that has {is_bulk.mean():.2%} of the rows: {wrong[0]}"
    )


def test_unseen_allows_for_a_large_key_that_recurs_at_a_fixed_stride(cluster, tmp_path):
    """One shipment has 30 rows in every eighth block, where eight others always have more."""
    block, place = np.divmod(np.arange(ROWS), 512)
    is_bulk = (block % 8 == 5) & (block < 1200) & (place < 30)
    others = 512 * block + np.where(place < 112, place // 6, 100 + (place - 112) // 50)
    folder = write(tmp_path / "t" / "0.parquet", 512, shipment=np.where(is_bulk, -1, others), k=is_bulk.astype("int32"))
    sql = f"SELECT k, count(*) AS n FROM t WHERE {DRAG} GROUP BY k"
    for seed in SEEDS[:4]:
        add(cluster, "t", folder, sample_seed=seed, sample_by="shipment")
        for answer in early(cluster.api.run(sql, seed=seed, every="10ms", until_error="5%")):
            assert len(answer["rows"]) == 2 or answer.get("unseen", 1) >= is_bulk.mean()


@pytest.mark.parametrize("sample_by", ["k", None], ids=["by_key", "control"])
def test_counts_of_keys_that_are_not_in_the_sample_are_scaled_up_or_marked_so_far(cluster, tmp_path, sample_by):
    """Every customer has about 2,000 rows. A count of just the rows read so far must not be shown as an estimate."""
    random = np.random.default_rng(7)
    folder = write(tmp_path / "t" / "0.parquet", 4096, k=random.integers(0, 1000, 2 * ROWS))
    sql = f"SELECT k, count(*) AS n FROM t WHERE {DRAG} GROUP BY k"
    truth, wrong = exact(sql, t=folder), []
    for seed in SEEDS[:5]:
        add(cluster, "t", folder, sample_seed=seed, sample_by=sample_by, sample="1/4")
        for answer in early(cluster.api.run(sql, seed=seed, every="10ms")):
            low = [row for row in answer["rows"] if row["n"] < truth[row["k"]]["n"] / 2]
            if len(low) > 100 and "n" not in answer.get("so_far", []):
                wrong.append(f"at {answer['coverage']:.0%}, {len(low)} counts are under half, such as {low[0]}")
    assert not wrong, wrong[:3]


# What is still given


def ordinary_rows() -> dict:
    random = np.random.default_rng(11)
    promised = 1_796_083_200 + np.arange(ROWS)
    return {
        "k": random.integers(0, 5, ROWS),
        "charge": random.uniform(10, 100, ROWS),
        "items": random.integers(0, 10, ROWS),
        "promised_time": promised.astype("datetime64[s]"),
        "scan_time": (promised + random.integers(0, 7200, ROWS)).astype("datetime64[s]"),
    }


BOUNDED = [
    "sum(charge)",
    "stddev_samp(charge)",
    "sum(charge * items - 2)",
    "avg(charge / (1 + items))",
    "avg(charge / nullif(items, 0))",
    "avg(CASE WHEN items > 0 THEN charge / items END)",
    "avg(least(charge / items, 50))",
    "avg(ln(charge) + sqrt(items) + power(items - 5, 2) + abs(items - 5))",
    "sum(round(charge, 1)::DECIMAL(9, 2))",
    "sum(coalesce(items, 0) % 7 + items // 2)",
    "avg(hour(scan_time))",
    "avg(price * items)",
]
DELAYS = [
    "avg(date_diff('minute', promised_time, scan_time))",
    "avg(epoch(scan_time - promised_time))",
    "avg(scan_time::DATE - DATE '2026-11-01')",
]


@pytest.mark.parametrize("format", ["parquet", "csv"])
def test_bounded_arguments_stop_early_from_a_sample(cluster, tmp_path, format):
    """Text has no bounds in its index, so there they come from the build of the sample, and are the whole table's."""
    folder = write(tmp_path / "t" / "0.parquet", **ordinary_rows())
    if format == "csv":
        folder = data.write_text(tmp_path / "text" / "0.csv", data.as_csv(pa.table(ordinary_rows())))
    add(cluster, "t", folder, sample_seed=1)
    prices = pa.table({"k": range(5), "price": range(10, 15)})
    add(cluster, "prices", data.write_text(tmp_path / "prices.csv", data.as_csv(prices)), sample="off")
    columns = {f"x{place}": call for place, call in enumerate(BOUNDED + DELAYS * (format == "parquet"))}
    calls = ", ".join(f"{call} AS {name}" for name, call in columns.items())
    sql = f"SELECT k, {calls} FROM t JOIN prices USING (k) WHERE {{}} GROUP BY k"
    truth = {row["k"]: row for row in cluster.api.run(sql.format("true"))[-1]["rows"]}
    stopped = cluster.api.run(sql.format(DRAG), every="10ms", until_error="5%")[-1]
    assert stopped["type"] == "stopped"
    assert stopped["intervals"][0].keys() == columns.keys()
    assert max(misses(stopped, truth))[0] <= 3


@pytest.mark.parametrize("call", ["sum(amount::INT)", "avg(length(amount))", "avg(1 / (k - 2.5))"])
def test_an_argument_with_no_bound_has_no_interval_and_forbids_stopping(cluster, tmp_path, call):
    k = np.random.default_rng(12).integers(0, 5, ROWS)
    add(cluster, "t", write(tmp_path / "t" / "0.parquet", k=k, amount=pa.array(k).cast(pa.string())), sample_seed=1)
    sql = f"SELECT count(*) AS n, {call} AS x FROM t WHERE {DRAG}"
    events = cluster.api.run(sql, every="10ms", until_error="50%")
    assert events[-1]["type"] == "final"
    assert estimates(events)[-1]["intervals"][0].keys() == {"n"}
    assert "Nothing bounds" in estimates(events)[-1]["no_interval"]["x"]


def test_no_interval_of_a_count_lies_below_what_has_been_counted(cluster, tmp_path):
    """One group in 40 has more rows than its interval from the sample allows, and a sorted table shows them all."""
    add(cluster, "t", write(tmp_path / "t" / "0.parquet", 2048, k=np.arange(ROWS) // 1024), sample_seed=1)
    sql = f"SELECT k, count(*) AS n FROM t WHERE {DRAG} GROUP BY k"
    answers = [it for it in estimates(cluster.api.run(sql, every="10ms", receipt=True)) if any(it["intervals"])]
    assert answers
    for answer in answers:
        counted = {row["k"]: row["n"] for row in answer["receipt"]["rows"]}
        cells = zip(answer["rows"], answer["intervals"], strict=True)
        assert all(intervals["n"][1] >= counted[row["k"]] for row, intervals in cells if intervals)


@pytest.mark.parametrize("grace", ["INTERVAL 1 HOUR", "(SELECT INTERVAL 1 HOUR)", "INTERVAL 1 MONTH"])
def test_a_difference_of_times_less_an_interval_is_bounded(cluster, tmp_path, grace):
    k = np.random.default_rng(12).integers(0, 5, ROWS)
    a, b = (pa.array(seconds * 10**6, pa.timestamp("us")) for seconds in (k, 9000 + 60 * k))
    add(cluster, "t", write(tmp_path / "t" / "0.parquet", k=k, a=a, b=b), sample_seed=1)
    sql = f"SELECT avg(epoch(b - a - {grace})) AS x FROM t WHERE {DRAG}"
    reasons = [estimate.get("no_interval") for estimate in estimates(cluster.api.run(sql, every="10ms"))]
    assert reasons
    assert "Nothing bounds" not in str(reasons)
