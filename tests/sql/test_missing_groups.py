"""A job does not stop on rows, an order or a total that values which its sample lacks could change."""

import numpy as np
import pyarrow as pa
import pytest

from support.cluster import running_cluster
from support.events import estimates
from support.landing import exact, write
from support.pause_points import between_cuts

ROWS = 2_000_000
SERVICES = "(SELECT service, count(*) AS n FROM t GROUP BY 1) g"
LOSS = "sum(CASE WHEN lost THEN value ELSE 0 END)"


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory):
    """`t1` to `t3` are one table with three samples. Two of its rows are of the service 9. Depot 0 loses many parcels,
    and depots 1 to 3 two each. The mean score rises with the depot, and refunds are noise."""
    folder, draw = tmp_path_factory.mktemp("missing"), np.random.default_rng(1).integers
    depot, service = draw(0, 10, ROWS), draw(0, 3, ROWS)
    service[[1234, 1_500_000]] = 9
    lost = (depot == 0) & (draw(0, 2, ROWS) == 0)
    for number in (1, 2, 3):
        lost[np.flatnonzero(depot == number)[::150_000]] = True
    columns = {"depot": depot, "service": service, "lost": lost, "value": draw(6000, 10_000, ROWS)}
    columns |= {"score": draw(0, 60, ROWS) + 10 * depot, "refund": draw(-1000, 1001, ROWS)}
    write(folder / "t", "0.parquet", pa.table(columns), row_group_size=20_000)
    write(folder / "prices", "0.parquet", pa.table({"service": [0, 1, 2, 9], "price": [1, 2, 3, 2_000_000]}))
    write(folder / "steps", "0.parquet", pa.table({"service": [0, 1, 2] + [9] * 60_000}))
    with running_cluster(firstlight, tmp_path_factory.mktemp("nodes"), nodes=1, threads=2) as cluster:
        cluster.add_table("prices", folder / "prices")
        cluster.add_table("steps", folder / "steps")
        for seed in (1, 2, 3):
            cluster.add_table(f"t{seed}", folder / "t", "1/16", sample_seed=seed)
            cluster.run("table", "wait", f"t{seed}")
        yield cluster


def runs(cluster, sql: str, **options) -> list[list[dict]]:
    texts = [f"{sql.replace('FROM t ', f'FROM t{seed} ')} {between_cuts(8)}" for seed in (1, 2, 3)]
    return [cluster.api.run(text, every="10ms", seed=1, **options) for text in texts]


@pytest.mark.parametrize(
    "choice",
    [
        f"HAVING {LOSS} < 10000 OR depot = 0 ORDER BY depot",
        f"HAVING {LOSS} * 1000 > 10000000 ORDER BY depot",
        f"HAVING -{LOSS} < -10000 ORDER BY depot",
        "ORDER BY sum(refund) DESC LIMIT 10",
        "ORDER BY sum(refund) LIMIT 20",
    ],
)
def test_a_stop_has_the_exact_rows_in_their_order(cluster, choice):
    sql = f"SELECT depot, count(*) AS n FROM t GROUP BY 1 {choice}"
    depots = [row["depot"] for row in exact(cluster, sql.replace("FROM t ", "FROM t1 "))]
    for events in runs(cluster, sql, until_error="10%"):
        assert [row["depot"] for row in events[-1]["rows"]] == depots


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT service, sum(n * price) OVER () AS x FROM {SERVICES} JOIN prices USING (service) ORDER BY 1",
        f"SELECT service, avg(n * price) OVER () AS x FROM {SERVICES} JOIN prices USING (service) ORDER BY 1",
        f"SELECT service, n / sum(n * price) OVER () AS x FROM {SERVICES} JOIN prices USING (service) ORDER BY 1",
        f"SELECT sum(n * pow(10, service)) AS x FROM {SERVICES}",
        f"SELECT sum(n / (9.000001 - service)) AS x FROM {SERVICES}",
        f"SELECT sum(n) AS x FROM {SERVICES} JOIN steps USING (service)",
    ],
)
def test_a_weighted_value_has_room_for_a_missing_group(cluster, sql):
    for events in runs(cluster, sql):
        truth = float(events[-1]["rows"][0]["x"])
        assert estimates(events)
        for low, high in (it["intervals"][0]["x"] for it in estimates(events) if "x" in it["intervals"][0]):
            assert low - (high - low) / 2 <= truth <= high + (high - low) / 2


def test_a_job_does_not_stop_on_a_null_sum_of_groups_that_are_missing(cluster):
    sql = f"SELECT sum(n) AS n, sum(n) FILTER (WHERE service = 9) AS x FROM {SERVICES}"
    assert all(events[-1]["rows"][0]["x"] for events in runs(cluster, sql, until_error="10%"))


def test_a_job_waits_for_a_small_branch_of_a_union(cluster):
    """The filters are costly, so that neither branch is read whole."""
    branch = "SELECT count(*) AS n FROM t{} WHERE regexp_matches(refund::VARCHAR, '{}')"
    sql = f"{branch.format(1, '[0-8]')} UNION ALL {branch.format(2, '^7+1+7+$')}"
    for *_, last in runs(cluster, sql, until_error="5%", small_rows=1000):
        for row, bounds in zip(last["rows"], last.get("intervals") or [], strict=False):
            assert bounds["n"][1] - bounds["n"][0] <= 0.1 * row["n"] + 2


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT depot, count(*) AS n FROM t GROUP BY 1 ORDER BY avg(score) DESC LIMIT 3",
        "SELECT depot, round(avg(value)) AS mean FROM t GROUP BY 1 ORDER BY avg(value) DESC LIMIT 3",
        f"SELECT depot, count(*) AS n FROM t GROUP BY 1 HAVING {LOSS} > 100000000",
        f"SELECT sum(n * (1 + service)) AS x FROM {SERVICES}",
        f"SELECT service, n, sum(n * least(price, 5)) OVER () AS x FROM {SERVICES} JOIN prices USING (service)",
    ],
)
def test_what_no_missing_value_could_change_still_stops_early(cluster, sql):
    assert [events[-1]["type"] for events in runs(cluster, sql, until_error="5%")] == ["stopped"] * 3


def test_a_window_by_an_id_does_not_stop_without_a_large_id_of_a_new_file(cluster, tmp_path):
    def scans(ids) -> pa.Table:
        return pa.table({"id": ids, "step": np.arange(len(ids)) % 5})

    write(tmp_path, "old.parquet", scans(np.arange(5_000_000) // 5 + 1), row_group_size=50_000)
    cluster.add_table("scans", tmp_path, "1/16", sample_by="id", sample_seed=1)
    cluster.run("table", "wait", "scans")
    write(tmp_path, "new.parquet", scans(np.zeros(500_000, "int64")), row_group_size=50_000)
    sql = "SELECT count(before) AS n FROM (SELECT lag(step) OVER (PARTITION BY id ORDER BY step) AS before FROM scans)"
    last = cluster.api.run(f"{sql} {between_cuts(4)}", every="10ms", until_error="2%")[-1]
    assert last["rows"][0]["n"] == pytest.approx(4_500_000, rel=0.04)
