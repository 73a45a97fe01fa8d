# Python alters the mixed values of a categorical column

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the clients
- **Tests:** `tests/api/test_driver_values.py::test_a_frames_values_are_kept_or_refused`

**How it showed.** `[datetime, 45000]` was saved as 1970, and `[date, datetime]` lost its time.

**Cause.** The guard lists bad mixtures, and looks only at columns of objects.

**Fix.** A column's categories are checked as a column of objects is. Numbers that are mixed with booleans, or with floats of 16 bits, are
refused. The check is still a list of bad mixtures, and not of allowed ones.

**Cost.** One more pass over a column of numbers that are Python's objects.
