# INT96 timestamps and intervals inside a struct or a list are wrong

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 12
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/sql/test_file_values.py::test_int96_inside_a_struct_or_a_list_keeps_its_date`, `tests/sql/test_file_values.py::test_an_interval_inside_a_struct_or_a_list_keeps_its_months`

**How it showed.** Spark's 9999-12-31 was read as 1816-03-29, and 14 months as none.

**Cause.** Both guards looked only at top-level columns.

**Fix.** They apply to every leaf. The guard on intervals looks at the stored type, so a declared type cannot bypass it.

**Cost.** None.

**Attacked.** The other types that need a correction were run inside lists and structs. [UUIDs and some
durations](tables-nested-uuid-and-enum.md) had the same fault.
