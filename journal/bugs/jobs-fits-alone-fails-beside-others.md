# A query that fits a node's memory alone can fail with "ran out of memory" beside other large queries

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** not recorded
- **Tests:** `tests/faults/test_limits.py::test_a_query_that_fits_a_node_alone_does_not_fail_beside_others`

**How it showed.** On a node of 256 MiB, two long queries each joined to 40 MB of names. A third like them was refused with 400,
though it runs alone. The guarantees had listed this as an aim. No answer is wrong.

**Cause.** When a node's heap would pass its budget, the query with the most working memory fails for good
(`compute/src/budget/mod.rs`). Jobs' state spills to make room, but other queries' working memory cannot.

**Tried.** Nothing was built. [A continuous query](windows-memory-ends-query.md) waits and tries again. A batch job would have to do so
without using up its retries, and must still fail if it is the one that can never fit, which is known only once it has had the node to
itself. So each greedy query would wait for all others to end, and fill the node again at each try.

**Cost.** None.
