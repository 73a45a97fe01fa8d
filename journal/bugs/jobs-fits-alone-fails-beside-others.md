# A query that fits a node's memory alone can fail with "ran out of memory" beside other large queries

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_limits.py::test_a_query_that_fits_a_node_alone_does_not_fail_beside_others`

**How it showed.** On a node of 256 MiB, two long queries each joined to 40 MB of names. A third like them was refused with 400,
though it runs alone. The guarantees had listed this as an aim. No answer is wrong.

**Cause.** When a node's heap would pass its budget, the query with the most working memory fails for good
(`compute/src/budget/mod.rs`). Jobs' state spills to make room, but other queries' working memory cannot.

**Fix.** A large task that finds the node short, while other queries hold an eighth of it, gives way: it frees its memory and is tried
again, without using up its retries (`compute/src/budget/contention.rs`). Programs are loaded in order of age, so nobody on a node waits
in a circle. A query that holds three quarters of the node by itself still fails at once.

**Cost.** A query that can never fit may wait for others before it fails. A circle across nodes is broken only after an hour.
