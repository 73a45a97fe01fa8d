# An analyst can make a node restart by cancelling one `regexp_instr` of a long value

- **Status:** open
- **Class:** 4
- **Reported as:** new, in `3d0ee349`
- **Found by:** a developer, looking for a step that still ignores its cancel
- **Tests:** `tests/faults/test_weakened_guards.py::test_a_cancelled_regular_expression_restarts_no_node`

**How it showed.** The node restarted itself after a cancel of the 2,999,999th match in 3 million characters. `regexp_count`,
`regexp_extract_all` and `regexp_split_to_array` of the same text did not restart it.

**Cause.** As [for `regexp_replace`](security-cancelled-regex-restarts-a-node.md): nothing checks for a cancel between matches.

**Tried.** Nothing yet. Two tests in `test_runaway_threads.py` use this query to test the restart itself, so the fix must give them
another step that cannot be stopped, such as a pause point.
