# If a file has the columns `id` and `ID`, a query of `"ID"` silently reads `id`

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the clients
- **Tests:** `tests/sql/test_file_values.py::test_a_name_that_a_table_has_in_two_cases_reads_its_own_column_or_is_refused`

**How it showed.** The catalog and `SELECT *` showed `id` as 1 and 2, and `ID` as 7 and 8. But `SELECT "ID"` gave 1 and 2, and `WHERE "ID" = 7` matched nothing.
So with Parquet, CSV and JSON lines, and with `s."ID"` of a struct. DuckDB also picks the first, but shows the second as `ID_1`.

**Cause.** `CatalogTable::new` calls the second column `id:1` in plans, but it is shown everywhere under its stored name, which folds to the first's.

**Fix.** A query that has a word spelled exactly like the later column or field is refused, since it is ambiguous.
The refusal gives the column's other name, `"ID:1"`. `SELECT *` is unchanged.

**Cost.** The word is refused wherever it stands in a query of that table, even as an alias.

**Attacked.** A tester ran twelve queries of a file with such columns and fields, and none silently read the wrong one. The refusal
[misnames a third spelling](tables-third-spelling-is-misnamed.md). A table with `Count` and `count` now refuses `count(*)`, as the cost above implies.
