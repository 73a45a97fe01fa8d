# A `%` pattern in `to_timestamp` or `--date-format` drops or misreads a part of the time

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_to_timestamp_keeps_all_that_its_pattern_read`, `tests/sql/test_everyday_values.py::test_a_date_format_keeps_the_order_of_fractions`, `tests/sql/test_everyday_values.py::test_a_date_format_does_not_drop_the_zone`

**How it showed.** `%Y-%m-%d %H` gave midnight, `.25` under `.%f` became 25 ns, and `%Z` was dropped.

**Cause.** DataFusion falls back to the date alone, and chrono's `%f` and `%Z` do not mean what they do elsewhere. (By reading.)

**Tried.** Nothing yet.
