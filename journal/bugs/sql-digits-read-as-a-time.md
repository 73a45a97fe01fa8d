# `'0930'::TIME` is 930 microseconds after midnight

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** the tester of SQL and files
- **Tests:** `tests/sql/test_functions.py::test_text_is_read_as_a_time_or_a_length_of_time`

**How it showed.** `t::TIME > '1700'` selected the whole day. `'90'` was 90 microseconds beside a difference of timestamps, and `'1
hour 30'::INTERVAL` had 30 months. `TRY_CAST` gave NULL for `'2026-01-05 10:00:00'` or `'10:00:00Z'` as a `TIME` and for `'01:30:00'`
as an `INTERVAL`, so rows dropped out of sums.

**Cause.** Those casts were Arrow's, which takes bare digits for a count of the type's unit, and reads fewer forms.

**Fix.** Written and implied casts of text to a time or a length of time go through `language/clocks.rs`. Digits alone are no `TIME`,
and are seconds as a length. [Rarer spellings](sql-rare-values-differ.md) were mended later.

**Cost.** Such a cast of a column copies its text once more.

**Attacked.** A tester compared some 20 casts of text to times and intervals with DuckDB and the build before the fix, and bound seven
such parameters in five places. Nothing that was answered has changed, and a comparison with a time skips the same blocks.
