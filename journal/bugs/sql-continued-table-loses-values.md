# A continued table rounds its stream's numbers, or drops a struct's member that differs in case

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of streams
- **Tests:** `tests/streams/test_continued_values.py::test_a_structs_members_continue_a_table_in_any_case`, `tests/streams/test_continued_values.py::test_a_history_that_cannot_hold_the_streams_values_is_refused`, `tests/streams/test_continued_values.py::test_nested_times_are_not_moved_and_a_later_float_rounds_nothing`

**How it showed.** Under a history of `DOUBLE`, 100 ids from 2^60 became one. With `zipCode` in the history and `zipcode` in the stream, the
member was NULL.

**Cause.** The check at `table add` matched members in any case and let `DOUBLE` hold any number. The cast matched exact names.

**Fix.** Nested values are converted as a Parquet file's are, with members in any case. Floats under a stream's 64-bit integers, or decimals
of over 15 digits, are refused when the table is added. A table that is in use fails on a value that would be rounded. See [journal
641](../641-conversions-that-nobody-wrote.md).

**Cost.** Such a history must be added with `--schema`. Under a history in nanoseconds, a record after the year 2262 still fails the queries
of that column.
