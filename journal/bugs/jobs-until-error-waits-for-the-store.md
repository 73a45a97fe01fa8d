# With the store away, a job with `--until-error` never ends if it reads every block before an estimate is tight enough

- **Status:** fixed
- **Class:** 3
- **Reported as:** new
- **Found by:** the test suite, on a busy machine
- **Tests:** `tests/external/test_store_overload.py::test_a_warm_cluster_answers_with_the_store_down_and_what_needs_the_store_waits`

**How it showed.** That test hung once on a starved machine. Since intervals from blocks became wider, a job with
`GROUP BY` on a small table would always have.

**Cause.** An exact answer waits for the store to confirm the table's files, and an estimate does not. A job whose next
cut happened to be its last was treated as one that wanted the exact answer.

**Fix.** Such a job ends as it would have one cut sooner: `stopped`, for `until_error`, with the warning that its files
are unconfirmed. Its coverage is 1.

**Cost.** None.

**Attacked.** By running, with the table in a stalled S3: a `max`, a `count(DISTINCT)`, a plain `SELECT`, a `GROUP BY` and a
filter that rules out every block each stopped within 2 s, with the warning.
