# An upgrade silently restarts a running total, if a subquery is sorted by another function across windows

- **Status:** fixed
- **Class:** 2
- **Reported as:** new
- **Found by:** a tester of the operator's tools
- **Tests:** `tests/faults/test_replanned_queries.py::test_a_running_total_goes_on`

**How it showed.** A query of `6bb287f8` had a running total above a subquery that was sorted by a `lag`, or by another total,
which it did not select. Its final windows gave 6, 12 and 18 before the upgrade, and then 6 and 12. Its `started` event had no
warning. The total goes on without that `ORDER BY`, and after a restart of the old release.

**Cause.** `AcrossWindows::of` numbers the slots of the carried state by the calls' places in the optimised plan. The old release
dropped the sort, and so pruned the call that only the sort read. `keep_visible_sorts` now keeps both, in every edition, so each
later call has moved up a slot. `apply` pads the state with an empty slot, and nothing compares it with the plan.

**Fix.** The first two [editions](../104-editions-of-sql.md) are planned by the release's own rules of order, in `earlier_ordering.rs`.
That includes `repeatable`, whose new keys also changed what is pruned. `rules.rs` now says that an edition fixes a plan's calls and
columns, as well as its answer. Naming the slots would not have helped, since the release stored no names.

**Cost.** A second copy of those rules. A running query no longer gets the corrections to `WITH` queries and subqueries' orders until
it is submitted again, and its `started` event warns of that.
