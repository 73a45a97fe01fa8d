# In a query's time zone, a function reads a bare text argument as UTC

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of ordinary files and functions
- **Tests:** `tests/sql/test_everyday_values.py::test_an_origin_in_bare_text_is_a_local_time`, `tests/sql/test_everyday_values.py::test_hours_since_bare_text_are_from_a_local_time`, `tests/sql/test_whole_text.py::test_a_time_keeps_all_of_its_text`

**How it showed.** In Tokyo, `date_bin` with the origin `'2026-01-01 00:00'` gave days of UTC.

**Cause.** DataFusion casts a function's literal arguments on the spot, so the pass that applies the zone never saw the cast.

**Fix.** The cast of each literal that a signature reads as a time is put into the plan before coercion (`language/literal_arguments.rs`).

**Cost.** A literal that a function reads as a `TIMESTAMP` now loses its offset, as a column does. A stored continuous query keeps the old
meaning, and says so.
