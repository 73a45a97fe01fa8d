"""A large table gives early answers wherever the query names it."""

import pytest

from support.binary import Firstlight
from support.bugs import known_bug
from support.events import estimates
from support.slow_jobs import slow, write_table

COUNT = f"SELECT count(*) AS n FROM t WHERE {slow(20)}"
IN_SUBQUERY = pytest.param(f"SELECT ({COUNT}) AS n", marks=known_bug("jobs-scalar-subquery-has-no-early-answer"))


@pytest.mark.parametrize("sql", [IN_SUBQUERY, COUNT], ids=["subquery", "control"])
def test_a_query_of_a_scalar_subquery_has_early_answers(tmp_path, sql):
    table = write_table(tmp_path / "t", 4)
    assert estimates(Firstlight().events("sql", sql, "--table", f"t={table}", every="10ms"))
