# `ORDER BY (2) DESC LIMIT 1` gives an arbitrary row

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_an_ordinal_in_brackets_is_an_ordinal`

**How it showed.** The rows were sorted by a constant. So were they grouped in `ROLLUP (((1)))`.

**Cause.** The brackets hid the number from DataFusion's test for an ordinal.

**Fix.** They are taken off in `ORDER BY`, `GROUP BY` and grouping sets (`unbracket` in `language/group_by.rs`). `DISTINCT ON` is
refused in any form.

**Cost.** None.

**Attacked.** A tester read the change, and compared numbers in brackets in `GROUP BY`, in an expression of `ORDER BY`, in a window and
in an aggregate's order with DuckDB and the build before the fix. Nothing was found.
