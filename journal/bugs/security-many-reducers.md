# A job with 2,000 reducers on few nodes keeps them from answering anybody

- **Status:** fixed
- **Class:** 3
- **Reported as:** security 10
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_a_job_with_many_reducers_does_not_freeze_its_node`

**How it showed.** Beside a join of 20,000 rows with `reducers: 2000, small_rows: 0`, another user's `SELECT 1` took
over 10 s.

**Cause.** A profile showed it on the network threads. Every event polled the worker, every poll went through each stage
input, and each input through all its sources: cubic in the reducers.

**Fix.** A stage input works out its pulls only after a reply or a move. In a job of over 256 reducers, events share
polls, which are spaced to take a quarter of the time.
That alone let the job reach its 2,000 pulls of 2,000 sources each, which passed twice the budget. So such pulls are
served one for each thread at a time, and wait 200 ms between looks. Each action's future is boxed: nested by
value, they took hundreds of megabytes.

**Cost.** In such a job an action may start up to 200 ms later.

**Attacked.** A join of three copies of 300,000 rows on three nodes gave the right count with 200, 257 and 800 reducers,
and with 800 while a node was killed.
