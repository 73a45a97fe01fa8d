# A query that fits fails as out of memory, because another user's state is not spilled for it

- **Status:** fixed
- **Class:** 5
- **Reported as:** security 7
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_another_users_state_is_spilled_before_a_query_fails`

**How it showed.** On a node of 512 MiB, a window over a million rows ran alone. Beside another user's `GROUP BY` of 16
million groups it failed for good: "needs at least 172 MiB".

**Cause.** The run store spilled only when its own share was full. The budget failed the largest query without asking it.

**Fix.** Before it fails a query, the budget has the run store spill what is lacking, and a quarter of its share more. It
spills nothing if all its pages would not be enough, so a hopeless query slows nobody.

**Cost.** The other job reads those pages back from disk. Not measured.

**Attacked.** By its own author only. A query that needs 640 MiB of 1 GiB ran in 8 tries of 8 beside the large job, and
in none of 4 on 96875c7. One that needs 381 MiB of 512 still failed in 3 tries of 7, all late in that job; what filled
the heap then was not traced.
