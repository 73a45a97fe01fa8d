# A prepared statement reads one column for another if their names have two apostrophes each

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-prepared-quoted-columns-swap.md)
- **Tests:** `tests/api/test_postgres.py::test_a_prepared_statement_notices_that_columns_with_odd_names_have_swapped`, `tests/api/test_postgres.py::test_a_statement_with_parameters_notices_that_quoted_columns_have_swapped`

**How it showed.** `SELECT * FROM t` was described, and `t` was added again with `'kg'` and `'m3'` in the other order. Each was then served under the
other's name. A CSV file whose header is in single quotes has such names.

**Cause.** Such a name is still taken to hold a parameter's value, even in a statement that has no parameter.

**Fix.** A name that has moved is excused only in a statement with parameters, and only if the column's new name shows one of the values that are
bound now (`BoundValues`, in `postgres/statement.rs`). A name that casts NULL or an empty list, or was abridged, may hide a value, and is excused there too.
So a table's columns could swap unnoticed only if they are named like that, or each after a value that is bound at that execution.

**Cost.** A portal keeps up to 32 bytes of each distinct value.

**Attacked.** A tester ran 504 statements whose columns are named after parameters of many types, and each gave what the build before gives.
Swaps other than those of the tests were only read for.
