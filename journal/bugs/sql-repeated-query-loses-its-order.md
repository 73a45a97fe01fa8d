# A subquery's `ORDER BY` is lost below a window or `unnest`, so a "top 3" has other rows

- **Status:** open
- **Class:** 2
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of SQL
- **Tests:** `tests/sql/test_exact_rows.py::test_a_subquerys_order_holds`

**How it showed.** A `WITH` query that was used twice gave the first three depots by name, and not the busiest.

**Cause.** The rewrite that settles a repeated plan's order did not find the user's sort, and sorted by all columns. (By reading.)

**Tried.** Nothing yet.
