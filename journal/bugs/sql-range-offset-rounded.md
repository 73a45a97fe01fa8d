# A `RANGE` frame has rows from outside it if its offset is finer than the sort key

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/sql/test_window_values.py::test_a_range_has_the_rows_within_its_offsets`

**How it showed.** Over a `DECIMAL(9,2)`, `0.099 PRECEDING` reached back 0.10. Over dates, a frame that ended `INTERVAL '12 hours' PRECEDING`
held the current day. `INTERVAL 2 DAY PRECEDING`, with no quotes, was refused.

**Cause.** DataFusion rounds a number to the key's type, drops the hours that it adds to a date, and takes only a quoted interval in a frame.

**Fix.** Each offset is rounded towards the inside of the frame (`language/frames.rs`), and an interval's number is put in quotes.

**Cost.** A frame that is too narrow to hold any value of the key is refused, as one whose start is after its end.

**Attacked.** By running 13 frames against DuckDB and the build before: hours and months over dates, named windows, float keys, and offsets that carry.
None was wrong. Offsets written `1.` or `1.5e-1` are refused, as before. Frames that are too narrow are [an open bug](sql-rare-forms-refused.md).
