# A prepared statement reads one column for another if their names have an apostrophe or `cast(`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-prepared-values-rename-columns.md)
- **Tests:** `tests/api/test_postgres.py::test_a_prepared_statement_notices_that_columns_with_odd_names_have_swapped`

**How it showed.** `SELECT * FROM t` was described, and `t` was added again with `sender's city` and `recipient's city` in the other order. Each was then
served under the other's name, as were `forecast(kg)` and `forecast(m3)`. The build just before that fix refuses both, and this one refuses `a` and `b`.

**Cause.** Such a name is taken to hold a parameter's value, even in a statement that has no parameter.

**Fix.** A name is taken to hold a value only if it has two quotes, or a cast of NULL or of an empty list. So two columns whose own
names have two quotes each could still swap unnoticed.

**Cost.** None.

**Attacked.** A tester ran 594 executions of statements with two parameters, of up to twelve types and with NULLs and empty lists, and none was wrongly
refused. Swapped names with one apostrophe or with `cast(` are refused. Names with two apostrophes [still swap](clients-prepared-twice-quoted-columns-swap.md).
