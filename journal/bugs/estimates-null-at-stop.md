# `--until-error` stopped with NULL in a cell that has a value

- **Status:** fixed
- **Class:** 2
- **Reported as:** samples 3
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/sql/test_unseen_rows.py::test_until_error_does_not_stop_while_a_cell_is_null_for_lack_of_rows`

**How it showed.** `sum(refund)`, where three rows have one, was NULL in the stopped answer. It is 3,000,000.

**Cause.** A cell with no value was left out of the row's grade, as if it could never have one.

**Fix.** It counts as a cell that is not yet narrow.

**Cost.** A job runs to its exact answer, and may never be called usable, if a large group's cell really is NULL, infinite
or NaN.

**Attacked.** By running. A sparse column under `coalesce`, `CASE`, `median`, `stddev`, `HAVING` and `ORDER BY`, from rows, keys, blocks and
CSV, stopped no job at a wrong number. One job stopped with `sum(refund) IS NULL` still true: a column that is not a number has no
interval and holds no job up, as the guide says.
