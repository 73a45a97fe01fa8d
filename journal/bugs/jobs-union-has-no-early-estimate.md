# A `UNION ALL` has no estimate until its other branches have been read whole, and a small one has none

- **Status:** open
- **Class:** 5
- **Reported as:** batch 5
- **Tests:** `tests/sql/test_union_first_estimate.py::test_a_union_has_a_first_estimate_in_time`

**How it showed.** An aggregate over the union of two tables with a costly filter gave nothing in 20 s. One branch alone
has an estimate in seconds.

**Cause.** A job's scan has the blocks of one table. The other branches are constant stages, which are run before the
first answer.

**Tried.** Nothing yet. The plan is to make every branch's blocks chunks of the one scan, each branch a stratum with its
own scale, and to extend receipts and their checks to several tables.

**Cost.** None.
