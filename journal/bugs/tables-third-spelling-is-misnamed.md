# The refusal of a column's third spelling advises the name of the second

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** the tester who attacked [that fix](tables-second-spelling-reads-the-first.md)
- **Tests:** `tests/sql/test_file_values.py::test_the_name_that_a_refusal_advises_reads_the_column_that_was_meant`

**How it showed.** In a file with `id`, `ID` and `Id`, `"Id"` is refused with the advice to write `"Id:1"`. That reads `ID`, and `"Id:2"` is the one.

**Cause.** `refuse_second_spellings` always advises `:1`.

**Fix.** The refusal counts the earlier columns of that name.

**Cost.** None.

**Attacked.** A tester ran the test, and a file with four spellings of one name. Each refusal advised the name that reads the column that was meant.
