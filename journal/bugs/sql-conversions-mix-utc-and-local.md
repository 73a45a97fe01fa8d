# `to_timestamp`, `to_date` and `from_unixtime` mix UTC with local times

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_text_with_an_offset_is_the_instant_that_it_names`, `tests/sql/test_everyday_values.py::test_the_date_of_text_is_the_one_that_is_written`, `tests/sql/test_everyday_values.py::test_one_value_has_one_hour`, `tests/sql/test_whole_text.py::test_a_time_keeps_all_of_its_text`

**How it showed.** In Tokyo, text with an offset was nine hours off, and one value of `from_unixtime` had two different hours.

**Cause.** DataFusion converts to UTC and drops the zone, or makes a type with a zone that our functions ignore.

**Fix.** `to_timestamp` by a constant pattern with an offset is an instant, and other text with an offset gives the query's local time.
`to_date` gives the written date. `from_unixtime(n, zone)` is refused. `from_unixtime(n)` keeps UTC's clock. See [journal
641](../641-conversions-that-nobody-wrote.md).

**Cost.** A stored continuous query keeps the old meaning, and says so.
