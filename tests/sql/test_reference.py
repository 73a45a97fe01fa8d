"""The reference queries, through the command, with every early answer checked against its receipt."""

import re

import pytest

from support.events import answers, estimates, final
from support.promises import assert_promises_kept, blocks_in, weight
from support.tables import table_flags
from support.workload import LATE_BY_DEPOT, REFERENCE_QUERIES, STORM_WEEK, TOP_CUSTOMERS

each_query = pytest.mark.parametrize("query", REFERENCE_QUERIES, ids=lambda query: query.name)


@pytest.fixture(autouse=True)
def _reference_tables(request, reference):
    """With samples, unless a test counts a plan's maps or blocks, to which a sample adds its own."""
    counts_blocks = re.search("overridden|skips_most_blocks", request.node.name)
    if "cluster" in request.fixturenames:
        request.getfixturevalue("cluster").add_sampled_tables(reference, "off" if counts_blocks else None)


@each_query
def test_four_nodes_keep_the_promises(cluster, reference_oracle, query):
    events = cluster.sql(query.sql, receipt=True, every="20ms")
    assert_promises_kept(events, query.sql, reference_oracle, recomputed_at_least=1)
    assert final(events)["stats"]["shuffle_rows"] > 0
    assert events[0]["coordinator"] in [node.id for node in cluster.nodes]


@each_query
def test_no_cluster_is_needed(firstlight, reference, reference_oracle, query):
    events = firstlight.events("sql", *table_flags(reference), query.sql, receipt=True)
    assert_promises_kept(events, query.sql, reference_oracle)
    final(events)


@each_query
def test_a_blocking_job_gives_only_the_exact_answer(cluster, reference_oracle, query):
    events = cluster.sql(query.sql, blocking=True, every="10ms")
    assert [answer["type"] for answer in answers(events)] == ["final"]
    assert_promises_kept(events, query.sql, reference_oracle)


@pytest.mark.parametrize(("maps", "reducers"), [(1, 1), (3, 7), (2000, 2)])
def test_the_planner_can_be_overridden(cluster, reference_oracle, maps, reducers):
    events = cluster.sql(TOP_CUSTOMERS.sql, receipt=True, every="20ms", maps=maps, reducers=reducers)
    assert len(events[0]["plan"]["maps"]) == maps
    assert_promises_kept(events, TOP_CUSTOMERS.sql, reference_oracle, recomputed_at_least=1)


def test_the_seed_fixes_the_plan(cluster):
    plans = [cluster.sql(LATE_BY_DEPOT.sql, receipt=True, seed=seed)[0]["plan"] for seed in (1, 1, 2, None, None)]
    assert plans[0] == plans[1]
    assert plans[0] != plans[2]
    assert plans[3] != plans[4], "without a seed, each job should draw its own"


def test_a_time_filter_skips_most_blocks(cluster):
    plan = cluster.sql(STORM_WEEK.sql, receipt=True)[0]["plan"]
    read, skipped = weight(blocks_in(plan)), weight(plan["skipped"])
    assert read / (read + skipped) == pytest.approx(7 / 30, abs=0.005)


def test_receipts_are_given_only_when_asked_for(cluster):
    events = cluster.sql(LATE_BY_DEPOT.sql, every="20ms")
    assert estimates(events)
    assert not any("plan" in event or "receipt" in event for event in events)
