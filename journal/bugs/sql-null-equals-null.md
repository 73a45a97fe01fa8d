# `=` in a `WHERE` is true of two NULLs after a join whose NULLs match

- **Status:** fixed
- **Class:** 2
- **Reported as:** sql 4
- **Found by:** the author of the `sql` report on `96875c7`
- **Tests:** `tests/sql/test_subqueries.py::test_null_does_not_equal_null`

**How it showed.** `WHERE x = (SELECT max(y) FROM u WHERE u.id > t.id)` kept a row that was NULL on both sides.

**Cause.** DataFusion adds an `=` to the keys of a join even if those keys match NULLs.

**Fix.** That rule is not run on such a join, so the `=` stays a filter of it (`language/optimizer.rs`).

**Cost.** None.

**Attacked.** Six joins by hand that mix `=` with `IS NOT DISTINCT FROM` or `INTERSECT`, of two and three tables. None
was wrong.
