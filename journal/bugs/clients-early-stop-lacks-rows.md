# The frame of an early stop silently lacks all but 10,000 of its groups

- **Status:** fixed
- **Class:** 2
- **Reported as:** clients 10
- **Found by:** the author of the `clients` report on `96875c7`
- **Tests:** `tests/api/test_early_endings.py::test_a_frame_of_an_early_stop_has_every_group_or_says_that_it_does_not`, `tests/api/test_early_endings.py::test_the_frame_of_an_estimate_says_that_it_lacks_rows`

**How it showed.** `until_error="1%"` gave 10,000 rows of 20,000.

**Cause.** An estimate holds only its first rows, and could end a job all the same.

**Fix.** Such an estimate never meets the bound, which also replaces the PostgreSQL port's second run of the query. A
frame of any estimate that is cut has `row_count` in its metadata, and Python warns.

**Attacked.** By running: 20,000 groups with a bound of 50%, with and without `ORDER BY` and a `LIMIT` of 15,000. Both
gave the exact answer, with every row.

**Cost.** A query with over 10,000 rows runs to its exact answer.
