# A prepared statement reads one column for another if their names have two apostrophes each

- **Status:** open
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-prepared-quoted-columns-swap.md)
- **Tests:** `tests/api/test_postgres.py::test_a_prepared_statement_notices_that_columns_with_odd_names_have_swapped`

**How it showed.** `SELECT * FROM t` was described, and `t` was added again with `'kg'` and `'m3'` in the other order. Each was then served under the
other's name. A CSV file whose header is in single quotes has such names.

**Cause.** Such a name is still taken to hold a parameter's value, even in a statement that has no parameter.
