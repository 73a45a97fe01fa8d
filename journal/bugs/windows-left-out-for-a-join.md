# A window with records is left out if an inner join matches none of them

- **Status:** open
- **Class:** 5
- **Reported as:** new
- **Found by:** a tester of the core
- **Tests:** `tests/streams/test_window_calls.py::test_a_window_with_records_is_not_left_out_for_its_join`

**How it showed.** A count of the scans that join to a small table never said 0: such a window was not published, and took no number.
The query had no `WHERE`, and [the guide](../../docs/streams.md#continuous-queries) leaves a window out only if no record passed that.

**Cause.** A window exists only if a reducer holds state for it, and a join drops its rows before the aggregate, as a filter does.

**Tried.** Nothing yet. Unlike [a `HAVING`](windows-left-out-for-having.md), the join cannot be moved above the aggregate, so a pane
would have to record that it had records.
