# A declared type turns a value into another: a number into a date, or a large float into infinity

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the reviewer who attacked [another fix](tables-declared-schema-changes-values.md)
- **Tests:** `tests/sql/test_file_types.py::test_a_declared_type_refuses_a_value_that_it_would_turn_into_another`, `tests/sql/test_file_types.py::test_text_that_is_declared_a_date_keeps_the_day_that_is_written`, `tests/sql/test_file_types.py::test_a_column_of_times_may_be_numbers_in_a_file_that_has_only_nulls`, `tests/sql/test_file_types.py::test_durations_may_be_declared_numbers_if_they_are_in_one_unit`

**How it showed.** In Parquet, 20260105 as a `DATE` was in the year 57440, seconds since 1970 as a `TIMESTAMP` were in
1970, and a timestamp as a `BIGINT` was in whatever unit its file had. 1e39 as a `REAL` was infinity. The text
`2026-01-05T23:00:00-05:00` as a `DATE` was the 6th in Parquet and in a folder's name, but the 5th in CSV.

**Cause.** Those are Arrow's casts.

**Fix.** `tables/conversion.rs` converts the values of Parquet files and of folders. Overflow is an error, and a date is
parsed as in a text file. A schema that reads a number as a time, or a time as a number, is refused, as such a cast is
in SQL.

**Cost.** A table whose integers really are days or microseconds since 1970 must convert them in its queries, once it is
added again.

**Attacked.** The fix refused two tables that had been read rightly, and both are mended. A file whose column of times
is all NULL has it as numbers if pandas or DuckDB wrote it; it is accepted if its statistics show that. Durations have
no type in a schema, so they may be declared as numbers if all files have one unit. Dates in seven spellings were read
as before. A table that the build before had added, with integers as a `TIMESTAMP`, still answered.

Another reader ran those mends on 25 tables, and none gave a wrong value. NULLs of six numeric types were read as timestamps. A NaN, one value in the last of many
row groups, and durations in two units were refused, even in a dictionary or under a name in another case. NULLs written as `DOUBLE` are still refused as a `DATE`.
