# `to_timestamp`, `to_date` and `from_unixtime` mix UTC with local times

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_text_with_an_offset_is_the_instant_that_it_names`, `tests/sql/test_everyday_values.py::test_the_date_of_text_is_the_one_that_is_written`, `tests/sql/test_everyday_values.py::test_one_value_has_one_hour`

**How it showed.** In Tokyo, text with an offset was nine hours off, and one value of `from_unixtime` had two different hours.

**Cause.** DataFusion converts to UTC and drops the zone, or makes a type with a zone that our functions ignore. (By reading.)

**Tried.** Nothing yet.
