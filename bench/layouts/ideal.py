"""The ideal for a query: the share of the table that a uniform sample of rows needs to be usable.

With a share f, a cell's variance is `v * (1 - f) / f`, where `v` depends only on the data and DuckDB computes it.
So each cell has a least share at which its 95% interval is within tolerance. The ideal is where enough cells are.
"""

import re

from support.accuracy import GOOD_SHARE, SCORED_SHARE, tolerance
from support.workload import Query

Z_95 = 1.959964
VARIANCES = {
    "count": "count({x})",
    "sum": "sum(pow({x}, 2))",
    "avg": "var_pop({x}) / count({x})",
    # By the delta method. DuckDB's kurtosis is the excess over 3.
    "stddev_samp": "var_pop({x}) * (kurtosis_pop({x}) + 2) / (4 * count({x}))",
}
AGGREGATE = re.compile(rf"\b({'|'.join(VARIANCES)})\((.*?)\) AS (\w+)")


def ideal_share(query: Query, oracle) -> float:
    """For a query whose every value is one of the aggregates in `VARIANCES`, as the reference queries' are."""

    def with_variance(call: re.Match) -> str:
        return f"{call[0]}, {VARIANCES[call[1]].format(x=call[2])} AS {call[3]}_variance"

    rows = oracle.run(AGGREGATE.sub(with_variance, query.sql)).rows
    if query.kind == "topk":
        ranked_by = re.search(r"ORDER BY (\w+)", query.sql)[1]
        return _share_for_most([(_least_share(row, ranked_by), 1) for row in rows])
    columns = [call[3] for call in AGGREGATE.finditer(query.sql)]
    least_n = SCORED_SHARE * sum(row["n"] for row in rows)
    cells = [(_least_share(row, column), row["n"]) for row in rows if row["n"] >= least_n for column in columns]
    return max(_share_for_most(cells), _share_for_most([(share, 1) for share, _ in cells]))


def _least_share(row: dict, column: str) -> float:
    spread = Z_95**2 * float(row[f"{column}_variance"] or 0)
    return spread and spread / (spread + tolerance(column, float(row[column])) ** 2)


def _share_for_most(cells: list[tuple[float, float]]) -> float:
    """The least share at which 90% of the cells, given with their least shares and their weights, are good."""
    missing = GOOD_SHARE * sum(weight for _, weight in cells)
    for share, weight in sorted(cells):
        if (missing := missing - weight) <= 0:
            return share
    return 1.0
