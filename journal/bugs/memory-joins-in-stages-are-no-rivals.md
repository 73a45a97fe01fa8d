# Queries that each fit alone, and join a table after a window function, run out of memory beside each other

- **Status:** open
- **Class:** 5
- **Reported as:** new, in `6bb287f8`
- **Found by:** a tester of the core
- **Tests:** `tests/faults/test_joins_in_stages.py::test_queries_that_join_after_a_window_wait_for_each_others_memory`

**How it showed.** On a node of 256 MiB, ten queries each joined the output of `row_number()` to a table of 40 MB. Five failed, the oldest among them, and the node
reached 498 MiB. In `6bb287f8` six failed, and it reached 320. With the join before the window, all ten wait for each other and end.

**Cause.** A stage builds and caches its joined table at its first run (`OperatorChain::prepare` in `sql/src/execution/stages/chain.rs`), and not while the program loads.
So the table is not admitted, no query waits for it, and it is never [unloaded](memory-older-query-fails-for-a-younger.md). (By reading.)

**Tried.** Nothing yet.
