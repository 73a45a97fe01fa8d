# If a query's planning sample takes over a second of processor time, or 256 MiB, a `LIMIT` with no `ORDER BY` can give other rows than on another run, and unordered rows another order

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_slow_planning.py::test_a_slow_planning_sample_gives_the_same_answer`

**How it showed.** `SELECT id FROM t WHERE id % 7 = 0 LIMIT 3` gave 980, 987 and 994. When one read took 1.2 s of processor time, it gave
0, 7 and 14. SQL allows both, but [the guide](../../docs/sql.md) promises the same bytes. The change of order is known only by reading.

**Cause.** The sample decides which blocks a `LIMIT` reads, and whether a query runs in stages. Both show in the answer, and a sample
that passes [its limits](jobs-planning-sample-runs-out-of-memory.md) is given up.

**Tried.** Three fixes were weighed, by reading, and not built. Without the limits, a costly join would be refused while it is planned,
which is the bug that they fixed. A limit in rows would be repeatable, but does not bound a costly function, so the limit on time must
stay behind it. Doing without the sample makes every filtered `LIMIT` read its whole table, and leaves the choice of stages to a guess.
An `ORDER BY` that leaves no ties gives the same answer on every run.

**Fix.** The sample is [limited by its work](../363-limiting-the-planner-by-work.md), which counts the bytes that functions take and give, and so does bound a
costly one. The limit of 256 MiB stays. A node that has no room at all for the sample still gives it up, which no test shows.

**Cost.** On a slow processor the planner now takes longer, where it gave up.
