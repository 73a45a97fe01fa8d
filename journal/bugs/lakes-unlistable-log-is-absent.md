# A lake's `data` folder is read as plain Parquet if nodes may not list the log beside it

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the documented limits
- **Tests:** `tests/sql/test_doubtful_files.py::test_data_beside_a_log_that_may_not_be_listed_is_refused`

**How it showed.** It counted 5 rows for 2.

**Cause.** "Denied" is taken for "absent". (By reading.)

**Tried.** Nothing yet.
