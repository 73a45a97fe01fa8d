# On the PostgreSQL port, an alias `public` is still dropped if it is the statement's last word

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](clients-public-table-is-a-with-query.md)
- **Tests:** `tests/sql/test_postgres_dialect.py::test_an_alias_called_public_may_end_the_statement`

**How it showed.** In `SELECT (SELECT count(*) FROM u WHERE u.id < public.id) FROM t AS public`, `public.id` read `u.id`, so every count was 0.
The build before the fix does the same.

**Cause.** `has_own_public` in `Statement::of` looks at pairs of words, and the last word starts none.

**Fix.** The last word is looked at too.

**Cost.** None.

**Attacked.** A tester ran the test, and statements that end in an alias or a column `public`, with and without a semicolon or a comment. Nothing was
found.
