"""The coverage of a `UNION ALL` counts the rows of every branch."""

import numpy as np
import pytest

from support.binary import Firstlight
from support.cluster import Cluster
from support.pause_points import paced
from support.seeded_jobs import DRAG, ROWS, add, early, write
from support.slow_jobs import write_table


@pytest.fixture
def cluster(cluster_on) -> Cluster:
    return cluster_on("embedded")


def test_the_coverage_of_a_union_counts_every_branch(cluster, tmp_path):
    """The smaller table is in every early answer, whole. The answer's label must not leave it out."""
    random = np.random.default_rng(10)
    for name, rows in (("t", ROWS), ("other", ROWS // 2)):
        add(cluster, name, write(tmp_path / name / "0.parquet", k=random.integers(0, 20, rows)), sample_seed=1)
    sql = f"SELECT count(*) AS n FROM (SELECT k FROM t WHERE {DRAG} UNION ALL SELECT k FROM other)"
    answers = list(early(cluster.api.run(sql, every="10ms", receipt=True, small_rows=100_000)))
    assert answers
    for answer in answers:
        held = answer["receipt"]["rows"][0]["n"] / (1.5 * ROWS)
        assert abs(answer["coverage"] - held) < 0.01, (
            f"it says {answer['coverage']:.1%}, and holds {held:.1%} of the rows"
        )


@pytest.mark.parametrize("shape", ["aggregate_of_union", "union_of_aggregates", "control"])
def test_a_unions_coverage_is_the_share_of_its_input(tmp_path, shape):
    """An estimate's receipt counts the rows behind it, so they must be the share of all rows that it says it covers."""
    a, b = write_table(tmp_path / "a", 6, 700_000), write_table(tmp_path / "b", 5, 700_000)
    counts = "SELECT depot, count(*) AS n FROM {} GROUP BY depot"
    sql = {
        "aggregate_of_union": counts.format(f"(SELECT depot FROM a WHERE {paced('id')} UNION ALL SELECT depot FROM b)"),
        "union_of_aggregates": counts.format(f"a WHERE {paced('id')}") + " UNION ALL " + counts.format("b"),
        "control": counts.format(f"a WHERE {paced('id')}"),
    }[shape]
    events = Firstlight().events("sql", sql, "--table", f"a={a}", "--table", f"b={b}", receipt=True, every="100ms")
    total, estimates = sum(row["n"] for row in events[-1]["rows"]), [e for e in events if e["type"] == "estimate"]
    assert estimates
    for estimate in estimates:
        share = sum(row["n"] for row in estimate["receipt"]["rows"]) / total
        assert estimate["coverage"] == pytest.approx(share, abs=0.01)
