# A lake's `data` folder is read as plain Parquet if nodes may not list the log beside it

- **Status:** fixed
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_data_beside_a_log_that_may_not_be_listed_is_refused`

**How it showed.** It counted 5 rows for 2.

**Cause.** "Denied" was taken for "absent".

**Fix.** On a disk, a root whose log folder may not be listed is refused, and so is a `data` folder beside such a `metadata`. An object store denies a listing whether or not the prefix exists, so there a denial shows nothing, and is still accepted.

**Cost.** A plain folder called `data` beside a private `metadata` is refused too.
