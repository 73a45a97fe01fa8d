# An unread `SELECT` stores many times its table

- **Status:** fixed
- **Class:** 4
- **Reported as:** security 17
- **Found by:** the author of the `security` report on `96875c7`
- **Tests:** `tests/faults/test_fair_shares.py::test_an_abandoned_select_does_not_fill_the_shared_store`

**How it showed.** `SELECT *` of 25 MiB held 403 MiB at its peak, and a query of repeated text passed 2 GiB.

**Cause.** The rows were stored as plain Arrow, and twice: as a spill, and as its copy in the result.

**Fix.** They are compressed with LZ4 and written once, below `rows/JOB`. The result names that object. There is still
[no quota](security-no-quota-on-stored-bytes.md) on a user's stored bytes.

**Cost.** A new stored shape for large results; old ones read as before. Time to compress, not measured.

**Attacked.** By running a wide result of a scan, a sort, a `GROUP BY`, a window function and a join in stages. For 117 to 232 MiB of rows the
store grew by at most 11 MiB, and another node gave every row once. Text that does not compress was not tried.
