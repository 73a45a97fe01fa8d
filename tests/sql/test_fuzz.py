"""A fixed set of the random queries in `fuzz`. `make fuzz` runs more."""

import pytest

from sql.fuzz.trial import run_seed

QUERIES = 120


@pytest.mark.parametrize("seed", [*range(8), 770004])
def test_random_queries_agree_with_duckdb(seed, cluster_on, tmp_path):
    outcomes = list(run_seed(cluster_on("embedded"), tmp_path, seed, QUERIES))
    wrong = [str(outcome) for outcome in outcomes if outcome.verdict == "wrong"]
    assert not wrong, "\n".join(wrong)
    # Refusing everything must not pass.
    others = [str(outcome) for outcome in outcomes if outcome.verdict != "agreed"]
    assert len(others) <= 0.08 * QUERIES, "\n".join(others)


@pytest.mark.parametrize("seed", range(4))
def test_nested_queries_agree_with_duckdb_from_any_node(seed, cluster_on, tmp_path):
    outcomes = list(run_seed(cluster_on("embedded"), tmp_path, seed, QUERIES, nested=True))
    wrong = [str(outcome) for outcome in outcomes if outcome.verdict == "wrong"]
    assert not wrong, "\n".join(wrong)
    others = [str(outcome) for outcome in outcomes if outcome.verdict != "agreed"]
    assert len(others) <= 0.08 * QUERIES, "\n".join(others)
