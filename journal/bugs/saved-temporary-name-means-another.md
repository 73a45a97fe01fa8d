# Beside a temporary table, `public.NAME` means the wrong table, and `DISCARD TEMP` does nothing

- **Status:** fixed
- **Class:** 1
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_change_outcomes.py::test_public_names_the_lasting_table_beside_a_temporary_one`, `tests/api/test_change_outcomes.py::test_discard_temp_drops_temporary_tables`, `tests/api/test_change_outcomes.py::test_a_temporary_table_hides_a_stream_in_every_query`, `tests/api/test_change_conflicts.py::test_public_never_means_a_temporary_table`

**How it showed.** Replacing `public.orders` from itself lost all its lasting rows. A temporary table was swapped for the stream that it
hid.

**Cause.** The qualifier was dropped, and tables were looked up by name again after they had been resolved.

**Fix.** `public.NAME` is refused with `0A000` while `NAME` is temporary, unless it is what a `CREATE` makes. So is a temporary name that a temporary view reads as `public.NAME`. `DISCARD TEMP` drops the temporary relations, and a saved table is never swapped for a stream.

**Cost.** One statement cannot read both tables.
