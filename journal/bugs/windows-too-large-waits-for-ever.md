# A large window holds up its query for ever beside other continuous queries' joined tables

- **Status:** open
- **Class:** 3
- **Reported as:** new
- **Found by:** a tester of the fix
- **Tests:** `tests/faults/test_contention.py::test_a_query_goes_on_past_a_window_that_is_too_large`

**How it showed.** On a node of 256 MiB, a window asked for 220 MiB and then for 385, while another continuous query kept 60 MB. Neither it nor
any later window was published until the other query was cancelled. `6bb287f8` published its error and went on.

**Cause.** [A window now waits for others' memory](windows-fail-for-anothers-memory.md) until it has outgrown the node by itself. It was stopped
before that, to wait for tables that are never freed.

**Tried.** A window now goes on beside such tables while the rest of the heap is under half the budget, which mends that case. It still waits
where they take more. To go on there could take the heap to 1.75 times the budget, at which a node restarts.
