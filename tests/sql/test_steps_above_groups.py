"""An estimate takes nothing for certain that a window, a filter or a join makes of the groups seen so far."""

import numpy as np
import pyarrow as pa
import pytest

from support.bugs import control
from support.cluster import running_cluster
from support.events import estimates
from support.landing import write
from support.pause_points import between_cuts

ROWS = 2_000_000
DEPOTS = "(SELECT depot, count(*) AS n, count(DISTINCT parcel) AS parcels FROM scans GROUP BY depot) AS depots"
TIERS = "(VALUES ('small', 0, 390000), ('large', 390000, 9999999)) AS tiers(tier, low, high)"


@pytest.fixture(scope="module")
def cluster(firstlight, tmp_path_factory):
    """Each of five depots has 400,000 parcels. Five customers have nearly all, and 800 others have one each."""
    folder, parcel = tmp_path_factory.mktemp("scans"), np.arange(ROWS)
    customer = np.where(parcel % 2500 == 0, parcel // 2500, 1000 + parcel % 5)
    scans = pa.table({"parcel": parcel, "depot": parcel % 5, "customer": customer, "is_lost": parcel % 150_001 == 7})
    write(folder, "0.parquet", scans, row_group_size=20_000)
    with running_cluster(firstlight, tmp_path_factory.mktemp("nodes"), nodes=1, threads=2) as cluster:
        cluster.add_table("scans", folder, "1/16", sample_seed=1)
        cluster.run("table", "wait", "scans")
        yield cluster


def stop_and_exact_rows(cluster, sql: str, **options) -> tuple[dict, list[dict]]:
    stop = cluster.api.run(f"{sql} {between_cuts(8)}", every="10ms", seed=1, until_error="10%", **options)[-1]
    return stop, cluster.api.run(sql)[-1]["rows"]


@pytest.mark.parametrize(
    "call",
    [
        control("count(*) OVER (ORDER BY customer)"),
        pytest.param("row_number() OVER (ORDER BY customer)", id="row_number"),
        pytest.param("sum(CASE WHEN customer < 1000 THEN 1 ELSE 0 END) OVER ()", id="sum"),
    ],
)
def test_a_window_function_of_the_keys_is_exact_or_marked(cluster, call):
    sql = f"SELECT customer, count(*) AS n, {call} AS v FROM scans GROUP BY customer ORDER BY customer DESC"
    stop, exact = stop_and_exact_rows(cluster, sql)
    marked = [*stop.get("so_far", []), *stop.get("no_interval", {}), *(stop.get("intervals") or [{}])[0]]
    assert "v" in marked or stop["rows"][0]["v"] == exact[0]["v"], "nothing says that it is not exact"


@pytest.mark.parametrize(
    "sql",
    [
        control(f"SELECT depot, tier, n FROM {DEPOTS} JOIN {TIERS} ON parcels >= low AND parcels < high"),
        pytest.param(
            f"SELECT depot, tier, n FROM {TIERS} LEFT JOIN {DEPOTS} ON parcels >= low AND parcels < high", id="join"
        ),
        pytest.param(
            f"SELECT depot, n FROM (FROM {DEPOTS} ORDER BY n DESC LIMIT 10) WHERE parcels < 390000", id="limit"
        ),
        pytest.param(f"SELECT depot, n FROM {DEPOTS} QUALIFY sum(parcels) OVER () < 1950000", id="qualify"),
    ],
)
def test_a_job_does_not_stop_on_a_condition_that_is_only_true_so_far(cluster, sql):
    stop, exact = stop_and_exact_rows(cluster, sql)
    shown, right = ({(row["depot"], row.get("tier")) for row in rows} for rows in (stop["rows"], exact))
    assert shown <= right, "it stopped with rows that the exact answer lacks"


COUNTS = "(SELECT depot, count(*) AS n FROM scans GROUP BY depot) AS counts"
WITHOUT_LOSSES = {
    "control": f"FROM {COUNTS} WHERE NOT EXISTS (FROM scans WHERE scans.depot = counts.depot AND is_lost)",
    "not_in": f"FROM {COUNTS} WHERE depot NOT IN (SELECT depot FROM scans WHERE is_lost GROUP BY depot)",
    "sum_of_sums": """SELECT depot, sum(n) AS n
        FROM (SELECT depot, parcel % 2, count(*) AS n, count(*) FILTER (is_lost) AS lost FROM scans GROUP BY ALL)
        GROUP BY depot HAVING sum(lost) = 0""",
}


@pytest.mark.parametrize("case", WITHOUT_LOSSES)
def test_a_job_does_not_stop_on_a_rare_event_that_its_sample_lacks(cluster, case):
    """Every depot has lost a few parcels. `small_rows` stands for a table of over 4 million rows."""
    stop, exact = stop_and_exact_rows(cluster, WITHOUT_LOSSES[case], small_rows=1_000_000)
    assert exact == []
    assert stop["rows"] == [], "it stopped with rows that the exact answer lacks"


LOST = "count(*) FILTER (is_lost)"
UNBOUNDED = {
    "top_rows": "SELECT parcel, depot FROM scans ORDER BY parcel * 7919 % 2000003 DESC LIMIT 3",
    "plain_rows": "SELECT parcel FROM scans WHERE parcel % 1000 = 0",
    "top_keys": "SELECT DISTINCT customer FROM scans ORDER BY customer LIMIT 3",
    "keys_by_a_maximum": "SELECT customer FROM scans GROUP BY 1 ORDER BY max(parcel * 7919 % 2000003) DESC LIMIT 3",
    "hidden_rare_ranking": f"SELECT depot, count(*) AS n FROM scans GROUP BY 1 ORDER BY {LOST}, depot LIMIT 2",
    "hidden_rare_filter": f"SELECT depot, count(*) AS n FROM scans GROUP BY 1 HAVING {LOST} = 0",
    "rare_rank": f"SELECT depot, count(*) AS n FROM scans GROUP BY 1 QUALIFY rank() OVER (ORDER BY {LOST}) = 1",
}


@pytest.mark.parametrize("case", UNBOUNDED)
def test_no_estimate_with_the_wrong_rows_is_usable(cluster, case):
    def keys(answer: dict) -> set:
        return {next(iter(row.values())) for row in answer["rows"]}

    events = cluster.api.run(f"{UNBOUNDED[case]} {between_cuts(8)}", every="10ms", seed=1)
    wrong = [estimate for estimate in estimates(events) if keys(estimate) != keys(events[-1])]
    assert wrong
    assert not any(estimate["usable"] for estimate in wrong)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT depot, count(*) AS n FROM scans GROUP BY 1 ORDER BY depot LIMIT 3",
        "SELECT customer, count(*) AS n FROM scans GROUP BY 1 ORDER BY n DESC, customer LIMIT 5",
        "SELECT depot, count(*) AS n FROM scans GROUP BY 1 HAVING count(*) > 1000",
        "SELECT depot, count(*) / sum(count(*)) OVER () AS share FROM scans GROUP BY 1 ORDER BY share",
        f"SELECT depot % 2 AS side, sum(n) AS n FROM {COUNTS} GROUP BY 1 ORDER BY 2",
    ],
)
def test_bounded_steps_still_stop_at_a_usable_estimate(cluster, sql):
    stop, _ = stop_and_exact_rows(cluster, sql)
    assert (stop["type"], stop["usable"]) == ("stopped", True)
