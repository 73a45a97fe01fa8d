# One value overrules `--date-format`, or moves a column's other times

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_one_value_does_not_overrule_a_date_format`, `tests/sql/test_everyday_values.py::test_a_time_with_no_offset_is_not_moved_by_another_that_has_one`

**How it showed.** One `03/13/2026` turned 1 March into 3 January under `dmy`. One value with an offset moved the others by nine hours in
Tokyo.

**Cause.** An option yielded to a column whose values all fit another convention. A column was zoned if any value was, and the rest were
then taken as UTC. (By reading.)

**Tried.** Nothing yet.
