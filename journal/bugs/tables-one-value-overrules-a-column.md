# One value overrules `--date-format`, or moves a column's other times

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_one_value_does_not_overrule_a_date_format`, `tests/sql/test_everyday_values.py::test_a_time_with_no_offset_is_not_moved_by_another_that_has_one`, `tests/sql/test_text_conflicts.py::test_a_slip_does_not_overrule_an_option`, `tests/sql/test_text_conflicts.py::test_a_local_time_among_instants_is_read_only_in_utc`

**How it showed.** One `03/13/2026` turned 1 March into 3 January under `dmy`. One value with an offset moved the others by nine hours in
Tokyo.

**Cause.** An option yielded to a column whose values all fit another convention. A column was zoned if any value was, and the rest were then taken as UTC.

**Fix.** A value on which the option and its column differ fails the queries that read it. A column that mixes local times and instants is read only in UTC. A date that fits a pattern only with day and month swapped is a bad record. See [660](../660-values-of-lakes-and-text.md).

**Cost.** Such tables need `--schema`. A mixture that lies wholly outside the surveyed blocks fails in UTC too. Each inferred timestamp that a query reads is checked for an offset; that was not timed.
