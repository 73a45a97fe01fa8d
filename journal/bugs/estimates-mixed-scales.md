# An early value mixed scaled and unscaled inputs, and could pass for a usable estimate

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a reviewer who used the product as an analyst
- **Tests:** `tests/api/test_misleading_estimates.py::test_every_client_withholds_a_scaled_sum_divided_by_a_distinct_count`, `tests/api/test_misleading_estimates.py::test_part_of_one_period_is_not_subtracted_from_all_of_another`, `tests/api/test_misleading_estimates.py::test_the_postgres_port_returns_no_value_so_far`

**How it showed.** A change of +5,747 was shown as −1,977,042, and 28.34 as 885.75. `--until-error` stopped on the latter, and neither
a frame from the PostgreSQL port nor a CSV file showed that it was no estimate.

**Cause.** Expressions were evaluated over scaled totals and values so far alike, and `usable` ignored the columns with no intervals.

**Fix.** Such values are withheld. See [journal 103](../103-estimates-that-mislead.md).
