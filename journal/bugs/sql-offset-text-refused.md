# A time with an offset, written as bare text, cannot be compared with a stream's or a text file's

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_conversions.py::test_the_text_of_a_records_time_finds_it_or_is_refused`

**How it showed.** `WHERE ts > '2024-01-01T23:00:00-05:00'` was refused in any query that read a stream or a text file.
96875c7 answered it, so such a continuous query would have failed at the upgrade.

**Cause.** SQL [drops the offset](sql-silent-conversions.md), whereas these records' times are moved to UTC. The refusal
stood in for telling the two kinds of time apart.

**Fix.** The `TIMESTAMP` is traced to the tables' columns that it comes from (`language/offsets.rs`). If all of those were
moved, so is the text. If none was, the text loses its offset.

**Cost.** Still refused: a value that may be of either kind.

**Attacked.** About 50 forms, beside 96875c7. Text that was not a literal still lost its offset, so a bound from a `WITH` query or
a subquery missed the record. Any text that is compared with such a time is now moved. [Two other
places were mended later](sql-offset-dropped-outside-comparisons.md).
