# Inside some correlated subqueries, an outer `-0.0` is read as `0.0`

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Tests:** `tests/sql/test_subqueries.py::test_subquery_sees_the_sign_of_an_outer_zero`

**How it showed.** `(SELECT max(b.id + sign(1 / zeros.f)) FROM zeros b)` gave the same value for `-0.0` as for `0.0`. Only
an expression that tells the two apart is affected. DuckDB merges them too.

**Cause.** The subquery is evaluated once for each distinct outer value, and the two zeros are equal
(`language/correlation/domain.rs`).

**Tried.** Nothing yet. The plan is to carry a float's sign in the domain as a further column.

**Cost.** None.
