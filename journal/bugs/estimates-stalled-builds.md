# Builds whose table was out of reach kept other tables from getting their samples

- **Status:** fixed
- **Class:** 3
- **Reported as:** samples (by reading)
- **Found by:** the author of the `samples` report on `96875c7`
- **Tests:** `tests/external/test_store_overload.py::test_builds_whose_table_is_out_of_reach_hold_up_no_other`

**How it showed.** With four tables on a store that refused reads, a table on a disk got no sample until that store was back.

**Cause.** Such builds counted as running for ever. And the one loop that starts builds waited for each pilot's reads.

**Fix.** Each build is started in a task of its own. One that gets no further for 15 s stops counting among the four. A large
build whose job has begun still counts among the two large ones, since it holds state and commits seldom even when all is well.

**Cost.** More than four builds may run at once, if some are slow to commit.

**Attacked.** Only by reading `advance_builds`. A build that fails to start again and again takes no other's turn, and progress is forgotten with
its build. A build that is writing its files never counts as stalled, but needs only the shared store. Two large builds that have begun still
keep other large ones waiting, as [the suspicions](unconfirmed.md) say.
