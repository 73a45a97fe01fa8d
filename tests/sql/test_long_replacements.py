"""`regexp_replace` gives a long text, which it can stop in the middle of, what DuckDB gives."""

import duckdb
import pytest


@pytest.mark.parametrize(
    "arguments",
    [
        r"'(a)(b)', '\2$\1\\', 'g'",
        "'A', '', 'gi'",
        "'a', 'x', 'i'",
        "'é', NULL, 'g'",
        "if(i = 1, 'b', 'é'), i::VARCHAR, 'g'",
    ],
)
@pytest.mark.parametrize("text", ["repeat('abé', if(i % 2 = 1, 20000, i))", "repeat('abé', 20000)"])
def test_every_match_in_a_long_text_is_replaced(cluster_on, text, arguments):
    sql = f"SELECT md5(regexp_replace({text}, {arguments})) AS v FROM range(5) AS t(i) ORDER BY i"
    found = cluster_on("embedded").api.run(sql)[-1]["rows"]
    assert [(row["v"],) for row in found] == duckdb.sql(sql).fetchall()
