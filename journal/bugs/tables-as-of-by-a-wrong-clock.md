# `as_of` names a time by one node's clock, so an answer can lack files of that time

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/faults/test_table_clocks.py::test_an_answer_has_every_file_of_the_time_that_it_names`

**How it showed.** One node of three was two hours fast. Its job said that the table was current two hours from then.

**Cause.** `pin_added` in `node/src/cluster/catalog/lookup.rs`, and the checks in `following.rs`, read the node's own date. [The fix of
`now()`](sql-now-by-a-wrong-clock.md) missed them.

**Tried.** Nothing yet.
