# A select list with `unnest` is refused if it also has an alias such as `upper(depot) AS depot`

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_nested_columns_are_not_refused.py::test_an_alias_beside_unnest_may_be_its_columns_name`

**How it showed.** The error was "Schema contains qualified field name scans.depot and unqualified field name depot which would be ambiguous". DuckDB answers it.

**Cause.** Not confirmed: the projection below the `unnest` seems to have both the column and the alias.

**Tried.** Nothing yet. Choose another alias, or put `unnest` in `FROM`.
