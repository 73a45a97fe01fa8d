# A `%` pattern in `to_timestamp` or `--date-format` drops or misreads a part of the time

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_to_timestamp_keeps_all_that_its_pattern_read`, `tests/sql/test_everyday_values.py::test_a_date_format_keeps_the_order_of_fractions`, `tests/sql/test_everyday_values.py::test_a_date_format_does_not_drop_the_zone`, `tests/sql/test_whole_text.py::test_a_time_keeps_all_of_its_text`

**How it showed.** `%Y-%m-%d %H` gave midnight, `.25` under `.%f` became 25 ns, and `%Z` was dropped.

**Cause.** DataFusion falls back to the date alone, and chrono's `%f` and `%Z` do not mean what they do elsewhere.

**Fix.** One reader, `text/time_patterns.rs`, serves `--date-format`, `to_timestamp`, `to_date`, `to_time` and `to_unixtime`. It completes a
partial clock, reads `%f` as a fraction, and resolves `%Z` or fails.

**Cost.** A text table that was added with `%f` or `%Z` must be dropped and added again, since its sample has the old values. A stored
continuous query keeps the old meaning, and says so.
