# In a query's zone, a `RANGE` frame over instants counts UTC's months

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/sql/test_range_frames.py::test_a_frame_counts_the_months_of_the_querys_zone`

**How it showed.** In New York, a frame of one month had other rows than in DuckDB.

**Cause.** The operator took its calendar from the key's type, which always names UTC.

**Fix.** The plan names the query's zone in that key's type (`language/frames.rs`), and the operator adds months as `+` does.

**Cost.** Other calls over the same keys get a sort of their own.
