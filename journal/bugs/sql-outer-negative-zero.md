# Inside some correlated subqueries, an outer `-0.0` is read as `0.0`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](sql-correlated-forms.md)
- **Tests:** `tests/sql/test_subqueries.py::test_subquery_sees_the_sign_of_an_outer_zero`

**How it showed.** `(SELECT max(b.id + sign(1 / zeros.f)) FROM zeros b)` gave the same value for `-0.0` as for `0.0`. Only
an expression that tells the two apart is affected. DuckDB merges them too.

**Cause.** The subquery is evaluated once for each distinct outer value, and the two zeros are equal
(`language/correlation/domain.rs`).

**Fix.** The domain carries a float, or a list or struct with one, as its bytes, and the subquery decodes them
(`language/encoding.rs`). A float that the subquery only compares is carried as before.

**Cost.** A subquery that equates an outer float with a column, and also computes with it above a `GROUP BY` or the like,
now reads the outer table a second time. A continuous query cannot, and refuses it.

**Attacked.** Ten subqueries over outer floats and NULLs. None lost a sign. The refusal under **Cost** also holds for
`sum(b.id * w.f) ... WHERE b.f = w.f` beside windows.
