# `--until-error` ends with an estimate of files that were replaced

- **Status:** fixed
- **Class:** 2
- **Reported as:** tables 10
- **Found by:** the author of the `tables` report on `96875c7`
- **Tests:** `tests/api/test_following.py::test_an_estimate_that_ends_its_job_is_not_of_files_that_were_replaced`, `tests/external/test_store_overload.py::test_a_warm_cluster_answers_with_the_store_down_and_what_needs_the_store_waits`

**How it showed.** With a warm cache and a slow store, the mean was 49.5 where the files held 1,049.5.

**Cause.** Only the exact answer waited for the check of the files.

**Fix.** An estimate that meets the bound waits too, however slow the store, unless a store is away. A job that ends
before its check has passed, by an outage or a cancel, has a warning in its last event.

**Attacked.** By running, with a warm cache and a slow store: a sampled table, a join whose small table alone was
replaced, a union, 20,000 groups, a bare count and a maximum, from Python, and one query from the PostgreSQL port. Each
failed and named the file.

**Cost.** Such a job takes at least as long as one listing of its tables.
