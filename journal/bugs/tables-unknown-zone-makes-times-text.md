# A zone that `%Z` cannot resolve makes a column of times text, with no warning

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_everyday_values.py::test_a_date_format_names_a_zone_that_it_cannot_read`

**How it showed.** With `--date-format '%d/%m/%Y %H:%M %Z'` and times in `EDT`, `max` was 21 June and not 3 July. `6bb287f8` dropped the zone, but kept the order.

**Cause.** Since [`%Z` is resolved](sql-pattern-drops-part-of-a-time.md), such a value does not fit the pattern, and inference counts it as a word.

**Fix.** `observe_by_pattern` in `text/evidence.rs` counts a value of the pattern's shape as a time, so it is a bad record.

**Cost.** Such a table needs the zone's letters in its pattern in place of `%Z`, or `--schema`.
