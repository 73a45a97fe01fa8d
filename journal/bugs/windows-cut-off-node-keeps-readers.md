# A node that cannot reach the shared store takes readers of windows, and sends them none

- **Status:** fixed
- **Class:** 5
- **Reported as:** new
- **Found by:** [the twenty-first auditor](../audit/runs.md#21-the-build-of-0c887f08-on-free-cores)
- **Tests:** `tests/external/test_store_overload.py::test_a_node_that_alone_cannot_reach_the_store_sends_readers_of_windows_to_other_nodes`

**How it showed.** Two readers attached to such a node three times each, and had no window for 26.7 s, while the job published 36.

**Cause.** The node gave up its roles and refused submits, but nothing told its followers. They waited for their reads until the gate gave those up.

**Fix.** While a node stands aside and the shared store does not answer it, a new reader of windows gets 503. A response that has waited 1 s for a window, a result or a schema is
ended, so its client fails over. If the store is away for every node, none stands aside, and readers wait as before.

**Cost.** A reader still loses the 3 s or so in which the node finds out.
