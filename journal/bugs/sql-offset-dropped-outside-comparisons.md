# In a `UNION`, or if it is computed for `date_diff`, bare text loses its offset beside a stream's or a text file's time

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_conversions.py::test_the_text_of_a_records_time_is_that_time_outside_comparisons`, `tests/sql/test_conversions.py::test_computed_text_with_an_offset_is_refused_beside_both_kinds_of_time`

**How it showed.** `SELECT ts FROM t UNION SELECT '2024-01-01T23:00:00-05:00'` has two rows for the record that has that very
text. Writing `TIMESTAMPTZ '...'` avoids it. A parameter that is inferred to be a `TIMESTAMP` drops its offset too, as in
PostgreSQL, and so does text that is compared with `ts::DATE`.

**Cause.** Text [was moved to UTC](sql-offset-text-refused.md) only in a list of expressions that compare it with such a time.
The list lacked unions, the keys of `INTERSECT`, `EXCEPT` and `USING`, `ANY` and `ALL` of a list, structs, and `date_diff`.

**Fix.** The casts that a query writes are settled before coercion. Any cast of text to a `TIMESTAMP` that is there afterwards
was added because the text meets a time, and it treats the offset as that time's table did (`language/offsets.rs`). `date_diff`
keeps its two times side by side until then (`language/untyped_text.rs`).

**Cost.** Beside times of both kinds, computed text with an offset is now an error, as a literal was. Computed text beside a
timestamp is read in that timestamp's unit, and no longer in nanoseconds. The parameter and the `ts::DATE` above are SQL's own
meaning, and are unchanged.

**Attacked.** By its author: about 55 forms, beside the build before the fix. Text in a struct still lost its offset, which
is mended.
A second reader tried 35 more, with correlated subqueries, quantifiers and written casts. None was wrong.
