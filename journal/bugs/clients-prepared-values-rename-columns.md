# A prepared statement is refused as changed when a new value gives one computed column another's old name

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-prepared-columns-change.md)
- **Tests:** `tests/sql/test_postgres_dialect.py::test_a_prepared_statement_survives_a_change_of_its_values`

**How it showed.** In a transaction, JDBC ran `SELECT count(*) FILTER (WHERE k = ?), count(*) FILTER (WHERE k = ?)` seven times with 1 and 2,
and then with 2 and 1. That failed with `cached plan must not change result type`, though no table had changed. A statement that was
described fails if just one of its values is NULL. The build before the fix answers both.

**Cause.** A name that has moved counts as a change, and a computed column's name holds its parameter's value.

**Fix.** A name that could hold a parameter's value, since it has a quote or a cast, is not compared. Its type still is.

**Cost.** None.

**Attacked.** A tester reran the test, and ran 23 described statements with swapped and NULL values through libpq. None was refused as changed.
But columns [with an apostrophe or `cast(` in their names](clients-prepared-quoted-columns-swap.md) can again swap unnoticed.
