"""A fixed set of the random queries in `fuzz`. `make fuzz` runs more."""

import multiprocessing
from functools import partial

import pytest

from sql.fuzz import joins, windows
from sql.fuzz.grammar import expand
from sql.fuzz.judge import Judge
from sql.fuzz.trial import Outcome, events_of, run_seed
from support import column_cache
from support.cluster import running_cluster

QUERIES = 120


def assert_agreed(outcomes: list[Outcome]) -> None:
    wrong = [str(outcome) for outcome in outcomes if outcome.verdict == "wrong"]
    assert not wrong, "\n".join(wrong)
    # Refusing everything must not pass.
    others = [str(outcome) for outcome in outcomes if outcome.verdict != "agreed"]
    assert len(others) <= 0.08 * QUERIES, "\n".join(others)


@pytest.mark.parametrize("seed", [*range(8), 770004])
def test_random_queries_agree_with_duckdb(seed, cluster_on, tmp_path):
    assert_agreed(list(run_seed(cluster_on("embedded"), tmp_path, seed, QUERIES)))


@pytest.mark.parametrize("seed", range(4))
def test_nested_queries_agree_with_duckdb_from_any_node(seed, cluster_on, tmp_path):
    assert_agreed(list(run_seed(cluster_on("embedded"), tmp_path, seed, QUERIES, nested=True)))


@pytest.mark.parametrize("seed", range(3))
def test_rewritten_forms_agree_with_duckdb_in_each_time_zone(seed, cluster_on, tmp_path):
    assert_agreed(list(run_seed(cluster_on("embedded"), tmp_path, seed, QUERIES, rewritten=True)))


@pytest.mark.parametrize("seed", [0, 2])
def test_queries_that_skip_blocks_agree_with_duckdb(seed, cluster_on, tmp_path):
    assert_agreed(list(run_seed(cluster_on("embedded"), tmp_path, seed, QUERIES, skips=True)))


@pytest.mark.parametrize("write_query", [joins.query, windows.query], ids=["joins", "windows"])
def test_joins_of_many_tables_and_window_functions_agree_with_duckdb(write_query, cluster_on, tmp_path):
    assert_agreed(list(run_seed(cluster_on("embedded"), tmp_path, 0, QUERIES, write_query=write_query)))


@pytest.mark.parametrize("form", ["clashing", "over groups"])
def test_clashing_names_and_windows_over_groups_agree_with_duckdb(form, cluster_on, tmp_path):
    assert_agreed(list(run_seed(cluster_on("embedded"), tmp_path, 0, QUERIES, write_query=partial(expand, name=form))))


@pytest.mark.parametrize("seed", range(2))
def test_repeated_plans_and_guarded_casts_agree_with_duckdb(seed, cluster_on, tmp_path):
    reused = partial(expand, name="reused")
    assert_agreed(list(run_seed(cluster_on("embedded"), tmp_path, seed, QUERIES, write_query=reused)))


@pytest.mark.parametrize("memory", [column_cache.ROOMY, column_cache.CRAMPED], ids=["roomy", "cramped"])
# With an even seed, the largest table is in Parquet.
@pytest.mark.parametrize(("seed", "nested"), [(8, False), (10, False), (12, True)])
def test_random_queries_agree_with_duckdb_from_the_cache_of_columns(firstlight, tmp_path, seed, nested, memory):
    with running_cluster(firstlight, tmp_path, nodes=2, threads=2, memory=memory) as cluster:
        assert_agreed(list(run_seed(cluster, tmp_path / "tables", seed, QUERIES, nested)))
        assert column_cache.hits(node.api for node in cluster.nodes) > QUERIES


def test_a_query_on_which_duckdb_dies_is_reported_and_the_next_is_judged(cluster_on):
    sql = "SELECT 1 AS n"
    events = events_of(cluster_on("embedded"), sql)
    others = set(multiprocessing.active_children())
    with Judge({}) as judge:
        assert judge.judge(sql, events).verdict == "agreed"
        (child,) = set(multiprocessing.active_children()) - others
        child.kill()
        assert judge.judge(sql, events).verdict == "crashed"
        assert judge.judge(sql, events).verdict == "agreed"
